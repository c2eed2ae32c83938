"""Brings committed checkpoints back to full width, spread over the failure domains.

The nodes move the bytes; this decides which, and how fast.
"""

import asyncio
import contextlib
import logging
import zlib
from collections import Counter, defaultdict
from collections.abc import Container, Iterator, Mapping, Sequence
from functools import partial
from itertools import chain, islice
from typing import NamedTuple

import numpy as np

from shardline import runtime
from shardline.coordinator import rules
from shardline.coordinator.census import Census
from shardline.coordinator.drain import Drain
from shardline.coordinator.fleet import Fleet, ask
from shardline.coordinator.ledger import Ledger
from shardline.coordinator.library import Library
from shardline.coordinator.node_state import NodeState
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
_AVOID_SECONDS = 30.0
"""After a node has failed to rebuild, others are preferred. Its disk may be well, but its way to other nodes cut."""
_SEGMENTS_AT_ONCE, _JOBS_MAX = 4096, 32768
"""Only the most urgent jobs of a checkpoint are listed. A round cannot do more, and a checkpoint of 5 TB from before
failure domains needs several hundred thousand, which would be listed anew for every round."""
_PRIME = (1 << 31) - 1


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
    domains: Mapping[str, str],
    limit: int = 1,
    readable: Container[int] = (),
    away: Container[int] = (),
    avoided: Container[str] = (),
) -> dict[int, str]:
    """Find a node for each fragment that is not `held`, in a domain that has fewer than `limit` of them.

    That is where a damaged copy is, or else any node that has none. If room is short, those that are still `readable`,
    on a draining node or in a crowded domain, wait: a second copy adds no margin. Nor would it once a node is back, so
    those that are only `away` come after those that are lost. An `avoided` node is chosen only if no other has room.
    """
    used, assigned = Counter(domains[node] for node in held.values()), dict[int, str]()
    lacking = set(range(segment.width)) - held.keys()
    for index in sorted(lacking, key=lambda index: (index in readable, index in away, index not in damaged, index)):
        taken = {*held.values(), *assigned.values()}
        if free := [node for node in nodes if used.get(domains[node], 0) < limit and node not in taken]:
            free = [node for node in free if node not in avoided] or free
            assigned[index] = damaged[index] if damaged.get(index) in free else _pick(segment, free)
            used[domains[assigned[index]]] += 1
    return assigned


def _pick(segment: Segment, nodes: Sequence[str]) -> str:
    """Rendezvous hashing: all nodes get equal shares, and a segment gets the same node in every round."""
    return min(nodes, key=lambda node: segment.id * zlib.crc32(node.encode()) % _PRIME)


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
        self._drain = Drain(ledger, fleet, library)
        self._settled: dict[SaveId, object] = {}
        """How the nodes looked when a checkpoint last needed nothing. It is not examined again until that changes."""
        self._retry_at: dict[tuple[int, str], float] = {}
        self._avoid_until: dict[str, float] = {}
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
                        await self._drain.release()

    async def _find_jobs(self) -> dict[str, list[Job]]:
        self._retry_at = {key: when for key, when in self._retry_at.items() if when > runtime.now()}
        self._avoid_until = {node: when for node, when in self._avoid_until.items() if when > runtime.now()}
        avoided = {*self._avoid_until, *(node.address for node in self._fleet.up() if node.disk_fault)}
        jobs: dict[str, list[Job]] = defaultdict(list)
        settled, fleet = {}, self._fleet
        nodes_look = self._nodes_look()
        for save, checkpoint in reversed(list(self._library.checkpoints())):
            # A checkpoint is left alone for one round, while the surveys catch up with its commit.
            is_settled = save not in self._settled or self._settled[save] == (fleet.version_of(save), nodes_look)
            if is_settled or not fleet.is_listed(save):
                settled[save] = self._settled.get(save)
                continue
            await asyncio.sleep(0)
            # Anew for each, or what was true of the nodes before the last one would be settled under how they look now.
            looks = fleet.version_of(save), (nodes_look := self._nodes_look())
            up = fleet.up()
            expected = [*up, *(node for node in fleet.nodes.values() if not node.up and _may_return(node))]
            census, is_all = await self._census_of(save, checkpoint)
            needs, health = await ask(census, partial(examine, save, up, expected, avoided=avoided))
            if fleet.is_dead(save) or not fleet.is_listed(save):
                settled[save] = None
                continue
            self.health[save] = health if is_all else Health(-1, 1, 1)
            settled[save] = looks if is_all and not needs else None
            for node, job in needs:
                if (job.fragment.segment.id, node) not in self._retry_at:
                    jobs[node].append(job)
        self._settled, self.health = settled, {save: each for save, each in self.health.items() if save in settled}
        return jobs

    def _nodes_look(self) -> object:
        return self._fleet.nodes_version(), [
            node for node in self._fleet.nodes.values() if not node.up and _may_return(node)
        ]

    async def _census_of(self, save: SaveId, checkpoint: Checkpoint) -> tuple[Census, bool]:
        try:
            return await self._library.census(save), True
        except ShardlineError:
            return Census.take(self._fleet.nodes.values(), save, checkpoint.manifest), False

    async def _work(self, node: str, jobs: list[Job]) -> None:
        """Do the most urgent jobs, until it is time to look again."""
        stop = runtime.now() + _ROUND_SECONDS
        for _, fragment in sorted(jobs, key=lambda job: job.margin):
            started = runtime.now()
            if started > stop:
                break
            if fragment.save.serial not in rules.readable(self._ledger.run(fragment.save.run)):
                continue  # retired while it waited
            (placement,) = await self._fleet.placements(fragment.save, [fragment.segment])
            request = Rebuild(fragment, placement.holders)
            try:
                await self._client.call(node, request, Done, silence_seconds=TRANSFER_SECONDS)
                self.rebuilt += 1
            except ShardlineError as error:
                log.warning("%s could not rebuild a fragment of run %r: %s", node, fragment.save.run, error)
                self._retry_at[fragment.segment.id, node] = runtime.now() + _RETRY_SECONDS
                self._avoid_until[node] = runtime.now() + _AVOID_SECONDS
            await asyncio.sleep(pause_after(fragment.segment.size, runtime.now() - started, self._is_store_busy()))
        for state in self._fleet.up():
            if state.address == node:
                await self._fleet.survey(state)

    def _is_store_busy(self) -> bool:
        return any(launch.open or launch.pins for run in self._ledger.runs.values() for launch in run.launches)


