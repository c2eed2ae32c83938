"""The main job on Azurite and on SeaweedFS, and who may write to two of SeaweedFS's FUSE mounts."""

import os
import signal

import numpy as np
import pytest
from harness import eventually, tensor_of
from hosted import Hosted

from integration.save.test_snapshots import crashing, snapshot
from shardline import Admin, LaunchError, StorageError


def save_kill_and_resume(store):
    with crashing(store.launch("run", 4, keep_last=2)) as job:
        for step in 1, 2:
            job.commit(step)
        assert snapshot(job, 3) == {"held"}
    with store.launch("run", 3, keep_last=2) as job:
        step, restored = job.restore_tensor(tensor_of(0))
        assert step == 3 and np.array_equal(restored, tensor_of(3))
        job.commit(4)
    store.stop_agents()
    store.assert_restores("run", 4)
    assert store.steps("run") == [2, 3, 4]  # a rescue retires no ordinary commit


def test_a_killed_job_resumes_on_another_split(other_bucket, tmp_path):
    with Hosted(other_bucket, tmp_path / "logs") as store:
        save_kill_and_resume(store)


def test_one_host_at_a_time_writes_to_a_fuse_mount_until_the_user_vouches(seaweedfs, tmp_path):
    with (
        seaweedfs.mount(tmp_path / "a") as one,
        seaweedfs.mount(tmp_path / "b") as other,
        Hosted(one / "store", tmp_path / "logs") as here,
        Hosted(other / "store", tmp_path / "logs") as there,
    ):
        with pytest.raises(LaunchError, match=r"Only one host may write .* fuse\.seaweedfs"):
            here.launch("refused", 2)
        with crashing(here.launch("run", 2, hosts=1)) as job:
            job.commit(1)
            eventually(lambda: there.steps("run") == [1])
            there.assert_restores("run", 1)
            os.kill(here.agent("host-0"), signal.SIGSTOP)
            with pytest.raises(StorageError, match="open on another host"):
                Admin(there.store).keep("run", 1)
        here.stop_agents()
        with there.launch("run", 3, hosts=1) as job:
            assert job.restore_tensor(tensor_of(0))[0] == 1
            job.commit(2)
        (other / "store/.shardline-trusts-fuse.seaweedfs").touch()
        with there.launch("vouched", 2) as job:
            job.commit(1)
