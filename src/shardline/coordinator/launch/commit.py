"""Commits a save once its hosts have uploaded it."""

from collections.abc import Callable, Sequence

from shardline.coordinator import branches
from shardline.coordinator.context import LeaderContext
from shardline.coordinator.launch.barrier import SaveBarrier
from shardline.coordinator.launch.figures import join_figures
from shardline.coordinator.launch.save import CachedPlan, LeaderSave, StateOnLeader
from shardline.errors import DataLossError, InternalError, NotSavedError
from shardline.format.manifest import Manifest, head_size
from shardline.format.records import Checkpoint, Launch, Run, SaveId
from shardline.format.timeline import pack_timeline
from shardline.limits import KIB, SECTION_BYTES
from shardline.protocol.coordinator_api import Fingerprints, Tally, UploadResult
from shardline.runtime import clock
from shardline.runtime.tasks import maybe_in_thread

CommitRule = Callable[[Run, Checkpoint, tuple[str, ...], bytes], None]
"""Adds the checkpoint to the run's record. It is given the warnings for its ranks, and the plan's digest."""


async def commit(
    context: LeaderContext,
    run: str,
    launch: Launch,
    save: LeaderSave,
    reports: list[UploadResult],
    rule: CommitRule,
    is_rushed: Callable[[], bool],
) -> None:
    """This is a task of its own, so that the hosts still hear of a fence or a held snapshot while it waits."""
    assert save.plan and save.upload
    plan, stored_as = save.plan, SaveId(run, save.upload.serial)
    _require_assigned(plan, reports)
    warnings = await compare_copies(plan, [each.found for each in reports], save)
    figures, nans = await maybe_in_thread(KIB * (plan.tensor_count + len(reports)), join_figures, plan, reports)
    await branches.release_ended(context.records, run)

    # The hosts' data is durable, so the manifest may now point to it.
    segments = [segment for report in reports for segment in report.segments]
    keepers = [(report.warm_address, len(report.segments)) for report in reports]
    timeline = _learn_from_timeline(context, save.barrier)
    contents = Manifest(segments, plan.page_index, keepers, timeline, figures)
    manifest = await context.manifest_store.store(stored_as, contents)
    await context.keeper.confirm(stored_as, [*segments, *manifest], is_rushed)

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
        restores=save.attempt.restores,
        generation=save.attempt.generation,
        nans=nans,
    )
    # The commit point is in `update`, which returns once the change is durable.
    save.move(StateOnLeader.RECORDING)
    await context.records.update(run, lambda record: rule(record, checkpoint, warnings, plan.digest))
    save.move(StateOnLeader.COMMITTED)


async def compare_copies(plan: CachedPlan, found: Sequence[Fingerprints | Tally], save: LeaderSave) -> tuple[str, ...]:
    """Raise unless the ranks' copies agree, and return the warnings.

    A snapshot must pass this before it is whole, so that none is held which its commit would refuse.
    """
    if len(fingerprints := [each for each in found if not isinstance(each, Tally)]) < len(found):
        if not plan.tallies_cancel(found, save.compares_values):
            raise InternalError("The leader was about to pass over tallies that do not cancel.")
        return ()
    (samples, deviations), barrier = zip(*fingerprints, strict=True), save.barrier
    size = sum(map(len, samples))
    warnings = tuple(await maybe_in_thread(size, plan.copy_check.compare, samples, deviations, barrier.host_of))
    if warnings and barrier.has_latecomers:
        # A rank that missed the previous attempt may be making it only now, and so have staged older state.
        raise NotSavedError(f"Some ranks missed an earlier try at this step, and now {warnings[0]}")
    return warnings


def _require_assigned(plan: CachedPlan, reports: list[UploadResult]) -> None:
    sizes = [share.size for share in plan.assignments.values()]
    has_gaps = any(segment.size % SECTION_BYTES for report in reports for segment in report.segments[:-1])
    if has_gaps or sizes != [sum(segment.size for segment in report.segments) for report in reports]:
        raise DataLossError("A host uploaded something other than its assignment.")


def _learn_from_timeline(context: LeaderContext, barrier: SaveBarrier) -> bytes:
    """Return the timeline as the manifest stores it."""
    timeline = barrier.trace_builder.timeline(context.node_addresses())
    context.keeper.learn_from(timeline, barrier.began)
    return pack_timeline(timeline) if timeline.hosts else b""
