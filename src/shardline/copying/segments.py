"""Moves a checkpoint's bytes between two tiers.

The copy keeps the seal and the addresses, so its blocks have the very checksums that were made when they were staged.
"""

import asyncio
from collections.abc import Callable
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from shardline.errors import DataLossError, UnavailableError
from shardline.format.manifest import Manifest
from shardline.format.records import SaveId
from shardline.format.segments import Scattered, Segment
from shardline.limits import BLOCK_BYTES, MIB, RETRY_SECONDS, SECTION_BYTES, TRANSFER_SECONDS
from shardline.protocol.coordinator_api import NodeSet
from shardline.protocol.copy_api import Piece
from shardline.protocol.restore_api import Locate, Placement, Placements
from shardline.rpc.client import LeaderClient
from shardline.runtime import clock
from shardline.runtime.memory import available_bytes
from shardline.tiers.checking import read_through
from shardline.tiers.interface import Reader, Tier

_PIECES = 64
"""A checkpoint of fewer segments is cut finer, since an interrupted copy keeps only the pieces that are whole."""
_SECTIONS_IN_MEMORY = 6
"""The most that the buffers hold for reading, writing and reading back."""


def pieces_of(manifest: Manifest) -> list[Piece]:
    """Records of unfinished copies rely on this, so a change needs a new record format."""
    edges = manifest.first_sections.tolist()
    most = max(-(-edges[-1] // _PIECES), 1)
    return [(at, min(at + most, stop)) for start, stop in pairwise(edges) for at in range(start, stop, most)]


class SegmentCopier:
    def __init__(
        self,
        leader: LeaderClient,
        reader: Reader,
        source: SaveId,
        tier: Tier,
        target: SaveId,
        nodes: Callable[[], NodeSet],
        advance: Callable[[int], object] = lambda _: None,
    ) -> None:
        """The first three are the source's. `advance` is given the size of each section as it is first read."""
        self._leader, self._reader, self._source = leader, reader, source
        self._tier, self._target, self._nodes = tier, target, nodes
        self._advance = advance

    async def copy(self, number: int, piece: Piece) -> tuple[Segment, ...]:
        """Return once the copy is durable and checked. It holds one section, besides the tiers' own buffers."""
        placement, before = await self._locate(piece)
        segment, checksums = placement.segment, dict[int, NDArray[np.uint64]]()
        sections = range(piece[0] - before, piece[1] - before)
        start, stop = sections.start * SECTION_BYTES, min(sections.stop * SECTION_BYTES, segment.size)
        if (size := min(segment.size, SECTION_BYTES)) * _SECTIONS_IN_MEMORY > available_bytes():
            raise UnavailableError(f"A copy needs {size * _SECTIONS_IN_MEMORY / MIB:.0f} MiB of free memory on a host.")
        buffer = np.empty(size + BLOCK_BYTES, np.uint8).data

        async def read(address: int, size: int) -> Scattered:
            nonlocal placement
            section, give_up = (address - segment.address) // SECTION_BYTES, clock.now() + TRANSFER_SECONDS
            while True:
                try:
                    found = await self._reader.read(self._source, placement, segment.section(section), buffer)
                    break
                except (UnavailableError, DataLossError) as error:  # repair may have moved its fragments
                    tried, (placement, _) = placement, await self._locate(piece)
                    if clock.now() > give_up or (isinstance(error, DataLossError) and placement == tried):
                        raise
                    await asyncio.sleep(RETRY_SECONDS)
            self._advance(0 if section in checksums else size)
            checksums[section] = found
            return Scattered.of(buffer[:size])

        seal = segment.id if segment.seal is None else segment.seal
        writer = self._tier.writer(self._target, self._nodes, read=read, seal=seal)
        written = await writer.write_all([np.array([[segment.address + start, stop - start]])], number, at_once=1)
        stored, expected = [each.checksums for each in written], [checksums[each] for each in sections]
        if not np.array_equal(np.concatenate(stored), np.concatenate(expected)):
            raise DataLossError("Some bytes changed in this machine's memory while they were being copied.")
        await self.check(parts := tuple(each.segment for each in written))
        return parts

    async def check(self, segments: tuple[Segment, ...]) -> None:
        """Nodes check what they are sent. A folder or a bucket cannot, so its objects are read back."""
        for segment in () if self._nodes().total else segments:
            await read_through(self._tier.reader, self._target, Placement(segment, []))

    async def _locate(self, piece: Piece) -> tuple[Placement, int]:
        """Return its segment, and how many of the save's sections come before that."""
        found = await self._leader.call(Locate(self._source, [piece]), Placements)
        return found.placements[0], found.first_sections[0]
