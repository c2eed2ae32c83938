"""Assigns the owners of a restore's partitions. Hosts send their demand, and learn who owns the blocks that they share.

The hosts then report their progress, so that an owner can evict the partitions that nobody will ask for again.
"""

import asyncio
import contextlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from functools import cache

import msgspec
import numpy as np

from shardline.errors import InvalidInputError
from shardline.format.parsing import require
from shardline.format.tables import pack_table, unpack_table
from shardline.limits import MIB
from shardline.plan.restore import owners
from shardline.plan.restore.owners import DUE_MAX, DemandedRuns, HostDemand, share_out
from shardline.protocol.restore_api import AwaitWatermark, Demand, Owners, Progress, Watermark
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier, TaskScope, in_thread, wait_for_event

ANSWERED_HOSTS_MAX = 64
"""More hosts than this fetch their answer with `GetOwners`, which a group of them sends only once."""
_DEMANDS_BYTES_MAX = 64 * MIB
_ANSWERS_SECONDS = 30.0
_LINGERS_MAX = 6
"""How many lingers to wait for hosts that are still planning. One that is left out may read the whole checkpoint."""
SILENT_SECONDS_MAX = 30.0
"""How long owners keep their partitions for a host that has fallen silent.

A restore ends with its slowest host, so the wait costs the job nothing. If the host returns later, every partition that
it missed is read from storage again.
"""


def linger_seconds(world_size: int, checkpoint_size: int) -> float:
    """How long the hosts that have asked wait for a further one. The wait is short for a small checkpoint.

    A host that is left out may have to read the whole checkpoint alone, which takes half an hour at 5 TB. So the wait
    grows with the checkpoint, by a second for every 80 GiB.
    """
    for_its_size = min(checkpoint_size / (64 * owners.PARTITION_BYTES), SILENT_SECONDS_MAX)
    return max(min(2 + world_size / 512, 0.5 + checkpoint_size / (8 * MIB)), for_its_size)


def answer(demands: Sequence[Demand]) -> tuple[Owners, set[int]]:
    """Return the one answer for all hosts that share, and their nonces. A malformed demand is left out."""
    common, sharers, hosts = list[DemandedRuns](), list[Demand](), list[HostDemand]()

    @cache
    def position_of(runs: bytes) -> int:
        common.append(_unpack_runs(runs))
        return len(common) - 1

    for demand in sorted(demands, key=lambda each: each.ranks):
        with contextlib.suppress(InvalidInputError):
            if demand.address and demand.runs:
                hosts.append(HostDemand(_unpack_runs(demand.runs), tuple(map(position_of, demand.common))))
                sharers.append(demand)
    if len(sharers) < 2 or not len(partitions := share_out(hosts, common)):
        return Owners(is_ready=True), set()
    return Owners(True, pack_table(partitions), [each.address for each in sharers]), {each.nonce for each in sharers}


def _unpack_runs(runs: bytes) -> DemandedRuns:
    require((table := unpack_table(DemandedRuns, runs, _DEMANDS_BYTES_MAX)).are_sound(), "the runs are not in order")
    return table


@dataclass
class _Batch:
    demands: dict[int, Demand] = field(default_factory=dict)
    answers: dict[int, Owners] = field(default_factory=dict)
    is_answered: asyncio.Event = field(default_factory=asyncio.Event)


