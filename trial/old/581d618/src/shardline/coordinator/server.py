"""The coordinator's process: stands by until it is elected, leads until it is deposed, and so on."""

import asyncio
import logging
import socket

from shardline.catalog import Catalog
from shardline.coordinator.election import campaign
from shardline.coordinator.reign import Reign, Request, Settings
from shardline.errors import UnavailableError
from shardline.limits import RETRY_SECONDS
from shardline.wire.client import Client
from shardline.wire.connection import Connection
from shardline.wire.messages import Message
from shardline.wire.server import serve

log = logging.getLogger(__name__)


class Coordinator:
    def __init__(self, catalog: Catalog, settings: Settings) -> None:
        self._catalog = catalog
        self._settings = settings
        self._reign: Reign | None = None

    async def run(self, listener: socket.socket, token: str) -> None:
        await asyncio.gather(serve(listener, token, Request, self._handle), self._lead(Client(token)))

    async def _handle(self, request: Request, _: Connection) -> Message:
        if self._reign is None:
            raise UnavailableError(f"{self._settings.address} is standing by")
        return await self._reign.handle(request)

    async def _lead(self, client: Client) -> None:
        while True:
            mandate = await campaign(self._catalog, client, self._settings.address)
            self._reign = Reign(mandate, client, self._settings)
            await self._reign.run()
            self._reign = None
            log.warning("No longer leading")
            await asyncio.sleep(RETRY_SECONDS)
