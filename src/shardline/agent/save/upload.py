"""One save on one host, from the first worker that stages it until it has a verdict."""

import asyncio
from collections.abc import Callable
from itertools import chain
from typing import NamedTuple

import numpy as np

from shardline import runtime
from shardline.agent.link import Link
from shardline.agent.save.host_layout import HostLayout
from shardline.agent.save.warm_cache import StagedSegment
from shardline.agent.services import Services
from shardline.agent.stopwatch import Stopwatch
from shardline.errors import CatalogLostError, UnavailableError
from shardline.format.records import Attempt, SaveId
from shardline.format.timeline import Account
from shardline.limits import RETRY_SECONDS, SEGMENTS_AT_ONCE
from shardline.plan.boxes import Ints, Mask
from shardline.storage.writer import SegmentWriter
from shardline.wire.agent_api import Staged
from shardline.wire.coordinator_api import GetShare, HostSave, HostShare, LaunchId, NodeSet, Report, Upload
from shardline.wire.local import Arena
from shardline.wire.tasks import maybe_in_thread, run_all


class Staging(NamedTuple):
    link: Link
    staged: Staged
    arena: Arena


class HostSaveState:
    def __init__(self, attempt: Attempt) -> None:
        self.attempt = attempt
        self.stagings: dict[int, Staging] = {}
        self.packing: HostLayout | None = None
        self.uploading: tuple[Upload, HostLayout] | None = None
        self.tasks: list[asyncio.Task[None]] = []
        self.report: Report | None = None
        self.stopwatch = Stopwatch()
        self.may_have_reported = False
        """Until then the save cannot commit, so this host may fail it without asking anyone."""
        self.is_refused = False

    @property
    def deadline(self) -> float:
        return min(staging.staged.deadline for staging in self.stagings.values())

    def add(self, rank: int, staging: Staging) -> None:
        self.stagings = dict(sorted((self.stagings | {rank: staging}).items()))
        self.packing = None
        self.may_have_reported |= staging.staged.repeated

    def pack(self, last: HostLayout | None) -> HostLayout:
        layouts = [staging.staged.layout for staging in self.stagings.values()]
        is_same = last is not None and (last.ranks, last.worker_layouts) == (list(self.stagings), layouts)
        self.packing = last if last is not None and is_same else HostLayout(list(self.stagings), layouts)
        return self.packing

    def account(self, host: str, ranks: set[int]) -> Account | None:
        """`ranks` are all those of the host, staged or not."""
        copies = [staging.staged.copied for staging in self.stagings.values() if staging.staged.copied]
        if not copies:
            return None
        self.stopwatch.note_copies(copies, are_all=ranks <= self.stagings.keys())
        return self.stopwatch.account(host, ranks | self.stagings.keys())

    def describe(self, account: Account | None) -> HostSave:
        late = sum(staging.staged.late for staging in self.stagings.values())
        resumed = list(dict.fromkeys(staging.staged.resumed for staging in self.stagings.values()))
        digest, seconds = None if self.packing is None else self.packing.digest, self.deadline - runtime.now()
        return HostSave(self.attempt, list(self.stagings), seconds, late, resumed, digest, self.report, account)


class Uploader:
    def __init__(self, services: Services, launch: LaunchId, nodes: Callable[[], NodeSet]) -> None:
        self._services = services
        self._launch = launch
        self._nodes = nodes
        self._last_share: tuple[GetShare, HostShare] | None = None

    async def upload(
        self, upload: Upload, packing: HostLayout, stagings: list[Staging], stopwatch: Stopwatch
    ) -> Report:
        share = await self._share(GetShare(self._launch, upload.plan_digest, packing.digest))
        stopwatch.begin("uploading")
        uploads = _unpack_bits(share.uploads, len(packing))
        arenas, save = [staging.arena for staging in stagings], SaveId(self._launch.run, upload.serial)
        segments = packing.segments(arenas, uploads)
        writer = SegmentWriter(self._services.client, self._services.coding_buffers, save, self._nodes, stopwatch.tally)
        writes = (writer.write_all(spans, number) for number, spans in enumerate(segments, share.first_segment))
        written = chain.from_iterable(await run_all(writes, SEGMENTS_AT_ONCE))
        stored = {each.segment: StagedSegment(each.spans, each.checksums) for each in written}
        samples = await _fingerprints(packing, stagings, _unpack_bits(share.hashes, len(packing)), upload.attempt.step)
        stopwatch.size = sum(segment.size for segment in stored)
        stopwatch.finish()
        if keeper := self._services.keeper_address:
            self._services.keeper.keep(self._launch, save, arenas, stored)
        return Report(upload, list(stored), samples, keeper)

    async def _share(self, request: GetShare) -> HostShare:
        while self._last_share is None or self._last_share[0] != request:
            try:
                self._last_share = request, await self._services.leader.call(request, HostShare)
            except (UnavailableError, CatalogLostError):  # the save's verdict will end this
                await asyncio.sleep(RETRY_SECONDS)
        return self._last_share[1]


async def _fingerprints(packing: HostLayout, stagings: list[Staging], hashes: Mask, step: int) -> bytes:
    """To the workers' fingerprints, add those of the copies that nobody declared."""
    found = packing.samples([staging.staged.samples for staging in stagings])
    arenas = [staging.arena for staging in stagings]

    async def add(rows: Ints) -> None:
        found[rows] = await maybe_in_thread(packing.size_of(rows), packing.fingerprints, arenas, rows, step)

    await run_all(map(add, packing.batches(hashes)), len(arenas))
    return found.tobytes()


def _unpack_bits(bits: bytes, count: int) -> Mask:
    return np.unpackbits(np.frombuffer(bits, np.uint8), count=count).astype(np.bool_)
