"""Nodes, writers and agents that are dead, paused or crawling hold up nobody for long."""

import contextlib
import threading
import time
from collections.abc import Iterator
from concurrent.futures import wait
from pathlib import Path

import numpy as np
import pytest
from harness import COMMITTED, PATIENCE, Cluster, eventually, in_background, outcome_of, tensor_of
from proxy import GET, PUT, Proxy, before_nodes, holding
from trainer import Trainer

from shardline import Outcome
from shardline.protocol.agent_api import BlocksReady
from shardline.rpc.host_channel import stop_agent
from shardline.worker.restore import RestoreTarget

LARGE = (4096, 5000)
"""Three segments, and more than a restore's window."""

each_ailment = pytest.mark.parametrize("ailment", ["dead", "paused", "crawling"])
one_or_two = pytest.mark.parametrize("count", [1, 2])


@contextlib.contextmanager
def ailing(cluster: Cluster, nodes: list[Proxy], ailment: str, count: int) -> Iterator[None]:
    names = [f"node-{number}" for number in range(count)]
    if ailment == "dead":
        for name in names:
            cluster.local.kill(name)
    if ailment == "crawling":
        for node in nodes[:count]:
            node.bytes_per_second = 100_000  # never silent, and quick to answer the leader's polls
    with cluster.frozen(*(names if ailment == "paused" else [])):
        yield


@one_or_two
@each_ailment
def test_a_save_goes_around_ailing_nodes_and_survives_one_more(cluster: Cluster, ailment: str, count: int) -> None:
    nodes, whole = before_nodes(cluster), tensor_of(1, LARGE)
    # A crawling node would need 80 s for each fragment, and silence ends a transfer only after 30 s.
    with cluster.launch("run", 2, save_deadline=28) as job, holding(nodes, PUT) as puts:
        saves = job.begin(1, whole)
        puts.wait(len(nodes))
        with ailing(cluster, nodes, ailment, count):
            puts.release()
            assert outcome_of(saves) == COMMITTED
    for number in (*range(count), 5):
        cluster.local.kill(f"node-{number}")
    cluster.assert_restores("run", 1, whole)


@one_or_two
@each_ailment
def test_a_restore_decodes_around_ailing_nodes(cluster: Cluster, ailment: str, count: int) -> None:
    nodes, whole = before_nodes(cluster), tensor_of(1, LARGE)
    with cluster.launch("run", 2) as job:
        job.commit(1, whole)
    cluster.until_full_width("run")
    # A crawling node would need 10 s for each extent, which the readers would take for no progress.
    with cluster.launch("run", 2, read_only=True, timeout=9) as readers, holding(nodes, GET) as gets:
        restoring = in_background(lambda: readers.restore_tensor(whole))
        gets.wait()
        with ailing(cluster, nodes, ailment, count):
            gets.release()
            step, restored = restoring.result(PATIENCE)
    assert step == 1
    assert np.array_equal(restored, whole)


def test_stripes_narrow_as_nodes_die_until_one_is_left_and_the_save_fails(cluster: Cluster) -> None:
    with cluster.launch("run", 2, keep_last=1) as job:
        for step, code in enumerate(["4+2", "3+2", "2+2", "1+2"], 1):
            cluster.local.kill(f"node-{step}")
            job.commit(step)
            stored = [path.name for path in cluster.fragments("run") if path.parent.name == str(step)]
            assert any(f"-{code}." in name for name in stored)
        cluster.local.kill("node-5")
        outcome = job.save_tensor(5)
        assert outcome.status == "failed"
        assert "Fewer than two storage nodes" in outcome.reason
        cluster.assert_restores("run", 4)
        for number in range(1, 6):
            cluster.local.start(f"node-{number}")
        cluster.until_nodes_are_up()
        job.commit(6)


def test_a_writer_that_dies_is_named_and_the_next_launch_commits(cluster: Cluster) -> None:
    doomed = Trainer(cluster, "run", 1, 2, "host-1")
    with cluster.join("run", 0, 2, "trainers", "host-0") as survivor:
        doomed.joined.result(PATIENCE)
        save = survivor.save(1, {"w": tensor_of(1)})
        doomed.kill()
        assert save.wait(PATIENCE) == Outcome("failed", "Step 1 lacks rank 1, which closed or died.")
    with cluster.launch("run", 2) as job:
        job.commit(1)


def test_a_host_that_falls_silent_is_named_at_the_deadline_and_the_next_save_commits(cluster: Cluster) -> None:
    with cluster.launch("run", 4, save_deadline=10) as job:
        with cluster.frozen(cluster.agent("host-1")):
            saves = job.begin(1)
            assert "deadline without a word from ranks 2" in outcome_of(saves[:2]).reason
        assert outcome_of(saves).status == "failed"
        job.commit(2)
        assert cluster.steps("run") == [2]


