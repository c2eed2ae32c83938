"""Has the nodes read and check every stored byte of one checkpoint."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from functools import lru_cache

import msgspec
import numpy as np

from shardline.admin.agentless import AgentlessLaunch
from shardline.errors import NotFoundError, UnavailableError
from shardline.format.records import SaveId
from shardline.limits import TRANSFER_SECONDS
from shardline.protocol.coordinator_api import Find, Found, Placement, Placements
from shardline.protocol.node_api import Fragment, Inspect, Inspected
from shardline.protocol.operator_api import GetStatus, LocateAll, Status
from shardline.rpc.client import Client, LeaderClient
from shardline.rpc.config import named, split_named
from shardline.runtime.tasks import run_all
from shardline.storage.redundancy import tolerated_losses

_SEGMENTS_AT_ONCE = 32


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
        while not (pins := (await agentless.exchange()).pins):
            pass
        if (checkpoint := pins[0].checkpoint) is None:
            raise NotFoundError(f"Step {step} of run {run!r} has just been retired.")
        save, findings = SaveId(run, checkpoint.serial), Verification(run, checkpoint.step)
        placements = (await leader.call(LocateAll(save), Placements)).placements
        domains = {
            named(node.name, node.address): node.domain for node in (await leader.call(GetStatus(), Status)).nodes
        }
        total = sum(each.segment.fragment_size * len(each.holders) for each in placements)

        async def check(placement: Placement) -> None:
            await _check_segment(leader.client, save, placement, domains, findings)
            progress(findings.bytes_read, total)

        await agentless.during(run_all(map(check, placements), _SEGMENTS_AT_ONCE))
    return findings


async def _check_segment(
    client: Client, save: SaveId, placement: Placement, domains: Mapping[str, str], findings: Verification
) -> None:
    segment = placement.segment

    async def is_intact(index: int, node: str) -> bool:
        if split_named(node)[1] in findings.silent:
            return False
        try:
            request = Inspect(Fragment(save, segment, index))
            reply = await client.call(node, request, Inspected, silence_seconds=TRANSFER_SECONDS)
        except UnavailableError:
            findings.silent.add(split_named(node)[1])
            return False
        findings.bytes_read += segment.fragment_size
        if not reply.is_intact:
            findings.damaged[split_named(node)[1]] += 1
        return reply.is_intact

    outcomes = await asyncio.gather(*(is_intact(*holder) for holder in placement.holders))
    intact = [holder for holder, is_so in zip(placement.holders, outcomes, strict=True) if is_so]
    held = defaultdict[str, int](int)
    for index, node in intact:
        held[domains.get(node, node)] |= 1 << index
    findings.lacking += segment.width - len({index for index, _ in intact})
    findings.tolerates = min(findings.tolerates, _tolerates(tuple(sorted(held.values())), segment.k))


@lru_cache(1024)
def _tolerates(held_by_domain: tuple[int, ...], k: int) -> int:
    return int(tolerated_losses(np.array(held_by_domain, np.uint32)[:, None], np.array([k]))[0])
