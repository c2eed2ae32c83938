"""The launches that `StorageWriter`s keep between saves, since DCP makes a writer for each and never closes one.

Saves that share a launch reuse its arenas, and a newer job can fence them all. A job that turns to another way of
saving needs another launch, which continues from the resume point in its `ProcessMemory`.
"""

import contextlib
import logging
import os
import weakref
from collections import Counter
from collections.abc import Callable
from typing import Any, NamedTuple

import torch
import torch.distributed as dist

from shardline import Checkpointer, NotSavedError, State
from shardline.adapter import ProcessMemory, memory_of
from shardline.torch.dcp import presence
from shardline.torch.dcp.turns import Gate, Turns

log = logging.getLogger("shardline")


class RankInfo(NamedTuple):
    """A rank's place in a launch. DCP's coordinator hands these out with the plans."""

    rank: int
    world_size: int
    launch: str

    @property
    def prefix(self) -> str:
        """DCP's own writer gets our plan from the planner's cache, and begins the names of its files with this."""
        return f"__{self.rank}_"


class _PlanCheckpointer(Checkpointer):
    """Also takes a function that makes the state from DCP's plan, so that the other ranks are told if that raises."""

    def adapt(self, state: State | Callable[[], State], overlap: bool) -> State:
        return state() if callable(state) else state


class WriterLaunch(NamedTuple):
    rank_info: RankInfo
    options: dict[str, Any]
    checkpointer: Checkpointer


class WriterJob:
    """This process's part in saving one run. Get it from `job_of`."""

    def __init__(self, store: str, run: str) -> None:
        self._store, self._run = store, run
        self.group: object = None
        self._memory = memory_of(store, run)
        self._shared_cells: torch.Tensor | None = None
        self.launches: dict[int, WriterLaunch] = {}
        """By rank, since ranks can be threads."""
        self._joins: Counter[RankInfo] = Counter()
        self.gate, self._turns = Gate(), dict[int, Turns]()

    def turns_of(self, rank: int) -> Turns:
        return self._turns.setdefault(rank, Turns())

    def share_memory(self, cells: torch.Tensor | None = None) -> torch.Tensor:
        """Share `ProcessMemory` with `async_save`'s process. The trainer's result is that process's `cells`."""
        if cells is None and (cells := self._shared_cells) is None:
            cells = torch.tensor(self._memory.cells, device="cpu").share_memory_()
        self._shared_cells, self._memory.cells = cells, cells.numpy()
        return cells

    def rank_info_of(self, rank: int) -> RankInfo | None:
        """Return None if the rank has no launch, or if the process has since joined one that may fence it."""
        launch = self.launches.get(rank)
        is_last = launch and launch.checkpointer.epoch == self._memory.last_writer
        return launch.rank_info if launch and is_last else None

    def join(self, rank_info: RankInfo, options: dict[str, Any]) -> WriterLaunch:
        rank, world_size, _ = rank_info
        if self.rank_info_of(rank) != rank_info:
            self._joins[rank_info] += 1  # a plan from DCP's cache can name a launch that has ended
            name = f"{rank_info.launch}-{self._joins[rank_info]}"
            self.leave(rank)
            checkpointer = _PlanCheckpointer(
                self._store, self._run, rank=rank, world_size=world_size, launch=name, **options
            )
            self.launches[rank] = WriterLaunch(rank_info, options, checkpointer)
            presence.leave(self._memory)
        launch = self.launches[rank]
        if options != launch.options:
            log.warning("Run %r goes on with the options of its first save, %s.", self._run, launch.options)
        return launch

    def leave(self, rank: int) -> None:
        if launch := self.launches.pop(rank, None):
            with contextlib.suppress(NotSavedError):  # `write_data` raises that, in the save's own thread
                launch.checkpointer.close()

    def leave_all(self) -> None:
        for rank in list(self.launches):
            self.leave(rank)


_jobs: dict[ProcessMemory, WriterJob] = {}


def job_of(store: str, run: str) -> WriterJob:
    memory = memory_of(store, run)
    job = _jobs.get(memory) or _jobs.setdefault(memory, WriterJob(store, run))
    # A new process group needs a new launch.
    if job.group != (group := dist.group.WORLD and weakref.ref(dist.group.WORLD)):
        job.group, memory.last_writer = group, 0
    return job


os.register_at_fork(after_in_child=_jobs.clear)
