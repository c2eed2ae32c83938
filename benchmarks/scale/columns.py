"""What planning a restore costs one host and the leader at the real size, with the payloads left out.

    python -m benchmarks.scale.columns --size 5000GB --readers 1536 --readers 3072

The manifest is that of `shardline bench`'s model, from 2,048 writers. One host runs the agent's own planning in a
process of its own, up to the plans that its eight workers take in. The leader's part runs on the wants of all hosts.
Prints a line of JSON for each count of readers.
"""

import json
import multiprocessing
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from random import Random
from typing import Annotated

import numpy as np
import typer
from numpy.lib.stride_tricks import as_strided

from shardline import Shard
from shardline.bench.figures import Figures
from shardline.bench.workload import Model, WeightPiece, Workload, WorkloadLayout
from shardline.cli.options import parse_size
from shardline.coordinator.launch import owners
from shardline.format.lookup import Lookup
from shardline.format.manifest import Index, build_index
from shardline.format.tables import dump_columns, pack_table, unpack_table
from shardline.limits import MIB
from shardline.plan.layout import combine
from shardline.plan.restore.fetches import NO_PARTITION, plan_fetches
from shardline.plan.restore.overlaps import Overlaps
from shardline.plan.restore.owners import Partitions, no_partitions, partitions_for
from shardline.plan.save import plan_save
from shardline.protocol.agent_api import RestorePlan
from shardline.protocol.coordinator_api import LaunchId, RestoreId
from shardline.protocol.restore_api import Demand, Owners
from shardline.rpc.host_channel import SharedMemory
from shardline.worker.restore.blocks import RestoreTarget

WORKERS_PER_HOST = 8


def filling_of(pieces: Iterable[WeightPiece], rank: int) -> RestoreTarget:
    """The arrays have their real shapes, but all items of one are the same item."""
    state: dict[str, list[Shard]] = {}
    for each in pieces:
        array = as_strided(np.zeros(1, f"u{each.item_bytes}"), each.shape, [0] * len(each.shape))
        shard = Shard(array, each.global_shape, each.offset, each.replica, each.replicas)
        state.setdefault(each.name, []).append(shard)
    return RestoreTarget(state, rank, 0, 0)  # Only a PerRank cares for the world sizes.


def fillings_of(workload: Workload, layout: WorkloadLayout, host: int) -> list[RestoreTarget]:
    ranks = range(host * WORKERS_PER_HOST, (host + 1) * WORKERS_PER_HOST)
    return [filling_of(workload.pieces(layout, rank), rank) for rank in ranks]


def index_of(workload: Workload) -> Index:
    hosts = (
        fillings_of(workload, WorkloadLayout(workload.writers), n) for n in range(workload.writers // WORKERS_PER_HOST)
    )
    plan = plan_save(combine(filling.layout for filling in host) for host in hosts)
    return build_index(plan.tensors, plan.chunks)


def look_up(index: Index, fillings: list[RestoreTarget]) -> tuple[Lookup, Overlaps]:
    lookup = Lookup(index.root, [filling.layout for filling in fillings])
    keys = lookup.keys({number: index.pages[number] for number in lookup.tensor_pages()})
    overlaps = lookup.overlaps([index.pages[number] for number in index.root.pages_of_keys(keys)])
    assert not lookup.errors, lookup.errors
    return lookup, overlaps


def wants_of_host(workload: Workload, layout: WorkloadLayout, index: Index, host: int) -> bytes:
    return pack_table(look_up(index, fillings_of(workload, layout, host))[1].demands)


@contextmanager
def timed(figures: Figures, name: str) -> Iterator[None]:
    started = time.process_time()
    yield
    figures[f"{name}_cpu_seconds"] = figures.get(f"{name}_cpu_seconds", 0) + time.process_time() - started


def peak_mib() -> float:
    return int(Path("/proc/self/status").read_text().partition("VmHWM:")[2].split()[0]) / 1024


def lead(demands: list[Demand]) -> tuple[Figures, Owners]:
    figures: Figures = {}
    with timed(figures, "leader"):
        answers, _ = owners.answer(demands)
    return figures | {"leader_peak_mib": peak_mib()}, answers


def plan(workload: Workload, layout: WorkloadLayout, index: Index, host: int, homes: Owners) -> Figures:
    """Does what `HostRestore` and `BlockFetcher` do, short of sending and copying."""
    fillings, window = fillings_of(workload, layout, host), SharedMemory.create("window", MIB)
    figures: Figures = dict.fromkeys(["requests", "rounds", "fetched_bytes", "worker_pieces"], 0)
    with timed(figures, "look_up"):
        lookup, overlaps = look_up(index, fillings)
    with timed(figures, "host"):
        partitions = unpack_table(Partitions, homes.partitions) if homes.partitions else no_partitions()
        partitions = partitions_for(partitions, overlaps.demands, host)
        block_fetches = plan_fetches(overlaps.demands, partitions, Random(0), layout.workers)
        for fetches, pieces in overlaps.rounds(
            block_fetches, lambda block_fetch: block_fetch.partition != NO_PARTITION
        ):
            figures["rounds"] += 1
            figures["requests"] += len(fetches)
            figures["fetched_bytes"] += sum(fetch.size for fetch in fetches)
            for filling, own in zip(fillings, lookup.by_reader(pieces), strict=True):
                figures["worker_pieces"] += len(own)
                message = RestorePlan(own.counts.shape[1], dump_columns(own))
                with timed(figures, "of_which_workers"):
                    filling.begin(message, window)
    figures["host_cpu_seconds"] += figures["look_up_cpu_seconds"]
    return figures | {"host_peak_mib": peak_mib(), "runs_wanted": len(overlaps.demands)}


def main(
    readers: Annotated[list[int], typer.Option(help="A multiple of 8. May be given several times.")],
    size: str = "5000GB",
    model: Model = Model.FSDP,
    writers: int = 2048,
    transposed: bool = True,
    processes: Annotated[int, typer.Option(help="For working out what all hosts want.")] = 8,
) -> None:
    workload, spawn = Workload(model, parse_size(size), writers), multiprocessing.get_context("spawn")
    index = index_of(workload)
    for workers in readers:
        layout, hosts = WorkloadLayout(workers, transposed=transposed), workers // WORKERS_PER_HOST
        restore = RestoreId(LaunchId("run", "launch"), 0, workers)
        with ProcessPoolExecutor(processes, spawn) as pool:
            runs = pool.map(partial(wants_of_host, workload, layout, index), range(hosts), chunksize=4)
            demands = [Demand(restore, [], host, f"host-{host}:1", each, 0) for host, each in enumerate(runs)]
        with ProcessPoolExecutor(1, spawn, max_tasks_per_child=1) as fresh:
            figures, answers = fresh.submit(lead, demands).result()
            figures |= fresh.submit(plan, workload, layout, index, hosts // 3, answers).result()
        print(
            json.dumps({"model": model, "readers": workers} | {k: round(v, 2) for k, v in figures.items()}), flush=True
        )


if __name__ == "__main__":
    typer.run(main)
