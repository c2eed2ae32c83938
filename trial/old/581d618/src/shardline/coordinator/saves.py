"""Takes the saves of one launch from the first staged rank to a verdict."""

import asyncio
import logging
import time
from collections import deque
from dataclasses import dataclass

import numpy as np

from shardline.coordinator import rules
from shardline.coordinator.fleet import Fleet
from shardline.coordinator.gathering import Gathering
from shardline.coordinator.ledger import Ledger
from shardline.coordinator.library import Library
from shardline.coordinator.roster import Roster
from shardline.errors import DataLossError, ShardlineError, UnavailableError
from shardline.format.manifest import Index, Manifest, build_index
from shardline.format.records import Attempt, Checkpoint, Launch, SaveId, Verdict
from shardline.format.segments import Segment
from shardline.format.tables import unpack_layout
from shardline.plan.boxes import Tensor
from shardline.plan.save import Share, Twins, compare_copies, plan_save
from shardline.wire.coordinator_api import GetShare, HostShare, LaunchId, Report, Tell, Upload
from shardline.wire.tasks import in_thread

log = logging.getLogger(__name__)

_ABORTS_REMEMBERED = 4096
_CONFIRM_TRIES = 10
_CONFIRM_PAUSE_SECONDS = 0.5


@dataclass(frozen=True)
class Prepared:
    """All that can be worked out from layouts alone. It serves every save until one of them changes."""

    digest: bytes
    shares: dict[bytes, Share]
    tensors: list[Tensor]
    twins: Twins
    index: Index


def prepare(digest: bytes, layouts: dict[bytes, bytes]) -> Prepared:
    plan = plan_save([unpack_layout(layout) for layout in layouts.values()])
    shares = dict(zip(layouts, plan.shares, strict=True))
    return Prepared(digest, shares, plan.tensors, plan.twins, build_index(plan.tensors, plan.chunks))


