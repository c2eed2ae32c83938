"""A commit means that one more node may go, and its outcome is the truth whichever reply is lost."""

from pathlib import Path

import pytest
from harness import COMMITTED, Cluster, eventually, outcome_of, tensor_of
from proxy import FIRST_COMMIT, PUT, TRANSACTION, Proxy, before_etcd, before_nodes, holding

from shardline import Outcome
from shardline.rpc.host_channel import stop_agent


def save_and_empty(cluster: Cluster, nodes: list[Proxy], emptied: list[str]) -> Outcome:
    """Empty nodes that have acknowledged the data, while the manifest is on its way."""
    with cluster.launch("run", 1) as job:
        job.commit(1)
        with holding(nodes, PUT, let_pass=1) as manifest:
            saves = job.begin(2)
            manifest.wait(len(nodes))
            for name in emptied:
                cluster.restart(name, emptied=True)
            eventually(lambda: all((cluster.folder(name) / "notes/store").exists() for name in emptied))
        return outcome_of(saves)


def test_a_node_that_acknowledges_and_comes_back_empty_is_not_counted_at_the_commit(tmp_path: Path) -> None:
    with Cluster(tmp_path, nodes=3) as cluster:  # 2+1, so that every node is needed
        outcome = save_and_empty(cluster, before_nodes(cluster), ["node-1"])
        assert outcome.status == "failed"
        assert "could not survive the loss of another" in outcome.reason
        cluster.assert_restores("run", 1)


def test_with_parity_to_spare_that_save_commits_and_survives_another_loss(cluster: Cluster) -> None:
    assert save_and_empty(cluster, before_nodes(cluster), ["node-1"]) == COMMITTED
    cluster.local.kill("node-4")
    cluster.assert_restores("run", 2)


@pytest.mark.parametrize("nodes", [3, 4, 6])
def test_a_commit_while_one_node_is_down_survives_the_loss_of_any_other(tmp_path: Path, nodes: int) -> None:
    whole = tensor_of(1, (4096, 2500))
    with Cluster(tmp_path, nodes=nodes) as cluster:
        down, *others = (node.name for node in cluster.processes("node"))
        cluster.local.kill(down)
        with cluster.launch("run", 2) as job:
            job.commit(1, whole)
        for name in others:
            cluster.local.kill(name)
            cluster.assert_restores("run", 1, whole)
            cluster.local.start(name)


def test_a_commit_whose_reply_from_the_catalog_is_lost_is_reported_committed(tmp_path: Path) -> None:
    with Cluster(tmp_path, etcd=1) as cluster:
        nodes, catalog = before_nodes(cluster), before_etcd(cluster)
        with cluster.launch("run", 2, keep_last=1) as job:
            job.commit(1)
            with holding(nodes, PUT) as puts:
                saves = job.begin(2)
                puts.wait()
                catalog.loses_reply_to = TRANSACTION  # the save is open, so the next one is its commit
            assert outcome_of(saves) == COMMITTED
            assert catalog.loses_reply_to is None
            cluster.assert_restores("run", 2)
            job.commit(3)


@pytest.mark.parametrize("victim", ["coordinator", "agent"])
def test_a_commit_whose_messenger_dies_is_reported_committed(cluster: Cluster, victim: str) -> None:
    nodes = before_nodes(cluster)
    with cluster.launch("run", 4) as job:
        with holding(nodes, FIRST_COMMIT) as record_copies:
            saves = job.begin(1)
            record_copies.wait()
            if victim == "agent":
                stop_agent(cluster.store, "host-1", cluster.token)
            else:
                cluster.restart("coordinator-0")
        assert outcome_of(saves) == COMMITTED
        cluster.assert_restores("run", 1)
        job.commit(2)


@pytest.mark.parametrize("new_leader", [False, True])
def test_a_commit_is_not_reported_before_two_nodes_have_witnessed_it(cluster: Cluster, new_leader: bool) -> None:
    nodes = before_nodes(cluster)
    with cluster.launch("run", 1) as job:
        with holding(nodes[1:], FIRST_COMMIT) as record_copies:
            (save,) = job.begin(1)
            record_copies.wait(len(nodes) - 1)
            if new_leader:
                cluster.restart("coordinator-0")
            with pytest.raises(TimeoutError):
                save.wait(10)
        assert outcome_of([save]) == COMMITTED
