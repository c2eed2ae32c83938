"""What must surround every simulated run."""

import contextlib
import gc
import logging
from collections.abc import Iterator
from functools import partial
from unittest.mock import patch

from shardline.limits import GROUP_RANKS
from shardline.runtime import clock
from simulation.cluster import Cluster, TraceHandler
from simulation.footings import as_the_shape_says
from simulation.scale import as_if_large, scaled_down


@contextlib.contextmanager
def traced(cluster: Cluster, with_messages: bool = False) -> Iterator[None]:
    """The garbage collector is off meanwhile: what it finalises can run code, at a time that no seed decides."""
    if with_messages:
        cluster.taps.append(lambda _, target, message: cluster.note(f"  to {target}: {str(message)[:1000]}"))
    logger = logging.getLogger("shardline")
    with contextlib.ExitStack() as undo:
        undo.callback(partial(setattr, logger, "propagate", logger.propagate))
        undo.callback(logger.setLevel, logger.level)
        undo.callback(logger.removeHandler, handler := TraceHandler(cluster))
        undo.callback(gc.enable)
        undo.enter_context(scaled_down(cluster.shape.section_blocks))
        undo.enter_context(patch("shardline.agent.group.member.GROUP_RANKS", cluster.shape.group_ranks))
        if cluster.shape.group_ranks < GROUP_RANKS:
            undo.enter_context(as_if_large())
        undo.enter_context(patch("shardline.hosting.door.new_secret", lambda: clock.random().randbytes(32)))
        if cluster.shape.has_local_disks:
            undo.enter_context(cluster.host_folders.watching_syncs())
        undo.enter_context(as_the_shape_says(cluster))
        logger.propagate = False
        logger.setLevel(logging.INFO)
        logger.addHandler(handler)
        gc.collect()
        gc.disable()
        yield
