"""Takes the saves of one launch from the first staged rank to a verdict."""

import asyncio
import logging
import math
from collections import deque
from dataclasses import dataclass

import numpy as np

from shardline import runtime
from shardline.coordinator import rules
from shardline.coordinator.launch.barrier import SaveBarrier
from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.services import Services
from shardline.errors import DataLossError, InvalidInputError, NotSavedError, RefusedError, UnavailableError
from shardline.format.manifest import Index, Manifest, build_index, head_size
from shardline.format.records import Attempt, Checkpoint, Launch, SaveId, Verdict
from shardline.format.segments import Segment
from shardline.format.tables import unpack_layout
from shardline.format.timeline import pack_timeline
from shardline.limits import SECTION_BYTES
from shardline.plan.boxes import Tensor
from shardline.plan.save import Share, Twins, compare_copies, plan_save
from shardline.wire.coordinator_api import GetShare, HostShare, LaunchId, Occasion, Report, Tell, Upload
from shardline.wire.messages import as_shardline_error
from shardline.wire.tasks import in_thread

log = logging.getLogger(__name__)

_ABORTS_REMEMBERED = 4096
_CONFIRM_SECONDS = 10.0
"""Long enough for a node to restart."""
_CONFIRM_PAUSE_SECONDS = 0.5
_NAMES_MAX = 16


@dataclass(frozen=True)
class CachedPlan:
    """All that can be worked out from layouts alone. It serves every save until one of them changes."""

    digest: bytes
    shares: dict[bytes, Share]
    tensors: list[Tensor]
    twins: Twins
    index: Index


def prepare(digest: bytes, layouts: dict[bytes, bytes]) -> CachedPlan:
    plan = plan_save(map(unpack_layout, layouts.values()))
    shares = dict(zip(layouts, plan.shares, strict=True))
    return CachedPlan(digest, shares, plan.tensors, plan.twins, build_index(plan.tensors, plan.chunks))


