"""Commits a save once its hosts have uploaded it."""

import asyncio
import math
from collections.abc import Callable

from shardline.coordinator.context import LeaderContext
from shardline.coordinator.launch.barrier import SaveBarrier
from shardline.coordinator.launch.mending import Mending
from shardline.coordinator.launch.save import CachedPlan, LeaderSave, StateOnLeader
from shardline.errors import DataLossError, NotSavedError
from shardline.format.manifest import Manifest, head_size
from shardline.format.records import Checkpoint, Launch, Run, SaveId
from shardline.format.segments import Segment
from shardline.format.timeline import pack_timeline
from shardline.limits import SECTION_BYTES
from shardline.protocol.coordinator_api import Fingerprints, UploadResult
from shardline.runtime import clock
from shardline.runtime.tasks import maybe_in_thread

_CONFIRM_SECONDS = 10.0
"""Long enough for a node to restart."""
_CONFIRM_PARKED_SECONDS = 120.0
"""A parked snapshot may get no second try. If it does, that must still come before a restart gives it up."""
_CONFIRM_PAUSE_SECONDS = 0.5
_NAMES_MAX = 16

CommitRule = Callable[[Run, Checkpoint, tuple[str, ...]], None]
"""Adds the checkpoint to the run's record, with the warnings that its ranks should hear."""


async def commit(
    context: LeaderContext, run: str, launch: Launch, save: LeaderSave, reports: list[UploadResult], rule: CommitRule
) -> None:
    """This is a task of its own, so that the hosts still hear of a fence or a held snapshot while it waits."""
    assert save.plan and save.upload
    plan, stored_as = save.plan, SaveId(run, save.upload.serial)
    _require_assigned(plan, reports)
    found = [(report.samples, report.deviations) for report in reports]
    warnings = await compare_copies(plan, found, save.barrier.has_latecomers)

    # The hosts' data is durable, so the manifest may now point to it.
    segments = [segment for report in reports for segment in report.segments]
    keepers = [(report.warm_address, len(report.segments)) for report in reports]
    timeline = _learn_from_timeline(context, save.barrier)
    manifest = await context.manifest_store.store(stored_as, Manifest(segments, plan.page_index, keepers, timeline))

    def is_parked() -> bool:
        """A host that has freed its part, or has gone, still asks to park. The others stop once all are back."""
        return bool(save.parking_agents) and not save.barrier.can_do_without(save.parking_agents, clock.now())

    # A node may have lost its disk since it acknowledged its fragments.
    await _require_redundancy(context, stored_as, [*segments, *manifest], is_parked)

    checkpoint = Checkpoint(
        stored_as.serial,
        save.attempt.step,
        launch.epoch,
        launch.world_size,
        sum(share.size for share in plan.assignments.values()),
        manifest,
        clock.calendar_time(),
        head_size(segments),
        clock_jump=context.clock_jump(run),
    )
    # The commit point is the write to the catalog in `update`, which returns once a quorum of nodes has a copy too.
    save.move(StateOnLeader.RECORDING)
    await context.records.update(run, lambda record: rule(record, checkpoint, warnings))
    save.move(StateOnLeader.COMMITTED)


async def compare_copies(plan: CachedPlan, found: list[Fingerprints], has_latecomers: bool) -> tuple[str, ...]:
    """Raise unless the ranks' copies agree, and return the warnings.

    A snapshot must pass this before it is whole, so that none is held which its commit would refuse.
    """
    samples, deviations = zip(*found, strict=True)
    warnings = tuple(await maybe_in_thread(sum(map(len, samples)), plan.copy_check.compare, samples, deviations))
    if warnings and has_latecomers:
        # A rank that missed the previous attempt may be making it only now, and so have staged older state.
        raise NotSavedError(f"Some ranks missed an earlier try at this step, and now {warnings[0]}")
    return warnings


def _require_assigned(plan: CachedPlan, reports: list[UploadResult]) -> None:
    sizes = [share.size for share in plan.assignments.values()]
    has_gaps = any(segment.size % SECTION_BYTES for report in reports for segment in report.segments[:-1])
    if has_gaps or sizes != [sum(segment.size for segment in report.segments) for report in reports]:
        raise DataLossError("A host uploaded something other than its assignment.")


def _learn_from_timeline(context: LeaderContext, barrier: SaveBarrier) -> bytes:
    """Record which nodes the next save should avoid, and return the timeline as the manifest stores it."""
    timeline, suspects = barrier.trace_builder.timeline(context.records.store.nodes), context.registry.suspects
    avoided = suspects.avoided()
    for lane in timeline.nodes:
        lane.why_avoided = avoided.get(lane.name, "")
    suspects.learn(timeline, barrier.began)
    return pack_timeline(timeline) if timeline.hosts else b""


async def _require_redundancy(
    context: LeaderContext, save: SaveId, segments: list[Segment], is_parked: Callable[[], bool]
) -> None:
    registry, failing_since, mending = context.registry, math.inf, Mending(context, save, segments)
    rebuilding = context.background.spawn(mending.run()) if is_parked() else None
    try:
        while not await registry.confirm(save, segments):
            failing_since = min(failing_since, clock.now())
            seconds = _CONFIRM_PARKED_SECONDS if is_parked() else _CONFIRM_SECONDS
            if clock.now() > max(failing_since, mending.advanced_at) + seconds:
                down = ", ".join(sorted(name for name, node in registry.nodes.items() if not node.up)[:_NAMES_MAX])
                raise DataLossError(
                    "Storage nodes were lost during the save, and it could not survive the loss of another failure "
                    f"domain. {f'These are down: {down}.' if down else 'A node has lost fragments that it had taken.'}"
                )
            await asyncio.sleep(_CONFIRM_PAUSE_SECONDS)
    finally:
        if rebuilding:
            rebuilding.cancel()
