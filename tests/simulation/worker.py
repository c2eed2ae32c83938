"""A rank on virtual time: the real `WorkerProtocol`, `Stager` and `RestoreTarget`, without the threads around them."""

import asyncio
import contextlib
import math
import os
from collections.abc import AsyncIterator, Callable
from functools import partial
from typing import Any, TypeVar

import msgspec

from shardline.agent.worker_channel import WorkerChannel
from shardline.errors import NotFoundError, ShardlineError, UnavailableError
from shardline.format.following import Cursor
from shardline.format.records import Attempt, Pin, SaveOutcome, Want
from shardline.format.tables import pack_layout
from shardline.protocol import agent_api as api
from shardline.protocol.coordinator_api import LaunchId, LaunchMember
from shardline.protocol.messages import Done, Failure, Message
from shardline.rpc.host_channel import SharedMemory
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier
from shardline.worker.link.protocol import WorkerProtocol
from shardline.worker.restore.blocks import RestoreTarget
from shardline.worker.save.continuity import ProcessMemory
from shardline.worker.save.outcome import Save
from shardline.worker.save.staging import Stager
from shardline.worker.state import State
from simulation.cluster import Cluster
from simulation.loop import Process

C = TypeVar("C")

_Packets = asyncio.Queue[tuple[bytes, SharedMemory | None] | None]
"""One direction of the socket between a worker and its agent. None is its end."""

_FROM_WORKER: msgspec.msgpack.Decoder[api.FromWorker] = msgspec.msgpack.Decoder(api.FromWorker)
_FROM_AGENT: msgspec.msgpack.Decoder[api.FromAgent] = msgspec.msgpack.Decoder(api.FromAgent)


def _put(packets: _Packets, message: Message, memory: SharedMemory | None) -> None:
    packets.put_nowait((msgspec.msgpack.encode(message), SharedMemory(os.dup(memory.fd)) if memory else None))


class _AgentEnd(WorkerChannel):
    is_backed_up = False
    has_worker = True

    def __init__(self) -> None:
        self.last_heard, self.is_open = clock.now(), True
        self.to_agent: _Packets = asyncio.Queue()
        self.to_worker: _Packets = asyncio.Queue()

    async def messages(self) -> AsyncIterator[tuple[api.FromWorker, SharedMemory | None]]:
        while packet := await self.to_agent.get():
            self.last_heard = clock.now()
            yield _FROM_WORKER.decode(packet[0]), packet[1]

    def send(self, message: Message, memory: SharedMemory | None = None) -> None:
        if self.is_open and self.has_worker:
            _put(self.to_worker, message, memory)

    def close(self) -> None:
        self.is_open = False
        self.to_worker.put_nowait(None)


class _Arenas:
    """Says which arenas are ready as a real rank's would, but with no thread that prepares them."""

    def __init__(self, stager: Stager) -> None:
        self._ready, self.taken = {0}, stager.taken

    def is_ready(self, slot: int) -> bool:
        return slot in self._ready

    def reserve(self, slot: int) -> None:
        self._ready.add(slot)

    def free(self, slot: int) -> None:
        self._ready.discard(slot)

    def allow(self, allowance: api.Allowance) -> None:
        pass

    def suits(self, slot: int, is_snapshot: bool) -> bool:
        return True

    def is_misplaced(self, slot: int) -> bool:
        return False


