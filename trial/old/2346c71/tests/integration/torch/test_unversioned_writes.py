"""A write that raises no version fails an overlapped save, though it is to one item."""

import ctypes
import gc
import mmap
import os
import platform
import secrets
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, cast
from unittest import mock

import numpy as np
import pytest
import torch
from harness import PATIENCE, Cluster
from torch import nn

from integration.torch.test_torch_overlap import assert_failed_for, save_around
from shardline import InvalidInputError, Outcome
from shardline.torch import Checkpointer
from shardline.worker import written

ITEMS = 1 << 20


def can_watch_pages() -> bool:
    """This asks the kernel itself, so that a fault in `written` fails the tests and does not skip them."""
    libc, call = ctypes.CDLL(None), {"x86_64": 323, "aarch64": 282}.get(platform.machine())
    if not call or (descriptor := libc.syscall(call, 1)) < 0:  # userfaultfd(UFFD_USER_MODE_ONLY)
        return False
    libc.ioctl(descriptor, ctypes.c_ulong(0xC018AA3F), api := (ctypes.c_uint64 * 3)(0xAA))  # UFFDIO_API
    os.close(descriptor)
    return bool(api[1] & 1 << 15)  # UFFD_FEATURE_WP_ASYNC


@pytest.fixture
def ckpt(healthy: Cluster) -> Iterator[Checkpointer]:
    if not can_watch_pages():
        pytest.skip("It needs Linux 6.7 and the system call userfaultfd.")
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        yield ckpt


def in_a_file(folder: Path, is_shared: bool = False) -> torch.Tensor:
    (path := folder / "weights").write_bytes(bytes(4 * ITEMS))
    return torch.from_file(str(path), is_shared, ITEMS)


MEMORIES: dict[str, Callable[[Path], torch.Tensor]] = {
    "ordinary": lambda _: torch.ones(ITEMS),
    "transposed": lambda _: torch.ones(1024, 1024).t(),
    "untouched huge pages": lambda _: torch.from_numpy(np.zeros(10 * ITEMS, np.float32)),
    "huge pages": lambda _: torch.from_numpy(np.ones(10 * ITEMS, np.float32)),
    "private file": in_a_file,
}


@pytest.mark.parametrize("memory", MEMORIES)
def test_a_write_to_any_item_fails_the_save(ckpt: Checkpointer, tmp_path: Path, memory: str) -> None:
    state = {"other": nn.Parameter(torch.ones(ITEMS)), "w": (weight := nn.Parameter(MEMORIES[memory](tmp_path)))}
    items = weight.detach().numpy()
    for step, item in enumerate((1, items.size // 2 + 1, items.size - 2)):
        assert save_around(ckpt, state, items.sum, 2 * step) == Outcome("committed")
        assert_failed_for(save_around(ckpt, state, lambda: items.put(item, 7), 2 * step + 1), "'w'")  # noqa: B023


@pytest.mark.skipif(not can_watch_pages(), reason="It needs Linux 6.7 and the system call userfaultfd.")
def test_a_file_s_page_that_has_lost_its_mark_is_not_taken_for_written(tmp_path: Path) -> None:
    """The kernel drops the marks of a huge page that it takes back. Here UFFDIO_WRITEPROTECT takes them off."""
    start, size = (weight := in_a_file(tmp_path)).data_ptr(), 4 * ITEMS
    pages = written.WrittenPages([(7, start, size)])
    try:
        faults = cast(Any, pages.close.peek())[2][0]
        assert written._control(faults, 0xC018AA06, start, size, 0) == 0
        assert (weight.sum().item(), pages.first_written()) == (0, None)
        weight[9001] = 1
        assert pages.first_written() == 7
    finally:
        pages.close()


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A shared page's mark says nothing of who wrote it.")
@pytest.mark.parametrize("is_a_file", [False, True])
def test_a_write_to_shared_memory_fails_the_save(ckpt: Checkpointer, tmp_path: Path, is_a_file: bool) -> None:
    shared = in_a_file(tmp_path, is_shared=True) if is_a_file else torch.ones(ITEMS).share_memory_()
    items = (weight := nn.Parameter(shared)).detach().numpy()
    assert_failed_for(save_around(ckpt, {"w": weight}, lambda: items.put(9001, 7)), "'w'")


def test_a_refused_save_whose_error_is_kept_blinds_no_later_one(ckpt: Checkpointer) -> None:
    items = (weight := nn.Parameter(torch.ones(ITEMS))).detach().numpy()
    with pytest.raises(InvalidInputError) as kept:
        ckpt.save(1, {"w": weight, "bad": object()}, overlap=True)
    assert_failed_for(save_around(ckpt, {"w": weight}, lambda: items.put(9001, 7), 2), "'w'")
    assert kept.value


def test_watching_never_waits_for_another_python_thread() -> None:
    """To win the GIL back after each of thousands of system calls took half a minute."""
    memory, turns, is_over = mmap.mmap(-1, 2000 * mmap.PAGESIZE, mmap.MAP_PRIVATE), [0], threading.Event()
    start, interval = np.frombuffer(memory, np.uint8).ctypes.data, sys.getswitchinterval()

    def take_turns() -> None:
        while not is_over.wait(0.0001):
            turns[0] += 1

    (other := threading.Thread(target=take_turns)).start()
    gc.disable()
    try:
        sys.setswitchinterval(60)
        time.sleep(0.05)  # The other thread's last wait for the GIL had the old interval.
        before = turns[0]
        pages = written.WrittenPages([(at, start + at * mmap.PAGESIZE, mmap.PAGESIZE) for at in range(0, 2000, 2)])
        found = pages.first_written(), pages.close(), turns[0]
    finally:
        gc.enable()
        sys.setswitchinterval(interval)
        is_over.set()
        other.join()
    assert found == (None, None, before)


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
        with mock.patch.object(other, "_plan", side_effect=KeyboardInterrupt), pytest.raises(KeyboardInterrupt) as kept:
            other.save(1, {"w": weight}, overlap=True)
        assert_failed_for(save_around(ckpt, {"w": weight}, lambda: items.put(9001, 7)), "'w'")
        other.commit(2, {"w": weight})
    assert kept.value
