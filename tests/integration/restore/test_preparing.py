"""A restore leaves the arena of the first save to another thread."""

import secrets
import threading

import numpy as np
from harness import PATIENCE, eventually

from shardline import Outcome
from shardline.rpc.host_channel import Arena


def test_a_restore_does_not_wait_for_the_arena_and_the_first_save_s_limit_does_not_count_it(healthy, monkeypatch):
    def allocate_later(arena, *arguments):
        assert may_go_on.wait(PATIENCE)
        allocate(arena, *arguments)

    run, may_go_on, allocate = secrets.token_hex(8), threading.Event(), Arena.allocate
    with healthy.launch(run, 1) as job:
        job.ranks[0].commit(1, {"w": np.arange(1 << 20)})
    monkeypatch.setattr(Arena, "allocate", allocate_later)
    with healthy.launch(run, 1, stall_limit=2) as job:
        (ckpt,), state = job.ranks, {"w": np.zeros(1 << 20, int)}
        assert ckpt.restore(state) == 1 and not ckpt._stager.is_ready(0)
        threading.Timer(2.5, may_go_on.set).start()
        assert ckpt.save(2, state).wait(PATIENCE) == Outcome("committed")
        ckpt.restore(found := {"w": np.zeros(1 << 20, int)})
    assert (found["w"] == np.arange(1 << 20)).all()


def test_the_arena_becomes_ready_with_no_further_call(healthy):
    with healthy.launch(secrets.token_hex(8), 1) as job:
        assert job.ranks[0].restore({"w": np.zeros(1 << 20)}) is None
        eventually(lambda: job.ranks[0]._stager.is_ready(0))
