"""How fast an agent takes bytes from its peers while it serves them as many, and at what cost in CPU.

    python benchmarks/peer_rate.py --hosts 4 --gib 4 --dir /dev/shm

Every host restores the whole of one tensor, split by rows among its workers. So it reads its share from storage,
and serves and takes all the rest. The store, the agents and the workers are real, and every byte is checked. A store
in memory keeps the disk out of it. Prints a line of JSON for each restore.

    python benchmarks/peer_rate.py --hosts 1 --workers 8 --warm-peers 4 --gib 8 --dir /dev/shm

This is one agent in a steady state. It takes everything from the memory of the hosts that saved it, and serves nobody.
"""

import json
import multiprocessing
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.queues import SimpleQueue
from multiprocessing.synchronize import Barrier
from pathlib import Path
from typing import Annotated, Any

import numpy as np
import typer
from tls import encrypting

from shardline import Checkpointer, Shard
from shardline.bench import meters
from shardline.bench.figures import Figures
from shardline.bench.job import own_store, unwind_on_signals
from shardline.rpc.host_channel import agent_pid, stop_agent

COLUMNS, PATIENCE = 1 << 17, 600.0
"""A row is 1 MiB."""


def fill(rows: np.ndarray, first: int) -> None:
    np.add(np.arange(first, first + len(rows))[:, None] * COLUMNS, np.arange(COLUMNS), out=rows)


def work(
    store: str,
    rank: int,
    hosts: list[str],
    workers: int,
    mib: int,
    repeats: int,
    barrier: Barrier,
    cpu: "SimpleQueue[float]",
) -> None:
    first = mib // workers * (rank % workers)
    rows = np.empty((mib // workers, COLUMNS), np.int64)
    state = {"w": Shard(rows, (mib, COLUMNS), (first, 0))}
    place: dict[str, Any] = {"rank": rank, "world_size": len(hosts) * workers, "host": hosts[rank // workers]}
    with Checkpointer(store, "run", launch="readers", read_only=True, timeout=PATIENCE, **place) as checkpointer:
        for _ in range(repeats):
            rows[:] = -1
            barrier.wait(PATIENCE)
            barrier.wait(PATIENCE)
            started = time.process_time()
            checkpointer.restore(state)
            cpu.put(time.process_time() - started)
            barrier.wait(PATIENCE)
            assert all((row - np.arange(COLUMNS) == number * COLUMNS).all() for number, row in enumerate(rows, first))
        barrier.wait(PATIENCE)


def save(store: str, mib: int, hosts: list[str]) -> None:
    def save_part(rank: int) -> None:
        first, stop = (mib * each // len(hosts) for each in (rank, rank + 1))
        fill(rows := np.empty((stop - first, COLUMNS), np.int64), first)
        place: dict[str, Any] = {"rank": rank, "world_size": len(hosts), "host": hosts[rank]}
        with Checkpointer(store, "run", launch="writer", stall_limit=PATIENCE, **place) as checkpointer:
            checkpointer.commit(1, {"w": Shard(rows, (mib, COLUMNS), (first, 0))})

    with ThreadPoolExecutor(len(hosts)) as pool:
        list(pool.map(save_part, range(len(hosts))))


def main(
    hosts: int = 4,
    workers: Annotated[int, typer.Option(help="On each host.")] = 4,
    gib: int = 4,
    repeats: int = 5,
    parent: Annotated[Path | None, typer.Option("--dir", help="Where the store's temporary folder goes.")] = None,
    warm_peers: Annotated[int, typer.Option(help="Hosts that keep the save in memory.")] = 0,
    tls: bool = False,
) -> None:
    unwind_on_signals()
    spawn, names, mib = multiprocessing.get_context("spawn"), [f"host-{n}" for n in range(hosts)], gib << 10
    barrier, cpu = spawn.Barrier(hosts * workers + 1), spawn.SimpleQueue()
    with encrypting(tls), own_store(parent) as store:
        arguments = names, workers, mib, repeats, barrier, cpu
        ranks = [spawn.Process(target=work, args=(store.store, n, *arguments)) for n in range(hosts * workers)]
        writers = [f"writer-{n}" for n in range(warm_peers or 1)]
        try:
            save(store.store, mib, writers)
            if not warm_peers:
                stop_agent(store.store, writers.pop())
            for rank in ranks:
                rank.start()
            for _ in range(repeats):
                barrier.wait(PATIENCE)
                agents, figures = [agent_pid(store.store, name) or 0 for name in names], Figures()
                with meters.peer_bytes(figures, store.store, names + writers), meters.cpu(figures, "agents", agents):
                    barrier.wait(PATIENCE)
                    started = time.monotonic()
                    barrier.wait(PATIENCE)
                    seconds = time.monotonic() - started
                gb = hosts * (mib << 20) / 1e9
                line = {
                    "seconds": seconds,
                    "delivered_gb_per_second_a_host": gb / hosts / seconds,
                    "from_peers_gb_per_second_a_host": figures["peer_bytes"] / 1e9 / hosts / seconds,
                    "agents_cpu_seconds_a_gb": figures["agents_cpu_seconds"] / gb,
                    "workers_cpu_seconds_a_gb": sum(cpu.get() for _ in ranks) / gb,
                    "agent_peak_mib": max(map(meters.peak_memory_bytes, agents)) >> 20,
                }
                print(json.dumps({name: round(value, 2) for name, value in line.items()}), flush=True)
            barrier.wait(PATIENCE)
        finally:
            for rank in (rank for rank in ranks if rank.is_alive()):
                rank.kill()
            for name in names + writers:
                stop_agent(store.store, name)


if __name__ == "__main__":
    typer.run(main)