def _may_return(node: NodeState) -> bool:
    return runtime.now() - node.last_seen < _AWAY_SECONDS


def examine(
    save: SaveId, up: Sequence[NodeState], expected: Sequence[NodeState], census: Census, avoided: Container[str] = ()
) -> tuple[list[tuple[str, Job]], Health]:
    """What a draining node holds can be read, but does not count as being in place."""
    staying, awaited = ([node for node in nodes if not node.is_draining] for nodes in (up, expected))
    reachable = census.among(up)
    lacking, margins = census.among(staying).lacking(), reachable.tolerances()
    tolerates = int(margins.min())
    writable = {node for node in staying if node.is_writable}
    homeless = census.only(np.flatnonzero(lacking)).among(staying).unplaceable(writable) if tolerates >= 0 else lacking
    health = Health(tolerates, int(lacking.sum()), int(homeless.sum()))
    (needy,) = np.nonzero((lacking > 0) | reachable.has_damage())
    needy = needy[margins[needy].argsort(kind="stable")]
    parts = (census.only(needy[start : start + _SEGMENTS_AT_ONCE]) for start in range(0, len(needy), _SEGMENTS_AT_ONCE))
    needs = chain.from_iterable(_needs(save, part, up, staying, awaited, avoided) for part in parts)
    return list(islice(needs, _JOBS_MAX)), health


def _needs(
    save: SaveId,
    census: Census,
    up: Sequence[NodeState],
    staying: Sequence[NodeState],
    awaited: Sequence[NodeState],
    avoided: Container[str],
) -> Iterator[tuple[str, Job]]:
    down = [node for node in census.nodes if node not in up]
    addresses, reachable = [census.places[node][0] for node in staying if node.is_writable], census.among(up)
    unwritable = {census.places[node][0] for node in up if not node.is_writable}
    domains = census.domains | reachable.domains  # a node that is down may have left its address to another
    holders = (census.among(nodes).intact() for nodes in (staying, awaited))
    indexes = reachable.readable(), census.among(down).readable()
    rows = zip(census.segments, reachable.tolerances().tolist(), reachable.damaged(), *holders, *indexes, strict=True)
    for segment, margin, damaged, in_place, hoped_for, readable, away in rows:
        held, limit = hoped_for if margin > 0 else in_place, census.limits[segment.width]
        if len(readable | damaged.keys()) >= segment.k:
            # At full width, what is damaged is a spare. Readers would still be sent to it.
            if len(held) >= segment.width:
                targets = {index: node for index, node in damaged.items() if node not in unwritable}
            else:
                targets = assign(segment, held, damaged, addresses, domains, limit, readable, away, avoided)
            for index, node in targets.items():
                yield node, Job(margin, Fragment(save, segment, index))
