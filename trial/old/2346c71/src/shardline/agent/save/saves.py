"""The saves and snapshots of one launch on this host. The leader decides, and the host obeys its `LaunchView`."""

import logging
from collections import deque
from collections.abc import Callable

import msgspec

from shardline.agent.context import AgentContext
from shardline.agent.save import mirror
from shardline.agent.save.host_layout import HostLayout
from shardline.agent.save.memory import require_room_for_snapshots
from shardline.agent.save.state import HostSaveState, Staging, StateOnHost
from shardline.agent.save.upload import Uploader, fingerprints
from shardline.errors import DataLossError, ShardlineError, StagingError
from shardline.format.records import Attempt, OtherRestores, SaveId, SaveOutcome, Status
from shardline.format.timeline import HostTrace
from shardline.limits import ARENAS, JOB_REQUEST_BYTES_MAX, MIB
from shardline.plan.ranks import name_ranks
from shardline.protocol.agent_api import Decided
from shardline.protocol.coordinator_api import (
    HostSave,
    LaunchId,
    LaunchMember,
    LaunchView,
    NodeSet,
    OperationId,
    PartFailure,
    PutTrace,
    UploadGrant,
)
from shardline.protocol.messages import as_shardline_error
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope

log = logging.getLogger(__name__)

_TAKEN = "A save found no free arena, and took that of this snapshot."
_FREED = "A host needed its memory while other hosts were out of reach, and the nodes do not have its part."
_RETRY_SECONDS = 30.0
_DESCRIBED_KEPT = 64
_PARTS_BYTES_MAX = JOB_REQUEST_BYTES_MAX - MIB
"""What a status may spend on layouts and fingerprints."""


