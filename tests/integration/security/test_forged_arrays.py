"""A pickle chooses the state of the dtypes that it makes."""

import contextlib
import pickle
from typing import Any

import numpy as np
import pytest

from shardline.torch.dcp.unpickling import load_state


class Call:
    def __init__(self, *reduced: Any) -> None:
        self.reduced = reduced

    def __reduce__(self) -> tuple[Any, ...]:
        return self.reduced


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A pickle can set the flags of a dtype.")
def test_a_pickle_cannot_make_an_object_dtype_that_takes_raw_bytes() -> None:
    """An array of this dtype would take its bytes for pointers. None is made here, since reading it would crash."""
    forged = Call(np.dtype, ("O8", False, True), (3, "|", None, None, None, -1, -1, 0))
    with contextlib.suppress(pickle.UnpicklingError):
        dtype = load_state(pickle.dumps(forged))
        assert not isinstance(dtype, np.dtype) or dtype.kind != "O" or dtype.hasobject
