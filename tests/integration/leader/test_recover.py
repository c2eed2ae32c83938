"""A catalog that is lost or rolled back answers nothing and deletes nothing until it is recovered."""

import shutil
import socket
import time
from pathlib import Path

import pytest
from commands import shardline
from harness import PATIENCE, Cluster, eventually, outcome_of, tensor_of
from intruder import authenticated
from msgspec.msgpack import encode
from secured import frame

from shardline import CatalogLostError, UnavailableError
from shardline.admin.client import Admin
from shardline.protocol.operator_api import Recover


def catalog_holders(cluster: Cluster) -> list[str]:
    return [each.name for each in cluster.local.processes if each.role != "node"]


def copy_catalog(cluster: Cluster, to: Path) -> None:
    names = catalog_holders(cluster)
    with cluster.frozen(*names):
        for name in names:
            shutil.copytree(cluster.folder(name), to / name)


def replace_catalog(cluster: Cluster, copy: Path | None) -> None:
    for name in catalog_holders(cluster):
        cluster.local.kill(name)
        shutil.rmtree(cluster.folder(name))
        if copy:
            shutil.copytree(copy / name, cluster.folder(name))
    for name in catalog_holders(cluster):
        cluster.local.start(name)


def assert_stopped(cluster: Cluster) -> None:
    with pytest.raises(CatalogLostError, match="shardline recover"):
        cluster.listing("run")
    with pytest.raises(CatalogLostError):
        cluster.launch("run", 1)


@pytest.mark.parametrize("etcd", [0, 3])
@pytest.mark.parametrize("fault", ["lost", "rolled back"])
def test_recovery_finds_every_commit_that_was_not_retired(tmp_path: Path, etcd: int, fault: str) -> None:
    with Cluster(tmp_path / "store", etcd=etcd) as cluster:
        with cluster.launch("run", 2, keep_last=2) as job, cluster.launch("other", 1) as other:
            job.commit(1)
            copy_catalog(cluster, tmp_path / "copy")
            other.commit(7)
            for step in (2, 3, 4):
                job.commit(step)
            eventually(lambda: len(cluster.stored_serials("run")) == 2)
            cluster.local.kill("node-4")
            stored = set(cluster.fragments("run"))

            replace_catalog(cluster, tmp_path / "copy" if fault == "rolled back" else None)
            assert_stopped(cluster)
            assert set(cluster.fragments("run")) >= stored
            assert "other, run" in shardline(cluster, "recover", "--timeout", PATIENCE)

            assert (cluster.steps("run"), cluster.steps("other")) == ([3, 4], [7])
            cluster.assert_restores("run", 3, named=True)
            job.commit(5)  # the launch lives on, and so does its epoch
        cluster.assert_restores("run", 5)
        cluster.assert_restores("other", 7)


@pytest.mark.parametrize("fenced_by", ["a commit", "a save that failed", "a rewind"])
def test_a_rollback_does_not_unfence_an_old_launch(cluster: Cluster, tmp_path: Path, fenced_by: str) -> None:
    """The last two add no checkpoint, so the nodes must have been told of the fence for its own sake."""
    with cluster.launch("run", 1, site="old") as old:
        old.commit(1)
        copy_catalog(cluster, tmp_path / "copy")
        with cluster.frozen(cluster.agent("old-0")):  # so that only the recovered catalog can tell it
            cluster.restart("coordinator-0")  # or the news would wait in the socket of the agent's last request
            with cluster.launch("run", 2) as new:
                if fenced_by == "a commit":
                    new.commit(2)
                elif fenced_by == "a rewind":
                    assert new.each(lambda ckpt: ckpt.restore({}, rewind=True)) == [1, 1]
                else:
                    assert "differs" in new.save(2, lambda rank: {"w": tensor_of(rank)}).reason
            replace_catalog(cluster, tmp_path / "copy")
            assert_stopped(cluster)
            shardline(cluster, "recover")
            stale = old.begin(3)
        assert "fenced" in outcome_of(stale).reason
    assert cluster.steps("run") == ([1, 2] if fenced_by == "a commit" else [1])


