"""The figures of `diff` against plain arithmetic in long doubles."""

import ml_dtypes  # noqa: F401
import numpy as np
import pytest

from shardline.admin.diff.arithmetic import distance, item_type

FLOATS = ["float16", "bfloat16", "float32", ">f4", "float64", "float8_e4m3fn", "float8_e5m2", "complex64"]


def between(first, second):
    types = item_type(str(first.dtype)), item_type(str(second.dtype))
    return distance(first.view(np.uint8), second.view(np.uint8), *types)


@pytest.mark.parametrize(
    ("dtype", "scale"),
    [
        *((each, 1) for each in FLOATS),
        ("float32", 1e-30),
        ("float32", 1e37),
        ("float64", 1e-200),
        ("float64", 1e200),
        ("int8", 20),
        ("int32", 1e8),
        ("int64", 1e17),
        ("bool", 1),
    ],
)
def test_the_figures_are_right(dtype, scale):
    rng = np.random.default_rng(0)
    first, second = ((rng.standard_normal(150_001) * scale).astype(dtype) for _ in range(2))
    second[:70_000], second[-9] = first[:70_000], 0
    if dtype in FLOATS:
        first[[5, -1]], second[[5, -2]] = np.nan, np.nan
    ours, theirs = (each.astype("d" if each.itemsize < 3 else "G").astype("G") for each in (first, second))
    are_finite = np.isfinite(ours) & np.isfinite(theirs)
    change, found = np.abs(theirs - ours)[are_finite], between(first, second)
    as_bytes = [each.view(f"V{each.itemsize}") for each in (first.view(np.uint8).view(first.dtype), second)]
    assert (found.changed, found.not_finite) == ((as_bytes[0] != as_bytes[1]).sum(), 2 * (dtype in FLOATS))
    expected = change.max(), np.sqrt((change**2).sum()), np.sqrt(np.nansum(np.abs(ours) ** 2))
    assert (found.largest, found.norm, found.first_norm) == pytest.approx(tuple(map(float, expected)), 1e-4, 0)


def test_the_smallest_and_the_largest_changes_are_seen():
    assert between(np.array([2**62]), np.array([2**62 + 1])).largest == 1
    assert between(np.array([0.0]), np.array([-0.0])).changed == 1
    assert between(np.array([3e38], "f"), np.array([-3e38], "f")).largest == pytest.approx(6e38)
    assert between(np.array([1, np.nan], "f"), np.array([1, np.nan], "d")).changed == 0
    assert between(np.array(["abc", "abd"]), np.array(["abc", "xyz"])).changed == 1
