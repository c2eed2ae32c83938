"""The manifest: a small root, and pages of which a reader fetches only those it needs.

Tensor pages come first and are in order of name. Chunk pages follow, in the order of `plan.index`.
"""

import operator
from bisect import bisect_right
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property
from typing import Annotated, NamedTuple

import msgspec
import numpy as np

from shardline.errors import VersionError
from shardline.format import FORMAT_VERSION, READABLE_FORMATS
from shardline.format.parsing import parse, require
from shardline.format.segments import Segment
from shardline.format.tables import pack_table, pack_with_tensors, unpack_table, unpack_with_tensors
from shardline.limits import DIMENSIONS_MAX
from shardline.native.deflate import deflate
from shardline.plan.boxes import Ints, Tensor, expand, run_starts
from shardline.plan.index import Bucketing, Listings, choose_bucketing, list_chunks
from shardline.plan.save import Chunks
from shardline.plan.tensors import Tensors

_TENSORS_PER_PAGE = 512
_CHUNKS_PER_PAGE = 2048
SEGMENT_PAGES, SECTIONS_PER_PAGE = 1 << 32, 1 << 14
"""Pages from the first number on are not stored. The leader makes each from the segments of that many sections."""
FIGURES_PAGE = SEGMENT_PAGES - 1
"""Readers ask for the manifest's `figures` as this page."""


class SavedTensors(NamedTuple):
    """The tensors on some pages, in columns.

    With 100,000 experts' tensors, even a tuple for each would take seconds.
    """

    tensors: list[Tensor]
    numbers: Ints
    bucketing: Bucketing


class Root(msgspec.Struct, array_like=True, dict=True):
    """The first name on each tensor page, and the range of keys on each chunk page. Every reader gets the same."""

    dimensions: Annotated[int, msgspec.Meta(ge=1, le=DIMENSIONS_MAX)]
    first_names: list[str]
    first_keys: list[int]
    last_keys: list[int]

    def pages_of_names(self, names: Iterable[str]) -> list[int]:
        return sorted({bisect_right(self.first_names, name) - 1 for name in names} - {-1})

    def read_chunk_pages(self, pages: Sequence[bytes]) -> Listings:
        none, corners = np.zeros(0, np.int64), np.zeros((0, self.dimensions), np.int64)
        empty = Listings(none, corners, corners, none, none, none)
        tables = [unpack_table(Listings, page) for page in pages]
        require(all(table.dimensions == self.dimensions for table in tables), "a page does not fit its manifest")
        return Listings.concatenate([empty, *tables])

    def pages_of_keys(self, keys: Ints) -> list[int]:
        require((keys[1:] > keys[:-1]).all(), "the keys are not in order")
        first_keys, last_keys = self._key_ranges
        first, stop = np.searchsorted(last_keys, keys), np.searchsorted(first_keys, keys, "right")
        is_new = run_starts(first, stop)
        _, pages = expand(first[is_new], (stop - first)[is_new])
        return [len(self.first_names) + page for page in sorted(set(pages.tolist()))]

    @cached_property
    def _key_ranges(self) -> Ints:
        return np.array([self.first_keys, self.last_keys], np.int64)


class Index(msgspec.Struct, array_like=True):
    """Where each chunk is in the save's addresses. It stays the same for as long as the layout does."""

    root: Root
    pages: list[bytes]


class Manifest(msgspec.Struct, array_like=True, dict=True):
    segments: list[Segment]
    """In order of address. Section i of them all holds the addresses from i * SECTION_BYTES."""
    index: Index
    keepers: list[tuple[str, int]] = []
    """For each host in turn: where it may still serve its segments from memory, and how many they are."""
    timeline: bytes = b""
    """Packed, so that readers pay nothing for it. Empty if no agent timed the save."""
    figures: bytes = b""
    """Those of all tensors, packed (figures.py). Empty if the checkpoint is from before this field."""

    @cached_property
    def first_sections(self) -> Ints:
        """Where each segment begins among the save's sections, and then where the last one ends."""
        return np.cumsum([0, *(segment.sections for segment in self.segments)])

    @cached_property
    def segment_pages(self) -> dict[int, bytes]:
        """Those that have been asked for."""
        return {}

    def segments_on(self, page: int) -> list[int]:
        first = (page - SEGMENT_PAGES) * SECTIONS_PER_PAGE
        return self.segments_with([(first, min(first + SECTIONS_PER_PAGE, int(self.first_sections[-1])))])

    def segments_with(self, sections: Sequence[tuple[int, int]]) -> list[int]:
        """The numbers of the segments that these ranges of sections are in, each once. The ranges must be in order."""
        edges = [0, *(edge for pair in sections for edge in pair), int(self.first_sections[-1])]
        require(all(map(operator.le, edges, edges[1:])), "the checkpoint has no such sections")
        return rows_with(self.first_sections, sections)


