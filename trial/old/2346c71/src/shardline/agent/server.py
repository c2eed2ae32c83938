"""The agent's process."""

import asyncio
import contextlib
import errno
import logging
import os
import socket
from collections import deque
from collections.abc import Callable, Iterator

from shardline.agent import calls, handover
from shardline.agent.context import AgentContext
from shardline.agent.launch import HostLaunch, Worker
from shardline.agent.restore.host_restore import Reader
from shardline.agent.save import freeing
from shardline.agent.save.state import Staging
from shardline.agent.worker_channel import Call, Messages, WorkerChannel
from shardline.errors import AuthenticationError, NotFoundError, UnavailableError
from shardline.format.records import SaveId
from shardline.limits import ARENAS, KIB, RETRY_SECONDS
from shardline.protocol import agent_api as api
from shardline.protocol.coordinator_api import LaunchId, RestoreId
from shardline.protocol.messages import Done, Failure, Message, as_shardline_error
from shardline.protocol.peer_api import BeginMirror, GetBlocks, IsWarm, PutMirror, Warm
from shardline.rpc import host_proof
from shardline.rpc.auth.names import AgentKey
from shardline.rpc.config import named
from shardline.rpc.connection import Connection
from shardline.rpc.host_address import service_address
from shardline.rpc.host_channel import LISTENER_VARIABLE, Arena, SharedMemory, agent_address, unix_socket
from shardline.rpc.metrics import Metric
from shardline.rpc.server import accept_forever, admit, serve
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier, TaskScope

log = logging.getLogger(__name__)

Request = GetBlocks | IsWarm | BeginMirror | PutMirror

_SAME_BYTES = 128 * KIB
"""Arenas whose sizes differ by less are for one state, whose plain values have changed."""
_LISTEN_AGAIN_SECONDS = 1.0
_STOP_SECONDS = 600.0
"""How long an agent that is told to stop waits at most for its saves and snapshots to commit."""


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
    listener.listen(4096)  # also for an inherited socket, so that the kernel reports this process as its peer
    return listener


