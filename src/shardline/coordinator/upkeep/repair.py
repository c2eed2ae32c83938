"""Brings committed checkpoints back to full width, spread over the failure domains.

The nodes move the bytes (node/rebuild.py); this decides in which order, and from where. Segments with no margin left
come first. Then comes each run's newest checkpoint, which a restart would read, then each run's second, and so on.
Repair leaves room on each disk for the next saves (headroom.py says when), but a margin comes before that room.
A segment whose rebuild has failed may be lost for good, so it gets at most half of a node's time while others wait.
While a domain is away for maintenance, it rebuilds only segments with no margin left.

A checkpoint is examined again only when the nodes, or what they hold of it, have changed. Its jobs are listed only when
their turn is near.
"""

import asyncio
import contextlib
import logging
import math
from collections import Counter, defaultdict, deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial

from shardline.coordinator.nodes.fragment_map import FragmentMap
from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.nodes.manifests import MappedManifests
from shardline.coordinator.nodes.registry import NodeRegistry, ask
from shardline.coordinator.records.store import Records
from shardline.coordinator.upkeep.drain import Drainer
from shardline.coordinator.upkeep.headroom import (
    headroom_fraction,
    headroom_of_new_disks,
    headroom_of_old_disks,
    is_short_of_room,
)
from shardline.coordinator.upkeep.level import underfilled
from shardline.coordinator.upkeep.repair_plan import JOBS_MAX, Barred, Health, RepairJob, assess, list_jobs
from shardline.errors import BadInodeError, ShardlineError
from shardline.format.records import Checkpoint, SaveId
from shardline.limits import MIB, NODE_POLL_SECONDS, REPAIR_GRACE_SECONDS, TRANSFER_SECONDS
from shardline.protocol.messages import Done
from shardline.protocol.node_api import Fragment, Rebuild
from shardline.rpc.client import Client
from shardline.runtime import clock
from shardline.runtime.tasks import cancel_all

log = logging.getLogger(__name__)

_PAUSE_SECONDS = 0.5
_RETRY_SECONDS = 5.0
_SURVEYED_SECONDS = 4 * NODE_POLL_SECONDS
"""By then a fragment that has been rebuilt is in its node's listing."""
_AVOID_SECONDS = 30.0
"""After a node has failed to rebuild, others are preferred. Its disk may be well, but its way to other nodes cut."""
_BARRED_SECONDS = 600.0
"""A place that a bad inode bars is tried again after this long, or once its node has been restarted or sick."""
_QUEUE_BYTES, _JOB_BYTES_MIN = 16384 * MIB, 64 * MIB
"""A node is given jobs that read this much, to keep it busy until the next round. Small jobs count as the minimum."""
_LISTING_SECONDS = 0.1
"""After this long, a round lists the jobs of no further checkpoint. The leader has other work too."""
_LONG_LIST_JOBS, _LONG_LIST_SECONDS = 32, 10.0
"""While a checkpoint only gets better, repair reuses a list with more jobs than this for this long, to save time."""
_SMALL_REPAIR_FRAGMENTS = 512
"""Only a repair this small prefers underfilled nodes. One link needs minutes for it, but a day for a large disk."""
_UNDERFILLED_SECONDS = 10.0
"""Unless the nodes change, repair keeps preferring the same ones this long. A change can rebuild a fragment twice."""


@dataclass
class _Finding:
    """What a checkpoint was like when it was last examined."""

    version: int | None = None
    nodes_look: object = None
    """The finding holds while the node registry has this version of the save, and the nodes look like this."""
    fragment_map: FragmentMap | None = None
    """Kept only if fragments are missing or damaged."""
    up: Sequence[NodeState] = ()
    returning: Sequence[NodeState] = ()
    jobs: list[tuple[str, RepairJob]] | None = None
    """None until they are listed."""
    listed_at: float = 0


@dataclass
class _Queue:
    """One node's jobs."""

    fresh: deque[RepairJob] = field(default_factory=deque)
    retries: deque[RepairJob] = field(default_factory=deque)
    """Those of segments that have failed before, the fewest failures first, so that hopeless ones starve no other."""

    def pop(self, may_retry: bool) -> RepairJob | None:
        if self.fresh and self.retries:
            is_less_urgent = self.fresh[0].margin <= 0 < self.retries[0].margin
            return (self.retries if may_retry and not is_less_urgent else self.fresh).popleft()
        return jobs.popleft() if (jobs := self.fresh or self.retries) else None


