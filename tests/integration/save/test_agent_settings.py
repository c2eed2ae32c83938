"""A job gets the settings that it asks for, though an agent is there already, or is told that it does not."""

import numpy as np
import pytest
from commands import serving
from harness import eventually, tensor_of
from hosted import Hosted

from integration.save.test_local_folder import written_steps
from integration.save.test_service_agent import has_exited, until_it_has_the_host
from integration.save.test_snapshots import crashing, snapshot


@pytest.fixture
def folder(tmp_path):
    with Hosted(str(tmp_path / "store"), tmp_path / "logs") as store:
        yield store


def test_an_idle_agent_commits_what_it_holds_and_makes_way_for_a_job_with_other_settings(folder, tmp_path, monkeypatch):
    with crashing(folder.launch("run", 1)) as job:
        job.commit(1)
        assert snapshot(job, 2) == {"held"}
        first = folder.agent("host-0")
    monkeypatch.setenv("SHARDLINE_LOCAL_DIR", str(local := tmp_path / "local"))
    with folder.launch("run", 1) as job:
        step, restored = job.restore_tensor(tensor_of(0))
        assert step == 2 and np.array_equal(restored, tensor_of(2))
        assert snapshot(job, 3) == {"held"}
        eventually(lambda: written_steps(local) == [3])
        second = folder.agent("host-0")
    with folder.launch("run", 1):
        assert folder.agent("host-0") == second != first
    eventually(lambda: has_exited(first))


def test_a_reader_moves_to_the_job_s_agent_and_does_not_decide_a_job_s_settings(folder, tmp_path, monkeypatch, caplog):
    with folder.launch("run", 1) as job:
        job.commit(1)
    with folder.launch("run", 1, read_only=True) as reader:
        first = folder.agent("host-0")
        monkeypatch.setenv("SHARDLINE_LOCAL_DIR", str(local := tmp_path / "local"))
        with folder.launch("run", 1) as job:
            job.restore_tensor(tensor_of(0))
            assert snapshot(job, 2) == {"held"}
            eventually(lambda: written_steps(local) == [2])
            assert reader.restore_tensor(tensor_of(0))[0] in (1, 2)
            eventually(lambda: has_exited(first))  # It would keep the ports.
            assert snapshot(job, 3) == {"held"}
            assert reader.restore_tensor(tensor_of(0))[0] in (1, 2, 3)
    assert "its own settings" not in caplog.text


def test_a_job_is_told_if_a_busy_agent_keeps_its_settings(folder, monkeypatch, caplog):
    with folder.launch("first", 1) as first:
        monkeypatch.setenv("SHARDLINE_MEMORY_BUDGET", "3G")
        with folder.launch("second", 1):
            assert "SHARDLINE_MEMORY_BUDGET is 3G here but unset there. It serves other workers" in caplog.text
        first.commit(1)


def test_and_of_a_service_agent_only_what_differs(folder, tmp_path, monkeypatch, caplog):
    folder.env["SHARDLINE_STORE"] = folder.store
    with serving(folder, "agent", "--stay", "--host", "host-0", "--local-dir", str(tmp_path / "local")) as service:
        until_it_has_the_host(folder, service, "host-0")
        monkeypatch.setenv("SHARDLINE_LOCAL_DIR", f"{tmp_path}/local/")
        monkeypatch.setenv("SHARDLINE_DISK_WRITES", "2")
        with folder.launch("run", 1):
            assert "settings: SHARDLINE_DISK_WRITES is 2 here but 1 there. Set the same for that agent" in caplog.text
            assert folder.agent("host-0") == service.pid
