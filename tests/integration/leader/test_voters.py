"""The store serves while a majority of its voters can store records, and otherwise waits and says for whom."""

import asyncio
import contextlib
import resource
from collections.abc import Iterable, Iterator
from pathlib import Path

import pytest
from commands import shardline
from harness import PATIENCE, Cluster, Job, eventually, outcome_of, tensor_of
from proxy import PUT, Proxy, before_nodes, holding

from integration.leader.test_recover import assert_stopped, copy_catalog, replace_catalog
from integration.nodes.test_repair import WHOLE
from shardline import Save, UnavailableError
from shardline.admin.client import Admin
from shardline.admin.diagnosis import diagnose
from shardline.rpc.client import Client

LEADER = "coordinator-0"
RECORD_COPIES = b"PutRecordCopies"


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


def until_voters_are(cluster: Cluster, wanted: list[str]) -> None:
    eventually(lambda: [node.name for node in cluster.status().nodes if node.is_witness] == sorted(wanted))


def refuse_writes(cluster: Cluster, nodes: list[str], refuses: bool = True) -> None:
    """No write succeeds, whatever has been deleted, as on a disk that has turned read-only."""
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
    with store_of(tmp_path, 6) as cluster:
        kill(cluster, LEADER, "node-2", "node-5")
        start(cluster, LEADER)
        cluster.assert_restores("run", 1)
        commit(cluster, 2)


def drain(cluster: Cluster, *nodes: str) -> None:
    for name in nodes:
        Admin(cluster.store, cluster.token, PATIENCE).drain(name, wait=False)


def test_nodes_that_die_one_after_another_keep_their_seats_until_they_are_drained(tmp_path: Path) -> None:
    with store_of(tmp_path, 8) as cluster, cluster.launch("run", 1) as job:
        for left in (7, 6, 5):
            kill(cluster, f"node-{left}")
            cluster.restart(LEADER)
            job.commit(10 - left)
        until_status_says(cluster, "no_spare_voter", "5 of the 8 voters", "node-5 (down", "node-7 (down")
        drain(cluster, *names((5, 6, 7)))
        until_voters_are(cluster, names(range(5)))
        kill(cluster, "node-3", "node-4", LEADER)
        start(cluster, LEADER)
        job.commit(8)
        cluster.assert_restores("run", 8)


def test_a_failed_voter_s_seat_moves_within_its_domain(tmp_path: Path) -> None:
    with Cluster(tmp_path / "store", nodes=6, domains=3) as cluster, cluster.launch("run", 1) as job:
        eventually(lambda: sum(node.is_witness for node in cluster.status().nodes) == 3)
        nodes = cluster.status().nodes
        seats = {node.domain: node.name for node in nodes if node.is_witness}
        for step, spare in enumerate(node for node in nodes if not node.is_witness):
            kill(cluster, seats[spare.domain]) if step else refuse_writes(cluster, [seats[spare.domain]])
            job.commit(step)
            seats[spare.domain] = spare.name
            until_voters_are(cluster, list(seats.values()))
        cluster.restart(LEADER)
        job.commit(3)
        cluster.assert_restores("run", 3)


@pytest.mark.parametrize("catalog", ["rolled back", "lost"])
def test_long_dead_nodes_and_a_catalog_as_old_as_they_are_do_not_pass_for_the_store(
    tmp_path: Path, catalog: str
) -> None:
    """Four nodes that are back agree with the old catalog in everything, and the commit is on none of them."""
    with store_of(tmp_path, 9) as cluster:
        copy_catalog(cluster, tmp_path / "copy")
        kill(cluster, *names(range(5, 9)))
        drain(cluster, *names(range(5, 9)))
        until_voters_are(cluster, names(range(5)))
        kill(cluster, "node-3", "node-4")
        cluster.restart(LEADER)
        with cluster.launch("run", 1) as job:
            job.commit(2)
        kill(cluster, *names(range(3)))
        stored = {path for name in names(range(3)) for path in cluster.fragments("run", name)}
        replace_catalog(cluster, tmp_path / "copy" if catalog == "rolled back" else None)
        start(cluster, *names(range(5, 9)))
        if catalog == "rolled back":
            until_status_says(cluster, "waiting_for_nodes", "5 of the 9 voters", "node-0 (down", "node-4 (down")
            with pytest.raises(UnavailableError):
                Admin(cluster.store, cluster.token, timeout=4).checkpoints()

        start(cluster, "node-4")  # it has seen the first four go, but nothing of the commit
        assert_stopped(cluster)
        assert "no word from node-0, node-1, node-2," in shardline(cluster, "recover", "--timeout", 6, exits=3)

        start(cluster, *names(range(3)))
        shardline(cluster, "recover", "--timeout", PATIENCE)
        assert set(cluster.fragments("run")) >= stored
        assert cluster.steps("run") == [1, 2]
        cluster.assert_restores("run", 2)


def test_a_lost_catalog_is_recovered_without_nodes_that_died_long_ago(tmp_path: Path) -> None:
    with store_of(tmp_path, 6) as cluster:
        kill(cluster, "node-4", "node-5")
        commit(cluster, 2)
        replace_catalog(cluster, None)
        shardline(cluster, "recover", "--timeout", PATIENCE)
        cluster.assert_restores("run", 2)


