"""Dead nodes and full disks do not stop a new leader, and still no rollback of the catalog goes unnoticed."""

import asyncio
import contextlib
import resource
from collections.abc import Iterable, Iterator
from pathlib import Path

import pytest
from commands import shardline
from harness import PATIENCE, Cluster, eventually
from proxy import FIRST_COMMIT, before_nodes, holding

from integration.leader.test_recover import assert_stopped, copy_catalog, replace_catalog
from integration.nodes.test_repair import WHOLE
from shardline import UnavailableError
from shardline.admin.client import Admin
from shardline.admin.diagnosis import diagnose
from shardline.rpc.client import Client

LEADER = "coordinator-0"


def names(numbers: Iterable[int]) -> list[str]:
    return [f"node-{number}" for number in numbers]


def kill(cluster: Cluster, *victims: str) -> None:
    for name in victims:
        cluster.local.kill(name)


def start(cluster: Cluster, *processes: str) -> None:
    for name in processes:
        cluster.local.start(name)


def commit(cluster: Cluster, *steps: int, run: str = "run") -> None:
    with cluster.launch(run, 1) as job:
        job.ranks[0].restore({})
        for step in steps:
            job.commit(step)


def until_witnesses_are(cluster: Cluster, wanted: list[str]) -> None:
    eventually(lambda: [node.name for node in cluster.status().nodes if node.is_witness] == sorted(wanted))


def refuse_writes(cluster: Cluster, nodes: list[str], refuses: bool = True) -> None:
    """No write succeeds, whatever has been deleted, as on a disk that somebody else keeps full."""
    for name in nodes:
        limits = 0 if refuses else resource.RLIM_INFINITY, resource.RLIM_INFINITY
        resource.prlimit(cluster.local.process(name).pid, resource.RLIMIT_FSIZE, limits)


def until_status_says(cluster: Cluster, code: str, *words: str) -> None:
    def said() -> str:
        with contextlib.closing(Client(cluster.token)) as client:
            found = asyncio.run(diagnose(client, cluster.store, timeout=0))
        return " ".join(str(each) for each in found.problems if each.code == code)

    eventually(lambda: all(map(said().__contains__, words)))


@contextlib.contextmanager
def store_of(folder: Path, nodes: int) -> Iterator[Cluster]:
    with Cluster(folder / "store", nodes=nodes) as cluster:
        commit(cluster, 1)
        cluster.until_full_width("run")
        yield cluster


def test_two_nodes_may_die_together_with_the_leader(tmp_path: Path) -> None:
    with store_of(tmp_path, 7) as cluster:
        kill(cluster, LEADER, "node-2", "node-5")
        start(cluster, LEADER)
        cluster.assert_restores("run", 1)
        commit(cluster, 2)


def test_nodes_die_one_after_another_and_each_new_leader_goes_on(tmp_path: Path) -> None:
    with store_of(tmp_path, 8) as cluster, cluster.launch("run", 1) as job:
        for left in (7, 6, 5, 4, 3):
            kill(cluster, f"node-{left}")
            until_witnesses_are(cluster, names(range(left)))
            cluster.restart(LEADER)
            job.commit(10 - left)
        kill(cluster, "node-2", LEADER)
        start(cluster, LEADER)
        cluster.assert_restores("run", 7)
        job.commit(8)
        start(cluster, *names(range(2, 8)))
        until_witnesses_are(cluster, names(range(8)))
        cluster.assert_restores("run", 8)


@pytest.mark.parametrize("catalog", ["rolled back", "lost"])
def test_long_dead_nodes_and_a_catalog_as_old_as_they_are_do_not_pass_for_the_store(
    tmp_path: Path, catalog: str
) -> None:
    """Four nodes that are back agree with the old catalog in everything, and the commit is on none of them."""
    with store_of(tmp_path, 8) as cluster:
        copy_catalog(cluster, tmp_path / "copy")
        for dead, left in ((range(4, 8), range(4)), (range(3, 4), range(3))):
            kill(cluster, *names(dead))
            until_witnesses_are(cluster, names(left))
        cluster.restart(LEADER)
        with cluster.launch("run", 1) as job:
            job.commit(2)
        kill(cluster, *names(range(4)))
        stored = set(cluster.fragments("run"))
        replace_catalog(cluster, tmp_path / "copy" if catalog == "rolled back" else None)
        start(cluster, *names(range(4, 8)))
        if catalog == "rolled back":
            until_status_says(cluster, "waiting_for_nodes", "of a commit: node-0, node-1, node-2, node-3.")
            with pytest.raises(UnavailableError):
                Admin(cluster.store, cluster.token, timeout=8).checkpoints()
        assert "no word from node-0" in shardline(cluster, "recover", "--timeout", 12, exits=3)

        start(cluster, "node-3")  # it has seen the first four die, but nothing of the commit
        assert_stopped(cluster)
        assert "no word from node-0, node-1, node-2," in shardline(cluster, "recover", "--timeout", 12, exits=3)

        start(cluster, *names(range(3)))
        shardline(cluster, "recover", "--timeout", PATIENCE)
        assert set(cluster.fragments("run")) >= stored
        assert cluster.steps("run") == [1, 2]
        cluster.assert_restores("run", 2)


def test_a_lost_catalog_is_recovered_without_nodes_that_died_long_ago(tmp_path: Path) -> None:
    with store_of(tmp_path, 6) as cluster:
        kill(cluster, "node-4", "node-5")
        until_witnesses_are(cluster, names(range(4)))
        commit(cluster, 2)
        replace_catalog(cluster, None)
        shardline(cluster, "recover", "--timeout", PATIENCE)
        cluster.assert_restores("run", 2)


