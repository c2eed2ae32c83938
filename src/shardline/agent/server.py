"""The agent's process."""

import asyncio
import contextlib
import errno
import logging
import os
import socket
from collections.abc import Iterator

from shardline import runtime
from shardline.agent import calls, handover
from shardline.agent.launch import HostLaunch, Worker
from shardline.agent.link import Call, Link, Messages
from shardline.agent.restore import Reader
from shardline.agent.save.upload import Staging
from shardline.agent.services import Services
from shardline.errors import AuthenticationError, UnavailableError
from shardline.format.records import SaveId, Verdict
from shardline.limits import RETRY_SECONDS
from shardline.wire import agent_api as api
from shardline.wire.connection import Connection
from shardline.wire.coordinator_api import LaunchId, RestoreId
from shardline.wire.local import LISTENER_VARIABLE, Arena, SharedMemory, agent_address, unix_socket
from shardline.wire.messages import Done, Failure, Message, as_shardline_error
from shardline.wire.metrics import Metric
from shardline.wire.peer_api import GetBlocks, IsKept, Kept
from shardline.wire.server import accept_forever, admit, serve
from shardline.wire.service import service_address
from shardline.wire.tasks import Background

log = logging.getLogger(__name__)

Request = GetBlocks | IsKept


def claim_host(store: str, host: str, token: str, is_service: bool = False) -> socket.socket:
    if inherited := os.environ.pop(LISTENER_VARIABLE, None):
        listener = socket.socket(fileno=int(inherited))
    else:
        listener = unix_socket()
        try:
            listener.bind((service_address if is_service else agent_address)(store, host, token))
        except OSError as error:
            listener.close()
            kind = "a service agent" if is_service else "an agent"
            raise UnavailableError(f"Host {host!r} has {kind} for this store already.") from error
    listener.listen(4096)  # even if inherited: this is what makes the kernel name us as the other end
    return listener


