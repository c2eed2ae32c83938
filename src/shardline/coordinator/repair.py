"""Brings committed checkpoints back to full width. The nodes move the bytes; this decides which, and how fast."""

import asyncio
import contextlib
import logging
import time
from collections import defaultdict
from collections.abc import Container, Iterator, Mapping, Sequence
from typing import NamedTuple

from shardline.coordinator import rules
from shardline.coordinator.drain import release_drained
from shardline.coordinator.fleet import Fleet, NodeState, intact_holders, tolerance
from shardline.coordinator.ledger import Ledger
from shardline.coordinator.library import Library
from shardline.errors import ShardlineError
from shardline.format.records import Checkpoint, SaveId
from shardline.format.segments import Segment
from shardline.limits import MIB, TRANSFER_SECONDS
from shardline.wire.client import Client
from shardline.wire.messages import Done
from shardline.wire.node_api import Fragment, Rebuild

log = logging.getLogger(__name__)

_AWAY_SECONDS = 15.0
"""A node that is down for less is probably restarting, and its fragments are not rebuilt unless all margin is gone."""
_READ_BYTES_PER_SECOND_IDLE, _READ_BYTES_PER_SECOND_BUSY = 400 * MIB, 32 * MIB
"""For each node that rebuilds. Never zero, or a job that saves back to back would never be repaired."""
_BUSY_PAUSE_RATIO, _PAUSE_SECONDS_MAX = 4, 30.0
_ROUND_SECONDS = 5.0
_PAUSE_SECONDS = 0.5
_RETRY_SECONDS = 5.0


class Job(NamedTuple):
    margin: int
    fragment: Fragment


class Health(NamedTuple):
    tolerates: int
    lacking: int
    homeless: int
    """Of the lacking fragments, those with no node to go to."""


def assign(
    segment: Segment,
    held: Mapping[int, str],
    damaged: Mapping[int, str],
    nodes: Sequence[str],
    readable: Container[int] = (),
    away: Container[int] = (),
) -> dict[int, str]:
    """Find a node for each fragment that is not `held`: where a damaged copy is, else any that has none.

    If nodes are short, those that are still `readable` on a draining node wait: a second copy adds no margin.
    Nor would it once a node is back, so those that are only `away` come after those that are lost.
    """
    first = segment.id % max(len(nodes), 1)
    free = [node for node in (*nodes[first:], *nodes[:first]) if node not in held.values()]
    assigned = {}
    lacking = set(range(segment.width)) - held.keys()
    for index in sorted(lacking, key=lambda index: (index in readable, index in away, index not in damaged, index)):
        if free:
            assigned[index] = damaged[index] if damaged.get(index) in free else free[0]
            free.remove(assigned[index])
    return assigned


def pause_after(size: int, seconds: float, is_store_busy: bool) -> float:
    """A rate alone is no limit on a link that is slower still, so a busy store also gets a share of the time."""
    if is_store_busy:
        return max(size / _READ_BYTES_PER_SECOND_BUSY - seconds, min(_BUSY_PAUSE_RATIO * seconds, _PAUSE_SECONDS_MAX))
    return size / _READ_BYTES_PER_SECOND_IDLE - seconds


