import asyncio

import pytest

from shardline.limits import MIB
from shardline.native.direct_io import ALIGNMENT
from shardline.native.library import pointer_to
from shardline.runtime.buffers import Buffers


@pytest.mark.parametrize("size", [MIB, 8 * MIB + ALIGNMENT])
@pytest.mark.parametrize(("disk_bytes", "edge"), [(0, ALIGNMENT), (MIB, 2 * MIB)])
def test_a_buffer_is_whole_and_begins_at_the_edge_of_a_page(size, disk_bytes, edge):
    async def main():
        async with Buffers(1, size).borrow(disk_bytes) as buffer:
            assert len(buffer) == size and pointer_to(buffer) % edge == 0

    asyncio.run(main())
