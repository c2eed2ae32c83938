"""The fixture `healthy` is one store for all tests of a process, so two tests with one run's name can fail."""

import ast
import re
from collections import defaultdict
from pathlib import Path

INTEGRATION = Path(__file__).parents[1] / "integration"


def test_no_two_tests_launch_the_same_run_on_the_shared_store() -> None:
    users = defaultdict(set)
    for path in INTEGRATION.rglob("test_*.py"):
        if "healthy" not in (text := path.read_text()):
            continue
        lines = text.splitlines()
        for test in ast.parse(text).body:
            source = "\n".join(lines[test.lineno - 1 : test.end_lineno])
            for run in re.findall(r'(?:healthy\.launch\(|Checkpointer\(healthy\.store,)\s*"([^"]+)"', source):
                users[run].add(f"{path.name}:{test.lineno}")
    assert {run: tests for run, tests in users.items() if len(tests) > 1} == {}
