"""The shared memory through which a restore's blocks pass from the agent to the workers."""

from collections import Counter, deque

from shardline.limits import EXTENT_BYTES
from shardline.native.pages import HUGE_PAGE_BYTES, fill_with_huge_pages
from shardline.rpc.host_channel import SharedMemory
from shardline.runtime.tasks import in_thread


class Window:
    """A slot has room for an extent, and is known by its offset. Only what is written takes memory."""

    def __init__(self, slots: int) -> None:
        self.memory = SharedMemory.create("window", slots * EXTENT_BYTES)
        self._free = deque(range(0, slots * EXTENT_BYTES, EXTENT_BYTES))
        self._allocated = Counter[int]()

    async def take(self, size: int) -> int:
        slot = self._free.popleft()
        if size > max(before := self._allocated[slot], HUGE_PAGE_BYTES):
            self._allocated[slot] = stop = min(size + -size % HUGE_PAGE_BYTES, EXTENT_BYTES)
            await in_thread(fill_with_huge_pages, self.memory.view[slot + before : slot + stop])
        return slot

    def give_back(self, slot: int) -> None:
        self._free.appendleft(slot)
