"""`shardline demo`: the main job, on this machine."""

from rich.console import Console

from shardline.admin.client import Admin
from shardline.bench.job import BenchJob, BenchSettings, own_store, unwind_on_signals
from shardline.bench.machines import Machines
from shardline.bench.report import show
from shardline.bench.workload import Model, Workload, WorkloadLayout

WORKLOAD = Workload(Model.DENSE, size=256 * 2**20, writers=16)
RUN, LAST_STEP = "demo", 5
SHRUNK, GROWN = WorkloadLayout(12, from_memory=True), WorkloadLayout(24, transposed=True)
SETTINGS = BenchSettings(
    WORKLOAD, (SHRUNK, GROWN), saves=LAST_STEP, workers_per_host=2, workers_per_rack=4, warm=1, run=RUN, timeout=120
)
VICTIM = "node-2"


def demo() -> None:
    """Take snapshots on 16 workers, lose a rack, resume from memory on 12 and from disk on 24, and check every byte."""
    console = Console(highlight=False)

    def tell(news: str, detail: str = "", *, is_bad: bool = False) -> None:
        console.print("[red]✗[/]" if is_bad else "[green]✓[/]", news + (f"\n  [dim]{detail}[/]" if detail else ""))

    def tell_resumed(layout: WorkloadLayout) -> None:
        figures = job.restore(layout)
        source = "from memory" if layout.from_memory else "from disk"
        tell(
            f"Resumed at step {LAST_STEP} on {layout.workers} workers with another split, {source}",
            f"That took {show(figures, 'restore_seconds')}, and read {show(figures, 'node_bytes_out')} from the nodes.",
        )

    unwind_on_signals()
    with (
        console.status("Starting a store") as spinner,
        own_store() as store,
        BenchJob(SETTINGS, store, Machines(), spinner.update) as job,
    ):
        tell("Started a store with 6 storage nodes", "Every node, host and worker here is a process on this machine.")
        saved, held = job.snapshot_and_crash()
        tell(
            f"Saved step 1 to disk from {WORKLOAD.writers} workers, on 8 hosts in 4 racks",
            f"The state has {show(saved, 'unique_bytes')}, and takes {show(saved, 'stored_bytes')} there with parity.",
        )
        tell(
            f"Took snapshots of steps 2 to {LAST_STEP}, which stay in memory, each part in two racks",
            f"The last stalled training for {show(held, 'stall_seconds')}, "
            f"and was mirrored after {show(held, 'held_seconds')}.",
        )
        tell("Lost a rack with its 2 hosts and their memory, and killed every worker", is_bad=True)
        tell_resumed(SHRUNK)
        Admin(store.store).flush(RUN)
        tell(f"The store has written step {LAST_STEP} to disk in the background")
        job.lose_hosts(surviving=0)
        store.kill(VICTIM)
        tell("Lost all hosts, and a storage node with a sixth of the checkpoint", is_bad=True)
        tell_resumed(GROWN)
        spinner.update("Cleaning up")
    console.print("[bold green]No step was lost, and every restored byte was right.[/]")
    console.print("The store is stopped and its files are gone.")
