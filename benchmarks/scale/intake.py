"""What a restore puts through each host's link, with and without `broadcast`, by the real planners and with no bytes.

    python -m benchmarks.scale.intake --size 5000GB --writers 2048 --readers 3072

A host takes in the blocks that it fetches for its workers, and those that it reads from storage for its peers. Its
share is the state's unique bytes over the number of hosts. Prints a line of JSON for each way.
"""

import json
import multiprocessing
import operator
from collections import defaultdict
from dataclasses import replace
from functools import partial
from random import Random

import numpy as np
import typer

from benchmarks.scale.columns import WORKERS_PER_HOST, filling_of, index_of, look_up
from shardline.adapter import boxes_of_range
from shardline.bench.workload import Model, WeightPiece, Workload, WorkloadLayout
from shardline.cli.options import parse_size
from shardline.format.manifest import Index
from shardline.plan.restore.fetches import NO_PARTITION, plan_fetches
from shardline.plan.restore.overlaps import Overlaps
from shardline.plan.restore.owners import HostDemand, Partitions, partitions_for, share_out
from shardline.torch.broadcast.shares import Shares


def shares_of(wanted: list[list[WeightPiece]]) -> list[list[WeightPiece]]:
    """Return what each rank fetches under `broadcast`. A dict stands in for the census, which needs a process group."""
    holders, rings = defaultdict(list), defaultdict(list)
    for rank, pieces in enumerate(wanted):
        for piece in pieces:
            holders[replace(piece, replica=0, replicas=1)].append(rank)
    for piece in sorted(holders, key=lambda piece: (piece.name, piece.offset)):
        rings[tuple(holders[piece])].append(piece)
    fetched: list[list[WeightPiece]] = [[] for _ in wanted]
    for ranks, pieces in rings.items():
        shares = Shares([(each.shape, each.item_bytes) for each in pieces], [n // WORKERS_PER_HOST for n in ranks])
        for rank, stretch in zip(ranks, shares.stretches, strict=True):
            for number, start, stop, _ in shares.items_in(stretch):
                for corner, shape in boxes_of_range((piece := pieces[number]).shape, start, stop):
                    offset = tuple(map(operator.add, piece.offset, corner))
                    fetched[rank].append(replace(piece, offset=offset, shape=shape))
    return fetched


def overlaps_of(index: Index, workers: dict[int, list[WeightPiece]]) -> Overlaps:
    return look_up(index, [filling_of(pieces, rank) for rank, pieces in workers.items()])[1]


def demands_of(index: Index, workers: dict[int, list[WeightPiece]]) -> HostDemand:
    return HostDemand(overlaps_of(index, workers).demands)


def fetched_by(index: Index, readers: int, owners: Partitions, host: int, workers: dict[int, list[WeightPiece]]) -> int:
    """Leave out what the host owns itself."""
    overlaps = overlaps_of(index, workers)
    own = partitions_for(owners, overlaps.demands, host)
    planned = plan_fetches(overlaps.demands, own, Random(host), readers)
    rounds = overlaps.rounds(planned, lambda fetch: fetch.partition != NO_PARTITION)
    sizes = ((each.fetch.partition, each.size) for fetches, _ in rounds for each in fetches)
    return sum(size for partition, size in sizes if partition == NO_PARTITION or own.owner[partition] != host)


def main(
    size: str = "5000GB", model: Model = Model.DENSE, writers: int = 2048, readers: int = 3072, processes: int = 8
) -> None:
    workload, hosts = Workload(model, parse_size(size), writers), readers // WORKERS_PER_HOST
    index, share = index_of(workload), workload.unique_bytes() / hosts
    wanted = [list(workload.pieces(WorkloadLayout(readers), rank)) for rank in range(readers)]
    for broadcast in (False, True):
        by_rank = list(enumerate(shares_of(wanted) if broadcast else wanted))
        by_host = [dict(by_rank[first : first + WORKERS_PER_HOST]) for first in range(0, readers, WORKERS_PER_HOST)]
        with multiprocessing.get_context("fork").Pool(processes) as pool:
            partitions = share_out(pool.map(partial(demands_of, index), by_host))
            fetched = pool.starmap(partial(fetched_by, index, readers, partitions), enumerate(by_host))
        taken = np.bincount(partitions.owner, partitions.stop - partitions.start, hosts) + fetched
        figures = {"share_gb": share / 1e9, "mean_gb": taken.mean() / 1e9, "most_gb": taken.max() / 1e9}
        figures |= {"mean_over_share": taken.mean() / share, "most_over_share": taken.max() / share}
        print(json.dumps({"broadcast": broadcast} | {name: round(each, 2) for name, each in figures.items()}))


if __name__ == "__main__":
    typer.run(main)
