"""Two hosts of eight workers each mirror their part of a snapshot to the other, at the same time, over loopback.

    python benchmarks/mirror.py --size 19.5GB --bare
    python benchmarks/mirror.py --size 4GB

The second form has a real store, real agents and real workers, and times a snapshot from the last rank's copy until it
is held. It needs ten times `--size` in memory: three arenas and two mirrors on each host. With `--bare`, two processes
run only the agents' code for sending and receiving. They read the same arenas, and each keeps one mirror, so three
times `--size` is enough.

The limit is 10 s for 19.5 GB, in proportion for other sizes, or 70% of the speed of raw TCP if that is slower. Raw TCP
is measured before each mirror, and its median counts. The first mirrors take their memory page by page, and are judged
like the others.
"""

import asyncio
import multiprocessing
import os
import socket
import statistics
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager
from multiprocessing.connection import Connection as Pipe

import numpy as np
import raw_tcp
import typer

from shardline import Checkpointer, Shard
from shardline.agent.save import mirror
from shardline.agent.save.state import HostSaveState, Staging
from shardline.bench import meters
from shardline.bench.figures import Figures
from shardline.bench.job import own_store, unwind_on_signals
from shardline.cli.options import parse_size
from shardline.format.records import Attempt
from shardline.limits import MIB
from shardline.protocol.agent_api import Staged
from shardline.protocol.coordinator_api import LaunchId, SnapshotStatus
from shardline.protocol.messages import Done
from shardline.protocol.peer_api import BeginMirror, PutMirror
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.client import Client
from shardline.rpc.connection import Connection
from shardline.rpc.host_channel import agent_pid, stop_agent
from shardline.rpc.server import listen, serve
from shardline.worker.copy_thread import CopyThread
from shardline.worker.staging import Stager

HOSTS, WORKERS = 2, 8
LIMIT_BYTES_PER_SECOND, SHARE_OF_RAW = 19.5e9 / 10, 0.7
_TOKEN = job_token("a token for the benchmark of mirrors")

Hosts = tuple[Callable[[int], float], list[int]]
"""What mirrors a step and returns the seconds, and the processes that do the work."""


def state_of(rank: int, share: int) -> dict[str, Shard]:
    """One row stands for all rows, so the state itself takes no memory. The arenas hold every byte."""
    rows, row = share // WORKERS // MIB, np.random.default_rng(rank).integers(0, 256, MIB, np.uint8)
    return {"w": Shard(np.broadcast_to(row, (rows, MIB)), (HOSTS * WORKERS * rows, MIB), (rank * rows, 0))}


