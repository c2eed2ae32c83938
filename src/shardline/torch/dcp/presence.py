"""Shows the store that a job which has loaded a run is alive, so that `rm --all` is refused before its first save too.

DCP's reader cannot know whether its program will save. So it leaves a read-only launch of one rank, which has no pin
and disturbs no other job.
"""

import logging
import os
import secrets
from functools import partial
from typing import Any

from shardline import Checkpointer, ShardlineError
from shardline.adapter import HAS_LOADED, ProcessMemory, memory_of

log = logging.getLogger("shardline")

_RUNS_MAX = 8
"""A job loads its own run and perhaps a teacher's, but an evaluator may go through thousands."""

_launches: dict[ProcessMemory, Checkpointer] = {}


def stay(store: str, run: str, options: dict[str, Any]) -> None:
    memory, name = memory_of(store, run), HAS_LOADED + secrets.token_hex(8)
    if memory in _launches:
        return
    options = {key: options[key] for key in ("host", "rack", "timeout") if key in options}
    try:
        _launches[memory] = Checkpointer(store, run, rank=0, world_size=1, launch=name, read_only=True, **options)
        memory.end_presence = partial(leave, memory)
    except ShardlineError as error:
        log.warning("`shardline rm --all` does not see this job in run %r until it saves. %s", run, error)
    for each in list(_launches)[:-_RUNS_MAX]:
        leave(each)


def leave(memory: ProcessMemory) -> None:
    if launch := _launches.pop(memory, None):
        launch.close()


def leave_all() -> None:
    for each in list(_launches):
        leave(each)


os.register_at_fork(after_in_child=_launches.clear)
