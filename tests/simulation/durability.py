"""Checks that nobody hears of a change before a majority of the voters has stored it, and says which saves are dead."""

import math
from collections.abc import Hashable

import msgspec

from shardline.format.records import STORE_KEY, Run, SaveId
from shardline.format.store import RecordCopy
from simulation.cluster import Cluster
from simulation.history import History


class Durability:
    def __init__(self, cluster: Cluster, history: History) -> None:
        self.runs: dict[str, Run] = {}
        """As a majority has them."""
        self.dead: set[SaveId] = set()
        self.in_doubt: set[SaveId] = set()
        """Those that were open at a forced recovery. A node that it did not hear may know them as committed."""
        self._cluster, self._history = cluster, history
        self._store_id = ""
        self._since: dict[Hashable, float] = {}
        """When each fact was first stored."""

    def note_stored(self, note: RecordCopy) -> None:
        if note.key == STORE_KEY:
            if note.store_id != self._store_id:
                self.in_doubt |= {SaveId(run.name, each) for run in self.runs.values() for each in _open_serials(run)}
            self._store_id = note.store_id
            return
        run = msgspec.msgpack.decode(note.body, type=Run)
        before, self.runs[run.name] = self.runs.get(run.name, run), run
        live = {SaveId(run.name, serial) for serial in live_serials(run)}
        if reused := live & self.dead:
            self._cluster.violate("safety", "reused id", f"{sorted(map(str, reused))} had been dead, and live again")
        self.dead |= {SaveId(run.name, serial) for serial in live_serials(before)} - live
        tokens = {launch.epoch: launch.token for launch in run.launches}
        facts: list[Hashable] = [*live, *(("step", run.name, each.step) for each in run.checkpoints)]
        facts += [("commit", run.name, tokens.get(each.epoch), each.step) for each in run.checkpoints[-1:]]
        facts += [("pin", launch.token, pin.number) for launch in run.launches for pin in launch.pins]
        for fact in facts:
            self._since.setdefault(fact, self._cluster.loop.now)

    def check_serial(self, save: SaveId) -> None:
        self._require(f"the id {save}", self._cluster.loop.now, save)

    def check_removal(self, save: SaveId) -> None:
        if any(each.serial == save.serial for each in self.runs[save.run].checkpoints):
            self._cluster.violate("safety", "reported too soon", f"no majority has stored the removal of {save}")

    def check_what_was_heard(self) -> None:
        for version in self._history.committed():
            run, name, step = version.launch.run, version.launch.name, version.step
            fact = ("step", run, step) if name.startswith("import") else ("commit", run, name, step)
            self._require(f"the commit of {version}", version.confirmed, fact)
        for each in (each for each in self._history.restores if each.version):
            self._require(f"pin {each.number} of {each.launch}", each.ended, ("pin", each.launch.name, each.number))
        for run, step, time in self._history.listings:
            self._require(f"step {step} of {run}", time, ("step", run, step))

    def _require(self, what: str, heard_at: float, fact: Hashable) -> None:
        if heard_at < self._since.get(fact, math.inf):
            self._cluster.violate("safety", "reported too soon", f"{what} was known before a majority had stored it")


def live_serials(run: Run) -> set[int]:
    plan = {run.plan.serial} if run.plan else set()
    return {each.serial for each in run.checkpoints} | _open_serials(run) | pinned_serials(run) | plan


def pinned_serials(run: Run) -> set[int]:
    return {pin.checkpoint.serial for launch in run.launches for pin in launch.pins if pin.checkpoint}


def _open_serials(run: Run) -> set[int]:
    return {each.open.serial for each in run.launches if each.open}
