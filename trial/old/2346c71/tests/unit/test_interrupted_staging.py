"""A signal handler may stage a state between any two lines of another call, and each copy still has its own bytes."""

import math
import threading
from collections.abc import Iterator
from functools import partial

import numpy as np
import pytest
from interruptions import at_every_line

from shardline.worker.copy_thread import CopyThread
from shardline.worker.outcome import Save
from shardline.worker.staging import Copy, Stager

FILES = "worker/staging.py", "worker/arenas.py"


@pytest.fixture
def thread() -> Iterator[CopyThread]:
    yield (thread := CopyThread())
    thread.close()


def staged(copy: Copy) -> tuple[bytes, bytes]:
    assert copy.make(math.inf) is not None
    return copy.layout, bytes(copy.arena.view[:1024])


def test_a_save_keeps_its_own_plan_whatever_a_handler_saves_meanwhile(thread: CopyThread) -> None:
    own = {"weights": np.full(9, 1.0), "moments": np.full(9, 2.0), "step": 7}
    other = dict(reversed(own.items()))
    expected = [staged(Stager(0, 1, thread).plan(each, 1)) for each in (own, other)]
    stager = Stager(0, 1, thread)
    for slot in range(2):
        stager.prepare(own, slot)
    call, handler = partial(stager.plan, own, 1, slot=0), partial(stager.plan, other, 1, slot=1)
    for copies in at_every_line(call, handler, FILES):
        assert list(map(staged, copies)) == expected


def test_a_thread_can_give_a_save_its_outcome_wherever_the_wait_for_it_is_interrupted() -> None:
    saves = [Save(1)]

    def wait() -> None:
        saves.append(Save(1))
        saves[-1]._until_over(0.001)

    def settle() -> bool:
        (listener := threading.Thread(target=saves[-1]._settle, args=[None], daemon=True)).start()
        listener.join(30)
        return not listener.is_alive()

    assert all(is_settled for _, is_settled in at_every_line(wait, settle, ("threading.py", "worker/copy_thread.py")))
