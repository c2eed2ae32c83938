"""Copies a host's sealed part of a snapshot to the memory or the disk of a partner, which can then supply it too."""

import contextlib
from collections import Counter, deque
from collections.abc import AsyncIterator, Callable
from weakref import WeakKeyDictionary

import numpy as np

from shardline.agent.save import memory
from shardline.agent.save.disk import DISK_PIECE_BYTES, DiskCopy
from shardline.agent.save.files import Standing
from shardline.agent.save.room import Room
from shardline.agent.save.sealed import InMemory, Lost, SealedPart
from shardline.agent.save.state import HostSaveState, StateOnHost
from shardline.errors import DataLossError, NotFoundError, StagingError, UnavailableError
from shardline.format.records import Attempt
from shardline.format.segments import ArrivingBlocks, Segment
from shardline.limits import ARENAS, BLOCK_BYTES, MIB, QUEUED_SECONDS, TRANSFER_SECONDS
from shardline.plan.partners import MIRRORS_MAX
from shardline.protocol.coordinator_api import LaunchId, SnapshotStatus
from shardline.protocol.messages import Done
from shardline.protocol.peer_api import BeginMirror, PutMirror
from shardline.rpc.client import Client
from shardline.rpc.connection import Connection
from shardline.rpc.host_channel import Arena
from shardline.rpc.server import sending_keepalives
from shardline.runtime.tasks import Notifier, maybe_in_thread, run_all

PIECE_BYTES = 128 * MIB
"""Each piece costs two round trips, and no memory, since it goes from one arena straight into another."""
_PIECES_AT_ONCE = 8
_SILENCE_SECONDS = 2.5 * QUEUED_SECONDS
"""For the first request only. On a slow link the pieces starve each other for longer, so they get more."""
_ROOM_SECONDS = 3.0
"""How long a mirror waits for an older one to be dropped. The partner may hear of the drop after the sender does."""
_SPARE_BYTES = MIB // 4
"""Extra room for each rank, so that an arena can be reused when plain values grow a little."""


