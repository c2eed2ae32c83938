"""Notices entries of a state that share memory now, but were saved with different values.

A program may begin with `best = weights`, and make a real copy only later. A restore fills arrays and dicts in place,
so it would write both the best weights and the latest ones into one array, and keep whichever came last. The same goes
for views such as `a` and `a.T`, and for the rows of an expanded array.
"""

import math
import zlib
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator
from itertools import combinations, compress
from types import SimpleNamespace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardline.errors import InvalidInputError
from shardline.plan.boxes import c_strides, distinct, padded, starts_of
from shardline.worker.devices import DeviceArray, Index, Read, Transfer, Typed
from shardline.worker.state import Array, FlatState, pointer_of

_PAIRED_MAX = 64
"""Of more arrays than this whose bytes lie among each other, all are checked, since it takes long to try each pair."""
_OVERLAP_WORK_MAX = 10_000


class Span(NamedTuple):
    """Where an array's items are. All lie in the bytes [start, stop) of `memory`, which is None for the host's."""

    memory: Hashable
    start: int
    stop: int
    first_item: int
    shape: tuple[int, ...]
    strides: tuple[int, ...]
    itemsize: int

    @classmethod
    def of(cls, array: Array | DeviceArray) -> "Span":
        return cls.at(*_location(array), array.shape, array.itemsize)

    @classmethod
    def at(
        cls, memory: Hashable, first: int, strides: tuple[int, ...], shape: tuple[int, ...], itemsize: int
    ) -> "Span":
        reaches = [stride * (length - 1) for stride, length in zip(strides, shape, strict=True)]
        start = first + sum(reach for reach in reaches if reach < 0)
        stop = start + sum(map(abs, reaches)) + itemsize
        return cls(memory, start, stop, first, shape, strides, itemsize)

    def may_overlap_itself(self) -> bool:
        covered = self.itemsize
        for stride, length in sorted(zip(map(abs, self.strides), self.shape, strict=True)):
            if length > 1 and stride < covered:
                return True
            covered += stride * (length - 1)
        return False

    def may_overlap(self, other: "Span") -> bool:
        """Both are in one memory. Two columns of a matrix do not overlap, though their ranges of bytes do."""
        return bool(np.may_share_memory(self._unreadable(), other._unreadable(), _OVERLAP_WORK_MAX))  # type: ignore[arg-type]

    def _unreadable(self) -> Array:
        """An array with this geometry, and no memory behind it. NumPy would take the address 0 for none."""
        interface = {"version": 3, "typestr": f"|V{self.itemsize}", "shape": self.shape, "strides": self.strides}
        return np.asarray(SimpleNamespace(__array_interface__=interface | {"data": (self.first_item + 1, True)}))


class _Checked(DeviceArray):
    """Stands for an array that shares memory. It keeps a checksum of each part that is written, and no copy."""

    def __init__(self, name: str, dtype: str, array: Array | DeviceArray, span: Span) -> None:
        self.dtype, self.shape, self.itemsize = dtype, array.shape, array.itemsize
        self.name, self.span = name, span
        self._array = np.asarray(array)[..., None].view(np.uint8) if isinstance(array, np.ndarray) else array
        self._written: list[tuple[Index, tuple[int, ...], int]] = []

    def write(self, part: Index, host: NDArray[np.uint8]) -> None:
        self._written.append((part, host.shape, _checksum(host)))
        if isinstance(self._array, np.ndarray):
            self._array[part] = host
            return
        # Libraries refuse to write one place twice in a call, so an expanded axis gets only its first row.
        rows = tuple(slice(None if stride else 1) for stride in self.span.strides)
        self._array.write(tuple(map(_first_of, part, rows)) + part[len(rows) :], host[rows])

    def is_as_written(self) -> bool:
        return all(_checksum(self._read(part, shape)) == checksum for part, shape, checksum in self._written)

    def _read(self, part: Index, shape: tuple[int, ...]) -> NDArray[np.uint8]:
        if isinstance(array := self._array, np.ndarray):
            return array[part]
        host = np.empty(shape, np.uint8)
        array.plan_reads([array])([Transfer(array, part, array.target_for(host), host.size)], math.inf)
        return host

    def identity(self) -> Hashable:
        return self.span

    @staticmethod
    def plan_reads(arrays: Iterable[DeviceArray]) -> Read:
        raise NotImplementedError("It is never saved.")

    @staticmethod
    def target_for(host: NDArray[np.uint8]) -> Any:
        raise NotImplementedError("It is never saved.")


class Aliases:
    """Make it before the state is filled. In `flat`, it puts a stand-in for each array that shares memory."""

    def __init__(self, flat: FlatState) -> None:
        spans = {number: Span.of(flat.arrays[number]) for number in _suspects(flat.arrays)}
        self._checked: list[_Checked] = []
        for number in sorted(sharing_memory(spans)):
            box = flat.boxes[number]
            flat.arrays[number] = checked = _Checked(box.name, box.dtype, flat.arrays[number], spans[number])
            self._checked.append(checked)

    def refuse_different(self) -> None:
        """Call this when the arrays are filled. Each must still hold all that was written to it."""
        for lost in self._checked:
            if lost.is_as_written():
                continue
            others = (each for each in self._checked if each.name != lost.name and each.span.memory == lost.span.memory)
            other = next((each for each in others if lost.span.may_overlap(each.span)), None)
            if other and not lost.span.may_overlap_itself():
                raise one_object_error(lost.name, other.name)
            raise InvalidInputError(
                f"Several items of {lost.name!r} share memory in this state, as in an expanded array, but were saved "
                "with different values. Give it memory of its own, as a copy has, before the restore."
            )


