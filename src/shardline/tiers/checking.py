"""Checks a stored segment by reading all of it."""

from collections.abc import Callable

import numpy as np

from shardline.format.records import SaveId
from shardline.limits import BLOCK_BYTES
from shardline.protocol.restore_api import Placement
from shardline.runtime.tasks import run_all
from shardline.tiers.interface import Reader

_SECTIONS_AT_ONCE = 2


async def read_through(
    reader: Reader, save: SaveId, placement: Placement, advance: Callable[[int], object] = lambda _: None
) -> None:
    """Raise as `Reader.read` does. `advance` is given the size of each section that is intact."""
    segment, numbers = placement.segment, iter(range(placement.segment.sections))

    async def read_sections() -> None:
        buffer = np.empty(segment.plain_size(segment.section(0)) + BLOCK_BYTES, np.uint8).data
        for number in numbers:
            await reader.read(save, placement, blocks := segment.section(number), buffer)
            advance(segment.plain_size(blocks))

    at_once = min(_SECTIONS_AT_ONCE, segment.sections)
    await run_all((read_sections() for _ in range(at_once)), at_once)
