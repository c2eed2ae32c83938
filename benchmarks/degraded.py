"""Commit and restore times when healthy, and with one storage node dead, paused or ten times slower.

python benchmarks/degraded.py --mbit 800 --fault none --fault dead
"""

import json
import signal
from enum import StrEnum
from typing import Annotated

import links
import typer

from shardline.bench.job import Job, Settings, own_store, unwind_on_signals
from shardline.bench.machines import Machines
from shardline.bench.workload import Layout, Model, Workload
from shardline.local import LocalStore

VICTIM = "node-2"


class Fault(StrEnum):
    NONE = "none"
    DEAD = "dead"
    PAUSED = "paused"
    SLOW = "slow"


def inflict(store: LocalStore, fault: Fault, mbit: float) -> None:
    if mbit:
        nodes = [process for process in store.processes if process.role == "node"]
        links.cap({each.port: mbit / 10 if (fault, each.name) == (Fault.SLOW, VICTIM) else mbit for each in nodes})
    if fault is Fault.DEAD:
        store.kill(VICTIM)
    elif fault is Fault.PAUSED:
        store.signal(VICTIM, signal.SIGSTOP)


def main(
    fault: Annotated[list[Fault], typer.Option(help="May be given several times.")],
    gib: float = 2,
    mbit: Annotated[float, typer.Option(help="Each node's link, each way. 0 for no cap.")] = 0,
) -> None:
    """For each fault: save, inflict it, restore on 24 workers, and save again. Prints a line of JSON for each."""
    links.enter_own_network()
    unwind_on_signals()
    settings = Settings(Workload(Model.DENSE, int(gib * 2**30), writers=16), readers=(), saves=2, keep_last=1)
    for each in fault:
        with own_store() as store, Job(settings, store, Machines(), lambda _: None, count_traffic=False) as job:
            inflict(store, Fault.NONE, mbit)
            first, healthy = job.save()
            inflict(store, each, mbit)
            restore = job.restore(Layout(24))
            commit = job.save()[-1]
        figures = {
            "stored_ratio": first["stored_bytes"] / first["unique_bytes"],
            "healthy_commit_seconds": healthy["commit_seconds"],
            "commit_seconds": commit["commit_seconds"],
            "restore_seconds": restore["restore_seconds"],
        }
        print(json.dumps({"fault": each} | {name: round(value, 2) for name, value in figures.items()}), flush=True)


if __name__ == "__main__":
    typer.run(main)
