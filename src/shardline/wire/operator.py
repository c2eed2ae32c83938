"""Blocking calls to the store, for commands and scripts."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from shardline.limits import TRANSFER_SECONDS
from shardline.wire.client import Client, Leader, R
from shardline.wire.coordinator_api import CheckpointInfo, Checkpoints, ListCheckpoints
from shardline.wire.messages import Message
from shardline.wire.operator_api import GetStatus, Status

T = TypeVar("T")


def converse(store: str, token: str, job: Callable[[Leader], Awaitable[T]], timeout: float) -> T:
    """Run a job that makes any number of calls. Each waits up to `timeout` for a leader."""

    async def run() -> T:
        with contextlib.closing(Client(token)) as client:
            silence = min(max(timeout / 4, 1), TRANSFER_SECONDS)
            return await job(Leader(client, store, patience=timeout, silence_seconds=silence))

    try:
        asyncio.get_running_loop()
    except RuntimeError:
        pass
    else:  # a trainer's, as in a notebook
        with ThreadPoolExecutor(1) as thread:
            return thread.submit(asyncio.run, run()).result()
    return asyncio.run(run())


def ask(store: str, token: str, request: Message, reply_type: type[R], timeout: float) -> R:
    return converse(store, token, lambda leader: leader.call(request, reply_type), timeout)


def status(store: str, token: str, timeout: float) -> Status:
    return ask(store, token, GetStatus(), Status, timeout)


def checkpoints(store: str, token: str, timeout: float) -> list[CheckpointInfo]:
    return ask(store, token, ListCheckpoints(), Checkpoints, timeout).checkpoints
