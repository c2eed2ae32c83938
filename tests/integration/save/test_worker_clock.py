"""A worker whose container has a monotonic clock of its own keeps its deadlines."""

import secrets
import subprocess
import sys

import pytest
from harness import PATIENCE, Cluster, in_background

_AN_HOUR_AHEAD = "unshare", "--time", "--fork", "--kill-child", "--monotonic=3600"
_PROGRAM = """
import sys, shardline
ckpt = shardline.Checkpointer(*sys.argv[1:3], rank=0, world_size=2, launch="a", host=sys.argv[3], save_deadline=1)
print(ckpt.save(1, {"step": 1}).wait(30).reason)
"""


def test_a_save_ends_at_its_deadline_though_the_worker_s_clock_is_ahead_of_its_agent_s(healthy: Cluster) -> None:
    if subprocess.run([*_AN_HOUR_AHEAD, "true"], capture_output=True).returncode:
        pytest.skip("this process may not make a time namespace")
    run, host = secrets.token_hex(8), healthy.host("host-0")
    with healthy.launch(secrets.token_hex(8), 1):  # so that the agent is not the child's
        straggler = in_background(lambda: healthy.join(run, 1, 2, "a", host))
        command = [*_AN_HOUR_AHEAD, sys.executable, "-c", _PROGRAM, healthy.store, run, host]
        try:
            said = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
        finally:
            straggler.result(PATIENCE).close()
    assert "passed its deadline without a word from rank 1" in said.stdout, said.stderr
