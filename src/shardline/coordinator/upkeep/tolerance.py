"""How many failure domains each checkpoint can lose. It is worked out ahead, so that `ls` only has to look it up."""

import asyncio
import contextlib
from typing import NamedTuple

from shardline.coordinator import branches
from shardline.coordinator.nodes.fragment_map import FragmentMap
from shardline.coordinator.nodes.health import NodeState, count_domains
from shardline.coordinator.nodes.manifests import MappedManifests
from shardline.coordinator.nodes.registry import NodeRegistry, ask
from shardline.coordinator.records import retention, rules
from shardline.coordinator.records.store import Records
from shardline.coordinator.status.activity import describe_checkpoint
from shardline.errors import ShardlineError
from shardline.format.records import SaveId
from shardline.limits import CONTROL_SECONDS, NODE_POLL_SECONDS, RETRY_SECONDS
from shardline.protocol.query_api import CheckpointInfo
from shardline.runtime import clock
from shardline.runtime.tasks import run_all

_AT_ONCE = 4
_AWAITED_MAX = 64
"""`ls` waits for up to this many checkpoints to be counted. With more, it reports the late ones as unknown."""
_ANSWER_SECONDS = 0.5


class _Count(NamedTuple):
    versions: tuple[int, int]
    tolerates: int
    down: tuple[NodeState, ...]
    """The nodes that it was made without."""


class Tolerances:
    def __init__(self, records: Records, registry: NodeRegistry, manifest_store: MappedManifests) -> None:
        self._records = records
        self._registry = registry
        self._manifest_store = manifest_store
        self._counts: dict[SaveId, _Count] = {}

    async def run(self) -> None:
        saves: list[SaveId] = []
        while True:
            await asyncio.sleep(NODE_POLL_SECONDS)
            before, saves = saves, [save for save, _ in self._manifest_store.checkpoints()][::-1]
            if saves != before:
                self._forget_dead()
                self._manifest_store.forget_dead()
            known = self._known(saves)
            await run_all((self._count(save) for save in saves if save not in known), _AT_ONCE)

    def _forget_dead(self) -> None:
        """During a commit, neither the new checkpoint nor the one that it retires may seem unreadable."""
        live = (SaveId(run.name, serial) for run in self._records.runs.values() for serial in rules.live_serials(run))
        self._counts = {save: self._counts[save] for save in live if save in self._counts}

    async def describe_all(self) -> list[CheckpointInfo]:
        """Answer `ls`. Wait for a checkpoint that is being retired, or its deleted fragments would look like a loss."""
        began = clock.now()
        await self._registry.refresh()
        while True:
            runs = [await branches.without_ended(self._records, run) for _, run in sorted(self._records.runs.items())]
            kept = [(run, each) for run in runs for each in run.checkpoints]
            saves = [SaveId(run.name, each.serial) for run, each in kept]
            counts = await self._count_all(saves[::-1], began + _ANSWER_SECONDS)
            is_retiring = any(self._registry.is_dead(save) for save in saves if save not in counts)
            if not is_retiring or clock.now() - began > CONTROL_SECONDS:
                reasons = {run.name: retention.reasons(run) for run in runs}
                return [
                    describe_checkpoint(run, each, counts.get(save), reasons[run.name][each.serial])
                    for (run, each), save in zip(kept, saves, strict=True)
                ]
            await asyncio.sleep(RETRY_SECONDS)

    def note_confirmed(self, save: SaveId) -> None:
        """Take the check before a commit for its first count. It has no versions, so `ls` waits for the exact one."""
        self._counts[save] = _Count((-1, -1), 1, tuple(node for node in self._registry.nodes.values() if not node.up))

    def is_readable(self, save: SaveId) -> bool:
        """Whether the nodes that are up now have all of this checkpoint, going by its last count."""
        if (count := self._counts.get(save)) is None:
            return False
        gone_since = (node for node in self._registry.nodes.values() if not node.up and node not in count.down)
        return count_domains(gone_since) <= count.tolerates

    async def _count_all(self, saves: list[SaveId], deadline: float) -> dict[SaveId, int]:
        async def count(save: SaveId) -> None:
            while not self._can_count(save) and clock.now() < deadline + CONTROL_SECONDS:
                await asyncio.sleep(RETRY_SECONDS)
            if (tolerates := await self._count(save)) is not None:
                counts[save] = tolerates

        counts = self._known(saves)
        unknown = [save for save in saves if save not in counts]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(deadline - clock.now() if len(unknown) > _AWAITED_MAX else None):
                await run_all(map(count, unknown), _AT_ONCE)
        return counts

    def _known(self, saves: list[SaveId]) -> dict[SaveId, int]:
        nodes_version, counts = self._registry.nodes_version(), zip(saves, map(self._counts.get, saves), strict=True)
        return {
            save: count.tolerates
            for save, count in counts
            if count and count.versions == (self._registry.version_of(save), nodes_version)
        }

    def _can_count(self, save: SaveId) -> bool:
        """Whether at most one domain has yet to list the save. That domain is then counted as if it were down."""
        domains = (node.domain for node in self._registry.yet_to_list(save))
        first = next(domains, None)
        return all(domain == first for domain in domains)

    async def _count(self, save: SaveId) -> int | None:
        registry = self._registry
        if not self._can_count(save):
            return None
        await asyncio.sleep(0)
        versions, is_listed = (registry.version_of(save), registry.nodes_version()), registry.is_listed(save)
        try:
            fragment_map = await self._manifest_store.fragment_map(save)
            # A node may have gone down while the manifest was read. If it came back before anybody asked for the
            # version again, a count that was made without it would pass for current, and would never be corrected.
            are_nodes_the_same = registry.nodes_version() == versions[1]
            down = tuple(node for node in registry.nodes.values() if not node.up)
            tolerates = await ask(fragment_map.among(registry.up()), FragmentMap.tolerance)
        except ShardlineError:  # the manifest cannot be read, which may be over at the next try
            return -1 if is_listed and registry.is_listed(save) and not registry.is_dead(save) else None
        if registry.is_dead(save) or not self._can_count(save) or (tolerates < 0 and not registry.is_listed(save)):
            return None
        if are_nodes_the_same:
            self._counts[save] = _Count(versions, tolerates, down)
        return tolerates
