"""A rank's arenas, whose memory it takes in small steps so that the ranks of a host cannot together exhaust it."""

import contextlib
import math
import mmap
import os
import time
import weakref
from collections import deque

import numpy as np

from shardline.errors import StagingError
from shardline.limits import ARENAS, MIB, SECTION_BYTES
from shardline.plan.footing import Footing
from shardline.protocol.agent_api import Allowance, BlankFile, SignOfLife
from shardline.rpc.host_channel import Arena, SharedMemory
from shardline.runtime.memory import RESERVE_BYTES, available_bytes
from shardline.worker.copy_thread import CopyThread, Latch
from shardline.worker.devices import PageLocker
from shardline.worker.save.dip import Dip
from shardline.worker.save.locking import lock_pages_once
from shardline.worker.save.on_disk import DiskArena

_SPARE_BYTES = 64 * mmap.PAGESIZE
"""Extra room in each arena, so that it can be reused when plain values grow a little."""
_TOUCHED_AT_ONCE = 8 * MIB
_PAGE_TABLES = 16 / 512
"""The agent maps the arenas of up to 16 ranks, and pays for that only as it reads them."""
_SHARES = 128
"""A rank takes at most 1/128 of the free memory before it checks again, since other ranks count on it too."""


class NotAllowedError(StagingError):
    """The arena would take more memory than the agent has allowed so far."""


class ArenaFiles:
    """What the agent has given this rank for its next arenas: an allowance, and empty files."""

    def __init__(self) -> None:
        self.allowance = Allowance(Footing(), math.inf)
        self.dip = Dip()
        self.slots = weakref.WeakSet["ArenaSlot"]()
        self.blanks = deque[SharedMemory]()
        """Those in the agent's memory folder."""
        self._bytes_max = 0.0
        self._signs_of_life: dict[bool, SharedMemory | None] = {}
        """An agent that finds this rank's snapshots knows that it lives, for as long as these are open."""
        _all_files.add(self)

    def hear(self, message: SignOfLife | BlankFile, file: SharedMemory | None) -> None:
        if isinstance(message, SignOfLife):
            self._signs_of_life[message.is_local] = file
            if not message.is_local:
                self.blanks.clear()
        elif file:
            self._bytes_max = message.bytes_max
            self.blanks.append(file)

    def close(self) -> None:
        self.blanks.clear()
        self._signs_of_life.clear()

    def available(self) -> float:
        """The free memory that the host's next step will not take. Its other ranks are taken to be like this one."""
        return available_bytes() - self.dip.size * self.allowance.ranks

    def has_room_to_spare(self, size: int) -> bool:
        """Whether the best footing would fit, with all its mirrors."""
        return self.available() - RESERVE_BYTES >= 2 * ARENAS * size * self.allowance.ranks

    def has_file_for(self, size: int) -> bool:
        return bool(self.blanks) and size <= self._bytes_max

    def new_arena(self, size: int) -> Arena:
        with contextlib.suppress(IndexError):
            if self.has_file_for(size):
                return Arena.in_file(self.blanks.popleft(), size)
        return Arena.create("arena", size)


def _let_go_in_child() -> None:
    """A data loader that outlives its trainer must not pass for it."""
    for files in list(_all_files):
        files.close()


_all_files: weakref.WeakSet[ArenaFiles] = weakref.WeakSet()
os.register_at_fork(after_in_child=_let_go_in_child)


