"""A job's archive, as its agents use it (copying/archive.py)."""

from contextlib import AbstractAsyncContextManager

from shardline.admin.access import Storage, open_access
from shardline.errors import StorageError, UnavailableError
from shardline.objects.address import has_servers
from shardline.objects.interface import Objects
from shardline.objects.opening import make_store, open_objects, require_conditional_creation
from shardline.protocol.agent_api import ArchiveSettings
from shardline.rpc.client import Client, LeaderClient
from shardline.tiers.choice import open_tier

PATIENCE_SECONDS = 10.0
"""It is short, since `close` waits for it, and a failed try is followed by another."""


class StoreAsArchive:
    def __init__(self, settings: ArchiveSettings, objects: Objects | None = None) -> None:
        if not (objects or has_servers(settings.store)):
            objects = open_objects(settings.store, PATIENCE_SECONDS, settings.variables)
        self._objects, self._client = objects, Client(settings.token)
        self._access = (
            Storage(objects, PATIENCE_SECONDS)
            if objects
            else open_access(settings.store, settings.token, PATIENCE_SECONDS)
        )
        self.tier = open_tier(self._client, objects)

    async def prepare(self, run: str) -> None:
        """Full storage is an outage. It can still be read, so a store that exists is checked against the job's."""
        if not self._objects:
            return
        store_id = ""
        try:
            store_id = await make_store(self._objects)
            await require_conditional_creation(self._objects, run)
        except StorageError as error:
            if not error.is_full:
                raise
            if not store_id:
                raise UnavailableError(str(error)) from error

    def connect(self) -> AbstractAsyncContextManager[LeaderClient]:
        return self._access.connect()

    def close(self) -> None:
        self._client.close()
