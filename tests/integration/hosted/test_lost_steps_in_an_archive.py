"""The store has lost its latest step, which the archive has, and a scheduler restarts the job before `rm --lost`."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from commands import shardline
from harness import tensor_of

from integration.hosted.test_archive import steps_in
from shardline import Admin
from shardline.errors import DataLossError, InvalidInputError, RefusedError


@pytest.fixture
def archive(folder, tmp_path):
    for step in (10, 20):
        with folder.launch("run", 1, hosts=1, archive=tmp_path / "archive", keep_last=2) as job:
            job.commit(step)
    return tmp_path / "archive"


def lose_latest(folder):
    shutil.rmtree(Path(folder.store, "run", "saves", str(Admin(folder.store).find("run").serial)))


def restart(folder, archive):
    with folder.launch("run", 1, hosts=1, site="new", archive=archive) as job:
        job.commit(job.restore_tensor(tensor_of(0))[0] + 1)


def leave_a_snapshot_on_a_lost_host(folder):
    script = (
        "import sys, numpy, shardline\n"
        "ckpt = shardline.Checkpointer(sys.argv[1], 'run', rank=0, world_size=1, launch='old', host=sys.argv[2])\n"
        "ckpt.restore({})\n"
        "print(ckpt.snapshot(25, {'w': numpy.ones(1)}).wait().status, flush=True)\n"
        "sys.stdin.read()"
    )
    command = [sys.executable, "-c", script, folder.store, host := folder.host("lost")]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as worker:
        assert worker.stdout.readline() == "held\n"
        with folder.frozen(worker.pid, agent := folder.agent(host)):
            worker.kill()
            os.kill(agent, signal.SIGKILL)


def test_the_rewind_that_rm_advises_costs_the_archive_nothing(folder, archive):
    leave_a_snapshot_on_a_lost_host(folder)
    lose_latest(folder)
    with pytest.raises(RefusedError, match="may hold a snapshot") as refusal:
        Admin(folder.store).remove("run", [20], lost=True)
    shardline(folder, "rewind", "run", 20 if "`shardline rewind` to step 20" in str(refusal.value) else 10)
    with contextlib.suppress(DataLossError):
        restart(folder, archive)
    assert steps_in(archive) == [10, 20]

    shardline(folder, "rm", "run", 20, "--lost", "--yes")
    with pytest.raises(InvalidInputError, match="at step 20, which this store's run does not continue"):
        restart(folder, archive)
    Admin(archive).copy("run", to=folder.store)
    folder.assert_restores("run", 20)
    restart(folder, archive)
    assert steps_in(archive) == [10, 20, 21]


@pytest.mark.parametrize("is_given_up", [True, False])
def test_the_archive_keeps_a_lost_step_that_a_rewind_has_gone_past(folder, archive, is_given_up):
    lose_latest(folder)
    shardline(folder, "rewind", "run", 10)
    if is_given_up:
        shardline(folder, "rm", "run", 20, "--lost", "--yes")
    with contextlib.suppress(InvalidInputError):
        restart(folder, archive)
    assert 20 in steps_in(archive)
