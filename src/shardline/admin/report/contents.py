"""How each tensor of a checkpoint is cut into chunks, and what its small values are."""

import logging
import math
from collections import defaultdict
from collections.abc import Callable

import msgspec
import numpy as np

from shardline.admin.report.items import chunks_of, read_chunks
from shardline.admin.report.values import Brief, brief_of
from shardline.errors import DataLossError, UnavailableError
from shardline.format.figures import Figures, FiguresByName
from shardline.format.manifest import Root, SavedTensors, read_tensor_pages
from shardline.format.records import SaveId
from shardline.limits import KIB
from shardline.plan.index import Listings
from shardline.rpc.client import LeaderClient
from shardline.rpc.manifests import get_figures, get_manifest_header, get_pages
from shardline.state.tree import is_hidden

log = logging.getLogger(__name__)

_SMALL_BYTES, _SMALL_ENTRIES_MAX = 4 * KIB, 1000
"""Each entry may cost a block's read, and an optimizer has a counter for every parameter."""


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
    value: Brief | msgspec.UnsetType = msgspec.UNSET
    """That of a small plain value, or of an array of one item."""

    def describe_cut(self) -> str:
        """For example "8 of (12-13, 1000)"."""
        if self.chunks <= 1:
            return "whole" if self.chunks else "none"
        extents = zip(self.chunk_shape_min, self.chunk_shape_max, strict=True)
        return f"{self.chunks} of ({', '.join(f'{low}-{high}' if low < high else str(low) for low, high in extents)})"


async def read_listing(leader: LeaderClient, save: SaveId) -> tuple[Root, SavedTensors]:
    header = await get_manifest_header(leader, save)
    return header, read_tensor_pages(await get_pages(leader, save, list(range(len(header.first_names)))))


async def list_entries(leader: LeaderClient, save: SaveId, is_wanted: Callable[[str], bool]) -> list[ContentsEntry]:
    header, saved = await read_listing(leader, save)
    tensors = saved.tensors
    wanted = np.flatnonzero([is_wanted(tensor.name) for tensor in tensors])
    counts, sizes = np.zeros((2, len(tensors)), np.int64)
    largest = np.zeros((len(tensors), header.dimensions), np.int64)
    smallest = np.full_like(largest, np.iinfo(np.int64).max)
    async for chunks in chunks_of(leader, save, header, saved, wanted):
        np.add.at(counts, chunks.tensor, 1)
        np.add.at(sizes, chunks.tensor, chunks.volumes() * chunks.itemsize)
        np.minimum.at(smallest, chunks.tensor, chunks.hi - chunks.lo)
        np.maximum.at(largest, chunks.tensor, chunks.hi - chunks.lo)

    figures = FiguresByName(tensors, await get_figures(leader, save))
    values = await small_values(leader, save, header, saved, wanted[sizes[wanted] <= _SMALL_BYTES].tolist())

    def entry(number: int) -> ContentsEntry:
        tensor = tensors[number]
        low, high = (each[number, : len(tensor.shape)] for each in (smallest, largest))
        extents = np.minimum(low, high).tolist(), high.tolist()
        cut = int(sizes[number]), int(counts[number]), *extents
        value = values.get(tensor.name, msgspec.UNSET)
        return ContentsEntry(tensor.name, tensor.dtype, tensor.shape, *cut, figures.get(tensor.name), value)

    return [entry(number) for number in wanted.tolist()]


async def small_values(
    leader: LeaderClient, save: SaveId, header: Root, saved: SavedTensors, numbers: list[int]
) -> dict[str, Brief]:
    """Of the entries with these numbers, read the small plain values, and then the arrays of one item."""
    tensors = saved.tensors
    single = (each for each in numbers if not tensors[each].is_array or math.prod(tensors[each].shape) == 1)
    own = [each for each in single if not is_hidden(tensors[each].name)]
    wanted = np.array(sorted(own, key=lambda each: tensors[each].is_array)[:_SMALL_ENTRIES_MAX], np.int64)
    if not (listed := [each async for each in chunks_of(leader, save, header, saved, wanted)]):
        return {}
    chunks, found = Listings.concatenate(listed), defaultdict[int, list[bytes]](list)
    chunks = chunks[np.bincount(chunks.tensor, chunks.itemsize)[chunks.tensor] <= _SMALL_BYTES]
    chunks = chunks[np.argsort(chunks.lo[:, 0], kind="stable")]
    try:
        for number, data in zip(chunks.tensor.tolist(), await read_chunks(leader, save, chunks), strict=True):
            found[number].append(data)
        return {tensors[number].name: brief_of(tensors[number], data) for number, data in found.items()}
    except (DataLossError, UnavailableError) as error:  # a damaged step can still be described
        log.warning("The values are left out, since they cannot be read. %s", error)
        return {}
