"""Faults that once stopped an intact store, or cost it a save or a checkpoint."""

import asyncio

import pytest

from shardline.coordinator import collector
from shardline.errors import CatalogLostError
from shardline.plan import save as save_plan
from shardline.wire.messages import Continue, Message
from shardline.wire.node_api import PutFragment
from simulation.cluster import Cluster, Shape
from simulation.copies import COPY, rehearsed
from simulation.disk import Drive, Folder
from simulation.history import History
from simulation.loop import Process
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play
from simulation.test_cases import MODEL, finish, start
from simulation.test_kept import keep, ls
from simulation.test_upkeep import fragments_on


async def leave_three_witnesses(cluster: Cluster) -> None:
    """Kill all nodes but the first three, slowly enough for the leader to take each out of the quorum."""
    for node in list(cluster.nodes)[3:]:
        cluster.kill(node)
        await asyncio.sleep(3)
    assert any(text.startswith("3 nodes are witnesses") for _, _, text in cluster.trace)


@pytest.mark.parametrize("name", ["spare", "node0"])
def test_one_node_of_a_copy_does_not_stop_a_store_whose_few_witnesses_have_lost_their_notes(name: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        copy = Drive()
        copy.root = rehearsed(cluster.drives["node0"].root, cluster.random) or copy.root
        await leave_three_witnesses(cluster)
        cluster.kill("coordinator0")
        for node in ("node0", "node1"):
            cluster.kill(node)
            cluster.drives[node].root = Folder()
        for each in ("coordinator0", "node0", "node1", "node3", "node4"):  # node5 stays away, so the leader waits
            if each != name:
                cluster.start(each)
        await asyncio.sleep(2)
        address = cluster.address_of(name) if name in cluster.nodes else "stray:7100"
        cluster.start_node(COPY, name, address, copy, cluster.store)
        await asyncio.sleep(5)
        assert not [text for _, _, text in cluster.trace if "catalog is behind" in text]
        cluster.kill(COPY)
        cluster.start_servers()
        assert await finish(start(cluster, history, Action("restore"), Action("save"))) == ["committed"] * 2

    play(script, Shape(domains=6))


def test_a_few_witnesses_still_show_a_rollback_to_many_nodes_that_were_away() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 1)
        await leave_three_witnesses(cluster)
        cluster.kill("coordinator0")
        before = dict(cluster.etcd.keys)
        cluster.start("coordinator0")
        await asyncio.sleep(10)
        cluster.kill("coordinator0")
        cluster.etcd.keys = before
        cluster.start_servers()
        await asyncio.sleep(10)
        with pytest.raises(CatalogLostError):
            await ls(cluster)
        assert [each.name for each in cluster.violations] == ["storm: false catalog loss"]
        cluster.violations.clear()  # the auditor was not told of the rollback

    play(script, Shape(domains=7))


def test_a_node_that_restarts_in_a_save_is_used_again_by_a_host_that_cannot_do_without_it() -> None:
    """The host reaches two of three servers. If it gives up on one, it waits 30 s for each disk of the third."""

    async def script(cluster: Cluster, history: History) -> None:
        def restart_once(sender: Process, target: str, message: Message) -> None:
            if isinstance(message, PutFragment) and target == "server0":
                cluster.taps.remove(restart_once)
                is_due.set()

        is_due = asyncio.Event()
        await keep(cluster, history, 1)
        cluster.kill("node1")
        await asyncio.sleep(2)
        cluster.network.cuts += [({"host0"}, {"server2"}), ({"server2"}, {"host0"})]
        cluster.taps.append(restart_once)
        job = Job(cluster, history, MODEL, Program([Action("save")], 1, overwrite=True, first_step=10))
        await is_due.wait()
        cluster.kill("node0")
        await asyncio.sleep(0.1)
        cluster.start("node0")
        assert await finish(job, 25) == ["committed"]

    play(script, Shape(domains=3, disks=2))


def test_repair_and_the_collector_leave_each_fragment_of_a_stripe_on_its_own_disk(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await keep(cluster, history, 20)
        for node in cluster.nodes_on("server0"):
            cluster.kill(node)
            await asyncio.sleep(20)
            cluster.start(node)
            await asyncio.sleep(2)
        await asyncio.sleep(90)
        held = [(node, *path.rsplit(".", 1)) for node in cluster.nodes for path in fragments_on(cluster, node)]
        segments = {segment for _, segment, _ in held}
        assert len({(node, segment) for node, segment, _ in held}) == len(held), "a disk has two of a stripe"
        assert len({(segment, index) for _, segment, index in held}) == len(held) == 6 * len(segments)

    monkeypatch.setattr(collector, "CALM_SECONDS", 30)
    play(script, Shape(domains=3, disks=3))


@pytest.mark.parametrize("fault", ["restarts", "stalls"])
def test_a_save_commits_if_one_node_is_lost_in_mid_stream_and_another_dies_before_the_commit(
    monkeypatch: pytest.MonkeyPatch, fault: str
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        def watch(sender: Process, target: str, message: Message) -> None:
            if isinstance(message, Continue):
                holders.append(cluster.nodes_on(target)[0])
                is_streaming.set()
            elif isinstance(message, PutFragment) and sender.name == "coordinator0":
                is_uploaded.set()

        holders, is_streaming, is_uploaded = list[str](), asyncio.Event(), asyncio.Event()
        cluster.taps.append(watch)
        job = Job(cluster, history, Model("main", (1100, 8192)), Program([Action("save")], 1))
        await is_streaming.wait()
        if fault == "restarts":
            cluster.kill(holders[0])
            cluster.start(holders[0])
        else:
            cluster.processes[holders[0]].pause()
        await is_uploaded.wait()
        cluster.kill(holders[1])
        assert await finish(job, 30) == ["committed"]

    monkeypatch.setattr(save_plan, "SEGMENTS_AT_ONCE", 1)  # so that 69 MiB make one segment of three sections
    play(script, Shape(domains=8, spares=2))
