"""Tracks what a rank has resumed from, which its launch's first save must continue. See format/resuming.py."""

import os
import threading
from collections import deque
from dataclasses import dataclass, field
from weakref import WeakKeyDictionary, WeakSet

import msgspec
import numpy as np

from shardline.errors import InvalidInputError, NotSavedError
from shardline.format.records import Attempt, OtherRestores, RestoreMark, ResumePoint, SaveOutcome
from shardline.format.resuming import RESUME_POINTS_MAX, why_not_continuing
from shardline.limits import ARENAS
from shardline.rpc.config import parse_store

_CLOSED_MAX = 16


class InvalidSaveError(NotSavedError, InvalidInputError):
    """A refused save. It is both errors, since `commit` and `close` promise the first and a refusal the second."""


@dataclass(eq=False)
class _Launch:
    """A launch that the process has joined."""

    world_size: int
    ranks: set["Continuity"] = field(default_factory=set)
    """Those that are open. A process may have several."""
    restores: int = 0
    is_open: bool = True
    reader_thread: threading.Thread | None = None
    """The one that has opened it, if it is read-only."""


class ProcessMemory:
    """What one process has last done in one run. It lets a program load with one object and save with another."""

    def __init__(self) -> None:
        self.cells = np.zeros(5, np.int64)
        """An array, so that DCP's background process can share it. It has `last_writer` and then `point`."""
        self.launches: dict[int, _Launch] = {}
        """By epoch. Several threads change this, so each works on a copy."""

    def join(self, epoch: int, world_size: int) -> _Launch:
        """Forget the closed launches that this one stands for: a rank which has joined it has joined them too."""
        closed = {
            older: launch
            for older, launch in self.launches.copy().items()
            if older < epoch and launch.world_size == world_size and not (launch.is_open or launch.ranks)
        }
        kept = sorted(older for older, launch in closed.items() if launch.restores)[-_CLOSED_MAX:]
        for older in closed.keys() - kept:
            self.launches.pop(older, None)
        return self.launches.setdefault(epoch, _Launch(world_size))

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
        step, serial, job, is_stale = self.cells[1:].tolist()
        return ResumePoint(step, serial, job, bool(is_stale)) if job else None

    def remember(self, point: ResumePoint | None) -> None:
        self.cells[1:] = np.array(msgspec.structs.astuple(point) if point else 0, np.int64)


