"""Keeps a launch's footing on this host, and tells each worker what it may take. See journal/a-footing.md.

A worker takes no more than its allowance, and asks before it would. It still checks the free memory as it goes.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass

from shardline.agent.save import memory
from shardline.agent.save.room import Room
from shardline.agent.worker_channel import WorkerChannel
from shardline.limits import ARENAS, DIP_MARGIN, MIB
from shardline.plan.footing import Footing, choose_footing
from shardline.protocol.agent_api import Allowance
from shardline.protocol.coordinator_api import LaunchMember
from shardline.rpc.host_channel import SharedMemory
from shardline.runtime import clock
from shardline.runtime.memory import private_bytes
from shardline.runtime.tasks import TaskScope

log = logging.getLogger(__name__)

_GROWTH_BYTES_A_SECOND = 16e9
"""About how fast a host's ranks can take fresh pages."""
_REVIEW_SECONDS_MIN, _REVIEW_SECONDS_MAX = 0.01, 1.0


@dataclass
class _Rank:
    member: LaunchMember
    channel: WorkerChannel
    size: int | None = None
    """What it stages, once it has said so."""
    taken: int = 0
    dip: int | None = None
    told: Allowance | None = None


class Allowances:
    def __init__(self, room: Room, mirror_bytes: Callable[[], int], on_change: Callable[[], None]) -> None:
        self.footing = Footing()
        self.headroom = memory.Headroom(mirror_bytes)
        self._room, self._mirror_bytes, self._on_change = room, mirror_bytes, on_change
        self._ranks: dict[int, _Rank] = {}
        """By nonce."""
        self._memory = self._disk = 0.0
        """What the launch may take, with what it has."""
        self._ceiling = math.inf
        """It never rises, since a trainer that has needed the memory once may need it again at any moment."""
        self._measured_for = 0, 0
        """The share, and the bytes that other launches had."""
        self._private_bytes = 0
        """What the agent had when the footing was settled."""
        self._free_in_this_pass: float | None = None
        self._last_on_disk = -math.inf
        self._background = TaskScope()
        self._making_room: asyncio.Task[str] | None = None
        self._looking: asyncio.Task[None] | None = None

    @property
    def taken(self) -> int:
        return sum(each.taken for each in self._writers() if not each.member.left) + self._mirror_bytes()

    @property
    def skips(self) -> bool:
        """Whether some rank has been told to skip snapshots."""
        return any(each.told and not each.told.takes_snapshots for each in self._writers())

    def add(self, member: LaunchMember, channel: WorkerChannel) -> None:
        if not member.read_only:
            self._ranks[member.nonce] = _Rank(member, channel)

    def note_taken(self, member: LaunchMember, taken: int) -> None:
        if rank := self._ranks.get(member.nonce):
            rank.taken = taken

    def note_dip(self, member: LaunchMember, dip: int) -> None:
        if rank := self._ranks.get(member.nonce):
            rank.dip = dip

    def note_staged(self, member: LaunchMember) -> None:
        self.headroom.measure(member.nonce, _total([each.dip for each in self._writers()]) / DIP_MARGIN)

    def note_joined(self, member: LaunchMember) -> None:
        """Until the share is known, the ranks get equal parts of what is free."""
        if (rank := self._ranks.get(member.nonce)) and not rank.told:
            ranks = max(len(self._writers()), 1)
            bytes_max, buffer_bytes = self._measure_for_joining() / ranks, self._room.buffer_bytes
            self._tell(rank, Allowance(self.footing, bytes_max, ranks=ranks, buffer_bytes=buffer_bytes))

    def _measure_for_joining(self) -> float:
        """A host's ranks are admitted in one pass of the loop, and each would wait for the looks of all before it."""
        if self._free_in_this_pass is None:
            self._free_in_this_pass = self._room.budget_left()
            asyncio.get_running_loop().call_soon(setattr, self, "_free_in_this_pass", None)
            with contextlib.suppress(OSError):  # The worker looks for itself too.
                self._free_in_this_pass, self._private_bytes = self._measure(), private_bytes()
        return self._free_in_this_pass

    def note_shortage(self) -> None:
        """A worker has found less memory than it was allowed. Its limit need not be this agent's."""
        self._fall_to(self.taken)

    def note_snapshot_on_disk(self) -> None:
        disk, self._last_on_disk = self._room.disk, clock.now()
        disk.wear.add(self._share(), disk.drive_bytes)
        disk.begin(disk.wear.store)
        self._decide()

    def is_settled(self, sizes: Mapping[int, int], is_snapshot: bool) -> bool:
        """Hear what the ranks have staged. A snapshot must wait while dead jobs make room for a better footing."""
        for rank in self._writers() if is_snapshot or not self._measured_for[0] else ():  # A save may stage more.
            if (size := sizes.get(rank.member.rank)) is not None:
                # If room were made for one snapshot and then settled for a smaller one, the first would begin anew.
                rank.size = max(size, rank.size or 0) if self._making_room else size
        if not is_snapshot:
            return True
        if self._making_room:
            return False
        if self.footing.arenas < ARENAS and not (self.footing.has_disk or self._looking):
            self._looking = self._background.spawn(self._look_again())
        if self._circumstances() == self._measured_for:
            return True
        has_grown = self._share() > self._measured_for[0]
        self._memory = self._measure() if has_grown else max(self._memory, self._measure())
        if has_grown and self._choose().arenas < ARENAS:
            self._making_room = self._background.spawn(self._make_room())
            self._making_room.add_done_callback(self._settle_with_room)
            return False
        return self._settle()

    async def grant(self, member: LaunchMember, size: int) -> tuple[str, SharedMemory | None]:
        """Answer a worker that has no room for an arena: what is in the way, and a file on the disk if one fits."""
        self._ranks[member.nonce].size = size
        self._measured_for = self._measured_for[0], -1  # The next snapshot may be smaller again.
        obstacle = await self._make_room()
        self._decide()
        file, free = await self._room.disk.nameless_file(self._room.folders.spill)
        return obstacle, file if size <= free else None

    async def keep_reviewing(self) -> None:
        while True:
            seconds = _REVIEW_SECONDS_MAX
            with contextlib.suppress(OSError):  # There is no descriptor to look with.
                seconds = min(max(self.review() / _GROWTH_BYTES_A_SECOND, _REVIEW_SECONDS_MIN), seconds)
            await asyncio.sleep(seconds)

    def review(self) -> float:
        """Give memory back if the trainer has grown. Return by how much it may grow before the next look."""
        footing, share, taken = self.footing, self._share(), self.taken
        if not footing.is_in_memory:
            self._decide()  # Snapshots may have waited for the budget of writes.
        if not (share and taken):
            return math.inf
        to_come = footing.mirrors * share - self._mirror_bytes()  # It is negative while mirrors wait for the disk.
        if (margin := memory.margin(taken, self._private_bytes)) < 0:
            self._fall_to(self._measure(leaves_dips=False) + min(to_come, 0))
        elif margin < to_come + (share / 2 if footing.arenas == ARENAS else 0):  # The third gains little.
            self._fall_to((footing.arenas + footing.mirrors) * share - 1)
        return margin

    async def close(self) -> None:
        await self._background.close()

    def _fall_to(self, ceiling: float) -> None:
        if ceiling < self._ceiling:
            self._memory = self._memory or self._measure()
            self._ceiling = ceiling
            if self._choose() != self.footing:
                self._background.spawn(self._make_room()).add_done_callback(lambda _: self._decide())
            if self._choose().arenas:  # otherwise it takes the disk to tell
                self._decide()

    async def _make_room(self) -> str:
        obstacle = await self._room.make()
        self._disk = self._disk or await self._measure_disk()
        self._memory = max(self._memory, self._measure())  # Ranks that are taking theirs make it look like less.
        return obstacle

    async def _look_again(self) -> None:
        """A disk that was short of room may have some by now, as when a dead job's parts have gone."""
        free, self._looking = await self._measure_disk(), None
        if free > self._disk:
            self._disk = free
            self._decide()

    async def _measure_disk(self) -> int:
        disk = self._room.disk
        return (await disk.nameless_file(disk.folder))[1] or (await disk.nameless_file(self._room.folders.spill))[1]

    def _settle_with_room(self, making: asyncio.Task[str]) -> None:
        """This must not wait for the next snapshot, since a rank that has no arena left takes none."""
        if not making.cancelled():
            self._settle()
            self._on_change()

    def _settle(self) -> bool:
        self._making_room, self._measured_for = None, self._circumstances()
        self._private_bytes = private_bytes()
        if self.taken and not self._choose().is_in_memory and self._choose().arenas:
            self._ceiling = min(self._ceiling, self._memory)  # Once its arenas have gone, it would take new ones.
        self._decide()
        return True

    def _decide(self) -> None:
        if not (share := self._share()):
            return
        footing, ranks = self._choose(), len(self._writers())
        for_arenas = min(self._memory, self._ceiling) - footing.mirrors * share if footing.is_in_memory else 0
        if not footing.arenas:  # With no disk, a worker may use the slack before it refuses.
            footing, for_arenas = Footing(1, 0), self._room.budget_left() + self.taken
        if footing != self.footing:
            log.info("With a share of %.0f MiB, this host has %s", share / MIB, footing)
            self.footing = footing
            self._on_change()
        skipped = self.skips
        for rank in self._writers():
            part = share / ranks if rank.size is None else rank.size
            # Without a snapshot nothing is committed, so the budget of writes stops them only for so long.
            waits = self._room.disk.wear.is_spent and clock.now() < self._last_on_disk + rank.member.commit_every
            bytes_max, takes_snapshots = for_arenas * max(part, 1) / share, footing.is_in_memory or not waits
            self._tell(rank, Allowance(footing, bytes_max, takes_snapshots, ranks))
        if skipped and not self.skips:
            self._on_change()

    def _choose(self) -> Footing:
        writers = self._writers()
        is_mirrored = all(each.member.mirror and each.member.world_size > len(writers) for each in writers)
        return choose_footing(self._share(), min(self._memory, self._ceiling), self._disk, is_mirrored)

    def _tell(self, rank: _Rank, allowance: Allowance) -> None:
        if allowance != rank.told:
            rank.told = allowance
            rank.channel.send(allowance)

    def _measure(self, leaves_dips: bool = True) -> float:
        """A trainer that has made memory short is not in its dip."""
        dips = _total([each.dip for each in self._writers()]) if leaves_dips else 0
        return min(self._room.memory_for(self.taken, self._share() or math.inf, dips), self._ceiling)

    def _circumstances(self) -> tuple[int, int]:
        return self._share(), self._room.bytes_taken() - self.taken

    def _share(self) -> int:
        return _total([each.size for each in self._writers()])

    def _writers(self) -> list[_Rank]:
        return [each for each in self._ranks.values() if each.member.epoch]


def _total(figures: list[int | None]) -> int:
    """A rank that has not said its figure yet is taken to be like the others."""
    known = [each for each in figures if each is not None]
    return sum(known) * len(figures) // max(len(known), 1)
