"""A sealed part: the bytes that the plan assigns to one host, their checksums, and all else that a commit needs.

The owner's arenas, the partner's mirror, a spilled file and every upload have the same addresses and checksums. So any
holder can supply the part, and whoever takes it can check it against what the owner staged.
"""

import asyncio
import mmap
import os
from bisect import bisect_right
from collections.abc import Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import groupby
from typing import Self, TypeVar

import numpy as np
from numpy.typing import NDArray

from shardline.agent.save.hanging import Calls
from shardline.errors import DataLossError
from shardline.format.segments import Scattered, checksum_blocks, spans_of
from shardline.limits import BLOCK_BYTES, KIB, SECTION_BYTES
from shardline.native.copy import Copies
from shardline.native.direct_io import ALIGNMENT, neighbours, read_ranges_of, round_up, set_direct
from shardline.native.hashing import hash_of
from shardline.native.library import pointer_to
from shardline.plan.boxes import Ints, starts_of
from shardline.protocol.peer_api import Seal
from shardline.rpc.host_channel import Arena, SharedMemory
from shardline.runtime.buffers import for_a_disk
from shardline.runtime.memory import lanes
from shardline.runtime.tasks import maybe_in_thread, run_all
from shardline.runtime.threads import ThreadPool

T = TypeVar("T")

TAKEN = "A worker has written to the arena of this snapshot."
_CUT_SHORT = "Its copy on the host's disk is cut short."
_SECTIONS_AT_ONCE = 8
_FETCHED_BYTES = 2048 * KIB
_GATHERED_BYTES = 32 * KIB
"""Copying fewer bytes than this costs less than sending them from where they are."""
_GAP_BYTES_MAX = 256 * KIB
"""Reading through a smaller gap costs a disk less than another request does."""
_readers = ThreadPool(2 * _SECTIONS_AT_ONCE)
"""A disk that hangs must take no other work's threads, and a read that is cancelled does not wait for it."""


class CopyLostError(DataLossError):
    """This host's copy of a part is of no more use, also for a later upload."""


class InMemory:
    """A part's bytes in arenas. `places` has a row of (arena's number, offset, size) for each run, by address."""

    def __init__(self, arenas: Sequence[Arena], places: Ints, generations: Sequence[int]) -> None:
        self.arenas, self.places, self.generations = list(arenas), places, list(generations)
        numbers, offsets, sizes = places.T
        if (places < 0).any() or (offsets + sizes > np.array([each.capacity for each in arenas])[numbers]).any():
            raise CopyLostError("An arena is smaller than its layout.")
        self.size = int(sizes.sum())
        self._addresses = starts_of(sizes)
        self._pointers = np.array([each.pointer for each in arenas], np.int64)

    @classmethod
    def end_to_end(cls, arena: Arena, size: int) -> Self:
        return cls([arena], np.array([[0, 0, size]], np.int64), [arena.generation])

    @property
    def is_overwritten(self) -> bool:
        return len(self.arenas) != len(self.generations) or any(map(is_overwritten, self.arenas, self.generations))

    def spans(self, address: int, size: int) -> Ints:
        numbers, offsets, sizes = self._places(address, size).T
        return np.column_stack([self._pointers[numbers] + offsets, sizes])

    async def read(self, address: int, size: int) -> Scattered:
        return Scattered(self.spans(address, size), self)

    def places_of(self, address: int, size: int) -> Iterator[tuple[Arena, int, int]]:
        """Yield the arena, the offset and the size of each run of these bytes."""
        stop, row = address + size, bisect_right(self._addresses.data, address) - 1
        while address < stop:
            (number, offset, length), before = self.places[row].tolist(), address - self._addresses.item(row)
            if count := min(length - before, stop - address):
                yield self.arenas[number], offset + before, count
            address, row = address + count, row + 1

    def views(self, address: int, size: int) -> list[memoryview]:
        """Return these bytes for a socket. Only tiny runs are copied."""
        views = list[memoryview]()
        for is_tiny, rows in groupby(self._places(address, size).tolist(), lambda row: row[2] < _GATHERED_BYTES):
            if is_tiny:
                views.append(self._gather(np.array(list(rows))))
            else:
                views += (self.arenas[number].view[offset : offset + length] for number, offset, length in rows)
        return views

    def copy_to(self, buffer: memoryview, address: int, size: int) -> None:
        self._copy(self._places(address, size), pointer_to(buffer))

    def _gather(self, places: Ints) -> memoryview:
        gathered = np.empty(places[:, 2].sum(), np.uint8)
        self._copy(places, gathered.ctypes.data)
        return gathered.data

    def _copy(self, places: Ints, target: int) -> None:
        numbers, offsets, sizes = places.T
        Copies(np.column_stack([self._pointers[numbers] + offsets, target + starts_of(sizes), sizes])).run(np.inf)

    def _places(self, address: int, size: int) -> Ints:
        return _cut(self.places, self._addresses, address, size)


