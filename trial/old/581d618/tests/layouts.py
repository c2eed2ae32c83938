"""Random tensors, and random ways for workers to hold them."""

from dataclasses import dataclass
from typing import Any

import ml_dtypes
import numpy as np
from hypothesis import strategies as st
from numpy.typing import NDArray

from shardline import Shard

Array = NDArray[Any]
Region = tuple[slice, ...]

DTYPES = ["u1", "<i2", ">f4", "f8", "c16", "S3", "i1,<f4", ml_dtypes.bfloat16, ml_dtypes.float8_e4m3fn]


@dataclass
class Case:
    tensors: dict[str, Array]
    writers: list[dict[str, list[Shard]]]
    readers: list[dict[str, list[Shard]]]

    def assert_readers_are_filled(self) -> None:
        for state in self.readers:
            for name, shards in state.items():
                for shard in shards:
                    region = tuple(
                        slice(at, at + size) for at, size in zip(shard.offset, shard.data.shape, strict=True)
                    )
                    assert shard.data.tobytes() == _part(self.tensors[name], region).tobytes(), (name, region)


@st.composite
def cases(draw: st.DrawFn, ranks_max: int = 6) -> Case:
    rng = np.random.default_rng(draw(st.integers(0, 1 << 32)))
    writers, readers = draw(st.integers(1, ranks_max)), draw(st.integers(1, ranks_max))
    case = Case({}, [{} for _ in range(writers)], [{} for _ in range(readers)])
    for number in range(draw(st.integers(1, 4))):
        name, dtype = f"t{number}", np.dtype(draw(st.sampled_from(DTYPES)))
        shape = draw(st.lists(st.integers(0, 7), max_size=5))
        is_large = draw(st.booleans())  # enough to span blocks, and at times to be cut among replicas
        if shape and is_large:
            items = draw(st.sampled_from([100_000, 3_000_000])) // dtype.itemsize
            shape[rng.integers(len(shape))] *= max(1, items // max(1, int(np.prod(shape))))
        whole = np.frombuffer(rng.bytes(int(np.prod(shape)) * dtype.itemsize), dtype).reshape(shape)
        case.tensors[name] = whole
        for region in tiling(rng, _all_of(whole), draw(st.integers(0, 5))):
            holders = rng.permutation(writers)[: rng.integers(1, writers + 1)]
            is_declared = rng.random() < 0.7
            for replica, rank in enumerate(holders):
                copies = (replica, len(holders)) if is_declared else (0, 1)
                case.writers[rank].setdefault(name, []).append(_shard(rng, whole, region, whole, *copies))
        junk = np.frombuffer(rng.bytes(whole.nbytes), dtype).reshape(shape)
        for region in tiling(rng, _all_of(whole), draw(st.integers(0, 4))):
            for rank in rng.permutation(readers)[: rng.integers(0, 3)]:
                case.readers[rank].setdefault(name, []).append(_shard(rng, whole, region, junk))
    return case


def tiling(rng: np.random.Generator, region: Region, depth: int) -> list[Region]:
    """Cuts fall anywhere, the edges included, so boxes are uneven and some are empty."""
    if depth == 0 or not region:
        return [region]
    if len(region) >= 2 and rng.random() < 0.3:
        parts = _pinwheel(rng, region)
    else:
        axis = int(rng.integers(len(region)))
        cut = int(rng.integers(region[axis].start, region[axis].stop + 1))
        parts = [
            _with(region, {axis: side}) for side in (slice(region[axis].start, cut), slice(cut, region[axis].stop))
        ]
    return [box for part in parts for box in tiling(rng, part, depth - 1 - (len(parts) > 2 and depth > 1))]


def _pinwheel(rng: np.random.Generator, region: Region) -> list[Region]:
    """Five boxes that no straight cut separates."""
    x, y = map(int, rng.permutation(len(region))[:2])
    xs, ys = (
        [side.start, *sorted(map(int, rng.integers(side.start, side.stop + 1, 2))), side.stop]
        for side in (region[x], region[y])
    )
    corners = [(0, 2, 0, 1), (2, 3, 0, 2), (1, 3, 2, 3), (0, 1, 1, 3), (1, 2, 1, 2)]
    return [_with(region, {x: slice(xs[a], xs[b]), y: slice(ys[c], ys[d])}) for a, b, c, d in corners]


def _with(region: Region, sides: dict[int, slice]) -> Region:
    return tuple(sides.get(axis, side) for axis, side in enumerate(region))


def _part(array: Array, region: Region) -> Array:
    """A view, even of a 0-d array."""
    return array[region] if region else array


def _all_of(whole: Array) -> Region:
    return tuple(slice(0, size) for size in whole.shape)


def _shard(rng: np.random.Generator, whole: Array, region: Region, content: Array, *copies: int) -> Shard:
    """In memory that may be transposed, reversed or full of gaps."""
    source = _part(content, region)
    order, steps = rng.permutation(whole.ndim), rng.choice([1, 1, 1, -1, 2], whole.ndim)
    if rng.random() < 0.4:
        order, steps = np.sort(order), np.ones_like(steps)
    memory = np.zeros([source.shape[axis] * abs(step) for axis, step in zip(order, steps, strict=True)], whole.dtype)
    data = _part(memory, tuple(slice(None, None, int(step)) for step in steps)).transpose(np.argsort(order))
    data[...] = source
    return Shard(data, whole.shape, [side.start for side in region], *copies)