@contextlib.contextmanager
def commit_kept_from(nodes: list[Proxy], job: Job, step: int) -> Iterator[Save]:
    """Once fragments flow the save is open, so the run's next record is its commit."""
    with holding(nodes, PUT) as fragments:
        (save,) = job.begin(step)
        fragments.wait()
        with holding(nodes, RECORD_COPIES) as record_copies:
            fragments.release()
            record_copies.wait(len(nodes))
            yield save


def test_a_commit_that_lacks_its_majority_has_deleted_nothing(tmp_path: Path) -> None:
    with Cluster(tmp_path / "store", nodes=7) as cluster:
        nodes = before_nodes(cluster)
        until_voters_are(cluster, names(range(7)))
        with cluster.launch("run", 1, keep_last=1) as job:
            job.commit(1)
            cluster.until_full_width("run")
            with commit_kept_from(nodes[3:], job, 2) as save:
                with pytest.raises(TimeoutError):
                    save.wait(8)
                assert all(
                    len({path.parent for path in cluster.fragments("run", each)}) == 2 for each in names(range(3))
                )
            assert save.wait(PATIENCE).status == "committed"
        eventually(lambda: cluster.stored_serials("run") == {2})


def test_a_new_leader_says_which_nodes_it_waits_for_and_what_to_do(cluster: Cluster) -> None:
    commit(cluster, 1)
    kill(cluster, LEADER, "node-0", "node-1")
    cluster.restart("node-2", emptied=True)
    start(cluster, LEADER)
    lacking = "node-0 (down", "node-1 (down", "node-2 (has not caught up)"
    until_status_says(cluster, "waiting_for_nodes", "4 of the 6 voters", *lacking, "shardline recover --force")


def test_without_a_majority_all_waits_but_the_snapshots(cluster: Cluster) -> None:
    commit(cluster, 1, 2)
    with cluster.launch("run", 2, commit_every=0.5) as job, cluster.launch("run", 1, read_only=True) as reader:
        reader.ranks[0]._chooser._timeout = 3  # as an option it would also bound the join

        def snapshot(step: int) -> str:
            return outcome_of(job.each(lambda ckpt: ckpt.snapshot(step, {"w": tensor_of(step)}))).status

        assert snapshot(3) == "held"
        refuse_writes(cluster, half := names(range(3)))
        assert snapshot(4) == "held"
        until_status_says(cluster, "too_few_witnesses", *(f"{name} (cannot write)" for name in half))
        shardline(cluster, "status", exits=9)
        with pytest.raises(UnavailableError, match="4 of the 6 voters"):
            reader.ranks[0].restore({})
        assert "4 of the 6 voters" in shardline(cluster, "keep", "run", 2, "--timeout", 4, exits=3)
        assert [snapshot(step) for step in range(5, 10)] == ["held"] * 5
        refuse_writes(cluster, half, refuses=False)
    cluster.assert_restores("run", 9)


def test_rm_frees_disks_with_no_byte_left_after_a_failover(small_disks: Cluster) -> None:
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
    shardline(cluster, "rm", "another", "--all", "--yes", "--timeout", PATIENCE)
    shardline(cluster, "rm", "run", 1, "--timeout", PATIENCE)
    eventually(lambda: cluster.stored_serials("run") == {2} and not cluster.fragments("another"))
    commit(cluster, 3)


def test_a_new_leader_completes_the_retention_of_a_commit_that_it_inherits(cluster: Cluster) -> None:
    nodes = before_nodes(cluster)
    with cluster.launch("run", 1, keep_last=1) as job:
        job.commit(1)
        with commit_kept_from(nodes, job, 2) as save, holding(nodes, b"TakeTerm") as terms:
            cluster.restart(LEADER)
            until_status_says(cluster, "starting", "tells the catalog and the storage nodes")
            with holding(nodes, RECORD_COPIES) as inherited:  # A node hears what is dead before it is sent these.
                terms.release()
                inherited.wait(len(nodes))
                assert cluster.stored_serials("run") == {1, 2}
        assert save.wait(PATIENCE).status == "committed"
        eventually(lambda: cluster.stored_serials("run") == {2})


def test_a_save_that_waits_for_most_disks_commits_once_the_operator_gives_them_up(tmp_path: Path) -> None:
    with store_of(tmp_path, 8) as cluster, cluster.launch("run", 1) as job:
        refuse_writes(cluster, names(range(3, 8)))
        saves = job.begin(2)
        until_status_says(cluster, "too_few_witnesses", "node-3 (cannot write)", "recover --force")
        assert "no word from node-3" in shardline(cluster, "recover", "--timeout", 4, exits=3)
        shardline(cluster, "recover", "--force")
        assert outcome_of(saves).status == "committed"
        job.commit(3)
        assert max(cluster.stored_serials("run")) >= 1 << 32
        cluster.assert_restores("run", 1, named=True)


def test_force_does_not_give_up_on_every_node(cluster: Cluster) -> None:
    kill(cluster, LEADER, *names(range(6)))
    start(cluster, LEADER)
    until_status_says(cluster, "waiting_for_nodes", "node-0 (down", "node-5 (down")
    assert "has yet to hear the storage nodes" in shardline(cluster, "recover", "--force", "--timeout", 6, exits=3)
