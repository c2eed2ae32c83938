"""The part of a local copy that reads from devices. All of it runs on the copy thread."""

import contextlib
import math
from collections.abc import Iterator, Mapping
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from shardline.limits import MIB
from shardline.native.hashing import hash_of
from shardline.plan.batches import batched_by_size
from shardline.plan.boxes import Ints, Mask
from shardline.plan.layout import Holdings, sizes_of
from shardline.rpc.host_channel import Arena
from shardline.worker.devices import DeviceArray, Index, Read, Transfer
from shardline.worker.save.arenas import lock_pages_once
from shardline.worker.state import Array

_SCRATCH_BYTES = 64 * MIB
"""What is hashed but not staged comes through page-locked memory of this size, or of that of the largest box."""
_ALIGNMENT = 64


class _Check(NamedTuple):
    """An array that is fetched only to be hashed. Its shape ends with the item's size."""

    row: int
    array: DeviceArray
    shape: tuple[int, ...]

    def room(self) -> int:
        return -(-math.prod(self.shape) // _ALIGNMENT) * _ALIGNMENT


class Fetcher:
    """Copies one layout's arrays from devices. `box_of_row` gives each row's position in `Sources`."""

    def __init__(self, held: Holdings, owned: Holdings, offsets: Ints, box_of_row: Ints) -> None:
        self._held, self._owned, self._offsets, self._box_of_row = held, owned, offsets, box_of_row
        self._is_owned: list[bool] = (sizes_of(owned) > 0).tolist()
        self._views: WeakKeyDictionary[Arena, dict[int, tuple[Index, Array, object]]] = WeakKeyDictionary()
        self._scratches: list[Arena] = []
        """Those that are not in use. A call may fetch while the copy thread does."""

    def fetch(
        self, arrays: Mapping[int, DeviceArray], read: Read, arena: Arena, compared: Mask, deadline: float
    ) -> NDArray[np.uint64] | None:
        """Return for each row the hash of what is not staged, or None once the deadline passes. The host's get 0."""
        lock_pages_once(arena, locker := next(iter(arrays.values())).page_locker())
        if not read(self._transfers(arrays, arena), deadline):
            return None
        found, rows = np.zeros(len(self._held), np.uint64), np.flatnonzero(compared).tolist()
        hashed = ((row, arrays.get(int(self._box_of_row[row]))) for row in rows)
        checks = [_Check(row, array, (*array.shape, array.itemsize)) for row, array in hashed if array is not None]
        if batches := list(batched_by_size(checks, _Check.room, _SCRATCH_BYTES)):
            scratch = self._take_scratch(max(sum(map(_Check.room, batch)) for batch in batches))
            lock_pages_once(scratch, locker)
            for batch in batches:
                transfers, hosts = _placed(batch, scratch)
                if not read(transfers, deadline):
                    return None
                for check, host in zip(batch, hosts, strict=True):
                    if self._is_owned[check.row]:
                        host[self._slices(check.row, check.array)[0]] = 0
                    found[check.row] = hash_of(host)
            self._scratches.append(scratch)
        return found

    def _take_scratch(self, size: int) -> Arena:
        with contextlib.suppress(IndexError):
            if len((scratch := self._scratches.pop()).view) >= size:
                return scratch
        return Arena.create("scratch", size)

    def _transfers(self, arrays: Mapping[int, DeviceArray], arena: Arena) -> Iterator[Transfer]:
        views = self._views.setdefault(arena, {})
        for row, box in enumerate(self._box_of_row.tolist()):
            if self._is_owned[row] and (array := arrays.get(box)) is not None:
                if row not in views:
                    views[row] = self._view(row, array, arena)
                part, host, target = views[row]
                yield Transfer(array, part, target, host.size)

    def _slices(self, row: int, array: DeviceArray) -> tuple[Index, tuple[int, ...]]:
        """Return where this rank's part is in the array of this row, and its shape."""
        first, stop = ((edge[row] - self._held.lo[row]).tolist() for edge in (self._owned.lo, self._owned.hi))
        part = tuple(map(slice, first, stop))[: len(array.shape)]
        return part, tuple(each.stop - each.start for each in part)

    def _view(self, row: int, array: DeviceArray, arena: Arena) -> tuple[Index, Array, object]:
        """Return the part of the array that this rank stages, or () for all of it, and two views of its place."""
        part, shape = self._slices(row, array)
        host = np.ndarray((*shape, array.itemsize), np.uint8, arena.view, int(self._offsets[row]))
        return () if shape == array.shape else part, host, array.target_for(host)


def _placed(checks: list[_Check], scratch: Arena) -> tuple[list[Transfer], list[NDArray[np.uint8]]]:
    transfers, hosts, offset = [], [], 0
    for check in checks:
        hosts.append(host := np.ndarray(check.shape, np.uint8, scratch.view, offset))
        transfers.append(Transfer(check.array, (), check.array.target_for(host), host.size))
        offset += check.room()
    return transfers, hosts