def rows_with(first_sections: Ints, sections: Sequence[tuple[int, int]]) -> list[int]:
    """Of segments that begin there, and have all these ranges of sections, pick those that the ranges are in."""
    start, stop = np.array(sections, np.int64).reshape(-1, 2).T
    first = first_sections.searchsorted(start, "right") - 1
    rows = expand(first, first_sections.searchsorted(stop) - first)[1]
    unique: list[int] = rows[run_starts(rows)].tolist()
    return unique


_MANIFEST = msgspec.msgpack.Decoder(Manifest)
_SEGMENTS = msgspec.msgpack.Decoder(list[Segment])
_SEGMENTS_OFFSET = 2
"""After the format's version, and the byte with which msgpack begins a short array."""


def build_index(tensors: Tensors, chunks: Chunks) -> Index:
    bucketing = choose_bucketing(chunks, tensors.shapes(chunks.dimensions))
    index = Index(Root(chunks.dimensions, [], [], []), [])
    for start in range(0, len(tensors), _TENSORS_PER_PAGE):
        rows = slice(start, start + _TENSORS_PER_PAGE)
        index.root.first_names.append(tensors.names[start])
        index.pages.append(pack_with_tensors(tensors[rows], bucketing[rows], deflate))
    for page in list_chunks(chunks, bucketing, _CHUNKS_PER_PAGE):
        index.root.first_keys.append(int(page.key[0]))
        index.root.last_keys.append(int(page.key[-1]))
        index.pages.append(pack_table(page, deflate))
    return index


def read_tensor_pages(pages: Mapping[int, bytes]) -> SavedTensors:
    none = np.zeros(0, np.int64)
    tensors, numbers, bucketings = [], [none], [Bucketing(none, none, none)]
    for number, page in pages.items():
        listed, bucketing = unpack_with_tensors(Bucketing, page)
        require(len(listed) == len(bucketing), "a page does not describe all of its tensors")
        tensors += listed
        numbers.append(number * _TENSORS_PER_PAGE + np.arange(len(listed)))
        bucketings.append(bucketing)
    return SavedTensors(tensors, np.concatenate(numbers), Bucketing.concatenate(bucketings))


def names_of(index: Index, numbers: Ints) -> list[str]:
    """Return the names of the tensors with these rising numbers."""
    saved = read_tensor_pages({page: index.pages[page] for page in np.unique(numbers // _TENSORS_PER_PAGE).tolist()})
    return [saved.tensors[row].name for row in saved.numbers.searchsorted(numbers).tolist()]


def pack_manifest(manifest: Manifest) -> bytes:
    return bytes([FORMAT_VERSION]) + msgspec.msgpack.encode(manifest)


def head_size(segments: list[Segment]) -> int:
    """A packed manifest begins with its segments, which is all that repair and `ls` need of it."""
    return _SEGMENTS_OFFSET + len(msgspec.msgpack.encode(segments))


def unpack_manifest(data: bytes | bytearray) -> Manifest:
    _require_readable(data)
    return parse(_MANIFEST, memoryview(data)[1:])


def unpack_head(head: bytes | bytearray) -> list[Segment]:
    _require_readable(head)
    return parse(_SEGMENTS, memoryview(head)[_SEGMENTS_OFFSET:])


def _require_readable(data: bytes | bytearray) -> None:
    if data and data[0] not in READABLE_FORMATS:
        raise VersionError(f"This checkpoint has format {data[0]}, and this release reads up to {FORMAT_VERSION}.")
