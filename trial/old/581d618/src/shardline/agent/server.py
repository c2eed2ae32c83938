"""The agent's process."""

import asyncio
import contextlib
import os
import socket
import time

from shardline.agent import calls
from shardline.agent.launch import HostLaunch, Worker
from shardline.agent.link import Call, Link
from shardline.agent.restore import Reader
from shardline.agent.services import Services
from shardline.agent.upload import Staging
from shardline.errors import AuthenticationError, ShardlineError, UnavailableError
from shardline.format.records import SaveId
from shardline.wire import agent_api as api
from shardline.wire.coordinator_api import LaunchId
from shardline.wire.local import LISTENER_VARIABLE, SharedMemory, agent_address, unix_socket
from shardline.wire.messages import Failure
from shardline.wire.server import accept_forever
from shardline.wire.tasks import Background


def claim_host(store: str, host: str, token: str) -> socket.socket:
    if inherited := os.environ.pop(LISTENER_VARIABLE, None):
        listener = socket.socket(fileno=int(inherited))
    else:
        listener = unix_socket()
        try:
            listener.bind(agent_address(store, host, token))
        except OSError as error:
            raise UnavailableError(f"Host {host!r} has an agent for this store already.") from error
    listener.listen(4096)  # even if inherited: this is what makes the kernel name us as the other end
    return listener


class Agent:
    def __init__(self, store: str, token: str) -> None:
        self._services = Services(store, token)
        self._batches = calls.Batches(self._services)
        self._launches: dict[LaunchId, HostLaunch] = {}
        self._background = Background()
        self._last_busy = time.monotonic()

    async def run(self, listener: socket.socket, idle_seconds: float) -> None:
        self._background.spawn(accept_forever(listener, self._serve))
        while self._launches or time.monotonic() - self._last_busy < idle_seconds:
            await asyncio.sleep(1)
        await self._background.close()

    async def _serve(self, sock: socket.socket) -> None:
        with contextlib.suppress(AuthenticationError), contextlib.closing(Link(sock)) as link:
            messages = link.messages()
            hello, _ = await anext(messages, (None, None))
            if isinstance(hello, api.Hello):
                launch = self._launch(hello.launch)
                conversation = Conversation(self._services, self._batches, launch, launch.add(hello.member, link))
                with contextlib.closing(conversation):
                    async for message, memory in messages:
                        conversation.hear(message, memory)

    def _launch(self, name: LaunchId) -> HostLaunch:
        async def run(launch: HostLaunch) -> None:
            try:
                await launch.run()
            finally:
                del self._launches[name]
                self._last_busy = time.monotonic()
                await launch.close()

        if name not in self._launches:
            self._launches[name] = HostLaunch(name, self._services)
            self._background.spawn(run(self._launches[name]))
        return self._launches[name]


class Conversation:
    """With one worker, which has at most one question open."""

    def __init__(self, services: Services, batches: calls.Batches, launch: HostLaunch, worker: Worker) -> None:
        self._services = services
        self._batches = batches
        self._launch = launch
        self._worker = worker
        self._arena: SharedMemory | None = None
        self._reader: Reader | None = None
        self._answering: asyncio.Task[None] | None = None
        self._background = Background()

    def hear(self, message: api.FromWorker, memory: SharedMemory | None) -> None:
        launch, worker = self._launch, self._worker
        match message:
            case api.Staged() if memory:
                if self._arena is None or self._arena.inode != memory.inode:  # a new mapping faults every page again
                    self._arena = memory.mapped()
                launch.stage(worker, Staging(worker.link, message, self._arena))
            case api.Refused(verdict):
                launch.refuse(verdict)
            case api.Copied(number) if self._reader and self._reader.call.number == number:
                self._reader.copied()
            case api.RestoreDone(count):
                self._stop_answering()
                worker.member.restores_done = count
                launch.tell(urgently=all(each.member.restores_done >= count for each in launch.present()))
            case api.Ask():
                self._stop_answering()
                self._answering = self._background.spawn(self._answer(message, Call(worker.link, message.call)))

    def close(self) -> None:
        self._stop_answering()
        self._launch.remove(self._worker)

    async def _answer(self, ask: api.Ask, call: Call) -> None:
        launch = self._launch
        try:
            match ask:
                case api.Join():
                    await calls.join(launch, self._worker, call, ask.timeout)
                case api.Resolve():
                    await calls.resolve(launch, self._worker, call, ask)
                case api.Read():
                    self._reader = Reader(call, ask.layout)
                    await self._batches.read(launch, SaveId(launch.id.run, ask.serial), self._reader)
                case api.AskSteps():
                    await calls.list_steps(self._services, launch.id.run, call)
        except ShardlineError as error:
            call.answer(Failure.of(error))

    def _stop_answering(self) -> None:
        if self._answering:
            self._answering.cancel()
