"""Answers the requests that need a leader which is serving."""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import TypeVar

import numpy as np

from shardline.coordinator.context import LeaderContext
from shardline.coordinator.launch.rescue import Readers, flush
from shardline.coordinator.launch.saves import Saves
from shardline.coordinator.launch.state import IDLE_SECONDS, LaunchState
from shardline.coordinator.records import rules
from shardline.coordinator.records.store import STUCK, copy_of
from shardline.coordinator.status.overview import Overview
from shardline.coordinator.status.traces import TraceBuilder
from shardline.coordinator.tickets import Tickets
from shardline.coordinator.upkeep.drain import set_draining
from shardline.coordinator.upkeep.losses import require_lost
from shardline.coordinator.upkeep.repair import Repair
from shardline.errors import InvalidInputError, NotFoundError, PinExpiredError, RefusedError, UnavailableError
from shardline.format.records import (
    CHANGE_MARK_KEY,
    RUN_KEY_PREFIX,
    STORE_KEY,
    Attempt,
    Launch,
    Run,
    SaveId,
    check_run_name,
)
from shardline.format.timeline import pack_timeline
from shardline.protocol import coordinator_api as api
from shardline.protocol import operator_api
from shardline.protocol.messages import Done, Failure, Message, as_shardline_error
from shardline.runtime import clock

T = TypeVar("T")

log = logging.getLogger(__name__)

_OfLaunch = api.HostStatus | api.Watch | api.GetUploadAssignment | api.Demand | api.Progress | api.PutTrace
_OfManifest = api.GetManifestHeader | api.GetPages | api.GetListings | api.Locate | api.Describe
_Listing = api.ListSteps | api.Find | api.GetTrace | api.ListCheckpoints | operator_api.AwaitRescue
_OfOperator = (
    operator_api.GetStatus
    | operator_api.GetTicket
    | operator_api.LocateAll
    | operator_api.Remove
    | operator_api.Keep
    | operator_api.Rewind
    | operator_api.Flush
    | operator_api.Drain
    | operator_api.AnnounceMaintenance
)

JobRequest = _OfLaunch | _OfManifest | _Listing
Request = JobRequest | _OfOperator

_CRASHED_SECONDS = 3.0
"""After a launch's `LaunchState` crashes, its hosts get the error for this long. Then a new one replaces it."""


