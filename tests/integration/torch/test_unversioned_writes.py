"""No write gets into an overlapped save, whatever makes it and whatever memory it is to."""

import ctypes
import faulthandler
import gc
import mmap
import os
import secrets
import sys
from collections.abc import Callable, Iterator
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import pytest
import torch
from harness import PATIENCE, Cluster
from overlapping import assert_failed_for, needs_watched_pages, save_around
from torch import nn
from torch_ranks import Remote, on_ranks

from shardline import InvalidInputError, Outcome
from shardline.torch import Checkpointer
from shardline.worker.save import written

pytestmark = needs_watched_pages

ITEMS = 1 << 20


@pytest.fixture
def ckpt(healthy: Cluster) -> Iterator[Checkpointer]:
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        yield ckpt


def in_a_file(folder: Path, is_shared: bool = False) -> torch.Tensor:
    (path := folder / "weights").write_bytes(bytes(4 * ITEMS))
    return torch.from_file(str(path), is_shared, ITEMS)


MEMORIES: dict[str, Callable[[Path], torch.Tensor]] = {
    "ordinary": lambda _: torch.ones(ITEMS),
    "transposed": lambda _: torch.ones(1024, 1024).t(),
    "huge pages": lambda _: torch.from_numpy(np.ones(10 * ITEMS, np.float32)),
}
UNWATCHED: dict[str, Callable[[Path], torch.Tensor]] = {
    "untouched": lambda _: torch.from_numpy(np.frombuffer(mmap.mmap(-1, 40 * ITEMS, mmap.MAP_PRIVATE), "f4")),
    "private file": in_a_file,
    "shared file": lambda folder: in_a_file(folder, is_shared=True),
    "shared memory": lambda _: torch.ones(ITEMS).share_memory_(),
    "with gaps": lambda _: torch.ones(ITEMS)[::2],
}


def assert_saved_as_before(ckpt: Checkpointer, weight: torch.Tensor, change: Callable[[], object], step: int) -> None:
    """The change writes a 7, which the weight did not have."""
    assert save_around(ckpt, {"w": weight}, change, step) == Outcome("committed")
    ckpt.restore({"w": (restored := torch.full(weight.shape, 7.0))})
    assert restored.max() == restored.min() < 7


