"""The first few hundred seeds, and checks of the simulator itself."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from history import planted

from simulation.planted import BUGS, SCRIPTED, hunt
from simulation.report import describe
from simulation.scenario import simulate
from simulation.serverless.scenario import NO_SERVERS

SEEDS, SEEDS_PER_TEST = 300, 10


@pytest.mark.parametrize("first", range(0, SEEDS, SEEDS_PER_TEST))
def test_promises_hold_and_the_store_makes_progress(first: int) -> None:
    for result in map(simulate, range(first, first + SEEDS_PER_TEST)):
        if result.violations:
            pytest.fail(describe(result, lines=100), pytrace=False)


@pytest.mark.parametrize("first", range(0, SEEDS // 5, SEEDS_PER_TEST))
def test_they_hold_with_no_servers_too(first: int) -> None:
    for result in (simulate(seed, NO_SERVERS) for seed in range(first, first + SEEDS_PER_TEST)):
        if result.violations:
            pytest.fail(describe(result, lines=100), pytrace=False)


@pytest.mark.parametrize(("seed", "aftermath"), [*((seed, "") for seed in range(4)), (1, NO_SERVERS)])
def test_a_seed_replays_message_for_message_in_another_process(seed: int, aftermath: str) -> None:
    """There, objects have other addresses, strings have other hashes, and no other seed has run before."""
    env = os.environ | {"PYTHONHASHSEED": str(seed + 1), "PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, "-m", "simulation", "replay", str(seed), f"--aftermath={aftermath}"]
    replay = subprocess.run(command, env=env, cwd=Path(__file__).parents[1], capture_output=True, text=True)
    other, result = simulate(seed + 100, aftermath), simulate(seed, aftermath)
    assert replay.stdout == f"{describe(result)}\nseed {seed} has digest {result.digest}\n"
    assert other.digest != result.digest


def test_the_coverage_report_counts_what_runs_and_names_what_does_not() -> None:
    command = [sys.executable, "-m", "simulation", "coverage", "1", "--jobs", "1"]
    report = subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True, text=True, check=True).stdout
    shares = re.findall(r"^\w+/: \d+ of \d+ lines, ([\d.]+)%$", report, re.MULTILINE)
    assert len(shares) == 4 and all(20 < float(share) < 100 for share in shares)
    assert re.search(r"node/filesystem.py: never called: .*FileSystem.claim", report)


def test_every_planted_bug_still_fits_the_source() -> None:
    for bug in (*BUGS.values(), *planted.BUGS.values()):
        for file, edits in {bug.file: bug.edits, **bug.elsewhere}.items():
            planted.edited(file, edits)


@pytest.mark.timeout(3600)  # most take a few seeds, but the blend takes some hundred, and any change draws anew
@pytest.mark.parametrize("bug", [name for name in BUGS if name not in SCRIPTED])
def test_a_planted_bug_is_found_by_random_seeds(bug: str) -> None:
    is_found, how = hunt(bug, seeds=2000, jobs=2)
    assert is_found, how


@pytest.mark.timeout(3600)
@pytest.mark.parametrize("bug", SCRIPTED)
def test_a_planted_bug_is_found_by_its_scripted_case(bug: str) -> None:
    is_found, how = hunt(bug, seeds=2000, jobs=2)
    assert is_found, how


def test_a_part_that_is_dropped_while_its_spill_waits_for_a_slow_disk_is_left_alone() -> None:
    assert not simulate(1311049).violations
