"""Hosts with the product's agent, many to a process. Their ranks speak the workers' protocol to it, in memory."""

import asyncio
import contextlib
import copy
import gc
import logging
import math
import multiprocessing
import os
import resource
import signal
import time
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from functools import cache, partial
from ipaddress import IPv4Address
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any
from unittest.mock import patch

from benchmarks.scale import no_bytes
from benchmarks.scale.models import Model
from shardline.agent.restore import host_restore
from shardline.agent.restore.sources import BlockFetcher
from shardline.agent.server import Agent
from shardline.agent.worker_channel import WorkerChannel
from shardline.coordinator.run.coordinator import RunCoordinator
from shardline.daemon.serving import run_server
from shardline.format.records import SaveOutcome, Want
from shardline.hosting.offices import Offices
from shardline.objects.address import has_servers
from shardline.objects.opening import open_objects
from shardline.protocol import agent_api as api
from shardline.protocol.coordinator_api import LaunchId, LaunchMember, RestoreId
from shardline.protocol.messages import Failure, Message
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.config import token_from_environment
from shardline.rpc.host_channel import Arena, SharedMemory
from shardline.rpc.server import listen
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier, TaskScope
from shardline.worker.link.protocol import WorkerProtocol
from shardline.worker.save.outcome import Save

PATIENCE = 3600.0
_DIE = signal.SIGUSR1
_STATE_BYTES_MAX, _ARENA_BYTES_MIN = 1 << 46, 1 << 32
_objects = cache(open_objects)
"""The hosts of a process share their connections to a bucket."""


@dataclass(frozen=True)
class Site:
    store: str
    port: int
    """Each host listens at it, on an address of its own. With a port for each, none would be left for connections."""
    nodes: list[Path]
    logs: Path
    model: Model
    ranks_per_host: int
    hosts_per_rack: int


class _Channel(WorkerChannel):
    is_backed_up = False

    def __init__(self, hear: Callable[[Any], None]) -> None:
        self.is_open, self._hear = True, hear
        self.to_agent: asyncio.Queue[Any] = asyncio.Queue()

    def __getattr__(self, name: str) -> float:
        """In place of the workers' heartbeats."""
        if name != "last_heard":
            raise AttributeError(name)
        return clock.now()

    async def messages(self) -> AsyncIterator[Any]:
        while received := await self.to_agent.get():
            yield received[0], received[1] and SharedMemory(os.dup(received[1].fd))

    def send(self, message: Message, memory: SharedMemory | None = None) -> None:
        if self.is_open:
            asyncio.get_running_loop().call_soon(self._hear, message)

    def close(self) -> None:
        self.is_open = False


class _Rank:
    def __init__(self, launch: LaunchId, member: LaunchMember, model: Model, arena: Arena) -> None:
        self._protocol = WorkerProtocol(launch, member, self._send, self)
        self._state, self._arena = model.state_of(member.rank, member.world_size), arena
        self._news, self._calls = Notifier(), 0
        self._answer: Any = None

    def is_ready(self, slot: int) -> bool:
        return True

    def suits(self, slot: int, is_snapshot: bool) -> bool:
        return True

    def is_misplaced(self, slot: int) -> bool:
        return False

    def taken(self) -> int:
        return 0

    def allow(self, allowance: object) -> None:
        pass

    def reserve(self, slot: int) -> None:
        pass

    def free(self, slot: int) -> None:
        pass

    def connect(self) -> _Channel:
        self.channel = _Channel(self._hear)
        self._protocol.repeat()
        return self.channel

    async def join(self) -> None:
        self._protocol.admit(await self._ask(partial(api.Join, timeout=PATIENCE)))

    def stage(self, step: int, is_snapshot: bool) -> Save:
        if not isinstance(flight := self._protocol.begin_save(save := Save(step), is_snapshot), SaveOutcome):
            now, state = clock.now(), self._state
            self._protocol.stage(flight, state.layout, state.samples(step), self._arena, now + PATIENCE, (now, now))
        return save

    async def outcome_of(self, save: Save) -> str:
        await self._news.until(lambda: save._outcome, None)
        outcome = save.wait(0)
        return f"{outcome.status} {outcome.reason or ''}".strip()

    async def restore(self, want: Want) -> int:
        number = self._protocol.begin_restore()
        pin = (await self._ask(partial(api.Resolve, number=number, step=None, want=want))).pin
        read = partial(api.Read, number=number, serial=pin.source.serial, layout=self._state.layout, round=pin.round)
        assert isinstance(await self._ask(partial(read, timeout=PATIENCE)), api.BlocksCopied)
        if pin.is_tentative:
            pin = (await self._ask(partial(api.Settle, number=number, round=pin.round))).pin
        self._protocol.end_restore(pin)
        return int(pin.source.step)

    async def close(self) -> None:
        if closing := self._protocol.begin_closing():
            assert (outcome := await self.outcome_of(closing)) == "committed", outcome
        self._protocol.close()

    async def _ask(self, make: Callable[[int], api.Ask]) -> Any:
        self._calls, self._answer = self._calls + 1, None
        self._send(make(self._calls), None)
        await self._news.until(lambda: self._answer, None)
        if isinstance(self._answer, Failure):
            raise self._answer.error()
        return self._answer

    def _send(self, message: Message, memory: SharedMemory | None) -> bool:
        self.channel.to_agent.put_nowait(
            (copy.deepcopy(message) if isinstance(message, api.Hello) else message, memory)
        )
        return True

    def _hear(self, message: api.FromAgent) -> None:
        if isinstance(message, api.News):
            self._protocol.hear(message, time.time())
        elif isinstance(message, api.Answer) and not isinstance(message.content, api.Waiting | api.RestorePlan):
            self._answer = message.content
        else:
            return
        self._news.fire()


