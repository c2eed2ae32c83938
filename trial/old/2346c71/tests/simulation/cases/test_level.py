"""The disks stay within ten points of each other, whichever were replaced or away."""

import asyncio
from collections import Counter

import pytest

from shardline.coordinator.upkeep import repair
from shardline.protocol.node_api import DropDuplicates, Rebuild
from simulation.cases.test_cases import finish
from simulation.cases.test_kept import ls, record
from simulation.cases.test_upkeep import fragments_on, replace_disk
from simulation.cluster import Cluster, Shape
from simulation.disk import Folder
from simulation.history import History
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play

KEPT = 40
WIDE = Shape(domains=7, disks=2, spares=1, section_blocks=2)
"""Its stripes are 4+2, so each leaves out one server and one disk of every other."""


async def save(cluster: Cluster, history: History, count: int) -> None:
    program = Program([Action("restore"), *[Action("save")] * count], 1, keep_last=KEPT)
    await finish(Job(cluster, history, Model("main", (96, 300)), program), 600)


async def fill(cluster: Cluster, history: History) -> None:
    """Save, and then shrink the disks until they are 60% full on average."""
    await save(cluster, history, KEPT)
    await asyncio.sleep(3)
    mean = sum(drive.root.size() for drive in cluster.drives.values()) / len(cluster.drives)
    for drive in cluster.drives.values():
        drive.capacity = int(mean / 0.6)


def percents(cluster: Cluster) -> list[int]:
    return [round(100 * drive.usage().used / drive.usage().total) for drive in cluster.drives.values()]


async def assert_comes_to_rest_level(cluster: Cluster) -> None:
    """Also check that the margin never falls meanwhile, and that no fragment returns to a disk that gave it up."""
    held, gone = {node: set(fragments_on(cluster, node)) for node in cluster.nodes}, set[tuple[str, str]]()
    for _ in range(60):
        await asyncio.sleep(2)
        assert await ls(cluster) == [2] * KEPT
        for node, before in held.items():
            held[node] = set(fragments_on(cluster, node))
            gone |= {(node, path) for path in before - held[node]}
            assert not gone & {(node, path) for path in held[node]}
    rebuilds, drops = record(cluster, Rebuild), record(cluster, DropDuplicates)
    await asyncio.sleep(20)
    assert max(percents(cluster)) - min(percents(cluster)) <= 10, percents(cluster)
    assert not rebuilds and not drops
    assert set(Counter(path for paths in held.values() for path in paths).values()) == {1}


@pytest.mark.parametrize("seconds_down", [0, 1])
def test_a_disk_that_is_replaced_at_once_gets_most_of_its_fragments_back_from_repair(seconds_down: float) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await save(cluster, history, KEPT)
        before = len(fragments_on(cluster, "node0"))
        cluster.kill("node0")
        await asyncio.sleep(seconds_down)
        replace_disk(cluster, "node0")
        await asyncio.sleep(15)
        assert await ls(cluster) == [2] * KEPT and len(fragments_on(cluster, "node0")) > 0.8 * before

    play(script, WIDE)


def test_a_large_repair_does_not_wait_for_the_link_of_the_new_disk(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await save(cluster, history, KEPT)
        before = len(fragments_on(cluster, "node0"))
        replace_disk(cluster, "node0")
        await asyncio.sleep(2)
        assert await ls(cluster) == [2] * KEPT and len(fragments_on(cluster, "node0")) < before / 2

    monkeypatch.setattr(repair, "_SMALL_REPAIR_FRAGMENTS", 8)
    play(script, WIDE)


def test_a_disk_that_is_replaced_after_its_repair_is_filled_from_the_others() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await fill(cluster, history)
        cluster.kill("node0")
        await asyncio.sleep(30)
        cluster.drives["node0"].root = Folder()
        cluster.start("node0")
        await assert_comes_to_rest_level(cluster)

    play(script, WIDE)


@pytest.mark.parametrize("saves_meanwhile", [0, KEPT * 2 // 3])
def test_a_server_that_was_away_for_a_minute_ends_as_full_as_the_others(saves_meanwhile: int) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await fill(cluster, history)
        cluster.power_off("server0")
        await asyncio.sleep(30)
        await save(cluster, history, saves_meanwhile)
        await asyncio.sleep(30)
        cluster.power_on("server0")
        await assert_comes_to_rest_level(cluster)

    play(script, WIDE)


def test_nothing_moves_to_a_large_disk_whose_domain_has_its_share_of_every_stripe() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await fill(cluster, history)
        rebuilds = record(cluster, Rebuild)
        cluster.drives["node0"].capacity = 1 << 30
        await asyncio.sleep(30)
        assert not rebuilds

    play(script, Shape(domains=6, section_blocks=2))
