"""Streams boxes into a new checkpoint. It does an agent's work itself, since a worker would stage everything first."""

import asyncio
import hashlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from shardline.admin.agentless import AgentlessLaunch
from shardline.errors import InvalidInputError, NotSavedError, RefusedError
from shardline.format.records import Attempt, SaveId, SaveOutcome
from shardline.format.segments import Segment, spans_of
from shardline.format.tables import pack_layout
from shardline.limits import MIB, SECTION_BYTES
from shardline.plan.boxes import VALUE
from shardline.plan.layout import sizes_of
from shardline.protocol.coordinator_api import HostSave, LaunchView, ListSteps, Steps, UploadResult
from shardline.rpc.client import LeaderClient
from shardline.runtime.tasks import in_thread, run_all
from shardline.storage.writer import SegmentWriter, coding_buffers
from shardline.worker.staging import pack_plain
from shardline.worker.state import Box, layout_of

READ_BYTES = 4 * MIB
_SEGMENTS_AT_ONCE = 3
_SILENCE_SECONDS = 600.0
"""The store gives up an import that is silent for this long, since a killed one's open save would hold up drains."""


class Incoming(NamedTuple):
    box: Box
    read: Callable[[], Iterable[bytes]]
    """Its bytes in C order, a few at a time."""


def incoming_value(name: str, value: object) -> Incoming:
    data = pack_plain(name, value, "Leave it out with --exclude.")
    return Incoming(Box(name, VALUE, (), (), (), len(data)), lambda: [data])


class Importer:
    def __init__(self, boxes: Sequence[Incoming]) -> None:
        layout, rows = layout_of([each.box for each in boxes], rank=0)
        self._parts = list(zip([boxes[row] for row in rows], sizes_of(layout.boxes).tolist(), strict=True))
        self._layout = pack_layout(layout)
        self.size: int = sum(size for _, size in self._parts)

    async def run(
        self, leader: LeaderClient, run: str, step: int, advance: Callable[[int], object], overwrite: bool = False
    ) -> None:
        """Return once the step is committed. Like any launch this fences the run's older ones. It retires nothing."""
        if step in (steps := (await leader.call(ListSteps(run), Steps)).steps):
            raise RefusedError(f"Run {run!r} has a step {step}, which this would replace. Choose another --step.")
        if step < max(steps, default=step) and not overwrite:
            raise RefusedError(
                f"Run {run!r} has reached step {max(steps)}, and a restart would resume from step {step} instead. "
                "Choose another run or a higher --step, or add --overwrite."
            )
        agentless, attempt = AgentlessLaunch(leader, run, read_only=False, overwrite=overwrite), Attempt(step, 0)
        digest = hashlib.blake2b(self._layout, digest_size=16).digest()
        save = HostSave(attempt, [0], _SILENCE_SECONDS, latecomers=0, resumed=[()], layout_digest=digest, renews=True)

        async def until(condition: Callable[[LaunchView], object]) -> LaunchView:
            while True:
                agentless.news.layouts = dict.fromkeys(agentless.unknown_layouts, self._layout)
                view = await agentless.exchange()
                if any(each.status == "committed" for each in view.outcomes):
                    return view  # even if it has been fenced since
                for reason in [view.fenced, *(each.reason for each in view.outcomes)]:
                    if reason:
                        raise NotSavedError(reason)
                if condition(view):
                    return view

        async with agentless.joined():
            agentless.news.saves = [save]
            try:
                upload = (await until(lambda view: view.upload)).upload
                assert upload is not None
                writer = SegmentWriter(leader.client, coding_buffers(), SaveId(run, upload.serial), agentless.nodes)
                segments = await agentless.during(self._upload(writer, advance))
                save.report = UploadResult(upload, segments, samples=bytes(8 * len(self._parts)), warm_address="")
                await until(lambda view: view.outcomes)
            except BaseException:
                agentless.news.refusals = [SaveOutcome(attempt, "failed", "The import was given up.")]
                raise

    async def _upload(self, writer: SegmentWriter, advance: Callable[[int], object]) -> list[Segment]:
        stream, turn, written = enumerate(_cut(self._stream())), asyncio.Lock(), dict[int, Segment]()

        async def write_next() -> bool:
            async with turn:
                numbered = await in_thread(lambda: next(stream, None))
            if numbered:
                number, data = numbered
                written[number] = (await writer.write(spans_of(data), number)).segment
                advance(len(data))
            return numbered is not None

        async def keep_writing() -> None:
            while await write_next():
                pass

        await run_all((keep_writing() for _ in range(_SEGMENTS_AT_ONCE)), _SEGMENTS_AT_ONCE)
        return [written[number] for number in range(len(written))]

    def _stream(self) -> Iterator[bytes]:
        for incoming, size in self._parts:
            for data in incoming.read():
                size -= len(data)
                yield data
            if size:
                raise InvalidInputError(f"The file has more or fewer bytes of {incoming.box.name!r} than its shape.")


def _cut(stream: Iterable[bytes]) -> Iterator[memoryview]:
    """Yield the same bytes in whole segments. The last comes only when the stream has ended without an error."""
    segment, filled = np.empty(SECTION_BYTES, np.uint8).data, 0
    for part in stream:
        data = memoryview(part)
        while data:
            if filled == SECTION_BYTES:
                yield segment
                segment, filled = np.empty(SECTION_BYTES, np.uint8).data, 0
            count = min(len(data), SECTION_BYTES - filled)
            segment[filled : filled + count], data = data[:count], data[count:]
            filled += count
    if filled:
        yield segment[:filled]
