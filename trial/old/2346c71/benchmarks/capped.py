"""`shardline bench` on a store whose nodes' links are capped, with times as fractions of the links' limit.

    python benchmarks/capped.py --mbit 800

After the save, one host in six is lost, and a new launch restores. Then all agents are stopped, and another does.
"""

import json
from typing import Annotated

import links
import typer

from shardline.bench.job import BenchJob, BenchSettings, own_store, unwind_on_signals
from shardline.bench.machines import Machines
from shardline.bench.workload import Model, Workload, WorkloadLayout


def main(
    mbit: Annotated[float, typer.Option(help="Each node's link, each way.")],
    nodes: int = 6,
    writers: int = 24,
    readers: int = 20,
    workers_per_host: int = 4,
    gib: float = 4,
    model: Model = Model.DENSE,
) -> None:
    links.enter_own_network()
    unwind_on_signals()
    workload = Workload(model, int(gib * 2**30), writers)
    settings = BenchSettings(workload, (), saves=1, workers_per_host=workers_per_host, threads=writers > 64, warm=0.84)
    with own_store(nodes=nodes) as store, BenchJob(settings, store, Machines(), lambda _: None) as job:
        links.cap({process.port: mbit for process in store.processes if process.role == "node"})
        (save,), warm = job.save(), job.restore(WorkloadLayout(readers))
        job.lose_hosts(surviving=0)
        restore = job.restore(WorkloadLayout(readers))
    limit = nodes * mbit * 1e6 / 8
    figures = {
        "commit_seconds": save["commit_seconds"],
        "commit_of_limit": save["stored_bytes"] / limit / save["commit_seconds"],
        "stored_ratio": save["stored_bytes"] / save["unique_bytes"],
        "restore_seconds": restore["restore_seconds"],
        "restore_of_limit": restore["unique_bytes"] / limit / restore["restore_seconds"],
        "read_ratio": restore["node_bytes_out"] / restore["unique_bytes"],
        "busiest_node_ratio": restore["busiest_node_ratio"],
        "warm_seconds": warm["restore_seconds"],
        "warm_of_limit": warm["unique_bytes"] / limit / warm["restore_seconds"],
        "warm_read_ratio": warm["node_bytes_out"] / warm["unique_bytes"],
    }
    print(json.dumps({name: round(value, 3) for name, value in figures.items()}))


if __name__ == "__main__":
    typer.run(main)
