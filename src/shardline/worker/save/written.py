"""Asks Linux whether pages have been written, whatever code has written them.

Since 6.7 the kernel can protect pages so that the first write to each only clears a mark. That raises no signal, wakes
no thread and fails no system call. Only a positive answer counts: a range is watched if the kernel says that it has
marked every page, and unchanged if it says that every page still has its mark.

A mark on a huge page costs as much as one on a small page. So neighbouring boxes are marked as one range, and its pages
are made huge after the copy. A write splits a huge page and clears only the mark of the small one that it hits, so each
box is still judged by its own pages alone. See journal/a-cheap-watch.md.
"""

import ctypes
import mmap
import os
import platform
import re
import threading
from contextlib import suppress
from functools import cache, partial

import numpy as np

from shardline.limits import KIB
from shardline.native.pages import HUGE_PAGE_BYTES, collapse_each, control_each, private_mappings
from shardline.plan.boxes import Ints, Mask, expand, product
from shardline.runtime.threads import start_daemon
from shardline.worker.logs import log

WATCHED_BYTES_MIN = 64 * KIB
"""To copy a smaller box costs less than to have the kernel watch it."""
_GAP_BYTES_MAX = 64 * KIB
"""A range may span this much between two boxes. Each page there that the program writes costs it a fault."""
_RANGES_MAX = 4096
"""Each can split a mapping in three, and a process may have only 65,530 mappings."""
COLLAPSER = "shardline-huge-pages"

_USERFAULTFD = {"x86_64": 323, "aarch64": 282}.get(platform.machine())
_USER_MODE_ONLY, _VERSION, _UNPOPULATED_TOO, _ASYNCHRONOUS = 1, 0xAA, 1 << 13, 1 << 15
_API, _REGISTER, _UNREGISTER, _SCAN = 0xC018AA3F, 0xC020AA00, 0x8010AA01, 0xC0606610
_FOR_PROTECTING, _PROTECT_OR_FAIL, _SCAN_BYTES = 2, 3, 96
_REGISTERED, _WRITTEN, _PRESENT, _SWAPPED, _HUGE = 1, 2, 8, 16, 64
_PRIVATE_MAPPING = re.compile(rb"\n(\w{1,15})-(\w+) r..p \w+ 00:00 0 ")

_libc = ctypes.PyDLL(None)
"""Its calls keep the GIL. Beside a busy thread, each would otherwise wait 5 ms to get it back."""
_claims: dict["PageWatch", Ints] = {}
"""The starts and stops of the ranges that each open watch wants, in order."""
os.register_at_fork(after_in_child=_claims.clear)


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
        self._registered = np.empty((2, 0), np.int64)
        """The ranges' starts and stops."""
        self._watched = np.empty((3, 0), np.int64)
        """The boxes' numbers, starts and stops."""

    def begin(self, pointers: Ints, sizes: Ints) -> tuple[Ints, Ints]:
        """Watch the whole pages within each box. Return where those start and stop, or zeros where it cannot.

        It cannot watch shared memory, a file's pages, or pages that another copy is watching. Every page must also be
        present: one that the kernel is just moving would lose its mark, and fail the save of a sound program.
        """
        found = np.zeros((2, len(pointers)), np.int64)
        if sizes.any() and self._open():
            starts, stops = np.stack([pointers + mmap.PAGESIZE - 1, pointers + sizes]) & -mmap.PAGESIZE
            has_pages = starts < stops
            private = _private_mappings(starts[has_pages], stops[has_pages] + _GAP_BYTES_MAX)
            mappings = _run_around(starts, stops, *private)
            numbers = np.flatnonzero((mappings >= 0) & has_pages)
            marked = self._mark(*_joined(starts[numbers], stops[numbers], mappings[numbers]))
            numbers = numbers[_run_around(starts[numbers], stops[numbers], *marked) >= 0]
            self._watched = np.stack([numbers, starts[numbers], stops[numbers]])
            found[:, numbers] = self._watched[1:]
        return found[0], found[1]

    def first_changed(self) -> int | None:
        """Return the number of a box that may have been written, freed or moved."""
        numbers, starts, stops = self._watched
        changed = numbers[~self._are_all(starts, stops, any_of=_PRESENT | _SWAPPED, none_of=_WRITTEN)]
        return int(changed[0]) if len(changed) else None

    def close(self) -> None:
        """A forked child shares the descriptors, so to close them is not enough."""
        if self._registered.size:
            (starts, stops), self._registered = self._registered, self._registered[:, :0]
            places = _huge_pages_within(starts, stops)
            # One that was written meanwhile holds something busy too, and the next watch would only split it again.
            places = places[self._are_all(places, places + HUGE_PAGE_BYTES, _PRESENT, none_of=_WRITTEN | _HUGE)]
            control_each(self._faults, _UNREGISTER, starts, stops - starts)
            if len(places) and all(thread.name != COLLAPSER for thread in threading.enumerate()):
                with suppress(RuntimeError):  # The system gives no thread, so the next watch is as slow as this one.
                    start_daemon(partial(collapse_each, places, HUGE_PAGE_BYTES), COLLAPSER)
        for descriptor in (self._faults, self._pages):
            if descriptor >= 0:
                _libc.close(descriptor)
        self._faults = self._pages = -1
        _claims.pop(self, None)

    def _open(self) -> bool:
        self._faults = _libc.syscall(_USERFAULTFD, os.O_CLOEXEC | _USER_MODE_ONLY) if _USERFAULTFD else -1
        self._pages = _libc.open(b"/proc/self/pagemap", os.O_RDONLY | os.O_CLOEXEC)
        if self._pages >= 0 and control_each(self._faults, _API, _VERSION, _ASYNCHRONOUS | _UNPOPULATED_TOO, 0) == 0:
            return True
        _warn_once()
        return False

    def _mark(self, starts: Ints, stops: Ints, boxes: Ints) -> tuple[Ints, Ints]:
        """Return the runs of pages that got a mark, in order. A gap between two boxes may end a run."""
        starts, stops, boxes = np.stack([starts, stops, boxes])[:, self._claim(starts, stops)]
        is_ours = control_each(self._faults, _REGISTER, starts, stops - starts, _FOR_PROTECTING, 0) == 0
        _claims[self] = self._registered = np.stack([starts, stops])[:, is_ours]
        runs = self._scan(starts[is_ours], stops[is_ours], boxes[is_ours], _PRESENT, flags=_PROTECT_OR_FAIL)
        runs = runs[runs[:, 1] > 0]
        return runs[:, 0], runs[:, 1]

    def _claim(self, starts: Ints, stops: Ints) -> Mask:
        """Return which ranges no other watch has.

        The kernel forgets a watch on memory that is freed, and a mark does not say whose it is. So marks on new memory
        at the same addresses would hide that change. Claiming before looking keeps two threads from both going on.
        """
        _claims[self] = np.stack([starts, stops])
        is_free = np.ones(len(starts), np.bool_)
        for their_starts, their_stops in (ranges for watch, ranges in _claims.copy().items() if watch is not self):
            is_free &= np.searchsorted(their_stops, starts, "right") == np.searchsorted(their_starts, stops)
        return is_free

    def _are_all(self, starts: Ints, stops: Ints, any_of: int, none_of: int) -> Mask:
        """The first run of pages that match must be the whole range."""
        runs = self._scan(starts, stops, np.ones_like(starts), any_of, none_of)
        return np.asarray((runs[:, 0] == starts) & (runs[:, 1] == stops))

    def _scan(self, starts: Ints, stops: Ints, rows: Ints, any_of: int, none_of: int = 0, flags: int = 0) -> Ints:
        """Return so many rows for each range. They have its first runs of pages that match, and then zeros."""
        runs = np.zeros((rows.sum(), 3), np.int64)
        places = runs.ctypes.data + (np.cumsum(rows) - rows) * 3 * runs.itemsize
        query = places, rows, 0, none_of, none_of | _REGISTERED, any_of, _REGISTERED
        results = control_each(self._pages, _SCAN, _SCAN_BYTES, flags, starts, stops, 0, *query)
        runs[np.repeat(results < 0, rows)] = 0
        return runs


