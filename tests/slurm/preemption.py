"""examples/train.py and deploy/slurm.sbatch under a real Slurm. `make slurm` starts one, and runs this beside it.

The example commits by the clock only after 20 minutes, so each commit here is one that the end of the job has caused.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from commands import serving
from harness import PATIENCE, Cluster, eventually
from proxy import PUT, before_nodes, holding

from shardline.rpc.host_channel import agent_pid

ROOT = Path(__file__).parents[2]
NODES = "n1", "n2"
RUN = "sequences"
SLOW_COMMIT_SECONDS = 2
"""How long the upload is held up after the trainers have gone. Slurm kills an agent that nobody waits for sooner."""

pytestmark = pytest.mark.skipif("SLURM_TEST_CGROUP" not in os.environ, reason="`make slurm` starts the Slurm for this")


def slurm(*words: str) -> str:
    return subprocess.check_output(words, text=True, cwd=ROOT, timeout=PATIENCE).strip()


def is_training() -> bool:
    """Only this test's processes are in /proc, since it has a namespace of its own."""
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            words = path.read_bytes().split(b"\0")
            if b"python" in words[0] and b"examples/train.py" in words and b"run" not in words:
                return True
    return False


@dataclass
class SlurmJob:
    cluster: Cluster
    id: str
    output: Path

    def state(self) -> str:
        return slurm("squeue", "--noheader", "--states=all", "--format=%T", "--jobs", self.id)

    def held_step(self) -> int:
        return max((run.held_step or 0 for run in self.cluster.status().runs), default=0)

    def printed_steps(self) -> list[int]:
        return [int(step) for step in re.findall(r"^step (\d+):", self.output.read_text(), re.MULTILINE)]


@pytest.fixture(params=["service", "workers"])
def agents(request: pytest.FixtureRequest, cluster: Cluster) -> Iterator[str]:
    with contextlib.ExitStack() as services:
        for node in NODES if request.param == "service" else ():
            services.enter_context(serving(cluster, "agent", "--stay", "--host", node))
        yield request.param


@contextlib.contextmanager
def training(cluster: Cluster, agents: str, folder: Path, more_settings: str = "") -> Iterator[SlurmJob]:
    """Yield once some snapshots have been held."""
    settings, output = folder / "job.env", folder / "job.out"
    settings.write_text(
        f"SHARDLINE_STORE={cluster.store}\nPATH={Path(sys.executable).parent}:$PATH\n"
        f"SHARDLINE_REQUIRE_SERVICE={int(agents == 'service')}\n"
        "RANKS_PER_NODE=1\nGLOO_SOCKET_IFNAME=lo\nOMP_NUM_THREADS=1\n" + more_settings
    )
    options = "--parsable", "--nodes=2", "--time=10", f"--output={output}", f"--export=ALL,JOB_ENV={settings}"
    job = SlurmJob(cluster, slurm("sbatch", *options, "deploy/slurm.sbatch", "--steps", "1000000"), output)
    try:
        eventually(lambda: job.held_step() >= 5, 3 * PATIENCE)
        assert cluster.steps(RUN) == []
        yield job
    finally:
        slurm("scancel", "--quiet", job.id)
        eventually(lambda: not slurm("squeue", "--noheader"))
        print(output.read_text()[-5000:])


@pytest.mark.parametrize("ending", ["scancel", "time-limit", "requeue"])
def test_a_job_that_slurm_ends_has_its_newest_held_snapshot_committed(
    cluster: Cluster, agents: str, ending: str, tmp_path: Path
) -> None:
    nodes = before_nodes(cluster)
    with training(cluster, agents, tmp_path) as job:
        command, state = {
            "scancel": (["scancel", job.id], "CANCELLED"),
            "time-limit": (["scontrol", "update", "job", job.id, "EndTime=now+1"], "TIMEOUT"),
            "requeue": (["scontrol", "requeuehold", job.id], "PENDING"),
        }[ending]
        with holding(nodes, PUT):
            slurm(*command)
            eventually(lambda: not is_training(), 2 * PATIENCE)
            time.sleep(SLOW_COMMIT_SECONDS)
            held = job.held_step()
            assert held >= 5 and cluster.steps(RUN) == []
        eventually(lambda: job.state() == state)
        eventually(lambda: max(cluster.steps(RUN), default=0) >= held)
        if ending == "requeue":
            eventually(lambda: not cluster.status().saves)
            committed, before = cluster.steps(RUN)[-1], len(job.printed_steps())
            slurm("scontrol", "release", job.id)
            slurm("scontrol", "update", "job", job.id, "StartTime=now")
            eventually(lambda: job.held_step() > committed and job.printed_steps()[before:], 3 * PATIENCE)
            assert job.printed_steps()[before] == committed + 1


def test_agents_that_get_sigterm_commit_the_newest_held_snapshot_first(
    cluster: Cluster, agents: str, tmp_path: Path
) -> None:
    nodes = before_nodes(cluster)
    with training(cluster, agents, tmp_path) as job:
        with holding(nodes, PUT):
            stopped = {node: cluster.agent(node) for node in NODES}
            for agent in stopped.values():
                os.kill(agent, signal.SIGTERM)
            time.sleep(SLOW_COMMIT_SECONDS)
            held = job.held_step()
            assert held >= 5 and cluster.steps(RUN) == []
        eventually(lambda: all(agent_pid(cluster.store, node) != agent for node, agent in stopped.items()))
        assert max(cluster.steps(RUN), default=0) >= held


def test_a_job_that_is_killed_with_its_agents_resumes_from_the_local_disks(cluster: Cluster, tmp_path: Path) -> None:
    """The two nodes share one disk here."""
    nodes, local = before_nodes(cluster), tmp_path / "local"
    with training(cluster, "workers", tmp_path, f"SHARDLINE_MEMORY_DIR=off\nSHARDLINE_LOCAL_DIR={local}\n") as job:
        with holding(nodes, PUT):
            written = job.held_step()
            eventually(lambda: job.held_step() > written + 20)
            slurm("scontrol", "requeuehold", job.id)
            for path in Path("/proc").glob("[0-9]*/environ"):
                with contextlib.suppress(OSError):
                    if f"SHARDLINE_LOCAL_DIR={local}".encode() in path.read_bytes().split(b"\0"):
                        os.kill(int(path.parent.name), signal.SIGKILL)
            eventually(lambda: job.state() == "PENDING", 2 * PATIENCE)
            assert cluster.steps(RUN) == []
        before = len(job.printed_steps())
        slurm("scontrol", "release", job.id)
        slurm("scontrol", "update", "job", job.id, "StartTime=now")
        eventually(lambda: job.printed_steps()[before:], 3 * PATIENCE)
        assert job.printed_steps()[before] > written
