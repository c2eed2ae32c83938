"""Reads a whole checkpoint a batch at a time, under one pin."""

import contextlib
import math
import secrets
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import product
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardline.errors import NotFoundError
from shardline.limits import MIB
from shardline.plan.batches import batched_by_size
from shardline.plan.boxes import Tensor
from shardline.state.names import is_outline
from shardline.state.tree import Tree, is_hidden
from shardline.worker import Checkpointer, PerRank, Shard
from shardline.worker.devices import Typed
from shardline.worker.restore.pinned import Pinned

BATCH_BYTES = 128 * MIB

Progress = Callable[[int, int], object]
"""Is called with the bytes done and the total."""


class Slab(NamedTuple):
    """A box that is contiguous in its tensor."""

    tensor: Tensor
    offset: tuple[int, ...]
    shape: tuple[int, ...]
    itemsize: int

    @property
    def size(self) -> int:
        return math.prod(self.shape) * self.itemsize


def cut_into_slabs(tensor: Tensor, itemsize: int, most_bytes: int) -> Iterator[Slab]:
    """In C order."""
    shape = tensor.shape
    if math.prod(shape) * itemsize <= most_bytes:
        yield Slab(tensor, (0,) * len(shape), shape, itemsize)
        return
    axis = next(axis for axis in range(len(shape)) if math.prod(shape[axis + 1 :]) * itemsize <= most_bytes)
    inner = shape[axis + 1 :]
    step = most_bytes // (math.prod(inner) * itemsize)
    for *outer, first in product(*map(range, shape[:axis]), range(0, shape[axis], step)):
        offset, count = (*outer, first, *[0] * len(inner)), min(step, shape[axis] - first)
        yield Slab(tensor, offset, (*[1] * axis, count, *inner), itemsize)


class Exporter:
    def __init__(self, pinned: Pinned, progress: Progress) -> None:
        self.step, self.serial = pinned.step, pinned.serial
        self.tensors = [each for each in pinned.contents().under("") if not (each.is_array and is_outline(each.name))]
        """They lack the digests of DDP's buffers, for which a model would have no place."""
        self.hidden = [each for each in pinned.listed if is_hidden(each.name)]
        """The state's trees, and what an import has kept of its source."""
        self._pinned = pinned
        self._progress = progress
        self._done = self._total = 0

    def plan(self, itemsizes: Mapping[Tensor, int]) -> list[list[Slab]]:
        """Cut these tensors, in their order, into the batches to `read`."""
        slabs = [slab for tensor, size in itemsizes.items() for slab in cut_into_slabs(tensor, size, BATCH_BYTES)]
        self.expect(slabs)
        return list(batched_by_size(slabs, lambda slab: slab.size, BATCH_BYTES))

    def expect(self, slabs: Iterable[Slab]) -> None:
        """Count these in the total of the progress."""
        self._total += sum(slab.size for slab in slabs)

    def read(self, batch: Sequence[Slab], into: Sequence[NDArray[np.uint8]] = ()) -> Sequence[NDArray[np.uint8]]:
        buffers = self._fill(batch, into)
        self._done += sum(map(len, buffers))
        self._progress(self._done, self._total)
        return buffers

    def are_equal(self, first: Tensor, second: Tensor, itemsize: int) -> bool:
        """Compare the bytes of two tensors of one dtype and shape."""
        for slab in cut_into_slabs(first, itemsize, BATCH_BYTES // 2):
            ours, theirs = self._fill([slab, slab._replace(tensor=second)])
            if np.bitwise_xor(ours, theirs, out=ours).max(initial=0):
                return False
        return True

    def _fill(self, batch: Sequence[Slab], into: Sequence[NDArray[np.uint8]] = ()) -> Sequence[NDArray[np.uint8]]:
        buffers, state = into or [np.empty(slab.size, np.uint8) for slab in batch], defaultdict(list)
        for slab, buffer in zip(batch, buffers, strict=True):
            data = Typed(buffer.view(f"V{slab.itemsize}").reshape(slab.shape), slab.tensor.dtype)
            state[slab.tensor.name].append(Shard(data, slab.tensor.shape, slab.offset))
        self._pinned.fill(state)
        return buffers

    def stream(self, batches: Iterable[Sequence[Slab]]) -> Iterator[memoryview]:
        for batch in batches:
            yield from (each.data for each in self.read(batch))

    def tree(self) -> Tree:
        return Tree.joined(self._pinned.trees())

    def read_values(self, names: Sequence[str]) -> dict[str, Any]:
        self._pinned.fill(state := dict.fromkeys(names))
        return state

    def differed(self, names: Iterable[str]) -> list[str]:
        """Return those of these values that differed between ranks. `read_values` gives the lowest rank's."""
        return [name for name in names if self._pinned.has_own_copies and self._pinned.own_copies().versions(name)[1:]]

    def copies(self, name: str) -> list[Any]:
        """Return each rank's copy of a value that has `differed`."""
        return self._pinned.own_copies().copies(name)

    def read_per_rank(self, name: str) -> list[Any]:
        """Raise NotFoundError if some ranks saved none, since a position in the list would not be a rank."""
        self._pinned.fill({name: (values := PerRank(None, merge=list, always_merge=True))})
        if len(values.value) < self._pinned.world_size:
            raise NotFoundError(f"Not every rank saved {name!r}.")
        return list(values.value)


@contextlib.contextmanager
def exporting(
    store: str, run: str, step: int | None, timeout: float, progress: Progress = lambda *_: None
) -> Iterator[Exporter]:
    alone: dict[str, Any] = {"rank": 0, "world_size": 1, "launch": secrets.token_hex(8)}
    with (
        Checkpointer(store, run, read_only=True, may_differ=["*"], timeout=timeout, **alone) as reader,
        reader.pin(step) as pinned,
    ):
        if pinned is None:
            raise NotFoundError(f"Run {run!r} has no checkpoint. `shardline ls` lists those that have.")
        yield Exporter(pinned, progress)
