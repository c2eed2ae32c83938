"""The manual's recipe for torchft, whose groups die and come back."""

import os
import subprocess
import sys
from pathlib import Path

from harness import PATIENCE
from history.isolation import UNSHARE


def test_the_groups_take_the_run_over_from_each_other_and_a_restart_gets_the_last_held_step(tmp_path):
    env = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path), "SHARDLINE_LOG_DIR": str(tmp_path / "logs")}
    program = Path(__file__).with_name("torchft_groups.py")
    subprocess.run([*UNSHARE, "--uts", sys.executable, program, tmp_path], env=env, check=True, timeout=5 * PATIENCE)
