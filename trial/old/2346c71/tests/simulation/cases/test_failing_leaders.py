"""A leader that is alive, but cannot serve, does not keep a healthy standby from leading."""

import asyncio

import pytest

from shardline.catalog import Catalog
from shardline.runtime.tasks import in_thread
from simulation import etcd
from simulation.cases.test_catalog_copies import PAIR, commit, first_commit
from simulation.cases.test_partitions import cut, watch_leaders
from simulation.cases.test_snapshots import MODEL
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.network import Pipe
from simulation.programs import Action, Job, Program


async def commit_within(cluster: Cluster, history: History, seconds: float) -> None:
    job = Job(cluster, history, MODEL, Program([Action("save", 2)] * 60, 1, overwrite=True, save_deadline=20))
    assert await job.changed.until(lambda: "committed" in job.outcomes, seconds)
    job.kill()


class TakesTheLeadBack(Exception):
    pass


GETS_IT_BACK = pytest.mark.xfail(strict=True, raises=TakesTheLeadBack, reason="One ended term holds nobody off.")


@pytest.mark.parametrize(
    ("direction", "domains", "standby_lacks_a_node"),
    [
        *((direction, domains, False) for direction in ("both ways", "outwards") for domains in (3, 6)),
        ("outwards", 6, True),
        pytest.param("both ways", 6, True, marks=GETS_IT_BACK),
    ],
)
def test_if_its_path_to_etcd_drops_large_packets(
    direction: str, domains: int, standby_lacks_a_node: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    if not keeps_the_lead(30, direction, standby_lacks_a_node, monkeypatch, domains):
        raise TakesTheLeadBack


@pytest.mark.xfail(strict=True, raises=TakesTheLeadBack, reason="It is held off for only ten minutes.")
def test_a_better_connected_one_that_still_cannot_use_etcd_never_gets_the_lead_back(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    if not keeps_the_lead(700, "outwards", True, monkeypatch):
        raise TakesTheLeadBack


def keeps_the_lead(
    seconds: float, direction: str, standby_lacks_a_node: bool, monkeypatch: pytest.MonkeyPatch, domains: int = 6
) -> bool:
    async def script() -> bool:
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)
        for _ in range(5):
            await commit(cluster, history)

        def request_if_small(http: etcd._Http, verb: str, path: str, body: bytes | None, headers: object) -> None:
            if http._machine == leader and len(body or b"") > 1500:
                http._time_out()
            request(http, verb, path, body, headers)
            if http._machine == leader and direction == "both ways" and len(http.read()) > 1500:
                http._time_out()

        if standby_lacks_a_node:
            cut(cluster, [standby], ["server5"])
        monkeypatch.setattr(etcd._Http, "request", request_if_small)
        await commit_within(cluster, history, 150)
        return await watch_leaders(cluster, seconds) == [standby]

    cluster, history, request = Cluster(Loop(0), Shape(domains=domains, coordinators=2)), History(), etcd._Http.request
    return cluster.loop.run(script())


@pytest.mark.parametrize("direction", ["both ways", "outwards"])
def test_if_its_path_to_the_nodes_does(direction: str, monkeypatch: pytest.MonkeyPatch) -> None:
    async def script() -> None:
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)

        def transmit_if_small(pipe: Pipe) -> None:
            """The model is tiny, so any payload stands for a large packet."""
            is_out = pipe.here == leader and pipe.there in servers
            is_in = direction == "both ways" and pipe.there == leader and pipe.here in servers
            if (is_out or is_in) and any(each and (each[1] or len(each[0]) > 1500) for each in pipe.unsent):
                cluster.network.stalled[pipe] = None
            else:
                transmit(pipe)

        servers = set(cluster.nodes.values())
        monkeypatch.setattr(Pipe, "transmit", transmit_if_small)
        await commit_within(cluster, history, 60)
        assert await watch_leaders(cluster, 30) == [standby]

    cluster, history, transmit = Cluster(Loop(0), PAIR), History(), Pipe.transmit
    cluster.loop.run(script())


