"""The benchmarks that need the trainers' packages run once at a tiny size. Their figures may have any value."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

RUNS = {
    "rivals.trainer_torchtitan": (
        "--ranks 1 --width 64 --layers 1 --saves 2",
        r"^\| (.*?) (?:\| \d+ ){8}\|$",
        ["DCP async", "DCP async_with_pinned_mem", "Shardline saves", "Shardline snapshots"],
    ),
    "speed.interfaces": (
        "--mib 1 --tensors 9 --runs 1",
        r"^(\w+): .*commit \d.*, restore \d",
        ["Numpy", "Torch", "Objects", "Wrapper", "Dcp", "Jax", "Megatron"],
    ),
}


@pytest.mark.parametrize("program", RUNS)
def test_a_tiny_run_prints_every_row(program):
    options, row, labels = RUNS[program]
    command = [sys.executable, "-m", f"benchmarks.{program}", *options.split()]
    output = subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True)
    assert re.findall(row, output, re.MULTILINE) == labels, output
