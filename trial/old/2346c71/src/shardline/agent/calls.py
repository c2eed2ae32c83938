"""Answers a worker's blocking calls. The agent keeps trying, and the worker decides when a call has timed out."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from shardline.agent.context import AgentContext
from shardline.agent.launch import HostLaunch, Worker
from shardline.agent.restore.host_restore import HostRestore, Reader
from shardline.agent.tracing import SpanRecorder
from shardline.agent.worker_channel import Call
from shardline.errors import (
    InvalidInputError,
    LaunchError,
    PinExpiredError,
    RefusedError,
    ShardlineError,
    UnavailableError,
)
from shardline.format.records import GivenPin, SaveId
from shardline.limits import RETRY_SECONDS
from shardline.protocol.agent_api import Admitted, Contents, Resolve, Resolved
from shardline.protocol.coordinator_api import ListSteps, OperationId, PutTrace, RestoreId, Steps
from shardline.protocol.messages import Done
from shardline.rpc.manifests import list_tensors
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier, TaskScope

T = TypeVar("T")

_ABSENT_SECONDS_MAX = 5.0
_LOOK_SECONDS = 0.25
_BATCH_SECONDS, _BATCH_SECONDS_MAX = 0.5, 5.0


async def join(launch: HostLaunch, worker: Worker, call: Call, timeout: float) -> None:
    def is_answered() -> bool:
        return bool(worker.member.epoch or worker.refusal)

    ask_at, last_said = clock.now(), ""
    while not await launch.changed.until(is_answered, min(_LOOK_SECONDS, timeout / 8)):
        if clock.now() >= ask_at:
            launch.report_status(urgently=False, asking_who_is_absent=True)
            ask_at = clock.now() + min(_ABSENT_SECONDS_MAX, timeout / 8)
        why = _passing_trouble(launch) or (
            LaunchError(f"Launch {launch.id.token!r} is missing {launch.absent}, which did not join in time.")
            if launch.absent
            else UnavailableError(f"The store has yet to record launch {launch.id.token!r}. See `shardline status`.")
        )
        if str(why) != last_said:
            call.still_waiting(why)
            last_said = str(why)
    call.answer(worker.refusal or Admitted(worker.member.epoch, launch.run_has_checkpoints))


async def resolve(launch: HostLaunch, worker: Worker, call: Call, request: Resolve) -> None:
    def is_answered() -> bool:
        view = launch.view
        return view is not None and view.restores > request.number and request.number not in view.unasked

    worker.last_resolved = request.number
    if not is_answered():
        is_asked = any(other.restore and other.restore.number == request.number for other in launch.present())
        worker.restore = request
        if not is_asked:
            launch.report_status(urgently=True)
    try:
        while not await launch.changed.until(is_answered, _LOOK_SECONDS):
            if trouble := _passing_trouble(launch):
                call.still_waiting(trouble)
            elif launch.view and launch.view.is_forgotten:
                raise LaunchError(launch.view.fenced)
            elif launch.view and launch.view.awaits_upload:
                call.still_waiting(UnavailableError(launch.view.hindrance) if launch.view.hindrance else None)
    finally:
        worker.restore = None
    # The leader is about to fail any save that lacks a rank. Wait for that, or the worker would skip its next save.
    while not await launch.changed.until(lambda: not launch.has_unaccepted_save(worker, request.number), _LOOK_SECONDS):
        if trouble := _passing_trouble(launch):
            call.still_waiting(trouble)
    assert launch.view is not None
    pin = next((pin for pin in launch.view.pins if pin.answers(request.number)), None)
    if pin is None:
        raise PinExpiredError(
            f"Rank {worker.member.rank} came to this restore after its pin had expired, or under a new leader that "
            "has not heard the other ranks, so it cannot be sure to get the step that they got. Start a new launch."
        )
    pin = msgspec.structs.replace(pin, number=request.number, repeats=0)
    worker.member.last_pin = GivenPin.of(pin)
    if (pin.asked_step, pin.is_rewind) != (request.step, request.rewind):
        raise InvalidInputError(
            f"Rank {worker.member.rank} asks to restore step={request.step}, rewind={request.rewind}, but another "
            f"rank asked for step={pin.asked_step}, rewind={pin.is_rewind}. All ranks must ask for the same."
        )
    if pin.is_refused_by_store:
        raise RefusedError(pin.refusal)
    if pin.refusal:
        raise LaunchError(pin.refusal) if launch.view.fenced else InvalidInputError(pin.refusal)
    if not pin.is_fruitless:
        _require_not_overtaken(launch, request.number)
    call.answer(Resolved(pin))


async def may_return(launch: HostLaunch, worker: Worker, call: Call) -> None:
    def is_answered() -> bool:
        view = launch.view if is_view_current() else None
        return view is not None and (max(view.returning, view.overtaken) > number or bool(view.fenced))

    number = worker.member.restores_done
    is_view_current = launch.report_status_for_a_view() if worker.may_have_lost_leave else lambda: True
    if not is_answered():
        is_asked = any(other.member.is_returning for other in launch.present())
        worker.member.is_returning = True
        launch.report_status(urgently=not is_asked)
    while not await launch.changed.until(is_answered, _LOOK_SECONDS):
        why = "The store has yet to record that this restore discards the launch's snapshots. See `shardline status`."
        call.still_waiting(_passing_trouble(launch) or UnavailableError(why))
    _require_not_overtaken(launch, number)
    worker.member.is_returning, worker.may_have_lost_leave = True, False  # even if another rank's request was enough
    call.answer(Done())


def _require_not_overtaken(launch: HostLaunch, number: int) -> None:
    if launch.view and number < launch.view.overtaken:
        raise LaunchError(
            "This restore has raised on another rank, and the store has since committed the snapshot that it would "
            "have discarded. So nothing was rolled back. To go back, restore the step by name with `rewind=True`."
        )


async def list_steps(context: AgentContext, run: str, call: Call) -> None:
    call.answer(await _persist(call, lambda: context.leader.call(ListSteps(run), Steps)))


async def list_contents(context: AgentContext, launch: HostLaunch, serial: int, call: Call) -> None:
    """All workers of a launch ask this together, so the leader is asked only once for each host."""

    async def ask_once() -> Contents:
        async with launch.listing:
            if serial not in launch.contents:
                launch.contents = {serial: Contents(await list_tensors(context.leader, SaveId(launch.id.run, serial)))}
            return launch.contents[serial]

    call.answer(await _persist(call, ask_once))


async def _persist(call: Call, attempt: Callable[[], Awaitable[T]]) -> T:
    while True:
        try:
            return await attempt()
        except UnavailableError as error:
            call.still_waiting(error)
            await asyncio.sleep(RETRY_SECONDS)


def _passing_trouble(launch: HostLaunch) -> ShardlineError | None:
    """Return the last error from the leader if it may pass.

    Raise one that waiting will not cure, such as a wrong token.
    """
    if launch.trouble and not isinstance(launch.trouble, UnavailableError):
        raise launch.trouble
    return launch.trouble


class Batches:
    """Groups the workers that make one restore at about the same time, so that each block is fetched once."""

    def __init__(self, context: AgentContext) -> None:
        self._context = context
        self._forming: dict[RestoreId, list[Reader]] = {}
        self._grown = Notifier()
        self._background = TaskScope()

    async def read(self, launch: HostLaunch, restore: RestoreId, save: SaveId, reader: Reader) -> None:
        try:
            while not reader.is_finished:
                if restore not in self._forming:
                    self._background.spawn(self._deliver(launch, restore, save))
                self._forming.setdefault(restore, []).append(reader)
                self._grown.fire()
                await reader.until_finished_or_due_again()
        finally:
            reader.finish()

    async def _deliver(self, launch: HostLaunch, restore: RestoreId, save: SaveId) -> None:
        def is_nobody_coming() -> bool:
            return not any(worker.is_about_to_read(restore.number) for worker in launch.present())

        readers, span_recorder = self._forming[restore], SpanRecorder()
        span_recorder.begin("gathering")
        await self._grown.until(lambda: len(readers) >= len(launch.present()), _BATCH_SECONDS)
        # A worker that knows its step is about to read, but may take long to describe a large state. So wait for it.
        give_up = clock.now() + _BATCH_SECONDS_MAX
        while not await self._grown.until(is_nobody_coming, _LOOK_SECONDS) and clock.now() < give_up:
            for reader in readers:
                reader.call.still_waiting(None)
        ranks, pins = {reader.rank for reader in readers}, launch.view.pins if launch.view else []
        await HostRestore(self._context, restore, save, self._forming.pop(restore), span_recorder).run()
        for pin in pins:
            if pin.number == restore.number and pin.checkpoint:
                operation = OperationId(launch.id, "restore", pin.checkpoint.step, pin.number)
                self._context.send_trace(PutTrace(operation, span_recorder.host_trace(self._context.host, ranks)))
