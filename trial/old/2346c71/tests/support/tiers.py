"""Which tests `make test` runs, and which tests start first. Both are named by their paths below tests/."""

from collections.abc import Sequence
from pathlib import Path

TESTS = Path(__file__).parents[1]

QUICK = [line for line in (TESTS / "quick.txt").read_text().splitlines() if line and not line.startswith("#")]

# These take minutes. One that started last would keep the run waiting while every other core was idle.
SLOWEST_FIRST = [
    "simulation/test_seeds.py::test_a_planted_bug_is_found",
    "history/test_history.py",
    "simulation/test_seeds.py",
    "integration/torch/test_torchrun.py",
]


def position(test_id: str, names: Sequence[str]) -> int:
    """Return the index of the first name that covers the test, or `len(names)` if none does."""
    path = test_id.removeprefix("tests/")
    for index, name in enumerate(names):
        if path == name or path.startswith((f"{name}/", f"{name}::", f"{name}[")):
            return index
    return len(names)


def is_quick(test_id: str) -> bool:
    return position(test_id, QUICK) < len(QUICK)
