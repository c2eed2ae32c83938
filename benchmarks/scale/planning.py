"""What one plan costs the leader, with the process in which it plans. The hosts' layouts are made beforehand.

python -m benchmarks.scale.planning                            # 16,384 ranks with 660,000 names
python -m benchmarks.scale.planning --dense --writers 2048 --ranks 3072 --ranks-per-host 8
"""

import multiprocessing
import os
import time
from functools import partial

import typer

from benchmarks.scale.columns import filling_of
from benchmarks.scale.models import Kind, Model
from shardline.agent.save.host_layout import HostLayout
from shardline.bench import workload
from shardline.coordinator.launch.planner import make_plan
from shardline.format.tables import pack_layout


def layout_of(model: Model | workload.Workload, ranks: int, own: range) -> tuple[bytes, bytes]:
    if isinstance(model, Model):
        layouts = [model.state_of(rank, ranks).layout for rank in own]
    else:
        pieces = partial(model.pieces, workload.WorkloadLayout(ranks))
        layouts = [pack_layout(filling_of(pieces(rank), rank).layout) for rank in own]
    host = HostLayout(list(own), layouts)
    return host.digest, host.layout


def main(
    writers: int = 16_384, ranks: int = 0, names: int = 660_000, ranks_per_host: int = 4, dense: bool = False
) -> None:
    """`ranks` are those of a restart on another split."""
    model = workload.Workload(workload.Model.DENSE, 77 * 10**9, writers) if dense else Model(Kind.MOE, names, writers)
    all_ranks = range(ranks or writers)
    hosts = [all_ranks[first : first + ranks_per_host] for first in all_ranks[::ranks_per_host]]
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
        layouts = dict(pool.map(partial(layout_of, model, len(all_ranks)), hosts))
    began, cpu = time.monotonic(), sum(os.times()[:4])
    plan = make_plan(b"", layouts)
    seconds, cpu = time.monotonic() - began, sum(os.times()[:4]) - cpu
    sent = sum(map(len, layouts.values())) / 1e6
    what = f"{len(all_ranks):,} ranks, {plan.tensor_count:,} names, {sent:.0f} MB of layouts"
    print(f"{what}: {seconds:.2f} s, {cpu:.2f} CPU s")


if __name__ == "__main__":
    typer.run(main)