def test_a_commit_that_is_lost_before_it_has_its_witnesses_has_deleted_nothing(tmp_path: Path) -> None:
    with Cluster(tmp_path / "store", nodes=7) as cluster:
        nodes = before_nodes(cluster)
        until_witnesses_are(cluster, names(range(7)))
        with cluster.launch("run", 1, keep_last=1) as job:
            job.commit(1)
            cluster.until_full_width("run")
            with holding(nodes[3:], b"PutRecordCopies", let_pass=1) as record_copies:
                (save,) = job.begin(2)
                record_copies.wait(4)
                with pytest.raises(TimeoutError):
                    save.wait(8)
                assert all(
                    len({path.parent for path in cluster.fragments("run", each)}) == 2 for each in names(range(3))
                )
            assert save.wait(PATIENCE).status == "committed"
        eventually(lambda: cluster.stored_serials("run") == {2})


def test_a_new_leader_says_which_nodes_it_waits_for_and_what_to_do(cluster: Cluster) -> None:
    """On six domains any two may commit, so these two may be all that know of a commit."""
    commit(cluster, 1)
    kill(cluster, LEADER, "node-0", "node-1")
    start(cluster, LEADER)
    until_status_says(cluster, "waiting_for_nodes", "of a commit: node-0, node-1.", "shardline recover --force")


def test_with_every_disk_full_a_new_leader_restores_and_removes(cluster: Cluster) -> None:
    commit(cluster, 1, 2)
    refuse_writes(cluster, everyone := names(range(6)))
    cluster.assert_restores("run", 2)  # which leaves changes in the catalog that no node has a note of
    cluster.restart(LEADER)
    cluster.assert_restores("run", 2)
    assert "node-0" in shardline(cluster, "status", exits=9)
    assert "too few storage nodes" in shardline(cluster, "keep", "run", 2, exits=3)

    shardline(cluster, "rm", "run", 1, "--timeout", PATIENCE)
    eventually(lambda: cluster.stored_serials("run") == {2})
    cluster.restart(LEADER)
    cluster.assert_restores("run", 2)
    refuse_writes(cluster, everyone, refuses=False)
    commit(cluster, 3)


def test_rm_frees_disks_with_no_byte_left_after_a_failover(small_disks: Cluster) -> None:
    """The note of the other run comes first, and does not fit."""
    cluster = small_disks
    commit(cluster, 1, run="another")
    with cluster.launch("run", 1) as job:
        job.commit(1, WHOLE)
        job.commit(2)
    for name in names(range(6)):
        with pytest.raises(OSError, match="No space"):
            (cluster.folder(name) / "filler").write_bytes(bytes(32 << 20))
    cluster.assert_restores("another", 1)
    cluster.restart(LEADER)
    shardline(cluster, "rm", "run", 1, "--timeout", PATIENCE)
    eventually(lambda: cluster.stored_serials("run") == {2})
    commit(cluster, 3)


def test_a_new_leader_completes_the_retention_of_a_commit_that_it_inherits(cluster: Cluster) -> None:
    nodes = before_nodes(cluster)
    with cluster.launch("run", 1, keep_last=1) as job:
        job.commit(1)
        with holding(nodes, FIRST_COMMIT, let_pass=1) as record_copies:
            (save,) = job.begin(2)
            record_copies.wait(len(nodes))
            cluster.restart(LEADER)
            until_status_says(cluster, "too_few_witnesses", "the last commit has yet to be witnessed")
            assert cluster.stored_serials("run") == {1, 2}
        assert save.wait(PATIENCE).status == "committed"
        eventually(lambda: cluster.stored_serials("run") == {2})


def test_disks_turn_read_only_one_after_another_and_saves_go_on(tmp_path: Path) -> None:
    with store_of(tmp_path, 8) as cluster, cluster.launch("run", 1) as job:
        for left in (7, 6, 5, 4, 3):
            refuse_writes(cluster, [f"node-{left}"])
            job.commit(10 - left)
            until_witnesses_are(cluster, names(range(left)))
        cluster.restart(LEADER)
        job.commit(8)
        cluster.assert_restores("run", 8)


def test_when_most_disks_fail_at_once_saves_fail_and_say_why_until_the_operator_gives_them_up(tmp_path: Path) -> None:
    with store_of(tmp_path, 8) as cluster:
        refuse_writes(cluster, names(range(3, 8)))
        with cluster.launch("run", 1) as job:
            assert "node-3 (cannot write)" in job.save_tensor(2).reason
            assert "recover --force" in shardline(cluster, "status", exits=9)
            cluster.assert_restores("run", 1)
            shardline(cluster, "recover", "--force")
            job.commit(3)


def test_status_warns_when_too_many_nodes_have_died_at_once_for_a_failover(cluster: Cluster) -> None:
    with cluster.frozen(LEADER):
        kill(cluster, *names(range(2, 6)))
    until_status_says(cluster, "no_failover", *(f"{name} (down)" for name in names(range(2, 6))))
    shardline(cluster, "recover", "--force")
    cluster.restart(LEADER)
    commit(cluster, 1)


def test_force_does_not_give_up_on_every_node(cluster: Cluster) -> None:
    kill(cluster, LEADER, *names(range(6)))
    start(cluster, LEADER)
    until_status_says(cluster, "waiting_for_nodes", "6 of 6 nodes are down")
    assert "none to go on with" in shardline(cluster, "recover", "--force", "--timeout", 12, exits=3)
