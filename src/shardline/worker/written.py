"""Asks Linux whether pages have been written, whatever code has written them.

Since 6.7 the kernel can protect pages so that the first write to each only clears a mark. That raises no signal, wakes
no thread and fails no system call. Only a positive answer counts: a range is watched if the kernel says that it has
marked every page, and unchanged if it says that every page still has its mark.
"""

import ctypes
import mmap
import os
import platform
import re
from functools import cache

import numpy as np

from shardline.limits import KIB
from shardline.plan.boxes import Ints, Mask, product
from shardline.worker.logs import log

WATCHED_BYTES_MIN = 64 * KIB
"""To copy a smaller box costs less than to have the kernel watch it."""
_WATCHED_BOXES_MAX = 4096
"""Each can split a mapping in three, and a process may have only 65,530 mappings."""

_USERFAULTFD = {"x86_64": 323, "aarch64": 282}.get(platform.machine())
_USER_MODE_ONLY, _VERSION, _UNPOPULATED_TOO, _ASYNCHRONOUS = 1, 0xAA, 1 << 13, 1 << 15
_API, _REGISTER, _UNREGISTER, _SCAN = 0xC018AA3F, 0xC020AA00, 0x8010AA01, 0xC0606610
_FOR_PROTECTING, _PROTECT_OR_FAIL, _SCAN_BYTES = 2, 3, 96
_REGISTERED, _WRITTEN, _PRESENT, _SWAPPED = 1, 2, 8, 16
_PRIVATE_MAPPING = re.compile(rb"\n(\w{1,15})-(\w+) r..p \w+ 00:00 0 ")

_libc = ctypes.PyDLL(None)
"""Its calls keep the GIL. Beside a busy thread, each of thousands would otherwise wait 5 ms to get it back."""


def watchable_bytes(itemsizes: Ints, shapes: Ints, strides: Ints) -> Ints:
    """Return how far each box reaches from its first item, or 0 if it is small, runs backwards or has gaps.

    A gap may hold the items of another array, which the program is free to change.
    """
    reaches = (shapes - 1) * strides
    sizes = reaches.sum(axis=1) + itemsizes
    is_dense = (reaches >= 0).all(axis=1) & (sizes == product(np.where(strides == 0, 1, shapes)) * itemsizes)
    return np.where(is_dense & (sizes >= WATCHED_BYTES_MIN), sizes, 0)


class PageWatch:
    """Watches the memory of one copy, from `begin` until `close`. Neither may be interrupted."""

    def __init__(self) -> None:
        self._faults = self._pages = -1
        self._registered: list[tuple[int, int]] = []
        self._watched: list[tuple[int, int, int]] = []

    def begin(self, pointers: Ints, sizes: Ints) -> tuple[Ints, Ints]:
        """Watch the whole pages within each range. Return where those start and stop, or zeros where it cannot.

        It cannot watch shared memory, a file's pages, or pages that another copy is watching. Every page must also be
        present: one that the kernel is just moving would lose its mark, and fail the save of a sound program.
        """
        starts, stops = np.zeros_like(pointers), np.zeros_like(pointers)
        largest = np.argsort(-sizes)[: min(np.count_nonzero(sizes), _WATCHED_BOXES_MAX)]
        if len(largest) and self._open():
            ends = np.stack([pointers + mmap.PAGESIZE - 1, pointers + sizes])[:, largest] & -mmap.PAGESIZE
            for number, start, stop in np.vstack([largest, ends]).T[_are_private(*ends)].tolist():
                if _control(self._faults, _REGISTER, start, stop - start, _FOR_PROTECTING, 0) == 0:
                    self._registered.append((start, stop - start))
                    if self._are_all(start, stop, any_of=_PRESENT, flags=_PROTECT_OR_FAIL):
                        self._watched.append((number, start, stop))
                        starts[number], stops[number] = start, stop
        return starts, stops

    def first_changed(self) -> int | None:
        """Return the number of a range that may have been written, freed or moved."""
        for number, start, stop in self._watched:
            if not self._are_all(start, stop, any_of=_PRESENT | _SWAPPED, none_of=_WRITTEN):
                return number
        return None

    def close(self) -> None:
        """A forked child shares the descriptors, so to close them is not enough."""
        while self._registered:
            _control(self._faults, _UNREGISTER, *self._registered.pop())
        for descriptor in (self._faults, self._pages):
            if descriptor >= 0:
                _libc.close(descriptor)
        self._faults = self._pages = -1

    def _open(self) -> bool:
        self._faults = _libc.syscall(_USERFAULTFD, os.O_CLOEXEC | _USER_MODE_ONLY) if _USERFAULTFD else -1
        self._pages = _libc.open(b"/proc/self/pagemap", os.O_RDONLY | os.O_CLOEXEC)
        if self._pages >= 0 and _control(self._faults, _API, _VERSION, _ASYNCHRONOUS | _UNPOPULATED_TOO, 0) == 0:
            return True
        _warn_once()
        return False

    def _are_all(self, start: int, stop: int, any_of: int, none_of: int = 0, flags: int = 0) -> bool:
        """The kernel reports the first run of pages that match, which must be the whole range."""
        run = (ctypes.c_uint64 * 3)()
        query = ctypes.addressof(run), 1, 0, none_of, none_of | _REGISTERED, any_of, _REGISTERED
        runs = _control(self._pages, _SCAN, _SCAN_BYTES, flags, start, stop, 0, *query)
        return (runs, run[0], run[1]) == (1, start, stop)


def _are_private(starts: Ints, stops: Ints) -> Mask:
    """Whether each range is the process's own memory. A write to any other, through another mapping, leaves no sign."""
    descriptor = _libc.open(b"/proc/self/maps", os.O_RDONLY | os.O_CLOEXEC)
    text, buffer = bytearray(b"\n"), ctypes.create_string_buffer(64 * KIB)
    while (size := _libc.read(descriptor, buffer, len(buffer))) > 0:
        text += ctypes.string_at(buffer, size)
    _libc.close(descriptor)
    edges = set[int]()
    for pair in _PRIVATE_MAPPING.findall(text):
        edges ^= {int(each, 16) for each in pair}  # Mappings that touch are joined.
    ordered = np.array(sorted(edges), np.int64)
    before = np.searchsorted(ordered, starts, "right")
    return np.asarray((before % 2 == 1) & (before == np.searchsorted(ordered, stops)))


@cache
def _warn_once() -> None:
    log.warning(
        "With `overlap`, arrays on the host are still copied before the call returns, since their pages cannot be "
        "watched. That needs Linux 6.7 and the system call `userfaultfd`."
    )


def _control(descriptor: int, request: int, *fields: int) -> int:
    return int(_libc.ioctl(descriptor, ctypes.c_ulong(request), (ctypes.c_uint64 * len(fields))(*fields)))