class Saves:
    def __init__(self, launch: LaunchId, roster: Roster, ledger: Ledger, fleet: Fleet, library: Library) -> None:
        self.gatherings: dict[Attempt, Gathering] = {}
        self._launch = launch
        self._roster = roster
        self._ledger = ledger
        self._fleet = fleet
        self._library = library
        self._layouts: dict[bytes, bytes] = {}
        self._prepared: Prepared | None = None
        self._aborts: dict[Attempt, Verdict] = {}
        self._news: deque[Verdict] = deque(maxlen=32)

    def resume(self, launch: Launch) -> None:
        """Take over a save that an earlier leader opened. Its hosts will tell the rest."""
        if launch.open:
            attempt = launch.open.attempt
            gathering = Gathering(attempt, launch.world_size, time.monotonic(), launch.open.deadline_seconds)
            gathering.expect_everyone()
            self.gatherings[attempt] = gathering

    def hear(self, tell: Tell, launch: Launch) -> list[bytes]:
        """Return the digests of the layouts that the host must send."""
        now = time.monotonic()
        decided = {verdict.attempt for verdict in rules.verdicts(launch)}
        self._layouts.update(tell.layouts)
        for refusal in tell.refusals:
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

    def upload(self) -> Upload | None:
        return next((each.upload for each in reversed(self.gatherings.values()) if each.upload), None)

    def verdicts(self, launch: Launch) -> list[Verdict]:
        return [*rules.verdicts(launch), *self._news]

    def share(self, request: GetShare) -> HostShare:
        prepared = self._prepared
        if prepared is None or prepared.digest != request.plan_digest or request.layout_digest not in prepared.shares:
            raise UnavailableError("the plan for this save is not ready")
        share = prepared.shares[request.layout_digest]
        return HostShare(np.packbits(share.uploads).tobytes(), share.first_segment)

    async def advance(self) -> None:
        for gathering in list(self.gatherings.values()):
            if gathering.attempt in self.gatherings:
                try:
                    verdict = gathering.refusal or await self._advance(gathering)
                except ShardlineError as error:
                    verdict = Verdict(gathering.attempt, "failed", str(error))
                if verdict:
                    await self._abort(verdict)

    async def _advance(self, gathering: Gathering) -> Verdict | None:
        if gathering.upload is None and gathering.is_staged:
            await self._open(gathering)
        if reports := gathering.reports():
            await self._commit(gathering, reports)
            return None
        return gathering.why_hopeless(time.monotonic(), self._roster.departed)

    async def _open(self, gathering: Gathering) -> None:
        digests, plan_digest = gathering.layout_digests(), gathering.plan_digest()
        if not self._layouts.keys() >= set(digests):
            return
        if self._prepared is None or self._prepared.digest != plan_digest:
            self._layouts = {digest: self._layouts[digest] for digest in digests}
            self._prepared = await in_thread(prepare, plan_digest, dict(self._layouts))
        token, attempt, seconds = self._launch.token, gathering.attempt, gathering.deadline - time.monotonic()
        serial = await self._ledger.update(self._launch.run, lambda run: rules.open_save(run, token, attempt, seconds))
        for superseded in [each.attempt for each in self.gatherings.values() if each.upload]:
            del self.gatherings[superseded]
        gathering.upload = Upload(attempt, serial, plan_digest)

    async def _commit(self, gathering: Gathering, reports: list[Report]) -> None:
        prepared, upload, token = self._prepared, gathering.upload, self._launch.token
        launch = rules.find_launch(self._ledger.run(self._launch.run), token)
        if not (prepared and upload and launch) or prepared.digest != upload.plan_digest:
            raise DataLossError("The ranks went on to another save.")
        sizes = [share.size for share in prepared.shares.values()]
        if sizes != [sum(segment.size for segment in report.segments) for report in reports]:
            raise DataLossError("A host uploaded something other than its share.")
        samples = np.frombuffer(b"".join(report.samples for report in reports), np.uint64)
        warnings = tuple(compare_copies(prepared.tensors, prepared.twins, samples))

        save = SaveId(self._launch.run, upload.serial)
        segments = [segment for report in reports for segment in report.segments]
        manifest = await self._library.store(save, Manifest(segments, prepared.index))
        await self._confirm(save, [*segments, *manifest])
        checkpoint = Checkpoint(save.serial, upload.attempt.step, launch.epoch, launch.world_size, sum(sizes), manifest)
        keep_last = self._roster.keep_last()
        await self._ledger.update(save.run, lambda run: rules.commit_save(run, token, checkpoint, warnings, keep_last))
        self.gatherings.pop(gathering.attempt, None)
        log.info("Run %r committed step %d", save.run, checkpoint.step)

    async def _confirm(self, save: SaveId, segments: list[Segment]) -> None:
        for _ in range(_CONFIRM_TRIES):  # long enough for a node to restart
            if await self._fleet.confirm(save, segments):
                return
            await asyncio.sleep(_CONFIRM_PAUSE_SECONDS)
        raise DataLossError("Storage nodes were lost during the save, and it could not survive the loss of another.")

    async def _abort(self, verdict: Verdict) -> None:
        # If a commit's own outcome was in doubt, the mandate has ended and this raises: nobody hears "failed".
        await self._ledger.update(self._launch.run, lambda run: rules.abort_save(run, self._launch.token, verdict))
        log.warning("Run %r aborted step %d: %s", self._launch.run, verdict.attempt.step, verdict.reason)
        self.gatherings.pop(verdict.attempt, None)
        self._remember(verdict)

    def _gathering(self, attempt: Attempt, launch: Launch, now: float, seconds_left: float) -> Gathering:
        if attempt not in self.gatherings:
            self.gatherings[attempt] = Gathering(attempt, launch.world_size, now, seconds_left)
        return self.gatherings[attempt]

    def _remember(self, verdict: Verdict) -> None:
        self._aborts[verdict.attempt] = verdict
        if len(self._aborts) > _ABORTS_REMEMBERED:
            del self._aborts[next(iter(self._aborts))]
        if self.gatherings.pop(verdict.attempt, None):
            self._announce(verdict)

    def _announce(self, verdict: Verdict) -> None:
        if verdict not in self._news:
            self._news.append(verdict)