class Host:
    """Its public methods are the orders that `Crowd.order` takes."""

    def __init__(self, site: Site, number: int, arena: Arena, turn: asyncio.Lock) -> None:
        self._site, self.number, self._arena, self._turn = site, number, arena, turn
        self._name = f"host-{number}"
        self._ranks: list[_Rank] = []
        self._tasks, self._is_doomed = TaskScope(), False
        self._offices: Offices | None = None

    async def prepare(self, launch: LaunchId, world_size: int) -> None:
        site, first = self._site, self.number * self._site.ranks_per_host
        member = partial(LaunchMember, world_size=world_size, read_only=False, commit_every=1e9, save_deadline=PATIENCE)
        ranks = range(first, min(first + site.ranks_per_host, world_size))
        async with self._in_turn():
            self._ranks = [_Rank(launch, member(clock.new_id(), each), site.model, self._arena) for each in ranks]

    async def join(self) -> None:
        async with self._in_turn():
            self._connect()
        await asyncio.gather(*(rank.join() for rank in self._ranks))

    async def save(self, step: int, is_snapshot: bool) -> tuple[str, float, float, float]:
        """Return the outcome, and when the copy ended and the outcome came, and this process's CPU in between."""
        async with self._in_turn():
            saves, copied = [rank.stage(step, is_snapshot) for rank in self._ranks], clock.now()
            cpu = time.process_time()
        if self._is_doomed:
            await self._replace_agent()
        outcomes = [await rank.outcome_of(save) for rank, save in zip(self._ranks, saves, strict=True)]
        return max(outcomes), copied, clock.now(), time.process_time() - cpu

    async def restore(self, want: Want) -> int:
        (step,) = set(await asyncio.gather(*(rank.restore(want) for rank in self._ranks)))
        return step

    async def leave(self, crashes: bool) -> None:
        if not crashes:
            await asyncio.gather(*(rank.close() for rank in self._ranks))
        while self._ranks:
            self._ranks.pop().channel.to_agent.put_nowait(None)

    async def doom_agent(self, number: int) -> None:
        """That host's agent will die as soon as its ranks have staged again."""
        self._is_doomed = number == self.number

    async def lose_rack(self, rack: int) -> None:
        """Spare hosts take the places of its hosts."""
        if self.number // self._site.hosts_per_rack == rack:
            for rank in self._ranks:
                rank.channel.close()
            self._ranks, self._name = [], f"spare-{self.number}"
            await self._replace_agent()

    async def _replace_agent(self) -> None:
        """It says no goodbye, and its connections close."""
        self._is_doomed = False
        for rank in self._ranks:
            rank.channel.close()
        agent: Any = self._agent
        hosted = [self._offices.background, agent._leaders._background] if self._offices else []
        await asyncio.gather(*(each.close() for each in (agent._background, self._tasks, *hosted)))
        for context in agent._leaders.contexts():
            context.client.close()
        self._listener.close()
        self._connect()

    def _connect(self) -> None:
        if self._tasks.is_idle:
            store, address = self._site.store, IPv4Address("127.1.0.0") + self.number
            self._listener = listen(f"{address}:{self._site.port}")
            if not has_servers(store):
                self._offices = Offices(_objects(store), self._name, lambda _: listen(f"{address}:0"), RunCoordinator)
            token = job_token(token_from_environment())
            self._agent = Agent(store, token, self._listener, True, self._name, offices=self._offices)
            self._agent.rack = f"rack-{self.number // self._site.hosts_per_rack}"
            self._tasks.spawn(self._agent.run(None, PATIENCE, stays=True))
        for rank in self._ranks:
            self._tasks.spawn(self._agent.attend(rank.connect()))

    @contextlib.asynccontextmanager
    async def _in_turn(self) -> AsyncIterator[None]:
        """Hosts begin one in each pass of the event loop. All at once, they would silence their process for seconds."""
        async with self._turn:
            yield
            await asyncio.sleep(0)


