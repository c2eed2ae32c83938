"""All that the verbs do differently on a store with servers, and on a folder or a bucket."""

import contextlib
import os
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager
from typing import Protocol

from shardline.admin import diagnosis, verification
from shardline.admin.router import Router
from shardline.errors import AuthenticationError, InvalidInputError, NotFoundError, StorageError, UnavailableError
from shardline.hosting import visiting
from shardline.limits import TRANSFER_SECONDS
from shardline.objects.address import has_servers, is_folder
from shardline.objects.interface import Objects
from shardline.objects.opening import find_store, make_store, open_objects
from shardline.protocol.operator_api import GetStatus, Problem, Status
from shardline.protocol.query_api import CheckpointInfo, Checkpoints, ListCheckpoints, ListSteps, Steps
from shardline.rpc.client import Client, LeaderClient
from shardline.rpc.config import token_from_environment
from shardline.runtime.tasks import in_thread


class Access(Protocol):
    @property
    def check_bytes(self) -> verification.Check: ...

    def connect(self, makes_store: bool = False) -> AbstractAsyncContextManager[LeaderClient]:
        """Without `makes_store`, a folder or a bucket that is no store yet raises `NotFoundError`."""

    async def checkpoints(self, run: str | None) -> list[CheckpointInfo]: ...

    async def diagnose(self) -> diagnosis.StoreDiagnosis: ...

    async def clear(self, run: str) -> None:
        """Delete what is left of a run's dead saves, unless servers see to that."""

    def require_nodes(self, verb: str) -> None: ...


def open_access(store: str, token: str | None, timeout: float) -> Access:
    """`store` is canonical. This touches nothing yet."""
    return _Servers(store, token, timeout) if has_servers(store) else Storage(open_objects(store, timeout), timeout)


class _Servers:
    check_bytes = staticmethod(verification.ask_nodes)

    def __init__(self, store: str, token: str | None, timeout: float) -> None:
        self._store, self._token, self._timeout = store, token, timeout

    @contextlib.asynccontextmanager
    async def connect(self, makes_store: bool = False) -> AsyncIterator[LeaderClient]:
        silence = min(max(self._timeout / 4, 1), TRANSFER_SECONDS)
        with contextlib.closing(self._new_client()) as client:
            yield LeaderClient(client, self._store, patience=self._timeout, silence_seconds=silence)

    async def checkpoints(self, run: str | None) -> list[CheckpointInfo]:
        async with self.connect() as leader:
            if run is not None:  # A token that does not open it is refused here. The listing would only leave it out.
                await leader.call(ListSteps(run), Steps)
            listing = await leader.call(ListCheckpoints(), Checkpoints)
        return [each for each in listing.checkpoints if run in (None, each.run)]

    async def diagnose(self) -> diagnosis.StoreDiagnosis:
        try:
            client = self._new_client()
        except AuthenticationError as error:
            return diagnosis.StoreDiagnosis([], [diagnosis.wrong_token(error)])
        with contextlib.closing(client):
            return await diagnosis.diagnose(client, self._store, self._timeout)

    async def clear(self, run: str) -> None:
        pass

    def require_nodes(self, verb: str) -> None:
        pass

    def _new_client(self) -> Client:
        return Client(token_from_environment() if self._token is None else self._token)


class Storage:
    def __init__(self, objects: Objects, timeout: float) -> None:
        self.check_bytes = verification.reading_from(objects)
        self._objects, self._timeout = objects, timeout

    @contextlib.asynccontextmanager
    async def connect(self, makes_store: bool = False) -> AsyncIterator[Router]:
        address = self._objects.address
        if not makes_store and is_folder(address) and not await in_thread(os.path.lexists, address):
            raise NotFoundError(f"The folder {address} does not exist. Check its path, and that it is mounted.")
        await (make_store if makes_store else find_store)(self._objects)
        router, has_succeeded = Router(self._objects, self._timeout), False
        try:
            yield router
            has_succeeded = True
        finally:
            await router.close(is_patient=has_succeeded)

    async def checkpoints(self, run: str | None) -> list[CheckpointInfo]:
        async with self.connect() as router:
            return await router.checkpoints(run)

    async def diagnose(self) -> diagnosis.StoreDiagnosis:
        try:
            async with self.connect() as router:
                status = await router.call(GetStatus(), Status)
        except AuthenticationError as error:
            remedy = "Use an account or a key that may read the store."
            return diagnosis.StoreDiagnosis([], [Problem("wrong_token", str(error), remedy)])
        except (StorageError, UnavailableError) as error:
            remedy = "Check --store, and that this machine reaches the folder or the bucket."
            return diagnosis.StoreDiagnosis([], [Problem("storage_failing", str(error), remedy)])
        return diagnosis.StoreDiagnosis([], status.warnings, status)

    async def clear(self, run: str) -> None:
        async with self.connect() as router:
            await router.sweep(run)
        await visiting.clear(self._objects, run)

    def require_nodes(self, verb: str) -> None:
        raise InvalidInputError(
            f"`{verb}` is for a store with Shardline's own servers, and {self._objects.address} has none. "
            "Nothing was changed."
        )
