"""A signal handler may call the Checkpointer in the middle of another call."""

import contextlib
import io
import itertools
import logging
import secrets
import time
from collections.abc import Callable
from functools import partial
from types import FrameType
from typing import Any
from unittest import mock

import numpy as np
import pytest
import torch
from harness import PATIENCE, Cluster, eventually, in_background, tensor_of
from interruptions import at_every_line, at_line, interrupted

import shardline.torch
from shardline import Checkpointer, NotSavedError
from shardline.worker.save import arenas


def alone(cluster: Cluster, **options: Any) -> Checkpointer:
    return cluster.launch(secrets.token_hex(8), 1, **options).ranks[0]


def in_function(name: str) -> Callable[[FrameType], bool]:
    return lambda frame: frame.f_code.co_name == name


def test_prepare_never_writes_into_what_a_handler_has_staged(healthy: Cluster) -> None:
    """The touching in the background is slow here, so that a piece of it is under way when the handler comes."""
    state = {"w": tensor_of(1, (1024, 1024))}

    def slow_room(*_: int) -> float:
        time.sleep(0.05)
        return 128 << 20

    for number in itertools.count():
        with alone(healthy) as ckpt, mock.patch.object(arenas, "_require_room", slow_room):
            ckpt._stager._slots[0].reserve(state["w"].nbytes, None)
            is_due = at_line(number, ("worker/save/arenas.py", "worker/copy_thread.py"))
            _, handled = interrupted(partial(ckpt.prepare, state), partial(ckpt.snapshot, 1, state), is_due)
        if not handled:
            break
        healthy.assert_restores(ckpt.run, 1, state["w"])
    assert number > 3


def test_an_overlapped_save_keeps_its_own_clones_whatever_a_handler_saves_meanwhile(healthy: Cluster) -> None:
    own = {"a": torch.full((4,), 1.0), "b": torch.full((4,), 2.0)}
    other = {"a": torch.full((2,), 3.0), "b": torch.full((2,), 4.0)}
    options: dict[str, Any] = {"rank": 0, "world_size": 1, "launch": "a", "host": healthy.host("host-0")}
    with shardline.torch.Checkpointer(healthy.store, secrets.token_hex(8), timeout=PATIENCE, **options) as ckpt:

        def staged(state: Any) -> bytes:
            copy = ckpt._stager.plan(state, 1)
            assert copy.make(time.monotonic() + PATIENCE) is not None
            return bytes(copy.arena.view[:128])

        expected, files = staged(ckpt.adapt(own, True)), ("torch/overlap.py", "torch/locator.py", "torch/ddp.py")
        for state, _ in at_every_line(partial(ckpt.adapt, own, True), partial(ckpt.adapt, other, True), files):
            assert staged(state) == expected


def test_a_commit_returns_while_the_interrupted_program_has_the_lock_of_its_log(healthy: Cluster) -> None:
    handler = logging.StreamHandler(written := io.StringIO())
    logging.getLogger("shardline").addHandler(handler)
    try:
        with healthy.launch(secrets.token_hex(8), 2, save_deadline=30) as job:
            warned_of = {"w": np.full(2, np.nan)}
            other = in_background(lambda: job.ranks[1].commit(1, warned_of))
            assert handler.lock
            with handler.lock:
                job.ranks[0].commit(1, warned_of)
            other.result(PATIENCE)
        eventually(lambda: written.getvalue().count("Step 1 is committed") == 2)
    finally:
        logging.getLogger("shardline").removeHandler(handler)


@pytest.mark.parametrize("verb", ["commit", "save", "snapshot"])
@pytest.mark.parametrize("where", ["_finish_saves", "_until_over"])
def test_what_a_handler_saves_while_close_waits_is_committed(healthy: Cluster, verb: str, where: str) -> None:
    ckpt = alone(healthy)
    assert ckpt.snapshot(1, {"w": tensor_of(1)}).wait(PATIENCE).status == "held"
    assert interrupted(ckpt.close, partial(getattr(ckpt, verb), 2, {"w": tensor_of(2)}), in_function(where))[1]
    healthy.assert_restores(ckpt.run, 2)


def test_a_handler_s_close_inside_close_waits_for_the_last_snapshot(healthy: Cluster) -> None:
    ckpt = alone(healthy)
    assert ckpt.snapshot(1, {"w": tensor_of(1)}).wait(PATIENCE).status == "held"

    def close() -> int | None:
        ckpt.close()
        return ckpt.last_commit.step if ckpt.last_commit else None

    assert interrupted(ckpt.close, close, in_function("_finish_saves"))[1] == [1]


def test_a_handler_s_close_inside_close_raises_for_the_last_save_and_so_does_the_first(healthy: Cluster) -> None:
    ckpt, raised = alone(healthy), [True]
    ckpt.save(1, {"w": shardline.Shard(np.ones(2), (9,), (0,))})

    def close() -> None:
        with contextlib.suppress(NotSavedError):
            ckpt.close()
            raised.clear()

    with pytest.raises(NotSavedError, match="gap"):
        interrupted(ckpt.close, close, in_function("_finish_saves"))
    assert raised
    ckpt.close()