class Agent:
    def __init__(self, store: str, token: str, peer_listener: socket.socket | None, is_warm: bool, host: str) -> None:
        self._store, self._token = store, token
        self._is_service = self._is_relieved = False
        self._peer_listener = peer_listener
        peer_address = "{}:{}".format(*peer_listener.getsockname()) if peer_listener else ""
        self._services = Services(store, token, peer_address, is_warm, host)
        self._batches = calls.Batches(self._services)
        self._launches: dict[LaunchId, HostLaunch] = {}
        self._background = Background()
        self._last_busy = runtime.now()

    async def run(self, listener: socket.socket | None, idle_seconds: float, stays: bool) -> None:
        """With no `listener`, workers come only through `attend`, as the simulator's do."""
        self._is_service = stays
        if listener:
            self._background.spawn(accept_forever(listener, self._serve))
            self._background.spawn(self._take_host() if stays else self._yield_to_service())
        if self._peer_listener:
            self._background.spawn(serve(self._peer_listener, self._token, Request, self._serve_peer, for_jobs=Request))
        while stays or self._launches or (runtime.now() - self._last_busy < idle_seconds and not self._is_relieved):
            await asyncio.sleep(1)
            self._services.home.forget_idle()
            self._services.keeper.forget_spent(idle_seconds)
            self._services.client.close_unused()
        await self._background.close()

    def metrics(self) -> Iterator[Metric]:
        traffic, workers = self._services.traffic, sum(len(launch.present()) for launch in self._launches.values())
        yield Metric("agent_workers", "Connected to this agent.", workers)
        yield Metric("agent_fetched_bytes_total", "For restores, from nodes and peers.", traffic.bytes_in)
        yield Metric("agent_shared_bytes_total", "For restores, to peers.", traffic.bytes_out)
        yield Metric("agent_warm_bytes_total", "Read from a save kept in memory.", traffic.bytes_warm, "run")

    async def _take_host(self) -> None:
        """A service listens at its own address from the start, and at the workers' usual one once that is free."""
        while True:
            with contextlib.suppress(UnavailableError):
                await accept_forever(claim_host(self._store, self._services.host, self._token), self._serve)
            await asyncio.sleep(RETRY_SECONDS)

    async def _yield_to_service(self) -> None:
        """A scheduler kills this agent with the job that started it, so the service's must do the uploading."""
        address = service_address(self._store, self._services.host, self._token)

        async def move(launch: HostLaunch) -> None:
            if await launch.changed.until(launch.is_at_rest, 1) and launch.present():
                handover.hand_over(launch, address)
                log.info("Handed the workers of run %r over to the host's service agent", launch.id.run)

        while True:
            self._is_relieved = await handover.is_answering(address)
            if self._is_relieved and (launches := [each for each in self._launches.values() if each.present()]):
                await asyncio.gather(*map(move, launches))
            else:
                await asyncio.sleep(1)

    async def _serve_peer(self, request: Request, connection: Connection) -> Message | None:
        if isinstance(request, IsKept):
            return Kept(self._services.keeper.has(request.save))
        await self._services.home.serve(request, connection)
        return None

    async def _serve(self, sock: socket.socket) -> None:
        with contextlib.suppress(AuthenticationError), contextlib.closing(Link(sock)) as link:
            admit()  # the link has checked that this is our own user
            await self.attend(link)

    async def attend(self, link: Link) -> None:
        """Serve one worker until it has gone."""
        messages = link.messages()
        hello, attached = await anext(messages, None) or (None, None)
        if isinstance(hello, api.GetTraffic):
            link.send(self._services.traffic)
        elif isinstance(hello, api.Hello):
            await self._converse(link, hello, messages)
        elif isinstance(hello, api.Adopt) and attached:
            for verdict in hello.refusals:
                self._launch(hello.hello.launch).refuse(verdict)
            link.close()  # the other agent has hung up, and a socket at its end is always readable
            with socket.socket(fileno=attached.detach()) as sock, contextlib.closing(Link(sock)) as adopted:
                await self._converse(adopted, hello.hello, adopted.messages())

    async def _converse(self, link: Link, hello: api.Hello, messages: Messages) -> None:
        link.send(api.Greeting(self._is_service))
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
                self._services.keeper.orphan(name)
                self._last_busy = runtime.now()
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
        self._arena: Arena | None = None
        self._reader: Reader | None = None
        self._answering: asyncio.Task[None] | None = None

    def hear(self, message: api.FromWorker, memory: SharedMemory | None) -> None:
        launch, worker = self._launch, self._worker
        match message:
            case api.Staged():
                try:
                    arena = self._map(memory)
                except Exception as error:
                    worker.calls.spawn(self._turn_down(message, error))
                else:
                    launch.stage(worker, Staging(worker.link, message, arena))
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
                self._answering = worker.calls.spawn(self._answer(message, Call(worker.link, message.call)))

    def close(self) -> None:
        self._stop_answering()
        if self._worker.link.is_open:  # otherwise the service agent has taken the worker over
            self._launch.remove(self._worker)

    async def _answer(self, ask: api.Ask, call: Call) -> None:
        launch = self._launch
        try:
            match ask:
                case api.Join():
                    await calls.join(launch, self._worker, call, ask.timeout)
                case api.Resolve():
                    self._worker.member.restores_begun = ask.number + 1
                    await calls.resolve(launch, self._worker, call, ask)
                case api.Read():
                    member, self._worker.last_read = self._worker.member, ask.number
                    restore = RestoreId(launch.id, ask.number, member.world_size)
                    self._reader = Reader(call, member.rank, ask.layout, ask.timeout)
                    await self._batches.read(launch, restore, SaveId(launch.id.run, ask.serial), self._reader)
                case api.AskSteps():
                    await calls.list_steps(self._services, launch.id.run, call)
                case api.AskContents():
                    await calls.list_contents(self._services, SaveId(launch.id.run, ask.serial), ask.prefix, call)
                case api.LetGo():
                    self._services.keeper.forget_orphans()
                    call.answer(Done())
        except Exception as error:
            call.answer(Failure.of(as_shardline_error(error, "agent")))

    def _map(self, memory: SharedMemory | None) -> Arena:
        if memory is None:  # the kernel drops a descriptor for which the receiver has no room
            raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))
        if self._arena is None or self._arena.inode != memory.inode:  # a new mapping faults every page again
            self._arena = Arena.of(memory)
        return self._arena

    async def _turn_down(self, staged: api.Staged, error: Exception) -> None:
        """Fail a save whose arena this agent cannot read."""
        launch, link = self._launch, self._worker.link
        reason = f"The copy of rank {self._worker.member.rank} cannot be read. {as_shardline_error(error, 'agent')}"
        verdict = Verdict(staged.attempt, "failed", reason)
        launch.refuse(verdict)

        def decided() -> Verdict | None:
            view = launch.view
            known = (each for each in view.verdicts if each.attempt == staged.attempt) if view else iter(())
            return next(known, verdict if view and view.fenced else None)

        if staged.repeated:  # an earlier agent may have reported it, so only the coordinator can know
            await launch.changed.until(lambda: decided() or not link.is_open, None)
        link.send(api.Decided(decided() or verdict))

    def _stop_answering(self) -> None:
        if self._answering:
            self._answering.cancel()
