"""The figures that a writer takes are NumPy's, for every dtype and wherever sections, cells and spans cut the items."""

import asyncio
import math
import sys
from itertools import pairwise

import ml_dtypes
import numpy as np
import pytest
from figures import assert_figures_of, odd_values

from shardline.format.figures import Figures, FiguresByName
from shardline.format.segments import Scattered, Segment, encode
from shardline.native.library import pointer_to
from shardline.native.measure import FORMAT_NUMBERS
from shardline.plan.boxes import Tensor
from shardline.tiers.measuring import Measuring, Runs

PACKED = "float4_e2m1fn_x2"
DTYPES = [each for each in FORMAT_NUMBERS if each != PACKED and (hasattr(ml_dtypes, each) or "_" not in each)]
DTYPES = [each for each in DTYPES if "complex32" not in each or hasattr(ml_dtypes, each)]


def figures_of(arrays, section=1 << 20, k=1, seed=0, dtypes=None):
    """Encode the arrays end to end: out of order, from scattered memory, and with one try that is given up."""
    names, rng = [f"t{number}" for number in range(len(arrays))], np.random.default_rng(seed)
    dtypes = dtypes or [str(each.dtype) for each in arrays]
    tensors = [Tensor(name, dtype, each.shape) for name, dtype, each in zip(names, dtypes, arrays, strict=True)]
    sizes, itemsizes = (np.array([getattr(each, field) for each in arrays]) for field in ("nbytes", "itemsize"))
    measuring = Measuring(Runs.of(tensors, np.arange(len(arrays)), sizes, itemsizes))
    data = b"".join(each.tobytes() for each in arrays)

    async def scattered(address, size):
        cuts = [address, *sorted(rng.integers(address, address + size, 3).tolist()), address + size]
        pieces = [data[start:stop] for start, stop in pairwise(cuts) if start < stop]
        return Scattered(np.array([[pointer_to(each), len(each)] for each in pieces]), pieces)

    async def write():
        read = measuring.of(scattered)
        for address in rng.permutation([*range(0, len(data), section), 0]).tolist():
            segment = Segment(1, min(section, len(data) - address), k, 0)
            records = [memoryview(bytearray(segment.fragment_size)) for _ in range(k)]
            source = await read(address, segment.size)
            encode(segment, source.spans, records, 0, source.meter)
            await read(address, segment.size)

    asyncio.run(write())
    found = FiguresByName(tensors, measuring.finish())
    return [found.get(name) for name in names]


def test_every_floating_point_dtype_of_numpy_and_torch_has_a_format():
    torch = pytest.importorskip("torch")
    of_torch = [each for each in vars(torch).values() if isinstance(each, torch.dtype)]
    names = {str(each).removeprefix("torch.") for each in of_torch if each.is_floating_point or each.is_complex}
    names |= {name for name in dir(ml_dtypes) if "float" in name or "complex" in name}
    names |= {str(np.dtype(order + code)) for order in "<>" for code in np.typecodes["AllFloat"]}
    assert names <= FORMAT_NUMBERS.keys()


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("seed", range(3))
def test_figures_are_numpys_wherever_the_items_are_cut(dtype, seed):
    rng = np.random.default_rng(seed)
    arrays = [np.zeros(1 + seed, np.uint8)]
    arrays += [odd_values(rng, dtype, count, share) for count, share in ((1, 0), (63, 0.2), (9001, 0), (30_000, 1e-4))]
    first, *found = figures_of(arrays, section=(1 << 20, 4096, 70_000)[seed], k=(1, 3, 7)[seed], seed=seed)
    assert first is None
    for figures, array in zip(found, arrays[1:], strict=True):
        assert_figures_of(array, figures)


@pytest.mark.parametrize("dtype", [each for each in DTYPES if np.dtype(each).itemsize <= 2])
def test_each_value_of_a_narrow_format_counts_as_numpy_has_it(dtype):
    bits = ml_dtypes.finfo(dtype).bits if "_" in dtype else 16
    codes = np.arange(1 << bits, dtype=f"u{np.dtype(dtype).itemsize}")
    edges = codes if bits <= 8 else codes[(codes % 1024 < 2) | (codes % 128 == 127)][::5]
    arrays = [codes.view(dtype), *(np.full(64, code).view(dtype) for code in edges)]
    for start in range(0, len(arrays), 10):  # so that the names are in order
        for figures, array in zip(figures_of(some := arrays[start : start + 10]), some, strict=True):
            assert_figures_of(array, figures)


@pytest.mark.parametrize("dtype", ["float32", "bfloat16", "float64", "complex64", "complex128"])
def test_a_norm_neither_overflows_nor_underflows(dtype):
    info = ml_dtypes.finfo(dtype)
    values = float(info.max) / 1000, float(info.smallest_subnormal), 1.0, float(info.tiny), 1e-20, float(info.max) / 200
    arrays = [np.full(10_000, each, dtype) for each in (*values, 1e-25, 1e-30, float(info.tiny) / 8)]
    arrays.append(np.concatenate([arrays[3], arrays[4], arrays[1]]))
    for figures, array in zip(figures_of(arrays), arrays, strict=True):
        assert 0 < figures.norm < math.inf
        assert_figures_of(array, figures)


def test_a_norm_that_no_float_holds_is_the_largest_float():
    top = sys.float_info.max
    assert figures_of([np.full(100, top)]) == [Figures(0, 0, top, top)]


def test_a_byte_of_two_values_counts_both():
    codes = np.random.default_rng(0).integers(0, 256, 1000, np.uint8)
    (figures,) = figures_of([codes], dtypes=[PACKED])
    assert_figures_of(np.concatenate([codes & 15, codes >> 4]).view(ml_dtypes.float4_e2m1fn), figures)


def test_bytes_that_only_bear_the_name_of_a_float_are_not_read_as_one():
    assert figures_of([np.full(7, 255, np.uint8)], dtypes=["float64"]) == [Figures(0, 0, 0, 0)]
