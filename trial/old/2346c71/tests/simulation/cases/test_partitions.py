"""Partitions around the leader, on virtual time, where a bound in seconds does not depend on the machine."""

import asyncio
from collections.abc import Iterable
from itertools import groupby

import pytest

from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play

OUTAGE_SECONDS = 30


def cut(cluster: Cluster, these: Iterable[str], those: Iterable[str]) -> None:
    one, other = set(these), set(those)
    cluster.network.cuts += [(one, other), (other, one)]


async def settle(cluster: Cluster) -> tuple[list[str], list[str]]:
    """Return the coordinators with the leader first, and the storage servers."""
    await asyncio.sleep(5)
    return sorted(cluster.coordinators, key=cluster.leader().__ne__), list(cluster.nodes.values())


async def watch_leaders(cluster: Cluster, seconds: float) -> list[str]:
    seen = []
    for _ in range(int(10 * seconds)):
        seen.append(cluster.leader())
        await asyncio.sleep(0.1)
    return [leader for leader, _ in groupby(seen)]


async def commit_in_time_and_watch(cluster: Cluster, history: History) -> list[str]:
    """Return who leads in turn, over two minutes in which a job keeps saving."""
    watching = asyncio.create_task(watch_leaders(cluster, 120))
    job = Job(cluster, history, Model("main"), Program([Action("save", after_seconds=2) for _ in range(50)], 3))
    assert await job.changed.until(lambda: "committed" in job.outcomes, OUTAGE_SECONDS)
    return await watching


@pytest.mark.parametrize("seed", range(8))
def test_the_lead_goes_to_the_standby_that_is_well_though_another_keeps_challenging(seed: int) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        (leader, good, bad), servers = await settle(cluster)
        cut(cluster, [bad], [leader, good, *servers[1:]])
        await asyncio.sleep(cluster.random.uniform(0, 4))
        cut(cluster, [leader], servers[1:])
        assert await commit_in_time_and_watch(cluster, history) == [leader, good]

    play(script, Shape(domains=6, coordinators=3), seed)


def test_a_leader_with_the_hosts_gives_way_to_a_standby_with_the_nodes_and_then_relays() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        (leader, standby), servers = await settle(cluster)
        cut(cluster, [leader], servers[1:])
        cut(cluster, [standby], cluster.hosts)
        assert await commit_in_time_and_watch(cluster, history) == [leader, standby]

    play(script, Shape(domains=6, coordinators=2, hosts=3))


def test_a_leader_that_can_still_commit_stays_if_its_standby_could_not_begin() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        (leader, standby), servers = await settle(cluster)
        cut(cluster, [leader, standby], servers[:2])
        cut(cluster, [leader], servers[2:4])  # too many for the leader to drop them as witnesses
        assert await commit_in_time_and_watch(cluster, history) == [leader]

    play(script, Shape(domains=6, coordinators=2))


def test_a_standby_that_reaches_more_nodes_takes_over_once_the_others_are_no_longer_witnesses() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        (leader, standby), servers = await settle(cluster)
        cut(cluster, [leader, standby], servers[:2])
        cut(cluster, [leader], servers[2:3])
        assert await commit_in_time_and_watch(cluster, history) == [leader, standby]

    play(script, Shape(domains=6, coordinators=2))


def test_a_node_whose_link_to_whoever_leads_keeps_failing_moves_the_lead_once() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        (leader, standby), servers = await settle(cluster)
        watching = asyncio.create_task(commit_in_time_and_watch(cluster, history))
        while not watching.done():
            cluster.network.cuts.clear()
            cluster.network.retransmit()
            cut(cluster, [cluster.leader()], servers[:1])
            await asyncio.sleep(20)
        assert watching.result() == [leader, standby]

    play(script, Shape(domains=6, coordinators=2))


def test_a_hung_disk_does_not_move_the_lead() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        (leader, _), _ = await settle(cluster)
        cluster.drives["node0"].is_hung = True
        assert await commit_in_time_and_watch(cluster, history) == [leader]

    play(script, Shape(domains=6, coordinators=2))
