"""What a save asks of an accelerator, checked on a stand-in. No test here has run on a real one."""

import gc
import math
import os
import secrets
from collections.abc import Callable, Iterator
from typing import Any

import pytest
import torch
from harness import PATIENCE, Cluster, eventually
from standin_device import GPU, Cuda, OnGpu
from torch import nn

from shardline import Outcome, Shard
from shardline.limits import KIB
from shardline.torch import Checkpointer, tensors
from shardline.torch.tensors import OnDevice
from shardline.worker.copy_thread import CopyThread
from shardline.worker.staging import Stager

ITEMS = 64 * KIB
Open = Callable[..., Checkpointer]


@pytest.fixture
def cuda() -> Iterator[Cuda]:
    with (cuda := Cuda()).installed():
        yield cuda
        gc.collect()  # Arenas must be unlocked while the stand-in is still there.


@pytest.fixture
def opened(healthy: Cluster, cuda: Cuda) -> Open:
    run, host = secrets.token_hex(8), healthy.host("host-0")
    return lambda **options: Checkpointer(healthy.store, run, host=host, timeout=PATIENCE, **options)


def weights(count: int) -> dict[str, Any]:
    return {f"w{n}": nn.Parameter(OnGpu(torch.randn(ITEMS)), requires_grad=False) for n in range(count)}


def assert_saves_exactly(ckpt: Checkpointer, step: int, state: dict[str, Any], overlap: bool = False) -> None:
    assert ckpt.save(step, state, overlap=overlap).wait(PATIENCE) == Outcome("committed")
    ckpt.restore(restored := {name: torch.zeros(ITEMS) for name in state})
    assert all(torch.equal(restored[name], tensor.hidden) for name, tensor in state.items())


def test_saves_use_one_stream_and_only_their_own_device(cuda: Cuda, opened: Open) -> None:
    with opened() as ckpt:
        for step in range(4):
            assert_saves_exactly(ckpt, step, weights(2), overlap=step % 2 == 1)
    assert (cuda.streams_taken, cuda.contexts) == (1, {GPU.index})


def test_planning_the_copy_of_replicas_does_not_wait_for_kernels(cuda: Cuda) -> None:
    """There are more bytes than a worker hashes whole, so the last tensors are sampled with a gather."""
    whole, copy_thread = OnGpu(torch.randn(1 << 20)), CopyThread()
    state = {f"w{n}": Shard(OnDevice(whole), whole.shape, (0,), 0, 2) for n in range(12)}
    with cuda.trainer_stream.running_kernels():
        copy = Stager(0, 2, copy_thread).plan(state, 1)
    on_host = {f"w{n}": Shard(whole.hidden.numpy(), whole.shape, (0,), 0, 2) for n in range(12)}
    assert copy.make(math.inf) == Stager(0, 2, copy_thread).plan(on_host, 1).make(math.inf) is not None
    copy_thread.close()


@pytest.mark.parametrize("overlap", [False, True])
def test_the_stall_limit_holds_behind_kernels_that_do_not_end(cuda: Cuda, opened: Open, overlap: bool) -> None:
    with opened(stall_limit=0.2) as ckpt, cuda.trainer_stream.running_kernels():
        outcome = ckpt.save(1, weights(2), overlap=overlap).wait(PATIENCE)
        assert outcome.status == "failed" and "overran the stall_limit" in outcome.reason
        assert cuda.bytes_copied == 0, "a copy that is queued cannot be called off"


def test_copies_are_queued_in_batches(cuda: Cuda, opened: Open, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(tensors, "_BYTES_PER_CALL", 3 * 4 * ITEMS)
    with opened() as ckpt:
        assert_saves_exactly(ckpt, 1, weights(8))
    assert cuda.most_bytes_queued == 3 * 4 * ITEMS


def test_the_replay_of_a_graph_during_the_copy_fails_the_save(cuda: Cuda, opened: Open) -> None:
    model = nn.ParameterDict(weights(40))
    with opened() as ckpt:
        ckpt.wait_before_step(torch.optim.SGD(model.parameters()))
        with cuda.trainer_stream.running_kernels():
            save = ckpt.save(1, {"model": model}, overlap=True)
            for weight in model.values():
                weight.hidden.add_(1)
        outcome = save.wait(PATIENCE)
        assert outcome.status == "failed" and "replay of a CUDA graph" in outcome.reason
        assert ckpt.steps() == []


def test_each_arena_is_locked_once_and_unlocked_before_it_is_unmapped(cuda: Cuda, opened: Open) -> None:
    with opened() as ckpt:
        ckpt.prepare(weights(2))
        assert len(cuda.locked) == 1
        for step, count in enumerate([2, 2, 8, 8]):  # The arena grows once.
            assert_saves_exactly(ckpt, step, weights(count), overlap=step % 2 == 1)
    assert (cuda.bytes_to_pageable, len(cuda.locking_threads)) == (0, 2)
    eventually(lambda: not cuda.locked)
    assert not cuda.was_unmapped_while_locked


def test_a_reserved_arena_is_ready_only_once_it_is_locked(
    cuda: Cuda, opened: Open, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Locking gigabytes is slow, and a save that chose the arena meanwhile would wait for that."""

    def register(*arguments: int) -> int:
        was_ready.append(ckpt._stager.is_ready(1))
        return Cuda.cudaHostRegister(cuda, *arguments)

    was_ready: list[bool] = []
    with opened() as ckpt:
        ckpt.prepare(weights(2))
        monkeypatch.setattr(cuda, "cudaHostRegister", register)
        ckpt._stager.reserve(1)
        eventually(lambda: len(cuda.locked) == 2 and ckpt._stager.is_ready(1))
    assert was_ready == [False]


def test_a_forked_child_does_not_unlock(cuda: Cuda, opened: Open, monkeypatch: pytest.MonkeyPatch) -> None:
    with opened() as ckpt:
        ckpt.prepare(weights(2))
        ckpt._copy_thread.finish()
        with monkeypatch.context() as child:
            child.setattr(os, "getpid", lambda: 1)
            ckpt._stager.release()
    assert len(cuda.locked) == 1


def test_a_refused_lock_only_warns(cuda: Cuda, opened: Open, caplog: pytest.LogCaptureFixture) -> None:
    cuda.refuses_locks = True
    with opened() as ckpt:
        assert_saves_exactly(ckpt, 1, weights(2))
        assert_saves_exactly(ckpt, 2, weights(2))
        (thread,) = cuda.locking_threads
        assert not thread.is_alive(), "the error stays pending on that thread, for its next kernel to raise"
    assert caplog.text.count("cannot be page-locked") == 1
