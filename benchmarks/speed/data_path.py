"""What a byte costs on each of its ways, beside raw TCP in the same run.

    python -m benchmarks.speed.data_path --gib 8 [--congestion cubic] [--no-tls] [--way peer]

One host of eight workers saves a tensor. It is restored on that host (own), on another from the first one's memory
(peer), and there again from the nodes. All processes are real, and every byte is checked. Raw TCP has as many streams
and as large packets as an agent, and moves the same amount between two buffers of the whole size.

Prints a line of JSON for each way: the median rate, the worst, the first, and each role's CPU seconds a GB. A `loop` is
the event loop's thread alone. The median and the worst leave out the first round.
"""

import json
import multiprocessing
import os
import socket
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from enum import StrEnum
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Annotated, Any

import numpy as np
import typer

from benchmarks.support import links
from benchmarks.support.tls import encrypting
from shardline import Checkpointer, Shard
from shardline.bench.job import own_store, unwind_on_signals
from shardline.rpc.host_channel import agent_pid, stop_agent
from shardline.rpc.window import PACKET_BYTES_MAX
from shardline.tiers.interface import EXTENTS_AT_ONCE

WORKERS = 8
ROW = np.arange(1 << 17)
"""It has 1 MiB."""

Roles = dict[str, list[int]]
Order = Callable[[str], None]


class Way(StrEnum):
    SAVE = "save"
    OWN = "own"
    RAW = "raw"
    PEER = "peer"
    NODES = "nodes"


def obey(pipe: Connection, store: str, mib: int, place: dict[str, Any]) -> None:
    numbers = range(place["rank"] * mib // WORKERS, (place["rank"] + 1) * mib // WORKERS)
    rows, step = np.array(numbers)[:, None] * len(ROW) + ROW, 0
    state = {"w": Shard(rows, (mib, len(ROW)), (numbers.start, 0))}
    with Checkpointer(store, "run", world_size=WORKERS, **place) as checkpointer:
        while order := pipe.recv():
            if order == "save":
                checkpointer.commit(step := step + 1, state)
            elif order == "spoil":
                rows[:] = -1
            elif order == "restore":
                checkpointer.restore(state)
            elif not all((row - ROW == number * len(ROW)).all() for number, row in zip(numbers, rows, strict=True)):
                raise RuntimeError("A worker has wrong bytes.")
            pipe.send(None)


@contextmanager
def workers(store: str, mib: int, **place: Any) -> Iterator[tuple[Order, list[int]]]:
    def order(word: str) -> None:
        for pipe in pipes:
            pipe.send(word)
        for pipe in pipes if word else ():
            pipe.recv()

    spawn, pipes, ranks = multiprocessing.get_context("spawn"), [], []
    with ExitStack() as stack:
        for rank in range(WORKERS):
            ours, theirs = spawn.Pipe()
            (process := spawn.Process(target=obey, args=(theirs, store, mib, place | {"rank": rank}))).start()
            stack.callback(process.kill)
            theirs.close()
            pipes.append(ours)
            ranks.append(process)
        order("check")
        yield order, [process.pid or 0 for process in ranks]
        order("")
        for process in ranks:
            process.join()


@contextmanager
def raw_tcp(mib: int, streams: int) -> Iterator[Callable[[], object]]:
    def move(number: int) -> None:
        sock, buffer = ends[number], buffers[number].data
        while buffer:
            buffer = buffer[sock.recv_into(buffer, 0, socket.MSG_WAITALL) if number % 2 else sock.send(buffer) :]

    ends, buffers = [], np.ones((2 * streams, (mib << 20) // streams), np.uint8)
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        ThreadPoolExecutor(2 * streams) as pool,
        ExitStack() as stack,
    ):
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, PACKET_BYTES_MAX)
        for _ in range(streams):
            ends += map(stack.enter_context, (socket.create_connection(listener.getsockname()), listener.accept()[0]))
        yield lambda: list(pool.map(move, range(len(ends))))


def cpu_seconds(roles: Roles) -> dict[str, float]:
    seconds = {}
    for role, pids in roles.items():
        seconds[role] = sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)  # Linux's clock of a process's CPU time
        if role not in ("workers", "raw"):
            seconds[f"{role}_loop"] = sum(int(Path(f"/proc/{p}/schedstat").read_text().split()[0]) for p in pids) / 1e9
    return seconds | {"all": sum(seconds[role] for role in roles)}


def main(
    gib: float = 8,
    ways: Annotated[list[Way] | None, typer.Option("--way")] = None,
    repeats: Annotated[int, typer.Option(min=2)] = 6,
    parent: Annotated[Path | None, typer.Option("--dir", help="Where the store's temporary folder goes.")] = None,
    congestion: Annotated[str, typer.Option(help="TCP's congestion control, if not the machine's own.")] = "",
    tls: bool = True,
    streams: Annotated[int, typer.Option(help="Of raw TCP.")] = EXTENTS_AT_ONCE,
) -> None:
    def measure(way: Way, roles: Roles, job: Callable[[], object], order: Order = lambda _: None) -> None:
        rates, costs, gb = [], [], (mib << 20) / 1e9
        for _ in range(repeats):
            order("spoil")
            before, started = cpu_seconds(roles), time.monotonic()
            job()
            rates.append(gb / (time.monotonic() - started))
            costs.append({role: (seconds - before[role]) / gb for role, seconds in cpu_seconds(roles).items()})
            order("check")
        line = {"GB/s": statistics.median(rates[1:]), "worst": min(rates[1:]), "first": rates[0]}
        line |= {role: statistics.median(cost[role] for cost in costs[1:]) for role in costs[0]}
        print(json.dumps({"way": way} | {name: round(value, 3) for name, value in line.items()}), flush=True)

    def restore(way: Way, host: str, others: Roles) -> None:
        if way in chosen:
            with workers(local.store, mib, launch=way.value, host=host, read_only=True) as (order, pids):
                measure(way, {"workers": pids, "agent": agent_of(host)} | others, lambda: order("restore"), order)

    def agent_of(host: str) -> list[int]:
        return [agent_pid(local.store, host) or 0]

    if congestion:
        links.enter_own_network()
        subprocess.run(f"ip route change local 127.0.0.1 dev lo table local congctl {congestion}".split(), check=True)
    unwind_on_signals()
    os.environ["SHARDLINE_ADDRESS"] = "127.0.0.1"
    chosen, mib = ways or list(Way), int(gib * 1024)
    with encrypting(tls), own_store(parent) as local, ExitStack() as stack:
        nodes = {"nodes": [process.pid for process in local.processes if process.role == "node"]}
        for host in ("writer", "other"):
            stack.callback(stop_agent, local.store, host)
        with workers(local.store, mib, launch="save", host="writer", keep_last=1, stall_limit=600) as (order, pids):
            if Way.SAVE in chosen:
                measure(Way.SAVE, {"workers": pids, "agent": agent_of("writer")} | nodes, lambda: order("save"))
            else:
                order("save")
        restore(Way.OWN, "writer", {})
        if Way.RAW in chosen:
            with raw_tcp(mib, streams) as job:
                measure(Way.RAW, {"raw": [os.getpid()]}, job)
            del job
        restore(Way.PEER, "other", {"peer": agent_of("writer")})
        stop_agent(local.store, "writer")
        restore(Way.NODES, "other", nodes)


if __name__ == "__main__":
    typer.run(main)