class Agent:
    def __init__(self, store: str, token: str, peer_listener: socket.socket | None, is_warm: bool, host: str) -> None:
        self._store, self._token = store, token
        self._is_service = self._is_relieved = False
        self._peer_listener = peer_listener
        self._key = AgentKey()
        self._context = AgentContext(store, token, self._address_of(peer_listener), is_warm, host)
        self._batches = calls.Batches(self._context)
        self._launches: dict[LaunchId, HostLaunch] = {}
        self._background = TaskScope()
        self._last_busy = clock.now()
        self._stop_by: float | None = None
        self._stopping = Notifier()
        self._context.others_hold_memory = lambda own: any(
            not all(part.is_parked for part in launch.saves.parts())
            or (launch.saves.mirrors.size and not launch.present())
            for name, launch in self._launches.items()
            if name != own
        )
        self._context.free_stranded_snapshots = self._free_stranded_snapshots
        self._context.another_run_saves = lambda run: any(
            not worker.member.read_only
            for name, launch in self._launches.items()
            if name.run != run
            for worker in launch.present()
        )

    def stop(self) -> None:
        """Have `run` return once nothing would be lost. The newest snapshot is committed first."""
        log.info("Stopping, as soon as the saves and snapshots of this host are committed")
        self._stop_by = self._stop_by or clock.now() + _STOP_SECONDS
        self._drain_if_leaving()
        self._stopping.fire()

    async def run(self, listener: socket.socket | None, idle_seconds: float, stays: bool) -> None:
        """With no `listener`, workers come only through `attend`, as the simulator's do."""
        self._is_service = stays
        if listener:
            self._background.keep_running(lambda: accept_forever(listener, self._serve))
            self._background.keep_running(self._take_host if stays else self._yield_to_service)
        if peer_listener := self._peer_listener:
            self._background.keep_running(lambda: self._serve_peers(peer_listener))
        while stays or self._launches or (clock.now() - self._last_busy < idle_seconds and not self._is_relieved):
            if await self._news_for_a_stop().until(self._may_stop, 1):
                break
            try:
                self._context.peer_server.forget_idle()
                self._context.client.close_unused()
                self._context.warm_cache.forget_spent(idle_seconds)
            except Exception as error:  # this process may hold the only copy of a snapshot
                log.warning("The agent could not tidy up, and will try again: %r", error)
        await self._background.close()

    def listen_later(self, listen: Callable[[], socket.socket]) -> None:
        """Keep trying to listen for peers. While one host does not, no snapshot of its jobs is held on any host."""

        async def run() -> None:
            while not self._peer_listener:
                await asyncio.sleep(_LISTEN_AGAIN_SECONDS)
                with contextlib.suppress(UnavailableError, OSError):
                    self._peer_listener = await asyncio.to_thread(listen)
            self._context.set_peer_address(self._address_of(self._peer_listener))
            log.info("Listening for the other hosts now, as %s", self._context.peer_address)
            for launch in self._launches.values():
                launch.report_status(urgently=True)
            await self._serve_peers(self._peer_listener)

        self._background.keep_running(run)

    def metrics(self) -> Iterator[Metric]:
        traffic, workers = self._context.traffic, sum(len(launch.present()) for launch in self._launches.values())
        yield Metric("agent_workers", "Connected to this agent.", workers)
        yield Metric("agent_fetched_bytes_total", "For restores, from nodes and peers.", traffic.bytes_in)
        yield Metric("agent_shared_bytes_total", "For restores, to peers.", traffic.bytes_out)
        yield Metric("agent_warm_bytes_total", "Read from a save kept in memory.", traffic.bytes_warm, "run")

    def _free_stranded_snapshots(self) -> None:
        for launch in self._launches.values():
            launch.give_way()

    def _news_for_a_stop(self) -> Notifier:
        """A job that saves without a pause leaves only the moment after each outcome in which to stop."""
        busy = (each.changed for each in self._launches.values() if self._stop_by and each.saves.may_yet_commit())
        return next(busy, self._stopping)

    def _may_stop(self) -> bool:
        if self._stop_by is None:
            return False
        return clock.now() > self._stop_by or not any(each.saves.may_yet_commit() for each in self._launches.values())

    def _drain_if_leaving(self) -> None:
        for launch in self._launches.values():
            launch.set_draining(self._is_relieved or self._stop_by is not None)

    async def _take_host(self) -> None:
        """A service agent listens at its own address from the start.

        This also takes the usual one, once that is free.
        """
        while True:
            with contextlib.suppress(UnavailableError, OSError):
                await accept_forever(claim_host(self._store, self._context.host, self._token), self._serve)
            await asyncio.sleep(RETRY_SECONDS)

    async def _yield_to_service(self) -> None:
        """Hand the workers to a service agent that answers, since a scheduler kills this agent with its job."""
        address = service_address(self._store, self._context.host, self._token)

        async def move(launch: HostLaunch) -> None:
            async with handover.connections(address, self._token, len(launch.present())) as channels:
                if not channels:
                    await asyncio.sleep(1)
                elif await launch.changed.until(launch.is_at_rest, 1) and 0 < len(launch.present()) <= len(channels):
                    handover.hand_over(launch, channels)
                    log.info("Handed the workers of run %r over to the host's service agent", launch.id.run)

        while True:
            async with handover.connections(address, self._token, 1) as channels:
                self._is_relieved = bool(channels)
            self._drain_if_leaving()  # the workers' sockets would not carry the snapshots in this agent's memory
            if self._is_relieved and (launches := [each for each in self._launches.values() if each.present()]):
                await asyncio.gather(*map(move, launches))
            else:
                await asyncio.sleep(1)

    def _address_of(self, peer_listener: socket.socket | None) -> str:
        return named(self._key.name, "{}:{}".format(*peer_listener.getsockname())) if peer_listener else ""

    async def _serve_peers(self, listener: socket.socket) -> None:
        key = self._key
        await serve(listener, self._token, Request, self._serve_peer, Request, role="agent", name=key.name, key=key)

    async def _serve_peer(self, request: Request, connection: Connection) -> Message | None:
        if isinstance(request, IsWarm):
            return Warm(self._context.warm_cache.has(request.save))
        if isinstance(request, GetBlocks):
            await self._context.peer_server.serve(request, connection)
            return None
        if (launch := self._launches.get(request.launch)) is None:
            raise NotFoundError("The partner has no workers of this launch.")
        mirrors = launch.saves.mirrors
        if isinstance(request, BeginMirror):
            await mirrors.make_room(request, connection)
        if await (mirrors.begin(request) if isinstance(request, BeginMirror) else mirrors.put(request, connection)):
            launch.report_status(urgently=True)
        return Done()

    async def _serve(self, sock: socket.socket) -> None:
        with contextlib.suppress(AuthenticationError), contextlib.closing(WorkerChannel(sock)) as channel:
            if await host_proof.is_caller_known(sock, self._token):  # the channel has checked the user
                admit()
                await self.attend(channel)

    async def attend(self, channel: WorkerChannel) -> None:
        """Serve one worker until it has gone."""
        messages = channel.messages()
        hello, attached = await anext(messages, None) or (None, None)
        if isinstance(hello, api.GetTraffic):
            channel.send(self._context.traffic)
        elif isinstance(hello, api.Hello):
            await self._converse(channel, hello, messages)
        elif isinstance(hello, api.Adopt) and attached:
            for outcome in hello.refusals:
                self._launch(hello.hello.launch).saves.refuse(outcome)
            channel.close()  # the other agent has hung up, and a closed socket would keep waking the loop
            with socket.socket(fileno=attached.detach()) as sock, contextlib.closing(WorkerChannel(sock)) as adopted:
                await self._converse(adopted, hello.hello, adopted.messages())

    async def _converse(self, channel: WorkerChannel, hello: api.Hello, messages: Messages) -> None:
        channel.send(api.Greeting(self._is_service))
        launch = self._launch(hello.launch)
        worker = launch.add(hello.member, channel)
        worker.clock_offset = hello.clock_offset
        conversation = Conversation(self._context, self._batches, launch, worker)
        with contextlib.closing(conversation):
            async for message, memory in messages:
                conversation.hear(message, memory)

    def _launch(self, name: LaunchId) -> HostLaunch:
        async def run(launch: HostLaunch) -> None:
            try:
                await launch.run()
            finally:
                del self._launches[name]
                self._context.warm_cache.mark_launch_ended(name)
                self._last_busy = clock.now()
                await launch.close()

        if name not in self._launches:
            self._launches[name] = HostLaunch(name, self._context)
            self._background.spawn(run(self._launches[name]))
            self._drain_if_leaving()
        return self._launches[name]


