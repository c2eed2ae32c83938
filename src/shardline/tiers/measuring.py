"""Takes the figures of a host's part while a writer encodes it, so that its bytes are read from memory only once."""

import ctypes
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import NamedTuple, Self

import numpy as np

from shardline.format.figures import FLOAT_MAX, pack_figures
from shardline.format.parsing import require
from shardline.format.segments import Scattered, slice_spans
from shardline.native.measure import FORMAT_NUMBERS, FOUND, ITEM_BYTES, Meter
from shardline.plan.boxes import Ints, Table, Tensor, run_starts, starts_of
from shardline.tiers.interface import Source

_NO_FORMAT = -1


@dataclass(frozen=True)
class Runs(Table):
    """A part's bytes from first to last, as runs of one tensor's items."""

    tensor: Ints
    """Its place among the part's tensors in order of name. The leader knows which those are, so no name is sent."""
    format: Ints
    size: Ints

    @classmethod
    def of(cls, tensors: Sequence[Tensor], numbers: Ints, sizes: Ints, itemsizes: Ints) -> Self:
        """The last three have a row for each of the part's boxes."""
        numbers, itemsizes, sizes = (each[sizes > 0] for each in (numbers, itemsizes, sizes))
        firsts = np.flatnonzero(run_starts(numbers))
        listed = [tensors[number] for number in numbers[firsts].tolist()]
        places = {name: place for place, name in enumerate(sorted({each.name for each in listed}))}
        formats = np.array([FORMAT_NUMBERS.get(each.dtype, _NO_FORMAT) for each in listed], np.int64)
        formats[ITEM_BYTES[formats] != itemsizes[firsts]] = _NO_FORMAT  # a program may give any bytes any dtype's name
        return cls(np.array([places[each.name] for each in listed], np.int64), formats, np.add.reduceat(sizes, firsts))


class _Section(NamedTuple):
    size: int
    rows: slice
    meter: Meter
    head: bytes
    tail: bytes
    """These two are its parts of the items that it shares with the sections before and after it."""


class Measuring:
    """One upload's figures. A section may be read many times, and counts as it was last encoded."""

    def __init__(self, runs: Runs) -> None:
        is_valid = (runs.format < len(ITEM_BYTES)) & (runs.tensor >= 0) & (runs.tensor < len(runs)) & (runs.size > 0)
        require(bool(is_valid.all()), "a run is out of range")
        self._count = int(runs.tensor.max(initial=-1)) + 1
        self._runs, self._starts = runs[runs.format >= 0], starts_of(runs.size)[runs.format >= 0]
        self._stops, self._itemsizes = self._starts + self._runs.size, ITEM_BYTES[self._runs.format]
        require(not (self._runs.size % self._itemsizes).any(), "a run ends within an item")
        self._tries: dict[int, list[_Section]] = {}

    def of(self, read: Source) -> Source:
        """Return the source to give to the writer."""

        async def read_with_meter(address: int, size: int) -> Scattered:
            data = await read(address, size)
            self._tries.setdefault(address, []).append(section := self._section(address, size, data))
            return data._replace(meter=section.meter)

        return read_with_meter

    def finish(self) -> bytes:
        """Return the packed figures of the part's tensors, once the writer has written all of it."""
        sections = [
            [each for each in tries if each.meter.position == each.size][-1] for _, tries in sorted(self._tries.items())
        ]
        pieces = [(each.rows, each.meter) for each in sections]
        for before, after in pairwise(sections):
            if item := before.tail + after.head:
                row = after.rows.start
                (meter := Meter(np.array([[0, len(item), self._runs.format[row]]]))).take(item)
                pieces.append((slice(row, row + 1), meter))
        total = np.zeros(self._count, FOUND)
        with np.errstate(over="ignore"):
            for rows, meter in pieces:
                for name, combine in zip(FOUND.names or (), (np.add, np.add, np.maximum, np.add), strict=True):
                    combine.at(total[name], self._runs.tensor[rows], meter.found[name])
        roots = (np.minimum(np.sqrt(total[name]), FLOAT_MAX).astype(np.float64) for name in ("largest", "sum"))
        return pack_figures(np.column_stack([total["nans"], total["infinities"], *roots]))

    def _section(self, address: int, size: int, data: Scattered) -> _Section:
        rows = slice(self._stops.searchsorted(address, "right"), self._starts.searchsorted(address + size))
        starts, stops, itemsizes = self._starts[rows] - address, self._stops[rows] - address, self._itemsizes[rows]
        head = int(starts[0] % itemsizes[0]) if len(starts) and starts[0] < 0 else 0
        tail = int((size - starts[-1]) % itemsizes[-1]) if len(stops) and stops[-1] > size else 0
        starts, stops = np.maximum(starts, head), np.minimum(stops, size - tail)
        meter = Meter(np.column_stack([starts, stops, self._runs.format[rows]]))
        return _Section(size, rows, meter, _bytes_at(data, 0, head), _bytes_at(data, size - tail, tail))


def _bytes_at(data: Scattered, start: int, size: int) -> bytes:
    return b"".join(ctypes.string_at(*span) for span in slice_spans(data.spans, start, size).tolist()) if size else b""
