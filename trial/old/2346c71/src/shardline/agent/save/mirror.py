"""Copies a host's part of a snapshot into the memory of a partner host, which can then upload it in that host's place.

A block's stored checksum depends on an id that is drawn at the upload, so the mirror has checksums of its own. The
source makes them, and the partner checks them when the bytes arrive and again after it has uploaded them.
"""

from collections import Counter
from collections.abc import Container

import msgspec

from shardline.agent.save import freeing
from shardline.agent.save.host_layout import HostLayout
from shardline.agent.save.memory import require_room, until_room
from shardline.agent.save.state import HostSaveState, Piece, Staging, StateOnHost
from shardline.errors import DataLossError, NotFoundError, UnavailableError
from shardline.limits import ARENAS, MIB, QUEUED_SECONDS
from shardline.native.library import crc64
from shardline.protocol.coordinator_api import LaunchId
from shardline.protocol.messages import Done
from shardline.protocol.peer_api import BeginMirror, PutMirror
from shardline.rpc.client import Client
from shardline.rpc.connection import Connection
from shardline.rpc.host_channel import Arena
from shardline.rpc.server import sending_keepalives
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier, maybe_in_thread, run_all

PIECE_BYTES = 128 * MIB
"""Each piece costs two round trips and four hand-overs to a thread. At 8 MiB, those took a fifth of the CPU."""
_PIECES_AT_ONCE = 8
_SILENCE_SECONDS = 2.5 * QUEUED_SECONDS
_ROOM_SECONDS = 3.0
"""How long a mirror waits for an older one to be dropped. The partner may hear of the drop after the sender does."""
_SPARE_BYTES = MIB // 4
"""Extra room in each arena, so that it can be reused when plain values grow a little."""


async def send(client: Client, launch: LaunchId, part: HostSaveState, partner: str) -> None:
    """Send the part to the partner. The partner itself tells the leader once it has every piece."""
    assert part.status and part.layout is not None
    arenas, pieces = part.arenas, _pieces(part.layout)

    async def put(piece: Piece) -> None:
        data = _bytes_of(arenas[piece.rank], piece)
        if piece not in part.checksums:
            checksum = await maybe_in_thread(piece.size, crc64, data)
            if part.is_overwritten:  # after this point, an overwrite would fail the partner's check
                raise DataLossError("A save has taken its arena.")
            part.checksums[piece] = checksum
        request = PutMirror(launch, part.attempt, piece.rank, piece.offset, part.checksums[piece])
        await client.call(partner, request, Done, payload=data, silence_seconds=_SILENCE_SECONDS)

    begin = BeginMirror(launch, part.status, {rank: each.staged for rank, each in part.stagings.items()})
    await client.call(partner, begin, Done, silence_seconds=_SILENCE_SECONDS)
    await run_all(map(put, pieces), _PIECES_AT_ONCE)


async def is_intact(part: HostSaveState) -> bool:
    """Whether the part's memory still matches the checksums that were made for its mirror, as far as there are any."""
    arenas = part.arenas

    async def check(piece: Piece, checksum: int) -> bool:
        return await maybe_in_thread(piece.size, crc64, _bytes_of(arenas[piece.rank], piece)) == checksum

    return all(await run_all((check(*each) for each in list(part.checksums.items())), _PIECES_AT_ONCE))


