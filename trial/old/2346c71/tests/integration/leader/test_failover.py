"""On etcd and with a standby, losing the leader or a member costs neither a save nor a restore."""

import asyncio
import contextlib
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
from harness import COMMITTED, PATIENCE, Cluster, eventually, in_background, outcome_of, tensor_of
from proxy import GET, PUT, TRANSACTION, before_etcd, before_nodes, holding

from shardline import InvalidInputError, UnavailableError
from shardline.catalog import SqliteCatalog
from shardline.coordinator.election.connectivity import Connectivity
from shardline.coordinator.election.leadership import campaign
from shardline.coordinator.leader import Leader, LeaderSettings
from shardline.protocol.coordinator_api import HostStatus, LaunchId, NodeHeartbeat
from shardline.protocol.messages import Message
from shardline.protocol.operator_api import GetStatus
from shardline.rpc.client import Client
from shardline.rpc.server import listen, serve

killed_or_paused = pytest.mark.parametrize("fate", ["killed", "paused"])


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path, etcd=3) as replicated:
        yield replicated


@contextlib.contextmanager
def lost(cluster: Cluster, name: str, fate: str) -> Iterator[None]:
    if fate == "paused":
        with cluster.frozen(name):
            yield
    else:
        cluster.local.kill(name)
        yield
        cluster.local.start(name)


def has_stepped_down(cluster: Cluster, name: str) -> bool:
    return "No longer leading" in cluster.log(name)


@killed_or_paused
def test_a_save_commits_though_the_leader_is_lost_during_its_upload(cluster: Cluster, fate: str) -> None:
    nodes = before_nodes(cluster)
    with cluster.launch("run", 4) as job, holding(nodes, PUT) as puts:
        saves = job.begin(1)
        puts.wait()
        with lost(cluster, cluster.leader_and_standby()[0], fate):
            puts.release()
            assert outcome_of(saves) == COMMITTED
            cluster.assert_restores("run", 1)
            job.commit(2)


@killed_or_paused
def test_a_save_commits_though_the_leader_is_lost_between_two_ranks_calls(cluster: Cluster, fate: str) -> None:
    with cluster.launch("run", 2) as job:
        early = job.begin(1, ranks=[0])
        with pytest.raises(TimeoutError):
            early[0].wait(1)
        with lost(cluster, cluster.leader_and_standby()[0], fate):
            assert outcome_of(early + job.begin(1, ranks=[1])) == COMMITTED
    cluster.assert_restores("run", 1)


@killed_or_paused
def test_a_restore_keeps_its_step_and_its_pin_though_the_leader_is_lost(cluster: Cluster, fate: str) -> None:
    nodes = before_nodes(cluster)
    early, late = np.zeros_like(tensor_of(1)), np.zeros_like(tensor_of(1))
    with cluster.launch("run", 1, keep_last=1) as writer, cluster.launch("run", 2, read_only=True) as readers:
        writer.commit(1)
        with holding(nodes, GET) as gets:
            restoring = in_background(lambda: readers.ranks[0].restore({"w": early}))
            gets.wait()
            with lost(cluster, cluster.leader_and_standby()[0], fate):
                gets.release()
                writer.commit(2)
                assert readers.ranks[1].restore({"w": late}) == restoring.result(PATIENCE) == 1
        assert np.array_equal(early, tensor_of(1))
        assert np.array_equal(late, tensor_of(1))
        eventually(lambda: cluster.stored_serials("run") == {2})


@killed_or_paused
@pytest.mark.parametrize("member", ["etcd-0", "etcd-1", "etcd-2"])
def test_a_save_commits_though_an_etcd_member_is_lost_during_its_upload(
    cluster: Cluster, member: str, fate: str
) -> None:
    nodes = before_nodes(cluster)
    with cluster.launch("run", 2) as job, holding(nodes, PUT) as puts:
        saves = job.begin(1)
        puts.wait()
        with lost(cluster, member, fate):
            puts.release()
            assert outcome_of(saves) == COMMITTED
            cluster.assert_restores("run", 1)


