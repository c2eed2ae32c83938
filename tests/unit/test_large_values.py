"""A plain value is saved up to NumPy's limit for one item, and beyond that is refused by its name."""

import math

import numpy as np
import pytest

from shardline import InvalidInputError, Keyed, PerRank
from shardline.format import values
from shardline.worker.copy_thread import CopyThread
from shardline.worker.save import staging

LIMIT = 100_001
WRAPS = [bytes, lambda size: "x" * size, lambda size: PerRank(bytes(size)), lambda size: Keyed(0, bytes(size))]


@pytest.fixture
def stager(monkeypatch):
    for module in values, staging:
        monkeypatch.setattr(module, "VALUE_BYTES_MAX", LIMIT)
    yield staging.Stager(0, 1, thread := CopyThread())
    thread.close()


def test_the_limit_is_that_of_numpy():
    assert np.dtype(f"V{values.VALUE_BYTES_MAX}").itemsize == values.VALUE_BYTES_MAX


@pytest.mark.parametrize("wrap", WRAPS)
def test_a_larger_value_is_refused_by_name(stager, wrap):
    with pytest.raises(InvalidInputError, match=r"'buffer(\.0)?' cannot be saved, since .* less than 2 GiB"):
        stager.plan({"buffer": wrap(LIMIT)}, 1)


@pytest.mark.parametrize("wrap", WRAPS)
def test_the_room_to_vary_does_not_take_a_smaller_one_over_the_limit(stager, wrap):
    assert stager.plan({"buffer": wrap(LIMIT - 20)}, 1).make(math.inf) is not None
    assert stager._copy_plan.held.itemsize.max() == LIMIT
