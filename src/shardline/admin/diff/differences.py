"""Compares two checkpoints entry by entry. While one batch of each is read, the two before it are compared."""

import hashlib
import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from shardline.admin.diff.arithmetic import Bytes, Distance, ItemType, distance, item_type
from shardline.admin.report.contents import read_listing
from shardline.admin.report.items import chunks_of, read_chunks
from shardline.admin.report.values import Brief, brief_of_trees
from shardline.admin.transfer.exporting import Exporter, Progress, Slab, cut_into_slabs
from shardline.admin.transfer.streaming import Buffer
from shardline.format.figures import FLOAT_MAX
from shardline.format.records import SaveId
from shardline.format.values import pack_value, tree_in
from shardline.limits import KIB, MIB
from shardline.plan.batches import batched_by_size
from shardline.plan.boxes import PER_RANK, Tensor
from shardline.rpc.client import LeaderClient
from shardline.state.names import is_outline

BATCH_BYTES = 128 * MIB
_SLAB_BYTES = 16 * MIB
"""About what a thread compares at a time."""
_THREADS = 4
_SMALL_BYTES = 64 * KIB
"""Threads that compare less than this at a time would mostly hand each other the GIL."""
_KINDS = ("not_finite", "numbers", "bytes", "type", "removed", "added", "value")


class Difference(msgspec.Struct, omit_defaults=True):
    name: str
    kind: Literal["not_finite", "numbers", "bytes", "type", "removed", "added", "value"]
    first: Brief | msgspec.UnsetType = msgspec.UNSET
    second: Brief | msgspec.UnsetType = msgspec.UNSET
    """The two plain values, or the dtypes and shapes."""
    items: int | None = None
    changed: int | None = None
    not_finite: int | None = None
    """The changed items that are NaN or infinite in either step. The figures below leave them out."""
    largest: float | None = None
    norm: float | None = None
    """That of the change."""
    relative: float | None = None
    """`norm` over the norm of the first tensor. It is 1 if that had only zeros."""


class Value(NamedTuple):
    digest: bytes
    brief: Brief


class Side(NamedTuple):
    """One of the two checkpoints."""

    exporter: Exporter
    entries: dict[str, Tensor]
    values: dict[str, Value]
    itemsizes: dict[str, int]
    """By the names of the dtypes that NumPy does not know."""

    def type_of(self, tensor: Tensor) -> ItemType:
        known = item_type(tensor.dtype)
        return known if known.size else known._replace(size=self.itemsizes.get(tensor.dtype, 0))


class _Pair(NamedTuple):
    first: Slab
    second: Slab
    types: tuple[ItemType, ItemType]

    @property
    def size(self) -> int:
        return max(self.first.size, self.second.size)


async def read_side(leader: LeaderClient, run: str, exporter: Exporter, is_wanted: Callable[[str], bool]) -> Side:
    """Of each plain value, only a digest and a line are kept."""
    entries = {each.name: each for each in exporter.tensors if is_wanted(each.name) and not is_outline(each.name)}
    side, save = Side(exporter, entries, {}, {}), SaveId(run, exporter.serial)
    header, saved = await read_listing(leader, save)
    unusual = {name for name, each in entries.items() if not (each.is_array and item_type(each.dtype).size)}
    wanted = np.flatnonzero([each.name in unusual for each in saved.tensors])
    parts = defaultdict[int, dict[int, Value]](dict)
    async for chunks in chunks_of(leader, save, header, saved, wanted):
        tensors, sizes = [saved.tensors[each] for each in chunks.tensor.tolist()], chunks.itemsize.tolist()
        side.itemsizes.update((each.dtype, size) for each, size in zip(tensors, sizes, strict=True) if each.is_array)
        rows = (row for row, each in enumerate(tensors) if not each.is_array)
        for batch in batched_by_size(rows, sizes.__getitem__, _SLAB_BYTES):
            for row, data in zip(batch, await read_chunks(leader, save, chunks[np.array(batch)]), strict=True):
                parts[int(chunks.tensor[row])][int(chunks.lo[row, 0])] = _value_of([data])
    for number, by_rank in parts.items():
        tensor = saved.tensors[number]
        side.values[tensor.name] = _of_ranks(by_rank) if tensor.dtype == PER_RANK else by_rank[0]
    return side


def compare(first: Side, second: Side, progress: Progress) -> list[Difference]:
    """NaNs and infinities come first, and then the largest changes against the size of their tensors."""
    found, pairs = list[Difference](), list[_Pair]()
    for name in sorted(first.entries.keys() | second.entries.keys()):
        ours, theirs = first.entries.get(name), second.entries.get(name)
        if not (ours and theirs):
            found.append(Difference(name, "removed" if ours else "added", _told(first, ours), _told(second, theirs)))
        elif not (ours.is_array or theirs.is_array):
            before, after = _own_value(first, name), _own_value(second, name)
            if before.digest != after.digest or ours.dtype != theirs.dtype:
                found.append(Difference(name, "value", before.brief, after.brief))
        elif ours.is_array and theirs.is_array and (slabs := list(_pairs(first, second, ours, theirs))):
            pairs += slabs
        elif ours != theirs:
            found.append(Difference(name, "type", _told(first, ours), _told(second, theirs)))
    for name, apart in _distances(first.exporter, second.exporter, pairs, progress).items():
        ours, theirs = first.entries[name], second.entries[name]
        if apart.changed or ours != theirs:
            found.append(_of_arrays(ours, theirs, apart, is_numeric=bool(first.type_of(ours).numbers)))
    return sorted(found, key=lambda each: (_KINDS.index(each.kind), -(each.relative or 0), -(each.norm or 0)))