def _share_a_process() -> None:
    """Hosts that share a process plan in turn, and do not cut their pieces up for their workers."""
    real, turn = vars(host_restore)["look_up"], asyncio.Semaphore(16)  # each of them lingers at a combiner

    async def look_up(*arguments: object) -> object:
        async with turn:
            return await real(*arguments)

    real_learn, one_a_pass = BlockFetcher._learn, asyncio.Lock()

    async def learn(fetcher: BlockFetcher, restore: RestoreId) -> object:
        """All hear of the owners at once. A combiner that stood still while they planned would be taken for lost."""
        async with one_a_pass:
            await asyncio.sleep(0)
        return await real_learn(fetcher, restore)

    patch.object(host_restore, "look_up", look_up).start()
    patch.object(BlockFetcher, "_learn", learn).start()
    patch("shardline.plan.restore.overlaps.Overlaps.rounds", lambda *_, **__: ()).start()


def _play(pipe: Connection, site: Site, numbers: range) -> None:
    async def main() -> None:
        size = max(_STATE_BYTES_MAX // max(site.model.writers, 256), _ARENA_BYTES_MIN)
        arena, turn = Arena.create("arena", size), asyncio.Lock()
        hosts = [Host(site, number, arena, turn) for number in numbers]
        background = TaskScope()
        asyncio.get_running_loop().add_signal_handler(_DIE, lambda: background.spawn(hosts[0]._replace_agent()))
        while True:
            count, name, *arguments = await asyncio.to_thread(pipe.recv)
            pipe.send(await asyncio.gather(*(getattr(each, name)(*arguments) for each in hosts if each.number < count)))

    level = logging.WARNING if len(numbers) > 1 else logging.INFO
    logging.basicConfig(filename=site.logs / "agents.log", level=level, format="%(asctime)s %(message)s")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    gc.set_threshold(1_000_000)  # as in an agent
    no_bytes.change_agents(site.nodes)
    if len(numbers) > 1:
        os.nice(10)  # the servers would have machines of their own
        _share_a_process()
    try:
        if len(numbers) > 1:
            asyncio.new_event_loop().run_until_complete(main())
        else:
            run_server(main, None, list)
    except BaseException as error:
        logging.exception("The hosts %s have failed", numbers)
        pipe.send(error.__context__ if isinstance(error, SystemExit) else error)
    finally:
        os._exit(1)


class Crowd:
    """Each host of the first rack has a process to itself, so that what its agent costs can be measured.

    In a bucket, one of them hosts the coordinator.
    """

    def __init__(self, site: Site, hosts: int, processes: int) -> None:
        alone = min(site.hosts_per_rack, hosts)
        size = max(2, math.ceil((hosts - alone) / processes))
        shares = [range(each, each + 1) for each in range(alone)]
        shares += [range(first, min(first + size, hosts)) for first in range(alone, hosts, size)]
        self._site, self._hosts = site, 0
        self._pipes, self._processes = [], []
        for numbers in shares:
            ours, theirs = multiprocessing.Pipe()
            process = multiprocessing.get_context("spawn").Process(target=_play, args=(theirs, site, numbers))
            process.start()
            theirs.close()
            self._pipes.append(ours)
            self._processes.append(process)
        self.pids = [each.pid or 0 for each in self._processes]
        self.lone_pids = self.pids[:alone]

    def prepare(self, launch: LaunchId, world_size: int) -> None:
        """Later orders go to the hosts of this launch."""
        self._hosts = math.ceil(world_size / self._site.ranks_per_host)
        self.order("prepare", launch, world_size)

    def order(self, *words: object) -> list[Any]:
        for pipe in self._pipes:
            pipe.send((self._hosts, *words))
        results, waiting = [], list(self._pipes)
        while waiting:
            ready = multiprocessing.connection.wait(waiting)
            for pipe in [each for each in waiting if each in ready]:
                if isinstance(answer := pipe.recv(), BaseException):
                    raise answer
                results += answer
                waiting.remove(pipe)
        return results

    def interrupt(self, host: int) -> None:
        """Have a lone host's agent die now, also in the middle of an order."""
        os.kill(self.lone_pids[host], _DIE)

    def close(self) -> None:
        for process in self._processes:
            process.kill()
        for process in self._processes:
            process.join()
