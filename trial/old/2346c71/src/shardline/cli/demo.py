"""`shardline demo`: the main job, on this machine."""

from rich.console import Console

from shardline.bench.job import BenchJob, BenchSettings, own_store, unwind_on_signals
from shardline.bench.machines import Machines
from shardline.bench.report import as_table, show
from shardline.bench.workload import Model, Workload, WorkloadLayout

WORKLOAD = Workload(Model.DENSE, size=256 * 2**20, writers=16)
LAST_STEP = 5
READERS = WorkloadLayout(12), WorkloadLayout(24, transposed=True)
SETTINGS = BenchSettings(WORKLOAD, READERS, saves=LAST_STEP, workers_per_host=4, warm=1, timeout=120)
VICTIM = "node-2"
ROWS = {
    "workers": "workers",
    "unique_bytes": "checkpoint",
    "stored_bytes": "on disk, with parity",
    "delivered_bytes": "delivered and checked",
    "stall_seconds": "training stalled for",
    "commit_seconds": "committed after",
    "restore_seconds": "restored after",
}


def demo() -> None:
    """Take snapshots on 16 workers, lose a host and then a storage node, resume on 12 and 24, and check every byte."""
    console = Console(highlight=False)
    unwind_on_signals()
    with (
        console.status("Starting a store") as spinner,
        own_store() as store,
        BenchJob(SETTINGS, store, Machines(), spinner.update, count_traffic=False) as job,
    ):
        console.print("[green]✓[/] Started a coordinator and 6 storage nodes")
        saved, held = job.snapshot_and_crash()
        console.print(f"[green]✓[/] Saved step 1 from {_describe(WorkloadLayout(WORKLOAD.writers))} on 4 hosts")
        console.print(f"[green]✓[/] Took snapshots of steps 2 to {LAST_STEP}, which only the hosts' memory holds")
        console.print(
            f"  [dim]The last stalled training for {show(held, 'stall_seconds')}, "
            f"and was on a second host after {show(held, 'held_seconds')}[/]"
        )
        console.print("[red]✗[/] Killed every worker, and lost one of the hosts with its memory")
        restores = [job.restore(READERS[0])]
        console.print(f"[green]✓[/] Resumed from step {LAST_STEP} on {_describe(READERS[0])}")
        job.lose_hosts(surviving=0)
        store.kill(VICTIM)
        console.print(f"[red]✗[/] Lost all hosts, and {VICTIM}, which held a sixth of the checkpoint")
        restores.append(job.restore(READERS[1]))
        console.print(f"[green]✓[/] Resumed from step {LAST_STEP} on {_describe(READERS[1])}")
        spinner.update("Cleaning up")
    console.print(as_table(SETTINGS, [saved], restores, ROWS))
    console.print("[bold green]Every restored byte was right.[/] The store is stopped and its files are gone.")


def _describe(layout: WorkloadLayout) -> str:
    grid = WORKLOAD.grid(layout.workers)
    split = f"tensor {grid.tensor}, pipeline {grid.stages}, data {grid.copies}"
    return f"{layout.workers} workers [dim]({split}{', rows as columns' * layout.transposed})[/]"
