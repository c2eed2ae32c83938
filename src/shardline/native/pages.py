"""Many system calls at once. Beside a busy thread, Python would wait 5 ms after each to get the GIL back."""

import mmap
import os
from ctypes import c_int, c_int64, c_ulong, c_void_p

import numpy as np

from shardline import linux
from shardline.native.copy import Ints
from shardline.native.library import kernels, pointer_to

HUGE_PAGE_BYTES = mmap.PAGESIZE**2 // 8
_SPARE_MAPPINGS = 1024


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


def private_mappings(maps: int, starts: Ints, stops: Ints) -> Ints | None:
    """Ask `/proc/self/maps` for the private mappings of no file around these ranges. Return None before Linux 6.11."""
    ranges = np.column_stack([starts, stops])[np.argsort(starts)]
    found = np.empty((2 * len(ranges) + _SPARE_MAPPINGS, 2), np.int64)  # Any more count as not private.
    count = kernels.private_mappings(maps, ranges.tobytes(), len(ranges), c_void_p(found.ctypes.data), len(found))
    return found[:count] if count >= 0 else None


def collapse_each(starts: Ints, size: int) -> None:
    """Have the kernel move each range to a huge page. That changes no byte and no address, whatever lies there."""
    starts = np.ascontiguousarray(starts, np.int64)
    kernels.collapse_each(c_void_p(starts.ctypes.data), c_int64(len(starts)), c_int64(size))


def map_aligned(descriptor: int) -> memoryview:
    """Map a file at the edge of a huge page. Python's `mmap` takes no address, so lay the file over a wider one."""
    if (size := os.fstat(descriptor).st_size) < HUGE_PAGE_BYTES:
        return memoryview(mmap.mmap(descriptor, 0))
    with open(linux.memfd_create("margin"), "rb", 0) as empty:  # Unlike anonymous memory, this counts against no limit.
        os.ftruncate(empty.fileno(), size + HUGE_PAGE_BYTES)
        wider = memoryview(mmap.mmap(empty.fileno(), 0))
    view = wider[-pointer_to(wider) % HUGE_PAGE_BYTES :][:size]
    if error := kernels.map_over(c_void_p(pointer_to(view)), c_int64(size), descriptor):
        raise OSError(error, os.strerror(error))
    return view


def fill_with_huge_pages(shared: memoryview) -> bool:
    """Take the huge pages that lie wholly in this memory, from Linux 6.1 on. Return False if they have run out."""
    pages = shared[-pointer_to(shared) % HUGE_PAGE_BYTES :]
    if not (size := len(pages) - len(pages) % HUGE_PAGE_BYTES):
        return True
    return bool(kernels.fill_with_huge_pages(c_void_p(pointer_to(pages)), c_int64(size), c_int64(HUGE_PAGE_BYTES)))
