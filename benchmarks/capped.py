"""`shardline bench` on a store whose nodes' links are capped, with times as fractions of the links' limit.

python benchmarks/capped.py --mbit 200 --nodes 6 --writers 2048 --readers 3072
"""

import json
from typing import Annotated

import links
import typer

from shardline.bench.job import Job, Settings, own_store, unwind_on_signals
from shardline.bench.machines import Machines
from shardline.bench.workload import Layout, Model, Workload


def main(
    mbit: Annotated[float, typer.Option(help="Each node's link, each way.")],
    nodes: int = 6,
    writers: int = 16,
    readers: int = 24,
    gib: float = 2,
    model: Model = Model.DENSE,
) -> None:
    links.enter_own_network()
    unwind_on_signals()
    settings = Settings(Workload(model, int(gib * 2**30), writers), readers=(), saves=1, threads=writers > 64)
    with own_store(nodes=nodes) as store, Job(settings, store, Machines(), lambda _: None) as job:
        links.cap({process.port: mbit for process in store.processes if process.role == "node"})
        (save,), restore = job.save(), job.restore(Layout(readers))
    limit = nodes * mbit * 1e6 / 8
    figures = {
        "commit_seconds": save["commit_seconds"],
        "commit_of_limit": save["stored_bytes"] / limit / save["commit_seconds"],
        "stored_ratio": save["stored_bytes"] / save["unique_bytes"],
        "restore_seconds": restore["restore_seconds"],
        "restore_of_limit": restore["unique_bytes"] / limit / restore["restore_seconds"],
        "read_ratio": restore["node_bytes_out"] / restore["unique_bytes"],
        "busiest_node_ratio": restore["busiest_node_ratio"],
    }
    print(json.dumps({name: round(value, 3) for name, value in figures.items()}))


if __name__ == "__main__":
    typer.run(main)
