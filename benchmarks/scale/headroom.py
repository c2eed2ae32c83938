"""How the coordinator's cost and a host's planning grow with the job, with metadata only.

    python -m benchmarks.scale.headroom --writers 2048 --writers 16384

The store is real, with etcd and a standby, and so is the agents' code. But a process plays many hosts, there are no
workers, and a chunk is three bytes. The state is fully sharded. Prints a line of JSON for each size.
"""

import asyncio
import json
import multiprocessing
import os
import resource
import statistics
import threading
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from ipaddress import IPv4Address
from multiprocessing.connection import Connection
from typing import Annotated, Any, cast

import numpy as np
import typer

from shardline.admin.client import Admin
from shardline.agent import calls
from shardline.agent.context import AgentContext, HostContext
from shardline.agent.group.groups import Groups
from shardline.agent.launch import HostLaunch
from shardline.agent.restore.sources import BlockFetcher, look_up
from shardline.agent.save.state import Staging
from shardline.agent.worker_channel import Call, WorkerChannel
from shardline.bench import meters
from shardline.bench.figures import Figures
from shardline.bench.job import own_store, unwind_on_signals
from shardline.errors import UnavailableError
from shardline.format.records import Attempt, SaveId
from shardline.format.tables import pack_layout
from shardline.local import LocalStore
from shardline.plan.boxes import Tensor
from shardline.plan.layout import Holdings, Layout
from shardline.plan.restore.overlaps import Overlaps
from shardline.protocol import agent_api as api
from shardline.protocol import combiner_api
from shardline.protocol.coordinator_api import LaunchId, LaunchMember, RestoreId
from shardline.protocol.election_api import IsLeading
from shardline.protocol.messages import Done, Message
from shardline.rpc.auth.names import AgentKey
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.client import Client
from shardline.rpc.config import address_of, named, parse_address, token_from_environment
from shardline.rpc.host_channel import Arena
from shardline.rpc.server import listen, serve

