"""The manifest: a small root, and pages of which a reader fetches only those it needs.

Tensor pages come first and are in order of name. Chunk pages follow, in the order of `plan.index`.
"""

import zlib
from bisect import bisect_right
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from shardline.errors import VersionError
from shardline.format import FORMAT_VERSION
from shardline.format.segments import Segment
from shardline.format.tables import pack_table, unpack_table
from shardline.plan.boxes import Ints, Tensor, expand, shapes_of
from shardline.plan.index import Bucketing, Listings, choose_bucketing, list_chunks
from shardline.plan.save import Chunks

_TENSORS_PER_PAGE = 512
_CHUNKS_PER_PAGE = 2048


class SavedTensor(NamedTuple):
    tensor: Tensor
    number: int
    bucketing: list[int]
    """Its row of `Bucketing`."""


class Root(msgspec.Struct, array_like=True):
    dimensions: int
    first_names: list[str]
    first_keys: list[int]
    last_keys: list[int]

    def pages_of_names(self, names: Iterable[str]) -> list[int]:
        return sorted({bisect_right(self.first_names, name) - 1 for name in names} - {-1})

    def pages_of_keys(self, keys: Ints) -> list[int]:
        first = np.searchsorted(self.last_keys, keys)
        _, pages = expand(first, np.searchsorted(self.first_keys, keys, "right") - first)
        return [len(self.first_names) + int(page) for page in np.unique(pages)]

    def read_chunk_pages(self, pages: Sequence[bytes]) -> Listings:
        none, corners = np.zeros(0, np.int64), np.zeros((0, self.dimensions), np.int64)
        empty = Listings(none, corners, corners, none, none, none)
        return Listings.concatenate([empty, *(unpack_table(Listings, page) for page in pages)])


class Index(msgspec.Struct, array_like=True):
    """Where each chunk is in the save's addresses. It stays the same for as long as the layout does."""

    root: Root
    pages: list[bytes]


class Manifest(msgspec.Struct, array_like=True):
    segments: list[Segment]
    """Segment i holds the addresses from i * SEGMENT_BYTES."""
    index: Index


def build_index(tensors: Sequence[Tensor], chunks: Chunks) -> Index:
    bucketing = choose_bucketing(chunks, shapes_of(tensors, chunks.dimensions))
    listings = list_chunks(chunks, bucketing)
    index = Index(Root(chunks.dimensions, [], [], []), [])
    for start in range(0, len(tensors), _TENSORS_PER_PAGE):
        rows = slice(start, start + _TENSORS_PER_PAGE)
        index.root.first_names.append(tensors[start].name)
        index.pages.append(zlib.compress(msgspec.msgpack.encode((tensors[rows], pack_table(bucketing[rows]))), 1))
    for start in range(0, len(listings), _CHUNKS_PER_PAGE):
        page = listings[start : start + _CHUNKS_PER_PAGE]
        index.root.first_keys.append(int(page.key[0]))
        index.root.last_keys.append(int(page.key[-1]))
        index.pages.append(pack_table(page))
    return index


def read_tensor_pages(pages: Mapping[int, bytes]) -> dict[str, SavedTensor]:
    found = {}
    for page_number, page in pages.items():
        tensors, packed = msgspec.msgpack.decode(zlib.decompress(page), type=tuple[list[Tensor], bytes])
        rows = np.column_stack(unpack_table(Bucketing, packed).columns()).tolist()
        for number, (tensor, row) in enumerate(zip(tensors, rows, strict=True), page_number * _TENSORS_PER_PAGE):
            found[tensor.name] = SavedTensor(tensor, number, row)
    return found


def pack_manifest(manifest: Manifest) -> bytes:
    return bytes([FORMAT_VERSION]) + msgspec.msgpack.encode(manifest)


def unpack_manifest(data: bytes | bytearray) -> Manifest:
    if data[0] != FORMAT_VERSION:
        raise VersionError(f"This checkpoint has format {data[0]}, and this release reads {FORMAT_VERSION}.")
    return msgspec.msgpack.decode(memoryview(data)[1:], type=Manifest)
