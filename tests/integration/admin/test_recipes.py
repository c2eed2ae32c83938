"""The files in deploy/, with stand-ins for the programs that they run."""

import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from harness import PATIENCE, Cluster, eventually
from proxy import PUT, before_nodes, holding

from shardline.rpc.host_address import folder_name
from shardline.rpc.host_channel import agent_pid

ROOT = Path(__file__).parents[3]
WORKER = ROOT / "tests/support/noticed_worker.py"
STAND_INS = {
    "srun": 'exec "$@"',
    "scontrol": "echo first",
    "torchrun": f'echo $SHARDLINE_MEMORY_DIR > folder; exec {sys.executable} {WORKER} "${{@: -1}}" 0 1 a waits',
    "shardline": f'exec {sys.executable} -m shardline "$@"',
}


def test_a_slurm_task_replaces_its_agent_and_waits_for_the_last_one(cluster: Cluster, tmp_path: Path) -> None:
    for name, line in STAND_INS.items():
        (tmp_path / name).write_text(f"#!/bin/bash\n{line}\n")
        (tmp_path / name).chmod(0o755)
    env = os.environ | dict.fromkeys(["SLURM_JOB_NODELIST", "SLURM_NNODES", "SLURM_JOB_ID"], "1")
    env |= {"SHARDLINE_STORE": cluster.store, "PATH": f"{tmp_path}:{os.environ['PATH']}"}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "start_new_session": True}
    nodes, host = before_nodes(cluster), cluster.host("a")
    left_behind = Path("/dev/shm", folder_name(cluster.store, host, cluster.token))
    with subprocess.Popen(["bash", ROOT / "deploy/slurm.sbatch"], cwd=tmp_path, env=env, **pipes) as job:
        try:
            with holding(nodes, PUT):
                assert job.stdout.readline() == "ready\n"
                os.kill(first := cluster.agent(host), signal.SIGKILL)
                eventually(lambda: agent_pid(cluster.store, host) not in (first, None))
                print(7, file=job.stdin, flush=True)
                with pytest.raises(subprocess.TimeoutExpired):
                    job.wait(2)
            assert job.wait(PATIENCE) == 7
            assert cluster.steps("run") == [3]
            assert (tmp_path / "folder").read_text() == "/dev/shm\n"
        finally:
            if job.poll() is None:
                os.killpg(job.pid, signal.SIGKILL)
            cluster.stop_agents()
            shutil.rmtree(left_behind, ignore_errors=True)


def test_no_user_s_agent_reads_a_file_of_another_user() -> None:
    (setting,) = re.findall(
        "^EnvironmentFile=(.*)", (ROOT / "deploy/systemd/shardline-agent@.service").read_text(), re.MULTILINE
    )
    assert "%i" in setting
    assert f"-o alice job.env {setting.replace('%i', 'alice')}\n" in (ROOT / "docs/deployment.md").read_text()
    assert setting.replace("%i", "$(id -un)") in (ROOT / "deploy/slurm.sbatch").read_text()


def test_the_unit_and_the_daemon_set_mount_the_memory_folder_that_they_name() -> None:
    unit = (ROOT / "deploy/systemd/shardline-agent@.service").read_text()
    (folder,) = re.findall(r"SHARDLINE_MEMORY_DIR=(\S+)", unit)
    mount = (ROOT / f"deploy/systemd/{folder[1:].replace('/', '-')}.mount").read_text()
    assert f"RequiresMountsFor={folder}\n" in unit and f"Where={folder}\nType=tmpfs\n" in mount
    manifest = (ROOT / "deploy/kubernetes.yml").read_text()
    (folder,) = re.findall(r"SHARDLINE_MEMORY_DIR, value: (\S+)}", manifest)
    assert f"name: memory, mountPath: {folder}}}" in manifest
