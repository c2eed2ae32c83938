"""Answers what a worker waits for. The worker keeps the time: each answer goes on until it gives up."""

import asyncio
import time

from shardline.agent.launch import HostLaunch, Worker
from shardline.agent.link import Call
from shardline.agent.restore import Delivery, Reader
from shardline.agent.services import Services
from shardline.errors import InvalidInputError, LaunchError, PinExpiredError, ShardlineError, UnavailableError
from shardline.format.records import SaveId
from shardline.limits import RETRY_SECONDS
from shardline.wire.agent_api import Admitted, Resolve, Resolved
from shardline.wire.coordinator_api import ListSteps, Steps
from shardline.wire.tasks import Background, Pulse

_ABSENT_SECONDS_MAX = 5.0
_LOOK_SECONDS = 0.25
_BATCH_SECONDS = 0.5


async def join(launch: HostLaunch, worker: Worker, call: Call, timeout: float) -> None:
    def is_answered() -> bool:
        return bool(worker.member.epoch or worker.refusal)

    ask_at, last_said = time.monotonic(), ""
    while not await launch.changed.until(is_answered, min(_LOOK_SECONDS, timeout / 8)):
        if time.monotonic() >= ask_at:
            launch.tell(urgently=False, asking_who_is_absent=True)
            ask_at = time.monotonic() + min(_ABSENT_SECONDS_MAX, timeout / 8)
        absent = f"Launch {launch.id.token!r} is missing {launch.absent or 'some ranks'}, which did not join in time."
        why = _passing_trouble(launch) or LaunchError(absent)
        if str(why) != last_said:
            call.still_waiting(why)
            last_said = str(why)
    call.answer(worker.refusal or Admitted(worker.member.epoch))


async def resolve(launch: HostLaunch, worker: Worker, call: Call, request: Resolve) -> None:
    def is_answered() -> bool:
        return launch.view is not None and launch.view.restores > request.number

    if not is_answered():
        is_asked = any(other.restore and other.restore[0] == request.number for other in launch.present())
        worker.restore = request.number, request.step
        if not is_asked:
            launch.tell(urgently=True)
    try:
        while not await launch.changed.until(is_answered, _LOOK_SECONDS):
            if trouble := _passing_trouble(launch):
                call.still_waiting(trouble)
    finally:
        worker.restore = None
    assert launch.view is not None
    pin = next((pin for pin in launch.view.pins if pin.number == request.number), None)
    if pin is None:
        raise PinExpiredError(
            f"Rank {worker.member.rank} came to this restore after its pin had expired, so it cannot be sure to get "
            "the step that the other ranks got. Start a new launch."
        )
    if pin.asked_step != request.step:
        raise InvalidInputError(
            f"Rank {worker.member.rank} asks to restore step={request.step}, but another rank asked for "
            f"step={pin.asked_step}. All ranks must ask for the same."
        )
    call.answer(Resolved(pin))


async def list_steps(services: Services, run: str, call: Call) -> None:
    while True:
        try:
            return call.answer(await services.leader.call(ListSteps(run), Steps))
        except UnavailableError as error:
            call.still_waiting(error)
            await asyncio.sleep(RETRY_SECONDS)


def _passing_trouble(launch: HostLaunch) -> ShardlineError | None:
    """Raise trouble that waiting will not cure, such as a wrong token."""
    if launch.trouble and not isinstance(launch.trouble, UnavailableError):
        raise launch.trouble
    return launch.trouble


class Batches:
    """Groups the workers that read one checkpoint at about the same time, so that each block is fetched once."""

    def __init__(self, services: Services) -> None:
        self._services = services
        self._forming: dict[tuple[HostLaunch, SaveId], list[Reader]] = {}
        self._grown = Pulse()
        self._background = Background()

    async def read(self, launch: HostLaunch, save: SaveId, reader: Reader) -> None:
        try:
            while not reader.is_finished:
                if (launch, save) not in self._forming:
                    self._background.spawn(self._deliver(launch, save))
                self._forming.setdefault((launch, save), []).append(reader)
                self._grown.fire()
                await reader.until_finished_or_due_again()
        finally:
            reader.finish()

    async def _deliver(self, launch: HostLaunch, save: SaveId) -> None:
        readers = self._forming[launch, save]
        await self._grown.until(lambda: len(readers) >= len(launch.present()), _BATCH_SECONDS)
        await Delivery(self._services, save, self._forming.pop((launch, save))).run()