def _joined(starts: Ints, stops: Ints, mappings: Ints) -> tuple[Ints, Ints, Ints]:
    """Return the ranges that are worth a watch, in order, and how many boxes each has."""
    order = np.argsort(starts)
    starts, stops, mappings = starts[order], np.maximum.accumulate(stops[order]), mappings[order]
    is_first = np.ones(len(starts), np.bool_)
    is_first[1:] = (starts[1:] - stops[:-1] > _GAP_BYTES_MAX) | (mappings[1:] != mappings[:-1])
    firsts, lasts = np.flatnonzero(is_first), np.flatnonzero(np.roll(is_first, -1))
    largest = np.sort(np.argsort(starts[firsts] - stops[lasts])[:_RANGES_MAX])
    return starts[firsts[largest]], stops[lasts[largest]], (lasts - firsts + 1)[largest]


def _run_around(starts: Ints, stops: Ints, run_starts: Ints, run_stops: Ints) -> Ints:
    """Return the number of the run that holds all of each range, or -1. The runs are in order."""
    numbers = np.searchsorted(run_starts, starts, "right") - 1
    return np.where(stops <= np.append(run_stops, 0)[numbers], numbers, -1)


def _huge_pages_within(starts: Ints, stops: Ints) -> Ints:
    firsts = -(-starts // HUGE_PAGE_BYTES)
    counts = np.maximum(stops // HUGE_PAGE_BYTES - firsts, 0)
    return expand(firsts, counts)[1] * HUGE_PAGE_BYTES


def _private_mappings(starts: Ints, stops: Ints) -> tuple[Ints, Ints]:
    """Return the runs of the process's own memory. A write to any other, through another mapping, leaves no sign."""
    descriptor = _libc.open(b"/proc/self/maps", os.O_RDONLY | os.O_CLOEXEC)
    if (found := private_mappings(descriptor, starts, stops)) is None:
        found = _listed_mappings(descriptor)
    _libc.close(descriptor)
    edges = set[int]()
    for pair in found.tolist():
        edges ^= set(pair)  # Mappings that touch are joined.
    ordered = np.array(sorted(edges), np.int64)
    return ordered[::2], ordered[1::2]


def _listed_mappings(descriptor: int) -> Ints:
    """This takes over a millisecond, since the kernel spells out the path of every library."""
    text, buffer = bytearray(b"\n"), ctypes.create_string_buffer(64 * KIB)
    while (size := _libc.read(descriptor, buffer, len(buffer))) > 0:
        text += ctypes.string_at(buffer, size)
    return np.array([[int(each, 16) for each in pair] for pair in _PRIVATE_MAPPING.findall(text)], np.int64)


@cache
def _warn_once() -> None:
    log.warning(
        "With `overlap`, arrays on the host are still copied before the call returns, since their pages cannot be "
        "watched. That needs Linux 6.7 and the system call `userfaultfd`."
    )