class InFiles(InMemory):
    """A part's bytes in arenas that are files on the disk. They are used in the page cache, which the kernel can drop.

    They are read into it first. A fault would read far ahead and thrash a small cache, and a bad sector raise a signal.
    """

    async def read(self, address: int, size: int) -> Scattered:
        def fetch() -> None:
            scratch = _scratch()
            for start in range(address, address + size, _FETCHED_BYTES):
                self.copy_to(scratch, start, min(_FETCHED_BYTES, address + size - start))

        await read_aside(fetch)
        return await super().read(address, size)

    def copy_to(self, buffer: memoryview, address: int, size: int) -> None:
        try:
            for arena, offset, length in self.places_of(address, size):
                os.posix_fadvise(arena.fd, 0, 0, os.POSIX_FADV_RANDOM)
                if os.preadv(arena.fd, [buffer[:length]], offset) < length:
                    raise CopyLostError("Its arena on the host's disk is cut short.")
                buffer = buffer[length:]
        except OSError as error:
            raise CopyLostError(f"Its arena on the host's disk cannot be read: {error.strerror}.") from None


class OnDisk:
    """A part's bytes in one file. It is not mapped, since a bad sector would then kill the agent.

    `places` is as in `InMemory`, with the file as the only arena.
    """

    is_overwritten = False

    def __init__(self, file: SharedMemory, places: Ints) -> None:
        self.arenas, self.places = list[Arena](), places
        self._file, self._addresses = file, starts_of(places[:, 2])
        self._is_direct = self._may_bypass_the_cache()
        set_direct(file.fd, self._is_direct)

    def with_checksums(self, checksums: NDArray[np.uint64]) -> "Unsealed":
        return Unsealed(self._file, self.places, checksums, int(self.places[:, 2].sum()))

    async def read(self, address: int, size: int) -> Scattered:
        return Scattered.of(await self.read_bytes(address, size))

    async def read_bytes(self, address: int, size: int, wanted: Sequence[tuple[int, int]] = ()) -> memoryview:
        """With `wanted`, only those addresses and sizes are filled, as for a reader with another layout."""

        def read_runs() -> memoryview:
            if not self._is_direct:
                runs = _cut(self.places, self._addresses, address, size).tolist()
                return memoryview(b"".join(self._read_run(offset, length) for _, offset, length in runs))
            buffer = for_a_disk(round_up(size + (head := address % ALIGNMENT)))
            for group in neighbours(wanted or [(address, size)], _GAP_BYTES_MAX):
                start, length = group[0][0], sum(group[-1]) - group[0][0]
                pages = buffer[head + start - address - start % ALIGNMENT :]
                if len(found := read_ranges_of(self._file.fd, [(start, length)], pages, ALIGNMENT)[0]) < length:
                    return found
            return buffer[head : head + size]

        try:
            data = await read_aside(read_runs)
        except OSError as error:
            raise CopyLostError(f"Its copy on the host's disk cannot be read: {error.strerror}.") from None
        if len(data) < size:
            raise CopyLostError(_CUT_SHORT)
        return data

    def _may_bypass_the_cache(self) -> bool:
        return len(self.places) == 1 and not self.places.item(0, 1)

    def _read_run(self, offset: int, size: int) -> bytes | memoryview:
        return os.pread(self._file.fd, size, offset)