class Filled:
    """The memory that a restore has filled. An array within a plain value may be filled in place only outside it."""

    def __init__(self, arrays: Iterable[Array | Typed | DeviceArray], spans: Iterable[Span] = ()) -> None:
        """`arrays` is read only if it is needed. `spans` adds the memory of other arrays."""
        self._unread = iter(arrays)
        self._spans: defaultdict[Hashable, list[Span]] = defaultdict(list)
        self._bounds: dict[Hashable, NDArray[np.int64]] = {}
        for span in spans:
            self._spans[span.memory].append(span)

    def claim(self, array: Array | Typed | DeviceArray) -> bool:
        """Return whether the array has its memory to itself. If so, that counts as filled from now on."""
        if not _has_bytes(array := _untyped(array)):
            return True
        if self.overlaps(span := Span.of(array)) or span.may_overlap_itself():
            return False
        self._spans[span.memory].append(span)
        self._bounds[span.memory] = np.concatenate([self._bounds[span.memory], [(span.start, span.stop)]])
        return True

    def overlaps(self, span: Span) -> bool:
        for other in spans_of(self._unread):
            self._spans[other.memory].append(other)
        spans = self._spans[span.memory]
        if span.memory not in self._bounds:
            self._bounds[span.memory] = np.array([(each.start, each.stop) for each in spans], np.int64).reshape(-1, 2)
        bounds = self._bounds[span.memory]
        near = np.flatnonzero((bounds[:, 0] < span.stop) & (span.start < bounds[:, 1]))
        return any(span.may_overlap(spans[number]) for number in near)


def spans_of(arrays: Iterable[Array | Typed | DeviceArray]) -> list[Span]:
    return [Span.of(each) for each in map(_untyped, arrays) if _has_bytes(each)]


def one_object_error(first: str, other: str) -> InvalidInputError:
    first, other = sorted((first, other))
    return InvalidInputError(
        f"{first!r} and {other!r} are one object in this state, or share memory, but were saved with different values. "
        "Give each its own, as `copy.deepcopy` does, before the restore."
    )


def sharing_memory(spans: dict[int, Span]) -> set[int]:
    """Return the numbers of those that may overlap themselves or another."""
    found = {number for number, span in spans.items() if span.may_overlap_itself()}
    for numbers in _clusters(spans):
        if len(numbers) > _PAIRED_MAX:
            found.update(numbers)
            continue
        for left, right in combinations(numbers, 2):
            if spans[left].may_overlap(spans[right]):
                found |= {left, right}
    return found


def _suspects(arrays: list[Array | DeviceArray]) -> list[int]:
    """Rule out all at once those whose range of bytes meets no other, and has room for each of their items."""
    numbers = [number for number, array in enumerate(arrays) if _has_bytes(array)]
    if not (held := [arrays[number] for number in numbers]):
        return []
    memories, firsts, all_strides = zip(*map(_location, held), strict=True)
    shapes, itemsizes = [each.shape for each in held], np.array([each.itemsize for each in held], np.int64)
    dimensions = max(1, *map(len, shapes))
    lengths, strides = padded(shapes, dimensions, 1), padded(all_strides, dimensions, 0)
    reaches = strides * (lengths - 1)
    start = np.array(firsts, np.int64) + np.minimum(reaches, 0).sum(axis=1)
    stop = start + abs(reaches).sum(axis=1) + itemsizes
    is_suspect = ((strides != c_strides(lengths, itemsizes)) & (lengths > 1)).any(axis=1)
    # Each memory's ranges come after those of the one before, so that one pass serves for all.
    memory, size = distinct(memories)[1], np.zeros(len(held), np.int64)
    np.minimum.at(lowest := np.full(len(held), start.max()), memory, start)
    np.maximum.at(size, memory, stop - lowest[memory])
    start, stop = (each + (starts_of(size) - lowest)[memory] for each in (start, stop))
    order = np.argsort(start)
    meets_earlier = start[order[1:]] < np.maximum.accumulate(stop[order])[:-1]
    is_suspect[order[1:][meets_earlier]] = is_suspect[order[:-1][meets_earlier]] = True
    return list(compress(numbers, is_suspect))


def _location(array: Array | DeviceArray) -> tuple[Hashable, int, tuple[int, ...]]:
    return (None, pointer_of(array), array.strides) if isinstance(array, np.ndarray) else array.location()


def _clusters(spans: dict[int, Span]) -> Iterator[list[int]]:
    """Group the numbers so that the ranges of bytes of two groups never meet."""
    by_memory = defaultdict(list)
    for number in sorted(spans, key=lambda number: spans[number].start):
        by_memory[spans[number].memory].append(number)
    for first, *others in by_memory.values():
        cluster, stop = [first], spans[first].stop
        for number in others:
            if spans[number].start >= stop:
                yield cluster
                cluster = []
            cluster.append(number)
            stop = max(stop, spans[number].stop)
        yield cluster


def _first_of(part: Any, rows: slice) -> Any:
    return part if rows.stop is None else slice(part.start or 0, (part.start or 0) + 1)


def _checksum(host: NDArray[np.uint8]) -> int:
    return zlib.crc32(np.ascontiguousarray(host).data)


def _has_bytes(array: Array | DeviceArray) -> bool:
    return bool(array.itemsize) and all(array.shape)


def _untyped(array: Array | Typed | DeviceArray) -> Array | DeviceArray:
    return array.array if isinstance(array, Typed) else array
