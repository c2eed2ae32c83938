"""Gives each host of a group the answer that it would have had alone, so that no rule of a launch knows of groups."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

import msgspec

from shardline.limits import MESSAGE_BYTES_MAX
from shardline.protocol.coordinator_api import GetUploadAssignment, HostStatus, PutTrace
from shardline.protocol.group_api import Batched
from shardline.protocol.messages import Failure, Message, as_shardline_error
from shardline.runtime.tasks import run_all

M = TypeVar("M", bound=Message)

_Prompt = HostStatus | GetUploadAssignment | PutTrace
"""These hardly ever wait, so they are spared a task each."""

_encode = msgspec.msgpack.Encoder().encode

_REPLY_BYTES = MESSAGE_BYTES_MAX // 16
_REQUESTS_PER_TURN = 8
_TURN_SECONDS_MAX = 0.2
"""While thousands of hosts connect, one pass can take a second. Batches that timed out would bring more of them."""


class Turns:
    """All groups call at the same moment, and the standby's heartbeat and other jobs must get in between."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()

    async def take(self) -> None:
        """Return in a pass of the event loop in which no other caller does, unless that takes too long."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_TURN_SECONDS_MAX), self._lock:
                await asyncio.sleep(0)


def serve_together(requests: Sequence[Message], serve: Callable[[], Sequence[Message]]) -> Batched:
    try:
        return Batched(list(map(_encode, serve())))
    except Exception as error:
        return Batched([Failure.of(as_shardline_error(error, "coordinator"))] * len(requests))


async def serve_each(requests: Sequence[M], serve: Callable[[M], Awaitable[Message]]) -> Batched:
    async def reply_to(request: M) -> Message:
        try:
            return await serve(request)
        except Exception as error:
            return Failure.of(as_shardline_error(error, "coordinator"))

    async def in_turn(request: M) -> Message:
        async with turn:
            await asyncio.sleep(0)
        return await reply_to(request)

    if not isinstance(requests[0], _Prompt):
        turn = asyncio.Lock()
        return as_many_as_fit(await run_all(map(in_turn, requests), len(requests)))
    replies = []
    for request in requests:
        replies.append(await reply_to(request))
        if len(replies) % _REQUESTS_PER_TURN == 0:
            await asyncio.sleep(0)
    return as_many_as_fit(replies)


def as_many_as_fit(replies: Sequence[Message]) -> Batched:
    batched, size = Batched([]), 0
    for reply in replies:
        encoded = _encode(reply)
        batched.replies.append(reply if isinstance(reply, Failure) else encoded)
        if (size := size + len(encoded)) > _REPLY_BYTES:
            break
    return batched