class Handlers:
    def __init__(self, context: LeaderContext, repair: Repair, address: str, pin_seconds: float) -> None:
        self._context = context
        self._records, self._registry, self._manifest_store = context.records, context.registry, context.manifest_store
        self._pin_seconds = pin_seconds
        self._launch_states: dict[api.LaunchId, LaunchState] = {}
        self._crashes: dict[api.LaunchId, Failure] = {}
        self._readers = Readers()
        self._tickets = Tickets()
        self.overview = Overview(context, repair, self._launch_states, address)

    def resume_launches(self) -> None:
        self._context.background.spawn(self._forget_inherited_launches())
        for run in self._records.runs.values():
            unended = (each.token for each in run.launches if not each.has_ended)
            self._context.inherited_launches[run.name] = frozenset(unended)
            for launch in run.launches:
                if self._records.stuck.get(run.name) == launch.token:
                    self._context.background.keep_running(partial(self._settle, run.name))
                if _needs_watching(run, launch):
                    self._launch_state(api.LaunchId(run.name, launch.token))

    async def _forget_inherited_launches(self) -> None:
        await asyncio.sleep(IDLE_SECONDS)
        self._context.inherited_launches.clear()

    async def _settle(self, run: str) -> None:
        with contextlib.suppress(UnavailableError):  # this coordinator no longer leads, and will soon stop
            await self._records.settle_if_stuck(run)

    async def serve(self, request: Request) -> Message:
        if isinstance(request, _OfLaunch):
            return await self._serve_launch(request)
        if isinstance(request, _OfManifest):
            try:
                return await self._read_manifest(request)
            except PinExpiredError:  # a deposed leader does not know of the checkpoints and pins of its successor
                await self._confirm()
                raise
        if isinstance(request, operator_api.GetTicket):
            return self._tickets.issue()
        if isinstance(request, operator_api.GetStatus):  # it must answer at once, whatever the nodes do
            await self._context.leadership.confirm()
        else:
            await self._confirm()
        return await (self._list(request) if isinstance(request, _Listing) else self._handle_admin(request))

    async def _confirm(self) -> None:
        """Without this, a deposed leader would answer from outdated records."""
        await self._context.confirm_with_catalog()
        await self._context.confirm_with_nodes()

    async def _serve_launch(self, request: _OfLaunch) -> Message:
        match request:
            case api.HostStatus(launch, epoch):
                if epoch and not rules.find_launch(self._records.run(launch.run), launch.token):
                    # The host was admitted, but we have no record of its launch. Either it was pruned, or a newer
                    # leader admitted it. So check that we still lead before we tell the host that it is fenced.
                    await self._context.confirm_with_catalog()
                return await self._launch_state(launch).report_status(request)
            case api.Watch():
                return await self._launch_state(request.launch).watch(request)
            case api.GetUploadAssignment():
                return self._launch_state(request.launch).saves.upload_assignment(request)
            case api.Demand(restore):
                return await self._launch_state(restore.launch).demand(request)
            case api.Progress(restore):
                return await self._launch_state(restore.launch).progress(request)
            case api.PutTrace(operation):
                record = rules.find_launch(self._records.run(operation.launch.run), operation.launch.token)
                self._context.recent_traces.hear(request, record, self._save_in_flight(operation), clock.now())
                return Done()

    async def _read_manifest(self, request: _OfManifest) -> Message:
        save, keepers = request.save, self._context.warm_lookup
        manifest = await self._manifest_store.manifest(save)
        match request:
            case api.GetManifestHeader():
                keepers.begin_asking(save, manifest.keepers)
                return api.ManifestHeaderReply(manifest.index.root.header())
            case api.GetPages(numbers=numbers):
                return api.Pages(_pick(manifest.index.pages, numbers))
            case api.GetListings(keys=keys):
                numbers = manifest.index.root.pages_of_keys(np.frombuffer(keys, "<i8", len(keys) // 8))
                return api.Pages(_pick(manifest.index.pages, numbers))
            case api.Locate(sections=sections):
                numbers = manifest.segments_with(sections)
                keepers.begin_asking(save, manifest.keepers)
                warm_addresses = await keepers.of(save, numbers)
                placements = await self._manifest_store.locate(save, numbers)
                for placement, warm_address in zip(placements, warm_addresses, strict=True):
                    placement.warm_address = warm_address
                return api.Placements(placements, manifest.first_sections[numbers].tolist())
            case api.Describe():
                return api.Described(Counter(f"{each.k}+{each.m}" for each in manifest.segments), manifest.timeline)

    async def _list(self, request: _Listing) -> Message:
        match request:
            case operator_api.AwaitRescue(run, step):
                return await self._readers.await_rescue(run, step, partial(self._launches, run))
            case api.ListSteps(run):
                return api.Steps([checkpoint.step for checkpoint in self._records.run(run).checkpoints])
            case api.GetTrace(run, kind):
                trace_builder = self._context.recent_traces.last(run, kind)
                return api.TraceReply(pack_timeline(trace_builder.timeline(self._records.store.nodes)))
            case api.Find(run, step):
                return api.Found(rules.require_step(self._records.run(run), step))
            case api.ListCheckpoints():
                return api.Checkpoints(await self._context.tolerances.describe_all())

    async def _handle_admin(self, request: _OfOperator) -> Message:
        match request:
            case operator_api.GetStatus():
                return self.overview.status()
            case operator_api.LocateAll(save):
                return api.Placements(await self._registry.placements(save, await self._manifest_store.segments(save)))
            case operator_api.Remove():
                await self._remove(request)
            case operator_api.Keep(run, step, is_kept):
                keep = self._guarded(request, run, partial(rules.set_kept, step=step, is_kept=is_kept))
                await self._records.update(run, keep, is_for_operator=True)
                await self._records.require_witnessed(run)
            case operator_api.Rewind(run, step, overwrite):
                rewind = self._guarded(request, run, partial(rules.rewind, step=step, overwrite=overwrite))
                await self._records.update(run, rewind, is_for_operator=True)
                await self._records.require_witnessed(run)
                log.warning("An operator rewound run %r to step %d", run, step)
            case operator_api.Flush(run) if run in self._records.stuck:
                raise UnavailableError(STUCK)
            case operator_api.Flush(run):
                launches, now = self._launches(run), clock.now()
                hears_a_host = any(each.saves.membership.hears_a_host(now) for each in self._launch_states.values())
                return flush(request, self._records.run(run), launches, hears_a_host, now)
            case operator_api.Drain(node, is_draining):
                if is_draining and (reason := self._registry.why_saves_are_refused()):
                    raise RefusedError(f"No node can be drained yet. {reason}")
                nodes = self._registry.nodes.values()
                await self._records.update_store(
                    self._guarded(request, None, lambda store: set_draining(store, node, is_draining, nodes))
                )
            case operator_api.AnnounceMaintenance(domain, seconds):
                await self._context.maintenance.announce(domain, seconds, partial(self._guarded, request, None))
        return Done()

    def _guarded(
        self, request: operator_api.Change, run: str | None, change: Callable[[T], None]
    ) -> Callable[[T], None]:
        """Return the change to a run, or else to the store, with a check that no later request has overtaken it."""

        def checked(record: T) -> None:
            self._tickets.use(STORE_KEY if run is None else RUN_KEY_PREFIX + run, request.ticket, request.wait_seconds)
            if not (isinstance(record, Run) and request.id):
                change(record)
            elif request.id not in record.change_ids:
                before = copy_of(record)
                change(record)
                if record != before:  # or a request that changes nothing would need a write, which full disks refuse
                    rules.note_change(record, request.id)

        return checked

    async def _remove(self, request: operator_api.Remove) -> None:
        name, serials = request.run, request.serials

        def remove(run: Run) -> None:
            states = self._launch_states.items()
            vanished = {launch.token for launch, state in states if launch.run == name and state.is_deserted}
            if request.gives_up == "run":
                if request.is_dry_run and not (serials or run.checkpoints or rules.has_parked_parts(run, vanished)):
                    raise NotFoundError(f"Run {name!r} has no checkpoint.")
                rules.remove_run(run, serials, vanished)
            else:
                rules.remove_checkpoints(run, serials, request.gives_up == "lost", vanished)

        if request.gives_up == "lost":
            for checkpoint in [each for each in self._records.run(name).checkpoints if each.serial in serials]:
                await require_lost(self._registry, self._manifest_store, name, checkpoint)
            # Only the dry run, which `Admin.remove` makes first, can tell a retired step from a repeated request.
            listed = {each.serial for each in self._records.run(name).checkpoints}
            is_gone = any(each not in listed or self._registry.is_dead(SaveId(name, each)) for each in serials)
            if request.is_dry_run and is_gone:
                raise NotFoundError(f"Nothing was removed: run {name!r} has just ceased to have one of those steps.")
        if request.is_dry_run:
            remove(copy_of(self._records.run(name)))
        else:
            await self._records.update(name, self._guarded(request, name, remove), is_for_operator=True)
            await self._records.require_witnessed(name, frees_space=True)
            log.warning("An operator removed saves %s of run %r", serials, name)

    def _save_in_flight(self, operation: api.OperationId) -> TraceBuilder | None:
        launch_state = self._launch_states.get(operation.launch)
        attempt = Attempt(operation.step, operation.number, operation.restores)
        save = launch_state.saves.live.get(attempt) if launch_state else None
        return save.barrier.trace_builder if save else None

    def _launches(self, name: str) -> dict[str, Saves]:
        """For those who wait for a run's snapshots. It takes up again the launches that have ended with one."""
        run = self._records.run(name)
        for record in run.launches:
            if rules.has_left_unsaved(run, record) and api.LaunchId(name, record.token) not in self._crashes:
                self._launch_state(api.LaunchId(name, record.token))
        states = ((each.token, self._launch_states.get(api.LaunchId(name, each.token))) for each in run.launches)
        return {token: state.saves for token, state in states if state}

    def _launch_state(self, launch: api.LaunchId) -> LaunchState:
        if crash := self._crashes.get(launch):
            raise crash.error()
        if launch not in self._launch_states:
            if RUN_KEY_PREFIX + check_run_name(launch.run) == CHANGE_MARK_KEY:
                raise InvalidInputError(f"The run name {launch.run!r} is reserved. Choose another.")
            self._launch_states[launch] = launch_state = LaunchState(
                launch, self._launch_states, partial(self._launches, launch.run), self._context, self._pin_seconds
            )
            self._context.background.spawn(self._run_launch_state(launch, launch_state))
        return self._launch_states[launch]

    async def _run_launch_state(self, launch: api.LaunchId, launch_state: LaunchState) -> None:
        try:
            with contextlib.suppress(UnavailableError):  # this coordinator no longer leads, and will soon stop
                await launch_state.run()
        except Exception as error:
            self._crashes[launch] = Failure.of(as_shardline_error(error, "coordinator"))
        finally:
            del self._launch_states[launch]
        if has_crashed := launch in self._crashes:
            await asyncio.sleep(_CRASHED_SECONDS)
            del self._crashes[launch]
        if has_crashed or launch_state.only_listens:
            run = self._records.run(launch.run)
            if (record := rules.find_launch(run, launch.token)) and _needs_watching(run, record):
                self._launch_state(launch)


def _needs_watching(run: Run, launch: Launch) -> bool:
    """Whether a launch needs a `LaunchState` even if none of its hosts calls.

    Its open saves and pins must still expire, and a restart must wait for hosts that may have work to rescue.
    """
    return bool(launch.open or launch.pins) or rules.may_have_staged_work(run, launch)


def _pick(parts: list[T], numbers: list[int]) -> list[T]:
    """Return these parts. Repeats are refused, since a small request could then ask for a reply of any size."""
    if len(set(numbers)) < len(numbers) or max(numbers, default=-1) >= len(parts):
        raise NotFoundError("The manifest has no such part, or one was asked for twice.")
    return [parts[number] for number in numbers]
