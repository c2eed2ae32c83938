"""The first few hundred seeds, and checks of the simulator itself."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from simulation.planted import BUGS, hunt
from simulation.report import describe
from simulation.scenario import simulate

SEEDS, SEEDS_PER_TEST = 300, 10


@pytest.mark.parametrize("first", range(0, SEEDS, SEEDS_PER_TEST))
def test_promises_hold_and_the_store_makes_progress(first: int) -> None:
    for result in map(simulate, range(first, first + SEEDS_PER_TEST)):
        if result.violations:
            pytest.fail(describe(result, lines=100), pytrace=False)


@pytest.mark.parametrize("seed", range(4))
def test_a_seed_replays_message_for_message_in_another_process(seed: int) -> None:
    """There, objects have other addresses, strings have other hashes, and no other seed has run before."""
    env = os.environ | {"PYTHONHASHSEED": str(seed + 1), "PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, "-m", "simulation", "replay", str(seed)]
    replay = subprocess.run(command, env=env, cwd=Path(__file__).parents[1], capture_output=True, text=True)
    other, result = simulate(seed + 100), simulate(seed)
    assert replay.stdout == f"{describe(result)}\nseed {seed} has digest {result.digest}\n"
    assert other.digest != result.digest


def test_the_coverage_report_counts_what_runs_and_names_what_does_not() -> None:
    command = [sys.executable, "-m", "simulation", "coverage", "1", "--jobs", "1"]
    report = subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True, text=True, check=True).stdout
    shares = re.findall(r"^\w+/: \d+ of \d+ lines, ([\d.]+)%$", report, re.MULTILINE)
    assert len(shares) == 4 and all(20 < float(share) < 100 for share in shares)
    assert re.search(r"node/filesystem.py: never called: .*FileSystem.claim", report)


@pytest.mark.timeout(3600)  # most take a few seeds, but the blend takes some hundred, and any change draws anew
@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_found(bug: str) -> None:
    search = hunt(bug, seeds=2000, jobs=2)
    assert search.returncode == 0, search.stdout + search.stderr
