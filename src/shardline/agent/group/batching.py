"""Asks the coordinator what several hosts want to know, in as few bytes as that takes."""

from collections.abc import Sequence
from itertools import accumulate

import msgspec

from shardline.agent.group import merging, restoring
from shardline.limits import BATCH_REQUESTS_MAX, MIB
from shardline.protocol.combiner_api import Passed
from shardline.protocol.coordinator_api import HostStatus, Watch
from shardline.protocol.group_api import Batch, Batched, Carried
from shardline.rpc.client import LeaderClient

_REQUEST_BYTES = MIB
"""A batch has more only if it is one request. The coordinator serves nobody else while it decodes one."""


async def ask_together(leader: LeaderClient, requests: list[Carried], held_seconds: float) -> list[Passed]:
    """Return an answer to each of these requests of one type. Raise if the coordinator serves none of them."""
    if of_a_restore := [each for each in requests if isinstance(each, restoring.Merged)]:
        return await restoring.ask_together(leader, of_a_restore, held_seconds)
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
