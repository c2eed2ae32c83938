"""How each tensor of a checkpoint is cut into chunks, from its manifest alone."""

from collections.abc import Callable

import msgspec
import numpy as np

from shardline.format.figures import Figures, FiguresByName
from shardline.format.manifest import read_tensor_pages
from shardline.format.records import SaveId
from shardline.plan.boxes import expand
from shardline.plan.index import key_of
from shardline.rpc.client import LeaderClient
from shardline.rpc.manifests import get_figures, get_listings, get_manifest_header, get_pages

_BUCKETS_AT_ONCE = 256


class ContentsEntry(msgspec.Struct, omit_defaults=True):
    name: str
    dtype: str
    shape: tuple[int, ...]
    bytes: int
    chunks: int
    chunk_shape_min: list[int]
    chunk_shape_max: list[int]
    """The smallest and the largest size of a chunk, each taken separately for every axis."""
    figures: Figures | None = None
    """Only a floating-point tensor has them, and none does in a checkpoint from before 0.2.0."""

    def describe_cut(self) -> str:
        """For example "8 of (12-13, 1000)"."""
        if self.chunks <= 1:
            return "whole" if self.chunks else "none"
        extents = zip(self.chunk_shape_min, self.chunk_shape_max, strict=True)
        return f"{self.chunks} of ({', '.join(f'{low}-{high}' if low < high else str(low) for low, high in extents)})"


async def list_entries(leader: LeaderClient, save: SaveId, is_wanted: Callable[[str], bool]) -> list[ContentsEntry]:
    header = await get_manifest_header(leader, save)
    tensors, _, bucketing = read_tensor_pages(await get_pages(leader, save, list(range(len(header.first_names)))))
    wanted = np.flatnonzero([is_wanted(tensor.name) for tensor in tensors])
    row, bucket = expand(np.zeros_like(wanted), bucketing.buckets[wanted])
    keys = np.sort(key_of(wanted[row], bucketing.buckets[wanted[row]], bucket))

    counts, sizes = np.zeros((2, len(tensors)), np.int64)
    largest = np.zeros((len(tensors), header.dimensions), np.int64)
    smallest = np.full_like(largest, np.iinfo(np.int64).max)
    for start in range(0, len(keys), _BUCKETS_AT_ONCE):
        some = keys[start : start + _BUCKETS_AT_ONCE]
        listed = header.read_chunk_pages(await get_listings(leader, save, header, some))
        listed = listed[np.isin(listed.key, some)]
        # A chunk is listed in every bucket that it touches, and counts in the first.
        cut = bucketing[listed.tensor]
        first_bucket = listed.lo[np.arange(len(listed)), cut.axis] // cut.width
        chunks = listed[listed.key == key_of(listed.tensor, cut.buckets, first_bucket)]
        np.add.at(counts, chunks.tensor, 1)
        np.add.at(sizes, chunks.tensor, chunks.volumes() * chunks.itemsize)
        np.minimum.at(smallest, chunks.tensor, chunks.hi - chunks.lo)
        np.maximum.at(largest, chunks.tensor, chunks.hi - chunks.lo)

    figures = FiguresByName(tensors, await get_figures(leader, save))

    def entry(number: int) -> ContentsEntry:
        tensor = tensors[number]
        low, high = (each[number, : len(tensor.shape)] for each in (smallest, largest))
        extents = np.minimum(low, high).tolist(), high.tolist()
        cut = int(sizes[number]), int(counts[number]), *extents
        return ContentsEntry(tensor.name, tensor.dtype, tensor.shape, *cut, figures.get(tensor.name))

    return [entry(number) for number in wanted.tolist()]
