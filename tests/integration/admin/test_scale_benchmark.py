"""The benchmark of a very large job runs from end to end."""

import subprocess
import sys
from pathlib import Path


def test_a_tiny_job_gives_every_row_of_the_table():
    options = "--writers 32 --readers 24 --names 3000 --hosts-per-rack 2 --nodes 4 --processes 1"
    options += " --snapshots 1 --commits 1 --rest-seconds 0.1"
    command = [sys.executable, "-m", "benchmarks.scale", *options.split()]
    done = subprocess.run(command, cwd=Path(__file__).parents[3], capture_output=True, text=True, timeout=300)
    assert done.returncode == 0, done.stderr
    for row in "for a first commit", "until held", "to join 24 and plan", "The agent dies", "The leader dies":
        assert row in done.stdout


def test_the_hosts_of_the_crowded_store_save_and_plan_a_restore():
    command = [sys.executable, "-m", "benchmarks.scale.headroom", "--writers", "16"]
    done = subprocess.run(command, cwd=Path(__file__).parents[3], capture_output=True, text=True, timeout=300)
    assert done.returncode == 0 and "host_planning_cpu_seconds" in done.stdout, done.stderr
