"""SHARDLINE_LOCAL_DIR with real processes. The simulator has the sick disks, and the waits."""

import contextlib
import os
import shutil
import signal
import stat
import time

import numpy as np
import pytest
from harness import PATIENCE, eventually, tensor_of
from hosted import Hosted

from integration.save.test_notice import job
from integration.save.test_service_agent import has_exited
from integration.save.test_snapshots import crashing, snapshot
from shardline.agent.save import files


def test_agents_of_other_names_find_what_killed_ones_have_left_and_remove_it(place, tmp_path):
    local = tmp_path / "local"
    with Hosted(place, tmp_path / "logs", SHARDLINE_LOCAL_DIR=str(local)) as store:
        with job(store, "aabb") as workers:
            eventually(lambda: written_steps(local) == [3] * 4)
            for agent in (agents := [store.agent(host) for host in "ab"]):
                os.kill(agent, signal.SIGSTOP)
            for worker in workers:
                worker.kill()
                worker.wait()
            for agent in agents:
                os.kill(agent, signal.SIGKILL)
        assert store.steps("run") == []
        assert [stat.S_IMODE(each.stat().st_mode) for each in local.iterdir()] == [0o700]
        with store.launch("run", 3, site="new") as restart:
            found, restored = restart.restore_tensor(tensor_of(3))
        assert found == 3 and np.array_equal(restored, tensor_of(3))
        eventually(lambda: not list(local.glob("*/*")))


@pytest.mark.parametrize("variable", ["SHARDLINE_LOCAL_DIR", "SHARDLINE_SPILL_DIR"])
def test_only_what_other_agents_have_left_goes_and_only_after_a_week(tmp_path, variable):
    def leave(name, entry, days):
        (folder := disk / name).mkdir(0o700, parents=True)
        (folder / entry).mkdir()
        (folder / entry / "unused").write_text(f"an-earlier-boot 0 {days * 86_400}")
        os.utime(folder, (then := time.time() - days * 86_400, then))
        return folder

    disk, digest = tmp_path / "disk", "0123456789abcdef"
    kept = [leave(f"shardline-a-{digest}", f"part-{digest}", 6), leave(f"shardline-b-{digest}", "run", 8)]
    kept.append(leave("shardline-store", f"part-{digest}", 8))
    old = leave(f"shardline-z-{digest}", f"part-{digest}", 8)
    with Hosted(str(tmp_path / "store"), tmp_path / "logs", **{variable: str(disk)}) as store, job(store):
        eventually(lambda: not old.exists())
    assert all(each.exists() for each in kept)


def test_a_later_commit_removes_what_killed_agents_of_other_names_have_spilled(tmp_path):
    spill = tmp_path / "spill"
    variables = {"SHARDLINE_SPILL_DIR": str(spill), "SHARDLINE_MEMORY_BUDGET": "1M"}
    with Hosted(str(tmp_path / "store"), tmp_path / "logs", **variables) as store:
        with store.launch("run", 2, site="old") as old:
            state = [{f"w{rank}": np.ones(1 << 20, np.uint8)} for rank in range(2)]
            saves = [rank.snapshot(3, its) for rank, its in zip(old.ranks, state, strict=True)]
            assert [each.wait(PATIENCE).status for each in saves] == ["held"] * 2
            eventually(lambda: written_steps(spill) == [3] * 2)
            shutil.copytree(spill, tmp_path / "left")
        store.stop_agents()
        shutil.copytree(tmp_path / "left", spill, dirs_exist_ok=True)
        with store.launch("run", 1, site="new") as new:
            new.ranks[0].restore(state[0] | state[1])
            assert written_steps(spill) == [3] * 2
            new.ranks[0].commit(4, state[0] | state[1])
            eventually(lambda: not list(spill.glob("*/part-*")))


def test_the_job_s_log_says_once_that_the_folder_takes_no_snapshot(tmp_path, caplog):
    (tmp_path / "file").touch()
    local = {"SHARDLINE_LOCAL_DIR": str(tmp_path / "file" / "local")}
    with Hosted(str(tmp_path / "store"), tmp_path / "logs", **local) as store, store.launch("run", 1) as launch:
        for step in range(1, 5):
            assert launch.ranks[0].snapshot(step, {"w": tensor_of(step)}).wait(PATIENCE).status == "held"
            eventually(lambda: "SHARDLINE_LOCAL_DIR" in caplog.text)
    assert caplog.text.count("SHARDLINE_LOCAL_DIR") == 1


def test_a_reader_that_comes_first_has_its_agent_commit_what_the_folder_holds(tmp_path):
    local = tmp_path / "local"
    with Hosted(str(tmp_path / "store"), tmp_path / "logs", SHARDLINE_LOCAL_DIR=str(local)) as store:
        with job(store, "a") as (worker,):
            eventually(lambda: written_steps(local) == [3])
            os.kill(agent := store.agent("a"), signal.SIGSTOP)
            worker.kill()
            worker.wait()
            os.kill(agent, signal.SIGKILL)
        with store.launch("run", 1, read_only=True) as reader:
            assert reader.restore_tensor(tensor_of(3))[0] == 3
        said = (tmp_path / "logs" / "agent-host-0.log").read_text()
    assert said.count("Hosting a coordinator") == 1, "The reader gave up waiting for a leader, and hosted its own."


def test_a_stop_after_a_later_job_spills_the_snapshot_of_an_absent_run_and_does_not_wait_for_it(tmp_path):
    run, away = tmp_path / "store" / "run", tmp_path / "away"
    with Hosted(str(run.parent), tmp_path / "logs", SHARDLINE_SPILL_DIR=str(tmp_path / "spill")) as store:
        with crashing(store.launch("run", 1)) as first:
            first.commit(1)
            assert snapshot(first, 2) == {"held"}
            run.rename(away)
        for step in 1, 2:  # The second agent finds what the first has spilled.
            with store.launch("other", 1) as later:
                later.commit(step)
            os.kill(agent := store.agent("host-0"), signal.SIGTERM)
            eventually(lambda agent=agent: has_exited(agent))
        away.rename(run)
        with store.launch("run", 1) as restart:
            step, restored = restart.restore_tensor(tensor_of(0))
        assert step == 2 and np.array_equal(restored, tensor_of(2))


def written_steps(local):
    with contextlib.suppress(FileNotFoundError):
        found = (files.unpack(each.read_bytes(), files.Description) for each in local.glob("*/part-*/description"))
        return [each.standing.status.attempt.step for each in found]
    return []