class Repair:
    def __init__(
        self, client: Client, records: Records, registry: NodeRegistry, manifest_store: MappedManifests
    ) -> None:
        self.health: dict[SaveId, Health] = {}
        self.rebuilt = 0
        self._client = client
        self._records = records
        self._registry = registry
        self._manifest_store = manifest_store
        self._drain = Drainer(client, records, registry, manifest_store)
        self._findings: dict[SaveId, _Finding] = {}
        """Newest first."""
        self._queues: dict[str, _Queue] = {}
        self._failures: dict[SaveId, Counter[int]] = {}
        """How often each segment's rebuild has failed since it last succeeded."""
        self._held_until: dict[tuple[int, str], float] = {}
        """By segment and node, until when a job must not be given out again, since it is under way or just ended."""
        self._barred_at: dict[tuple[Fragment, NodeState], float] = {}
        """When a node said that a bad inode keeps it from storing the fragment."""
        self._barred: dict[SaveId, Barred] = {}
        self._avoid_until: dict[str, float] = {}
        self._avoided: set[str] = set()
        self._no_room: set[str] = set()
        self._new_disks: set[str] = set()
        """The nodes that have been underfilled since the last time that nothing was lacking."""
        self._headroom_of_new_disks = self._headroom_of_old_disks = 0.0
        self._underfilled: set[str] = set()
        self._underfilled_until, self._underfilled_version = 0.0, 0
        self._bytes_unreported: Counter[str] = Counter()
        """For each node, what it has rebuilt so lately that its last poll may not count it."""
        self._bytes_read: Counter[str] = Counter()
        """How much repair has read from each node since it last had nothing to do."""
        self._working: dict[str, asyncio.Task[None]] = {}
        self._process_ids: dict[str, int | None] = {}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._watch_traffic())
            while True:
                await asyncio.sleep(_PAUSE_SECONDS)
                self._drain.look()
                await self._forget_restarted()
                self._working = {node: task for node, task in self._working.items() if not task.done()}
                for node in await self._find_jobs():  # a stuck node holds up only its own queue
                    if node not in self._working or self._working[node].done():
                        self._working[node] = group.create_task(self._work(node))
                if not self._working:
                    self._bytes_read.clear()
                self._registry.is_repairing = self._count_repairable() > 0
                can_repair_more = any(each.lacking and each.tolerates >= 0 for each in self.health.values())
                if self._records.store.draining and not can_repair_more:
                    with contextlib.suppress(ShardlineError):  # a manifest is out of reach, or has been retired
                        await self._drain.release(self._barred)

    def drain_blocked_by(self) -> list[str]:
        return self._drain.blocked_by()

    def bad_inodes(self) -> dict[str, SaveId]:
        """The names of the nodes on which repair has met a bad inode, each with a save that is affected."""
        return {node.name: fragment.save for fragment, node in self._barred_at}

    async def _forget_restarted(self) -> None:
        """A node that has restarted will never answer the rebuild that it was asked for, and may begin it again now."""
        before = self._process_ids
        self._process_ids = {node.address: node.process_id for node in self._registry.nodes.values()}
        restarted = {node for node, now in self._process_ids.items() if before.get(node) not in (None, now)}
        await cancel_all(task for node, task in self._working.items() if node in restarted)
        self._held_until = {key: when for key, when in self._held_until.items() if key[1] not in restarted}

    async def _watch_traffic(self) -> None:
        """Update `is_store_busy` and `headroom`. It is a task apart, since a round can wait long for a manifest."""
        while True:
            launches = [(name, launch) for name, run in self._records.runs.items() for launch in run.launches]
            saves = {SaveId(name, each.open.serial) for name, each in launches if each.open}
            # No training waits for a read-only launch, and an evaluator may hold one pin after another for weeks.
            is_restoring = any(each.pins and not each.read_only for _, each in launches)
            self._registry.is_store_busy = is_restoring or bool(saves - self._registry.stalled_saves)
            self._registry.headroom = headroom_fraction(self._records.runs.values(), self._registry.staying())
            await asyncio.sleep(NODE_POLL_SECONDS)

    async def _find_jobs(self) -> dict[str, _Queue]:
        """Replace every node's queue."""
        self._held_until = {key: when for key, when in self._held_until.items() if when > clock.now()}
        self._avoid_until = {node: when for node, when in self._avoid_until.items() if when > clock.now()}
        avoided = {*self._avoid_until, *self._registry.repair_avoids()}
        if avoided != self._avoided:
            self._avoided = avoided
            for finding in self._findings.values():
                finding.jobs = None
        others = [node for node in self._registry.staying() if node.address not in self._new_disks]
        self._headroom_of_new_disks = headroom_of_new_disks(self._registry.headroom, others)
        self._headroom_of_old_disks = self._registry.headroom
        if not self._new_disks:  # until a new disk has its share, nobody knows whether that fits
            self._headroom_of_old_disks = headroom_of_old_disks(self._registry.headroom, self._registry.nodes.values())
        if (no_room := {node.address for node in self._registry.up() if self._has_no_room(node)}) != self._no_room:
            self._no_room, self._queues = no_room, {}
            for finding in self._findings.values():
                if finding.fragment_map:
                    finding.version = finding.jobs = None
        self._find_barred()
        # Ask first, or a node that returns while we examine would be rebuilt for being absent from the findings.
        is_urgent_only = self._is_away_for_maintenance()
        await self._examine_changed()
        self._find_underfilled()
        self._failures = {save: each for save, each in self._failures.items() if save in self._findings}
        jobs, queues = self._not_held(await self._list_most_urgent(is_urgent_only)), defaultdict[str, _Queue](_Queue)
        for node, job in sorted(jobs, key=lambda each: self._failures_of(each[1])):
            (queues[node].retries if self._failures_of(job) else queues[node].fresh).append(job)
        self._queues = dict(queues)
        return self._queues

    def _find_barred(self) -> None:
        oldest, barred = clock.now() - _BARRED_SECONDS, dict[SaveId, dict[int, list[tuple[int, str]]]]()
        for (fragment, node), when in list(self._barred_at.items()):
            if when > max(oldest, node.troubled_at) and node.up and fragment.save in self._findings:
                bars = barred.setdefault(fragment.save, {}).setdefault(fragment.segment.id, [])
                bars.append((fragment.index, node.address))
            else:
                del self._barred_at[fragment, node]
        for save, finding in self._findings.items():
            if barred.get(save) != self._barred.get(save):
                finding.version = finding.jobs = None
        self._barred = dict(barred)

    def _failures_of(self, job: RepairJob) -> int:
        failures = self._failures.get(job.fragment.save)
        return failures[job.fragment.segment.id] if failures else 0

    def _count_repairable(self) -> int:
        return sum(max(each.lacking - each.homeless, 0) for each in self.health.values())

    def _find_underfilled(self) -> None:
        if not any(finding.fragment_map for finding in self._findings.values()):
            self._underfilled_until = 0
            if not any(each.lacking for each in self.health.values()):
                self._new_disks = set()
        elif clock.now() >= self._underfilled_until or self._registry.nodes_version() != self._underfilled_version:
            is_small = self._count_repairable() <= _SMALL_REPAIR_FRAGMENTS
            self._new_disks |= (found := underfilled(self._registry.staying()))
            before, self._underfilled = self._underfilled, found if is_small else set()
            self._underfilled_until = clock.now() + _UNDERFILLED_SECONDS
            self._underfilled_version = self._registry.nodes_version()
            if self._underfilled != before:
                for finding in self._findings.values():
                    finding.jobs = None

    async def _examine_changed(self) -> None:
        registry, findings, nodes_look = self._registry, {}, self._nodes_look()
        for save, checkpoint in self._newest_first():
            findings[save] = finding = self._findings.get(save) or _Finding()
            is_same = (finding.version, finding.nodes_look) == (registry.version_of(save), nodes_look)
            # A checkpoint is left alone for one round, while the polls catch up with its commit.
            if is_same or save not in self._findings:
                continue
            findings[save] = _Finding()
            if registry.is_listed(save):
                await asyncio.sleep(0)
                findings[save] = await self._examine(save, checkpoint, finding)
                nodes_look = self._nodes_look()
        self._findings, self.health = findings, {save: self.health[save] for save in findings if save in self.health}

    async def _examine(self, save: SaveId, checkpoint: Checkpoint, last: _Finding) -> _Finding:
        registry = self._registry
        # Take the versions before any wait, so that a change during the wait makes this finding outdated.
        finding = _Finding(registry.version_of(save), self._nodes_look(), None, registry.up(), self._returning())
        try:
            fragment_map = await self._manifest_store.fragment_map(save)
            assessment = partial(assess, finding.up, no_room=self._no_room, barred=self._barred.get(save))
            health = await ask(fragment_map, assessment)
        except ShardlineError:  # the manifest is unreadable, so repair only that, and look again in the next round
            fragment_map, health = (
                FragmentMap.take(registry.nodes.values(), save, checkpoint.manifest),
                Health(-1, 1, 1),
            )
            finding.version = None
        if registry.is_dead(save) or not registry.is_listed(save):  # a save that was retired meanwhile lacks nothing
            return _Finding()
        before, self.health[save] = self.health.get(save, health), health
        if health.lacking or fragment_map.has_damage().any():
            finding.fragment_map = fragment_map
        is_no_worse = health.tolerates == before.tolerates and health.lacking <= before.lacking
        is_recent = clock.now() - last.listed_at < _LONG_LIST_SECONDS and last.nodes_look == finding.nodes_look
        if is_no_worse and is_recent and len(left := self._not_held(last.jobs or [])) > _LONG_LIST_JOBS:
            finding.jobs, finding.listed_at, finding.version = left, last.listed_at, None
        return finding

    async def _list_most_urgent(self, is_urgent_only: bool) -> list[tuple[str, RepairJob]]:
        """Stop once every node has enough to do. What this round has no time to list, the next ones will."""
        room = {node.address: _QUEUE_BYTES for node in self._registry.staying() if node.is_writable}
        needy = [(save, each, each.fragment_map) for save, each in self._findings.items() if each.fragment_map]
        turns = [(True, *each) for each in needy if self.health[each[0]].tolerates <= 0]
        if not is_urgent_only:
            turns += [(False, *each) for each in needy]
        jobs, fresh, stop = list[tuple[str, RepairJob]](), 0, math.inf
        for is_urgent, save, finding, fragment_map in turns:
            if finding.jobs is None:
                if clock.now() > stop:
                    continue
                stop, finding.listed_at = min(stop, clock.now() + _LISTING_SECONDS), clock.now()
                await asyncio.sleep(0)
                expected = [*finding.up, *finding.returning]
                listing = partial(
                    list_jobs,
                    save,
                    finding.up,
                    expected,
                    avoided=self._avoided,
                    no_room=self._no_room,
                    underfilled=self._underfilled,
                    barred=self._barred.get(save),
                )
                finding.jobs = await ask(fragment_map, listing)
            for node, job in finding.jobs:
                if (job.margin <= 0) == is_urgent:
                    jobs.append((node, job))
                    if not self._failures_of(job):  # or hopeless jobs would keep all later ones from being listed
                        fresh += 1
                        room[node] = room.get(node, 0) - max(job.fragment.segment.size, _JOB_BYTES_MIN)
            if fresh >= JOBS_MAX or max(room.values(), default=0) <= 0:
                break
        return jobs

    def _is_away_for_maintenance(self) -> bool:
        """Other losses then wait too, since a new leader cannot tell them from what the absent nodes hold."""
        maintenance = self._records.store.maintenance
        down = (node for node in self._registry.nodes.values() if not node.up)
        return maintenance is not None and any(node.domain == maintenance.domain for node in down)

    def _has_no_room(self, node: NodeState) -> bool:
        is_short = partial(is_short_of_room, node, unreported_bytes=self._bytes_unreported[node.address])
        if node.address in self._new_disks:
            return is_short(self._headroom_of_new_disks)
        # A node may have gone down since this round began, and the slack must not take its share.
        return is_short(self._registry.headroom) and (
            is_short(self._headroom_of_old_disks) or not all(each.up for each in self._registry.nodes.values())
        )

    def _not_held(self, jobs: list[tuple[str, RepairJob]]) -> list[tuple[str, RepairJob]]:
        return [(node, job) for node, job in jobs if (job.fragment.segment.id, node) not in self._held_until]

    def _newest_first(self) -> list[tuple[SaveId, Checkpoint]]:
        counts, ranked = Counter[str](), []
        for save, checkpoint in reversed(list(self._manifest_store.checkpoints())):
            counts[save.run] += 1
            ranked.append((counts[save.run], save, checkpoint))
        return [(save, checkpoint) for _, save, checkpoint in sorted(ranked, key=lambda each: each[0])]

    def _nodes_look(self) -> object:
        return self._registry.nodes_version(), self._returning()

    def _returning(self) -> list[NodeState]:
        down = (node for node in self._registry.nodes.values() if not node.up)
        return [node for node in down if clock.now() - node.last_seen < REPAIR_GRACE_SECONDS]

    async def _work(self, node: str) -> None:
        states = [each for each in self._registry.up() if each.address == node]
        retry_at = -math.inf
        while (queue := self._queues.get(node)) and (job := queue.pop(may_retry=clock.now() > retry_at)):
            if node not in self._no_room and any(map(self._has_no_room, states)):
                return  # its queue was made while it had room, and the next round makes another
            save, key = job.fragment.save, (job.fragment.segment.id, node)
            if self._registry.is_dead(save):
                continue
            (holders,) = self._registry.name_holders([self._least_read_first(job)])
            request = Rebuild(job.fragment, holders, self._registry.term, is_urgent=job.margin <= 0)
            self._held_until[key], began = math.inf, clock.now()
            try:
                await self._client.call(self._registry.named(node), request, Done, silence_seconds=TRANSFER_SECONDS)
            except BadInodeError as error:  # no other fragment need avoid the node, and this one needs another place
                self._held_until[key] = clock.now() + _SURVEYED_SECONDS
                log.warning("%s could not rebuild a fragment of run %r: %s", node, save.run, error)
                self._barred_at |= {(job.fragment, state): clock.now() for state in states}
            except ShardlineError as error:
                self._held_until[key] = clock.now() + _RETRY_SECONDS
                if await self._was_only_catching_up(states):
                    self._held_until.pop(key, None)  # the next round gives the job out again
                    continue
                if self._failures_of(job):
                    retry_at = clock.now() + (clock.now() - began)
                self._failures.setdefault(save, Counter())[job.fragment.segment.id] += 1
                if not self._registry.is_dead(save):  # a save that was retired meanwhile is no fault of the node
                    log.warning("%s could not rebuild a fragment of run %r: %s", node, save.run, error)
                    self._avoid_until[node] = clock.now() + _AVOID_SECONDS
            else:
                self._held_until[key] = clock.now() + _SURVEYED_SECONDS
                self._failures.get(save, Counter()).pop(job.fragment.segment.id, None)
                self.rebuilt += 1
                self._bytes_unreported.update(written := {node: job.fragment.segment.fragment_size})
                asyncio.get_running_loop().call_later(_SURVEYED_SECONDS, self._bytes_unreported.subtract, written)

    async def _was_only_catching_up(self, states: list[NodeState]) -> bool:
        """A new disk is up before it has taken the term, and refuses all work until then. It must not be avoided."""
        behind = [each for each in states if each.has_store_record_since == math.inf]
        return bool(behind) and await self._registry.changed.until(
            lambda: all(each.has_all_records for each in behind), _SURVEYED_SECONDS
        )

    def _least_read_first(self, job: RepairJob) -> list[tuple[int, str]]:
        """The node reads from the first k, and turns to the others only if one of those fails or lags."""
        segment = job.fragment.segment
        holders = sorted(job.holders, key=lambda each: self._bytes_read[each[1]] if each[1] in job.sound else math.inf)
        for _, node in holders[: segment.k]:
            self._bytes_read[node] += segment.fragment_size
        return holders
