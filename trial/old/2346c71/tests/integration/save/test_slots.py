"""A rank's arenas are independent, since the agent reads one while the next copy goes into another."""

import math
import os
import threading
from collections.abc import Iterator
from typing import Any
from unittest import mock

import numpy as np
import pytest
from harness import PATIENCE, eventually

from integration.save.test_memory import arenas_of
from shardline import PerRank, StagingError
from shardline.format.values import unpack_value
from shardline.limits import MIB
from shardline.rpc.host_channel import Arena
from shardline.worker import arenas
from shardline.worker.copy_thread import CopyThread
from shardline.worker.staging import Stager


@pytest.fixture
def copy_thread() -> Iterator[CopyThread]:
    yield (copy_thread := CopyThread())
    copy_thread.close()


@pytest.fixture
def stager(copy_thread: CopyThread) -> Iterator[Stager]:
    yield (stager := Stager(0, 1, copy_thread))
    stager.release()


def state_of(value: int, mebibytes: int = 1) -> dict[str, Any]:
    return {"w": np.full(mebibytes * MIB, value, np.uint8)}


def copy_into(stager: Stager, slot: int, state: dict[str, Any]) -> Arena:
    copy = stager.plan(state, 1, slot=slot)
    assert copy.make(math.inf) is not None
    return copy.arena


def test_other_slots_keep_their_bytes_when_the_state_grows(stager: Stager) -> None:
    first, second, third = (copy_into(stager, slot, state_of(slot + 1)) for slot in range(3))
    stager.prepare(state_of(9, 4), slot=1)
    stager.reserve(0)
    grown = copy_into(stager, 1, state_of(9, 4))
    assert grown is not second and bytes(grown.view[: 4 * MIB]) == b"\x09" * 4 * MIB
    assert (bytes(first.view[:MIB]), first.generation) == (b"\x01" * MIB, 1)
    assert (bytes(third.view[:MIB]), third.generation) == (b"\x03" * MIB, 1)
    assert copy_into(stager, 0, state_of(5)) is first


def test_a_slot_is_reserved_without_holding_up_the_copy_thread(stager: Stager, copy_thread: CopyThread) -> None:
    def available_bytes() -> int:
        if threading.current_thread() is not threading.main_thread():
            assert may_touch.wait(PATIENCE)
        return 1 << 40

    def touched() -> list[int]:
        return [size // MIB for inode, size in arenas_of(os.getpid()).items() if inode not in old]

    old, may_touch = arenas_of(os.getpid()), threading.Event()
    stager.prepare(state_of(1, 20))
    assert touched() == [20]
    with mock.patch.object(arenas, "available_bytes", available_bytes):
        stager.reserve(1)
        copy_into(stager, 0, state_of(1, 20))
        copy_thread.finish()
        assert sorted(touched()) == [0, 20]
        may_touch.set()
        eventually(lambda: touched() == [20, 20])


def test_a_slot_that_could_not_be_reserved_says_so_when_it_is_used(stager: Stager) -> None:
    stager.prepare(state_of(1))
    with mock.patch.object(arenas, "available_bytes", lambda: 0):
        stager.reserve(1)
        with pytest.raises(StagingError):
            stager.plan(state_of(1), 1, slot=1)
        copy_into(stager, 0, state_of(1))


def test_a_per_rank_value_that_varies_in_size_keeps_its_layout(stager: Stager) -> None:
    """The leader plans the whole job again whenever one rank's layout changes."""

    def layout_with(size: int) -> bytes:
        copy = stager.plan({"loader": PerRank(b"x" * size)}, 1)
        assert copy.make(math.inf) is not None and unpack_value(bytes(copy.arena.view)) == b"x" * size
        return copy.layout

    usual = layout_with(5000)
    assert {layout_with(size) for size in (9000, 10, 4000, 5000)} == {usual}
    assert usual != layout_with(40_000) == layout_with(70_000) == layout_with(5000)
    assert layout_with(8 * MIB) != layout_with(5000) == usual  # one large value does not swell every later save