class ArenaSlot:
    """Holds one arena, which it allocates on first use and replaces when the state outgrows it.

    Touching writes zeros, so it must never resume in an arena that a copy has been given. That holds as long as no
    method that changes the slot is interrupted by another. `Stager` sees to that.
    """

    def __init__(self, rank: int, copy_thread: CopyThread, files: ArenaFiles) -> None:
        self._rank = rank
        self._files = files
        files.slots.add(self)
        self._arena: Arena | None = None
        self._touched_bytes = 0
        self._is_touching = False
        self._awaits_lock = False
        self._copy_thread = copy_thread
        self._last_touch = Latch()
        self._has_touched_aside = False
        self.file_on_disk: SharedMemory | None = None
        """With this, the slot's next arena is made on the disk."""
        self.may_be_too_large = False
        """If so, the arena is replaced by the first copy that leaves a quarter of it unused."""

    @property
    def is_ready(self) -> bool:
        arena = self._arena
        return arena is not None and self._touched_bytes >= arena.capacity and not self._awaits_lock

    @property
    def size_in_memory(self) -> int:
        return len(arena.view) - _SPARE_BYTES if (arena := self._arena) and not arena.is_on_disk else 0

    @property
    def taken(self) -> int:
        return self._touched_bytes if self.size_in_memory else 0

    @property
    def is_misplaced(self) -> bool:
        return (arena := self._arena) is not None and arena.is_on_disk == self._files.allowance.footing.is_in_memory

    def suits(self, size: int) -> bool:
        return (arena := self._arena) is not None and size <= arena.capacity and not _is_too_large(arena, size)

    def ready_arena(self, size: int) -> Arena | None:
        """Return the arena if a copy of this size needs no change to the slot."""
        arena = self._arena
        is_idle = self.is_ready and not self._is_touching and arena is self._arena
        return arena if arena and is_idle and not arena.is_on_disk and self._will_do(arena, size) else None

    def prepare(self, size: int, locker: PageLocker | None) -> None:
        self._touch(arena := self._arena_of(size), math.inf)
        if locker:
            lock_pages_once(arena, locker)

    def begin_preparing(self, size: int, trains_on_host: bool) -> None:
        """Leave the locking to `prepare`, since that could spoil the capture of a CUDA graph on another thread.

        Leave it the pages too if the trainer's first step may need them.
        """
        arena = self._arena_of(size)
        if trains_on_host and not self._files.has_room_to_spare(size):
            return
        # The process may be at its limit of threads.
        with contextlib.suppress(RuntimeError), contextlib.closing(CopyThread()) as thread:
            self._begin_touching(arena, thread)

    def reserve(self, size: int, locker: PageLocker | None) -> None:
        """Prepare an empty slot on a thread of its own, since the copies into other slots would queue behind it."""
        if self._arena is None:
            # Without a thread, a descriptor or memory, the slot's first copy gets it ready, or says what is lacking.
            with contextlib.suppress(StagingError, OSError, RuntimeError), contextlib.closing(CopyThread()) as thread:
                self._begin_touching(self._arena_of(size), thread, locker=locker)

    def arena_for_copy(self, size: int, deadline: float) -> Arena:
        if isinstance(arena := self._arena_of(size), DiskArena):
            arena.empty()
        elif (untouched := arena.capacity - self._touched_bytes) and untouched > available_bytes() / _SHARES:
            self._touch(arena, deadline)
        else:  # with so much to spare, the copy may touch the pages as it goes
            self._reserve_the_rest(arena)
        return arena

    def release(self) -> None:
        self._is_touching, self._arena = False, None

    def free(self) -> None:
        """Give the arena's memory back, although the agent has it mapped."""
        arena, self._arena = self._arena, None
        if arena:
            with contextlib.suppress(OSError):  # The disk has failed.
                arena.give_up()

    def _arena_of(self, size: int) -> Arena:
        self._stop_touching()
        if (arena := self._arena) is None or not self._will_do(arena, size):
            if self.may_be_too_large:
                self.free()  # The agent may have it mapped for long.
            self._arena = arena = None
            file, self.file_on_disk = self.file_on_disk, None
            arena = _allocate(size + _SPARE_BYTES, self._rank, self._files, file)
            self._arena, self._touched_bytes, self.may_be_too_large = arena, arena.capacity * arena.is_on_disk, False
        return arena

    def _will_do(self, arena: Arena, size: int) -> bool:
        """An arena that would end with the agent is replaced as soon as some agent offers a file."""
        if self.may_be_too_large and _is_too_large(arena, size):
            return False
        has_name = arena.is_on_disk or (arena.is_file and os.fstat(arena.fd).st_nlink > 0)
        return arena.capacity >= size and (has_name or not self._files.has_file_for(size + _SPARE_BYTES))

    def _reserve_the_rest(self, arena: Arena) -> None:
        arena.reserve(self._touched_bytes, arena.capacity - self._touched_bytes)
        self._touched_bytes = arena.capacity

    def _touch(self, arena: Arena, deadline: float) -> None:
        thread = self._copy_thread
        if self._has_touched_aside:  # The rest must not queue behind another slot's copy either.
            with contextlib.suppress(RuntimeError):
                thread = CopyThread()
        shortage = self._begin_touching(arena, thread, deadline)
        if thread is not self._copy_thread:
            thread.close()
        self._last_touch.wait()
        self._is_touching = False
        if shortage:
            raise StagingError(shortage[0])

    def _begin_touching(
        self, arena: Arena, thread: CopyThread, deadline: float = math.inf, locker: PageLocker | None = None
    ) -> list[str]:
        """Touch the arena's pages in the background, since a first write to a page costs many times the copy.

        The host's other ranks do the same, so check the free memory before each step. That needs no lock, which a dead
        rank could leave held. If memory runs short, the reason is appended to the returned list.
        """
        shortage: list[str] = []

        def is_wanted() -> bool:
            return self._is_touching and arena is self._arena and time.monotonic() <= deadline

        def touch() -> None:
            try:
                while is_wanted() and (start := self._touched_bytes) < arena.capacity:
                    available = _require_room(arena.capacity, start, self._rank, self._files)
                    share = min(available / _SHARES, _TOUCHED_AT_ONCE)
                    stop = min(start + int(share) // mmap.PAGESIZE * mmap.PAGESIZE, arena.capacity)
                    arena.allocate(start, stop - start)
                    np.asarray(arena.view)[start : stop : mmap.PAGESIZE] = 0
                    self._touched_bytes = stop
            except (StagingError, OSError) as error:
                self._arena = None
                arena.free_pages()  # now, since a traceback can keep the arena alive
                shortage.append(str(error))
            if locker and is_wanted():
                lock_pages_once(arena, locker)
            self._awaits_lock = False

        self._last_touch = is_over = Latch()
        self._has_touched_aside |= thread is not self._copy_thread
        self._is_touching, self._awaits_lock = True, locker is not None
        thread.run(touch)
        thread.run(is_over.set)
        return shortage

    def _stop_touching(self) -> None:
        if self._is_touching:
            self._is_touching = False
            self._last_touch.wait()


def _is_too_large(arena: Arena, size: int) -> bool:
    return 4 * (size + 2 * _SPARE_BYTES) < 3 * arena.capacity


def _allocate(size: int, rank: int, files: ArenaFiles, file: SharedMemory | None) -> Arena:
    allowed = files.allowance.bytes_max - sum(each.size_in_memory for each in list(files.slots))
    if not file:
        if size - _SPARE_BYTES > max(allowed, 0):
            raise NotAllowedError(
                f"{_describe_need(size, rank)}, and may take {max(allowed, 0) / MIB:,.0f} MiB. Give the job more "
                "memory or a larger SHARDLINE_MEMORY_BUDGET, or name a disk with room in SHARDLINE_SPILL_DIR."
            )
        _require_room(size, 0, rank, files)
    try:
        return DiskArena(file, size) if file else files.new_arena(size)
    except OSError as error:
        raise StagingError(f"{_describe_need(size, rank)}, and cannot get that memory: {error.strerror}.") from error


def _require_room(size: int, touched: int, rank: int, files: ArenaFiles) -> float:
    """Return the available bytes. The kernel would grant any size, and kill a process once the pages were touched."""
    available = files.available()
    buffers = min(files.allowance.buffer_bytes, max(size * files.allowance.ranks - SECTION_BYTES, 0))
    if size > (room := touched + available - RESERVE_BYTES - buffers - size * _PAGE_TABLES):
        raise StagingError(
            f"{_describe_need(size, rank)}, and only {max(room, 0) / MIB:,.0f} MiB of memory are available to it. "
            "Give the job more memory, declare its replicas, or name a disk with room in SHARDLINE_SPILL_DIR."
        )
    return available


def _describe_need(size: int, rank: int) -> str:
    return f"Rank {rank} needs {size / MIB:,.0f} MiB of shared memory for staging"
