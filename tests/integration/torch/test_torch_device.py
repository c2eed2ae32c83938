"""What a save asks of an accelerator, checked on a stand-in. test_cuda.py needs a real one."""

import math
import os
import threading
from collections import Counter
from typing import Any

import pytest
import standin_saves
import torch
from harness import PATIENCE, eventually
from overlapping import save_around
from standin_device import GPU, Cuda, OnGpu
from standin_saves import ITEMS, Open, assert_saves_exactly, weights

from shardline import Keyed, Outcome, PerRank, Shard
from shardline.limits import KIB
from shardline.rpc.host_channel import SharedMemory
from shardline.torch import page_locked, tensors
from shardline.torch.tensors import OnDevice
from shardline.worker.copy_thread import CopyThread
from shardline.worker.restore.loans import Borrower
from shardline.worker.save import fetching
from shardline.worker.save.staging import Stager
from shardline.worker.save.written import PageWatch

cuda, opened = standin_saves.cuda, standin_saves.opened


def test_saves_use_one_stream_and_only_their_own_device(cuda: Cuda, opened: Open) -> None:
    with opened() as ckpt:
        for step in range(4):
            assert_saves_exactly(ckpt, step, weights(2), overlap=step % 2 == 1)
    assert (cuda.streams_taken, cuda.contexts) == (1, {GPU.index})


@pytest.mark.parametrize("overlap", [False, True])
def test_an_arena_on_the_disk_gets_the_bytes_that_one_in_memory_does(cuda, tmp_path, monkeypatch, overlap) -> None:
    monkeypatch.setattr(fetching, "_PASSING_BYTES", 1000)
    held = [OnGpu(torch.randn(shape).mT) for shape in [(40, 32), (2, 8), (3, 304, 2)]]
    state = {f"w{n}": Shard(OnDevice(each), each.shape, (0,) * each.ndim) for n, each in enumerate(held)}
    stager, watch, staged = Stager(0, 1, copy_thread := CopyThread()), PageWatch(), []
    stager.offer_file(0, SharedMemory(os.open(tmp_path / "arena", os.O_RDWR | os.O_CREAT)))
    for slot in 0, 1:
        copy = stager.plan(state, 1, slot=slot, overlap=overlap)
        assert (copy.begin(watch, math.inf) if overlap else copy).make(math.inf) is not None
        assert copy.arena.is_on_disk == (slot == 0) and bool(cuda.clones) == overlap
        staged.append(bytes(copy.arena.view[: stager.size]))
    watch.close(), stager.release(), copy_thread.close()
    assert staged[0] == staged[1]


def test_planning_the_copy_of_replicas_does_not_wait_for_kernels(cuda: Cuda) -> None:
    whole, copy_thread = OnGpu(torch.randn(1 << 20)), CopyThread()
    state = {f"w{n}": Shard(OnDevice(whole), whole.shape, (0,), 0, 2) for n in range(12)}
    with cuda.trainer_stream.running_kernels():
        copy = Stager(0, 2, copy_thread).plan(state, 1)
    on_host = {f"w{n}": Shard(whole.hidden.numpy(), whole.shape, (0,), 0, 2) for n in range(12)}
    assert copy.make(math.inf) == Stager(0, 2, copy_thread).plan(on_host, 1).make(math.inf) is not None
    copy_thread.close()


@pytest.mark.parametrize(("overlap", "is_full"), [(False, False), (True, False), (True, True)])
def test_the_stall_limit_holds_behind_kernels_that_do_not_end(
    cuda: Cuda, opened: Open, overlap: bool, is_full: bool
) -> None:
    cuda.is_fragmented = is_full
    with opened(stall_limit=0.2) as ckpt, cuda.trainer_stream.running_kernels():
        outcome = ckpt.save(1, weights(2), overlap=overlap).wait(PATIENCE)
        assert outcome.status == "failed" and "overran the stall_limit" in outcome.reason
        assert cuda.bytes_copied == 0, "a copy that is queued cannot be called off"


