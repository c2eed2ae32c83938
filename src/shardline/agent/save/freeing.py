"""Frees an agent's arenas on a thread of their own.

The kernel frees an arena's pages inside the call that lets go of it last, at about 0.4 s for each GB. On the event
loop, a host's arenas would silence the agent for so long that the leader takes the host for lost.
"""

import asyncio
import contextlib
import mmap
import os
import queue
import threading
from typing import cast

from shardline.errors import StagingError
from shardline.limits import RETRY_SECONDS
from shardline.native.pages import HUGE_PAGE_BYTES
from shardline.rpc.host_channel import Arena, SharedMemory
from shardline.runtime.memory import RESERVE_BYTES, available_bytes

_TAKERS = 32
"""So many pieces of mirrors may be taking memory at once, in all the agents under one limit."""

_dropped: queue.SimpleQueue[list[Arena]] = queue.SimpleQueue()
"""Each arena is in a list, so that taking it out leaves no other reference to it."""
_sizes: dict[int, int] = {}
"""By the id of that list, until the arena is freed."""
_thread: threading.Thread | None = None


class AgentArena(Arena):
    """Whoever drops the last reference to it does not wait for its memory to be freed."""

    def allocate(self, start: int, size: int) -> None:
        """Others count on the same free memory, such as the trainer and a second agent. So look before each step."""
        stop = start + size
        while start < stop:
            if (free := available_bytes() - RESERVE_BYTES) < stop - start:
                raise StagingError("The partner's memory has run out.")
            step = int(min(free / _TAKERS + 2 * HUGE_PAGE_BYTES, stop - start))
            step -= (start + step) % HUGE_PAGE_BYTES if start + step < stop else 0
            super().allocate(start, step)
            if start + step < stop:
                os.posix_fallocate(self.fd, start, step)
            start += step

    def __del__(self) -> None:
        if _thread is None or not hasattr(self, "view"):
            return SharedMemory.__del__(self)
        parcel = [Arena.__new__(Arena)]
        _sizes[id(parcel)] = 0 if self.is_on_disk else len(self.view)
        parcel[0].__dict__, self.__dict__ = self.__dict__, {}
        return _dropped.put(parcel)


def take_over(memory: SharedMemory) -> Arena:
    """Map the memory and close its descriptor, which could otherwise be the last one."""
    arena = AgentArena.of(memory)
    os.close(memory.detach())
    return arena


def start() -> None:
    """Without this, arenas are freed on the spot. The simulator needs that to replay a seed."""
    global _thread
    if _thread is None:
        (thread := threading.Thread(target=_free_forever, name="shardline-freeing", daemon=True)).start()
        _thread = thread


def pending_bytes() -> int:
    return sum(_sizes.copy().values())


async def until_freed() -> None:
    """Wait for the arenas that have been dropped so far."""
    waiting = set(_sizes.copy())
    while waiting := waiting & _sizes.copy().keys():
        await asyncio.sleep(RETRY_SECONDS / 10)


def _free_forever() -> None:
    in_use: list[list[Arena]] = []
    while True:
        with contextlib.suppress(queue.Empty):
            in_use.insert(0, _dropped.get(timeout=1 if in_use else None))
        in_use = [parcel for parcel in in_use if not _try_to_free(parcel)]


def _try_to_free(parcel: list[Arena]) -> bool:
    """Fail while somebody has a slice of the arena. Otherwise it would be freed wherever that slice is dropped."""
    view = parcel[0].view
    mapping = cast("mmap.mmap", view.obj)
    del parcel[0].view, view
    try:
        mapping.close()
    except BufferError:
        parcel[0].view = memoryview(mapping)
        return False
    else:
        parcel.clear()
        return True
    finally:
        _sizes.pop(id(parcel), None)
