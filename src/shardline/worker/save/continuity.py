"""Tracks what a rank has resumed from, which its launch's first save must continue. See format/resuming.py."""

import os
from collections.abc import Callable

import msgspec
import numpy as np

from shardline.errors import InvalidInputError, NotSavedError
from shardline.format.records import Attempt, Held, ResumePoint, SaveOutcome, Seen
from shardline.format.resuming import RESUME_POINTS_MAX, why_not_continuing
from shardline.objects.address import has_servers
from shardline.rpc.config import parse_store


class InvalidSaveError(NotSavedError, InvalidInputError):
    """A refused save. It is both errors, since `commit` and `close` promise the first and a refusal the second."""


_SEEN_STEPS_MAX = 10_000


class ProcessMemory:
    """What one process has last done in one run. It lets a program load with one object and save with another."""

    def __init__(self) -> None:
        self.cells = np.zeros(7, np.int64)
        """An array, so that DCP's background process can share it. It has `last_writer` and then `point`."""
        self.end_presence: Callable[[], None] | None = None
        """Ends the launch that a `dcp.load` has left, which must not hold up this process's own removal of the run."""

    @property
    def last_writer(self) -> int:
        """The epoch of the last launch that joined and may save."""
        return int(self.cells[0])

    @last_writer.setter
    def last_writer(self, epoch: int) -> None:
        self.cells[0] = epoch

    @property
    def point(self) -> ResumePoint | None:
        """The last restore that returned, or the last commit."""
        step, serial, job, is_stale, *snapshot = self.cells[1:].tolist()
        return ResumePoint(step, serial, job, bool(is_stale), *snapshot) if job else None

    def remember(self, point: ResumePoint | None) -> None:
        self.cells[1:] = np.array(msgspec.structs.astuple(point) if point else 0, np.int64)


class Continuity:
    """Checks on the rank that a save continues the run. It refuses only what the leader would refuse too."""

    def __init__(self, run: str, overwrite: bool, memory: ProcessMemory) -> None:
        self._run = run
        self._overwrite = overwrite
        self._memory = memory
        self._own: dict[tuple[int, ...], ResumePoint] | None = None
        """What this rank resumed from, by `_name_of`. While it is None, the process's last point is used."""
        self.seen: dict[int, Seen] = {}
        """By step, what this rank has last restored or tried to save, oldest first. `keep` means that checkpoint."""
        self._highest_serial = self._generation = self._epoch = 0
        self._run_has_checkpoints = False
        self._may_be_accepted = False
        self._refusal: tuple[tuple[ResumePoint, ...], str] | None = None

    @property
    def points(self) -> tuple[ResumePoint, ...]:
        if self._own is not None:
            return tuple(self._own.values())
        return (point,) if (point := self._memory.point) else ()

    @property
    def refusal(self) -> str:
        """Why the leader has refused a save, unless the rank has resumed from something else since."""
        return self._refusal[1] if self._refusal and self._refusal[0] == self.points else ""

    def not_saved(self, message: str) -> NotSavedError:
        return (InvalidSaveError if self.refusal else NotSavedError)(message)

    def why_not_to_save(self, step: int) -> str:
        if self._overwrite or self._may_be_accepted or not self._run_has_checkpoints:
            return self.refusal
        return self.refusal or why_not_continuing(self._run, step, self.points)

    def note_joined(self, epoch: int, is_writer: bool, run_has_checkpoints: bool) -> None:
        self._run_has_checkpoints = run_has_checkpoints
        if is_writer:
            self._memory.last_writer = epoch

    def note_restore(self, point: ResumePoint | None, held: Held | None = None) -> None:
        """The point is None if the restore has raised."""
        self._own = self._own or {}
        if point:
            self._own[_name_of(point)], self._refusal = point, None
            self._run_has_checkpoints |= bool(point.serial)
            self._remember(point, held.tried if held else (0, 0))
        if len(self._own) > RESUME_POINTS_MAX:
            del self._own[_name_of(min(self._own.values(), key=lambda each: (not each.is_stale, _name_of(each))))]

    def note_try(self, attempt: Attempt, epoch: int) -> None:
        """Unless the rank is still at this step, only a later commit of this try has the state that it means."""
        step, generation, serial = attempt.step, attempt.generation, self._highest_serial + 1
        if next(reversed(self.seen), None) != step or generation != self._generation:
            self._see(Seen(step, serial, epoch=epoch, tried=(attempt.restores, generation)))
        self._generation, self._epoch = generation, epoch

    def note_save(self) -> None:
        self._may_be_accepted = True

    def note_outcome(self, outcome: SaveOutcome, points: tuple[ResumePoint, ...]) -> None:
        """The points are those that the save was staged with."""
        if outcome.is_refused:
            self._may_be_accepted, self._refusal = False, (points, outcome.reason)
        elif outcome.point:
            self._own = {_name_of(outcome.point): outcome.point}
            attempt, meant = outcome.attempt, self.seen.get(outcome.point.step)
            self._remember(outcome.point)
            if meant and meant.epoch == self._epoch and meant.tried > (attempt.restores, attempt.generation):
                self._see(meant)  # the rank has tried the step again while this save was in flight

    def _remember(self, point: ResumePoint, tried: tuple[int, int] = (0, 0)) -> None:
        self._memory.remember(point)
        self._highest_serial = max(self._highest_serial, point.serial)
        if point.serial or point.epoch:
            self._see(Seen(**msgspec.structs.asdict(point), tried=tried))

    def _see(self, point: Seen) -> None:
        self.seen.pop(point.step, None)
        self.seen[point.step] = point
        if len(self.seen) > _SEEN_STEPS_MAX:
            del self.seen[next(iter(self.seen))]


def _name_of(point: ResumePoint) -> tuple[int, ...]:
    return point.serial, point.epoch, point.sequence


_memories: dict[tuple[frozenset[str], str], ProcessMemory] = {}


def memory_of(store: str, run: str) -> ProcessMemory:
    return _memories.setdefault(
        (frozenset(parse_store(store) if has_servers(store) else [store]), run), ProcessMemory()
    )


os.register_at_fork(after_in_child=_memories.clear)
