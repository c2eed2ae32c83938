"""Writes a line for each test as it ends: its seconds with setup and teardown, its outcome, and its name."""

from collections import defaultdict
from pathlib import Path

import pytest


class Durations:
    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("")
        self._path = path
        self._reports: dict[str, list[pytest.TestReport]] = defaultdict(list)

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self._reports[report.nodeid].append(report)

    def pytest_runtest_logfinish(self, nodeid: str) -> None:
        reports = self._reports.pop(nodeid)
        outcome = next((each.outcome for each in reports if not each.passed), "passed")
        with self._path.open("a") as file:
            print(f"{sum(each.duration for each in reports):.2f}", outcome, nodeid, sep="\t", file=file)