class Saves:
    def __init__(self, launch: LaunchId, roster: Membership, services: Services) -> None:
        self.gatherings: dict[Attempt, SaveBarrier] = {}
        self._launch = launch
        self._roster = roster
        self._services = services
        self._ledger = services.ledger
        self._layouts: dict[bytes, bytes] = {}
        self._prepared: CachedPlan | None = None
        self._aborts: dict[Attempt, Verdict] = {}
        self._news: deque[Verdict] = deque(maxlen=32)

    def resume(self, launch: Launch) -> None:
        """Take over a save that an earlier leader opened. Its hosts will tell the rest."""
        if launch.open:
            gathering = self._gathering(launch.open.attempt, launch, runtime.now(), launch.open.deadline_seconds)
            gathering.resume()

    def hear(self, tell: Tell, launch: Launch) -> list[bytes]:
        """Return the digests of the layouts that the host must send."""
        now = runtime.now()
        decided = {verdict.attempt for verdict in rules.verdicts(launch)}
        self._layouts.update(tell.layouts)
        for refusal in map(Verdict.abridged, tell.refusals):
            if refusal.attempt in decided or refusal.attempt in self._aborts:
                continue
            if refusal.status == "skipped":
                # The rank that skipped will never stage it, so this is final without the catalog.
                self._remember(refusal)
            else:
                self._gathering(refusal.attempt, launch, now, 0).refusal = refusal
        unknown = []
        for save in tell.saves:
            if abort := self._aborts.get(save.attempt):
                self._announce(abort)
            elif save.attempt not in decided:
                self._gathering(save.attempt, launch, now, save.seconds_left).add(save, now)
                if save.layout_digest and save.layout_digest not in self._layouts:
                    unknown.append(save.layout_digest)
        return unknown

    @property
    def has_lost_ranks(self) -> bool:
        """If so, the launch can begin no further save."""
        return bool(self._roster.departed)

    def upload(self) -> Upload | None:
        return next((each.upload for each in reversed(self.gatherings.values()) if each.upload), None)

    def verdicts(self, launch: Launch) -> list[Verdict]:
        return [*rules.verdicts(launch), *self._news]

    def share(self, request: GetShare) -> HostShare:
        prepared = self._prepared
        if prepared is None or prepared.digest != request.plan_digest or request.layout_digest not in prepared.shares:
            raise UnavailableError("the plan for this save is not ready")
        share = prepared.shares[request.layout_digest]
        return HostShare(np.packbits(share.uploads).tobytes(), np.packbits(share.hashes).tobytes(), share.first_segment)

    def abandon(self, reason: str) -> None:
        """The launch is fenced, which has already closed its open save in the catalog."""
        for attempt in list(self.gatherings):
            self._record_failure(Verdict(attempt, "failed", reason))

    async def advance(self, launch: Launch) -> None:
        for gathering in list(self.gatherings.values()):
            if gathering.attempt in self.gatherings:
                try:
                    verdict = gathering.refusal or await self._advance(gathering, launch)
                except Exception as error:
                    reason = str(as_shardline_error(error, "coordinator"))
                    is_refused = isinstance(error, rules.NotContinuingError)
                    is_invalid = isinstance(error, InvalidInputError) and not is_refused
                    verdict = Verdict(gathering.attempt, "failed", reason, is_invalid=is_invalid, is_refused=is_refused)
                if verdict:
                    await self._abort(verdict.abridged())

    async def _advance(self, gathering: SaveBarrier, launch: Launch) -> Verdict | None:
        if reason := rules.why_rewound(launch, gathering.attempt):
            return Verdict(gathering.attempt, "failed", reason)
        if gathering.needs_plan():
            await self._open(gathering)
        if reports := gathering.reports():
            await self._commit(gathering, reports)
            return None
        if unequal := gathering.why_restores_differ(runtime.now(), self._roster.members, launch.failures):
            return unequal
        hopeless = gathering.why_hopeless(runtime.now(), self._roster.departed, launch.restores)
        return hopeless or gathering.why_crossed(self.gatherings.values())

    async def _open(self, gathering: SaveBarrier) -> None:
        if reason := self._services.fleet.why_saves_are_refused():
            raise RefusedError(reason)
        if not gathering.has_layouts_among(self._layouts.keys()):
            return
        digests, plan_digest = gathering.layout_digests(), gathering.plan_digest()
        if self._prepared is None or self._prepared.digest != plan_digest:
            self._layouts = {digest: self._layouts[digest] for digest in digests}
            self._prepared = await in_thread(prepare, plan_digest, dict(self._layouts))
        token, attempt, seconds = self._launch.token, gathering.attempt, gathering.deadline - runtime.now()
        intent = self._roster.intent(gathering.resumed)
        serial = await self._ledger.update(
            self._launch.run, lambda run: rules.open_save(run, token, attempt, seconds, intent)
        )
        if serial is None:  # the launch is fenced now, so the session abandons this save
            return
        for superseded in [each.attempt for each in self.gatherings.values() if each.upload and each is not gathering]:
            del self.gatherings[superseded]
        gathering.open(Upload(attempt, serial, plan_digest), runtime.now())

    async def _commit(self, gathering: SaveBarrier, reports: list[Report]) -> None:
        prepared, upload, token = self._prepared, gathering.upload, self._launch.token
        launch = rules.find_launch(self._ledger.run(self._launch.run), token)
        if not (prepared and upload and launch) or prepared.digest != upload.plan_digest:
            raise DataLossError("The ranks went on to another save.")
        sizes = [share.size for share in prepared.shares.values()]
        has_gaps = any(segment.size % SECTION_BYTES for report in reports for segment in report.segments[:-1])
        if has_gaps or sizes != [sum(segment.size for segment in report.segments) for report in reports]:
            raise DataLossError("A host uploaded something other than its share.")
        if [8 * len(share.uploads) for share in prepared.shares.values()] != [len(each.samples) for each in reports]:
            raise DataLossError("A host did not sample every box of its layout.")
        samples = np.frombuffer(b"".join(report.samples for report in reports), np.uint64)
        warnings = tuple(compare_copies(prepared.tensors, prepared.twins, samples))
        if warnings and gathering.has_latecomers:
            # A rank that missed the last try may in truth be making it only now, with the state of that time.
            raise NotSavedError(f"Some ranks missed an earlier try at this step, and now {warnings[0]}")

        save = SaveId(self._launch.run, upload.serial)
        segments = [segment for report in reports for segment in report.segments]
        keepers = [(report.keeper, len(report.segments)) for report in reports]
        timeline = gathering.chronicle.timeline(self._ledger.store.nodes)
        suspects = self._services.fleet.suspects
        avoided = suspects.avoided()
        for lane in timeline.nodes:
            lane.why_avoided = avoided.get(lane.name, "")
        suspects.learn(timeline, gathering.began)
        packed = pack_timeline(timeline) if timeline.hosts else b""
        manifest = await self._services.library.store(save, Manifest(segments, prepared.index, keepers, packed))
        await self._confirm(save, [*segments, *manifest])
        checkpoint = Checkpoint(
            save.serial,
            upload.attempt.step,
            launch.epoch,
            launch.world_size,
            sum(sizes),
            manifest,
            runtime.calendar_time(),
            head_size(segments),
        )
        intent = self._roster.intent(gathering.resumed)
        await self._ledger.update(save.run, lambda run: rules.commit_save(run, token, checkpoint, warnings, intent))
        self._services.outcomes[save.run, "committed"] += 1
        self.gatherings.pop(gathering.attempt, None)
        log.info("Run %r committed step %d", save.run, checkpoint.step)

    async def _confirm(self, save: SaveId, segments: list[Segment]) -> None:
        fleet, give_up = self._services.fleet, math.inf
        while not await fleet.confirm(save, segments):
            if runtime.now() > (give_up := min(give_up, runtime.now() + _CONFIRM_SECONDS)):
                down = ", ".join(sorted(name for name, node in fleet.nodes.items() if not node.up)[:_NAMES_MAX])
                raise DataLossError(
                    "Storage nodes were lost during the save, and it could not survive the loss of another failure "
                    f"domain. {f'These are down: {down}.' if down else 'A node has lost fragments that it had taken.'}"
                )
            await asyncio.sleep(_CONFIRM_PAUSE_SECONDS)

    async def _abort(self, verdict: Verdict) -> None:
        # If a commit's own outcome was in doubt, the mandate has ended and this raises: nobody hears "failed".
        await self._ledger.update(self._launch.run, lambda run: rules.abort_save(run, self._launch.token, verdict))
        self._record_failure(verdict)

    def _record_failure(self, verdict: Verdict) -> None:
        log.warning("Run %r aborted step %d: %s", self._launch.run, verdict.attempt.step, verdict.reason)
        if gathering := self.gatherings.pop(verdict.attempt, None):
            occasion = Occasion(
                self._launch, "failed save", verdict.attempt.step, verdict.attempt.number, verdict.attempt.restores
            )
            gathering.chronicle.fail(verdict.reason, self._roster.hosts, runtime.now())
            self._services.diary.keep(occasion, gathering.chronicle)
        self._remember(verdict)

    def _gathering(self, attempt: Attempt, launch: Launch, now: float, seconds_left: float) -> SaveBarrier:
        if attempt not in self.gatherings:
            self.gatherings[attempt] = SaveBarrier(attempt, launch.world_size, self._roster.hosts, now, seconds_left)
        return self.gatherings[attempt]

    def _remember(self, verdict: Verdict) -> None:
        self._services.outcomes[self._launch.run, verdict.status] += verdict.attempt not in self._aborts
        self._aborts[verdict.attempt] = verdict
        if len(self._aborts) > _ABORTS_REMEMBERED:
            del self._aborts[next(iter(self._aborts))]
        if self.gatherings.pop(verdict.attempt, None):
            self._announce(verdict)

    def _announce(self, verdict: Verdict) -> None:
        if verdict not in self._news:
            self._news.append(verdict)
