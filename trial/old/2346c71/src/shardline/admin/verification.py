"""Has the nodes read and check every stored byte of one checkpoint."""

import asyncio
from collections import Counter
from collections.abc import Callable
from itertools import starmap

import msgspec

from shardline.admin.agentless import AgentlessLaunch
from shardline.errors import NotFoundError, UnavailableError
from shardline.format.records import SaveId
from shardline.format.segments import Segment
from shardline.limits import NODE_POLL_SECONDS, TRANSFER_SECONDS
from shardline.protocol.coordinator_api import Find, Found, Placement, Placements
from shardline.protocol.node_api import Fragment, Inspect, Inspected
from shardline.protocol.operator_api import GetStatus, LocateAll, Status
from shardline.rpc.client import LeaderClient
from shardline.rpc.config import named, split_named
from shardline.runtime import clock
from shardline.runtime.tasks import run_all
from shardline.storage.redundancy import tolerance_of

_SEGMENTS_AT_ONCE = 32
_LOOKS = 4


class Verification(msgspec.Struct):
    run: str
    step: int
    bytes_read: int = 0
    damaged: Counter[str] = msgspec.field(default_factory=Counter)
    """Fragments, by their node's address."""
    silent: set[str] = set()
    lacking: int = 0
    """Fragments of which no intact copy was found."""
    tolerates: int = 1 << 30


async def verify(
    leader: LeaderClient, run: str, step: int | None, progress: Callable[[int, int], None]
) -> Verification:
    await leader.call(Find(run, step), Found)  # fail now, or joining would create a run with a mistyped name
    agentless = AgentlessLaunch(leader, run, read_only=True)
    async with agentless.joined():
        agentless.news.restores = {0: step}
        deadline = clock.now() + leader.patience
        while not (pins := (await agentless.exchange()).pins):
            if clock.now() > deadline:
                raise UnavailableError(f"The store did not pin a step of run {run!r} in time. See `shardline status`.")
        if (checkpoint := pins[0].checkpoint) is None:
            raise NotFoundError(f"Step {step} of run {run!r} has just been retired.")
        save, findings = SaveId(run, checkpoint.serial), Verification(run, checkpoint.step)
        await agentless.during(_Verifier(leader, save, findings, progress).run())
    return findings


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
