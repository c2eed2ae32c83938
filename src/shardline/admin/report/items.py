"""Reads small chunks straight from a store, as they were saved. It takes no agent and no pin."""

from collections import defaultdict
from collections.abc import AsyncIterator

import numpy as np

from shardline.admin.router import tier_of
from shardline.format.manifest import Root, SavedTensors
from shardline.format.records import SaveId
from shardline.limits import BLOCK_BYTES, SECTION_BLOCKS
from shardline.plan.boxes import Ints, expand
from shardline.plan.index import Listings, key_of
from shardline.protocol.restore_api import Locate, Placements
from shardline.rpc.client import LeaderClient
from shardline.rpc.manifests import get_listings
from shardline.runtime.tasks import run_all

_BUCKETS_AT_ONCE = 256
_SECTIONS_AT_ONCE = 8


async def chunks_of(
    leader: LeaderClient, save: SaveId, header: Root, saved: SavedTensors, wanted: Ints
) -> AsyncIterator[Listings]:
    """Yield each chunk of the tensors with these numbers once. `saved` has all of the checkpoint's."""
    bucketing = saved.bucketing
    row, bucket = expand(np.zeros_like(wanted), bucketing.buckets[wanted])
    keys = np.sort(key_of(wanted[row], bucketing.buckets[wanted[row]], bucket))
    for start in range(0, len(keys), _BUCKETS_AT_ONCE):
        some = keys[start : start + _BUCKETS_AT_ONCE]
        listed = header.read_chunk_pages(await get_listings(leader, save, header, some))
        listed = listed[np.isin(listed.key, some)]
        # A chunk is listed in every bucket that it touches, and counts in the first.
        cut = bucketing[listed.tensor]
        first_bucket = listed.lo[np.arange(len(listed)), cut.axis] // cut.width
        yield listed[listed.key == key_of(listed.tensor, cut.buckets, first_bucket)]


async def read_chunks(leader: LeaderClient, save: SaveId, chunks: Listings) -> list[bytes]:
    """Return the bytes of each, checked."""
    spans = list(zip(chunks.address.tolist(), (chunks.volumes() * chunks.itemsize).tolist(), strict=True))
    blocks_of = [range(start // BLOCK_BYTES, -(-(start + size) // BLOCK_BYTES)) for start, size in spans]
    by_section, blocks = defaultdict[int, list[int]](list), dict[int, memoryview]()
    for block in sorted({block for each in blocks_of for block in each}):
        by_section[block // SECTION_BLOCKS].append(block)
    if not by_section:
        return [b""] * len(spans)
    located = await leader.call(Locate(save, [(each, each + 1) for each in by_section]), Placements)
    reader = tier_of(leader).reader

    async def read(section: int) -> None:
        row = int(np.searchsorted(located.first_sections, section, "right")) - 1
        numbers = [each - located.first_sections[row] * SECTION_BLOCKS for each in by_section[section]]
        out = np.empty((len(numbers) + 1) * BLOCK_BYTES, np.uint8).data
        await reader.read(save, located.placements[row], numbers, out)
        for place, block in enumerate(by_section[section]):
            blocks[block] = out[place * BLOCK_BYTES : (place + 1) * BLOCK_BYTES]

    await run_all(map(read, by_section), _SECTIONS_AT_ONCE)
    return [
        b"".join(blocks[each][max(start - each * BLOCK_BYTES, 0) : start + size - each * BLOCK_BYTES] for each in its)
        for (start, size), its in zip(spans, blocks_of, strict=True)
    ]
