"""A cold restore of the dense model through `shardline.torch`, with and without `broadcast`, on capped links.

    python -m benchmarks.speed.broadcast

Each host has a link for its agent, and a faster one that stands for the accelerators' network. A gloo group runs over
each. The three ways take turns, every byte is checked, and a time is that of the slowest rank. `--mbit 0` caps nothing.
"""

import multiprocessing
import os
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import torch
import torch.distributed as dist
import typer

from benchmarks.support.network import STORE, Network, enter_own_namespaces, judge, move_to
from shardline import Shard
from shardline.bench import content
from shardline.bench.workload import Model, Workload, WorkloadLayout
from shardline.limits import MIB
from shardline.torch import Checkpointer

_WAYS = "without broadcast", "broadcast over the same link", "broadcast over the faster link"


@dataclass
class Job:
    folder: Path
    workload: Workload
    layout: WorkloadLayout
    hosts: list[str]

    def join(self, rank: int, suffix: str = "") -> str:
        """Make the default group over a link of the rank's host, and go on with the host's own link."""
        move_to((host := self.hosts[rank * len(self.hosts) // self.layout.workers]) + suffix)
        torch.set_num_threads(1)
        os.environ["GLOO_SOCKET_IFNAME"] = "wire"
        meeting = f"file://{self.folder}/{self.hosts[0]}.group"
        dist.init_process_group("gloo", meeting, rank=rank, world_size=self.layout.workers)
        move_to(host)
        return host

    def state(self, rank: int) -> dict[str, Shard]:
        return {
            each.name: Shard(content.allocate(each), each.global_shape, each.offset, each.replica, each.replicas)
            for each in self.workload.pieces(self.layout, rank)
        }

    def save(self, rank: int) -> None:
        host, state = self.join(rank), self.state(rank)
        for piece in self.workload.pieces(self.layout, rank):
            content.fill(state[piece.name].data, piece, 0, 1)
        with Checkpointer(STORE, "run", host=host) as ckpt:
            ckpt.commit(1, state)
        dist.destroy_process_group()

    def restore(self, runs: int, rank: int) -> list[float]:
        host, state, seconds = self.join(rank, "fast"), self.state(rank), []
        for group, broadcast in [(None, False), (dist.new_group(), True), (None, True)] * runs:
            for piece in self.workload.pieces(self.layout, rank):
                content.spoil(state[piece.name].data, piece, 0, 1)
            with Checkpointer(STORE, "run", host=host, process_group=group, read_only=True) as ckpt:
                dist.barrier()
                began = time.perf_counter()
                ckpt.restore(state, broadcast=broadcast)
                seconds.append(time.perf_counter() - began)
                dist.barrier()
            for piece in self.workload.pieces(self.layout, rank):
                if (where := content.first_wrong(state[piece.name].data, piece, 0, 1)) is not None:
                    raise SystemExit(f"{piece.name} is wrong at {where} on rank {rank}.")
        dist.destroy_process_group()
        return seconds


def main(
    mbit: float = 400,
    faster: float = 8,
    hosts: int = 11,
    workers_per_host: int = 1,
    mib: int = 4096,
    weights_only: bool = False,
    runs: int = 3,
) -> None:
    enter_own_namespaces()
    machines, nodes = [f"host{number}" for number in range(hosts)], [f"node{number}" for number in range(6)]
    links = dict.fromkeys(machines, mbit) | {f"{name}fast": mbit * faster for name in machines}
    network = Network(dict.fromkeys([*nodes, "writer"]) | links, 60_000, "bfifo")
    for name in filter(links.get, links):
        queue_bytes = max(int(links[name] * 625), 250_000)  # 5 ms, and at least four packets
        network.tc(name, f"qdisc change DEVICE parent 1:1 handle 2: bfifo limit {queue_bytes}")
    workload, layout = Workload(Model.DENSE, mib * MIB, 8), WorkloadLayout(hosts * workers_per_host, weights_only)
    (forks := multiprocessing.get_context("forkserver")).set_forkserver_preload(["shardline.torch"])
    with (
        TemporaryDirectory(prefix="shardline-") as temporary,
        ProcessPoolExecutor(max(layout.workers, workload.writers), forks, max_tasks_per_child=1) as pool,
    ):
        network.start_store(folder := Path(temporary), nodes)
        list(pool.map(Job(folder, workload, WorkloadLayout(8), ["writer"]).save, range(workload.writers)))
        by_rank = pool.map(partial(Job(folder, workload, layout, machines).restore, runs), range(layout.workers))
        seconds = list(map(max, *by_rank))
        network.stop_all()
    print(workload.grid(layout.workers))
    for number, way in enumerate(_WAYS):
        judge(f"Restore, {way} (s)", seconds[number :: len(_WAYS)])


if __name__ == "__main__":
    typer.run(main)
