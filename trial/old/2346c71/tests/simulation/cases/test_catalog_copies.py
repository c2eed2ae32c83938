"""A coordinator whose etcd has another URL than the store's may be on a copy, and must not become a second leader."""

import asyncio

import pytest

from shardline.errors import ShardlineError, UnavailableError
from shardline.protocol.coordinator_api import Find, Found
from shardline.protocol.operator_api import Recover, Recovered
from shardline.rpc.client import Client
from simulation.cases.test_cases import finish, start
from simulation.cases.test_kept import call
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.etcd import Etcd
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action
from simulation.scenario import play

PAIR = Shape(domains=3, coordinators=2)


async def commit(cluster: Cluster, history: History, seconds: float = 20) -> None:
    assert await finish(start(cluster, history, Action("restore"), Action("save"), ranks=1), seconds) == ["committed"]


async def first_commit(cluster: Cluster, history: History) -> tuple[str, str]:
    """Return the leader and the standby."""
    await commit(cluster, history)
    await asyncio.sleep(5)
    leader, standby = sorted(cluster.coordinators, key=cluster.leader().__ne__)
    return leader, standby


def copy_etcd(cluster: Cluster) -> Etcd:
    copy = Etcd(cluster.network)
    copy.keys, copy.revision = dict(cluster.etcd.keys), cluster.etcd.revision
    return copy


def restart(cluster: Cluster, name: str, etcd: Etcd, url: str = "") -> None:
    cluster.kill(name)
    cluster.start_coordinator(name, etcd, f"{name}:7000", url=url)


async def latest_step_at(cluster: Cluster, coordinator: str) -> int | None:
    async def ask() -> int | None:
        try:
            return (await Client(TOKEN).call(f"{coordinator}:7000", Find("main", None), Found)).checkpoint.step
        except ShardlineError:
            return None

    return await cluster.new_process(f"command{cluster.random.random()}", "desk").spawn(ask())


@pytest.mark.parametrize("how", ["started on the copy", "copied into its etcd"])
def test_a_standby_on_a_copy_does_not_take_over_from_a_paused_leader_that_it_has_never_heard(how: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        leader, standby = await first_commit(cluster, history)
        cluster.processes[leader].pause()
        restart(cluster, standby, copy := copy_etcd(cluster) if how == "started on the copy" else Etcd(cluster.network))
        if how == "copied into its etcd":
            copy.revision = 1000  # so that the copied leader key ends the standby's term on the blank catalog
            await asyncio.sleep(5)
            copy.keys = dict(cluster.etcd.keys)
        job = start(cluster, history, Action("restore"), Action("save"), ranks=1)
        await asyncio.sleep(20)
        acknowledged = max(each.step for each in history.committed())
        asking = asyncio.create_task(latest_step_at(cluster, leader))
        await asyncio.sleep(0.1)
        cluster.processes[leader].resume()
        assert await asking in (acknowledged, None)
        assert not job.outcomes
        job.kill()
        await commit(cluster, history)

    play(script, PAIR)


def test_a_leader_that_comes_back_on_a_copy_leaves_the_store_to_its_standby() -> None:
    """The copy's leader key names its own address, so it needs no challenge to lead there."""

    async def script(cluster: Cluster, history: History) -> None:
        leader, standby = await first_commit(cluster, history)
        restart(cluster, leader, copy_etcd(cluster))
        await asyncio.sleep(10)
        assert [await latest_step_at(cluster, each) for each in (leader, standby)] == [None, 1]
        await commit(cluster, history)

    play(script, PAIR)


@pytest.mark.parametrize("survivor", ["the first leader", "its successor", "the standby"])
def test_either_url_of_one_etcd_does_for_a_cold_start_once_a_probe_has_passed(survivor: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        leader, standby = await first_commit(cluster, history)
        restart(cluster, standby, cluster.etcd, "an alias")
        await asyncio.sleep(5)
        cluster.kill(leader)
        if survivor != "the standby":
            await commit(cluster, history, 6)
        cluster.kill(standby)
        if survivor == "the first leader":
            cluster.start(leader)
        else:
            restart(cluster, standby, cluster.etcd, "an alias")
        await commit(cluster, history, 6)

    play(script, PAIR)


@pytest.mark.parametrize("new_etcd", ["up to date", "old", "blank"])
def test_an_operator_moves_the_store_to_an_etcd_at_another_url(new_etcd: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        cluster.start_servers()
        await first_commit(cluster, history)
        old = copy_etcd(cluster)
        await commit(cluster, history)
        etcd = {"up to date": copy_etcd(cluster), "old": old, "blank": Etcd(cluster.network)}[new_etcd]
        moved, *others = cluster.coordinators
        restart(cluster, moved, etcd)
        for name in others:  # The operator stops them, and only later starts them on the new etcd.
            cluster.kill(name)
        await asyncio.sleep(5)
        with pytest.raises(UnavailableError, match="--move-catalog"):
            await call(cluster, Recover(force=False), Recovered)
        assert (await call(cluster, Recover(force=False, moves_catalog=True), Recovered)).is_done
        await commit(cluster, history)
        for name in cluster.coordinators:
            restart(cluster, name, etcd)
        await commit(cluster, history, 6)
        assert [*cluster.violations, *history.check()] == []

    cluster = Cluster(Loop(0), PAIR)  # the auditor would watch the wrong etcd
    cluster.loop.run(script(cluster, History()))


def test_a_store_goes_on_by_itself_once_all_its_coordinators_have_a_new_url() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await first_commit(cluster, history)
        for name in cluster.coordinators:
            restart(cluster, name, cluster.etcd, "a new name")
        await commit(cluster, history, 8)

    play(script, PAIR)


def test_the_only_coordinator_of_a_store_recovers_into_a_blank_etcd_at_another_url_without_the_flag() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        cluster.start_servers()
        await commit(cluster, history)
        restart(cluster, "coordinator0", Etcd(cluster.network))
        assert (await call(cluster, Recover(force=False), Recovered)).is_done
        await commit(cluster, history)

    cluster = Cluster(Loop(0), Shape(domains=3))
    cluster.loop.run(script(cluster, History()))


def test_no_move_to_a_copy_is_made_while_the_leader_serves() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        leader, standby = await first_commit(cluster, history)
        restart(cluster, standby, copy_etcd(cluster))
        await asyncio.sleep(5)
        store, cluster.store = cluster.store, f"shardline://{standby}:7000"
        with pytest.raises(UnavailableError, match="is a copy"):
            await call(cluster, Recover(force=False, moves_catalog=True), Recovered)
        cluster.store = store
        cluster.processes[leader].pause()
        await asyncio.sleep(10)
        assert await latest_step_at(cluster, standby) is None

    play(script, PAIR)
