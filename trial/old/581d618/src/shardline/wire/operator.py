"""Blocking calls to the store, for commands and scripts."""

import asyncio

from shardline.limits import TRANSFER_SECONDS
from shardline.wire.client import Client, Leader, R
from shardline.wire.coordinator_api import CheckpointInfo, Checkpoints, GetStatus, ListCheckpoints, Status
from shardline.wire.messages import Message


def ask(store: str, token: str, request: Message, reply_type: type[R], timeout: float) -> R:
    async def call() -> R:
        client = Client(token)
        try:
            silence = min(max(timeout / 4, 1), TRANSFER_SECONDS)
            return await Leader(client, store).call(request, reply_type, timeout, silence)
        finally:
            client.close()

    return asyncio.run(call())


def status(store: str, token: str, timeout: float) -> Status:
    return ask(store, token, GetStatus(), Status, timeout)


def checkpoints(store: str, token: str, timeout: float) -> list[CheckpointInfo]:
    return ask(store, token, ListCheckpoints(), Checkpoints, timeout).checkpoints
