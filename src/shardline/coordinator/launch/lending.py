"""Lends one launch's snapshots to restores, which read them from the hosts' memory.

A job keeps none for a reader, who must then read a later one. If the reader cannot, the job commits it instead.
Only the one that a newer job goes on from stays.
"""

import asyncio
import hashlib
import math
from collections.abc import Sequence, Set
from functools import cache

from shardline.coordinator.launch.ledger import Ledger
from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.launch.mirroring import Mirroring
from shardline.coordinator.launch.parts import PartHolder
from shardline.coordinator.launch.planner import Planner
from shardline.coordinator.launch.save import CachedPlan, LeaderSave
from shardline.coordinator.records import rules
from shardline.errors import UnavailableError
from shardline.format.manifest import Manifest
from shardline.format.records import HELD_SERIALS, Held
from shardline.format.segments import Segment
from shardline.limits import FALLBACK_SECONDS
from shardline.plan.save import segment_starts
from shardline.protocol.restore_api import Placement
from shardline.runtime import clock


class Loan:
    """A snapshot as a restore sees it: a manifest whose segments are in the memory of their parts' holders."""

    def __init__(
        self, snapshot: LeaderSave, plan: CachedPlan, membership: Membership, since: float, sick: Set[int]
    ) -> None:
        """The holders were summoned at the time `since`. The `sick` agents are asked only for what no other has."""
        self._sick = sick
        self.snapshot, self.plan, self._membership, self._since = snapshot, plan, membership, since
        segments, self._part_of = list[Segment](), list[bytes]()
        for digest, share in plan.assignments.items():
            for start in (starts := segment_starts(share.size)):
                segments.append(Segment(0, min(starts.step, share.size - start), 1, 1, address=start))
                self._part_of.append(digest)
        self.manifest = Manifest(segments, plan.page_index)

    def locate(self, numbers: Sequence[int]) -> list[Placement]:
        holders_of, placements = cache(self._holders_of), list[Placement]()
        for number in numbers:
            segment, (seal, first, second) = self.manifest.segments[number], holders_of(self._part_of[number])
            sealed = Segment((seal + segment.address) % (1 << 63), segment.size, 1, 1, seal, segment.address)
            placements.append(Placement(sealed, [], first, other_address=second))
        return placements

    def _holders_of(self, digest: bytes) -> tuple[int, str, str]:
        """Return the best one's seal, since an agent that has replaced a dead one seals anew, and two addresses."""
        barrier, membership, now = self.snapshot.barrier, self._membership, clock.now()
        if (part := barrier.parts.get(digest)) is None:
            raise UnavailableError(f"The hosts have yet to say who holds step {barrier.attempt.step}.")

        def is_alive(holder: PartHolder) -> bool:
            is_heard = membership.has_called(holder.agent, self._since) and not membership.is_replaced(holder.agent)
            return is_heard and membership.silence(holder.agent, now) < FALLBACK_SECONDS

        able = sorted(barrier.able_holders(part), key=lambda each: (each.agent in membership.slow_agents, each))
        holders = list(filter(is_alive, able)) or able
        holders = [each for each in holders if each.agent not in self._sick] or holders
        seal = next((part.seals[each] for each in holders if part.sealed_for[each] == self.plan.digest), 0)
        # An owner says that it has sealed its part only with its next status.
        addresses = [membership.address(each.agent) for each in holders if part.seals[each] in (seal, 0)]
        first, second, *_ = [*dict.fromkeys(filter(None, addresses)), "", ""]
        return seal, first, second


class Lending:
    def __init__(self, ledger: Ledger, membership: Membership, planner: Planner, mirroring: Mirroring) -> None:
        self._mirroring = mirroring
        self._ledger = ledger
        self._membership = membership
        self._planner = planner
        self._offered_since, self._shunned = -math.inf, set[int]()
        self._loan: Loan | None = None
        self._planning = asyncio.Lock()

    @property
    def size(self) -> int:
        """That of the snapshot whose manifest was last asked for."""
        return sum(share.size for share in self._loan.plan.assignments.values()) if self._loan else 0

    def find(self, sequence: int) -> LeaderSave | None:
        return next((each for each in self._ledger.snapshots() if each.sequence == sequence and each.is_sound), None)

    def is_at_hand(self, snapshot: LeaderSave, since: float) -> bool:
        """Whether each part is sealed on a host that has called since then."""
        barrier, has_called = snapshot.barrier, self._membership.has_called
        return barrier.is_complete and all(
            any(
                part.sealed_for[each] == barrier.plan_digest() and has_called(each.agent, since)
                for each in barrier.able_holders(part)
            )
            for part in barrier.parts.values()
        )

    def offer(self, snapshot: LeaderSave, since: float) -> Held:
        """Its holders were summoned at the time `since`."""
        self._offered_since, self._loan, self._shunned = since, None, self._mirroring.shunned()
        record, digest, sequence = self._ledger.record, snapshot.barrier.plan_digest(), snapshot.sequence
        name = hashlib.blake2b(f"{record.roster} {sequence}".encode() + digest, digest_size=7).digest()
        serial, tried = HELD_SERIALS + int.from_bytes(name), (snapshot.attempt.restores, snapshot.attempt.generation)
        return Held(serial, snapshot.attempt.step, record.world_size, record.epoch, sequence, digest, tried)

    def insisted_on(self, needless: list[LeaderSave]) -> LeaderSave | None:
        """The newest of these whose readers cannot turn to another, if nothing stands in the way of its commit."""
        ledger, record = self._ledger, self._ledger.record
        if not needless or any(each.committing or not each.is_snapshot for each in ledger.live.values()):
            return None
        pinned = {each.sequence for each in rules.firmly_pinned(ledger.run, record)}
        fit = (
            each
            for each in ledger.uncommitted_snapshots()[::-1]
            if each in needless and each.is_sound and not each.has_failed
        )
        return next(
            (each for each in fit if each.sequence in pinned and each.attempt.restores >= record.restores), None
        )

    def spare(self, needless: list[LeaderSave]) -> list[LeaderSave]:
        """Return those of the snapshots that the job no longer needs which no newer job goes on from either."""
        if self._loan and self._loan.snapshot.attempt not in self._ledger.live:
            self._loan = None
        record = self._ledger.record
        kept = {record.continued}
        if needless and self._membership.departed:  # its restart need not read another, and no job lacks the arena
            kept |= {each.sequence for each in rules.adoptable_snapshots(self._ledger.run, record)}
        return [each for each in needless if not (each.is_sound and record.committed_sequence < each.sequence in kept)]

    async def loan(self, held: Held) -> Loan:
        """A new leader can make the manifest only once the hosts have sent their layouts again."""
        async with self._planning:
            snapshot = self.find(held.sequence)
            plan = snapshot and await self._planner.plan(snapshot, self._ledger.live.values())
            if not (snapshot and plan and plan.digest == held.plan_digest):
                raise UnavailableError(f"Some host that holds the snapshot of step {held.step} does not answer.")
            if not (self._loan and self._loan.snapshot is snapshot and self._loan.plan is plan):
                sick = self._shunned & self._membership.slow_agents
                self._loan = Loan(snapshot, plan, self._membership, self._offered_since, sick)
            return self._loan
