"""Scalars are saved in bulk, with names and boxes from the last save. Each must still get its own, present value."""

import gc
import math
from typing import Any

import numpy as np
import pytest

from shardline import InvalidInputError, Shard
from shardline.format.tables import unpack_layout
from shardline.format.values import pack_value
from shardline.plan.layout import arena_offsets, owned_parts, sizes_of
from shardline.worker.copy_thread import CopyThread
from shardline.worker.staging import Copy, Stager

FILLER: dict[Any, Any] = {f"filler{n}": 0.5 for n in range(100)}
"""With these, a dict is large enough that its names are kept."""


@pytest.fixture
def stager() -> Any:
    yield (stager := Stager(0, 1, thread := CopyThread()))
    stager.release()
    thread.close()


def staged(copy: Copy) -> dict[str, bytes]:
    assert copy.make(math.inf) is not None
    layout = unpack_layout(copy.layout)
    sizes = sizes_of(owned_parts(layout))
    rows = zip(layout.boxes.tensor, arena_offsets(sizes)[0], sizes, strict=True)
    return {layout.tensors[n].name: bytes(copy.arena.view[start : start + size]) for n, start, size in rows}


def expected(prefix: str, entries: dict[Any, Any]) -> dict[str, bytes]:
    return {
        f"{prefix}{key}": value.tobytes() if isinstance(value, np.ndarray) else pack_value(value)
        for key, value in entries.items()
    }


@pytest.mark.parametrize("filler", [{}, FILLER], ids=["small", "large"])
def test_any_change_between_two_saves_is_in_the_second(stager: Stager, filler: dict[Any, Any]) -> None:
    states: list[dict[Any, Any]] = [
        {"a": 1, "b": 1.0, "c": True, "d": 0.0, "e": -0.0, "f": (1, 2), "g": (1.0, 2.0)},
        {"a": 2, "b": 1, "c": None, "d": -0.0, "e": 0.0, "f": (1, 3), "g": ()},
        {"a": "long" * 200, "b": 1, "c": None, "d": 0.0, "e": 0.0, "f": (1, 3), "g": ()},
        {"a": np.arange(3), "b": 1, "c": [1], "d": 0.0, "e": 0.0, "f": (1, [3]), "g": ()},
        {"a": 1, "b": 2},
        {"b": 1, "a": 2},
        {"b": 1, "c": 2},
        {1: 1},
        {True: 1},
    ]
    for state in states:
        assert staged(stager.plan({"x": state | filler}, 1)) == expected("x.", state | filler)


def test_values_are_taken_at_the_call(stager: Stager) -> None:
    copy = stager.plan(state := FILLER | {"pair": (1, inner := [2])}, 1)
    state["filler0"], inner[0] = 7, 3
    assert staged(copy) == expected("", FILLER | {"pair": (1, [2])})


@pytest.mark.parametrize("filler", [{}, FILLER], ids=["small", "large"])
@pytest.mark.parametrize("left", [1, [1], np.ones(1)], ids=["scalar", "list", "array"])
@pytest.mark.parametrize("right", [1, [1], np.ones(1)], ids=["scalar", "list", "array"])
def test_one_name_for_two_entries_is_refused(stager: Stager, filler: dict[Any, Any], left: Any, right: Any) -> None:
    stager.plan({"a": {"1": left} | filler}, 1)
    for state in {"a": {"1": left} | filler, "a.1": right}, {"a": {"1": left, 1: right} | filler}:
        for _ in range(2):
            with pytest.raises(InvalidInputError, match=r"both named 'a\.1'"):
                stager.plan(state, 2)


def test_a_string_that_cannot_be_saved_is_named(stager: Stager) -> None:
    with pytest.raises(InvalidInputError, match="'path' cannot be saved"):
        stager.plan(FILLER | {"path": "\ud800"}, 1)


def test_a_later_save_makes_no_new_object_for_each_entry(stager: Stager) -> None:
    """Objects that outlast two young collections count as old, and enough of them bring on a full collection."""
    shards = {f"w{n}": Shard(np.ones(2), (2,), (0,)) for n in range(3000)}
    state = shards | {f"lr{n}": 0.1 for n in range(3000)}
    stager.plan(state, 1)
    gc.collect()
    before = gc.get_stats()[0]["collections"]
    stager.plan(state, 2)
    assert gc.get_stats()[0]["collections"] - before <= 1
