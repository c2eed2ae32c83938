"""Which tests `make test` runs, and which tests start first. Both are named by their paths below tests/."""

from collections.abc import Sequence
from pathlib import Path

TESTS = Path(__file__).parents[1]

QUICK = [line for line in (TESTS / "quick.txt").read_text().splitlines() if line and not line.startswith("#")]

# These take minutes. One that started last would keep the run waiting while every other core was idle.
SLOWEST_FIRST = [
    "simulation/test_seeds.py::test_a_planted_bug_is_found",
    "history/test_history.py::test_the_promises_hold_under_random_faults",
    "history/test_history.py::test_the_promises_hold_without_servers",
    "history/test_history.py::test_the_promises_hold_when_whole_domains_fail",
    "history/test_history.py::test_a_planted_bug_is_caught[staged-early]",
    "history/test_history.py::test_a_planted_bug_is_caught[snapshot-overwrites-the-last]",
    # These mostly wait, and so leave the cores to the runs above, which judge how long calls take.
    "integration/leader/test_giving_way.py",
    "integration/nodes/test_sick_disks.py",
    "integration/leader",
    "integration/etcd",
    "simulation/test_seeds.py",
    "integration/torch/test_torchrun.py",
]

# Each of these keeps three cores busy. Together they would starve the tests that judge how long calls take.
LAST = ["history/test_history.py::test_a_planted_bug_is_caught"]


def turn(test_id: str) -> tuple[int, bool]:
    return position(test_id, SLOWEST_FIRST), position(test_id, LAST) < len(LAST)


def position(test_id: str, names: Sequence[str]) -> int:
    """Return the index of the first name that covers the test, or `len(names)` if none does."""
    path = test_id.removeprefix("tests/")
    for index, name in enumerate(names):
        if path == name or path.startswith((f"{name}/", f"{name}::", f"{name}[")):
            return index
    return len(names)


def is_quick(test_id: str) -> bool:
    return position(test_id, QUICK) < len(QUICK)
