"""Merges what the hosts of a group ask during a restore, so that the coordinator answers each question once."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Sequence

import msgspec
import numpy as np

from shardline.errors import ShardlineError
from shardline.format.manifest import rows_with
from shardline.format.records import SaveId
from shardline.limits import WARM_ANSWER_SECONDS
from shardline.plan.restore.fetches import RunSet
from shardline.protocol.combiner_api import Passed
from shardline.protocol.coordinator_api import RestoreId
from shardline.protocol.messages import Failure
from shardline.protocol.peer_api import IsWarm, Warm
from shardline.protocol.restore_api import AwaitWatermark, Locate, Placements, Progress, Watermark
from shardline.rpc.client import Client, LeaderClient
from shardline.runtime.tasks import run_all

Merged = Locate | Progress | AwaitWatermark

_ASKED_AT_ONCE = 64


async def ask_together(leader: LeaderClient, requests: Sequence[Merged], held_seconds: float) -> list[Passed]:
    """They are of one type, and nearly always of one subject."""
    places, answers = defaultdict[SaveId | RestoreId, list[int]](list), dict[int, Passed]()
    for place, request in enumerate(requests):
        places[request.save if isinstance(request, Locate) else request.restore].append(place)
    for subject, its in places.items():
        alike = [requests[place] for place in its]
        try:
            if isinstance(subject, SaveId):
                replies = await _locate(leader, subject, [each for each in alike if isinstance(each, Locate)])
            else:
                watermark = await leader.call(_merged(subject, alike), Watermark, held_seconds)
                replies = [msgspec.msgpack.encode(watermark)] * len(alike)
            answers.update(zip(its, map(Passed, replies), strict=True))
        except ShardlineError as error:
            answers.update(dict.fromkeys(its, Passed(Failure.of(error))))
    return [answers[place] for place in range(len(requests))]


def _merged(restore: RestoreId, requests: Sequence[Merged]) -> Progress | AwaitWatermark:
    if waits := [each for each in requests if isinstance(each, AwaitWatermark)]:
        return min(waits, key=lambda each: each.position)
    reports = (each.positions for each in requests if isinstance(each, Progress))
    return Progress(restore, {rank: position for each in reports for rank, position in each.items()})


async def _locate(leader: LeaderClient, save: SaveId, requests: Sequence[Locate]) -> list[bytes]:
    """Neighbours want nearly the same segments."""
    wanted = RunSet(sections for each in requests for sections in each.sections)
    found = await leader.call(Locate(save, wanted.runs, is_of_a_group=True), Placements)
    if cold := await _not_warm(leader.client, save, found.unasked):
        for placement in (each for each in found.placements if each.warm_address in cold):
            placement.warm_address = ""
    firsts = np.array(found.first_sections, np.int64)
    picked = (rows_with(firsts, each.sections) for each in requests)
    replies = (Placements([found.placements[row] for row in rows], firsts[rows].tolist()) for rows in picked)
    return list(map(msgspec.msgpack.encode, replies))


async def _not_warm(client: Client, save: SaveId, addresses: list[str]) -> set[str]:
    """It waits for as long as some keep answering."""

    async def ask(address: str) -> None:
        with contextlib.suppress(ShardlineError):
            if (await client.call(address, IsWarm(save), Warm)).is_warm:
                cold.discard(address)
                if not deadline.expired():
                    deadline.reschedule(asyncio.get_running_loop().time() + WARM_ANSWER_SECONDS)

    cold = set(addresses)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(WARM_ANSWER_SECONDS) as deadline:
            await run_all(map(ask, addresses), min(len(addresses), _ASKED_AT_ONCE))
    return cold
