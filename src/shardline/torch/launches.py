"""The launches that `StorageWriter`s keep between saves, since DCP makes a writer for each and never closes one.

Saves that share a launch reuse its staging memory, and a newer job fences them. A job must not fence itself, though,
so it ends its launch whenever it goes on to save in another way.
"""

import logging
import os
import threading
import weakref
from collections import Counter
from typing import Any, NamedTuple

import torch.distributed as dist

from shardline.worker import Checkpointer

log = logging.getLogger("shardline")


class Run(NamedTuple):
    store: str
    name: str


class Seat(NamedTuple):
    """A rank's place in a launch. DCP's coordinator hands these out with the plans."""

    rank: int
    world_size: int
    launch: str


class Launch(NamedTuple):
    seat: Seat
    terms: object
    options: dict[str, Any]
    checkpointer: Checkpointer
    turns: threading.Lock
    """`async_save` can have several threads in one Checkpointer."""


eras: Counter[Run] = Counter()
"""How often this job has ended its launch of each run."""
_kept: dict[tuple[Run, int], Launch] = {}
"""By rank too, since ranks can be threads."""
_joins: Counter[tuple[Run, Seat]] = Counter()
os.register_at_fork(after_in_child=_kept.clear)


def current_seat(run: Run, rank: int) -> Seat | None:
    launch = _kept.get((run, rank))
    return launch.seat if launch and launch.terms == _terms(run) else None


def join(run: Run, seat: Seat, options: dict[str, Any]) -> Launch:
    if current_seat(run, seat.rank) != seat:
        _close(run, seat.rank)
        _joins[run, seat] += 1  # a plan from DCP's cache brings an old seat back
        name = f"{seat.launch}-{_joins[run, seat]}"
        checkpointer = Checkpointer(*run, rank=seat.rank, world_size=seat.world_size, launch=name, **options)
        _kept[run, seat.rank] = Launch(seat, _terms(run), options, checkpointer, threading.Lock())
    launch = _kept[run, seat.rank]
    if options != launch.options:  # a new launch for them would let a job that is fenced take the run back
        log.warning("Run %r goes on with the options of its first save, %s.", run.name, launch.options)
    return launch


def ranks_in(run: Run) -> list[int]:
    return [rank for each, rank in list(_kept) if each == run]


def end(run: Run) -> None:
    eras[run] += 1
    for rank in ranks_in(run):
        _close(run, rank)


def _close(run: Run, rank: int) -> None:
    if launch := _kept.pop((run, rank), None):
        launch.checkpointer.close()


def _terms(run: Run) -> object:
    """A launch lasts while these stay the same. A new process group is a new start."""
    return eras[run], dist.group.WORLD and weakref.ref(dist.group.WORLD)