def test_a_deposed_leader_that_wakes_cannot_commit_a_save_that_has_failed(cluster: Cluster) -> None:
    nodes, catalog = before_nodes(cluster), before_etcd(cluster)
    leader, _ = cluster.leader_and_standby()
    with cluster.launch("run", 2, keep_last=1, save_deadline=20) as job, contextlib.ExitStack() as asleep:
        job.commit(1)
        with holding(nodes, PUT) as puts:
            saves = job.begin(2)
            puts.wait()
            commit = asleep.enter_context(holding([catalog], TRANSACTION))
        commit.wait()
        asleep.enter_context(cluster.frozen(leader, cluster.agent("host-1")))
        assert outcome_of(saves[:1]).status == "failed"  # the new leader never hears from the other host
        asleep.close()
        eventually(lambda: has_stepped_down(cluster, leader))
        assert outcome_of(saves).status == "failed"
    cluster.restart(cluster.leader_and_standby()[0])  # so that the catalog is read anew
    assert cluster.steps("run") == [1]
    cluster.assert_restores("run", 1)


def test_a_deposed_leader_that_wakes_cannot_delete_what_is_being_read(tmp_path: Path) -> None:
    restored = np.zeros_like(tensor_of(1))
    with Cluster(tmp_path, etcd=1, coordinator_args=["--pin-seconds", "15"]) as cluster:
        catalog, (leader, standby) = before_etcd(cluster), cluster.leader_and_standby()
        with cluster.launch("run", 1, keep_last=1) as job, cluster.launch("run", 2, 1, "r", read_only=True) as readers:
            job.commit(1)
            assert readers.ranks[0].restore({}) == 1
            job.commit(2)
            with holding([catalog], TRANSACTION) as unpinning, contextlib.ExitStack() as asleep:
                with cluster.frozen(cluster.agent("r-0")):
                    unpinning.wait()
                    asleep.enter_context(cluster.frozen(leader))
                # The new leader has no cause to change the run's record, so only the fence stands in the way.
                assert readers.ranks[0].steps() == [2]
            eventually(lambda: has_stepped_down(cluster, leader))
            cluster.restart(standby)  # so that the catalog is read anew
            cluster.until_nodes_are_up()
            assert readers.ranks[1].restore({"w": restored}) == 1
    assert np.array_equal(restored, tensor_of(1))


def test_a_deposed_leader_does_not_fence_a_launch_that_only_its_successor_knows(tmp_path: Path) -> None:
    """Its hosts would report `failed` for a save that the successor may be committing."""

    async def ask_just_after_it_is_deposed(catalog: SqliteCatalog, client: Client, address: str, token: str) -> None:
        async def hear(heartbeat: NodeHeartbeat, _: object) -> Message:
            """A leader uses only nodes that have called its coordinator."""
            reach.hear_node(heartbeat)
            return await leader.handle(heartbeat)

        settings, reach = LeaderSettings(address, nodes=6, pin_seconds=600), Connectivity(client)
        leader = Leader(await campaign(catalog, client, address), client, settings, reach)
        listening = asyncio.create_task(serve(listen(address), token, NodeHeartbeat, hear, role="coordinator"))
        leading = asyncio.create_task(leader.run())
        while isinstance((await asyncio.gather(leader.handle(GetStatus()), return_exceptions=True))[0], Exception):
            await asyncio.sleep(0.05)
        catalog.transact({}, {"leader": b"the successor"})
        with pytest.raises(UnavailableError):
            await leader.handle(HostStatus(LaunchId("run", "newer"), epoch=1, members=[]))
        await leading
        listening.cancel()

    with Cluster(tmp_path) as cluster:
        coordinator = cluster.local.process("coordinator-0")
        cluster.local.kill(coordinator.name)
        catalog = cluster.closing(SqliteCatalog(coordinator.dir / "catalog.sqlite"))
        client = cluster.closing(Client(cluster.token))
        asyncio.run(ask_just_after_it_is_deposed(catalog, client, f"127.0.0.1:{coordinator.port}", cluster.token))


def test_a_candidate_outlives_whatever_the_catalog_answers(tmp_path: Path) -> None:
    with contextlib.closing(SqliteCatalog(tmp_path / "catalog")) as catalog:
        surprises = [KeyError("etcdserver"), InvalidInputError("refused"), BrokenPipeError(), None]
        with mock.patch.object(catalog, "get", side_effect=surprises):
            asyncio.run(campaign(catalog, Client("token"), "here:1"))
        assert catalog.get("leader")
