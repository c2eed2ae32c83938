"""The files in deploy/, with stand-ins for the programs that they run."""

import os
import re
import signal
import subprocess
from pathlib import Path

from harness import PATIENCE, eventually

ROOT = Path(__file__).parents[3]
STAND_INS = {
    "srun": 'exec "$@"',
    "scontrol": "echo first",
    "torchrun": "until [ -e finish ]; do sleep 0.1; done; exit 7",
    "shardline": "trap 'sleep 0.5; touch committed; exit' TERM; echo $$ >> agents; while :; do sleep 0.1; done",
}


def test_a_slurm_task_replaces_its_agent_and_waits_for_the_last_one(tmp_path: Path) -> None:
    for name, line in STAND_INS.items():
        (tmp_path / name).write_text(f"#!/bin/bash\n{line}\n")
        (tmp_path / name).chmod(0o755)
    (tmp_path / "job.env").write_text("AGENTS=job\nSHARDLINE_STORE=store\n")
    (agents := tmp_path / "agents").touch()
    env = os.environ | dict.fromkeys(["SLURM_JOB_NODELIST", "SLURM_NNODES", "SLURM_JOB_ID"], "1")
    env |= {"JOB_ENV": str(tmp_path / "job.env"), "PATH": f"{tmp_path}:{os.environ['PATH']}"}
    with subprocess.Popen(["bash", ROOT / "deploy/slurm.sbatch"], cwd=tmp_path, env=env, start_new_session=True) as job:
        try:
            eventually(agents.read_text)
            os.kill(int(agents.read_text()), signal.SIGKILL)
            eventually(lambda: len(agents.read_text().split()) == 2)
            (tmp_path / "finish").touch()
            assert job.wait(PATIENCE) == 7 and (tmp_path / "committed").exists()
        finally:
            if job.poll() is None:
                os.killpg(job.pid, signal.SIGKILL)


def test_no_user_s_agent_reads_a_file_of_another_user() -> None:
    (setting,) = re.findall(
        "^EnvironmentFile=(.*)", (ROOT / "deploy/systemd/shardline-agent@.service").read_text(), re.MULTILINE
    )
    assert "%i" in setting
    assert f"-o alice job.env {setting.replace('%i', 'alice')}\n" in (ROOT / "docs/deployment.md").read_text()
    assert setting.replace("%i", "$(id -un)") in (ROOT / "deploy/slurm.sbatch").read_text()
