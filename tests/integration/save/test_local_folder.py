"""SHARDLINE_LOCAL_DIR with real processes. The simulator has the sick disks, and the waits."""

import contextlib
import os
import signal
import stat

import numpy as np
from harness import eventually, tensor_of
from hosted import Hosted

from integration.save.test_notice import job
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


def written_steps(local):
    with contextlib.suppress(FileNotFoundError):
        found = (files.unpack(each.read_bytes(), files.Description) for each in local.glob("*/part-*/description"))
        return [each.standing.status.attempt.step for each in found]
    return []
