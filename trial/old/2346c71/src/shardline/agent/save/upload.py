"""Writes a host's part of a save to the storage nodes, from its workers' arenas or from a mirror of them."""

import asyncio
from collections.abc import Callable

import numpy as np

from shardline.agent.context import AgentContext
from shardline.agent.save.state import HostSaveState
from shardline.agent.save.warm_cache import StagedSegment
from shardline.errors import CatalogLostError, UnavailableError
from shardline.format.records import SaveId
from shardline.limits import RETRY_SECONDS, SEGMENTS_AT_ONCE
from shardline.plan.boxes import Ints, Mask
from shardline.protocol.coordinator_api import (
    Fingerprints,
    GetUploadAssignment,
    LaunchId,
    NodeSet,
    UploadAssignmentReply,
    UploadGrant,
    UploadResult,
)
from shardline.runtime.tasks import maybe_in_thread, run_all
from shardline.storage.writer import SegmentWriter


class Uploader:
    def __init__(self, context: AgentContext, launch: LaunchId, nodes: Callable[[], NodeSet]) -> None:
        self._context = context
        self._launch = launch
        self._nodes = nodes
        self._assignments: dict[tuple[bytes, bytes], UploadAssignmentReply] = {}

    async def upload(self, upload: UploadGrant, part: HostSaveState) -> UploadResult:
        layout, arenas = part.layout, list(part.arenas.values())
        assert layout is not None
        assignment = await self._assignment(GetUploadAssignment(self._launch, upload.plan_digest, layout.digest))
        (span_recorder := part.span_recorder).begin("uploading")
        uploads, save = _unpack_bits(assignment.uploads, len(layout)), SaveId(self._launch.run, upload.serial)
        segments = layout.segments(arenas, uploads)
        writer = SegmentWriter(
            self._context.client, self._context.coding_buffers, save, self._nodes, span_recorder.stats
        )
        written = await writer.write_all(segments, assignment.first_segment, SEGMENTS_AT_ONCE)
        stored = {each.segment: StagedSegment(each.spans, each.checksums) for each in written}
        samples, deviations = await fingerprints(part, _unpack_bits(assignment.hashes, len(layout)))
        span_recorder.size = sum(segment.size for segment in stored)
        span_recorder.finish()
        if warm_address := self._context.warm_address:
            self._context.warm_cache.keep(self._launch, save, arenas, stored)
        return UploadResult(upload, list(stored), samples, warm_address, deviations)

    async def _assignment(self, request: GetUploadAssignment) -> UploadAssignmentReply:
        """Cache the last two assignments, since a host that also uploads a mirror has two parts."""
        key = request.plan_digest, request.layout_digest
        while key not in self._assignments:
            try:
                assignment = await self._context.leader.call(request, UploadAssignmentReply)
                self._assignments = dict([*self._assignments.items(), (key, assignment)][-2:])
            except (UnavailableError, CatalogLostError):  # the save's outcome will end this
                await asyncio.sleep(RETRY_SECONDS)
        return self._assignments[key]


async def fingerprints(part: HostSaveState, has_copies: Mask) -> Fingerprints:
    """Return what the leader compares: the workers' fingerprints, completed with those of the staged bytes."""
    layout, arenas = part.layout, list(part.arenas.values())
    assert layout is not None
    found = layout.samples([staging.staged.samples for staging in part.stagings.values()])

    async def add(rows: Ints) -> None:
        await maybe_in_thread(layout.size_of(rows), layout.add_fingerprints, found, arenas, rows, part.attempt.step)

    await run_all(map(add, layout.batches(has_copies)), len(arenas))
    return layout.report(found)


def _unpack_bits(bits: bytes, count: int) -> Mask:
    """The rows that the leader does not know get zeros."""
    return np.unpackbits(np.frombuffer(bits.ljust(-(-count // 8), b"\0"), np.uint8), count=count).astype(np.bool_)
