"""The fixture `healthy` is one store for all tests of a process, so two tests with one run's name can fail."""

import ast
import re
from collections import defaultdict
from pathlib import Path

import pytest

TESTS = Path(__file__).parents[1]
LAUNCHES = {
    "integration": r'(?:healthy\.launch\(|Checkpointer\(healthy\.store,)\s*"([^"]+)"',
    "trainers": r'(?:use\(|start\(\w+, )healthy,\s*"([^"]+)"',
}
"""For each folder, how its tests name a run."""


@pytest.mark.parametrize("folder", LAUNCHES)
def test_no_two_tests_launch_the_same_run_on_the_shared_store(folder: str) -> None:
    users = defaultdict(set)
    for path in (TESTS / folder).rglob("test_*.py"):
        if "healthy" not in (text := path.read_text()):
            continue
        lines = text.splitlines()
        for test in ast.parse(text).body:
            source = "\n".join(lines[test.lineno - 1 : test.end_lineno])
            for run in re.findall(LAUNCHES[folder], source):
                users[run].add(f"{path.name}:{test.lineno}")
    assert {run: tests for run, tests in users.items() if len(tests) > 1} == {}
