"""Commit and restore times when healthy, and with one storage node dead, paused or ten times slower.

python benchmarks/degraded.py --mbit 800 --fault paused --fault slow
"""

import json
import signal
from enum import StrEnum
from typing import Annotated

import links
import typer

from shardline.bench.job import BenchJob, BenchSettings, own_store, unwind_on_signals
from shardline.bench.machines import Machines
from shardline.bench.workload import Model, Workload, WorkloadLayout
from shardline.local import LocalStore

VICTIM = "node-2"


class Fault(StrEnum):
    DEAD = "dead"
    PAUSED = "paused"
    SLOW = "slow"


class Saboteur:
    """Strikes just as a timed step begins, so that nobody knows of the fault beforehand."""

    def __init__(self, store: LocalStore, fault: Fault, mbit: float) -> None:
        self.cue = "never"
        self._store, self._fault, self._mbit = store, fault, mbit
        self._cap(victim_mbit=mbit)

    def hear(self, progress: str) -> None:
        if not progress.startswith(self.cue):
            return
        if self._fault is Fault.DEAD:
            self._store.kill(VICTIM)
        elif self._fault is Fault.PAUSED:
            self._store.signal(VICTIM, signal.SIGSTOP)
        else:
            self._cap(victim_mbit=self._mbit / 10)

    def heal(self) -> None:
        self._cap(victim_mbit=self._mbit)
        if self._fault is Fault.DEAD:
            self._store.start(VICTIM)
        self._store.signal(VICTIM, signal.SIGCONT)

    def _cap(self, victim_mbit: float) -> None:
        if self._mbit:
            nodes = [process for process in self._store.processes if process.role == "node"]
            links.cap({node.port: victim_mbit if node.name == VICTIM else self._mbit for node in nodes})


def main(
    fault: Annotated[list[Fault], typer.Option(help="May be given several times.")],
    gib: float = 2,
    mbit: Annotated[float, typer.Option(help="Each node's link, each way. 0 for no cap.")] = 0,
) -> None:
    """For each fault: 16 workers save and 24 restore, without it and with it. Prints a line of JSON for each."""
    if Fault.SLOW in fault and not mbit:
        raise typer.BadParameter("A slow node needs --mbit.")
    links.enter_own_network()
    unwind_on_signals()
    settings = BenchSettings(Workload(Model.DENSE, int(gib * 2**30), writers=16), readers=(), saves=1, keep_last=1)
    for each in fault:
        with own_store() as store:
            saboteur = Saboteur(store, each, mbit)
            with BenchJob(settings, store, Machines(), saboteur.hear, count_traffic=False) as job:
                (save,), restore = job.save(), job.restore(WorkloadLayout(24))
                saboteur.cue = "Restoring"
                degraded_restore = job.restore(WorkloadLayout(24))
                saboteur.heal()
                saboteur.cue = "Saving"
                (degraded_save,) = job.save()
        figures = {"stored_ratio": save["stored_bytes"] / save["unique_bytes"]}
        for name, healthy, degraded in (("commit", save, degraded_save), ("restore", restore, degraded_restore)):
            seconds = f"{name}_seconds"
            figures |= {f"healthy_{seconds}": healthy[seconds], seconds: degraded[seconds]}
            figures[f"{name}_ratio"] = degraded[seconds] / healthy[seconds]
        print(json.dumps({"fault": each} | {name: round(value, 2) for name, value in figures.items()}), flush=True)


if __name__ == "__main__":
    typer.run(main)