class Repair:
    def __init__(self, client: Client, ledger: Ledger, fleet: Fleet, library: Library) -> None:
        self.health: dict[SaveId, Health] = {}
        self.rebuilt = 0
        self._client = client
        self._ledger = ledger
        self._fleet = fleet
        self._library = library
        self._settled: dict[SaveId, object] = {}
        """How the nodes looked when a checkpoint last needed nothing. It is not examined again until that changes."""
        self._retry_at: dict[tuple[int, str], float] = {}
        self._working: dict[str, asyncio.Task[None]] = {}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            while True:
                await asyncio.sleep(_PAUSE_SECONDS)
                jobs = await self._find_jobs()
                for node, queue in jobs.items():  # a stuck node holds up only its own queue
                    if node not in self._working or self._working[node].done():
                        self._working[node] = group.create_task(self._work(node, queue))
                if self._ledger.store.draining and not any(each.lacking for each in self.health.values()):
                    with contextlib.suppress(ShardlineError):  # a manifest is out of reach, or has been retired
                        await release_drained(self._ledger, self._fleet, self._library)

    async def _find_jobs(self) -> dict[str, list[Job]]:
        now, up = time.monotonic(), self._fleet.up()
        down = [each for each in self._fleet.nodes.values() if not each.up]
        expected = [*up, *(each for each in down if _may_return(each, now))]
        self._retry_at = {key: when for key, when in self._retry_at.items() if when > now}
        jobs: dict[str, list[Job]] = defaultdict(list)
        settled = {}
        for save, checkpoint in reversed(list(self._library.checkpoints())):
            looks = [
                (each.address, each.up, each.is_draining, save in each.holdings and each.holdings[save].stamp)
                for each in expected
            ]
            # A checkpoint is left alone for one round, while the surveys catch up with its commit.
            if save not in self._settled or self._settled[save] == looks:
                settled[save] = self._settled.get(save)
                continue
            segments, is_all = await self._segments_of(save, checkpoint)
            needs = list(_needs(save, segments, up, expected, down))
            self.health[save] = _health(save, segments, up) if is_all else Health(-1, 1, 1)
            settled[save] = looks if is_all and not needs else None
            for node, job in needs:
                if (job.fragment.segment.id, node) not in self._retry_at:
                    jobs[node].append(job)
        self._settled, self.health = settled, {save: each for save, each in self.health.items() if save in settled}
        return jobs

    async def _segments_of(self, save: SaveId, checkpoint: Checkpoint) -> tuple[list[Segment], bool]:
        try:
            return await self._library.segments(save), True
        except ShardlineError:
            return list(checkpoint.manifest), False

    async def _work(self, node: str, jobs: list[Job]) -> None:
        """Do the most urgent jobs, until it is time to look again."""
        stop = time.monotonic() + _ROUND_SECONDS
        for _, fragment in sorted(jobs, key=lambda job: job.margin):
            started = time.monotonic()
            if started > stop:
                break
            if fragment.save.serial not in rules.readable(self._ledger.run(fragment.save.run)):
                continue  # retired while it waited
            request = Rebuild(fragment, self._fleet.placement(fragment.save, fragment.segment).holders)
            try:
                await self._client.call(node, request, Done, silence_seconds=TRANSFER_SECONDS)
                self.rebuilt += 1
            except ShardlineError as error:
                log.warning("%s could not rebuild a fragment of run %r: %s", node, fragment.save.run, error)
                self._retry_at[fragment.segment.id, node] = time.monotonic() + _RETRY_SECONDS
            await asyncio.sleep(pause_after(fragment.segment.size, time.monotonic() - started, self._is_store_busy()))
        for state in self._fleet.up():
            if state.address == node:
                await self._fleet.survey(state)

    def _is_store_busy(self) -> bool:
        return any(launch.open or launch.pins for run in self._ledger.runs.values() for launch in run.launches)


def _may_return(node: NodeState, now: float) -> bool:
    return now - node.last_seen < _AWAY_SECONDS


def _health(save: SaveId, segments: Sequence[Segment], up: Sequence[NodeState]) -> Health:
    staying = [node for node in up if not node.is_draining]
    holders = intact_holders(staying, save, segments)
    lacking = sum(segment.width - len(holders[segment.id]) for segment in segments)
    homeless = sum(max(segment.width - len(staying), 0) for segment in segments)
    tolerates = tolerance(up, save, segments)
    return Health(tolerates, lacking, homeless if tolerates >= 0 else lacking)


def _needs(
    save: SaveId,
    segments: Sequence[Segment],
    up: Sequence[NodeState],
    expected: Sequence[NodeState],
    down: Sequence[NodeState],
) -> Iterator[tuple[str, Job]]:
    """What a draining node holds can be read, but does not count as being in place."""
    reachable = intact_holders(up, save, segments)
    staying, awaited = ([node for node in nodes if not node.is_draining] for nodes in (up, expected))
    in_place, hoped_for = intact_holders(staying, save, segments), intact_holders(awaited, save, segments)
    addresses, away = [node.address for node in staying], intact_holders(down, save, segments)
    for segment in segments:
        margin = len(reachable[segment.id]) - segment.k
        held = (hoped_for if margin > 0 else in_place)[segment.id]
        damaged = {
            index: node.address
            for node in up
            if save in node.holdings
            for index in node.holdings[save].damaged.get(segment.id, ())
        }
        if len(reachable[segment.id].keys() | damaged.keys()) >= segment.k:
            # At full width, what is damaged is a spare. Readers would still be sent to it.
            is_full = len(held) >= segment.width
            copies = reachable[segment.id], away[segment.id]
            targets = damaged if is_full else assign(segment, held, damaged, addresses, *copies)
            for index, node in targets.items():
                yield node, Job(margin, Fragment(save, segment, index))
