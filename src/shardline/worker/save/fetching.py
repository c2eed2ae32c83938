"""The part of a local copy that reads from devices. All of it runs on the copy thread."""

import contextlib
import math
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from shardline.limits import MIB
from shardline.native.copy import HASH_WHOLE, Copies
from shardline.plan.batches import batched_by_size
from shardline.plan.boxes import Ints, padded
from shardline.plan.fingerprints import CheckedParts
from shardline.plan.layout import Holdings, sizes_of
from shardline.rpc.host_channel import Arena
from shardline.worker.devices import DeviceArray, Index, Read, Transfer
from shardline.worker.save.arenas import lock_pages_once
from shardline.worker.state import Array, locate

_SCRATCH_BYTES = 64 * MIB
"""What is hashed but not staged comes through page-locked memory of this size, or of that of the largest box."""
_ALIGNMENT = 64

Hashed = dict[int, tuple[NDArray[np.uint8], int]]
"""For a row of the layout or a checked part, the bytes to hash in place of those on the device, and the mode."""


class _Check(NamedTuple):
    """A part of an array that is fetched only to be hashed. Its shape ends with the item's size."""

    row: int
    array: DeviceArray
    part: Index
    shape: tuple[int, ...]
    mode: int

    def room(self) -> int:
        return -(-math.prod(self.shape) // _ALIGNMENT) * _ALIGNMENT


class Fetcher:
    """Copies one layout's arrays from devices. `box_of_row` gives each row's position in `Sources`."""

    def __init__(
        self, held: Holdings, owned: Holdings, offsets: Ints, hash_modes: Ints, box_of_row: Ints, checked: CheckedParts
    ) -> None:
        self._checked, self._itemsizes = checked, np.concatenate([held.itemsize, checked.boxes.itemsize])
        self._held, self._owned, self._offsets, self._box_of_row = held, owned, offsets, box_of_row
        self._hash_modes: list[int] = hash_modes.tolist()
        self._is_owned: list[bool] = (sizes_of(owned) > 0).tolist()
        self._views: WeakKeyDictionary[Arena, dict[int, tuple[Index, Array, object]]] = WeakKeyDictionary()
        self._scratches: list[Arena] = []
        """Those that are not in use. A call may fetch while the copy thread does."""

    def fetch(
        self, arrays: Mapping[int, DeviceArray], read: Read, arena: Arena, step: int, deadline: float
    ) -> NDArray[np.uint64] | None:
        """Return a fingerprint for each row and checked part, or None once the deadline passes. The host's get 0."""
        lock_pages_once(arena, locker := next(iter(arrays.values())).page_locker())
        fingerprints, staged, checks = np.zeros(len(self._itemsizes), np.uint64), Hashed(), list[_Check]()

        def fetch_and_hash(transfers: Iterable[Transfer], hashed: Hashed) -> bool:
            if not read(transfers, deadline) or (found := self._fingerprints(hashed, step, deadline)) is None:
                return False
            fingerprints[list(hashed)] = found
            return True

        if not fetch_and_hash(self._transfers(arrays, arena, staged, checks), staged):
            return None
        if batches := list(batched_by_size(checks, _Check.room, _SCRATCH_BYTES)):
            scratch = self._take_scratch(max(sum(map(_Check.room, batch)) for batch in batches))
            lock_pages_once(scratch, locker)
            if not all(fetch_and_hash(*_placed(batch, scratch)) for batch in batches):
                return None
            self._scratches.append(scratch)
        return fingerprints

    def _take_scratch(self, size: int) -> Arena:
        with contextlib.suppress(IndexError):
            if len((scratch := self._scratches.pop()).view) >= size:
                return scratch
        return Arena.create("scratch", size)

    def _fingerprints(self, hashed: Hashed, step: int, deadline: float) -> NDArray[np.uint64] | None:
        stand_ins = [host.view(f"V{host.shape[-1]}")[..., 0] for host, _ in hashed.values()]
        pointers, strides = locate(stand_ins, dimensions := self._held.dimensions)
        extents = padded([array.shape for array in stand_ins], dimensions, 1)
        whole = Copies.of(pointers, pointers, self._itemsizes[list(hashed)], extents, strides, strides)
        return whole.fingerprints(np.array([mode for _, mode in hashed.values()]), step, deadline)

    def _transfers(
        self, arrays: Mapping[int, DeviceArray], arena: Arena, staged: Hashed, checks: list[_Check]
    ) -> Iterator[Transfer]:
        """Yield what is to be staged. Note what must be hashed in the arena, and what must be fetched besides."""
        views = self._views.setdefault(arena, {})
        for row, box in enumerate(self._box_of_row.tolist()):
            if (array := arrays.get(box)) is None:
                continue
            mode, is_staged_whole = self._hash_modes[row], False
            if self._is_owned[row]:
                if row not in views:
                    views[row] = self._view(row, array, arena)
                part, host, target = views[row]
                is_staged_whole = not part
                yield Transfer(array, part, target, host.size)
            if mode and is_staged_whole:
                staged[row] = host, mode
            elif mode:
                checks.append(_Check(row, array, (), (*array.shape, array.itemsize), mode))
        for number, row in enumerate(self._checked.rows.tolist()):
            if (array := arrays.get(int(self._box_of_row[row]))) is not None:
                part, sides = self._slices(row, self._checked.boxes, number, array)
                checks.append(_Check(len(self._held) + number, array, part, (*sides, array.itemsize), HASH_WHOLE))

    def _slices(self, row: int, parts: Holdings, number: int, array: DeviceArray) -> tuple[Index, tuple[int, ...]]:
        """Return where one of the `parts` is in the array of this row, and its shape."""
        first, stop = ((edge[number] - self._held.lo[row]).tolist() for edge in (parts.lo, parts.hi))
        part = tuple(map(slice, first, stop))[: len(array.shape)]
        return part, tuple(each.stop - each.start for each in part)

    def _view(self, row: int, array: DeviceArray, arena: Arena) -> tuple[Index, Array, object]:
        """Return the part of the array that this rank stages, or () for all of it, and two views of its place."""
        part, shape = self._slices(row, self._owned, row, array)
        host = np.ndarray((*shape, array.itemsize), np.uint8, arena.view, int(self._offsets[row]))
        return () if shape == array.shape else part, host, array.target_for(host)


def _placed(checks: list[_Check], scratch: Arena) -> tuple[list[Transfer], Hashed]:
    transfers, hashed, offset = [], Hashed(), 0
    for check in checks:
        host = np.ndarray(check.shape, np.uint8, scratch.view, offset)
        transfers.append(Transfer(check.array, check.part, check.array.target_for(host), host.size))
        hashed[check.row], offset = (host, check.mode), offset + check.room()
    return transfers, hashed
