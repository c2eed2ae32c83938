"""A flat range of a tensor becomes a few boxes that view the same memory."""

import math

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from shardline import InvalidInputError, Shard


@given(st.lists(st.integers(0, 5), max_size=4), st.data())
def test_the_boxes_of_a_range_hold_exactly_its_items(shape: list[int], data: st.DataObject) -> None:
    corner = [data.draw(st.integers(0, 2)) for _ in shape]
    whole_shape = tuple(length + at + 1 for length, at in zip(shape, corner, strict=True))
    whole = np.arange(math.prod(whole_shape)).reshape(whole_shape)
    start = data.draw(st.integers(0, math.prod(shape)))
    stop = data.draw(st.integers(start, math.prod(shape)))
    box = whole[tuple(slice(at, at + length) for at, length in zip(corner, shape, strict=True))]
    flat = np.array(box).reshape(-1)[start:stop].copy()

    shards = Shard.flat(flat, whole_shape, start, offset=corner, shape=shape)

    assert len(shards) <= max(2 * len(shape) - 1, 1)
    assert sum(each.data.size for each in shards) == stop - start
    for each in shards:
        place = tuple(slice(at, at + length) for at, length in zip(each.offset, each.data.shape, strict=True))
        assert np.array_equal(each.data, whole[place])
        assert np.shares_memory(each.data, flat) or start == stop


@pytest.mark.parametrize(("data", "start"), [(np.zeros(5), 8), (np.zeros(1), -1), (np.zeros((2, 2)), 0)])
def test_a_range_that_does_not_fit_is_refused(data: object, start: int) -> None:
    with pytest.raises(InvalidInputError, match="does not fit"):
        Shard.flat(data, (3, 4), start)
