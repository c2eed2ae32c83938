"""`shardline demo`: the main job, on this machine."""

from rich.console import Console

from shardline.bench.job import Job, Settings, own_store, unwind_on_signals
from shardline.bench.machines import Machines
from shardline.bench.report import as_table
from shardline.bench.workload import Layout, Model, Workload

WORKLOAD = Workload(Model.DENSE, size=256 * 2**20, writers=16)
SETTINGS = Settings(WORKLOAD, (Layout(12), Layout(24, transposed=True)), saves=2, timeout=120)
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
    """Save from 16 workers, kill a storage node, restore on 12 and on 24, and check every byte."""
    console = Console(highlight=False)
    unwind_on_signals()
    with (
        console.status("Starting a store") as spinner,
        own_store() as store,
        Job(SETTINGS, store, Machines(), spinner.update, count_traffic=False) as job,
    ):
        console.print("[green]✓[/] Started a coordinator and 6 storage nodes")
        saves = job.save()
        console.print(f"[green]✓[/] Saved twice from {_describe(Layout(WORKLOAD.writers))}")
        store.kill(VICTIM)
        console.print(f"[red]✗[/] Killed {VICTIM}, which held a sixth of the checkpoint")
        restores = []
        for layout in SETTINGS.readers:
            restores.append(job.restore(layout))
            console.print(f"[green]✓[/] Restored on {_describe(layout)}")
        spinner.update("Cleaning up")
    console.print(as_table(SETTINGS, saves, restores, ROWS))
    console.print("[bold green]Every restored byte was right.[/] The store is stopped and its files are gone.")


def _describe(layout: Layout) -> str:
    grid = WORKLOAD.grid(layout.workers)
    split = f"tensor {grid.tensor}, pipeline {grid.stages}, data {grid.copies}"
    return f"{layout.workers} workers [dim]({split}{', rows as columns' * layout.transposed})[/]"
