"""A store's folder is deleted, or is not mounted."""

import contextlib
import shutil
import signal
import subprocess

import pytest
from commands import serving
from harness import tensor_of
from hosted import Hosted
from open_bugs import beside_a_control, demand

from integration.save.test_service_agent import until_it_has_the_host
from integration.save.test_snapshots import crashing, snapshot
from shardline.errors import ShardlineError


@pytest.fixture
def service(folder, monkeypatch):
    """It is paused, and holds a dead job's snapshot of step 1."""
    folder.env["SHARDLINE_STORE"] = folder.store
    with serving(folder, "agent", "--stay", "--host", "host-0") as service:
        until_it_has_the_host(folder, service, "host-0")
        with crashing(folder.launch("run", 1)) as job:
            assert snapshot(job, 1) == {"held"}
            service.send_signal(signal.SIGSTOP)
        yield service


@pytest.mark.parametrize("is_made_anew", [False, True])
def test_an_agent_stops_though_it_holds_a_dead_job_s_snapshot_of_a_deleted_store(folder, service, is_made_anew):
    shutil.rmtree(folder.store)
    if is_made_anew:
        with folder.launch("run", 1, site="other") as job:
            job.commit(5)
    service.send_signal(signal.SIGCONT)
    service.terminate()
    assert service.wait(60) == 0


def test_it_waits_for_a_store_that_another_mount_hides(folder, service):
    if subprocess.run(["mount", "-t", "tmpfs", "tmpfs", folder.store]).returncode:
        pytest.skip("mounting needs root")
    try:
        service.send_signal(signal.SIGCONT)
        service.terminate()
        with pytest.raises(subprocess.TimeoutExpired):
            service.wait(5)
    finally:
        subprocess.run(["umount", "--lazy", folder.store], check=True)
    assert service.wait(60) == 0 and folder.steps("run") == [1]


@beside_a_control("trouble", "none", "mistyped", "unmounted", reason="Nothing tells such a restart from a first run.")
def test_a_restart_does_not_begin_anew_in_a_folder_that_is_not_its_store(tmp_path, trouble):
    with Hosted(tmp_path / "mount/store", tmp_path / "logs") as store, store.launch("run", 1) as job:
        job.commit(1)
    if trouble == "unmounted":
        (tmp_path / "mount").rename(tmp_path / "away")
        (tmp_path / "mount").mkdir()
    path = tmp_path / ("mount/stroe" if trouble == "mistyped" else "mount/store")
    refusal = contextlib.nullcontext() if trouble == "none" else contextlib.suppress(ShardlineError)
    with refusal, Hosted(path, tmp_path / "logs") as store, store.launch("run", 1) as job:
        demand(job.restore_tensor(tensor_of(1))[0] == 1, "the job begins anew")