class Unsealed(OnDisk):
    """Arenas that went to the disk before their part had a seal, end to end in one file.

    Each read is checked against the checksums that were taken of the file's blocks on their way there. Those of the
    seal are made from such reads, and would otherwise vouch for the disk's rot.
    """

    def __init__(self, file: SharedMemory, places: Ints, checksums: NDArray[np.uint64], file_size: int) -> None:
        super().__init__(file, places)
        self._checksums, self._file_size = checksums, file_size

    def select(self, places: Ints, arena_sizes: Sequence[int]) -> "Unsealed":
        """Return the bytes at those places of the arenas."""
        (numbers, offsets, sizes), starts = places.T, starts_of(np.array(arena_sizes, np.int64))
        in_file = np.column_stack([np.zeros_like(numbers), starts[numbers] + offsets, sizes])
        return Unsealed(self._file, in_file, self._checksums, self._file_size)

    def _may_bypass_the_cache(self) -> bool:
        return False

    def _read_run(self, offset: int, size: int) -> bytes | memoryview:
        if not size:
            return b""
        start, stop = offset - offset % BLOCK_BYTES, min(round_up(offset + size, BLOCK_BYTES), self._file_size)
        if len(blocks := memoryview(super()._read_run(start, stop - start))) < stop - start:
            raise CopyLostError(_CUT_SHORT)
        found = unsealed_checksums(start, blocks)
        if not np.array_equal(found, self._checksums[start // BLOCK_BYTES :][: len(found)]):
            raise CopyLostError("Its copy on the host's disk is damaged.")
        return blocks[offset - start :][:size]


def unsealed_checksums(address: int, blocks: memoryview) -> NDArray[np.uint64]:
    return checksum_blocks(0, address, spans_of(blocks))


class Lost:
    """Stands for bytes that are gone, so that the leader can still be told what is missing."""

    is_overwritten = False

    def __init__(self, why: str) -> None:
        self.arenas = list[Arena]()
        self._why = why

    async def read(self, address: int, size: int) -> Scattered:
        raise CopyLostError(self._why)

    async def read_bytes(self, address: int, size: int) -> memoryview:
        raise CopyLostError(self._why)


@dataclass(eq=False)
class SealedPart:
    seal: Seal
    content: InMemory | OnDisk | Lost
    checksums: NDArray[np.uint64] | None = None
    """One for each block. A save has none, since it is uploaded at once, and the upload makes them in the same pass."""
    reads_for_restores: Calls = field(default_factory=Calls)
    """Those from a disk."""

    async def read(self, address: int, size: int) -> Scattered:
        """A part may be moved to disk between two calls."""
        return await self.content.read(address, size)

    async def views(self, address: int, size: int) -> list[memoryview]:
        """Return these bytes for a socket."""
        if not isinstance(content := self.content, InMemory):
            return [await content.read_bytes(address, size)]
        if isinstance(content, InFiles):
            await content.read(address, size)
        return content.views(address, size)

    async def take_checksums(self) -> NDArray[np.uint64]:
        sections = map(self._checksum_section, range(0, self.seal.size, SECTION_BYTES))
        is_read = isinstance(self.content, InFiles | OnDisk)
        at_once = lanes(_SECTIONS_AT_ONCE, SECTION_BYTES) if is_read else _SECTIONS_AT_ONCE
        return np.concatenate([np.zeros(0, np.uint64), *await run_all(sections, at_once)])

    async def check(self, give_way: Callable[[], Awaitable[None]]) -> None:
        """Raise unless it is intact. A restore needs the disk more, and checks what it reads itself."""
        if not isinstance(self.content, OnDisk):
            return self.require_intact(0, await self.take_checksums())
        for address in range(0, self.seal.size, SECTION_BYTES):
            await give_way()
            self.require_intact(address, await self._checksum_section(address))
        return None

    async def checksum(self, address: int, size: int) -> NDArray[np.uint64]:
        data = await self.read(address, size)
        return await maybe_in_thread(size, checksum_blocks, self.seal.id, address, data.spans)

    def require_intact(self, address: int, found: NDArray[np.uint64]) -> None:
        """Raise unless these checksums, of the blocks from `address` on, are those that the owner has made."""
        first = address // BLOCK_BYTES
        if self.checksums is not None and not np.array_equal(found, self.checksums[first : first + len(found)]):
            where = "in memory" if isinstance(self.content, InMemory) else "on the host's disk"
            raise CopyLostError(f"Its copy {where} is damaged.")

    async def _checksum_section(self, address: int) -> NDArray[np.uint64]:
        return await self.checksum(address, min(SECTION_BYTES, self.seal.size - address))


async def read_aside(job: Callable[[], T]) -> T:
    """Run a job that reads a disk. It must write only to memory of its own, since cancelling leaves it behind."""
    return await asyncio.get_running_loop().run_in_executor(_readers, job)


def is_overwritten(arena: Arena, generation: int) -> bool:
    """For an arena on the disk this is False if only the disk could tell. The digest or the checksums then show it."""
    found = arena.cached_generation() if arena.is_on_disk else arena.generation
    return found not in (None, generation)


def require_not_overwritten(part: SealedPart) -> None:
    if part.content.is_overwritten:
        raise CopyLostError(TAKEN)


async def require_digest(arena: Arena, digest: int) -> None:
    def hash_all() -> int:
        found, scratch = 0, np.frombuffer(_scratch(), np.uint8)
        for start in range(0, content.size, _FETCHED_BYTES):
            content.copy_to(scratch.data, start, size := min(_FETCHED_BYTES, content.size - start))
            found += hash_of(scratch[:size], start)
        return found

    content = InFiles([arena], np.array([[0, 0, arena.capacity]], np.int64), [0])
    found = await read_aside(hash_all)
    if found % 2**64 != digest:
        raise CopyLostError("Its arena on the host's disk is damaged.")


def _scratch() -> memoryview:
    """malloc would keep as much for good, for each thread that has ever had one."""
    return memoryview(mmap.mmap(-1, _FETCHED_BYTES, mmap.MAP_PRIVATE))


def _cut(places: Ints, addresses: Ints, address: int, size: int) -> Ints:
    """Return the places of these bytes. `addresses` has that of each run."""
    rows = slice(addresses.searchsorted(address, "right") - 1, addresses.searchsorted(address + size))
    starts, (numbers, offsets, sizes) = addresses[rows], places[rows].T
    lo, hi = np.maximum(starts, address), np.minimum(starts + sizes, address + size)
    return np.column_stack([numbers, offsets + lo - starts, hi - lo])