class HostSaves:
    def __init__(
        self,
        launch: LaunchId,
        context: AgentContext,
        members: Callable[[], list[LaunchMember]],
        report_status: Callable[[bool], None],
    ) -> None:
        """`members` lists the host's workers that have been admitted. `report_status` takes whether it is urgent."""
        self.own: dict[Attempt, HostSaveState] = {}
        self.mirrors = mirror.Mirrors()
        self.refusals: list[SaveOutcome] = []
        """The outcomes of the attempts that this host or its workers have aborted for good."""
        self.is_draining = False
        """The agent wants to stop. It takes no new snapshots, and has the newest one committed."""
        self.asks_to_park = False
        """The launch's snapshots lack other hosts, and this one may soon need their memory."""
        self.released: list[Attempt] = []
        """The snapshots that the leader still counts on this host for, but that the host has dropped."""
        self._described: deque[Attempt] = deque(maxlen=_DESCRIBED_KEPT)
        self._launch = launch
        self._context = context
        self._members = members
        self._report_status = report_status
        self._view: LaunchView | None = None
        self._uploader = Uploader(context, launch, lambda: self._view.nodes if self._view else NodeSet({}, 0))
        self._background = TaskScope()
        self._layout: HostLayout | None = None
        self._share_with_room = 0
        self._parked_upload: UploadGrant | None = None

    def parts(self) -> list[HostSaveState]:
        return [*self.own.values(), *self.mirrors.parts]

    def may_yet_commit(self) -> bool:
        """Whether this host holds a part that the store may commit without an operator's help."""
        view = self._view
        is_parked = view is not None and view.is_upload_parked and not self.is_uploading
        barred = view.barred_sequence if view and (is_parked or not view.upload) else 0
        return any(not (barred and part.status and part.status.sequence <= barred) for part in self.parts())

    @property
    def is_uploading(self) -> bool:
        return any(part.state is StateOnHost.UPLOADING for part in self.parts())

    def bytes_uploaded(self, upload: UploadGrant) -> int:
        parts = (part for part in self.parts() if part.upload == upload)
        return sum(part.span_recorder.stats.total_bytes - part.bytes_before_upload for part in parts)

    async def close(self) -> None:
        """The memory goes now. Left to the collection of garbage, it could keep the next launch from starting."""
        self.mirrors.close()
        self.own.clear()
        await self._background.close()

    def free_parts(self) -> None:
        """Free the memory of a launch with no workers left. What has been uploaded can still commit.

        The leader hears of the rest from `released`, or from a failure if this host has another part of that snapshot.
        """
        uploads = [part.report.upload for part in self.parts() if part.report]
        self._parked_upload = upload = max(uploads, key=lambda each: each.serial, default=None)
        whole = (part for part in self.parts() if part.state is not StateOnHost.STAGING)
        kept = [part for part in whole if upload and part.attempt == upload.attempt]
        self.mirrors.close(spared=kept)
        for part in [each for each in self.own.values() if each not in kept]:
            self.own.pop(part.attempt).move(StateOnHost.DONE)
        for part in kept:
            if part.state is not StateOnHost.PACKED and not (part.report and part.upload == upload):
                part.move(StateOnHost.PACKED)
            part.park()
        if self._view:
            self.follow(self._view, "")

    def stage(self, rank: int, staging: Staging, trouble: Exception | None = None) -> None:
        """`trouble` is why the arena could not be mapped."""
        attempt = staging.staged.attempt
        is_new = attempt not in self.own
        part = self.own.setdefault(attempt, HostSaveState(attempt))
        part.add(rank, staging)
        if trouble:
            self._give_up(part, f"The copy of rank {rank} cannot be read. {_explain(trouble)}")
        elif is_new and attempt.is_snapshot and self.is_draining and not staging.staged.repeated:
            self._give_up(part, f"The agent of host {self._context.host!r} is about to stop.", "skipped")
        for other in list(self.own.values()):
            if other.attempt.is_snapshot and not other.is_unusable and other.is_overwritten:
                self._give_up(other, _TAKEN, "skipped")
        self._report_status(self._has_everyone(part))

    def note_restored_since(self, rank: int, attempt: Attempt, other_restores: OtherRestores | None) -> None:
        """Once the leader has all ranks of a save, no later try can join it."""
        part = self.own.get(attempt)
        if part and rank in part.stagings and not (part.upload or part.status):
            part.stagings[rank].staged.other_restores = other_restores
            self._report_status(True)

    def refuse(self, outcome: SaveOutcome) -> None:
        self.refusals.append(outcome)
        self._report_status(True)

    async def pack(self, is_leader_silent: bool) -> None:
        """Get the parts ready for `describe`. The leader hears of a snapshot's layout only with its fingerprints."""
        self._pack(is_leader_silent)
        while part := next((each for each in self.own.values() if each.lacks_fingerprints), None):
            await self._take_fingerprints(part)
            self._pack(is_leader_silent)

    def _pack(self, is_leader_silent: bool) -> None:
        """A new snapshot is packed only while the leader answers, so that it can still fail at its deadline."""
        for part in list(self.own.values()):
            if is_leader_silent and part.attempt.is_snapshot and not part.may_be_whole:
                continue
            if part.state is StateOnHost.STAGING and not part.is_unusable and self._has_everyone(part):
                try:
                    self._layout = part.pack(self._layout)
                    _require_reportable(part, self._layout)
                    self._require_room(part)
                except _TooManyNamesError as error:
                    part.layout = None
                    self._give_up(part, str(error), is_invalid=True)
                except StagingError as error:
                    self._give_up(part, str(error), is_invalid=not self._context.others_hold_memory(self._launch))
                except Exception as error:
                    self._give_up(part, f"The state of {name_ranks(part.stagings)} was not packed. {_explain(error)}")
                else:
                    part.move(StateOnHost.PACKED)

    def describe(self) -> list[HostSave]:
        """Most snapshots are never uploaded, so their timelines are left out until then."""
        self._described += [part.attempt for part in self.parts() if part.attempt not in self._described]
        return [
            part.describe(
                self._host_trace(part) if part.upload or not part.attempt.is_snapshot else None,
                self.is_draining,
                self.asks_to_park,
            )
            for part in self.parts()
        ]

    def conclude_saves(self, view: LaunchView) -> None:
        """Call this before sending the news of a snapshot's commit, so that the workers hear of commits in order."""
        self._conclude_decided(view, snapshots=False)

    def follow(self, view: LaunchView, partner: str) -> None:
        self._view = view
        # Return old arenas before announcing outcomes, so that a rank which waits for an outcome then has a free arena.
        self._conclude_decided(view, snapshots=True)
        statuses = {status.attempt: status for status in view.snapshots}
        before, held = self.released, {part.attempt for part in self.parts()}
        self.released = [each for each in statuses if each not in held and each in self._described]
        if self.released and self.released != before:
            self._report_status(True)
        for part in self.parts():
            if status := statuses.get(part.attempt):
                part.learn(status)
            if part.state is not StateOnHost.STAGING and not part.is_unusable:
                self._follow_upload(part, view)
                self._follow_mirror(part, view, partner)

    def give_up_unreported(self, reason: Callable[[Attempt], str]) -> None:
        """End saves and snapshots when the leader cannot be asked.

        `reason` returns "" for those that should wait on.
        """
        for part in list(self.own.values()):
            if not (why := reason(part.attempt)):
                continue
            if part.status:
                part.learn(msgspec.structs.replace(part.status, outcome="staged"))
            elif part.attempt.is_snapshot and part.may_be_whole and not part.is_unusable:
                continue  # the leader may have released the one before in its favour, so dropping it could lose both
            elif part.attempt.is_snapshot or not part.may_have_reported:
                self._refuse_and_conclude(part, SaveOutcome(part.attempt, "failed", why))

    def _conclude_decided(self, view: LaunchView, snapshots: bool) -> None:
        outcomes = {outcome.attempt: outcome for outcome in reversed(view.outcomes)}
        for part in self.parts():
            if part.attempt.is_snapshot == snapshots and (part.attempt in outcomes or view.fenced):
                self._conclude(part, outcomes.get(part.attempt) or SaveOutcome(part.attempt, "failed", view.fenced))

    def _follow_upload(self, part: HostSaveState, view: LaunchView) -> None:
        upload = view.upload
        assert part.layout is not None
        if part.is_parked:
            # A new leader names no upload until it has heard all hosts. It may hear of a mirror before the part's own
            # host calls, so a mirror says that it is gone only once it is needed.
            is_over = upload != self._parked_upload and (upload or view.commit_failure)
            if is_over or not (part.report or (part.is_mirror and part.layout.digest not in view.fallbacks)):
                self._give_up(part, _FREED)
        elif upload and upload.attempt == part.attempt:
            tries_again = view.is_upload_parked and part.state is StateOnHost.PACKED and clock.now() > part.retry_at
            if (part.upload != upload or tries_again) and (not part.is_mirror or part.layout.digest in view.fallbacks):
                self._begin_upload(part, upload)
        elif part.attempt.is_snapshot and part.state is StateOnHost.UPLOADING and (upload or view.commit_failure):
            part.move(StateOnHost.PACKED)  # its commit has failed, or another has replaced it
            part.upload = None

    def _begin_upload(self, part: HostSaveState, upload: UploadGrant) -> None:
        async def run() -> None:
            try:
                report = await self._uploader.upload(upload, part)
                is_intact = await mirror.is_intact(part)
                if part.is_overwritten or not is_intact:
                    raise _CopyLostError(_TAKEN if part.is_overwritten else "Its copy in memory is damaged.")
            except Exception as error:
                part.uploading, serial = None, None if isinstance(error, _CopyLostError) else upload.serial
                part.move(StateOnHost.PACKED)
                part.retry_at = clock.now() + _RETRY_SECONDS
                reason = f"The upload of {name_ranks(part.stagings)} failed. {_explain(error)}"
                self._give_up(part, reason, serial=serial)
            else:
                part.move(StateOnHost.REPORTED)
                part.report, part.may_have_reported = report, True
                self._report_status(True)

        if part.state is not StateOnHost.PACKED:
            part.move(StateOnHost.PACKED)
        part.move(StateOnHost.UPLOADING)
        part.bytes_before_upload = part.span_recorder.stats.total_bytes
        part.upload, part.uploading = upload, self._background.spawn(run())

    def _follow_mirror(self, part: HostSaveState, view: LaunchView, partner: str) -> None:
        async def run() -> None:
            try:
                await mirror.send(self._context.client, self._launch, part, partner)
            except Exception as error:
                log.warning("Step %d was not mirrored to %s. %s", part.attempt.step, partner, _explain(error))
                part.has_mirror_failed = True
                self._report_status(True)

        if view.mirroring != part.attempt or part.is_mirror or not part.status:
            if part.status and part.status.outcome:  # otherwise a new leader may yet count it
                part.stop_mirroring()
        elif partner and partner != part.partner:
            part.stop_mirroring()
            part.partner, part.mirroring = partner, self._background.spawn(run())

    async def _take_fingerprints(self, part: HostSaveState) -> None:
        assert part.layout is not None
        stagings, world_size = part.stagings, max((each.world_size for each in self._members()), default=1)
        try:
            found = await fingerprints(part, part.layout.may_have_copies(world_size))
        except Exception as error:
            self._give_up(part, f"The state of {name_ranks(stagings)} was not hashed. {_explain(error)}")
        else:
            if part.stagings is stagings:  # otherwise one more worker has come, and it is packed again
                part.fingerprints = found

    def _require_room(self, part: HostSaveState) -> None:
        """Check for memory at the first snapshot and when the state grows, before more arenas and mirrors take it."""
        assert part.layout is not None
        share = sum(part.layout.arena_sizes)
        if not part.attempt.is_snapshot or part.may_have_reported or share <= self._share_with_room:
            return
        members = self._members()
        is_mirrored = all(each.mirror and each.world_size > len(part.stagings) for each in members)
        taken = max(share * len(self.own), ARENAS * self._share_with_room)
        if not self._share_with_room:
            sizes = zip(part.stagings.values(), part.layout.arena_sizes, strict=True)
            taken = max(taken, sum(each.staged.arenas * size for each, size in sizes))
        taken += self.mirrors.size
        try:
            require_room_for_snapshots(share, taken, is_mirrored)
        except StagingError:
            self._context.free_spare_memory()
            require_room_for_snapshots(share, taken, is_mirrored)
        self._share_with_room = share

    def _give_up(
        self,
        part: HostSaveState,
        reason: str,
        status: Status = "failed",
        is_invalid: bool = False,
        serial: int | None = None,
    ) -> None:
        """Abort a save here if that is safe, and otherwise report the failure and let the leader decide.

        A save whose upload may have been reported can still commit, and so can a snapshot that has a mirror.
        """
        outcome = SaveOutcome(part.attempt, status, reason, is_invalid=is_invalid).abridged()
        if part.attempt.is_snapshot or part.may_have_reported:
            part.failure = PartFailure(outcome, serial)
            self._report_status(True)
        else:
            self._refuse_and_conclude(part, outcome)

    def _refuse_and_conclude(self, part: HostSaveState, outcome: SaveOutcome) -> None:
        self.refuse(outcome)
        self._conclude(part, outcome)

    def _conclude(self, part: HostSaveState, outcome: SaveOutcome) -> None:
        attempt, report = part.attempt, part.report
        if part.is_mirror:
            self.mirrors.drop(part)
            return
        if part.status and (part.status.outcome or outcome.status in ("failed", "skipped")):
            # A snapshot that was whole may have a mirror, from which it could still commit. So it has not "failed".
            outcome = SaveOutcome(attempt, part.status.outcome or "staged")
        del self.own[attempt]
        part.move(StateOnHost.DONE)
        if report and outcome.status == "failed":
            self._context.warm_cache.settle(SaveId(self._launch.run, report.upload.serial), outcome)
        for staging in part.stagings.values():
            if staging.channel:
                staging.channel.send(Decided(outcome))
        if outcome.status not in ("held", "staged"):
            log.info("Step %d of %r: %s. %s", attempt.step, self._launch.run, outcome.status, outcome.reason)
        if outcome.status == "failed" and (host_trace := self._host_trace(part)):
            operation = OperationId(self._launch, "failed save", attempt.step, attempt.number, attempt.restores)
            self._context.send_trace(PutTrace(operation, host_trace))

    def _host_trace(self, part: HostSaveState) -> HostTrace | None:
        return part.host_trace(self._context.host, {each.rank for each in self._members()})

    def _has_everyone(self, part: HostSaveState) -> bool:
        return all(member.rank in part.stagings for member in self._members() if not member.left)


class _CopyLostError(DataLossError):
    """This host's copy of a snapshot is of no more use, also for a later upload."""


class _TooManyNamesError(Exception):
    pass


def _require_reportable(part: HostSaveState, layout: HostLayout) -> None:
    """The leader hangs up on a larger request. A status may have the fingerprints of every snapshot that is kept."""
    size = len(layout.layout) + layout.fingerprint_bytes * (ARENAS if part.attempt.is_snapshot else 1)
    if size > _PARTS_BYTES_MAX:
        raise _TooManyNamesError(
            f"The state of {name_ranks(part.stagings)} has too many names. Describing it takes {size / MIB:,.0f} MiB, "
            f"and a host may send {_PARTS_BYTES_MAX // MIB} MiB. Each key of a dict is a name, so store a large dict "
            "as arrays or as bytes."
        )


def _explain(error: Exception) -> ShardlineError:
    return as_shardline_error(error, "agent")
