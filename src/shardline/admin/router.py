"""Answers a verb's requests on a folder or a bucket, where each run has its own coordinator, or none.

What only a running job knows is asked of its leader. For all else, and if no leader answers, the verb is itself a
coordinator beside it.
"""

import asyncio
import contextlib
import logging
from typing import cast

import msgspec

from shardline.admin.diagnosis import NO_STATUS
from shardline.coordinator.run.coordinator import RunCoordinator
from shardline.coordinator.run.handlers import Request
from shardline.coordinator.status.protection import storage_fails
from shardline.errors import (
    AuthenticationError,
    DataLossError,
    InvalidInputError,
    StorageError,
    UnavailableError,
    VersionError,
)
from shardline.format import RECORD_FORMAT
from shardline.format.records import check_run_name
from shardline.format.run_log import Entry
from shardline.hosting.visiting import hail_leader, look_at_leader, reach_leader, refusal_by_older_job
from shardline.limits import RETRY_SECONDS
from shardline.objects.interface import Objects
from shardline.protocol import coordinator_api as api
from shardline.protocol import operator_api, query_api
from shardline.protocol.messages import Message
from shardline.rpc.client import Client, LeaderClient, R
from shardline.runtime import clock
from shardline.runtime.tasks import run_all
from shardline.tiers.choice import open_tier
from shardline.tiers.interface import Tier

log = logging.getLogger(__name__)

_RUNS_AT_ONCE = 16
_LEAVING_SECONDS = 5.0
"""How long a verb waits to record that its launch has ended. Otherwise the run's next leader finds that out."""
_IN_THE_RECORDS = query_api.ListCheckpoints | query_api.ListSteps | query_api.Find


class Router(LeaderClient):
    def __init__(self, objects: Objects, patience: float) -> None:
        self.client, self.store, self.patience = Client(""), objects.address, patience
        self.objects = objects
        self._routes: dict[str, _Route] = {}

    async def call(self, request: Message, reply_type: type[R], held_seconds: float = 0) -> R:
        if isinstance(request, operator_api.GetStatus):
            return cast(R, _joined(await self._ask_all_runs(request, operator_api.Status)))
        return await self._ask(_run_of(request), request, reply_type, held_seconds)

    async def checkpoints(self, run: str | None) -> list[query_api.CheckpointInfo]:
        if run is not None:
            return (await self._ask(run, query_api.ListCheckpoints(), query_api.Checkpoints, 0)).checkpoints
        listings = await self._ask_all_runs(query_api.ListCheckpoints(), query_api.Checkpoints)
        return [each for listing in listings for each in listing.checkpoints]

    async def sweep(self, run: str) -> None:
        """Return when the run's dead saves are deleted, whoever has left them."""
        await self._route(run).sweep()

    async def close(self, is_patient: bool) -> None:
        """If it `is_patient`, it first finishes what the requests have set off, such as deletions."""
        async with contextlib.AsyncExitStack() as stack:
            for route in self._routes.values():
                stack.push_async_callback(route.close, is_patient)

    async def _ask_all_runs(self, request: Message, reply_type: type[R]) -> list[R]:
        """Leave out, with a warning, the runs that this user may not read. Raise if there are no others."""
        denials: dict[str, AuthenticationError] = {}

        async def ask(run: str) -> R | None:
            try:
                return await self._ask(run, request, reply_type, 0)
            except AuthenticationError as error:
                denials[run] = error
                return None
            except (DataLossError, VersionError) as error:
                if isinstance(request, operator_api.GetStatus):
                    return cast(R, _unknown(run, error))
                raise

        runs = filter(_may_be_a_run, (await self.objects.list()).folders)
        replies = [each for each in await run_all(map(ask, runs), _RUNS_AT_ONCE) if each is not None]
        for run in sorted(denials):
            if not replies:
                raise denials[run]
            log.warning("Run %r is left out. %s", run, denials[run])
        return replies

    async def _ask(self, run: str, request: Message, reply_type: type[R], held_seconds: float) -> R:
        deadline = clock.now() + self.patience
        while True:
            try:
                return await self._route(run).call(request, reply_type, held_seconds)
            except UnavailableError:
                if clock.now() >= deadline:
                    raise
            await asyncio.sleep(5 * RETRY_SECONDS)

    def _route(self, run: str) -> "_Route":
        return self._routes.setdefault(run, _Route(self.objects, run, self.client))


