"""Hosts with little memory. A simulated state is tiny, so each host is told its footing and does not measure it."""

import asyncio
import contextlib
import math
from random import Random
from unittest.mock import patch

from msgspec.structs import replace

from shardline.agent.save import allowances
from shardline.plan.footing import Footing
from shardline.runtime import clock
from simulation.cluster import Cluster

ONE_ARENA, MIRRORS_ON_DISK, TWO_OF_EACH = Footing(1, 0, True), Footing(2, 0, True), Footing(2, 2, True)


def draw_footings(seed: int, hosts: int) -> tuple[Footing, ...]:
    """Half of the seeds have all the memory that they want. In the others, the hosts are mostly alike."""
    random, tight = Random(f"footings {seed}"), [ONE_ARENA, ONE_ARENA, MIRRORS_ON_DISK, TWO_OF_EACH]
    if random.random() < 0.5:
        return ()
    return (
        (random.choice(tight),) * hosts
        if random.random() < 0.7
        else tuple(random.choices([*tight, Footing()], k=hosts))
    )


def as_the_shape_says(cluster: Cluster) -> contextlib.AbstractContextManager[object]:
    def choose(share: int, memory: float, disk: float, is_mirrored: bool) -> Footing:
        footing = cluster.footings.get(getattr(clock.CURRENT.get(), "machine", ""), Footing())
        return footing if is_mirrored else replace(footing, mirrors=0)

    return patch.object(allowances, "choose_footing", choose) if cluster.footings else contextlib.nullcontext()


def spend_budgets(cluster: Cluster, hosts: list[str]) -> None:
    """These hosts may write no more, and all others as much as they like."""
    cluster.spent_until |= dict.fromkeys(cluster.spent_hosts, cluster.loop.now) | dict.fromkeys(hosts, math.inf)
    cluster.spent_hosts = set(hosts)
    cluster.has_spent |= bool(hosts)
    for host, agent in cluster.living_agents().items():
        agent.wear.writes_a_day = 0 if host in hosts else math.inf


async def spend_budgets_now_and_then(cluster: Cluster, seed: int) -> None:
    random = Random(f"budgets {seed}")
    try:
        while seed // 3 % 2:
            spend_budgets(cluster, random.choice([[], [], cluster.hosts, [random.choice(cluster.hosts)]]))
            await asyncio.sleep(random.expovariate(1))
    finally:
        spend_budgets(cluster, [])