def test_a_writer_that_trickles_is_named_at_the_deadline_and_the_next_save_commits(cluster: Cluster) -> None:
    nodes = before_nodes(cluster)
    states = [{"little": tensor_of(0, (10,))}, {"much": tensor_of(1, LARGE)}]
    with cluster.launch("run", 2, save_deadline=15) as job:
        for node in nodes:
            node.bytes_per_second = 100_000
        outcome = job.save(1, states.__getitem__)
        assert outcome == Outcome("failed", "Step 1 passed its deadline while waiting for the upload of rank 1.")
        for node in nodes:
            node.bytes_per_second = None
        job.commit(2)
    eventually(lambda: cluster.stored_serials("run") == {2})


@pytest.mark.parametrize("relaunch_at_once", [False, True])
def test_trainers_killed_after_save_returned_get_their_commit(cluster: Cluster, relaunch_at_once: bool) -> None:
    nodes = before_nodes(cluster)
    trainers = [Trainer(cluster, "run", rank, 4, f"host-{rank // 2}") for rank in range(4)]
    with holding(nodes, PUT) as puts:
        wait([trainer.save_and_die(1) for trainer in trainers])
        if relaunch_at_once:
            with cluster.launch("run", 3) as job:
                restore = in_background(lambda: job.restore_tensor(tensor_of(1)))
                assert not wait([restore], timeout=2).done
                puts.release()
                assert restore.result(PATIENCE)[0] == 1
    eventually(lambda: cluster.steps("run") == [1])
    cluster.assert_restores("run", 1)


def test_an_agent_killed_in_mid_save_is_replaced_and_the_save_commits(cluster: Cluster) -> None:
    nodes, whole = before_nodes(cluster), tensor_of(1, LARGE)
    with cluster.launch("run", 4) as job:
        with holding(nodes, PUT, let_pass=1) as puts:  # of four segments, two from each host
            saves = job.begin(1, whole)
            puts.wait(len(nodes))
            stop_agent(cluster.store, "host-1", cluster.token)
        assert outcome_of(saves) == COMMITTED
        cluster.assert_restores("run", 1, whole)
        job.commit(2)


def test_an_agent_killed_in_mid_restore_is_replaced_and_the_restore_is_right(cluster: Cluster) -> None:
    nodes, whole = before_nodes(cluster), tensor_of(1, LARGE)
    with cluster.launch("run", 3, hosts=1) as job:
        job.commit(1, whole)
        with holding(nodes, GET, let_pass=4) as gets:
            restoring = in_background(lambda: job.restore_tensor(whole))
            gets.wait(len(nodes))
            stop_agent(cluster.store, "host-0", cluster.token)
        assert np.array_equal(restoring.result(PATIENCE)[1], whole)


def test_a_worker_still_copying_from_a_dead_agent_does_not_hurry_the_new_one(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    whole, copy, is_replaced = tensor_of(1, LARGE), RestoreTarget.copy, threading.Event()

    def copy_slowly(filling: RestoreTarget, fill: BlocksReady) -> None:
        if not is_replaced.is_set():
            time.sleep(1)  # the old agent fills its window
            stop_agent(cluster.store, "host-0", cluster.token)
            eventually(has_new_window)
            is_replaced.set()
        time.sleep(0.1)
        copy(filling, fill)

    def has_new_window() -> bool:
        with contextlib.suppress(AssertionError):  # no agent yet
            return "shardline-window" in Path(f"/proc/{cluster.agent('host-0')}/maps").read_text()
        return False

    with cluster.launch("run", 1) as job:
        job.commit(1, whole)
        monkeypatch.setattr(RestoreTarget, "copy", copy_slowly)
        assert np.array_equal(job.restore_tensor(whole)[1], whole)


def test_a_paused_worker_does_not_hold_up_its_host_and_is_right_when_it_wakes(cluster: Cluster) -> None:
    nodes = before_nodes(cluster)
    with cluster.launch("run", 1) as job:
        job.commit(1, tensor_of(1, LARGE))
    trainers = [Trainer(cluster, "run", rank, 2, "reader", read_only=True) for rank in range(2)]
    with holding(nodes, GET) as gets:
        prompt, paused = (trainer.restore(LARGE) for trainer in trainers)
        gets.wait()
        with cluster.frozen(trainers[1].pid):
            gets.release()
            assert prompt.result(PATIENCE) == (1, True)
    assert paused.result(PATIENCE) == (1, True)


def test_a_launch_outlasts_an_agent_paused_for_thousands_of_skips(cluster: Cluster) -> None:
    with cluster.launch("run", 2) as job:
        with cluster.frozen(cluster.agent("host-1")):
            saves = job.begin(0)
            for step in range(1, 6000):  # more than the channel holds, so that the worker hangs up and calls again
                for ckpt in job.ranks:
                    ckpt.save(step, {})
        assert outcome_of(saves) == COMMITTED
        early = job.begin(6000, ranks=[0])
        with pytest.raises(TimeoutError):
            early[0].wait(1)
        assert outcome_of(early + job.begin(6000, ranks=[1])) == COMMITTED