class OwnerAssignment:
    """Answers hosts in batches. Those that are too late for one batch form the next, so a straggler holds nobody up."""

    def __init__(self, world_size: int, linger: float, background: TaskScope) -> None:
        self._world_size = world_size
        self._linger = linger
        self._background = background
        self._ranks: set[int] = set()
        self._forming: _Batch | None = None
        self._batches: dict[int, _Batch] = {}
        self._last_arrival = self._last_word = 0.0
        self._is_complete = Notifier()
        self._assigned: dict[int, Owners] = {}
        """The answer that each rank was given, in case it asks again because its agent was restarted."""
        self._large_answers: dict[int, Owners] = {}
        self._positions = np.zeros(world_size, np.int64)
        # A new leader knows no positions. It must not release any partition before the hosts have had time to report.
        self._heard_at = np.full(world_size, clock.now())
        self._watermark = self._slowest = 0
        """The watermark cannot rise while this rank stays at it, so most reports need no look at the others."""
        self._has_risen = Notifier()

    async def ask(self, demands: Sequence[Demand]) -> list[Owners]:
        """Answer them all once any is ready. A combiner sends those of its group together."""
        batches = list(map(self._take, demands))
        if (waiting := [each for each in batches if each]) and not any(each.is_answered.is_set() for each in waiting):
            # All waits end at the same moments, so a group's hosts ask again together, whenever they have first asked.
            hold = min(max(each.hold_seconds for each in demands), _ANSWERS_SECONDS)
            await wait_for_event(waiting[0].is_answered, hold - clock.now() % hold if hold > 0 else 0)
        return [
            (batch.answers.get(each.nonce) or Owners(batch.is_answered.is_set())) if batch else Owners(is_ready=False)
            for each, batch in zip(demands, batches, strict=True)
        ]

    def _take(self, demand: Demand) -> _Batch | None:
        if demand.runs is None:
            self._last_word = clock.now()
            return None
        if demand.nonce not in self._batches:
            if demand.address and (owners := self._unfinished_partitions(demand.ranks)):
                resumed = _Batch(answers={demand.nonce: msgspec.structs.replace(owners, is_resumed=True)})
                resumed.is_answered.set()
                return resumed
            if self._forming is None:
                self._forming = _Batch()
                self._background.spawn(self._conduct(self._forming))
            self._forming.demands[demand.nonce], self._batches[demand.nonce] = demand, self._forming
            self._ranks.update(demand.ranks)
            self._last_arrival = self._last_word = clock.now()
            if len(self._ranks) >= self._world_size:
                self._is_complete.fire()
        return self._batches[demand.nonce]

    def whole_answer(self, batch: int) -> Owners:
        return self._large_answers.get(batch) or Owners(is_ready=False)

    async def hear(self, request: Progress | AwaitWatermark) -> Watermark:
        if isinstance(request, Progress):
            self._note(request.positions)
        else:
            self._note({})
            hold = min(request.hold_seconds, _ANSWERS_SECONDS)
            await self._has_risen.until(lambda: self._watermark >= request.position, hold)
        return Watermark(self._watermark)

    def _note(self, positions: Mapping[int, int]) -> None:
        ranks, reached = (np.fromiter(each, np.int64, len(positions)) for each in (positions, positions.values()))
        now, is_known = clock.now(), ranks < self._world_size
        self._positions[ranks[is_known]], self._heard_at[ranks[is_known]] = np.minimum(reached[is_known], DUE_MAX), now
        slowest = self._slowest
        is_still_behind = (
            self._positions[slowest] == self._watermark and now - self._heard_at[slowest] < SILENT_SECONDS_MAX
        )
        if is_still_behind and (reached >= self._watermark).all():
            return
        awaited = np.where(now - self._heard_at < SILENT_SECONDS_MAX, self._positions, DUE_MAX)
        before, self._watermark = self._watermark, int(awaited.min())
        behind = np.flatnonzero(awaited == self._watermark)
        self._slowest = int(behind[len(behind) // 2])  # hosts tend to report in order, so the first would move next
        if self._watermark > before:
            self._has_risen.fire()

    def _unfinished_partitions(self, ranks: list[int]) -> Owners | None:
        """Find these ranks' earlier answer.

        In a new batch, a host that wants strips would read the whole checkpoint alone.
        """
        unfinished = (rank for rank in ranks if rank in self._assigned and self._positions[rank] < DUE_MAX)
        return next((self._assigned[rank] for rank in unfinished), None)

    def _deadline(self) -> float:
        return min(self._last_word + self._linger, self._last_arrival + _LINGERS_MAX * self._linger)

    async def _conduct(self, batch: _Batch) -> None:
        while len(self._ranks) < self._world_size and (left := self._deadline() - clock.now()) > 0:
            await self._is_complete.until(lambda: len(self._ranks) >= self._world_size, left)
        self._forming = None
        try:
            shared, sharers = await in_thread(answer, list(batch.demands.values()))
            if len(sharers) > ANSWERED_HOSTS_MAX:
                self._large_answers[number := 1 + clock.new_id() // 2] = shared
                shared = Owners(is_ready=True, batch=number)
            positions: dict[int, int] = {}
            for nonce, demand in batch.demands.items():
                batch.answers[nonce] = owners = shared if nonce in sharers else Owners(is_ready=True)
                self._assigned.update((rank, owners) for rank in demand.ranks if rank < self._world_size)
                positions |= dict.fromkeys(demand.ranks, 0 if nonce in sharers else DUE_MAX)
            self._note(positions)
        finally:
            batch.is_answered.set()
        await asyncio.sleep(_ANSWERS_SECONDS)
        for nonce in batch.demands:
            del self._batches[nonce]
