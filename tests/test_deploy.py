"""What docs/deployment.md relies on."""

import os
import subprocess
import sys
from pathlib import Path

from commands import argv
from harness import PATIENCE, Cluster, eventually

from shardline.wire.local import agent_pid

FIRST_JOB = Path(__file__).parents[1] / "examples" / "first_job.py"


def test_an_agent_that_stays_serves_one_job_after_another(healthy: Cluster) -> None:
    host, env = os.uname().nodename, os.environ | {"SHARDLINE_STORE": healthy.store}
    healthy.stop_agents()
    with subprocess.Popen(argv(healthy, "agent", "--stay", "--idle-seconds", 0)) as service:
        try:
            eventually(lambda: agent_pid(healthy.store, host) == service.pid)
            for step in (0, 1):
                job = [sys.executable, str(FIRST_JOB), "0", "1", f"launch-{step}"]
                printed = subprocess.check_output(job, env=env, text=True, timeout=PATIENCE)
                assert printed.startswith(f"Began at step {step}. Step {step + 1}: committed.")
                assert healthy.agent(host) == service.pid
        finally:
            service.kill()
