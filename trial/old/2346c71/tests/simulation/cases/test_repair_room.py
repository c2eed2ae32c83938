"""Repair on disks that have less than two saves free. A margin comes before the room for later saves."""

import asyncio

import pytest

from shardline.limits import RESERVED_BYTES
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Drain, GetStatus, Status
from simulation.cases.test_cases import finish
from simulation.cases.test_kept import call, ls
from simulation.cases.test_upkeep import fragments_on, replace_disk
from simulation.cluster import Cluster, Shape
from simulation.disk import Drive
from simulation.history import History
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play

SAVES = 4


async def save(cluster: Cluster, history: History, count: int) -> list[str]:
    program = Program([Action("restore"), *[Action("save")] * count], 1, keep_last=SAVES)
    return await finish(Job(cluster, history, Model("main", (96, 300)), program), 60)


async def fill(cluster: Cluster, history: History) -> None:
    """A finished run takes half of what is stored, and the disks are left with room for half as much again."""
    await finish(Job(cluster, history, Model("finished", (96 * SAVES, 300)), Program([Action("save")], 1)), 60)
    await save(cluster, history, SAVES)
    for drive in cluster.drives.values():
        drive.capacity = RESERVED_BYTES + int(1.5 * drive.root.size())
    await asyncio.sleep(2)


def add_disk(cluster: Cluster) -> None:
    cluster.nodes["new"], cluster.drives["new"] = "server0", Drive()
    cluster.drives["new"].capacity = cluster.drives["node0"].capacity
    cluster.start("new")


@pytest.mark.parametrize(("domains", "margin"), [(4, 1), (6, 2)])
@pytest.mark.parametrize("replacement", ["under the old name", "under a new name", "by a drain"])
def test_a_new_disk_gets_all_that_the_old_one_held(domains: int, margin: int, replacement: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await fill(cluster, history)
        if replacement == "under the old name":
            replace_disk(cluster, "node0")
        else:
            add_disk(cluster)
            await asyncio.sleep(2)
        if replacement == "under a new name":
            cluster.kill("node0")
        if replacement == "by a drain":
            await call(cluster, Drain("node0", True), Done)
        await asyncio.sleep(40)
        assert await ls(cluster) == [margin] * (SAVES + 1)
        assert (await call(cluster, GetStatus(), Status)).drained == ["node0"] * (replacement == "by a drain")
        assert await save(cluster, history, 2) == ["committed"] * 2

    play(script, Shape(domains=domains))


def test_an_old_step_with_no_margin_takes_the_room_of_later_saves_while_a_node_is_down() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await fill(cluster, history)
        add_disk(cluster)
        cluster.drives["new"].capacity = RESERVED_BYTES + int(1.1 * cluster.drives["node0"].root.size())
        cluster.kill("node0")
        await asyncio.sleep(40)
        assert await ls(cluster) == [1] * (SAVES + 1)

    play(script, Shape(domains=4))


@pytest.mark.parametrize("shape", [Shape(domains=6), Shape(domains=8, spares=2)], ids=["4+2 on 6", "4+2 on 8"])
def test_what_a_smaller_disk_cannot_take_back_never_takes_the_room_of_later_saves(shape: Shape) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await fill(cluster, history)
        small = cluster.drives["node0"].root.size() // 2
        before = {name: len(fragments_on(cluster, name)) for name in cluster.drives if name != "node0"}
        replace_disk(cluster, "node0")
        cluster.drives["node0"].capacity = RESERVED_BYTES + small
        await asyncio.sleep(40)
        assert fragments_on(cluster, "node0")
        assert {name: len(fragments_on(cluster, name)) for name in before} == before
        assert await save(cluster, history, 2) == ["committed"] * 2

    play(script, shape)


def test_a_disk_that_has_lost_a_little_gets_it_back_with_less_than_two_saves_free() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await fill(cluster, history)
        mean = sum(drive.root.size() for drive in cluster.drives.values()) / len(cluster.drives)
        for drive in cluster.drives.values():
            drive.capacity = RESERVED_BYTES + drive.root.size() + int(0.7 * mean)
        await asyncio.sleep(5)
        node = max(cluster.drives, key=lambda name: len(fragments_on(cluster, name)))  # it will not pass for a new disk
        cluster.kill(node)
        cluster.drives[node].lose(next(path for path in fragments_on(cluster, node) if "/main/" in path))
        cluster.start(node)
        await asyncio.sleep(40)
        assert await ls(cluster) == [2] * (SAVES + 1)
        assert await save(cluster, history, 2) == ["committed"] * 2

    play(script, Shape(domains=8, spares=2))
