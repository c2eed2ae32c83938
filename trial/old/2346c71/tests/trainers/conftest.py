import os
from collections.abc import Generator
from typing import TypeVar

import pytest

# A process has only one fork server, and whichever test starts it decides the environment of all later tests' ranks.
os.environ.update(OMP_NUM_THREADS="1", HF_HUB_OFFLINE="1", GLOO_SOCKET_IFNAME="lo", MASTER_ADDR="127.0.0.1")

Report = TypeVar("Report", pytest.TestReport, pytest.CollectReport)


def fail_if_skipped(report: Report) -> Report:
    """A trainer that no longer imports must not leave CI green with its adapter untested."""
    if report.skipped:
        report.outcome, report.longrepr = "failed", f"A test of a trainer may not be skipped: {report.longrepr}"
    return report


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(
    item: pytest.Item, call: pytest.CallInfo[None]
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """pytest reports an expected failure as skipped. It counts if it is strict, and has run up to its own error."""
    report, mark = (yield), item.get_closest_marker("xfail")
    expected = mark.kwargs.get("raises", ()) if mark and mark.kwargs.get("strict") else ()
    has_failed_as_expected = call.when == "call" and call.excinfo and isinstance(call.excinfo.value, expected)
    return report if has_failed_as_expected else fail_if_skipped(report)


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report() -> Generator[None, pytest.CollectReport, pytest.CollectReport]:
    return fail_if_skipped((yield))
