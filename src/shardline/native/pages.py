"""Many system calls at once. Beside a busy thread, Python would wait 5 ms after each to get the GIL back."""

from ctypes import c_int, c_int64, c_ulong, c_void_p

import numpy as np

from shardline.native.copy import Ints
from shardline.native.library import kernels


def control_each(descriptor: int, request: int, *fields: Ints | int) -> Ints:
    """Make an `ioctl` for each row of these columns, which are its argument's 64-bit fields. Return the results."""
    table = np.empty((np.broadcast(*fields).size, len(fields)), np.int64)
    for column, field in enumerate(fields):
        table[:, column] = field
    results = np.empty(len(table), np.int64)
    sizes = map(c_int64, table.shape)
    kernels.control_each(
        c_int(descriptor), c_ulong(request), c_void_p(table.ctypes.data), *sizes, c_void_p(results.ctypes.data)
    )
    return results


def collapse_each(starts: Ints, size: int) -> None:
    """Have the kernel move each range to a huge page. That changes no byte and no address, whatever lies there."""
    starts = np.ascontiguousarray(starts, np.int64)
    kernels.collapse_each(c_void_p(starts.ctypes.data), c_int64(len(starts)), c_int64(size))
