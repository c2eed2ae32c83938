import zlib

import numpy as np
import pytest

from shardline.native.deflate import deflate


@pytest.mark.parametrize("size", [0, 1, 7, 65_535, 65_536, 65_537, 3_000_001])
@pytest.mark.parametrize("values", [1, 3, 256])
def test_zlib_reads_what_is_deflated_even_if_it_does_not_shrink(size, values):
    data = np.random.default_rng(size).integers(values, size=size, dtype=np.uint8).tobytes()
    assert zlib.decompress(deflate(data)) == data