def _value_of(packed: Sequence[bytes]) -> Value:
    """The digest leaves the padding out, which depends on earlier saves."""
    trees = [tree_in(each) for each in packed]
    return Value(hashlib.sha256(msgspec.msgpack.encode(trees)).digest(), brief_of_trees(trees, len(trees) > 1))


def _of_ranks(by_rank: Mapping[int, Value]) -> Value:
    ranks = sorted(by_rank)
    digest = hashlib.sha256(b"".join(b"%d %b" % (rank, by_rank[rank].digest) for rank in ranks)).digest()
    return Value(digest, brief_of_trees([["list", *(by_rank[rank].brief for rank in ranks)]], is_list=False))


def _own_value(side: Side, name: str) -> Value:
    """Under PyTorch the ranks' copies may differ, and the entry itself is only the lowest rank's."""
    if side.exporter.differed([name]):
        return _value_of(list(map(pack_value, side.exporter.copies(name))))
    return side.values[name]


def _told(side: Side, tensor: Tensor | None) -> Brief | msgspec.UnsetType:
    if tensor is None:
        return msgspec.UNSET
    return tensor.describe() if tensor.is_array else _own_value(side, tensor.name).brief


def _pairs(first: Side, second: Side, ours: Tensor, theirs: Tensor) -> Iterator[_Pair]:
    types = first.type_of(ours), second.type_of(theirs)
    is_comparable = ours.dtype == theirs.dtype or all(each.numbers for each in types)
    if is_comparable and ours.shape == theirs.shape and 0 not in ours.shape and types[0].size:
        size = max(types[0].size, types[1].size)
        for _, offset, shape, _ in cut_into_slabs(ours, size, max(_SLAB_BYTES, size)):
            yield _Pair(Slab(ours, offset, shape, types[0].size), Slab(theirs, offset, shape, types[1].size), types)


def _distances(first: Exporter, second: Exporter, pairs: list[_Pair], progress: Progress) -> dict[str, Distance]:
    totals, done = defaultdict[str, Distance](Distance), 0
    total = sum(each.first.size + each.second.size for each in pairs)
    buffers = deque((Buffer(BATCH_BYTES), Buffer(BATCH_BYTES)) for _ in range(2))
    comparing: list[Future[list[tuple[str, Distance]]]] = []

    def collect() -> None:
        for name, apart in (found for each in comparing for found in each.result()):
            totals[name].add(apart)

    with ThreadPoolExecutor(1) as reader, ThreadPoolExecutor(_THREADS) as comparers:
        for batch in batched_by_size(pairs, lambda each: each.size, BATCH_BYTES):
            buffers.rotate()
            theirs = reader.submit(_read, second, [each.second for each in batch], buffers[0][1])
            ours = _read(first, [each.first for each in batch], buffers[0][0])
            rows = list(zip(batch, ours, theirs.result(), strict=True))
            collect()
            shares = batched_by_size(
                (row for row in rows if row[0].size >= _SMALL_BYTES), lambda row: row[0].size, _SLAB_BYTES
            )
            comparing = [comparers.submit(_compare_slabs, each) for each in shares]
            for name, apart in _compare_slabs([row for row in rows if row[0].size < _SMALL_BYTES]):
                totals[name].add(apart)
            progress(done := done + sum(each.first.size + each.second.size for each in batch), total)
        collect()
    return totals


def _read(exporter: Exporter, slabs: list[Slab], buffer: Buffer) -> Sequence[Bytes]:
    _, padded = buffer.cut([slab.size + -slab.size % 16 for slab in slabs])  # That keeps every item aligned.
    return exporter.read(slabs, [each[: slab.size] for each, slab in zip(padded, slabs, strict=True)])


def _compare_slabs(rows: list[tuple[_Pair, Bytes, Bytes]]) -> list[tuple[str, Distance]]:
    return [(pair.first.tensor.name, distance(ours, theirs, *pair.types)) for pair, ours, theirs in rows]


def _of_arrays(ours: Tensor, theirs: Tensor, apart: Distance, is_numeric: bool) -> Difference:
    found = Difference(ours.name, "bytes", ours.describe(), theirs.describe(), math.prod(ours.shape), apart.changed)
    if is_numeric:
        found.kind = "not_finite" if apart.not_finite else "numbers" if apart.changed else "type"
        found.not_finite, found.largest = apart.not_finite, min(apart.largest, FLOAT_MAX)
        found.norm = min(apart.norm, FLOAT_MAX)
        found.relative = min(found.norm / (apart.first_norm or found.norm or 1), FLOAT_MAX)
    return found
