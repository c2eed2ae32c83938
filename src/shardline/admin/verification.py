"""Checks every stored byte of one checkpoint. Nodes read their own, and a folder or a bucket is read from here."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable, Coroutine
from itertools import starmap
from typing import Any

import msgspec

from shardline.errors import DataLossError, NotFoundError, PinExpiredError, UnavailableError
from shardline.format.records import Checkpoint, SaveId
from shardline.format.segments import Segment
from shardline.limits import NODE_POLL_SECONDS, TRANSFER_SECONDS
from shardline.objects import layout
from shardline.objects.interface import Objects
from shardline.protocol.node_api import Fragment, Inspect, Inspected
from shardline.protocol.operator_api import GetStatus, LocateAll, Status
from shardline.protocol.query_api import Find, Found
from shardline.protocol.restore_api import Placement, Placements
from shardline.rpc.agentless import while_pinned
from shardline.rpc.client import LeaderClient
from shardline.rpc.config import named, split_named
from shardline.runtime.tasks import run_all
from shardline.tiers.checking import read_through
from shardline.tiers.nodes.redundancy import tolerance_of
from shardline.tiers.objects.tier import ObjectTier

_SEGMENTS_AT_ONCE = 32
_OBJECTS_AT_ONCE = 8
_LOOKS = 4


class Verification(msgspec.Struct):
    run: str
    step: int
    bytes_read: int = 0
    damaged: Counter[str] = msgspec.field(default_factory=Counter)
    """Fragments, by their node's address. In a folder or a bucket, each is an object, and is listed by its name."""
    silent: set[str] = set()
    lacking: int = 0
    """Fragments of which no intact copy was found."""
    tolerates: int = 1 << 30


Progress = Callable[[int, int], None]
Check = Callable[[LeaderClient, SaveId, Verification, Progress], Coroutine[Any, Any, None]]


async def ask_nodes(leader: LeaderClient, save: SaveId, findings: Verification, progress: Progress) -> None:
    await _Verifier(leader, save, findings, progress).run()


def reading_from(objects: Objects) -> Check:
    async def check(leader: LeaderClient, save: SaveId, findings: Verification, progress: Progress) -> None:
        def advance(size: int) -> None:
            findings.bytes_read += size
            progress(findings.bytes_read, total)

        async def read(placement: Placement) -> None:
            try:
                await read_through(reader, save, placement, advance)
            except DataLossError:
                findings.damaged[f"{objects.address}/{layout.segment(save.run, save.serial, placement.segment.id)}"] = 1

        try:
            reader, located = ObjectTier(objects).reader, await leader.call(LocateAll(save), Placements)
            total = sum(each.segment.size for each in located.placements)
            await run_all(map(read, located.placements), _OBJECTS_AT_ONCE)
        except DataLossError:  # of the manifest
            await _require_listed(leader, save, findings.step)
            raise
        if findings.damaged:
            await _require_listed(leader, save, findings.step)
        findings.lacking, findings.tolerates = len(findings.damaged), -bool(findings.damaged)

    return check


async def _require_listed(leader: LeaderClient, save: SaveId, step: int) -> None:
    """With read-only access there is no pin, and what has been deleted is no damage."""
    with contextlib.suppress(NotFoundError):
        if (await leader.call(Find(save.run, step), Found)).checkpoint.serial == save.serial:
            return
    raise PinExpiredError(f"Step {step} of run {save.run!r} was retired while it was being read. Try a newer one.")


async def verify(
    leader: LeaderClient, run: str, step: int | None, progress: Progress, check: Check = ask_nodes
) -> Verification:
    async def check_pinned(checkpoint: Checkpoint) -> Verification:
        await check(leader, SaveId(run, checkpoint.serial), findings := Verification(run, checkpoint.step), progress)
        return findings

    return await while_pinned(leader, run, step, check_pinned)


class _Verifier:
    def __init__(
        self, leader: LeaderClient, save: SaveId, findings: Verification, progress: Callable[[int, int], None]
    ) -> None:
        self._leader = leader
        self._save = save
        self._findings = findings
        self._progress = progress
        self._total = 0
        self._domains: dict[str, str] = {}
        self._unsettled: dict[Segment, dict[tuple[int, str], bool]] = {}
        """For each segment that is still in question, whether each copy that has been read is intact."""
        self._silent: set[str] = set()
        self._given_up: set[str] = set()
        """The addresses of the silent nodes that this look does not ask again."""
        self._on_trial: set[str] = set()
        """Those that were silent, are asked again, and have yet to answer."""

    async def run(self) -> None:
        """The collector goes on meanwhile, so a segment of which a copy has gone is located again.

        So is one with a silent node, or nodes that were restarted in turn would seem to have been away all at once.
        """
        for look in range(_LOOKS):
            placements = (await self._leader.call(LocateAll(self._save), Placements)).placements
            nodes = (await self._leader.call(GetStatus(), Status)).nodes
            self._domains = {named(node.name, node.address): node.domain for node in nodes}
            back = {node.address for node in nodes if node.up} & self._silent - self._on_trial
            self._on_trial |= back
            self._silent -= back
            self._given_up = set(self._silent)
            if not look:
                self._total = sum(each.segment.fragment_size * len(each.holders) for each in placements)
                self._unsettled = {each.segment: {} for each in placements}
            unsettled = [each for each in placements if each.segment in self._unsettled]
            await run_all((self._check(each, is_last=look == _LOOKS - 1) for each in unsettled), _SEGMENTS_AT_ONCE)
            if not self._unsettled:
                return
            await asyncio.sleep(2 * NODE_POLL_SECONDS)

    async def _check(self, placement: Placement, is_last: bool) -> None:
        segment, findings, copies = placement.segment, self._findings, self._unsettled[placement.segment]

        async def needs_another_look(index: int, node: str) -> bool:
            if (address := split_named(node)[1]) in self._given_up or (index, node) in copies:
                return False
            if address in self._silent:
                return True
            try:
                request = Inspect(Fragment(self._save, segment, index))
                reply = await self._leader.client.call(node, request, Inspected, silence_seconds=TRANSFER_SECONDS)
            except UnavailableError:
                self._silent.add(address)
                return True
            self._on_trial.discard(address)
            if not reply.is_gone:
                copies[index, node] = reply.is_intact
                findings.bytes_read += segment.fragment_size
                findings.damaged.update([] if reply.is_intact else [address])
            return reply.is_gone

        if not any(await asyncio.gather(*starmap(needs_another_look, placement.holders))) or is_last:
            intact = [holder for holder in placement.holders if copies.get(holder)]
            unread = (split_named(node)[1] for index, node in placement.holders if (index, node) not in copies)
            findings.silent |= self._silent.intersection(unread)
            findings.lacking += segment.width - len({index for index, _ in intact})
            findings.tolerates = min(findings.tolerates, tolerance_of(segment.k, self._domains, intact))
            del self._unsettled[segment]
        self._progress(findings.bytes_read, max(self._total, findings.bytes_read))
