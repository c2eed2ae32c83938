"""`cast=True` rounds floats, and changes no other value."""

import itertools

import ml_dtypes
import numpy as np
import pytest

from shardline import InvalidInputError
from shardline.plan.boxes import Tensor
from shardline.worker.restore.fitting import Fitting

RARE = [name for name in dir(ml_dtypes) if name.startswith(("float", "bfloat", "int", "uint"))]
NAMES = [*RARE, "bool", "int8", "uint8", "int16", "uint16", "float16", "float32"]


def cast(values, dtype):
    return Fitting(cast=True).fitted("w", values, np.ones(len(values), dtype)).astype(np.float64).tolist()


def test_no_cast_changes_a_whole_number():
    pairs = itertools.product((name for name in NAMES if "float" not in name), NAMES)
    allowed = [pair for pair in pairs if Fitting(cast=True).fits(Tensor("w", pair[1], ()), Tensor("w", pair[0], ()))]
    assert {("int4", "float8_e4m3fn"), ("bool", "uint8"), ("uint8", "bfloat16")} <= set(allowed)
    for saved, wanted in allowed:
        values = np.arange(-3000, 3000).astype(saved)
        assert cast(values, wanted) == values.tolist(), (saved, wanted)


@pytest.mark.filterwarnings("ignore:invalid value")
@pytest.mark.parametrize(("value", "dtype"), [(0, "float8_e8m0fnu"), (-1, "float8_e8m0fnu"), (np.nan, "float4_e2m1fn")])
def test_a_float_that_the_format_has_nothing_like_is_refused(value, dtype):
    assert cast(np.array([2.1], np.float32), dtype) == [2]
    with pytest.raises(InvalidInputError, match="has none like it"):
        cast(np.array([2.1, value], np.float32), dtype)