async def send(
    client: Client,
    launch: LaunchId,
    status: SnapshotStatus,
    part: SealedPart,
    partner: str,
    is_for_a_disk: bool = False,
) -> None:
    """Send the part to the partner. The partner itself tells the leader once it has every piece."""
    seal, checksums = part.seal, part.checksums
    assert checksums is not None

    async def put(address: int) -> None:
        sums = checksums[address // BLOCK_BYTES : (address + pieces.step) // BLOCK_BYTES].tobytes()
        data = await part.views(address, min(pieces.step, seal.size - address))
        request = PutMirror(launch, seal.id, address, sums)
        await client.call(partner, request, Done, payload=data, silence_seconds=TRANSFER_SECONDS)

    begin = BeginMirror(launch, status, seal, is_for_a_disk or not isinstance(part.content, InMemory))
    pieces = _pieces(begin)
    await client.call(partner, begin, Done, silence_seconds=_SILENCE_SECONDS)
    await run_all(map(put, pieces), _PIECES_AT_ONCE)


class Mirrors:
    """The parts that this host holds for others."""

    def __init__(
        self,
        room: Room,
        in_memory_max: Callable[[], int] = lambda: ARENAS,
        standing: Callable[[HostSaveState], Standing] | None = None,
    ) -> None:
        """`in_memory_max` counts snapshots. Without `standing`, no part goes to the disk."""
        self.parts: list[HostSaveState] = []
        self._room, self._in_memory_max, self._standing = room, in_memory_max, standing
        self._piece_bytes: dict[HostSaveState, int] = {}
        self._unsent: dict[HostSaveState, set[int]] = {}
        """The addresses of the pieces that nobody has begun to send."""
        self._lacking = Counter[HostSaveState]()
        """How many pieces have yet to arrive intact."""
        self._landing = Counter[Arena]()
        """How many pieces are being received into each arena, whose part may have been dropped meanwhile."""
        self._needless = deque[int](maxlen=ARENAS * MIRRORS_MAX)
        """The seals of parts that were here already when a new leader had them sent again."""
        self._allocated = WeakKeyDictionary[Arena, int]()
        """How much of each arena a complete part has filled. Allocating that again would still visit every page."""
        self._spare: list[Arena] = []
        self._dropped = Notifier()

    @property
    def size(self) -> int:
        return sum(arena.capacity for arena in {*self._spare}.union(*(part.arenas for part in self.parts)))

    async def make_room(self, request: BeginMirror, connection: Connection) -> None:
        """If the part needs a new arena that does not fit, wait for the memory that this agent can free."""
        self._drop_spare_unless_it_fits(size := request.seal.size)
        if self._in_memory_max() and not self._spare and size > memory.room(self._room.folders.memory):
            async with sending_keepalives(connection):
                await self._room.make()

    async def begin(self, request: BeginMirror) -> bool:
        """Return whether the part is complete already, as one with no bytes is."""
        attempt, seal = request.status.attempt, request.seal
        if self._keep_or_drop_rivals(request):
            self._needless.append(seal.id)
            return True
        part, most = HostSaveState(attempt, is_mirror=True), self._in_memory_max()
        checksums = np.zeros(-(-seal.size // BLOCK_BYTES), np.uint64)
        part.sealed, part.status = SealedPart(seal, Lost("It has yet to arrive."), checksums), request.status
        if not most and request.is_for_a_disk and self._room.disk.folder:
            self.drop_spare()
            self.parts.append(part)
            part.disk_copy = copy = DiskCopy(self._room.disk)
            async with self._on_disk(part):
                await copy.create(self._room.disk.folder, seal.size)
            part.sealed.content = copy.content
        else:
            if not await self._dropped.until(
                lambda: len(self._per_snapshot().keys() - {attempt}) < most, _ROOM_SECONDS
            ):
                raise UnavailableError(f"The partner holds mirrors of {most} snapshots already.")
            (arena := self._take_arena(seal.size, len(seal.summary.ranks))).begin_overwriting()
            part.sealed.content = InMemory.end_to_end(arena, seal.size)
            self.parts.append(part)
        self._needless = deque((each for each in self._needless if each != seal.id), self._needless.maxlen)
        self._unsent[part], self._piece_bytes[part] = set(pieces := _pieces(request)), pieces.step
        self._lacking[part] = len(pieces)
        return await self._finish_if_complete(part)

    async def put(self, request: PutMirror, connection: Connection) -> bool:
        """Return whether this piece was the last of its part."""
        if request.seal in self._needless:
            return False
        part = next((each for each in self.parts if each.sealed and each.sealed.seal.id == request.seal), None)
        if part is None or (sealed := part.sealed) is None or sealed.checksums is None:
            raise NotFoundError("The partner has dropped this snapshot.")
        if (address := request.address) not in self._unsent.get(part, ()):
            raise NotFoundError("The partner expects no such piece.")
        self._unsent[part].remove(address)
        size = min(self._piece_bytes[part], sealed.seal.size - address)
        async with sending_keepalives(connection):
            if copy := part.disk_copy:
                async with self._room.disk.buffers.borrow(size) as buffer:
                    await _receive(request, connection, buffer[:size])
                    async with self._on_disk(part):
                        await copy.write(address, size, buffer)
            else:
                await self._land(part, request, connection, size)
            checksums = np.frombuffer(request.checksums, np.uint64)
            sealed.checksums[address // BLOCK_BYTES :][: len(checksums)] = checksums
            self._lacking -= Counter([part])
            return await self._finish_if_complete(part)

    async def _land(self, part: HostSaveState, request: PutMirror, connection: Connection, size: int) -> None:
        (arena,), address = part.arenas, request.address
        self._landing[arena] += 1
        try:
            if address + size > self._allocated.get(arena, 0):
                await maybe_in_thread(size, arena.allocate, address, size)
            await _receive(request, connection, arena.view[address : address + size])
        finally:
            self._landing -= Counter([arena])
            if part not in self.parts:
                self._recycle_if_idle(arena)

    @contextlib.asynccontextmanager
    async def _on_disk(self, part: HostSaveState) -> AsyncIterator[None]:
        try:
            yield
        except OSError as error:
            if part in self.parts:
                self.drop(part)
            raise StagingError(f"The partner's disk does not take the mirror: {error.strerror}.") from None
        if part not in self.parts:
            raise NotFoundError("The partner has dropped this snapshot.")

    def adopt(self, part: HostSaveState) -> bool:
        """Take a complete part that an earlier agent has left, unless this one has a mirror of those ranks by now."""
        if is_new := not any(each.attempt == part.attempt and each.ranks == part.ranks for each in self.parts):
            self.parts.append(part)
            del self._spare[self._spare_max() :]
        return is_new

    def drop(self, part: HostSaveState) -> None:
        arenas = [] if part.is_unusable else part.arenas
        part.move(StateOnHost.DONE)
        self.parts.remove(part)
        self._unsent.pop(part, None)
        self._piece_bytes.pop(part, None)
        del self._lacking[part]
        self.recycle(arenas)

    def recycle(self, arenas: list[Arena]) -> None:
        for arena in arenas:
            self._recycle_if_idle(arena)
        self._dropped.fire()

    def drop_spare(self) -> None:
        self._spare.clear()

    def close(self) -> None:
        for part in list(self.parts):
            self.drop(part)
        self.drop_spare()

    def _keep_or_drop_rivals(self, request: BeginMirror) -> bool:
        """Return whether this part is here already, if under another seal. A leader may have called it held by that."""
        ranks = request.seal.summary.ranks
        for old in [each for each in self.parts if each.attempt == request.status.attempt and {*each.ranks} & {*ranks}]:
            if old.ranks == ranks and old.sealed_for == request.seal.plan_digest:
                return True
            self.drop(old)
        return False

    def _recycle_if_idle(self, arena: Arena) -> None:
        """Keep a dropped part's arena once no piece is landing in it, even if the part was never complete.

        A first mirror can run out of time because of its page faults. In a new arena, each retry would do so too.
        """
        if arena not in self._landing and self._room.may_reuse(arena):
            self._spare.append(arena)
        del self._spare[self._spare_max() :]

    def _per_snapshot(self) -> Counter[Attempt]:
        return Counter(each.attempt for each in self.parts if each.arenas)

    def _spare_max(self) -> int:
        """A host has several parts of one snapshot if the racks are uneven, or if another host takes none."""
        counts = self._per_snapshot()
        return max(self._in_memory_max() * max(counts.values(), default=1) - counts.total(), 0)

    async def _finish_if_complete(self, part: HostSaveState) -> bool:
        if part.state is not StateOnHost.STAGING or self._lacking[part]:
            return False
        assert part.sealed
        if part.disk_copy and self._standing:
            async with self._on_disk(part):
                await part.disk_copy.describe(part.sealed, self._standing(part))
        else:
            self._allocated[part.arenas[0]] = part.sealed.seal.size
        part.move(StateOnHost.PACKED)
        return True

    def _drop_spare_unless_it_fits(self, size: int) -> None:
        self._spare = [each for each in self._spare if each.capacity >= size]

    def _take_arena(self, size: int, ranks: int) -> Arena:
        """An old arena is used again, since the first write to a page costs several times what receiving it does."""
        self._drop_spare_unless_it_fits(size)
        if self._spare:
            return self._spare.pop(0)
        memory.require_room_for_mirror(size, self._room.folders.memory)
        return self._room.new_arena(size + ranks * _SPARE_BYTES)


async def _receive(request: PutMirror, connection: Connection, into: memoryview) -> None:
    piece = Segment(0, len(into), 1, 0, request.seal, request.address)
    arriving = ArrivingBlocks(piece, piece.blocks, into)
    await connection.fetch_payload(into, arriving.advance)
    if arriving.checksums() != request.checksums:
        raise DataLossError("A piece of the snapshot was damaged on its way to the partner.")


def _pieces(mirror: BeginMirror) -> range:
    """The addresses at which a part is cut for its way. Even a small one is cut, since each piece has one thread."""
    blocks = -(-mirror.seal.size // (_PIECES_AT_ONCE * BLOCK_BYTES))
    most = min(PIECE_BYTES, DISK_PIECE_BYTES) if mirror.is_for_a_disk else PIECE_BYTES
    return range(0, mirror.seal.size, min(max(blocks * BLOCK_BYTES, MIB), most))
