"""The local copy: the only part of a save that training waits for."""

import mmap
from typing import NamedTuple

import numpy as np

from shardline.errors import InvalidInputError
from shardline.format.tables import pack_layout
from shardline.format.values import pack_value
from shardline.native.copy import Copies
from shardline.plan.boxes import PER_RANK, c_strides, dot
from shardline.plan.layout import arena_offsets, owned_parts, sizes_of
from shardline.wire.local import SharedMemory
from shardline.worker.memory import allocate_arena
from shardline.worker.state import Array, Box, Flat, State, layout_of, locate


class Copied(NamedTuple):
    arena: SharedMemory
    layout: bytes
    samples: bytes


class _Recipe:
    """What to copy where. Working it out costs more than small copies do, so it is kept while the boxes are."""

    def __init__(self, boxes: list[Box], rank: int) -> None:
        self.boxes = boxes
        layout, self.rows = layout_of(boxes, rank)
        self.packed_layout = pack_layout(layout)
        self.held, self.owned = layout.boxes, owned_parts(layout)
        sizes = sizes_of(self.owned)
        self.offsets, self.size = arena_offsets(sizes)
        self.is_owned = sizes > 0

    def copies(self, arrays: list[Array], arena: int) -> tuple[Copies, Copies]:
        """Return the copies of the owned parts into the arena, and the whole boxes for sampling."""
        held, owned, mine = self.held, self.owned, self.is_owned
        pointers, strides = locate([arrays[row] for row in self.rows], held.dimensions)
        counts = owned.hi - owned.lo
        sources = pointers + dot(owned.lo - held.lo, strides)
        parts = sources, arena + self.offsets, owned.itemsize, counts, strides, c_strides(counts, owned.itemsize)
        whole = Copies.of(pointers, pointers, held.itemsize, held.hi - held.lo, strides, strides)
        return Copies.of(*(column[mine] for column in parts)), whole


class Stager:
    def __init__(self, rank: int, world_size: int) -> None:
        self._rank = rank
        self._world_size = world_size
        self._recipe: _Recipe | None = None
        self._arena: SharedMemory | None = None
        self._is_touched = False

    def prepare(self, state: State) -> None:
        _, _, arena = self._get_ready(state)
        if not self._is_touched:  # the first write to a page costs many times the copy
            np.frombuffer(arena.view, np.uint8)[:: mmap.PAGESIZE] = 0
            self._is_touched = True

    def stage(self, state: State, deadline: float) -> Copied | None:
        """Return None if the copy was not done by the deadline."""
        flat, recipe, arena = self._get_ready(state)
        parts, whole = recipe.copies(flat.arrays, arena.pointer)
        samples = whole.sample()
        if not parts.run(deadline):
            return None
        self._is_touched = True
        return Copied(arena, recipe.packed_layout, samples.tobytes())

    def release(self) -> None:
        self._arena = None

    def _get_ready(self, state: State) -> tuple[Flat, _Recipe, SharedMemory]:
        flat = self._flatten(state)
        if self._recipe is None or self._recipe.boxes != flat.boxes:
            self._recipe = _Recipe(flat.boxes, self._rank)
        if self._arena is None or len(self._arena.view) < self._recipe.size:
            self.release()
            # The spare pages let plain values grow, and take no memory until they do.
            self._arena = allocate_arena(self._recipe.size + 64 * mmap.PAGESIZE, self._rank)
            self._is_touched = False
        return flat, self._recipe, self._arena

    def _flatten(self, state: State) -> Flat:
        flat = Flat(state)
        for slot in flat.slots:
            is_per_rank = slot.kind == PER_RANK
            try:
                data = pack_value(slot.value.value if is_per_rank else slot.value)
            except (TypeError, ValueError, RecursionError) as error:
                raise InvalidInputError(f"{slot.name!r} cannot be saved, since nothing is pickled: {error}.") from None
            whole, offset, shape = ((self._world_size,), (self._rank,), (1,)) if is_per_rank else ((), (), ())
            flat.boxes.append(Box(slot.name, slot.kind, whole, offset, shape, len(data)))
            flat.arrays.append(np.frombuffer(data, f"V{len(data)}").reshape(shape))
        return flat