class Worker:
    """Has the calls of a `Checkpointer`. Make and use it inside its process."""

    def __init__(
        self,
        cluster: Cluster,
        process: Process,
        launch: LaunchId,
        member: LaunchMember,
        timeout: float,
        memory: ProcessMemory | None = None,
    ) -> None:
        no_thread: Any = None
        self._stager = Stager(member.rank, member.world_size, no_thread)
        self.protocol = WorkerProtocol(launch, member, self._send, _Arenas(self._stager), memory)
        self.on_news: Callable[[], None] = lambda: None
        self.on_hanging_up: Callable[[], None] = lambda: None
        self._cluster, self._process, self._timeout = cluster, process, timeout
        self._link: _AgentEnd | None = None
        self._answers: asyncio.Queue[tuple[api.Answer, SharedMemory | None, _AgentEnd]] = asyncio.Queue()
        self._calls = 0
        self.away_seconds = 0.0
        self.unreleased: dict[Attempt, int] = {}
        """The slots that the rank has handed to an agent and not got back, going by the messages alone."""
        self._question: api.Ask | None = None
        self._news = Notifier()
        process.on_death.append(self._die)
        for job in (self._listen(), self._beat()):
            process.spawn(job).add_done_callback(lambda task: task.result())

    async def join(self) -> None:
        self.protocol.admit(await self._ask(partial(api.Join, timeout=self._timeout), api.Admitted))

    async def save(
        self,
        save: Save,
        state: State,
        deadline_seconds: float,
        overruns: bool,
        is_snapshot: bool = False,
        generation: int = 0,
    ) -> Attempt:
        started = clock.now()
        if isinstance(flight := self.protocol.begin_save(save, is_snapshot, generation), SaveOutcome):
            return flight.attempt
        if flight.slot in self.unreleased.values():
            self._cluster.violate("safety", "arena taken", f"{flight.attempt} overwrites one of {self.unreleased}")
        copy = self._stager.plan(state, save.step, slot=flight.slot)
        samples = copy.make(math.inf)
        assert samples is not None
        await asyncio.sleep(self._cluster.random.expovariate(100))
        if overruns:
            self.protocol.give_up(SaveOutcome(flight.attempt, "failed", "The copy overran.", is_invalid=True))
        else:
            copied = started, clock.now()
            self.unreleased[flight.attempt] = flight.slot
            self.protocol.stage(flight, copy.layout, samples, copy.arena, started + deadline_seconds, copied)
        return flight.attempt

    async def wait(self, seconds: float | None) -> None:
        await self._news.until(lambda: not self.protocol.flights.undecided(), seconds)

    async def commit_last_snapshot(self, seconds: float) -> None:
        """Do what `close` does once no save is in flight."""
        if closing := self.protocol.begin_closing():
            await self._news.until(lambda: closing._is_over.is_set, seconds)
        if snapshot := self.protocol.borrowed_snapshot:
            with contextlib.suppress(ShardlineError, TimeoutError):
                await asyncio.wait_for(self._ask(partial(api.AwaitRestored, snapshot=snapshot), Done), seconds)

    async def restore(self, state: State, step: int | None, rewind: bool, want: Want = "early") -> int | None:
        number, member, restored = self.protocol.begin_restore(), self.protocol.member, None
        want = "commit" if want == "early" and (step is not None or rewind or member.read_only) else want
        try:
            resolve = partial(api.Resolve, number=number, step=step, rewind=rewind, want=want)
            member.note_pin(pin := (await self._ask(resolve, api.Resolved)).pin)
            while pin.source and (read := await self._read(state, pin)).round != pin.round:
                self._cluster.note(f"falls back from step {pin.source.step}")
                pin = read
            pin = read if pin.source else pin
            if pin.warning:
                self._cluster.note(pin.warning)
            if not pin.source and (step, pin.passed_step) != (None, None):
                raise NotFoundError(f"The run has no committed step {step}.")
            restored = pin
        finally:
            self.protocol.end_restore(restored)
        return pin.checkpoint.saved_step if pin.checkpoint else pin.held and pin.held.step

    async def follow(self, state: State, cursor: Cursor) -> Pin:
        """Make one of the restores of `follow`."""
        self.protocol.set_follows(True)
        resolve = partial(api.Resolve, number=self.protocol.begin_restore(), step=None, cursor=cursor)
        self.protocol.member.note_pin(pin := (await self._ask(resolve, api.Resolved)).pin)
        if pin.source:
            await self._read(state, pin)
        self.protocol.end_restore(pin)
        return pin

    async def change(self, make: Callable[[int], api.Ask]) -> None:
        await self._ask(make, Done)

    async def _read(self, state: State, pin: Pin) -> Pin:
        """Return the pin as it stands afterwards. The state is filled unless that is of a later round."""
        member, found = self.protocol.member, pin.source
        assert found
        filling = RestoreTarget(state, member.rank, member.world_size, found.world_size)
        layout, named = pack_layout(filling.layout), {"number": pin.number, "round": pin.round}
        read = partial(api.Read, serial=found.serial, layout=layout, timeout=self._timeout, **named)
        ending = await self._ask(partial(read, copied=filling.copied), api.BlocksCopied | api.Resolved, filling)
        if isinstance(ending, api.Resolved):
            return ending.pin
        filling.end(ending)
        filling.finish()
        return (await self._ask(partial(api.Settle, **named), api.Resolved)).pin if pin.is_tentative else pin

    async def _ask(self, make: Callable[[int], api.Ask], kind: type[C], filling: RestoreTarget | None = None) -> C:
        self._calls += 1
        self._question = question = make(self._calls)
        self._send(question, None)
        why: ShardlineError = UnavailableError("The store did not answer in time.")
        try:
            async with asyncio.timeout(self._timeout) as timeout:
                while True:
                    answer, memory, channel = await self._answers.get()
                    match answer.content:
                        case _ if answer.call != question.call:
                            continue
                        case Failure() as failure:
                            raise failure.error()
                        case api.Waiting(Failure() as failure):
                            why = failure.error()
                            continue
                        case api.RestorePlan() as plan if filling:
                            filling.begin(plan, memory)
                        case api.BlocksReady() as fill if filling:
                            runs = len(filling.copied)
                            filling.copy(fill, memory)
                            if channel is self._link:
                                is_declined = fill.loan is not None and len(filling.copied) == runs
                                self._send(api.Copied(question.call, is_declined), None)
                        case content if isinstance(content, kind):
                            return content
                    if not timeout.expired():
                        timeout.reschedule(self._cluster.loop.now + self._timeout)
        except TimeoutError:
            raise why from None
        finally:
            self._question = None

    def _die(self) -> None:
        """The kernel closes a dead worker's files, and those that were on their way to it."""
        self._stager.files.close()
        if link := self._link:
            link.to_agent.put_nowait(None)
            link.has_worker = False
            while not link.to_worker.empty():
                link.to_worker.get_nowait()

    def _send(self, message: Message, memory: SharedMemory | None) -> bool:
        if self._link:
            _put(self._link.to_agent, message, memory)
            if isinstance(message, api.Staged) and memory and (flight := self.protocol.flights.find(message.attempt)):
                self.unreleased[message.attempt] = flight.slot  # a new agent also gets what the last one had yielded
        return self._link is not None

    async def _listen(self) -> None:
        while True:
            self._link = channel = self._connect()
            self.protocol.repeat()
            if self._question:
                self._send(self._question, None)
            while packet := await channel.to_worker.get():
                if isinstance(message := _FROM_AGENT.decode(packet[0]), api.Answer):
                    self._answers.put_nowait((message, packet[1], channel))
                elif isinstance(message, api.SignOfLife | api.BlankFile):
                    self._stager.files.hear(message, packet[1])
                    del packet  # A killed worker's frame would keep the file open.
                elif not isinstance(message, api.Greeting | api.Proof):
                    if isinstance(message, api.Decided):
                        self.unreleased.pop(message.outcome.attempt, None)
                    elif isinstance(message, api.Yielded):
                        self.unreleased.pop(message.attempt, None)
                    self.protocol.hear(message, clock.calendar_time())
                    self.on_news()
                    self._news.fire()
            self._link = None
            # The ranks find a new agent one by one.
            await asyncio.sleep(self._cluster.random.uniform(0.01, 0.8) + self.away_seconds)

    def _connect(self) -> _AgentEnd:
        (process, agent), channel = self._cluster.agent(self._process.machine), _AgentEnd()

        async def attend() -> None:
            with contextlib.closing(channel):
                await agent.attend(channel)
            self.on_hanging_up()

        process.on_death.append(channel.close)
        process.spawn(attend()).add_done_callback(lambda task: task.result())
        return channel

    async def _beat(self) -> None:
        while True:
            await asyncio.sleep(1)
            self._send(api.Alive(self._stager.taken()), None)