@contextmanager
def real_hosts(share: int) -> Iterator[Hosts]:
    size, hosts = HOSTS * WORKERS, [f"mirror-{os.getpid()}-{number}" for number in range(HOSTS)]

    def join(rank: int) -> Checkpointer:
        return Checkpointer(local.store, "run", rank=rank, world_size=size, launch="only", host=hosts[rank // WORKERS])

    def mirror_step(step: int) -> float:
        def snapshot(rank: int) -> tuple[float, float]:
            save, copied = ranks[rank].snapshot(step, states[rank]), time.monotonic()
            assert (outcome := save.wait()).status == "held", outcome
            return copied, time.monotonic()

        copied, held = map(max, zip(*threads.map(snapshot, range(size)), strict=True))
        return float(held - copied)

    with own_store() as local, ThreadPoolExecutor(size) as threads, ExitStack() as stack:
        for host in hosts:
            stack.callback(stop_agent, local.store, host)
        ranks, states = list(threads.map(join, range(size))), [state_of(rank, share) for rank in range(size)]
        for rank in ranks:  # as after an exception, so that the last snapshot is not written to the disk
            stack.callback(rank.__exit__, RuntimeError, RuntimeError(), None)
        list(threads.map(Checkpointer.prepare, ranks, states))
        yield mirror_step, [agent_pid(local.store, host) or 0 for host in hosts]


def play_agent(pipe: Pipe, stagings: dict[int, Staging], listener: socket.socket, partner: str) -> None:
    async def main() -> None:
        async def handle(request: BeginMirror | PutMirror, connection: Connection) -> Done:
            if isinstance(request, BeginMirror):
                for old in list(mirrors.parts):
                    mirrors.drop(old)
                await mirrors.begin(request)
            else:
                await mirrors.put(request, connection)
            return Done()

        mirrors, client, requests = mirror.Mirrors(), Client(_TOKEN), BeginMirror | PutMirror
        serving = asyncio.create_task(serve(listener, _TOKEN, requests, handle, for_jobs=requests))
        while step := await asyncio.to_thread(pipe.recv):
            part = HostSaveState(Attempt(step, 0, is_snapshot=True))
            part.stagings, part.status = stagings, SnapshotStatus(part.attempt, step, None)
            part.pack(None)
            await mirror.send(client, LaunchId("run", "only"), part, partner)
            pipe.send(0)
        serving.cancel()

    asyncio.run(main())


@contextmanager
def bare_hosts(share: int) -> Iterator[Hosts]:
    def stage(rank: int) -> Staging:
        copy = Stager(rank, HOSTS * WORKERS, CopyThread()).plan(state_of(rank, share), 0)
        samples, attempt = copy.make(float("inf")) or b"", Attempt(0, 0)
        staged = Staged(attempt, copy.layout, samples, 0, False, (), generation=copy.arena.generation)
        return Staging(None, staged, copy.arena)

    def mirror_step(step: int) -> float:
        started = time.monotonic()
        for ours, _ in pipes:
            ours.send(step)
        for ours, _ in pipes:
            ours.recv()
        return time.monotonic() - started

    with ThreadPoolExecutor(WORKERS) as threads:
        stagings = dict(enumerate(threads.map(stage, range(WORKERS))))
    listeners, pipes, pids = [listen("127.0.0.1:0") for _ in range(HOSTS)], [], []
    with ExitStack() as stack:
        for own, other in zip(listeners, reversed(listeners), strict=True):
            pipes.append(multiprocessing.Pipe())
            arguments = pipes[-1][1], stagings, own, "{}:{}".format(*other.getsockname())
            (process := multiprocessing.get_context("fork").Process(target=play_agent, args=arguments)).start()
            stack.callback(process.kill)
            pipes[-1][1].close()
            pids.append(process.pid or 0)
        yield mirror_step, pids


def raw_seconds(share: int) -> float:
    """Move the same bytes over as many connections, from and to buffers that stay in the processor's cache."""
    with listen("127.0.0.1:0") as listener, ExitStack() as stack, ThreadPoolExecutor(2 * HOSTS * WORKERS) as threads:
        ends = []
        for _ in range(HOSTS * WORKERS):
            ends.append((raw_tcp.send, stack.enter_context(socket.create_connection(listener.getsockname()))))
            ends.append((raw_tcp.receive, stack.enter_context(listener.accept()[0])))
        started = time.monotonic()
        list(threads.map(lambda end: end[0](end[1], share // WORKERS), ends))
        return time.monotonic() - started


def main(size: str = "19.5GB", bare: bool = False, mirrors: int = 6) -> None:
    unwind_on_signals()
    share, seconds, raw = parse_size(size), [], []
    hosts: AbstractContextManager[Hosts] = bare_hosts(share) if bare else real_hosts(share)
    print(f"{share / 1e9:g} GB each way, at a load of {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")
    print("| Mirror | s | Raw TCP, s | CPU of one agent, s | CPU of raw TCP for one host, s |")
    print("|--:" * 5 + "|")
    with hosts as (mirror_step, pids):
        for step in range(1, mirrors + 1):
            figures: Figures = {}
            with meters.cpu(figures, "raw", [os.getpid()]):
                raw.append(raw_seconds(share))
            with meters.cpu(figures, "agents", pids):
                seconds.append(mirror_step(step))
            cpu = [figures[f"{who}_cpu_seconds"] / HOSTS for who in ("agents", "raw")]
            print(f"| {step} |", " | ".join(f"{each:.2f}" for each in (seconds[-1], raw[-1], *cpu)), "|")
    limit = max(share / LIMIT_BYTES_PER_SECOND, statistics.median(raw) / SHARE_OF_RAW)
    misses = sum(each > limit for each in seconds)
    print(f"mean {statistics.mean(seconds):.2f} s, worst {max(seconds):.2f} s, limit {limit:.2f} s, {misses} missed")
    raise typer.Exit(1 if misses else 0)


if __name__ == "__main__":
    typer.run(main)
