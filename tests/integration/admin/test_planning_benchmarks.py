"""These benchmarks call the planners' insides, so a change there breaks them first. They run no store."""

import subprocess
import sys
from pathlib import Path


def printed(words):
    command = [sys.executable, "-m", *f"benchmarks.scale.{words}".split()]
    return subprocess.check_output(command, cwd=Path(__file__).parents[3], text=True)


def test_owners_are_assigned_for_each_count_of_hosts():
    assert [line.split()[0] for line in printed("owners --hosts 8 --hosts 16").splitlines()] == ["8", "16"]


def test_trees_are_read_on_the_same_and_on_another_count_of_ranks():
    assert printed("trees --writers 32 --names 3000").count("for the trees") == 2
