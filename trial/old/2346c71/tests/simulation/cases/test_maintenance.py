"""While a domain is away for announced maintenance, only what has no margin left is rebuilt."""

import asyncio

import pytest

from shardline.errors import InvalidInputError, NotFoundError, RefusedError
from shardline.format.records import Maintenance
from shardline.protocol.messages import Done
from shardline.protocol.node_api import Rebuild
from shardline.protocol.operator_api import AnnounceMaintenance, GetStatus, Status
from simulation.cases.test_cases import finish, start
from simulation.cases.test_kept import call, keep, ls, record
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.programs import Action
from simulation.scenario import play

SHAPE = Shape(domains=8, spares=2, coordinators=2)


async def announce(cluster: Cluster, domain: str, seconds: float | None) -> None:
    await call(cluster, AnnounceMaintenance(domain, seconds), Done)


async def shown(cluster: Cluster) -> Maintenance | None:
    return (await call(cluster, GetStatus(), Status)).maintenance


def test_maintenance_outlasts_its_leader_and_ends_by_itself() -> None:
    """The second leader has another clock, and has never heard what the absent node holds."""

    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 6)
        await announce(cluster, "server0", 200)
        began, rebuilds = cluster.loop.now, record(cluster, Rebuild)
        cluster.power_off("server0")
        await asyncio.sleep(130)
        cluster.kill(cluster.leader())
        await asyncio.sleep(60)
        left = await shown(cluster)
        assert left and left.domain == "server0" and 10 <= left.seconds_left < 40
        assert not rebuilds and min(await ls(cluster), key=str) == 1
        await asyncio.sleep(began + 240 - cluster.loop.now)
        assert await shown(cluster) is None and await ls(cluster) == [2] * 6

    play(script, SHAPE)


def test_what_has_no_margin_left_is_rebuilt_and_the_rest_when_the_operator_ends_it() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 6)
        await announce(cluster, "server0", 3600)
        rebuilds = record(cluster, Rebuild)
        cluster.power_off("server0")
        cluster.power_off("server1")
        await asyncio.sleep(40)
        assert min(await ls(cluster), key=str) == 1 and {each.is_urgent for each in rebuilds} == {True}
        await announce(cluster, "server0", None)
        await asyncio.sleep(10)
        assert await ls(cluster) == [2] * 6

    play(script, SHAPE)


def test_repair_goes_on_while_the_domain_is_up_and_saves_go_on_while_it_is_away() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 6)
        await announce(cluster, "server0", 3600)
        cluster.power_off("server1")
        await asyncio.sleep(30)
        assert await ls(cluster) == [2] * 6
        cluster.power_off("server0")
        assert await finish(start(cluster, history, Action("restore"), Action("save")), 60) == ["committed"] * 2

    play(script, SHAPE)


def test_it_is_refused_if_a_checkpoint_could_not_be_restored_without_the_domain() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        cluster.kill("node1")
        with pytest.raises(RefusedError, match="could not be restored"):
            await announce(cluster, "server0", 600)
        assert await shown(cluster) is None
        await announce(cluster, "server1", 600)

    play(script, Shape(domains=4))


def test_slips_are_refused_and_change_nothing() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await announce(cluster, "server0", 600)
        for seconds in (1_800_000, 0, -1, float("nan"), float("inf")):
            with pytest.raises(InvalidInputError):
                await announce(cluster, "server0", seconds)
        with pytest.raises(NotFoundError):
            await announce(cluster, "node0", 600)
        with pytest.raises(RefusedError, match="only one"):
            await announce(cluster, "server1", 600)
        await announce(cluster, "server1", None)
        left = await shown(cluster)
        assert left and left.domain == "server0" and 590 < left.seconds_left <= 600

    play(script, SHAPE)
