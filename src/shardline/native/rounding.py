"""The usual conversion of an export. ml_dtypes holds the GIL during it, and takes most of a second to load."""

from ctypes import c_int64, c_void_p

import numpy as np
from numpy.typing import NDArray

from shardline.native.library import kernels

kernels.round_to_bfloat16.argtypes = [c_void_p, c_void_p, c_int64]


def round_to_bfloat16(source: NDArray[np.uint32], target: NDArray[np.uint16]) -> None:
    """The two hold the bits of float32 and of bfloat16."""
    source = np.ascontiguousarray(source)
    if source.nbytes != 2 * target.nbytes or not target.flags.c_contiguous:
        raise ValueError("The target does not fit the source.")
    kernels.round_to_bfloat16(source.ctypes.data, target.ctypes.data, source.nbytes // 4)