def test_a_commit_that_only_a_bare_majority_has_stored_is_not_forgotten(cluster: Cluster, tmp_path: Path) -> None:
    holders, others = [f"node-{number}" for number in range(4)], ["node-4", "node-5"]
    with cluster.launch("run", 1) as job:
        job.commit(1)
        copy_catalog(cluster, tmp_path / "copy")
        for name in others:
            cluster.local.kill(name)
        job.commit(2)
    for name in holders:
        cluster.local.kill(name)
    replace_catalog(cluster, tmp_path / "copy")
    for name in holders[1:3]:
        shutil.rmtree(cluster.folder(name) / "notes")
    for name in [*holders[1:3], *others]:
        cluster.local.start(name)

    with pytest.raises(UnavailableError):  # four nodes agree with the catalog, but two of them know nothing
        Admin(cluster.store, cluster.token, timeout=8).checkpoints()
    assert "no word from node-0" in shardline(cluster, "recover", "--timeout", 12, exits=3)

    cluster.local.start("node-0")
    assert_stopped(cluster)
    cluster.local.start("node-3")
    shardline(cluster, "recover")
    cluster.assert_restores("run", 2)


def test_force_gives_up_on_nodes_that_are_gone_for_good(cluster: Cluster) -> None:
    with cluster.launch("run", 1) as job:
        job.commit(1)
    cluster.until_full_width("run")
    for name in ("node-0", "node-1", "node-2", "coordinator-0"):
        cluster.local.kill(name)
    cluster.local.start("coordinator-0")
    assert "Stop every coordinator that has another catalog" in shardline(cluster, "recover", "--force")
    cluster.local.start("node-2")  # it has the store's former id, and a fragment that is needed
    cluster.assert_restores("run", 1)


def test_force_does_not_cancel_a_drain(cluster: Cluster) -> None:
    with cluster.launch("run", 1) as job:
        job.commit(1)
    cluster.until_full_width("run")
    Admin(cluster.store).drain("node-5", wait=False)  # it cannot end, since the stripes need all six nodes
    for name in ("node-0", "node-1", "node-2", "coordinator-0"):
        cluster.local.kill(name)
    cluster.local.start("coordinator-0")
    shardline(cluster, "recover", "--force")
    assert [node.name for node in cluster.status().nodes if node.draining] == ["node-5"]


def test_recovering_a_healthy_store_changes_nothing(healthy: Cluster) -> None:
    assert shardline(healthy, "recover") == "Serving.\n"
    assert shardline(healthy, "recover", "--dry-run") == "Serving.\n"


def test_a_dry_run_does_not_say_that_a_store_without_a_majority_serves(tmp_path: Path) -> None:
    with Cluster(tmp_path, nodes=2) as cluster:
        with cluster.launch("run", 1) as job:
            job.commit(1)
        cluster.local.kill("node-1")
        eventually(lambda: any(each.code == "too_few_witnesses" for each in cluster.status().problems))
        for flags in ([], ["--force"]):
            said = shardline(cluster, "recover", "--dry-run", *flags, "--timeout", PATIENCE, exits=3)
            assert "does not serve" in " ".join(said.split())


def test_a_busy_leader_carries_out_a_recovery_though_the_command_has_given_up_waiting(cluster: Cluster) -> None:
    with cluster.launch("run", 1) as job:
        job.commit(1)
    cluster.restart("coordinator-0", emptied=True)
    assert_stopped(cluster)
    port = cluster.local.process("coordinator-0").port
    with authenticated(port, cluster.token) as sock, cluster.frozen("coordinator-0"):
        sock.sendall(frame(encode(Recover(force=False))))
        sock.shutdown(socket.SHUT_WR)
        time.sleep(1)
    eventually(lambda: "Recovered the catalog" in cluster.log("coordinator-0"), 30)
    cluster.assert_restores("run", 1)