class _Route:
    def __init__(self, objects: Objects, run: str, client: Client) -> None:
        self._objects, self._run, self._client = objects, run, client
        self._leader: LeaderClient | None = None
        self._own: RunCoordinator | None = None
        self._running = contextlib.AsyncExitStack()
        self._starting = asyncio.Lock()
        self._needs_leader = self._is_of_older_format = self._ends_jobs = self._may_change = False
        self._refusal: VersionError | None = None
        self._may_write, self._looks_for_leader, self._has_a_launch = True, True, False

    async def call(self, request: Message, reply_type: type[R], held_seconds: float) -> R:
        self._needs_leader |= isinstance(request, operator_api.Flush)
        self._may_change |= not _only_looks(request)
        # The verb's own launch must outlive any job. And to find a step lost, one may have to read all of it.
        self._has_a_launch |= isinstance(request, api.HostStatus)
        is_long = isinstance(request, operator_api.Remove) and request.gives_up == "lost"
        is_local = self._has_a_launch or is_long or isinstance(request, _IN_THE_RECORDS)
        if isinstance(request, operator_api.CheckImport):  # the leader may have changed during the upload
            self._hang_up()
            is_local, self._looks_for_leader = False, True
        if not is_local and await self._find_leader():
            assert self._leader
            with contextlib.suppress(UnavailableError):
                return await self._leader.call(request, reply_type, held_seconds)
            self._hang_up()
        is_reader = isinstance(request, api.HostStatus) and all(each.read_only for each in request.members)
        is_removal = isinstance(request, operator_api.Remove) and request.gives_up == "run"
        if (is_removal or isinstance(request, operator_api.Rewind)) and not self._ends_jobs:
            self._ends_jobs, self._own = True, None if self._refusal else self._own
        own = await self._coordinator()
        is_refused = isinstance(request, api.HostStatus | operator_api.Flush | operator_api.Remove) and not is_reader
        if self._refusal and is_refused:
            raise self._refusal
        if is_reader and self._may_write and self._is_of_older_format:  # its pin would shut that release's jobs out
            self._may_write, self._own = False, None
            own = await self._coordinator()
        try:
            reply = await own.handle(cast(Request, request))
            if isinstance(reply, operator_api.Status):
                reply = await _with_word_of_leader(reply, self._objects, own.entry)
            return cast(R, reply)
        except UnavailableError:
            self._looks_for_leader = True
            if is_reader and self._may_write and isinstance(own.failure, AuthenticationError | StorageError):
                self._may_write = False
                return await self.call(request, reply_type, held_seconds)
            if own.failure:
                raise self._refusal or own.failure from None
            raise

    async def sweep(self) -> None:
        self._may_change = True
        await (await self._coordinator()).sweep()

    async def _coordinator(self) -> RunCoordinator:
        async with self._starting:
            if self._own is None or self._own.failure:
                await self._running.aclose()
                own = await RunCoordinator.beside(self._objects, self._run, self._may_write)
                self._is_of_older_format = own.entry.format < RECORD_FORMAT
                self._refusal = await refusal_by_older_job(own.entry, passes_silence=self._ends_jobs)
                self._own = await RunCoordinator.beside(self._objects, self._run, False) if self._refusal else own
                await self._running.enter_async_context(self._own.running(self._client))
            self._own.allow_new_format(self._may_change)
            return self._own

    async def close(self, is_patient: bool) -> None:
        self._hang_up()
        async with self._running:
            if self._own:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_LEAVING_SECONDS):
                        await self._own.until(self._own.is_idle)
                if is_patient:
                    await self._own.until(self._own.is_tidy)

    async def _find_leader(self) -> bool:
        if self._looks_for_leader and not self._leader:
            self._leader = await reach_leader(self._objects, self._run, self._needs_leader)
            self._looks_for_leader = False
        return self._leader is not None

    def _hang_up(self) -> None:
        if self._leader:
            self._leader.client.close()
        self._leader = None


async def _with_word_of_leader(status: operator_api.Status, objects: Objects, entry: Entry) -> operator_api.Status:
    """A leader that cannot admit a verb still tells it the status. Failing that, it says whether its storage fails."""
    has_a_job = any(each.unsaved or not (each.read_only or each.has_ended) for each in entry.run.launches)
    if not (has_a_job and (hailed := await hail_leader(entry))):
        return status
    if theirs := await look_at_leader(objects, entry):
        return theirs
    for info in (each for each in status.runs if each.state == "silent" and hailed.is_stuck):
        why = "Its job says that the storage is full, fails or does not answer."
        info.risks.insert(0, storage_fails(info.run, why))
    return status


def tier_of(leader: LeaderClient) -> Tier:
    """For a verb that moves bytes itself."""
    return open_tier(leader.client, leader.objects if isinstance(leader, Router) else None)


def _only_looks(request: Message) -> bool:
    is_dry_run = isinstance(request, operator_api.Remove) and request.is_dry_run
    return is_dry_run or isinstance(request, _IN_THE_RECORDS | operator_api.GetStatus)


def _run_of(request: Message) -> str:
    """A request names its run, or a save or a launch of it."""
    named = getattr(request, "save", None) or getattr(request, "launch", request)
    return str(cast(api.LaunchId, named).run)


def _may_be_a_run(name: str) -> bool:
    with contextlib.suppress(InvalidInputError):
        return check_run_name(name) != "lost+found"
    return False


def _unknown(run: str, error: DataLossError | VersionError) -> operator_api.Status:
    """A run whose records cannot be read must not hide the others."""
    cause = f"Nothing is known of run {run!r}. {error}"
    if isinstance(error, VersionError):
        risk = operator_api.Problem("wrong_version", cause, "Use the release that has written the run.")
    else:
        risk = operator_api.Problem("unreadable", cause, "It can save and restore once its records are mended.")
    info = operator_api.RunInfo(run, None, None, None, None, None, None, None, "", "unknown", None, risks=[risk])
    return msgspec.structs.replace(NO_STATUS, runs=[info])


def _joined(statuses: list[operator_api.Status]) -> operator_api.Status:
    return msgspec.structs.replace(
        NO_STATUS,
        catalog_writes=sum(each.catalog_writes for each in statuses),
        saves=[save for each in statuses for save in each.saves],
        pins=[pin for each in statuses for pin in each.pins],
        runs=[run for each in statuses for run in each.runs],
        warnings=[warning for each in statuses for warning in each.warnings],
    )
