"""Streams boxes into a new checkpoint. It does an agent's work itself, since a worker would stage everything first."""

import asyncio
import hashlib
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from shardline.admin.router import tier_of
from shardline.errors import InvalidInputError, NotSavedError, RefusedError, UnavailableError
from shardline.format.records import Attempt, SaveId, SaveOutcome
from shardline.format.segments import Scattered, Segment
from shardline.format.tables import pack_host_layout
from shardline.limits import MIB, SECTION_BYTES
from shardline.plan.boxes import PER_RANK, VALUE
from shardline.plan.layout import sizes_of
from shardline.plan.patterns import Patterns
from shardline.plan.save import segment_starts
from shardline.protocol.coordinator_api import HostSave, LaunchView, UploadResult
from shardline.protocol.operator_api import CheckImport, Flushed
from shardline.protocol.query_api import ListSteps, Steps
from shardline.rpc.agentless import AgentlessLaunch
from shardline.rpc.client import LeaderClient
from shardline.runtime import clock
from shardline.runtime.tasks import in_thread, run_all
from shardline.tiers.interface import Writer, Written
from shardline.tiers.measuring import Measuring, Runs
from shardline.worker.save.staging import pack_plain
from shardline.worker.state import Box, layout_of

READ_BYTES = 4 * MIB
_READERS = 3
_LOOK_SECONDS = 1.0
_SILENCE_SECONDS = 600.0
"""The store gives up an import that is silent for this long, since a killed one's open save would hold up drains."""


class Incoming(NamedTuple):
    box: Box
    read: Callable[[], Iterable[bytes]]
    """Its bytes in C order, a few at a time. It may be called again, and from several threads at once."""


def incoming_value(name: str, value: object) -> Incoming:
    return incoming_packed(name, pack_plain(name, value, "Leave it out with --exclude."))


def incoming_packed(name: str, data: bytes) -> Incoming:
    return Incoming(Box(name, VALUE, (), (), (), len(data)), lambda: [data])


def incoming_bytes(name: str, size: int, read: Callable[[], Iterable[bytes]]) -> Incoming:
    return Incoming(Box(name, "uint8", (size,), (0,), (size,), 1), read)


def of_ranks(values: Sequence[Incoming]) -> list[Incoming]:
    """Make one PerRank of all ranks' plain values."""
    whole = (len(values),)
    return [
        each._replace(box=each.box._replace(dtype=PER_RANK, global_shape=whole, offset=(rank,), shape=(1,)))
        for rank, each in enumerate(values)
    ]


def read_range(path: Path, start: int, stop: int) -> Iterator[bytes]:
    with path.open("rb") as file:
        file.seek(start)
        for position in range(start, stop, READ_BYTES):
            yield file.read(min(READ_BYTES, stop - position))


class Importer:
    def __init__(self, boxes: Sequence[Incoming], may_be_nan: Iterable[str] = ()) -> None:
        self._may_be_nan = Patterns("may_be_nan", may_be_nan).listed
        world_sizes = {each.box.global_shape[0] for each in boxes if each.box.dtype == PER_RANK}
        if len(world_sizes) > 1:
            raise InvalidInputError("The source's PerRank values are for different numbers of ranks.")
        self._world_size = max(world_sizes, default=1)
        """A restore gives each rank its own PerRank value only if the step has the world size of the job."""
        boxes = _joined(boxes)
        layout, rows = layout_of([each.box for each in boxes], rank=0)
        self._parts = list(zip([boxes[row] for row in rows], sizes_of(layout.boxes).tolist(), strict=True))
        self._layout = pack_host_layout(layout)
        self._runs = Runs.of(layout.tensors, layout.boxes.tensor, sizes_of(layout.boxes), layout.boxes.itemsize)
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
        if not overwrite:
            await _require_no_later_snapshot(leader, run, step)
        agentless = AgentlessLaunch(leader, run, read_only=False, overwrite=overwrite, world_size=self._world_size)
        attempt, ranks = Attempt(step, 0), list(range(self._world_size))
        digest = hashlib.blake2b(self._layout, digest_size=16).digest()
        save = HostSave(attempt, ranks, _SILENCE_SECONDS, latecomers=0, resumed=[()], layout_digest=digest, renews=True)
        save.sequence = 1  # a flush takes 0 for something that is committed already

        def note_progress(size: int) -> None:
            agentless.uploaded = save_id.serial, agentless.uploaded[1] + size
            advance(size)

        async def until(condition: Callable[[LaunchView], object]) -> LaunchView:
            deadline = clock.now() + (seconds := max(_SILENCE_SECONDS, leader.patience))
            while True:
                agentless.news.layouts = dict.fromkeys(agentless.unknown_layouts, self._layout)
                view = await agentless.exchange()
                if any(each.status == "committed" for each in view.outcomes):
                    return view  # even if it has been fenced since
                if view.fenced:
                    raise NotSavedError(view.fenced)
                for outcome in view.outcomes:
                    if outcome.reason:
                        raise (RefusedError if outcome.is_refused else NotSavedError)(outcome.reason)
                if condition(view):
                    return view
                if clock.now() > deadline:
                    then = "It may yet be committed, so look at `shardline ls`" if save.report else "Nothing was saved"
                    raise UnavailableError(
                        f"The store has got no further with step {step} in {seconds:g} s. {then}. "
                        "`shardline status` says what the store waits for."
                    )

        async with agentless.joined():
            agentless.news.saves = [save]
            try:
                upload = (await until(lambda view: view.upload)).upload
                assert upload is not None
                save_id = SaveId(run, upload.serial)
                new_writer = partial(tier_of(leader).writer, save_id, agentless.nodes)
                segments, figures = await agentless.during(self._upload(new_writer, note_progress))
                if not overwrite:  # The job may have gone on until the fence.
                    await agentless.during(_require_no_later_snapshot(leader, run, step, _SILENCE_SECONDS))
                save.report = UploadResult(upload, segments, samples=bytes(8 * len(self._parts)), warm_address="")
                save.report.figures, save.report.may_be_nan = figures, self._may_be_nan
                await until(lambda view: view.outcomes)
            except BaseException:
                agentless.news.refusals = [SaveOutcome(attempt, "failed", "The import was given up.")]
                raise

    async def _upload(
        self, new_writer: Callable[..., Writer], advance: Callable[[int], object]
    ) -> tuple[list[Segment], bytes]:
        """Cut the stream into segments as a host does. Each of a few readers takes some that follow one another."""
        starts, measuring = segment_starts(self.size), Measuring(self._runs)

        async def write(numbers: list[int]) -> list[Written]:
            spans = (np.array([[starts[each], min(starts.step, self.size - starts[each])]]) for each in numbers)
            read = measuring.of(_Reader(self._parts, advance).read)
            return await new_writer(read=read).write_all(spans, numbers[0], at_once=1)

        shares = (each.tolist() for each in np.array_split(range(len(starts)), _READERS) if len(each))
        segments = [each.segment for written in await run_all(map(write, shares), _READERS) for each in written]
        return segments, measuring.finish()


