"""Which target runs each test, and which tests start first. Tests are named by their paths below tests/."""

from collections.abc import Sequence
from pathlib import Path

TESTS = Path(__file__).parents[1]

QUICK = [line for line in (TESTS / "quick.txt").read_text().splitlines() if line and not line.startswith("#")]

# Random runs and searches, which take hours of CPU together. A scripted case or the test of a fix never belongs here.
LARGE = [
    "history/test_history.py::test_the_promises_hold_under_random_faults",
    "history/test_history.py::test_the_promises_hold_without_servers",
    "history/test_history.py::test_the_promises_hold_when_whole_domains_fail",
    "history/test_history.py::test_a_planted_bug_is_caught",
    "simulation/test_seeds.py::test_a_planted_bug_is_found_by_random_seeds",
    "simulation/test_seeds.py::test_promises_hold_and_the_store_makes_progress",
    "simulation/test_seeds.py::test_they_hold_with_no_servers_too",
]

# A test gets the marker of the first of these that covers it, and the Makefile selects tests by that marker.
TIERS = {"quick": QUICK, "large": LARGE, "simulated": ["simulation"], "trainers": ["trainers"]}
LAST_TIER = "real"

# These take minutes. One that started last would keep the run waiting while every other core was idle.
SLOWEST_FIRST = [
    "simulation/test_seeds.py::test_a_planted_bug_is_found_by_random_seeds",
    "history/test_history.py::test_the_promises_hold_under_random_faults",
    "history/test_history.py::test_the_promises_hold_without_servers",
    "history/test_history.py::test_the_promises_hold_when_whole_domains_fail",
    "history/test_history.py::test_a_planted_bug_is_caught[staged-early]",
    "history/test_history.py::test_a_planted_bug_is_caught[snapshot-overwrites-the-last]",
    # These mostly wait, and so leave the cores to the trainers' tests, which start beside them.
    "integration/leader/test_giving_way.py",
    "integration/nodes/test_sick_disks.py",
    "integration/leader",
    "integration/etcd",
    "simulation/test_seeds.py",
    "integration/torch/test_torchrun.py",
]


def tier_of(test_id: str) -> str:
    return next((tier for tier, names in TIERS.items() if position(test_id, names) < len(names)), LAST_TIER)


def position(test_id: str, names: Sequence[str]) -> int:
    """Return the index of the first name that covers the test, or `len(names)` if none does."""
    path = test_id.removeprefix("tests/")
    for index, name in enumerate(names):
        if path == name or path.startswith((f"{name}/", f"{name}::", f"{name}[")):
            return index
    return len(names)
