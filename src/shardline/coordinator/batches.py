"""Serves the requests of a group's hosts one by one, so that no rule of a launch knows of groups."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

import msgspec

from shardline.limits import MESSAGE_BYTES_MAX
from shardline.protocol.coordinator_api import GetUploadAssignment, HostStatus, PutTrace, Watched
from shardline.protocol.group_api import Batched
from shardline.protocol.messages import Failure, Message, as_shardline_error
from shardline.protocol.restore_api import Progress
from shardline.runtime.tasks import run_all

M = TypeVar("M", bound=Message)

_Prompt = HostStatus | GetUploadAssignment | Progress | PutTrace
"""These hardly ever wait, so they are spared a task each."""

_REPLY_BYTES = MESSAGE_BYTES_MAX // 16
_REQUESTS_PER_TURN = 8
"""All groups call at the same moment, and the standby's heartbeat must get in between."""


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
        return _as_many_as_fit(await run_all(map(in_turn, requests), len(requests)))
    replies = []
    for request in requests:
        replies.append(await reply_to(request))
        if len(replies) % _REQUESTS_PER_TURN == 0:
            await asyncio.sleep(0)
    return _as_many_as_fit(replies)


def _as_many_as_fit(replies: list[Message]) -> Batched:
    batched, size = Batched([]), 0
    for reply in replies:
        encoded = msgspec.msgpack.encode(reply)
        batched.replies.append(reply if isinstance(reply, Failure) else encoded)
        if (size := size + len(encoded)) > _REPLY_BYTES:
            break
    return batched


def with_one_view(answers: list[Watched]) -> Batched:
    batched = Batched([])
    for watched in answers:
        view, watched.view = watched.view, None
        if view and not batched.view:
            batched.view, batched.view_id = msgspec.msgpack.encode(view), (view.session, view.version)
        batched.replies.append(msgspec.msgpack.encode(watched))
    return batched
