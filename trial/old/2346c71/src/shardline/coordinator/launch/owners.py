"""Assigns the owners of a restore's partitions. Hosts send their demand, and learn who owns the blocks that they share.

The hosts then report their progress, so that an owner can evict the partitions that nobody will ask for again.
"""

import asyncio
import contextlib
from collections.abc import Sequence
from dataclasses import dataclass, field

import msgspec
import numpy as np

from shardline.errors import InvalidInputError
from shardline.format.tables import pack_table, unpack_table
from shardline.limits import MIB
from shardline.plan.restore import owners
from shardline.plan.restore.owners import DUE_MAX, Candidates, DemandedRuns, share_out
from shardline.protocol.coordinator_api import Demand, Owners, Progress, Watermark
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier, TaskScope, in_thread, wait_for_event

_OWNERS_PER_PARTITION = 3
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


def answer(demands: Sequence[Demand]) -> dict[int, Owners]:
    """Return each host's answer by nonce.

    A host that does not share, or sends a malformed demand, gets no partitions.
    """
    sharers, tables = [], []
    for demand in demands:
        with contextlib.suppress(InvalidInputError):
            if (
                demand.address
                and demand.runs
                and (table := unpack_table(DemandedRuns, demand.runs, _DEMANDS_BYTES_MAX)).are_sound()
            ):
                sharers.append(demand)
                tables.append(table)
    answers = {demand.nonce: Owners(is_ready=True) for demand in demands}
    if len(sharers) < 2:
        return answers
    partitions, rows_by_host = share_out(tables)
    # Each partition has its own fallbacks, so the partitions of a lost owner go to different hosts.
    step = 1 + partitions.number * 0x9E3779B1 % (len(sharers) - 1)
    others = (step[:, None] - 1 + np.arange(min(_OWNERS_PER_PARTITION, len(sharers)) - 1)) % (len(sharers) - 1) + 1
    owners = np.column_stack([partitions.owner, (partitions.owner[:, None] + others) % len(sharers)])
    for host, (demand, read) in enumerate(zip(sharers, rows_by_host, strict=True)):
        is_told = partitions.owner == host
        is_told[read] = True
        if is_told.any():
            theirs = owners[is_told]
            is_named = np.bincount(theirs.ravel(), minlength=len(sharers)) > 0
            addresses = [sharers[other].address for other in np.flatnonzero(is_named).tolist()]
            candidates = Candidates((np.cumsum(is_named) - 1)[theirs])
            answers[demand.nonce] = Owners(True, pack_table(partitions[is_told]), pack_table(candidates), addresses)
    return answers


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
        self._positions = np.zeros(world_size, np.int64)
        # A new leader knows no positions. It must not release any partition before the hosts have had time to report.
        self._heard_at = np.full(world_size, clock.now())
        self._watermark = 0
        self._has_risen = Notifier()

    async def ask(self, demand: Demand) -> Owners:
        if demand.runs is None:
            self._last_word = clock.now()
            return Owners(is_ready=False)
        if demand.nonce not in self._batches:
            if demand.address and (owners := self._unfinished_partitions(demand.ranks)):
                return msgspec.structs.replace(owners, is_resumed=True)
            if self._forming is None:
                self._forming = _Batch()
                self._background.spawn(self._conduct(self._forming))
            self._forming.demands[demand.nonce], self._batches[demand.nonce] = demand, self._forming
            self._ranks.update(demand.ranks)
            self._last_arrival = self._last_word = clock.now()
            if len(self._ranks) >= self._world_size:
                self._is_complete.fire()
        batch = self._batches[demand.nonce]
        await wait_for_event(batch.is_answered, min(demand.hold_seconds, _ANSWERS_SECONDS))
        return batch.answers.get(demand.nonce) or Owners(is_ready=batch.is_answered.is_set())

    async def hear(self, progress: Progress) -> Watermark:
        self._note(progress.ranks, progress.position)
        if progress.hold_seconds > 0:
            hold = min(progress.hold_seconds, _ANSWERS_SECONDS)
            await self._has_risen.until(lambda: self._watermark >= progress.position, hold)
        return Watermark(self._watermark)

    def _note(self, ranks: list[int], position: int) -> None:
        now, ranks = clock.now(), [rank for rank in ranks if rank < self._world_size]
        self._positions[ranks], self._heard_at[ranks] = min(position, DUE_MAX), now
        before, is_awaited = self._watermark, now - self._heard_at < SILENT_SECONDS_MAX
        self._watermark = int(self._positions.min(where=is_awaited, initial=DUE_MAX))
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
            batch.answers = await in_thread(answer, list(batch.demands.values()))
            for nonce, demand in batch.demands.items():
                owners = batch.answers[nonce]
                self._assigned.update((rank, owners) for rank in demand.ranks if rank < self._world_size)
                self._note(demand.ranks, 0 if owners.partitions else DUE_MAX)
        finally:
            batch.is_answered.set()
        await asyncio.sleep(_ANSWERS_SECONDS)
        for nonce in batch.demands:
            del self._batches[nonce]
