"""The reconciler works out how safe each checkpoint is, for `ls`, `status`, repair, collection and drain.

It examines a checkpoint again only when the nodes, or what they hold of it, have changed.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import partial

from shardline import runtime
from shardline.coordinator import retention
from shardline.coordinator.census import Census
from shardline.coordinator.fleet import Fleet, ask
from shardline.coordinator.ledger import Ledger
from shardline.coordinator.library import Library
from shardline.coordinator.needs import Health, assess
from shardline.coordinator.node_state import SURVEY_SECONDS, NodeState
from shardline.errors import ShardlineError
from shardline.format.records import Checkpoint, Run, SaveId
from shardline.limits import CONTROL_SECONDS, RETRY_SECONDS
from shardline.wire.coordinator_api import CheckpointInfo
from shardline.wire.tasks import run_all

_AT_ONCE = 4
_AWAITED_MAX = 64
"""`ls` waits for this many checkpoints to be counted. If there are more, it answers in time, and leaves some open."""
_ANSWER_SECONDS = 0.5


@dataclass(frozen=True, eq=False)
class CheckpointStatus:
    save_version: int | None
    """None if the manifest could not be read. Such a status is never current, so each round tries again."""
    nodes_version: int
    is_listed: bool
    """Whether every node that is up had said what it holds. If not, the checkpoint may be safer than `health` says."""
    up: Sequence[NodeState]
    no_room: set[str]
    census: Census
    health: Health
    needs_repair: bool


class Reconciler:
    def __init__(self, ledger: Ledger, fleet: Fleet, library: Library) -> None:
        self.no_room: set[str] = set()
        """The addresses of the nodes that repair must not fill any further. Repair sets this."""
        self._ledger = ledger
        self._fleet = fleet
        self._library = library
        self._statuses: dict[SaveId, CheckpointStatus] = {}
        self._health: dict[SaveId, Health] = {}
        self._last_round: dict[SaveId, Checkpoint] = {}
        self._established: list[SaveId] = []
        """The checkpoints that were there in the last two rounds. The surveys may lag behind a newer one's commit."""
        self._round_ended = asyncio.Event()

    async def run(self) -> None:
        while True:
            await asyncio.sleep(SURVEY_SECONDS)
            await self.reconcile()

    async def reconcile(self) -> None:
        """One round, which examines the checkpoints that have changed."""
        before, checkpoints = self._last_round, _newest_first(self._library.checkpoints())
        if checkpoints.keys() != before.keys():
            self._library.forget_dead()
        current = self.current(checkpoints)
        done = {save for save, each in current.items() if not each.health.lacking or each.no_room == self.no_room}
        await run_all((self._examine(*each) for each in checkpoints.items() if each[0] not in done), _AT_ONCE)
        self._statuses = {save: each for save, each in self._statuses.items() if save in checkpoints}
        self._health = {save: each for save, each in self._health.items() if save in checkpoints}
        self._last_round, self._established = checkpoints, [save for save in checkpoints if save in before]
        self._round_ended.set()
        self._round_ended.clear()

    async def until_round_ends(self) -> None:
        await self._round_ended.wait()

    def current(self, saves: Iterable[SaveId]) -> dict[SaveId, CheckpointStatus]:
        """The statuses that are true at this moment. Only these may justify a deletion or the end of a drain."""
        fleet, nodes_version = self._fleet, self._fleet.nodes_version()
        return {
            save: each
            for save in saves
            if (each := self._statuses.get(save))
            and (each.save_version, each.nodes_version) == (fleet.version_of(save), nodes_version)
        }

    def needing_repair(self) -> dict[SaveId, CheckpointStatus]:
        """Newest first. A status may be a round old, which at worst costs a needless rebuild."""
        statuses = ((save, self._statuses.get(save)) for save in self._established)
        return {save: each for save, each in statuses if each and each.is_listed and each.needs_repair}

    def health(self) -> dict[SaveId, Health]:
        """For `status`: what was found when all nodes had last listed each checkpoint."""
        return {save: self._health[save] for save in self._established if save in self._health}

    async def describe_all(self) -> list[CheckpointInfo]:
        """A checkpoint that is being retired has lost its fragments for a good reason. The answer waits for its end."""
        began = runtime.now()
        await self._fleet.refresh()
        while True:
            runs = sorted(self._ledger.runs.items())
            kept = [(run, each) for _, run in runs for each in run.checkpoints]
            saves = {SaveId(run.name, each.serial): each for run, each in kept}
            counts = await self._count_all(saves, began + _ANSWER_SECONDS)
            is_retiring = any(self._fleet.is_dead(save) for save in saves if save not in counts)
            if not is_retiring or runtime.now() - began > CONTROL_SECONDS:
                reasons = {name: retention.reasons(run) for name, run in runs}
                return [
                    _describe(run, each, counts.get(save), reasons[run.name][each.serial])
                    for (run, each), save in zip(kept, saves, strict=True)
                ]
            await asyncio.sleep(RETRY_SECONDS)

    async def _count_all(self, saves: dict[SaveId, Checkpoint], deadline: float) -> dict[SaveId, int]:
        """`ls` never shows an old margin, so it does not wait for the next round to examine what has changed."""

        async def count(save: SaveId) -> None:
            while not self._can_count(save) and runtime.now() < deadline + CONTROL_SECONDS:
                await asyncio.sleep(RETRY_SECONDS)
            if status := await self._examine(save, saves[save]):
                counts[save] = status.health.tolerates

        counts = {save: status.health.tolerates for save, status in self.current(saves).items()}
        unknown = [save for save in reversed(saves) if save not in counts]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(deadline - runtime.now() if len(unknown) > _AWAITED_MAX else None):
                await run_all(map(count, unknown), _AT_ONCE)
        return counts

    def _can_count(self, save: SaveId) -> bool:
        """One server that has started again counts as still away, until it has listed the save."""
        domains = (node.domain for node in self._fleet.yet_to_list(save))
        first = next(domains, None)
        return all(domain == first for domain in domains)

    async def _examine(self, save: SaveId, checkpoint: Checkpoint) -> CheckpointStatus | None:
        """Return None if the checkpoint has been retired, or too few nodes have listed it to judge."""
        fleet = self._fleet
        if self._can_count(save):
            await asyncio.sleep(0)
            status = await self._work_out(save, checkpoint)
            if not fleet.is_dead(save) and self._can_count(save) and (status.is_listed or status.health.tolerates >= 0):
                self._statuses[save] = status
                if status.is_listed:
                    self._health[save] = status.health
                return status
        self._statuses.pop(save, None)
        return None

    async def _work_out(self, save: SaveId, checkpoint: Checkpoint) -> CheckpointStatus:
        # The versions are taken before any wait, so that a change during the wait leaves the status out of date.
        fleet, no_room = self._fleet, self.no_room
        version: int | None = fleet.version_of(save)
        nodes_version, was_listed = fleet.nodes_version(), fleet.is_listed(save)
        try:
            census = await self._library.census(save)
        except ShardlineError:  # repair must then rebuild the manifest first
            up, version, health = fleet.up(), None, Health(-1, 1, 1)
            census = Census.take(fleet.nodes.values(), save, checkpoint.manifest)
        else:
            fleet.nodes_version()  # this notes a change of the nodes, even one that is undone before the next look
            up = fleet.up()
            health = await ask(census, partial(assess, up, fleet.staying(), no_room=no_room))
        is_listed = was_listed and fleet.is_listed(save)
        needs_repair = bool(health.lacking or census.has_damage().any())
        return CheckpointStatus(version, nodes_version, is_listed, up, no_room, census, health, needs_repair)


def _newest_first(checkpoints: Iterable[tuple[SaveId, Checkpoint]]) -> dict[SaveId, Checkpoint]:
    """Each run's newest checkpoint, which a restart would read, then each run's second, and so on."""
    counts, ranked = Counter[str](), []
    for save, checkpoint in reversed(list(checkpoints)):
        counts[save.run] += 1
        ranked.append((counts[save.run], save, checkpoint))
    return {save: checkpoint for _, save, checkpoint in sorted(ranked, key=lambda each: each[0])}


def _describe(run: Run, checkpoint: Checkpoint, tolerates: int | None, reasons: list[str]) -> CheckpointInfo:
    info = CheckpointInfo(run.name, checkpoint.step, checkpoint.size, checkpoint.world_size, tolerates)
    info.kept, info.rescued = checkpoint.step in run.kept_steps, checkpoint.is_rescue
    info.reasons = None if reasons == ["keep_last"] else reasons
    return info