async def _require_no_later_snapshot(leader: LeaderClient, run: str, step: int, patience: float = 0) -> None:
    """Silent hosts get their time anew after an outage of the store, which it outlasts for `patience`."""
    give_up = (began := clock.now()) + patience
    while True:
        try:
            if (await leader.call(CheckImport(run, step, clock.now() - began), Flushed)).is_done:
                return
        except UnavailableError:
            if (began := clock.now()) >= give_up:
                raise
        await asyncio.sleep(_LOOK_SECONDS)


def _joined(boxes: Sequence[Incoming]) -> list[Incoming]:
    """Join the boxes that continue each other along the first axis. A large job's chunks would not fit in a layout."""
    joined, columns = [], defaultdict[object, list[Incoming]](list)
    for each in boxes:
        box = each.box
        if box.dtype != PER_RANK and 0 < len(box.shape) == len(box.offset) and min(box.shape) > 0:
            columns[box.name, box.dtype, box.global_shape, box.offset[1:], box.shape[1:]].append(each)
        else:
            joined.append(each)
    for column in columns.values():
        stacks: list[list[Incoming]] = []
        for each in sorted(column, key=lambda each: each.box.offset[0]):
            if not stacks or (last := stacks[-1][-1].box).offset[0] + last.shape[0] != each.box.offset[0]:
                stacks.append([])
            stacks[-1].append(each)
        for stack in stacks:
            shape = sum(each.box.shape[0] for each in stack), *stack[0].box.shape[1:]
            joined.append(Incoming(stack[0].box._replace(shape=shape), partial(_read_in_turn, stack)))
    return joined


def _read_in_turn(stack: Sequence[Incoming]) -> Iterator[bytes]:
    for each in stack:
        yield from _read_checked(each, math.prod(each.box.shape) * each.box.itemsize)


class _Reader:
    """Reads the boxes' bytes as one stream, and holds one section of it.

    A box can only be read from its start. So reading on is cheap, and a jump costs a read of the box up to there.
    """

    def __init__(self, parts: Sequence[tuple[Incoming, int]], advance: Callable[[int], object]) -> None:
        self._parts = parts
        self._advance = advance
        self._buffer = np.empty(SECTION_BYTES, np.uint8).data
        self._stream: Iterator[memoryview] = iter(())
        self._pending = memoryview(b"")
        self._position = self._furthest = -1

    async def read(self, offset: int, size: int) -> Scattered:
        """The result is valid until the next call."""
        await in_thread(self._fill, offset, size)
        if offset >= self._furthest:
            self._furthest = offset + size
            self._advance(size)
        return Scattered.of(self._buffer[:size])

    def _fill(self, offset: int, size: int) -> None:
        if offset != self._position:
            self._stream, self._pending = self._stream_from(offset), memoryview(b"")
        self._position, filled = offset + size, 0
        while filled < size:
            data = self._pending or next(self._stream)
            count = min(len(data), size - filled)
            self._buffer[filled : filled + count], self._pending = data[:count], data[count:]
            filled += count

    def _stream_from(self, offset: int) -> Iterator[memoryview]:
        for incoming, size in self._parts:
            if offset >= size:
                offset -= size
                continue
            for data in _read_checked(incoming, size):
                if offset < len(data):
                    yield memoryview(data)[offset:]
                offset = max(offset - len(data), 0)


def _read_checked(incoming: Incoming, size: int) -> Iterator[bytes]:
    """Hold the last bytes back until the box has ended without an error, since nobody may ask for more after them."""
    last = b""
    for data in filter(None, incoming.read()):
        size -= len(data)
        if size < 0:
            break
        yield last
        last = data
    if size:
        raise InvalidInputError(f"The file has more or fewer bytes of {incoming.box.name!r} than its shape.")
    yield last
