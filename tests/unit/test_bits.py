import numpy as np
import pytest

from shardline.plan.bits import bit_counts, by_table


@pytest.mark.parametrize("count", [bit_counts, by_table])
@pytest.mark.parametrize("dtype", [np.uint32, np.int64])
def test_bits_are_counted_in_any_layout(count, dtype):
    numbers = np.random.default_rng(0).integers(0, np.iinfo(dtype).max, (5, 7), dtype, endpoint=True)
    for each in numbers, numbers.T, numbers[::2, 1], numbers[:0]:
        counts = count(each)
        assert (counts.dtype, counts.shape) == (np.uint8, each.shape)
        assert counts.ravel().tolist() == [number.bit_count() for number in each.ravel().tolist()]
