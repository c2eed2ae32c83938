"""What it costs the leader to know where the fragments of a checkpoint of full size are.

    python benchmarks/bookkeeping.py --terabytes 5 --nodes 64 --disks 1

No disks and no network: the leader's own code, on made-up listings. Prints a line of JSON, in seconds. A `pause` is the
longest that its event loop stood still; after one of a second, a standby would take over. `--disks` nodes share a
failure domain, and `--crowded` places the fragments without regard to that, as releases before domains did.
"""

import asyncio
import gc
import json
import random
import sys
import time
from collections.abc import Awaitable
from functools import partial

import msgspec
import typer

from shardline.coordinator.nodes.fragment_map import FragmentMap
from shardline.coordinator.nodes.health import NodeState
from shardline.coordinator.nodes.registry import NodeRegistry, consult
from shardline.coordinator.upkeep.repair_plan import assess, list_jobs
from shardline.format.records import SaveId
from shardline.format.segments import Segment
from shardline.limits import SECTION_BYTES
from shardline.protocol.listing import pack_holding
from shardline.rpc.client import Client
from shardline.runtime.tasks import TaskScope, run_all

SAVE = SaveId("run", 1)
HOSTS = 384
"""Each wants a quarter of the weights, and its share of the rest."""


def registry_holding(segments: list[Segment], nodes: int, disks: int, is_crowded: bool) -> NodeRegistry:
    listings: list[list[tuple[int, int, bool]]] = [[] for _ in range(nodes)]
    for segment in segments:
        spread = [
            disks * domain + random.randrange(disks) for domain in random.sample(range(nodes // disks), segment.width)
        ]
        for index, number in enumerate(random.sample(range(nodes), segment.width) if is_crowded else spread):
            listings[number].append((segment.id, index, True))
    registry = NodeRegistry(Client(""), TaskScope())
    for number, listing in enumerate(listings):
        holdings = {SAVE: pack_holding(listing)}
        name, address, domain = str(number), f"10.0.0.{number}:7100", f"server{number // disks}"
        registry.nodes[name] = NodeState(name, address, up=True, holdings=holdings, domain=domain)
    return registry


async def timed(name: str, work: Awaitable[object]) -> dict[str, float]:
    task, started, pause = asyncio.ensure_future(work), time.monotonic(), 0.0
    while not task.done():
        before = time.monotonic()
        await asyncio.wait([task], timeout=0.005)
        pause = max(pause, time.monotonic() - before)
    task.result()
    return {name: time.monotonic() - started, f"{name}_pause": pause}


async def measure(size: float, nodes: int, disks: int, is_crowded: bool) -> dict[str, float]:
    segments = [Segment(random.getrandbits(63), SECTION_BYTES, 8, 2) for _ in range(int(size / SECTION_BYTES))]
    registry = registry_holding(segments, nodes, disks, is_crowded)
    up = registry.up()

    weights, optimizer = segments[: len(segments) * 16 // 100], segments[len(segments) * 16 // 100 :]
    wanted_by_host = [weights[host % 4 :: 4] + optimizer[host::HOSTS] for host in range(HOSTS)]

    async def locate(wanted: list[Segment]) -> None:
        msgspec.msgpack.encode(await registry.placements(SAVE, wanted))

    return (
        await timed("confirm", consult(up, SAVE, segments, FragmentMap.tolerance))
        | await timed("examine_healthy", consult(up, SAVE, segments, partial(assess, up)))
        | await timed("examine_node_lost", consult(up, SAVE, segments, partial(list_jobs, SAVE, up[1:], up[1:])))
        | await timed("locate_for_all_hosts", run_all(map(locate, wanted_by_host), HOSTS))
    )


def main(terabytes: float = 5, nodes: int = 64, disks: int = 1, crowded: bool = False) -> None:
    gc.set_threshold(1_000_000)  # both as in a server
    sys.setswitchinterval(0.001)
    figures = asyncio.run(measure(terabytes * 1e12, nodes, disks, crowded))
    print(json.dumps({name: round(value, 3) for name, value in figures.items()}))


if __name__ == "__main__":
    typer.run(main)
