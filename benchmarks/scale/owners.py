"""What it costs the leader to assign owners, when each host wants a quarter of the weights and a share of its own.

python -m benchmarks.scale.owners --hosts 1536 --hosts 3072 --hosts 6144 --hosts 12288
"""

import time
from typing import Annotated

import msgspec
import numpy as np
import typer

from shardline.coordinator.launch.owners import answer
from shardline.format.tables import pack_table
from shardline.limits import BLOCK_BYTES
from shardline.plan.restore.owners import DemandedRuns
from shardline.protocol.coordinator_api import LaunchId, RestoreId
from shardline.protocol.restore_api import Demand

_QUARTER_BYTES, _OPTIMIZER_BYTES, _RUNS = 186 << 30, 3912 << 30, 3


def demand_of(host: int, hosts: int) -> Demand:
    own = _OPTIMIZER_BYTES // hosts // BLOCK_BYTES * BLOCK_BYTES
    start, size = np.array([[host % 4 * _QUARTER_BYTES, 4 * _QUARTER_BYTES + host * own], [_QUARTER_BYTES, own]])
    runs = pack_table(DemandedRuns(start, start + size, size))
    return Demand(RestoreId(LaunchId("run", "launch"), 0, 8 * hosts), [], host, f"host-{host}:7200", runs, 0)


def main(hosts: Annotated[list[int], typer.Option(help="May be given several times.")]) -> None:
    for count in hosts:
        demands, seconds = [demand_of(host, count) for host in range(count)], []
        for _ in range(_RUNS):
            began, (owners, _) = time.process_time(), answer(demands)
            seconds.append(time.process_time() - began)
        size = len(msgspec.msgpack.encode(owners))
        print(f"{count} hosts: {min(seconds):.2f} to {max(seconds):.2f} CPU s, and one answer of {size / 1e3:.0f} kB")


if __name__ == "__main__":
    typer.run(main)
