"""What docs/deployment.md relies on."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from commands import serving
from harness import PATIENCE, Cluster, eventually

from shardline.rpc.host_channel import agent_pid

FIRST_JOB = Path(__file__).parents[3] / "examples" / "first_job.py"


def test_an_agent_that_stays_serves_one_job_after_another(healthy: Cluster) -> None:
    host, env = os.uname().nodename, os.environ | {"SHARDLINE_STORE": healthy.store}
    healthy.stop_agents()
    with serving(healthy, "agent", "--stay", "--idle-seconds", 0) as service:
        eventually(lambda: agent_pid(healthy.store, host) == service.pid)
        for step in (0, 1):
            job = [sys.executable, str(FIRST_JOB), "0", "1", f"launch-{step}"]
            printed = subprocess.check_output(job, env=env, text=True, timeout=PATIENCE)
            assert printed.startswith(f"Began at step {step}. Step {step + 1}: committed.")
            assert healthy.agent(host) == service.pid


@contextlib.contextmanager
def stray_node(cluster: Cluster, log: Path, *options: str, **env: str) -> Iterator[None]:
    words = "node", "--dir", log.with_suffix(""), "--domain", "stray", "--listen", "127.0.0.1:0", *options
    with log.open("w") as file, serving(cluster, *words, stderr=file, env=os.environ | env):
        yield


def test_the_logs_say_why_a_new_node_does_not_join(cluster: Cluster, tmp_path: Path) -> None:
    log = tmp_path / "stray.log"
    with stray_node(cluster, log, SHARDLINE_TOKEN="mistyped"):
        eventually(lambda: "has another token" in log.read_text())
    with stray_node(cluster, log, "--name", "walled-in", "--advertise", "127.0.0.1:1"):
        eventually(lambda: "walled-in is down: 127.0.0.1:1" in cluster.log("coordinator-0"))
