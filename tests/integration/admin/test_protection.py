"""`status` tells a protected run from one that is not, on every kind of store."""

import contextlib
import json
import socket
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest
from commands import shardline, shardline_json
from harness import PATIENCE, eventually, tensor_of
from hosted import Hosted

from integration.admin.test_monitoring import scrape
from integration.save.test_snapshots import crashing, snapshot
from shardline import Admin

AT_RISK = 9


@pytest.fixture
def hosted(place, tmp_path):
    with Hosted(place, tmp_path / "logs") as store:
        yield store


def info(store, run="run"):
    return next(each for each in Admin(store.store, store.token).status().runs if each.run == run)


def codes(store):
    return [each.code for each in info(store).risks]


def follow_a_life(store):
    with store.launch("run", 2) as job:
        job.commit(1)
        assert snapshot(job, 4) == {"held"}
        (run,) = shardline_json(store, "status", "--check")["runs"]
        assert (run["state"], run["held_step"], run["committed_step"], run["steps_at_risk"]) == ("running", 4, 1, 3)
        assert (run["last_failure"], run["risks"]) == (None, [])

        assert job.save(5, lambda rank: {"w": tensor_of(5, (1 + rank,))}).status == "failed"
        said = shardline(store, "status", "--check", exits=AT_RISK)
        assert "Run 'run' has failed to commit step 5, and stays at step 1" in said and "'w'" in said
        assert "AT RISK" in shardline(store, "status") and info(store).steps_at_risk == 4

        job.commit(6)
        assert "Last failure in run: step 5" in (said := shardline(store, "status", "--check")) and "RISK" not in said
        job.commit(7, np.full(4, np.nan))
    with store.launch("other", 1) as job:
        job.commit(1)
    eventually(lambda: info(store).state == info(store, "other").state == "stopped")
    with store.launch("other", 1):
        assert info(store, "other").state == "running"
    store.stop_agents()
    assert (info(store).steps_at_risk, info(store).last_failure.step) == (0, 5)
    printed = json.loads(shardline(store, "status", "--check", "--json", exits=AT_RISK).splitlines()[0])
    assert (printed["state"], printed["problems"][0]["code"]) == ("at_risk", "not_sound")
    shardline(store, "status", "other", "--check")
    assert "no run" in shardline(store, "status", "mistyped", "--check", exits=5)
    Admin(store.store, store.token).rewind("run", "sound")
    shardline(store, "status", "--check")


def test_a_runs_life_on_servers(cluster):
    follow_a_life(cluster)


def test_a_runs_life_in_a_folder_or_a_bucket(hosted):
    follow_a_life(hosted)


def test_failing_commits_of_snapshots_show_while_the_job_runs_and_after_all_of_it_is_gone(hosted_folder):
    store = hosted_folder
    with crashing(store.launch("run", 1, hosts=1, commit_every=0.01)) as job:
        Path(store.store, "run", "saves").touch()  # a file in place of the folder
        assert snapshot(job, 29) == {"held"}
        eventually(lambda: codes(store) == ["commits_failing"])
        assert (info(store).state, info(store).steps_at_risk) == ("running", 29)
    eventually(lambda: info(store).state == "rescuing")
    store.stop_agents()
    assert (info(store).state, info(store).steps_at_risk) == ("silent", 29)
    assert "failed to commit step 29, and has no checkpoint" in shardline(store, "status", "--check", exits=AT_RISK)


def test_a_job_whose_snapshots_never_become_whole_is_at_risk_until_one_does(hosted_folder):
    store = hosted_folder
    with store.launch("run", 2) as job:
        job.commit(1)
        taken = [ckpt.snapshot(5, {"w": tensor_of(5, (1 + rank,))}) for rank, ckpt in enumerate(job.ranks)]
        assert {each.wait(PATIENCE).status for each in taken} == {"failed"}
        said = shardline(store, "status", "--check", exits=AT_RISK)
        assert "has failed to take a snapshot of step 5, and stays at step 1" in said and "'w'" in said
        assert info(store).steps_at_risk == 4
        assert snapshot(job, 6) == {"held"}
        assert (codes(store), info(store).steps_at_risk) == ([], 5)


def test_a_job_that_has_vanished_becomes_overdue_by_its_record_alone(hosted_folder, monkeypatch):
    store = hosted_folder
    with crashing(store.launch("run", 1, hosts=1)) as job:
        job.commit(1)
        assert snapshot(job, 30) == {"held"}
        store.stop_agents()
        assert (info(store).state, info(store).steps_at_risk, codes(store)) == ("silent", None, [])
        monkeypatch.setattr("shardline.runtime.clock.calendar_time", lambda: time.time() + 1200 + 600)
        assert codes(store) == ["commits_overdue"]
        monkeypatch.undo()


def test_a_full_folder_shows_though_nothing_can_be_written_to_say_so(hosted_folder):
    store = hosted_folder
    Path(store.store).mkdir(exist_ok=True)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", store.store]).returncode:
        pytest.skip("mounting a full disk needs root")
    try:
        with store.launch("run", 1, hosts=1, commit_every=0.01) as job:
            assert snapshot(job, 1) == {"held"}
            eventually(lambda: info(store).committed_step == 1)
            with contextlib.suppress(OSError), (filler := Path(store.store, "run", "filler")).open("wb", 0) as file:
                while file.write(bytes(4096)):
                    pass
            try:
                assert snapshot(job, 2) == {"held"}
                eventually(lambda: codes(store) == ["commits_failing"])
                assert (info(store).state, info(store).held_step) == ("running", 2)
            finally:
                filler.unlink()
            eventually(lambda: (info(store).committed_step, codes(store)) == (2, []))
    finally:
        store.stop_agents()
        subprocess.run(["umount", "--lazy", store.store], check=True)


def test_a_run_with_a_damaged_record_hides_no_other(hosted_folder):
    store = hosted_folder
    for run in "run", "other":
        with store.launch(run, 1, hosts=1) as job:
            job.commit(1)
    store.stop_agents()
    max(Path(store.store, "other", "records").glob("*-*")).write_bytes(b"rotten")
    assert shardline_json(store, "status", "run", "--check")["state"] == "serving"
    printed = json.loads(shardline(store, "status", "--json", exits=7).splitlines()[0])
    assert [(each["run"], each["state"]) for each in printed["runs"]] == [("other", "unknown"), ("run", "stopped")]
    assert printed["state"] == printed["problems"][0]["code"] == "unreadable"


def test_an_agent_whose_metrics_port_is_taken_serves_its_job_and_gets_the_port_later(hosted_folder, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        monkeypatch.setenv("SHARDLINE_AGENT_METRICS", f"127.0.0.1:{port}")
        with hosted_folder.launch("run", 1, hosts=1) as job:
            job.commit(1)
            taken.close()
            eventually(lambda: f"0100007F:{port:04X} 00000000:0000 0A" in Path("/proc/net/tcp").read_text())
            assert scrape(port)["last_commit_step run"] == 1
