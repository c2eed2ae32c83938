"""Jobs on a folder and on a bucket, while the host of their coordinator fails."""

import os
import shutil
import signal
import time

import numpy as np
from commands import serving
from harness import COMMITTED, eventually, outcome_of, tensor_of
from hosted import Hosted

from integration.save.test_service_agent import has_exited, until_it_has_the_host
from integration.save.test_snapshots import crashing, snapshot
from shardline.rpc.host_channel import agent_traffic, stop_agent


def resumed(store, site="next", world_size=3):
    with store.launch("run", world_size, site=site) as job:
        step, restored = job.restore_tensor(tensor_of(0))
    assert np.array_equal(restored, tensor_of(step))
    return step


def test_what_four_ranks_saved_comes_back_on_three_and_retention_frees_the_rest(store):
    with store.launch("run", 4, keep_last=2) as job:
        assert job.restore_tensor(tensor_of(0))[0] is None
        for step in 1, 2, 3:
            job.commit(step)
        assert snapshot(job, 4, 5) == {"held"}
    assert store.steps("run") == [3, 5] and store.entry("run").term == 1
    store.stop_agents()
    store.assert_restores("run", 3, named=True)
    assert resumed(store) == 5


def test_hosts_share_what_they_all_want(folder):
    whole = tensor_of(1, (4096, 4096))
    with folder.launch("run", 2) as job:
        job.commit(1, whole)
    folder.stop_agents()
    with folder.launch("run", 3, hosts=3, site="reader", read_only=True) as readers:
        states = [{"w": np.zeros_like(whole)} for _ in range(3)]
        assert readers.each(lambda ckpt: ckpt.restore(states[ckpt.rank])) == [1] * 3
    assert all(np.array_equal(each["w"], whole) for each in states)
    assert sum(agent_traffic(folder.store, f"reader-{n}").bytes_out for n in range(3)) > 1.8 * whole.nbytes


def test_a_snapshot_is_rescued_when_the_workers_and_the_coordinators_host_are_gone(store):
    with crashing(store.launch("run", 3, hosts=3)) as job:
        assert snapshot(job, 1, 2) == {"held"}
        os.kill(lost := store.agent(store.seat("run").host), signal.SIGSTOP)
    os.kill(lost, signal.SIGKILL)
    eventually(lambda: store.steps("run") == [2])  # with no worker left, and no restart
    assert resumed(store) == 2


def test_a_restart_on_other_hosts_gets_the_snapshot_while_the_coordinators_host_is_silent(store):
    with crashing(store.launch("run", 3, hosts=3)) as job:
        assert snapshot(job, 1, 2) == {"held"}
        os.kill(store.agent(store.seat("run").host), signal.SIGSTOP)
    assert resumed(store) == 2


def test_a_commit_outlives_the_agent_that_coordinates_it(store):
    with store.launch("run", 3, hosts=3, keep_last=9) as job:
        for step, seconds in enumerate([0, 0.01, 0.03], 1):
            host, saves = store.seat("run").host, job.begin(step)
            time.sleep(seconds)
            stop_agent(store.store, host)
            assert outcome_of(saves) == COMMITTED
            job.commit(10 + step)
    assert store.steps("run") == [1, 11, 2, 12, 3, 13]
    store.assert_restores("run", 2, named=True)


def test_an_agent_stays_for_the_job_that_it_coordinates_and_then_exits(tmp_path):
    with Hosted(tmp_path / "store", tmp_path / "logs", SHARDLINE_AGENT_IDLE_SECONDS="0.1") as store:
        with store.launch("run", 1, site="first") as first:
            first.commit(1)
            coordinating, second = store.agent("first-0"), store.launch("run", 2)
        with second:
            time.sleep(3)
            assert second.restore_tensor(tensor_of(1))[0] == 1
            second.commit(2)
            assert store.entry("run").term == 1 and not has_exited(coordinating)
        eventually(lambda: has_exited(coordinating))


def test_of_two_jobs_that_race_for_a_run_the_newer_fences_the_older(store):
    with store.launch("run", 2) as older, store.launch("run", 2, site="rival") as newer:
        older.commit(1)
        assert newer.restore_tensor(tensor_of(1))[0] == 1
        newer.commit(2)
        older.assert_is_fenced()
    assert resumed(store) == 2


def test_a_service_agent_finds_the_snapshot_that_the_one_before_it_left(store, tmp_path, monkeypatch):
    monkeypatch.setenv("SHARDLINE_MEMORY_DIR", str(tmp_path / "memory"))
    monkeypatch.setenv("SHARDLINE_REQUIRE_SERVICE", "1")
    store.env["SHARDLINE_STORE"] = store.store
    with serving(store, "agent", "--stay", "--host", "host-0") as service:
        until_it_has_the_host(store, service, "host-0")
        with crashing(store.launch("run", 2, hosts=1)) as job:
            assert snapshot(job, 1, 2) == {"held"}
            service.send_signal(signal.SIGSTOP)
    assert store.steps("run") == []
    with serving(store, "agent", "--stay", "--host", "host-0"):
        assert resumed(store, "host", world_size=1) == 2


def test_a_service_agent_stops_though_it_has_found_parts_of_a_deleted_store(folder, tmp_path_factory, monkeypatch):
    monkeypatch.setenv("SHARDLINE_MEMORY_DIR", str(tmp_path_factory.mktemp("host") / "memory"))
    monkeypatch.setenv("SHARDLINE_REQUIRE_SERVICE", "1")
    folder.env["SHARDLINE_STORE"] = folder.store
    with serving(folder, "agent", "--stay", "--host", "host-0") as service:
        until_it_has_the_host(folder, service, "host-0")
        with crashing(folder.launch("run", 1)) as job:
            assert snapshot(job, 1) == {"held"}
            service.send_signal(signal.SIGSTOP)
    shutil.rmtree(folder.store)
    with serving(folder, "agent", "--stay", "--host", "host-0") as service:
        until_it_has_the_host(folder, service, "host-0")
        service.terminate()
        assert service.wait(60) == 0
