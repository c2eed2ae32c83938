"""Asks the coordinator what several hosts want to know, in as few bytes as that takes."""

from collections.abc import Sequence
from itertools import accumulate

import msgspec
import numpy as np

from shardline.agent.group import merging
from shardline.errors import ShardlineError
from shardline.format.manifest import rows_with
from shardline.format.records import SaveId
from shardline.limits import BATCH_REQUESTS_MAX, MIB
from shardline.plan.restore.fetches import RunSet
from shardline.protocol.combiner_api import Passed
from shardline.protocol.coordinator_api import HostStatus, Watch
from shardline.protocol.group_api import Batch, Batched, Carried
from shardline.protocol.messages import Failure
from shardline.protocol.restore_api import GetPages, Locate, Pages, Placements
from shardline.rpc.client import LeaderClient

_REQUEST_BYTES = MIB
"""A batch has more only if it is one request. The coordinator serves nobody else while it decodes one."""
_PAGES_AT_ONCE = 256


async def ask_together(leader: LeaderClient, requests: list[Carried], held_seconds: float) -> list[Passed]:
    """Return an answer to each of these requests of one type. Raise if the coordinator serves none of them."""
    if isinstance(requests[0], GetPages):
        return await _get_pages(leader, [each for each in requests if isinstance(each, GetPages)])
    if isinstance(requests[0], Locate):
        return await _locate(leader, [each for each in requests if isinstance(each, Locate)])
    keys = list(map(msgspec.msgpack.encode, requests))
    left, answers = dict(zip(keys, requests, strict=True)), dict[bytes, Passed]()
    while left:
        chosen = _first_few(list(left))
        for key, answer in zip(chosen, await _ask(leader, [left[key] for key in chosen], held_seconds), strict=False):
            if answer:
                answers[key] = answer
                del left[key]
    return [answers[key] for key in keys]


async def _ask(leader: LeaderClient, requests: list[Carried], held_seconds: float) -> Sequence[Passed | None]:
    """Answer at least one."""
    if watches := [each for each in requests if isinstance(each, Watch)]:
        return await merging.watch(leader, watches, held_seconds)
    statuses = [each for each in requests if isinstance(each, HostStatus)]
    if statuses and any(answers := await merging.summarise(leader, statuses)):
        return answers
    return list(map(Passed, (await leader.call(Batch(requests), Batched, held_seconds)).replies))


def _first_few(encoded: list[bytes]) -> list[bytes]:
    sizes = accumulate(map(len, encoded[:BATCH_REQUESTS_MAX]))
    return encoded[: max(1, sum(size <= _REQUEST_BYTES for size in sizes))]


async def _get_pages(leader: LeaderClient, requests: list[GetPages]) -> list[Passed]:
    """Each page crosses the coordinator's link once, however many hosts want it."""
    pages: dict[SaveId, dict[int, bytes]] = {each.save: {} for each in requests}
    failures: dict[SaveId, Failure] = {}
    for save, found in pages.items():
        wanted = sorted({number for each in requests if each.save == save for number in each.numbers})
        try:
            for first in range(0, len(wanted), _PAGES_AT_ONCE):
                numbers = wanted[first : first + _PAGES_AT_ONCE]
                found.update(zip(numbers, (await leader.call(GetPages(save, numbers), Pages)).pages, strict=True))
        except ShardlineError as error:
            failures[save] = Failure.of(error)

    def reply_to(request: GetPages) -> bytes:
        return msgspec.msgpack.encode(Pages([pages[request.save][number] for number in request.numbers]))

    return [Passed(failures.get(each.save) or reply_to(each)) for each in requests]


async def _locate(leader: LeaderClient, requests: list[Locate]) -> list[Passed]:
    """The coordinator locates each segment once, however many hosts want it. Neighbours want nearly the same."""
    located: dict[SaveId, Placements | Failure] = {}
    for save in dict.fromkeys(each.save for each in requests):
        wanted = RunSet(sections for each in requests if each.save == save for sections in each.sections)
        try:
            located[save] = await leader.call(Locate(save, wanted.runs), Placements)
        except ShardlineError as error:
            located[save] = Failure.of(error)

    def reply_to(request: Locate) -> bytes | Failure:
        if isinstance(found := located[request.save], Failure):
            return found
        rows = rows_with(firsts := np.array(found.first_sections, np.int64), request.sections)
        return msgspec.msgpack.encode(Placements([found.placements[row] for row in rows], firsts[rows].tolist()))

    return [Passed(reply_to(each)) for each in requests]