def test_if_it_is_of_an_earlier_release_and_claims_its_key_again_after_each_term_that_fails() -> None:
    async def keep_claiming(catalog: Catalog, address: str) -> None:
        expect = await in_thread(catalog.get, "leader")
        for number in range(10_000):
            assert expect
            claim = {"leader": f"{address} {number}".encode(), "leader-challenge": None}
            if not await in_thread(catalog.transact, {"leader": expect}, claim):
                return
            expect = await in_thread(catalog.get, "leader")
            await asyncio.sleep(0.1)

    async def script() -> None:
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)
        for name in (leader, standby):
            cluster.kill(name)
        cluster.new_process("old", standby).spawn(keep_claiming(cluster.etcd.catalog(standby), f"{standby}:7000"))
        await asyncio.sleep(1)
        cluster.start(leader)
        await commit_within(cluster, history, 15)

    cluster, history = Cluster(Loop(0), PAIR), History()
    cluster.loop.run(script())


def test_a_coordinator_that_was_paused_once_gets_the_lead_back_from_one_that_is_worse_connected() -> None:
    async def script() -> None:
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)
        cluster.processes[leader].pause()
        await asyncio.sleep(15)
        cluster.processes[leader].resume()
        await asyncio.sleep(10)
        assert cluster.leader() == standby
        cut(cluster, [standby], ["server5"])
        await asyncio.sleep(30)
        assert cluster.leader() == leader

    cluster, history = Cluster(Loop(0), Shape(domains=6, coordinators=2)), History()
    cluster.loop.run(script())


async def pause_until_deposed(cluster: Cluster, name: str) -> None:
    cluster.processes[name].pause()
    await asyncio.sleep(15)
    cluster.processes[name].resume()
    await asyncio.sleep(10)
    assert cluster.leader() != name


def test_one_that_is_held_off_gets_the_lead_from_a_leader_that_reaches_too_few_domains_to_save() -> None:
    async def script() -> None:
        cluster.nodes |= {"node2": "server0", "node3": "server0", "node4": "server1"}
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)
        for name in (leader, standby, leader):
            await pause_until_deposed(cluster, name)
        cut(cluster, [standby], ["server1"])
        await asyncio.sleep(60)
        assert cluster.leader() == leader
        await commit_within(cluster, history, 30)

    cluster, history = Cluster(Loop(0), Shape(domains=5, coordinators=2)), History()
    cluster.loop.run(script())


class Stalls(Exception):
    pass


STALLS = pytest.mark.xfail(strict=True, raises=Stalls, reason="Two ended terms hold a coordinator off for ten minutes.")


@pytest.mark.parametrize("ended_terms", [1, pytest.param(2, marks=STALLS)])
def test_one_whose_terms_have_ended_gets_the_lead_from_a_leader_that_a_host_has_lost(ended_terms: int) -> None:
    async def script() -> None:
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)
        for name in (leader, standby, leader)[: 2 * ended_terms - 1]:
            await pause_until_deposed(cluster, name)
        cut(cluster, [standby], [leader, "host0"])
        job = Job(cluster, history, MODEL, Program([Action("save", 2)] * 60, 3, overwrite=True, save_deadline=20))
        if not await job.changed.until(lambda: "committed" in job.outcomes, 120):
            assert cluster.leader() == standby
            raise Stalls

    cluster, history = Cluster(Loop(0), Shape(domains=3, coordinators=2, hosts=3)), History()
    cluster.loop.run(script())


def test_a_standby_that_reaches_no_node_leaves_the_lead_to_one_that_keeps_beginning_new_terms() -> None:
    async def script() -> None:
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)
        cut(cluster, [standby], cluster.nodes.values())
        await asyncio.sleep(15)
        for _ in range(4):
            cluster.kill(leader)
            cluster.start(leader)
            assert await watch_leaders(cluster, 10) == [leader]

    cluster, history = Cluster(Loop(0), PAIR), History()
    cluster.loop.run(script())
