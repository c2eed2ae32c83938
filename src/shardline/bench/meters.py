"""What a phase cost the servers, read from outside them: /proc, the nodes' disks and their counters."""

import asyncio
import os
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from statistics import mean
from typing import Any

import numpy as np

from shardline.admin.client import Admin
from shardline.bench.figures import Figures
from shardline.local import LocalStore
from shardline.local.processes import Process
from shardline.objects import layout
from shardline.objects.opening import open_objects
from shardline.rpc.host_channel import agent_traffic

STATUS_LAG_SECONDS = 0.7  # the coordinator polls the nodes every half second
STATUS_READS_MAX = 6  # a store that others are using never comes to rest
STATUS_TIMEOUT_SECONDS = 30


@contextmanager
def cpu(figures: Figures, role: str, pids: Sequence[int]) -> Iterator[None]:
    before = {pid: _cpu_seconds(pid) for pid in pids}
    yield
    figures[f"{role}_cpu_seconds"] = sum(max(0, _cpu_seconds(pid) - before[pid]) for pid in pids)


@contextmanager
def traffic(figures: Figures, store: str) -> Iterator[None]:
    before = _counters(store)
    yield
    after = before
    for _ in range(STATUS_READS_MAX):
        time.sleep(STATUS_LAG_SECONDS)
        earlier, after = after, _counters(store)
        if after == earlier != before:
            break
    for name, counts in after.items():
        grown = [max(0, count - before[name].get(server, 0)) for server, count in counts.items()]
        figures[name] = sum(grown)
        if name == "node_bytes_out" and any(grown):
            figures["busiest_node_ratio"] = max(grown) / mean(grown)


@contextmanager
def peer_bytes(figures: Figures, store: str, hosts: Sequence[str]) -> Iterator[None]:
    def counters() -> dict[str, tuple[int, int]]:
        found = {}
        for host in hosts:
            with suppress(OSError, ValueError):  # killed on purpose, to measure a fault
                traffic = agent_traffic(store, host)
                found[host] = traffic.bytes_out, traffic.bytes_in + traffic.bytes_out
        return found

    before = counters()
    yield
    grown = np.array([np.subtract(now, before.get(host, 0)) for host, now in counters().items()]).reshape(-1, 2)
    (served, moved), (most_served, most_moved) = grown.sum(axis=0).tolist(), grown.max(axis=0, initial=0).tolist()
    figures.update(agents=len(grown), peer_bytes=served, agents_bytes=moved)
    figures.update(busiest_server_bytes=most_served, busiest_agent_bytes=most_moved)


@contextmanager
def new_files(figures: Figures, store: LocalStore | str, run: str) -> Iterator[None]:
    def files() -> Mapping[Any, int]:
        return asyncio.run(_objects(store, run)) if isinstance(store, str) else _node_files(store.processes)

    before = files()
    yield
    sizes = [size for name, size in files().items() if name not in before]
    figures.update(stored_files=len(sizes), stored_bytes=sum(sizes))


def drop_page_cache(servers: Sequence[Process]) -> None:
    for path in _node_files(servers):
        with suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def peak_memory_bytes(pid: int) -> int:
    with suppress(OSError):
        for line in Path(f"/proc/{pid}/status").read_text().splitlines():
            if line.startswith("VmHWM:"):
                return int(line.split()[1]) * 1024
    return 0


def _cpu_seconds(pid: int) -> float:
    try:
        after_name = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:  # killed on purpose, to measure a fault
        return 0
    user, system = after_name[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def _counters(store: str) -> dict[str, dict[str, int]]:
    now = Admin(store, timeout=STATUS_TIMEOUT_SECONDS).status()
    nodes = [node for node in now.nodes if node.up]
    return {
        "node_requests": {node.name: node.data_requests for node in nodes},
        "node_bytes_in": {node.name: node.bytes_in for node in nodes},
        "node_bytes_out": {node.name: node.bytes_out for node in nodes},
        "catalog_writes": {"catalog": now.catalog_writes},
    }


async def _objects(address: str, run: str) -> dict[str, int]:
    objects, sizes = open_objects(address), dict[str, int]()
    for serial in (await objects.list(layout.saves(run))).folders:
        sizes |= (await objects.list(f"{layout.saves(run)}/{serial}")).sizes
    return sizes


def _node_files(servers: Sequence[Process]) -> dict[Path, int]:
    sizes = {}
    for node in (process for process in servers if process.role == "node"):
        for folder, folders, names in os.walk(node.dir):
            folders[:] = set(folders) - {"trash"}  # a retired save's files are not new ones
            for path in (Path(folder, name) for name in names):
                with suppress(FileNotFoundError):  # retention is at work
                    sizes[path] = path.stat().st_size
    return sizes
