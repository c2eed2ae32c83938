"""The part of a local copy that reads from devices. All of it runs on the copy thread."""

import math
from collections.abc import Iterator, Mapping
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from shardline.native.copy import HASH_GATHERED_SAMPLE, HASH_SAMPLE, HASH_WHOLE, Copies, sampled_positions
from shardline.plan.boxes import Ints, padded
from shardline.plan.fingerprints import CheckedParts
from shardline.plan.layout import Holdings, sizes_of
from shardline.rpc.host_channel import Arena
from shardline.worker.arenas import lock_pages_once
from shardline.worker.devices import DeviceArray, Index, Read, Transfer
from shardline.worker.state import Array, locate

Hashed = dict[int, tuple[Array, int]]
"""For a row of the layout or a checked part, an array to hash in place of the one on the device, and the mode."""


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

    def fetch(
        self, arrays: Mapping[int, DeviceArray], read: Read, arena: Arena, step: int, deadline: float
    ) -> NDArray[np.uint64] | None:
        """Return a fingerprint for each row and checked part, or None once the deadline passes. The host's get 0."""
        lock_pages_once(arena, next(iter(arrays.values())).page_locker())
        hashed: Hashed = {}
        if not read(self._transfers(arrays, arena, step, hashed), deadline):
            return None
        stand_ins, dimensions = [array for array, _ in hashed.values()], self._held.dimensions
        (pointers, strides), rows = locate(stand_ins, dimensions), np.array(list(hashed), np.int64)
        extents = padded([array.shape for array in stand_ins], dimensions, 1)
        whole = Copies.of(pointers, pointers, self._itemsizes[rows], extents, strides, strides)
        found = whole.fingerprints(np.array([mode for _, mode in hashed.values()]), step, deadline)
        if found is None:
            return None
        fingerprints = np.zeros(len(self._itemsizes), np.uint64)
        fingerprints[rows] = found
        return fingerprints

    def _transfers(
        self, arrays: Mapping[int, DeviceArray], arena: Arena, step: int, hashed: Hashed
    ) -> Iterator[Transfer]:
        """Yield what must come from the devices, and note in `hashed` what must be hashed once it has come."""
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
            if mode & HASH_WHOLE and not is_staged_whole:
                host = np.empty((*array.shape, array.itemsize), np.uint8)
                yield Transfer(array, (), array.target_for(host), host.size)
            elif mode & HASH_SAMPLE and not is_staged_whole:
                positions = sampled_positions(math.prod(array.shape), array.itemsize, step)
                mode, host = HASH_GATHERED_SAMPLE, np.empty((len(positions), array.itemsize), np.uint8)
                yield Transfer(array, np.unravel_index(positions, array.shape), array.target_for(host), host.size)
            if mode:
                hashed[row] = host.view(f"V{array.itemsize}")[..., 0], mode
        for number, row in enumerate(self._checked.rows.tolist()):
            if (array := arrays.get(int(self._box_of_row[row]))) is not None:
                part, shape = self._slices(row, self._checked.boxes, number, array)
                host = np.empty((*shape, array.itemsize), np.uint8)
                yield Transfer(array, part, array.target_for(host), host.size)
                hashed[len(self._held) + number] = host.view(f"V{array.itemsize}")[..., 0], HASH_WHOLE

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
