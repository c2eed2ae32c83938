"""Streams tensors into files. While one batch is read, the one before it is converted, and a third is written."""

import math
import os
import threading
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardline.admin.transfer.exporting import Exporter, Slab, cut_into_slabs
from shardline.errors import InvalidInputError
from shardline.limits import MIB
from shardline.native import direct_io
from shardline.native.rounding import round_to_bfloat16
from shardline.plan.batches import batched_by_size
from shardline.plan.boxes import Tensor
from shardline.worker.restore.fitting import numpy_dtype

BATCH_BYTES = 256 * MIB
_BATCHES_AT_ONCE = 3
_loading_dtypes = threading.Lock()
"""While ml_dtypes loads, NumPy knows the name of bfloat16 before it can convert it."""

Bytes = NDArray[np.uint8]


class Change(NamedTuple):
    """How a tensor in a file differs from the saved one."""

    dtype: str = ""
    head_rows: int = 0
    """Within each run of this many rows, the even ones go first."""


class Item(NamedTuple):
    saved_itemsize: int
    itemsize: int
    change: Change


class Stream(NamedTuple):
    """The contents of one file."""

    path: Path
    header: bytes
    items: Mapping[Tensor, Item]


class Buffer:
    """It is used again for later batches, since fresh pages cost more than the copy into them."""

    def __init__(self, usual_bytes: int) -> None:
        self._memory, self._usual_bytes = np.empty(0, np.uint8), usual_bytes

    def cut(self, sizes: Sequence[int], position: int = 0) -> tuple[Bytes, list[Bytes]]:
        """Return memory that lies in its pages as a file's does from `position` on, whole and in these parts."""
        if len(self._memory) < (size := sum(sizes)) + direct_io.PAGE_BYTES:
            self._memory = np.empty(max(size, self._usual_bytes) + direct_io.PAGE_BYTES, np.uint8)
        whole = self._memory[(position - self._memory.ctypes.data) % direct_io.PAGE_BYTES :][:size]
        return whole, np.split(whole, np.cumsum(sizes)[:-1])


def write_streams(exporter: Exporter, streams: Sequence[Stream]) -> None:
    """Return once the files are durable. One thread writes, since neighbouring batches share a page of their file."""
    plans = [list(_batches(each.items)) for each in streams]
    exporter.expect(slab for batches in plans for batch in batches for slab in batch)
    buffers, writes = (
        deque((Buffer(BATCH_BYTES), Buffer(BATCH_BYTES)) for _ in range(_BATCHES_AT_ONCE)),
        deque[Future[None]](),
    )
    with ThreadPoolExecutor(_BATCHES_AT_ONCE) as converters, ThreadPoolExecutor(1) as writer:
        for (path, header, items), batches in zip(streams, plans, strict=True):
            with path.open("xb") as file:
                position = file.write(header)
            for batch in batches:
                if len(writes) == _BATCHES_AT_ONCE:
                    writes.popleft().result()
                buffers.rotate()
                data, conversions = _read(exporter, batch, items, position, *buffers[0])
                converted = [converters.submit(_convert, *each) for each in conversions]
                writes.append(writer.submit(_write, path, data, position, converted, is_last=batch is batches[-1]))
                position += len(data)
        for write in writes:
            write.result()


def _batches(items: Mapping[Tensor, Item]) -> Iterator[list[Slab]]:
    slabs: list[Slab] = []
    for tensor, (saved_itemsize, itemsize, change) in items.items():
        most = BATCH_BYTES * saved_itemsize // max(saved_itemsize, itemsize)
        unit = change.head_rows * math.prod(tensor.shape[1:]) * saved_itemsize or saved_itemsize  # It is never cut.
        slabs += cut_into_slabs(tensor, saved_itemsize, max(most // unit, 1) * unit)
    return batched_by_size(slabs, lambda slab: max(slab.size, _size_in_file(slab, items)), BATCH_BYTES)


def _size_in_file(slab: Slab, items: Mapping[Tensor, Item]) -> int:
    return math.prod(slab.shape) * items[slab.tensor].itemsize


def _read(
    exporter: Exporter, batch: Sequence[Slab], items: Mapping[Tensor, Item], position: int, out: Buffer, aside: Buffer
) -> tuple[Bytes, list[tuple[Slab, Item, Bytes, Bytes]]]:
    """Return the batch's bytes in the file, and the calls to `_convert` that they still need."""
    are_changed = [any(items[slab.tensor].change) and slab.size > 0 for slab in batch]
    data, targets = out.cut([_size_in_file(slab, items) for slab in batch], position)
    sizes = [slab.size * is_changed for slab, is_changed in zip(batch, are_changed, strict=True)]
    _, padded = aside.cut([size + -size % 8 for size in sizes])  # That keeps every item aligned.
    sources = [each[:size] for each, size in zip(padded, sizes, strict=True)]
    rows = list(zip(batch, sources, targets, strict=True))
    exporter.read(batch, [source if len(source) else target for _, source, target in rows])
    return data, [(slab, items[slab.tensor], source, target) for slab, source, target in rows if len(source)]


def _convert(slab: Slab, item: Item, source: Bytes, target: Bytes) -> None:
    tensor, (dtype, head_rows) = slab.tensor, item.change
    saved: NDArray[Any] = source.view(f"u{item.saved_itemsize}")
    if head_rows:
        saved = saved.reshape(slab.shape[0] // head_rows, head_rows // 2, 2, -1).swapaxes(1, 2)
    out: NDArray[Any] = target.view(f"u{item.itemsize}").reshape(saved.shape)
    if (tensor.dtype, dtype) == ("float32", "bfloat16"):
        round_to_bfloat16(saved, out)
        return
    if dtype:
        with _loading_dtypes:
            saved, out = saved.view(numpy_dtype(tensor.dtype)), out.view(numpy_dtype(dtype))
    if (tensor.dtype, dtype) == ("bfloat16", "float16"):  # Only NumPy's own types report an overflow.
        saved = saved.astype(np.float32)
    try:
        with np.errstate(all="ignore", over="raise"):
            np.copyto(out, saved, casting="unsafe")
    except FloatingPointError:
        raise InvalidInputError(f"{tensor.name!r} has values too large for {dtype}. Choose another --dtype.") from None


def _write(path: Path, data: Bytes, position: int, conversions: Sequence[Future[None]], is_last: bool) -> None:
    for conversion in conversions:
        conversion.result()
    with path.open("r+b", buffering=0) as file:
        direct_io.write_all(file.fileno(), data.data, position, direct_io.PAGE_BYTES)
        if is_last:
            os.fsync(file.fileno())
