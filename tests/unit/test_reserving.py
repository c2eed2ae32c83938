"""Getting a further arena ready is only a saving, so a process that cannot do it goes on."""

import errno
import math
import threading
from unittest import mock

import numpy as np
import pytest

from shardline.worker.copy_thread import CopyThread
from shardline.worker.save.staging import Stager


@pytest.mark.parametrize(
    ("target", "error"),
    [("CopyThread", RuntimeError("can't start new thread")), ("available_bytes", OSError(errno.EMFILE, "Too many"))],
)
def test_a_slot_that_cannot_be_reserved_still_takes_a_copy(target: str, error: Exception) -> None:
    stager, state = Stager(0, 1, thread := CopyThread()), {"w": np.ones(9)}
    stager.prepare(state)
    with mock.patch(f"shardline.worker.save.arenas.{target}", side_effect=error):
        stager.reserve(1)
    assert stager.plan(state, 1, slot=1).make(math.inf) is not None
    stager.release()
    thread.close()


def test_no_thread_stays_behind_for_a_slot_that_is_ready() -> None:
    stager, state = Stager(0, 1, thread := CopyThread()), {"w": np.ones(9)}
    before = set(threading.enumerate())
    stager.prepare(state, waits=False)
    stager.reserve(1)
    for each in set(threading.enumerate()) - before:
        each.join(30)
    assert set(threading.enumerate()) <= before and stager.is_ready(1)
    stager.release()
    thread.close()