class Conversation:
    """The agent's exchange of messages with one worker, which has at most one question open."""

    def __init__(self, context: AgentContext, batches: calls.Batches, launch: HostLaunch, worker: Worker) -> None:
        self._context = context
        self._batches = batches
        self._launch = launch
        self._worker = worker
        self._arenas: deque[Arena] = deque(maxlen=ARENAS)
        """The arenas that the worker used last. They stay mapped, since a new mapping would fault every page again."""
        self._reader: Reader | None = None
        self._answering: asyncio.Task[None] | None = None

    def hear(self, message: api.FromWorker, memory: SharedMemory | None) -> None:
        launch, worker = self._launch, self._worker
        match message:
            case api.Staged():
                if shift := self._context.clock_offset - worker.clock_offset:
                    message.deadline += shift
                    message.copied = message.copied and (message.copied[0] + shift, message.copied[1] + shift)
                try:
                    arena, trouble = self._map(memory), None
                except Exception as error:
                    arena, trouble = None, error
                launch.stage(worker, Staging(worker.channel, message, arena), trouble)
            case api.RestoredSince(attempt, other_restores):
                launch.saves.note_restored_since(worker.member.rank, attempt, other_restores)
            case api.Refused(last, earlier):
                for outcome in (*earlier, last):
                    launch.saves.refuse(outcome)
            case api.Closing():
                worker.member.is_closing = True
                launch.report_status(urgently=True)
            case api.HangingUp():
                worker.channel.has_failed = True
            case api.Closed():
                worker.member.has_closed = True
            case api.Copied(number) if self._reader and self._reader.call.number == number:
                self._reader.copied()
            case api.RestoreDone(count, rolled_back):
                self._stop_answering()
                worker.member.restores_done, worker.member.rolled_back = count, rolled_back
                worker.member.is_returning = False
                launch.report_status(urgently=all(each.member.restores_done >= count for each in launch.present()))
            case api.Ask():
                self._stop_answering()
                self._answering = worker.calls.spawn(self._answer(message, Call(worker.channel, message.call)))

    def close(self) -> None:
        self._stop_answering()
        if self._worker.channel.is_open:  # otherwise the service agent has taken the worker over
            self._launch.remove(self._worker)

    async def _answer(self, ask: api.Ask, call: Call) -> None:
        launch = self._launch
        try:
            match ask:
                case api.Join():
                    await calls.join(launch, self._worker, call, ask.timeout)
                case api.Resolve():
                    self._worker.member.restores_begun = ask.number + 1
                    # Even if the pin is known already, or the leader would take a slow restore for a missing one.
                    launch.report_status(urgently=False)
                    await calls.resolve(launch, self._worker, call, ask)
                case api.Read():
                    member, self._worker.last_read = self._worker.member, ask.number
                    restore = RestoreId(launch.id, ask.number, member.world_size)
                    self._reader = Reader(call, member.rank, ask.layout, ask.timeout, ask.copied)
                    await self._batches.read(launch, restore, SaveId(launch.id.run, ask.serial), self._reader)
                case api.MayReturn():
                    await calls.may_return(launch, self._worker, call)
                case api.AskSteps():
                    await calls.list_steps(self._context, launch.id.run, call)
                case api.AskContents():
                    await calls.list_contents(self._context, launch, ask.serial, call)
                case api.EvictWarmCache():
                    self._context.free_spare_memory()
                    await freeing.until_freed()
                    call.answer(Done())
        except Exception as error:
            call.answer(Failure.of(as_shardline_error(error, "agent")))

    def _map(self, memory: SharedMemory | None) -> Arena:
        if memory is None:  # the kernel drops a descriptor for which the receiver has no room
            raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))
        if arena := next((each for each in self._arenas if each.inode == memory.inode), None):
            self._arenas.remove(arena)
            os.close(memory.detach())  # or it could outlast the arena, and the pages would be freed on the loop
        elif self._arenas:  # a worker replaces an arena when the state outgrows it, and that memory must go
            size = os.fstat(memory.fd).st_size
            self._arenas = deque((each for each in self._arenas if len(each.view) >= size - _SAME_BYTES), ARENAS)
        self._arenas.append(arena := arena or freeing.take_over(memory))
        return arena

    def _stop_answering(self) -> None:
        if self._answering:
            self._answering.cancel()