@pytest.mark.parametrize("memory", MEMORIES)
def test_a_write_fails_the_save_unless_it_is_to_an_end_that_is_copied(
    ckpt: Checkpointer, tmp_path: Path, memory: str
) -> None:
    weight = nn.Parameter(MEMORIES[memory](tmp_path))
    state, items = {"other": nn.Parameter(torch.ones(ITEMS)), "w": weight}, weight.detach().numpy().ravel("K")
    ends = [0, -1] if weight.data_ptr() % mmap.PAGESIZE else []  # These share their pages with other memory.
    assert_saved_as_before(ckpt, weight, lambda: items.put(ends, 7), 1)
    assert save_around(ckpt, state, items.sum, 2) == Outcome("committed")
    assert_failed_for(save_around(ckpt, state, lambda: items.put(items.size // 2 + 500, 7), 3), "'w'")


@pytest.mark.parametrize("memory", UNWATCHED)
def test_what_cannot_be_watched_is_copied_at_once(ckpt: Checkpointer, tmp_path: Path, memory: str) -> None:
    items = (weight := nn.Parameter(UNWATCHED[memory](tmp_path))).detach().numpy()
    assert_saved_as_before(ckpt, weight, lambda: items.fill(7), 1)


@pytest.mark.parametrize("home", [torch.Tensor.detach, Remote], ids=["no help from the kernel", "subclass"])
def test_so_is_all_where_the_kernel_cannot_watch(
    ckpt: Checkpointer, monkeypatch: pytest.MonkeyPatch, home: Any
) -> None:
    monkeypatch.setattr(written, "_USERFAULTFD", None)
    items = np.ones(ITEMS, np.float32)
    assert_saved_as_before(ckpt, nn.Parameter(home(torch.from_numpy(items))), lambda: items.put(9001, 7), 1)


FREEING: dict[str, Callable[[Any], object]] = {
    "resize the storage": lambda weight: weight.untyped_storage().resize_(0),
    "share": lambda weight: weight.share_memory_(),
    "send": lambda weight: torch.multiprocessing.reductions.reduce_storage(weight.untyped_storage()),
    "grow the tensor": lambda weight: weight.data.resize_(1 << 25),
    "grow like another": lambda weight: weight.data.resize_as_(torch.empty(1 << 25)),
    "grow as an output": lambda weight: torch.empty(1 << 25, out=weight.data[:0]),
    "get the same address again": lambda weight: weight.untyped_storage().resize_(0).resize_(4 << 24),
}


def free_during_the_copy(store: str, run: str) -> None:
    """The weight is so large that the allocator gives its memory back to the kernel, so a read of it would crash."""
    methods = dict(vars(torch.Tensor)), dict(vars(torch.UntypedStorage))
    with Checkpointer(store, run) as ckpt:
        for step, free in enumerate(FREEING.values()):
            weight = nn.Parameter(torch.ones(1 << 24))
            assert_failed_for(save_around(ckpt, {"w": weight}, partial(free, weight), step), "'w'")
            faulthandler.enable() if step % 2 else faulthandler.disable()
        assert ckpt.steps() == []
        ckpt.commit(9, {"w": torch.ones(1)})
    assert methods == (dict(vars(torch.Tensor)), dict(vars(torch.UntypedStorage)))


def test_memory_that_is_freed_under_the_copy_fails_the_save_and_not_the_trainer(healthy: Cluster) -> None:
    on_ranks(healthy, 1, free_during_the_copy, secrets.token_hex(8))


def test_a_system_call_may_write_and_is_noticed(ckpt: Checkpointer) -> None:
    items = (weight := nn.Parameter(torch.ones(ITEMS))).detach().numpy()
    with open("/dev/zero", "rb", buffering=0) as zeros:
        assert_failed_for(save_around(ckpt, {"w": weight}, lambda: zeros.readinto(items[9001:9002].data)), "'w'")
    assert items[9001] == 0


@pytest.mark.parametrize("part", [np.s_[1:-1], np.s_[:, 1:-1], np.s_[2:3, 5:9]], ids=["rows", "columns", "few"])
def test_writes_beside_a_tensor_fail_nothing(ckpt: Checkpointer, part: Any) -> None:
    whole, is_beside = np.ones((2001, 2001), np.float32), np.ones((2001, 2001), np.bool_)
    is_beside[part] = False
    state = {"w": nn.Parameter(torch.from_numpy(whole[part]))}
    assert save_around(ckpt, state, lambda: whole.put(np.flatnonzero(is_beside), 2)) == Outcome("committed")


@pytest.mark.parametrize("verb", ["save", "snapshot"])
def test_a_second_call_neither_hides_a_write_nor_makes_one_up(ckpt: Checkpointer, verb: str) -> None:
    state = {"w": (weight := nn.Parameter(torch.ones(ITEMS)))}

    def call_again(step: int, value: int) -> None:
        if value:
            weight.detach().numpy()[9001] = value
        getattr(ckpt, verb)(step + 1, state, overlap=True)

    assert save_around(ckpt, state, lambda: call_again(1, 0), 1) == Outcome("committed")
    ckpt.wait_staged()
    assert_failed_for(save_around(ckpt, state, lambda: call_again(3, 7), 3), "'w'")
    ckpt.commit(5, state)


def test_a_child_that_is_forked_during_the_copy_disturbs_no_save(ckpt: Checkpointer) -> None:
    items = (weight := nn.Parameter(torch.ones(ITEMS))).detach().numpy()
    (reading, writing), children = os.pipe(), []

    def fork() -> None:
        if not (child := os.fork()):
            items[9001] = 7
            os._exit(len(os.read(reading, 1)))
        children.append(child)

    try:
        assert save_around(ckpt, {"w": weight}, fork) == Outcome("committed")
        assert_failed_for(save_around(ckpt, {"w": weight}, lambda: items.put(9001, 7), 2), "'w'")
    finally:
        os.write(writing, b"x")
        for child in children:
            os.waitpid(child, 0)
        os.close(reading)
        os.close(writing)


def test_a_refused_save_whose_error_is_kept_blinds_no_later_one(ckpt: Checkpointer) -> None:
    items = (weight := nn.Parameter(torch.ones(ITEMS))).detach().numpy()
    with pytest.raises(InvalidInputError) as kept:
        ckpt.save(1, {"w": weight, "bad": object()}, overlap=True)
    assert_failed_for(save_around(ckpt, {"w": weight}, lambda: items.put(9001, 7), 2), "'w'")
    assert kept.value


def test_watching_runs_no_python_for_each_range(monkeypatch: pytest.MonkeyPatch) -> None:
    """To win the GIL back after each of thousands of system calls took half a minute."""
    (memory := mmap.mmap(-1, 20_000 * mmap.PAGESIZE, mmap.MAP_PRIVATE)).write(bytes(len(memory)))
    start = np.frombuffer(memory, np.uint8).ctypes.data
    monkeypatch.setattr(written, "_private_mappings", lambda *_: (np.array([start]), np.array([start + len(memory)])))

    def lines_run(ranges: int) -> int:
        def trace(frame: Any, *_: object) -> Any:
            lines.append(frame.f_lineno)
            return trace if "shardline" in frame.f_globals["__name__"] else None

        lines, before = list[int](), sys.gettrace()
        starts = start + np.arange(ranges) * 20 * mmap.PAGESIZE  # too far apart to be joined
        gc.disable()
        sys.settrace(trace)
        try:
            _, stops = (watch := written.PageWatch()).begin(starts, np.full(ranges, mmap.PAGESIZE))
            changed, _ = watch.first_changed(), watch.close()
        finally:
            sys.settrace(before)
            gc.enable()
        assert stops.all() and changed is None
        return len(lines)

    assert lines_run(10) >= lines_run(1000)


def test_nor_does_a_kept_error_blind_another_checkpointer(healthy: Cluster, ckpt: Checkpointer) -> None:
    items = (weight := nn.Parameter(torch.ones(ITEMS))).detach().numpy()
    with (
        pytest.raises(InvalidInputError) as kept,
        Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0")) as other,
    ):
        other.save(1, {"w": weight, "bad": object()}, overlap=True)
    assert_failed_for(save_around(ckpt, {"w": weight}, lambda: items.put(9001, 7)), "'w'")
    assert kept.value


def test_nor_does_a_kept_interrupt(healthy: Cluster, ckpt: Checkpointer) -> None:
    items = (weight := nn.Parameter(torch.ones(ITEMS))).detach().numpy()
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0")) as other:
        with (
            mock.patch.object(other._saver, "_plan", side_effect=KeyboardInterrupt),
            pytest.raises(KeyboardInterrupt) as kept,
        ):
            other.save(1, {"w": weight}, overlap=True)
        assert_failed_for(save_around(ckpt, {"w": weight}, lambda: items.put(9001, 7)), "'w'")
        other.commit(2, {"w": weight})
    assert kept.value


def test_a_second_watch_does_not_hide_new_memory_at_the_first_one_s_addresses() -> None:
    (memory := mmap.mmap(-1, ITEMS, mmap.MAP_PRIVATE)).write(bytes(ITEMS))
    box = np.array([start := np.frombuffer(memory, np.uint8).ctypes.data]), np.array([ITEMS])
    with closing(written.PageWatch()) as first, closing(written.PageWatch()) as second:
        assert first.begin(*box)[1].all()
        in_its_place = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | 0x10
        ctypes.CDLL(None).mmap(
            *map(ctypes.c_long, (start, ITEMS, mmap.PROT_READ | mmap.PROT_WRITE, in_its_place, -1, 0))
        )
        memory[:] = b"\1" * ITEMS
        second.begin(*box)
        assert first.first_changed() == 0
    with closing(written.PageWatch()) as third:
        assert third.begin(*box)[1].all()
