"""What an agent needs of an archive. admin/archive.py has it, since only a verb's code can speak to any store."""

import asyncio
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from typing import Protocol

from shardline.errors import UnavailableError
from shardline.limits import RETRY_SECONDS
from shardline.protocol.agent_api import ArchiveSettings
from shardline.protocol.messages import Message
from shardline.rpc.client import LeaderClient, R
from shardline.runtime import clock
from shardline.tiers.interface import Tier


class Archive(Protocol):
    @property
    def tier(self) -> Tier: ...

    async def prepare(self, run: str) -> None:
        """In a folder or a bucket, make the store if it is missing, and raise unless this host may write the run."""

    def connect(self) -> AbstractAsyncContextManager[LeaderClient]: ...

    def close(self) -> None: ...


OpenArchive = Callable[[ArchiveSettings], Archive]


class Insisting(LeaderClient):
    """An agent's client tries each call once. This repeats it, so that a copy outlasts a change of leader."""

    def __init__(self, leader: LeaderClient, patience: float) -> None:
        self._leader, self.client, self.patience = leader, leader.client, patience

    async def call(self, request: Message, reply_type: type[R], held_seconds: float = 0) -> R:
        deadline = clock.now() + self.patience
        while True:
            try:
                return await self._leader.call(request, reply_type, held_seconds)
            except UnavailableError:
                if clock.now() > deadline:
                    raise
            await asyncio.sleep(5 * RETRY_SECONDS)