def test_copies_are_queued_in_batches(cuda: Cuda, opened: Open, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(tensors, "_BYTES_PER_CALL", 3 * 4 * ITEMS)
    with opened() as ckpt:
        assert_saves_exactly(ckpt, 1, weights(8))
    assert cuda.most_bytes_queued == 3 * 4 * ITEMS


def test_the_replay_of_a_graph_during_the_copy_changes_nothing_in_the_save(cuda: Cuda, opened: Open) -> None:
    state = weights(40) | {"columns": OnGpu(torch.randn(6, 8).T[::2]), "count": OnGpu(torch.tensor(3).char())}
    expected = {name: each.hidden.clone() for name, each in state.items()}
    with opened() as ckpt:
        with cuda.trainer_stream.running_kernels():
            save = ckpt.save(1, state, overlap=True)
            for each in state.values():
                each.hidden.add_(1)
        assert save.wait(PATIENCE) == Outcome("committed")
        assert cuda.kernels == [("copy", cuda.trainer_stream)] * 2  # by width
        ckpt.restore(restored := {name: torch.zeros_like(each) for name, each in expected.items()})
    torch.testing.assert_close(restored, expected, rtol=0, atol=0)


@pytest.mark.parametrize(
    "shortage",
    [{"reserved": 95 << 20, "peak": 95 << 20}, {"peak": 95 << 20}, {"fraction": 0.11}, {"is_fragmented": True}],
)
def test_without_room_for_a_clone_the_call_makes_the_transfer(
    cuda: Cuda, opened: Open, shortage: Any, caplog: Any
) -> None:
    vars(cuda).update(shortage)
    with opened() as ckpt:
        state = weights(2)
        expected = state["w0"].hidden.clone()
        assert save_around(ckpt, state, state["w0"].hidden.zero_) == Outcome("committed")
        ckpt.restore({"w0": (restored := torch.zeros(ITEMS))})
        assert_saves_exactly(ckpt, 2, state, overlap=True)
    assert restored.equal(expected) and not cuda.clones
    assert caplog.text.count("no room on cuda:3 for a clone") == 1
    assert (cuda.pageable_bytes, cuda.contexts) == (0, {GPU.index})


def test_each_arena_is_locked_once_and_unlocked_before_it_is_unmapped(cuda: Cuda, opened: Open) -> None:
    with opened() as ckpt:
        ckpt.prepare(weights(2))
        assert len(cuda.locked) == 1
        for step, count in enumerate([2, 2, 8, 8]):  # The arena grows once.
            assert_saves_exactly(ckpt, step, weights(count), overlap=step % 2 == 1)
    assert (cuda.pageable_bytes, len(cuda.locking_threads)) == (0, 2)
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


def test_replicas_are_checked_in_page_locked_memory_that_is_used_again(cuda, monkeypatch):
    """Rank 0 stages a part of each tensor. The device cannot hash the rest, so that crosses to the host too."""
    monkeypatch.setattr(OnDevice, "hasher", lambda _: None)
    monkeypatch.setattr("shardline.worker.save.device_plan.SCRATCH_BYTES", 5 << 20)
    monkeypatch.setattr("shardline.plan.layout.PIECE_BYTES_MIN", 1000)
    wholes, copy_thread = [torch.randn(1 << 20) for _ in range(6)], CopyThread()
    on_gpu, on_host = (
        {f"w{n}": Shard(wrap(each), each.shape, (0,), 0, 2) for n, each in enumerate(wholes)}
        for wrap in (lambda each: OnDevice(OnGpu(each)), torch.Tensor.numpy)
    )
    stager = Stager(0, 2, copy_thread)
    for step in (1, 2):
        expected = Stager(0, 2, copy_thread).plan(on_host, step).make(math.inf)
        assert stager.plan(on_gpu, step).make(math.inf) == expected is not None
    assert cuda.bytes_copied == 2 * sum(each.nbytes for each in wholes) and cuda.pageable_bytes == 0
    assert len(cuda.locking_threads) == 2 and min(cuda.locked.values()) <= 5 << 20
    copy_thread.close()


@pytest.mark.parametrize("columns", [slice(0, 500), slice(100, 350)], ids=["whole rows", "some columns"])
def test_a_restore_queues_batches_from_page_locked_memory(cuda, opened, monkeypatch, columns):
    monkeypatch.setattr("shardline.worker.restore.device_target.STRETCH_BYTES", stretch := 64 * KIB)
    monkeypatch.setattr("shardline.worker.restore.device_target.Counter", AlreadyUsed)
    saved = {f"w{n}": torch.randn(300, 500) for n in range(8)}
    on_gpu = {name: OnGpu(torch.zeros_like(each[:, columns].contiguous())) for name, each in saved.items()}
    with opened() as ckpt:
        ckpt.commit(1, saved)
    with opened(read_only=True) as ckpt:
        ckpt.restore({name: Shard(each, (300, 500), (0, columns.start)) for name, each in on_gpu.items()})
        assert not cuda.trainer_stream.queued and not cuda.locked
    assert all(each.hidden.equal(saved[name][:, columns]) for name, each in on_gpu.items())
    assert cuda.pageable_bytes == 0 and cuda.most_bytes_queued > 2 * stretch
    assert not cuda.was_unmapped_while_locked


class AlreadyUsed(Counter):
    def __missing__(self, _):
        return 64 * KIB - 1


def test_a_small_restore_locks_nothing(cuda, opened):
    with opened() as ckpt:
        ckpt.commit(1, {"w0": (saved := torch.randn(ITEMS))})
    with opened(read_only=True) as ckpt:
        ckpt.restore(state := weights(1))
    assert state["w0"].hidden.equal(saved) and not cuda.locking_threads


@pytest.mark.parametrize("overlap", [False, True])
def test_a_page_locked_tensor_is_saved_as_its_queued_transfer_leaves_it(cuda, opened, monkeypatch, overlap):
    offloaded, queue = torch.zeros(ITEMS), cuda.trainer_stream.is_idle
    monkeypatch.setattr(torch.Tensor, "is_pinned", lambda tensor: tensor.data_ptr() == offloaded.data_ptr())
    with opened(stall_limit=2) as ckpt:
        queue.clear()
        assert ckpt.save(1, {"plain": torch.zeros(ITEMS)}, overlap=overlap).wait(PATIENCE) == Outcome("committed")
        assert "stall_limit" in ckpt.save(2, {"moment": offloaded}, overlap=overlap).wait(PATIENCE).reason
        threading.Timer(0.3, lambda: (offloaded.fill_(1), queue.set())).start()
        assert ckpt.save(3, {"moment": offloaded}, overlap=overlap).wait(PATIENCE) == Outcome("committed")
        ckpt.restore(restored := {"moment": torch.zeros(ITEMS)})
    assert restored["moment"].all()


@pytest.mark.parametrize("wrap", [PerRank, lambda each: Keyed(0, each), lambda each: (each,)])
def test_so_is_one_within_a_plain_value(cuda, opened, monkeypatch, wrap):
    offloaded, queue = torch.zeros(8), cuda.trainer_stream.is_idle
    monkeypatch.setattr(torch.Tensor, "is_pinned", lambda tensor: tensor.data_ptr() == offloaded.data_ptr())
    with opened() as ckpt:
        queue.clear()
        ckpt.commit(1, {"plain": wrap(torch.zeros(8))})
        threading.Timer(0.3, lambda: (offloaded.fill_(1), queue.set())).start()
        ckpt.commit(2, {"moment": wrap(offloaded)})
        ckpt.restore(restored := {"moment": wrap(torch.zeros(8))})
    held = restored["moment"]
    assert (held[0] if isinstance(held, tuple) else held.value).all()


def test_so_is_one_whose_storage_has_the_address_of_a_freed_one(cuda, opened, monkeypatch):
    offloaded, queue = torch.zeros(ITEMS), cuda.trainer_stream.is_idle
    monkeypatch.setattr(torch.Tensor, "is_pinned", lambda tensor: tensor.data_ptr() == offloaded.data_ptr())
    monkeypatch.setattr(page_locked, "id", lambda _: 1, raising=False)  # Python gives an address again only by chance.
    with opened() as ckpt:
        ckpt.commit(1, {"moment": torch.zeros(ITEMS)})
        queue.clear()
        threading.Timer(0.3, lambda: (offloaded.fill_(1), queue.set())).start()
        ckpt.commit(2, {"moment": offloaded})
        ckpt.restore(restored := {"moment": torch.zeros(ITEMS)})
    assert restored["moment"].all()


def test_no_call_waits_for_an_arena_to_be_unlocked(cuda, opened, monkeypatch):
    """CUDA may do that only once all queued kernels have ended."""

    def unregister(pointer):
        were_in_time.append(may_unlock.wait(PATIENCE / 4))
        return Cuda.cudaHostUnregister(cuda, pointer)

    may_unlock, were_in_time = threading.Event(), []
    monkeypatch.setattr(cuda, "cudaHostUnregister", unregister)
    with opened() as ckpt:
        for step, count in enumerate([2, 8]):  # The arena grows.
            assert_saves_exactly(ckpt, step, weights(count))
    assert len(cuda.locked) == 2
    may_unlock.set()
    eventually(lambda: not cuda.locked)
    assert were_in_time == [True, True] and not cuda.was_unmapped_while_locked


@pytest.mark.parametrize("lent", ["intact", "damaged", "with no memory to spare"])
def test_a_device_takes_loans_that_are_intact(cuda, opened, monkeypatch, lent):
    def borrow(borrower, loan, *arguments):
        if lent == "damaged" and len(loan.blocks) > 20:
            loan.checksums = bytes(len(loan.checksums))
        is_intact = copy(borrower, loan, *arguments)
        taken.append(is_intact and len(loan.blocks) > 20)  # The state's tree comes in a small loan of its own.
        return is_intact

    taken, copy = [], Borrower.copy
    monkeypatch.setattr(Borrower, "copy", borrow)
    free = 0 if "no memory" in lent else math.inf
    monkeypatch.setattr("shardline.worker.restore.device_target.available_bytes", lambda: free)
    saved = {name: torch.randn(300, 500) for name in ("a", "b", "host")}
    with opened() as ckpt:
        assert ckpt.snapshot(1, saved).wait(PATIENCE).status == "held"
        whole, part, host = OnGpu(torch.zeros(500, 300).T), OnGpu(torch.zeros(200, 70)), torch.zeros(300, 500)
        ckpt.restore({"a": whole, "b": Shard(part, (300, 500), (50, 9)), "host": host}, "held")
    assert whole.hidden.equal(saved["a"]) and part.hidden.equal(saved["b"][50:250, 9:79]) and host.equal(saved["host"])
    assert any(taken) == (lent == "intact")
