"""One save on one host, from the first worker that stages it until it has a verdict."""

import asyncio
import time
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from shardline.agent.link import Link
from shardline.agent.packing import Packing
from shardline.agent.services import Services
from shardline.errors import CatalogLostError, UnavailableError
from shardline.format.records import Attempt, SaveId
from shardline.limits import RETRY_SECONDS
from shardline.storage.writer import SEGMENTS_AT_ONCE, SegmentWriter
from shardline.wire.agent_api import Staged
from shardline.wire.coordinator_api import GetShare, HostSave, HostShare, LaunchId, NodeSet, Report, Upload
from shardline.wire.local import SharedMemory
from shardline.wire.tasks import run_all


class Staging(NamedTuple):
    link: Link
    staged: Staged
    arena: SharedMemory


class PendingSave:
    def __init__(self, attempt: Attempt) -> None:
        self.attempt = attempt
        self.stagings: dict[int, Staging] = {}
        self.packing: Packing | None = None
        self.uploading: tuple[Upload, Packing] | None = None
        self.tasks: list[asyncio.Task[None]] = []
        self.report: Report | None = None
        self.may_have_reported = False
        """Until then the save cannot commit, so this host may fail it without asking anyone."""

    @property
    def deadline(self) -> float:
        return min(staging.staged.deadline for staging in self.stagings.values())

    def add(self, rank: int, staging: Staging) -> None:
        self.stagings = dict(sorted((self.stagings | {rank: staging}).items()))
        self.packing = None
        self.may_have_reported |= staging.staged.repeated

    def pack(self, last: Packing | None) -> Packing:
        layouts = [staging.staged.layout for staging in self.stagings.values()]
        is_same = last is not None and (last.ranks, last.worker_layouts) == (list(self.stagings), layouts)
        self.packing = last if last is not None and is_same else Packing(list(self.stagings), layouts)
        return self.packing

    def describe(self) -> HostSave:
        late = all(staging.staged.late for staging in self.stagings.values())
        digest = None if self.packing is None else self.packing.digest
        return HostSave(self.attempt, list(self.stagings), self.deadline - time.monotonic(), late, digest, self.report)


class Uploader:
    def __init__(self, services: Services, launch: LaunchId, nodes: Callable[[], NodeSet]) -> None:
        self._services = services
        self._launch = launch
        self._nodes = nodes
        self._last_share: tuple[GetShare, HostShare] | None = None

    async def upload(self, upload: Upload, packing: Packing, stagings: list[Staging]) -> Report:
        share = await self._share(GetShare(self._launch, upload.plan_digest, packing.digest))
        uploads = np.unpackbits(np.frombuffer(share.uploads, np.uint8), count=len(packing)).astype(np.bool_)
        segments = packing.segments([staging.arena for staging in stagings], uploads)
        save = SaveId(self._launch.run, upload.serial)
        writer = SegmentWriter(self._services.client, self._services.coding_buffers, save, self._nodes)
        writes = (writer.write(spans, number) for number, spans in enumerate(segments, share.first_segment))
        stored = await run_all(writes, SEGMENTS_AT_ONCE)
        return Report(upload, stored, packing.samples([staging.staged.samples for staging in stagings]))

    async def _share(self, request: GetShare) -> HostShare:
        while self._last_share is None or self._last_share[0] != request:
            try:
                self._last_share = request, await self._services.leader.call(request, HostShare)
            except (UnavailableError, CatalogLostError):  # the save's verdict will end this
                await asyncio.sleep(RETRY_SECONDS)
        return self._last_share[1]