TENSORS, WORKERS_PER_HOST, PATIENCE = 300, 8, 600.0
PROCESSES = max(1, len(os.sched_getaffinity(0)) * 3 // 4)


def layout_of(rank: int, world_size: int, writers: int, columns: int) -> bytes:
    rows, one = 3 * writers, np.ones(TENSORS, np.int64)
    lo, hi = (
        np.c_[one * (rows * edge // world_size), one * column] for column, edge in ((0, rank), (columns, rank + 1))
    )
    tensors = [Tensor(f"model.layers.{number:03}.weight", "uint8", (rows, columns)) for number in range(TENSORS)]
    return pack_layout(Layout(tensors, Holdings(np.arange(TENSORS), lo, hi, one, one * rank, one * 0, one, one * 0)))


async def persist(call: Callable[[], Awaitable[Any]]) -> Any:
    """Try again while the leader is too busy to answer, as an agent's restore does."""
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        with suppress(UnavailableError):
            return await call()
        await asyncio.sleep(0.1)
    return await call()


class Mailbox:
    """Stands where a worker's link would."""

    is_backed_up = has_failed = False

    def __init__(self) -> None:
        self.messages: asyncio.Queue[Any] = asyncio.Queue()

    @property
    def last_heard(self) -> float:
        return time.monotonic()

    def send(self, message: Message, memory: object = None) -> None:
        self.messages.put_nowait(message)


class Host:
    columns = 1
    """Of each tensor. A writer has three rows of it."""

    def __init__(self, store: str, launch: LaunchId, number: int, world_size: int, writers: int) -> None:
        self.ranks = list(range(number * WORKERS_PER_HOST, (number + 1) * WORKERS_PER_HOST))
        self.layouts = [layout_of(rank, world_size, writers, self.columns) for rank in self.ranks]
        self.world_size = world_size
        token, key, listener = token_from_environment(), AgentKey(), listen(f"{IPv4Address('127.1.0.0') + number}:0")
        shared = HostContext(token, named(key.name, address_of(listener)), is_warm=False, host=f"host-{number}")
        self.context = AgentContext.of_servers(store, shared)
        self.launch = HostLaunch(launch, self.context)
        # Without its group, each host would call the leader itself.
        (groups := Groups(has_one_leader=True)).add(launch, self.launch.group)
        asked = combiner_api.Request
        serving = serve(listener, job_token(token), asked, groups.serve, asked, role="agent", name=key.name, key=key)
        self._serving = asyncio.create_task(serving)
        self.mailbox = Mailbox()
        self.channel = cast(WorkerChannel, self.mailbox)
        self.arena = Arena.create("arena", (64 + 3 * self.columns) * TENSORS)
        self.restores = 0

    async def join(self) -> None:
        # These hosts also save, without restoring first, into runs that the benchmarks have filled.
        members = [LaunchMember(rank + 1, rank, self.world_size, False, 3, overwrite=True) for rank in self.ranks]
        self.workers = [self.launch.add(member, self.channel, len(members)) for member in members]
        self.running = asyncio.create_task(self.launch.run())
        await calls.join(self.launch, self.workers[0], Call(self.channel, 0), PATIENCE)
        assert self.workers[0].member.epoch, self.workers[0].refusal

    async def save(self, step: int) -> None:
        for worker, layout in zip(self.workers, self.layouts, strict=True):
            now = time.monotonic()
            staged = api.Staged(
                Attempt(step, 0), layout, bytes(8 * TENSORS), now + PATIENCE, False, (), copied=(now, now)
            )
            self.launch.stage(worker, Staging(self.channel, staged, self.arena))
        for _ in self.workers:
            outcome = (await self._next(api.Decided)).outcome
            assert outcome.status == "committed", outcome

    async def plan_restore(self) -> None:
        await calls.resolve(self.launch, self.workers[0], Call(self.channel, 1), api.Resolve(1, self.restores, None))
        while not isinstance(resolved := (await self._next(api.Answer)).content, api.Resolved):
            pass
        assert resolved.pin.checkpoint
        self.saved = SaveId(self.launch.id.run, resolved.pin.checkpoint.serial)
        restore = RestoreId(self.launch.id, self.restores, self.world_size)
        self.restores += 1
        source = BlockFetcher(self.context, self.saved, await persist(self.look_up), PATIENCE)
        assert len(await persist(lambda: source.plan(restore, self.ranks, lambda: None)))

    async def look_up(self) -> Overlaps:
        """The lookup itself checks that the pieces fill every box."""
        lookup, overlaps = await look_up(self.context, self.saved, self.layouts)
        assert not lookup.errors, lookup.errors
        return overlaps

    async def leave(self) -> None:
        for worker in self.workers:
            self.launch.remove(worker)
        await self.running
        await self.launch.close()

    async def _next(self, kind: Any) -> Any:
        while not isinstance(message := await self.mailbox.messages.get(), kind):
            pass
        return message


def play(pipe: Connection, make_host: Callable[[int], Host], numbers: range) -> None:
    async def main() -> None:
        hosts = list(map(make_host, numbers))
        pipe.send(0)
        while order := await asyncio.to_thread(pipe.recv):
            name, *arguments = order
            if name == "time_planning":
                pipe.send(statistics.median([await cpu_seconds_of(host) for host in hosts[:9]]))
            else:
                await asyncio.gather(*(getattr(host, name)(*arguments) for host in hosts))
                pipe.send(0)

    async def cpu_seconds_of(host: Host) -> float:
        started = time.process_time()
        await host.look_up()
        return time.process_time() - started

    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    asyncio.run(main())


@contextmanager
def launched(
    store: str, launch: LaunchId, world_size: int, writers: int, count: int, host: type[Host] = Host
) -> Iterator[list[Connection]]:
    """Start `count` processes, which play the hosts."""
    hosts, make_host = (
        world_size // WORKERS_PER_HOST,
        partial(host, store, launch, world_size=world_size, writers=writers),
    )
    pipes, processes = [], []
    for first in range(min(count, hosts)):
        ours, theirs = multiprocessing.Pipe()
        arguments = theirs, make_host, range(first, hosts, count)
        processes.append(multiprocessing.get_context("spawn").Process(target=play, args=arguments, daemon=True))
        processes[-1].start()
        theirs.close()
        pipes.append(ours)
    try:
        for pipe in pipes:
            pipe.recv()
        yield pipes
    finally:
        for process in processes:
            process.kill()
            process.join()


def order(pipes: list[Connection], *words: object) -> float:
    for pipe in pipes:
        pipe.send(words)
    return max(float(pipe.recv()) for pipe in pipes)


@contextmanager
def heartbeats(store: LocalStore, figures: Figures) -> Iterator[None]:
    """Ask the leader ten times a second if it leads: on a kept connection as its standby does, and on new ones."""
    token, stop = token_from_environment(), threading.Event()
    leader = Admin(store.store, token, PATIENCE).status().leader

    async def ask(figure: str, reconnects: bool) -> None:
        client = Client(token)
        while not stop.is_set():
            started = time.monotonic()
            await client.call(leader, IsLeading(), Done, silence_seconds=PATIENCE)
            figures[figure] = max(figures.get(figure, 0), time.monotonic() - started)
            if reconnects:
                client.close()
            await asyncio.sleep(0.1)
        client.close()

    async def ask_both_ways() -> None:
        await asyncio.gather(ask("slowest_heartbeat_seconds", False), ask("slowest_new_client_seconds", True))

    thread = threading.Thread(target=asyncio.run, args=[ask_both_ways()])
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
    logs = "".join(path.read_text() for path in (store.dir / "logs").glob("coordinator-*.log"))
    figures["changes_of_leader"], figures["nodes_thought_down"] = logs.count("Leading,") - 1, logs.count("is down")


def measure(writers: int) -> Figures:
    figures: Figures = {"writers": writers, "readers": writers * 3 // 2, "chunks": writers * TENSORS}
    with own_store(etcd=3) as store, heartbeats(store, figures):
        # Hosts call the standby too if it is listed first, which is the luck of the election. So it counts apart.
        port = parse_address(Admin(store.store, timeout=PATIENCE).status().leader)[1]
        coordinators = (each for each in store.processes if each.role == "coordinator")
        standby, leader = sorted(coordinators, key=lambda each: each.port == port)
        figures["leader_is_listed_first"] = leader.name < standby.name

        def phase(name: str, pipes: list[Connection], *words: object) -> None:
            started = time.monotonic()
            with (
                meters.cpu(figures, f"{name}_coordinator", [leader.pid]),
                meters.cpu(figures, f"{name}_standby", [standby.pid]),
            ):
                order(pipes, *words)
            figures[f"{name}_seconds"] = time.monotonic() - started

        with launched(store.store, LaunchId("run", "writers"), writers, writers, PROCESSES) as pipes:
            phase("join", pipes, "join")
            phase("first_save", pipes, "save", 1)
            phase("later_save", pipes, "save", 2)
            order(pipes, "leave")
        with launched(store.store, LaunchId("run", "readers"), writers * 3 // 2, writers, PROCESSES) as pipes:
            order(pipes, "join")
            phase("restore_plan", pipes, "plan_restore")
            figures["host_planning_cpu_seconds"] = order(pipes[:1], "time_planning")
    return figures


def main(writers: Annotated[list[int], typer.Option(help="A multiple of 16. May be given several times.")]) -> None:
    unwind_on_signals()
    for count in writers:
        print(json.dumps({name: round(value, 4) for name, value in measure(count).items()}), flush=True)


if __name__ == "__main__":
    typer.run(main)
