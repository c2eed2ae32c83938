"""Serves the requests of a group's hosts one by one, so that no rule of a launch knows of groups."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

import msgspec

from shardline.limits import MESSAGE_BYTES_MAX
from shardline.protocol.coordinator_api import Demand, Watched
from shardline.protocol.group_api import Batched
from shardline.protocol.messages import Failure, Message, as_shardline_error
from shardline.runtime.tasks import run_all

M = TypeVar("M", bound=Message)

_REPLY_BYTES = MESSAGE_BYTES_MAX // 16
_REQUESTS_PER_TURN = 8
"""All groups call at the same moment, and the standby's heartbeat must get in between."""


async def serve_each(requests: Sequence[M], serve: Callable[[M], Awaitable[Message]]) -> Batched:
    async def reply_to(request: M) -> bytes | Failure:
        try:
            return msgspec.msgpack.encode(await serve(request))
        except Exception as error:
            return Failure.of(as_shardline_error(error, "coordinator"))

    if isinstance(requests[0], Demand):  # each waits for the others
        return Batched(await run_all(map(reply_to, requests), len(requests)))
    replies, size = list[bytes | Failure](), 0
    for request in requests:
        replies.append(reply := await reply_to(request))
        if isinstance(reply, bytes) and (size := size + len(reply)) > _REPLY_BYTES:
            break
        if len(replies) % _REQUESTS_PER_TURN == 0:
            await asyncio.sleep(0)
    return Batched(replies)


def with_one_view(answers: list[Watched]) -> Batched:
    batched = Batched([])
    for watched in answers:
        view, watched.view = watched.view, None
        if view and not batched.view:
            batched.view, batched.view_id = msgspec.msgpack.encode(view), (view.session, view.version)
        batched.replies.append(msgspec.msgpack.encode(watched))
    return batched
