"""The launches that `StorageWriter`s keep between saves, since DCP makes a writer for each and never closes one.

Saves that share a launch reuse its staging memory, and a newer job fences them. A job that turns to another way of
saving needs another launch, which names the one that it follows. The store then ranks it with the job's first.
"""

import contextlib
import logging
import os
import threading
import weakref
from collections import Counter
from typing import Any, NamedTuple

import numpy as np
import torch
import torch.distributed as dist

from shardline.errors import NotSavedError
from shardline.limits import LAUNCH_CHARACTERS_MAX
from shardline.wire.config import parse_store
from shardline.worker import Checkpointer

log = logging.getLogger("shardline")

_NAME = np.dtype(f"U{LAUNCH_CHARACTERS_MAX}")


class Seat(NamedTuple):
    """A rank's place in a launch. DCP's coordinator hands these out with the plans."""

    rank: int
    world_size: int
    launch: str


class Launch(NamedTuple):
    seat: Seat
    name: str
    options: dict[str, Any]
    checkpointer: Checkpointer
    turns: threading.Lock
    """`async_save` can have several threads in one Checkpointer."""


class Job:
    """This process's part in saving one run. Get it from `job_of`."""

    def __init__(self, store: str, run: str) -> None:
        self._store, self._run = store, run
        self.group: object = None
        self.has_restored = False
        """In any way. A `StorageWriter` of a job that has not must spare the checkpoints of other jobs."""
        self.has_loaded = False
        """Through a `StorageReader`, which counts for a `Checkpointer` too."""
        self.latest_cell = torch.zeros(_NAME.itemsize, dtype=torch.uint8, device="cpu")
        """A tensor, since sending one to `async_save`'s background process shares its memory."""
        self.launches: dict[int, Launch] = {}
        """By rank, since ranks can be threads."""
        self._joins: Counter[Seat] = Counter()

    @property
    def latest(self) -> str:
        """The launch that the job joined last, in either process. Empty before its first."""
        return str(self.latest_cell.numpy().view(_NAME)[0])

    @latest.setter
    def latest(self, name: str) -> None:
        self.latest_cell.numpy().view(_NAME)[0] = name

    def seat_of(self, rank: int) -> Seat | None:
        launch = self.launches.get(rank)
        return launch.seat if launch and launch.name == self.latest else None

    def join(self, seat: Seat, options: dict[str, Any]) -> Launch:
        rank, world_size, _ = seat
        if self.seat_of(rank) != seat:
            self._joins[seat] += 1  # a plan from DCP's cache brings an old seat back
            name = f"{seat.launch}-{self._joins[seat]}"
            self.leave(rank)
            checkpointer = Checkpointer(
                self._store, self._run, rank=rank, world_size=world_size, launch=name, _follows=self.latest, **options
            )
            self.launches[rank], self.latest = Launch(seat, name, options, checkpointer, threading.Lock()), name
        launch = self.launches[rank]
        if self.has_restored:
            launch.checkpointer._count_as_restored()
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


_jobs: dict[tuple[frozenset[str], str], Job] = {}


def job_of(store: str, run: str) -> Job:
    key = frozenset(parse_store(store)), run
    job = _jobs.get(key) or _jobs.setdefault(key, Job(store, run))
    if job.group != (group := dist.group.WORLD and weakref.ref(dist.group.WORLD)):  # a new one is a new start
        if job.group:  # a job may load before it makes its first group
            job.has_restored = job.has_loaded = False
        job.group, job.latest = group, ""
    return job


def _let_go_in_child() -> None:
    for job in _jobs.values():
        job.launches.clear()


os.register_at_fork(after_in_child=_let_go_in_child)
