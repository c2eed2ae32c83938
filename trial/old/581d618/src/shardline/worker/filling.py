"""Copies restored blocks from the agent's window into the caller's state."""

from collections.abc import MutableMapping, MutableSequence
from typing import Any

import numpy as np

from shardline.errors import InvalidInputError, ShardlineError
from shardline.format.tables import pack_layout, unpack_table
from shardline.format.values import unpack_value
from shardline.native.copy import Copies
from shardline.plan.boxes import PER_RANK, dot
from shardline.plan.restore import PieceFinder, Pieces
from shardline.wire.agent_api import Fill, Plan
from shardline.wire.local import SharedMemory
from shardline.worker.state import Array, Box, Flat, Slot, State, layout_of, locate


class Filling:
    def __init__(self, state: State, rank: int, world_size: int, saved_world_size: int) -> None:
        flat = Flat(state)
        for box, array in zip(flat.boxes, flat.arrays, strict=True):
            if not array.flags.writeable:
                raise InvalidInputError(f"{box.name!r} on rank {rank} is a read-only array, and cannot be filled.")
        self._is_resized = world_size != saved_world_size
        self._arrays: list[Array] = flat.arrays
        self._value_boxes: list[tuple[Slot, range]] = []
        for slot in flat.slots:
            boxes = self._boxes_of(slot, rank, world_size, saved_world_size)
            self._value_boxes.append((slot, range(len(flat.boxes), len(flat.boxes) + len(boxes))))
            flat.boxes += boxes
        self._first_value = len(self._arrays)
        # How large a value is comes with the plan.
        self._arrays += [np.empty((), "V0")] * (len(flat.boxes) - self._first_value)
        self._layout, self._box_of_row = layout_of(flat.boxes, rank)
        self.layout = pack_layout(self._layout)

    def begin(self, plan: Plan, window: SharedMemory) -> None:
        pieces = unpack_table(Pieces, plan.pieces)
        boxes = np.array(self._box_of_row, np.int64)[pieces.box]
        for piece in np.flatnonzero(boxes >= self._first_value):
            self._arrays[boxes[piece]] = np.empty((), f"V{pieces.itemsize[piece]}")
        arrays = [self._arrays[box] for box in self._box_of_row]
        wanted = self._layout.boxes.widened(max(self._layout.boxes.dimensions, pieces.counts.shape[1]))
        pointers, strides = locate(arrays, wanted.dimensions)
        axes = slice(pieces.counts.shape[1])
        extents, strides = (wanted.hi - wanted.lo)[pieces.box, axes], strides[pieces.box, axes]
        itemsizes = np.array([array.itemsize for array in arrays], np.int64)[pieces.box]
        if (
            (pieces.offset < 0).any()
            or (pieces.offset + pieces.counts > extents).any()
            or any(pieces.itemsize != itemsizes)
        ):
            raise ShardlineError("The agent's plan does not fit the arrays.")
        targets = pointers[pieces.box] + dot(pieces.offset, strides)
        self._copies = Copies.of(pieces.address, targets, pieces.itemsize, pieces.counts, pieces.strides, strides)
        self._finder = PieceFinder(pieces)
        self._window = window.mapped()

    def copy(self, fill: Fill) -> None:
        copies = self._copies[self._finder.within(fill.start, fill.stop)]
        copies.run_from(fill.start, fill.stop, self._window.pointer + fill.offset)

    def finish(self) -> None:
        for slot, boxes in self._value_boxes:
            values = [unpack_value(self._arrays[box].tobytes()) for box in boxes if self._arrays[box].itemsize]
            if slot.kind == PER_RANK:
                slot.value.value = slot.value.merge(values) if self._is_resized else _settle(slot.value.value, *values)
            elif values:  # none for an empty list that stood for no boxes of a tensor
                slot.parent[slot.key] = values[0]

    def _boxes_of(self, slot: Slot, rank: int, world_size: int, saved_world_size: int) -> list[Box]:
        if slot.kind != PER_RANK:
            if not isinstance(slot.parent, MutableMapping | MutableSequence):
                raise InvalidInputError(f"{slot.name!r} is in a read-only container, and cannot be set.")
            return [Box(slot.name, slot.kind, (), (), (), 0)]
        if self._is_resized and slot.value.merge is None:
            raise InvalidInputError(
                f"{slot.name!r} is a PerRank value of {saved_world_size} ranks, and the world size is now "
                f"{world_size}. Leave it out, or give PerRank a `merge` that turns all saved values into this rank's."
            )
        ranks = range(saved_world_size) if self._is_resized else [rank]
        return [Box(slot.name, PER_RANK, (saved_world_size,), (each,), (1,), 0) for each in ranks]


def _settle(old: Any, new: Any) -> Any:
    """Fill an array in place, as everywhere else in the state."""
    are_arrays = isinstance(old, np.ndarray) and isinstance(new, np.ndarray)
    if are_arrays and old.flags.writeable and (old.shape, old.dtype) == (new.shape, new.dtype):
        old[...] = new
        return old
    return new