class Mirrors:
    """The parts that this host holds for others. They take at most as many sets of arenas as a worker has."""

    def __init__(self) -> None:
        self.parts: list[HostSaveState] = []
        self._missing: dict[HostSaveState, dict[tuple[int, int], Piece]] = {}
        """By rank and offset, the pieces that nobody has begun to send."""
        self._landing = Counter[HostSaveState]()
        """How many pieces are being received into each part, which may have been dropped meanwhile."""
        self._spare: list[list[Arena]] = []
        self._layout: HostLayout | None = None
        self._dropped = Notifier()

    @property
    def size(self) -> int:
        held = [list(part.arenas.values()) for part in self.parts]
        return sum(arena.capacity for arenas in (*held, *self._spare) for arena in arenas)

    async def make_room(self, request: BeginMirror, connection: Connection) -> None:
        """If the part needs new arenas, wait for the memory of those that this agent has dropped."""
        ranks, part = sorted(request.ranks), HostSaveState(request.status.attempt, is_mirror=True)
        part.stagings = {rank: Staging(None, request.ranks[rank], None) for rank in ranks}
        self._layout = layout = part.pack(self._layout)
        self._drop_spare_unless_it_fits(layout.arena_sizes)
        if not self._spare and freeing.pending_bytes():
            async with sending_keepalives(connection):
                await until_room(sum(layout.arena_sizes))

    async def begin(self, request: BeginMirror) -> bool:
        """Return whether the part is complete already, as one with no bytes is."""
        attempt, ranks = request.status.attempt, sorted(request.ranks)
        for old in [each for each in self.parts if each.attempt == attempt and each.stagings.keys() & set(ranks)]:
            if list(old.stagings) == ranks and old.state is not StateOnHost.STAGING and not old.is_unusable:
                return True
            self.drop(old)
        if not await self._dropped.until(lambda: len(self.parts) < ARENAS, _ROOM_SECONDS):
            raise UnavailableError(f"The partner holds {ARENAS} mirrors already.")
        part = HostSaveState(attempt, is_mirror=True)
        part.stagings = {rank: Staging(None, request.ranks[rank], None) for rank in ranks}
        self._layout = layout = part.pack(self._layout)
        for rank, arena in zip(ranks, self._take_arenas(layout.arena_sizes), strict=True):
            arena.begin_overwriting()
            # The source's times mean nothing on this host's clock.
            changes = {"generation": arena.generation, "copied": None, "deadline": clock.now()}
            part.stagings[rank] = Staging(None, msgspec.structs.replace(request.ranks[rank], **changes), arena)
        part.status = request.status
        self.parts.append(part)
        self._missing[part] = {(piece.rank, piece.offset): piece for piece in _pieces(layout)}
        return self._finish_if_complete(part)

    async def put(self, request: PutMirror, connection: Connection) -> bool:
        """Return whether this piece was the last of its part."""
        part = next(
            (each for each in self.parts if each.attempt == request.attempt and request.rank in each.stagings), None
        )
        if part is None:
            raise NotFoundError("The partner has dropped this snapshot.")
        if part.state is not StateOnHost.STAGING:  # a new leader has had it sent again
            return False
        if (piece := self._missing[part].pop((request.rank, request.offset), None)) is None:
            raise NotFoundError("The partner expects no such piece.")
        data = _bytes_of(part.arenas[piece.rank], piece)
        self._landing[part] += 1
        try:
            async with sending_keepalives(connection):
                await connection.fetch_payload(data)
            checksum = await maybe_in_thread(piece.size, crc64, data)
        finally:
            self._landing -= Counter([part])
            self._recycle_if_idle(part)
        if checksum != request.checksum:
            raise DataLossError("A piece of the snapshot was damaged on its way to the partner.")
        part.checksums[piece] = request.checksum
        return self._finish_if_complete(part)

    def drop(self, part: HostSaveState) -> None:
        part.move(StateOnHost.DONE)
        self.parts.remove(part)
        del self._missing[part]
        self._recycle_if_idle(part)
        self._dropped.fire()

    def close(self, spared: Container[HostSaveState] = ()) -> None:
        for part in [each for each in self.parts if each not in spared]:
            self.drop(part)
        self._spare.clear()

    def _recycle_if_idle(self, part: HostSaveState) -> None:
        """Keep a dropped part's arenas once no piece is landing in them, even if the part was never complete.

        A first mirror can run out of time because of its page faults. In new arenas, each retry would do so too.
        """
        is_idle = part.state is StateOnHost.DONE and part not in self._landing
        if is_idle and not part.is_unusable and len(self.parts) + len(self._spare) < ARENAS:
            self._spare.append(list(part.arenas.values()))

    def _finish_if_complete(self, part: HostSaveState) -> bool:
        if part.state is not StateOnHost.STAGING or part.layout is None or self._missing[part]:
            return False
        if is_complete := len(part.checksums) == len(_pieces(part.layout)):
            part.move(StateOnHost.PACKED)
        return is_complete

    def _drop_spare_unless_it_fits(self, sizes: list[int]) -> None:
        self._spare = [
            spare
            for spare in self._spare
            if len(spare) == len(sizes) and all(each.capacity >= size for each, size in zip(spare, sizes, strict=True))
        ]

    def _take_arenas(self, sizes: list[int]) -> list[Arena]:
        """Old arenas are used again, since the first write to a page costs several times what receiving it does."""
        self._drop_spare_unless_it_fits(sizes)
        if self._spare:
            return self._spare.pop(0)
        require_room(sum(sizes), "Holding another host's part of a snapshot")
        return [freeing.AgentArena.create("mirror", size + _SPARE_BYTES) for size in sizes]


def _pieces(layout: HostLayout) -> list[Piece]:
    return [
        Piece(rank, offset, min(PIECE_BYTES, size - offset))
        for rank, size in zip(layout.ranks, layout.arena_sizes, strict=True)
        for offset in range(0, size, PIECE_BYTES)
    ]


def _bytes_of(arena: Arena, piece: Piece) -> memoryview:
    return arena.view[piece.offset : piece.offset + piece.size]
