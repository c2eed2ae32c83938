"""The coordinator's process: stands by until it is elected, leads until it is deposed, and so on."""

import asyncio
import logging
import socket
from collections.abc import Iterator

from shardline.catalog import Catalog
from shardline.coordinator.desk import JobRequest
from shardline.coordinator.election import campaign
from shardline.coordinator.reign import Reign, Request, Settings
from shardline.errors import UnavailableError
from shardline.limits import RETRY_SECONDS
from shardline.wire.client import Client
from shardline.wire.connection import Connection
from shardline.wire.messages import Message
from shardline.wire.metrics import Metric
from shardline.wire.server import serve

log = logging.getLogger(__name__)


class Coordinator:
    def __init__(self, catalog: Catalog, settings: Settings) -> None:
        self._catalog = catalog
        self._settings = settings
        self._reign: Reign | None = None

    async def run(self, listener: socket.socket, token: str) -> None:
        await asyncio.gather(serve(listener, token, Request, self._handle, JobRequest), self._lead(Client(token)))

    def metrics(self) -> Iterator[Metric]:
        yield Metric(
            "leading", "Whether this coordinator leads. Only then does it have the other metrics.", bool(self._reign)
        )
        yield from self._reign.metrics() if self._reign else ()

    async def _handle(self, request: Request, _: Connection) -> Message:
        if self._reign is None:
            raise UnavailableError(f"{self._settings.address} is standing by")
        return await self._reign.handle(request)

    async def _lead(self, client: Client) -> None:
        while True:
            log.info("Standing by at %s", self._settings.address)
            mandate = await campaign(self._catalog, client, self._settings.address)
            self._reign = Reign(mandate, client, self._settings)
            await self._reign.run()
            self._reign = None
            log.warning("No longer leading")
            await asyncio.sleep(RETRY_SECONDS)