class Continuity:
    """Checks on the rank that a save continues the run. It refuses only what the leader would refuse too."""

    def __init__(self, run: str, overwrite: bool, memory: ProcessMemory) -> None:
        self._run = run
        self._overwrite = overwrite
        self._memory = memory
        self._own: dict[int, ResumePoint] | None = None
        """What this rank resumed from, by save number. While it is None, the process's last point is used."""
        self._run_has_checkpoints = False
        self._may_be_accepted = False
        self._launch = _Launch(0)
        self._restores_at_joining: dict[int, int] = {}
        self.restores_apart = 0.0
        self._sound_saves: deque[tuple[Attempt, float]] = deque(maxlen=ARENAS + 1)
        self._other_threads = WeakKeyDictionary[_Launch, threading.Thread]()
        """For the launches that have restored on another thread than this rank's, the last such thread."""
        self._beside = WeakSet[_Launch]()
        """Those whose thread was still running at a save, as a background evaluator's is."""
        self._evaluators = WeakSet[threading.Thread]()
        """Threads that have had a reader of their own open while this rank saved. They do not serve its loop."""
        self.thread = threading.current_thread()
        """The one that last called `save` or `snapshot`, or else made the Checkpointer."""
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

    @property
    def other_restores(self) -> OtherRestores:
        """Any of these may be a rollback, so saves from before it must not join those from after it."""
        self._find_evaluators()
        marks = tuple(
            self._mark_of(epoch, each)
            for epoch, each in self._memory.launches.copy().items()
            if each.world_size == self._launch.world_size and each is not self._launch
        )
        return OtherRestores(marks, self.restores_apart, sound_saves=tuple(self._sound_saves))

    def _find_evaluators(self) -> None:
        """The main thread is never one, since `async_save` saves on another."""
        loops = {threading.main_thread(), *(rank.thread for rank in self._launch.ranks.copy())}
        for launch in self._memory.launches.copy().values():
            if launch.is_open and (thread := launch.reader_thread) and thread not in loops:
                self._evaluators.add(thread)

    def _mark_of(self, epoch: int, launch: _Launch) -> RestoreMark:
        restores = launch.restores  # Another thread raises this only after it has added to `_other_threads`.
        if (thread := self._other_threads.get(launch)) and thread.is_alive():
            self._beside.add(launch)
        if launch in self._beside:  # Its restores come in no order with the saves, so they count as made apart.
            return RestoreMark(epoch, is_open=False)
        return RestoreMark(epoch, 0 if restores == self._restores_at_joining.get(epoch) else restores, launch.is_open)

    def _count_other_restore(self, launch: _Launch, thread: threading.Thread | None, is_first: bool) -> None:
        """Of a launch's ranks in this process, the first to end a restore makes it for a launch of another size."""
        is_alike = launch.world_size == self._launch.world_size
        if not is_alike and thread in self._evaluators and thread is launch.reader_thread and thread is not self.thread:
            return
        if is_alike and thread and thread is not self.thread:
            self._other_threads[launch] = thread
        if launch in self._other_threads if is_alike else is_first:
            self.restores_apart += 1 / (len(self._launch.ranks) or 1)

    def not_saved(self, message: str) -> NotSavedError:
        return (InvalidSaveError if self.refusal else NotSavedError)(message)

    def why_not_to_save(self, step: int) -> str:
        if self._overwrite or self._may_be_accepted or not self._run_has_checkpoints:
            return self.refusal
        return self.refusal or why_not_continuing(self._run, step, self.points)

    def note_joined(self, epoch: int, world_size: int, is_writer: bool, run_has_checkpoints: bool) -> None:
        self._launch = self._memory.join(epoch, world_size)
        self._launch.ranks.add(self)
        self._restores_at_joining = {each: launch.restores for each, launch in self._memory.launches.copy().items()}
        self._run_has_checkpoints = run_has_checkpoints
        if is_writer:
            self._memory.last_writer = epoch
        else:
            self._launch.reader_thread = threading.current_thread()

    def note_restore(self, number: int, point: ResumePoint | None, thread: threading.Thread | None = None) -> None:
        """The point is None if the restore has raised. `thread` is the one that has called it."""
        for launch in self._memory.launches.copy().values():
            for rank in launch.ranks.copy() if launch is not self._launch else ():
                rank._count_other_restore(self._launch, thread, self._launch.restores <= number)
        self._launch.restores = max(self._launch.restores, number + 1)
        self._own = self._own or {}
        if point:
            self._own[point.serial], self._refusal = point, None
            self._run_has_checkpoints |= bool(point.serial)
            self._memory.remember(point)
        if len(self._own) > RESUME_POINTS_MAX:
            del self._own[min(self._own.values(), key=lambda each: (not each.is_stale, each.serial)).serial]

    def note_closed(self) -> None:
        self._launch.ranks.discard(self)
        self._launch.is_open = False

    def note_save(self) -> None:
        self._may_be_accepted = True

    def note_if_sound(self, outcome: SaveOutcome, then: OtherRestores) -> None:
        """A snapshot that mixes two tries ends as "staged" if this rank's word of its restore has come late."""
        if outcome.status in ("committed", "held") or (outcome.status == "staged" and not then.has_restored_since):
            self._sound_saves.append((outcome.attempt, then.apart))

    def note_outcome(self, outcome: SaveOutcome, points: tuple[ResumePoint, ...]) -> None:
        """The points are those that the save was staged with."""
        if outcome.is_refused:
            self._may_be_accepted, self._refusal = False, (points, outcome.reason)
        elif outcome.point:
            self._own = {outcome.point.serial: outcome.point}
            self._memory.remember(outcome.point)


_memories: dict[tuple[frozenset[str], str], ProcessMemory] = {}


def memory_of(store: str, run: str) -> ProcessMemory:
    return _memories.setdefault((frozenset(parse_store(store)), run), ProcessMemory())


os.register_at_fork(after_in_child=_memories.clear)
