"""One copy from start to end: it opens a save in the target, has its pieces copied, and commits the same pages."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from itertools import pairwise
from typing import NamedTuple

import msgspec

from shardline.copying.segments import SegmentCopier, pieces_of
from shardline.errors import DataLossError, NotSavedError, ShardlineError
from shardline.format.manifest import Manifest, unpack_manifest
from shardline.format.records import Checkpoint, SaveId
from shardline.format.segments import Segment
from shardline.limits import SECTION_BYTES, TRANSFER_SECONDS
from shardline.protocol.coordinator_api import NodeSet
from shardline.protocol.copy_api import (
    CommitCopy,
    Copied,
    CopyState,
    GetHistory,
    History,
    LocateManifest,
    NoteCopy,
    Offer,
    OpenCopy,
    Piece,
    Terms,
)
from shardline.protocol.restore_api import Locate, Placements
from shardline.rpc.agentless import while_pinned
from shardline.rpc.client import LeaderClient
from shardline.runtime import clock
from shardline.runtime.tasks import cancel_all, run_all
from shardline.tiers.checking import read_through
from shardline.tiers.interface import Tier
from shardline.tiers.manifests import read_manifest, write_manifest

_LAST_NOTE_SECONDS = 3.0
_CHECKS_AT_ONCE = 8


class End(NamedTuple):
    leader: LeaderClient
    tier: Tier


class CheckpointCopy:
    def __init__(self, source: End, target: End, run: str, checkpoint: Checkpoint) -> None:
        """The checkpoint should be pinned."""
        self.source_save = self.target_save = SaveId(run, checkpoint.serial)
        """The second is known once `run` has opened the copy."""
        self.copied: Copied = {}
        self.lacking: dict[int, Piece] = {}
        """By number, the pieces that no earlier try has copied."""
        self.resumed_bytes = 0
        self.was_there = False
        self.state = CopyState(0, False, False, NodeSet({}, 0))
        self.answered_at = clock.now()
        """When the target last answered."""
        self._source, self._target, self._checkpoint = source, target, checkpoint
        self._noted: set[int] = set()

    def copier(self, advance: Callable[[int], object] = lambda _: None) -> SegmentCopier:
        source, saves = self._source, (self.source_save, self._target.tier, self.target_save)
        return SegmentCopier(source.leader, source.tier.reader, *saves, lambda: self.state.nodes, advance)

    async def run(
        self, terms: Terms, fill: Callable[[], Awaitable[None]], note_seconds: float, before: History | None = None
    ) -> None:
        """Return once the target has it. `fill` must see to it that all of `lacking` is in `copied`.

        `before` is the source's history from just before the pin.

        People delete the source after the verb, so that also reads what it finds in the target. A job finds its latest
        step in the archive after most restarts, and one host would then have to read it all.
        """
        run = self.source_save.run
        history = await self._source.leader.call(GetHistory(run), History)
        offer = Offer(self._checkpoint, history.with_spared_of(before) if before else history, terms)
        await self._ask(OpenCopy(run, offer))
        self.target_save, self.was_there = SaveId(run, self.state.serial), self.state.is_committed
        if self.was_there:
            return await self._require_sound() if terms.purpose == "copy" else None
        self.copied, self._noted = dict(self.state.copied), set(self.state.copied)
        if terms.purpose == "copy":
            await run_all(map(self._drop_if_damaged, list(self.copied)), _CHECKS_AT_ONCE)
        manifest = await _read_manifest(self._source, self.source_save)
        pieces = pieces_of(manifest)
        self.lacking = {number: piece for number, piece in enumerate(pieces) if number not in self.copied}
        self.resumed_bytes = sum(part.size for parts in self.copied.values() for part in parts)

        async def finish() -> CommitCopy:
            await fill()
            segments = [part for number in range(len(pieces)) for part in self.copied.get(number, ())]
            if _section_sizes(segments) != _section_sizes(manifest.segments):
                raise NotSavedError("The copied segments do not add up to the checkpoint.")
            writer = self._target.tier.writer(self.target_save, lambda: self.state.nodes)
            stored = await write_manifest(writer, msgspec.structs.replace(manifest, segments=segments, keepers=[]))
            await self.copier().check(stored)
            return CommitCopy(self.target_save, offer, segments, stored)

        finishing = asyncio.create_task(finish())
        try:
            while not ((await asyncio.wait([finishing], timeout=note_seconds))[0] or self.state.is_committed):
                await self._note()
            if finishing.done() and not finishing.exception():
                return await self._ask(finishing.result())
            with contextlib.suppress(ShardlineError, TimeoutError):  # a twin may have committed it meanwhile
                async with asyncio.timeout(_LAST_NOTE_SECONDS):
                    await self._note()
            if not self.state.is_committed:
                finishing.result()
        finally:
            await cancel_all([finishing])

    async def _require_sound(self) -> None:
        target, save, step = self._target, self.target_save, self._checkpoint.step

        async def read(sections: Piece) -> None:
            for placement in (await target.leader.call(Locate(save, [sections]), Placements)).placements:
                await read_through(target.tier.reader, save, placement)

        async def read_all(pinned: Checkpoint) -> None:
            if pinned.serial != save.serial:
                raise NotSavedError(f"The target's step {step} has just been replaced. Try again.")
            edges = (await _read_manifest(target, save)).first_sections.tolist()
            await run_all(map(read, pairwise(edges)), _CHECKS_AT_ONCE)

        try:
            await while_pinned(target.leader, save.run, step, read_all)
        except DataLossError as error:
            raise DataLossError(
                f"The target lists step {step} of run {save.run!r}, but cannot restore it. {error} Keep the source. "
                f"On the target, run `shardline verify {save.run} --step {step}` and "
                f"`shardline rm {save.run} {step} --lost --yes`. Then copy the step again."
            ) from None

    async def _drop_if_damaged(self, number: int) -> None:
        try:
            await self.copier().check(self.copied[number])
        except DataLossError:
            del self.copied[number]

    async def _note(self) -> None:
        news = {number: parts for number, parts in self.copied.items() if number not in self._noted}
        await self._ask(NoteCopy(self.target_save, news))
        self._noted.update(news)

    async def _ask(self, request: OpenCopy | NoteCopy | CommitCopy) -> None:
        held_seconds = 0 if isinstance(request, NoteCopy) else TRANSFER_SECONDS
        self.state = await self._target.leader.call(request, CopyState, held_seconds)
        self.answered_at = clock.now()


async def _read_manifest(end: End, save: SaveId) -> Manifest:
    placements = (await end.leader.call(LocateManifest(save), Placements)).placements
    size = sum(each.segment.size for each in placements)
    return unpack_manifest(await read_manifest(end.tier.reader, save, placements, size))


def _section_sizes(segments: list[Segment]) -> list[int]:
    return [min(each.size - start, SECTION_BYTES) for each in segments for start in range(0, each.size, SECTION_BYTES)]
