"""One host of eight workers saves its real share of 5 TB, 19.5 GB, to twelve nodes, and restores it from them.

    python benchmarks/host_share.py /scratch [--gigabytes 19.5] [--kill-node-after 3]

It needs twice the share in memory, and 1.25 times the share on the disk.
"""

import argparse
import json
import os
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from shardline import Checkpointer, Shard
from shardline.admin.client import Admin
from shardline.limits import MIB
from shardline.local import LocalStore
from shardline.rpc.host_channel import agent_pid, stop_agent

T = TypeVar("T")

WORKERS, NODES, HOST = 8, 12, "host-share"
_ITEMS_AT_ONCE = 1 << 22


def on_every_rank(action: Callable[[int], T]) -> list[T]:
    with ThreadPoolExecutor(WORKERS) as threads:
        return list(threads.map(action, range(WORKERS)))


def expected(first: int, count: int) -> NDArray[np.uint64]:
    """Every item differs from all others, so that bytes in the wrong place are noticed."""
    return np.arange(first, first + count, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)


def parts_of(shard: Shard) -> list[tuple[int, NDArray[np.uint64]]]:
    starts = range(0, len(shard.data), _ITEMS_AT_ONCE)
    return [(shard.offset[0] + start, shard.data[start : start + _ITEMS_AT_ONCE]) for start in starts]


def fill(shard: Shard) -> None:
    for first, part in parts_of(shard):
        part[:] = expected(first, len(part))


def is_right(shard: Shard) -> bool:
    return all(np.array_equal(part, expected(first, len(part))) for first, part in parts_of(shard))


def own_memory_mib(pid: int) -> int:
    """This leaves out the workers' arenas, which the agent only maps."""
    status = dict(line.split(":") for line in Path(f"/proc/{pid}/status").read_text().splitlines() if "Rss" in line)
    return int(status["RssAnon"].split()[0]) * 1024 // MIB


def measure(local: LocalStore, items: int, kill_node_after: float | None) -> dict[str, object]:
    token = local.env["SHARDLINE_TOKEN"]
    shards = [Shard(np.empty(items, np.uint64), (WORKERS * items,), (rank * items,)) for rank in range(WORKERS)]
    on_every_rank(lambda rank: fill(shards[rank]))
    ranks = on_every_rank(
        lambda rank: Checkpointer(local.store, "run", rank=rank, world_size=WORKERS, launch="only", host=HOST)
    )
    on_every_rank(lambda rank: ranks[rank].prepare({"w": shards[rank]}))
    agent, memory = agent_pid(local.store, HOST, token), []
    assert agent is not None

    saves = on_every_rank(lambda rank: ranks[rank].save(1, {"w": shards[rank]}))
    started = time.monotonic()
    if kill_node_after is not None:
        threading.Timer(kill_node_after, local.kill, ["node-0"]).start()
    while True:
        memory.append(own_memory_mib(agent))
        try:
            outcome = saves[0].wait(0.05)
            break
        except TimeoutError:
            pass
    commit_seconds = time.monotonic() - started
    assert outcome.status == "committed", outcome
    files = sum(len(names) for each in local.dir.glob("node-*/saves") for _, _, names in os.walk(each))
    requests = sum(node.data_requests for node in Admin(local.store, token, 60).status().nodes)

    on_every_rank(lambda rank: shards[rank].data.fill(0))
    started = time.monotonic()
    assert on_every_rank(lambda rank: ranks[rank].restore({"w": shards[rank]})) == [1] * WORKERS
    restore_seconds = time.monotonic() - started
    assert all(on_every_rank(lambda rank: is_right(shards[rank])))
    on_every_rank(lambda rank: ranks[rank].close())
    return {
        "files": files,
        "write_requests": requests,
        "agent_memory_mib": max(memory),
        "commit_seconds": round(commit_seconds, 1),
        "cold_restore_seconds": round(restore_seconds, 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scratch", type=Path)
    parser.add_argument("--gigabytes", type=float, default=19.5)
    parser.add_argument("--kill-node-after", type=float, metavar="SECONDS")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.scratch) as folder, LocalStore(Path(folder), nodes=NODES) as local:
        os.environ.update(local.env, SHARDLINE_WARM="0")
        try:
            print(json.dumps(measure(local, int(options.gigabytes * 1e9) // 8 // WORKERS, options.kill_node_after)))
        finally:
            stop_agent(local.store, HOST)


if __name__ == "__main__":
    main()
