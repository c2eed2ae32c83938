"""A manifest's way into a tier and out of it. Each of its sections is a segment."""

from collections.abc import Sequence
from itertools import starmap

from shardline.format.manifest import Manifest, pack_manifest
from shardline.format.records import SaveId
from shardline.format.segments import Segment, spans_of
from shardline.limits import BLOCK_BYTES, SECTION_BYTES
from shardline.protocol.restore_api import Placement
from shardline.runtime.tasks import run_all
from shardline.tiers.interface import EXTENTS_AT_ONCE, Reader, Writer


async def write_manifest(writer: Writer, manifest: Manifest) -> tuple[Segment, ...]:
    return await write_sections(writer, pack_manifest(manifest))


async def write_sections(writer: Writer, data: bytes) -> tuple[Segment, ...]:
    parts = [memoryview(data)[start : start + SECTION_BYTES] for start in range(0, len(data), SECTION_BYTES)]
    return tuple(each.segment for each in await writer.write_all(map(spans_of, parts), 0, 1))


async def read_manifest(reader: Reader, save: SaveId, placements: Sequence[Placement], size: int) -> bytearray:
    """Read its first `size` bytes, which these segments hold."""

    async def read_part(number: int, placement: Placement) -> None:
        start = number * SECTION_BYTES
        blocks = placement.segment.blocks[: -(-(size - start) // BLOCK_BYTES)]
        await reader.read(save, placement, blocks, memoryview(data)[start:])

    data = bytearray(size + BLOCK_BYTES)
    await run_all(starmap(read_part, enumerate(placements)), min(len(placements), EXTENTS_AT_ONCE))
    return data[:size]
