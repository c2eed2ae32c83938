"""The budget of a drive's writes."""

from pathlib import Path

import pytest

from shardline.agent.save.folder import HostFolder
from shardline.agent.save.wear import Wear
from shardline.runtime import clock

DAY, DRIVE = 86_400, 12_000


@pytest.fixture
def time(monkeypatch: pytest.MonkeyPatch) -> list[float]:
    now = [1e9]
    monkeypatch.setattr(clock, "now", lambda: now[0])
    monkeypatch.setattr(clock, "calendar_time", lambda: now[0])
    return now


@pytest.mark.parametrize("writes_a_day", [0.5, 1, 3])
def test_a_job_that_restarts_every_hour_stays_within_it(writes_a_day: float, time: list[float], tmp_path: Path) -> None:
    written = []
    for minute in range(0, 10 * 24 * 60, 2):
        if not minute % 60:
            wear = Wear(HostFolder(tmp_path / "host"))
            wear.writes_a_day = writes_a_day
            wear.load()
        if not wear.is_spent:
            wear.add(670, DRIVE)
            wear.store()
            written.append(minute)
        time[0] += 120
    assert written[:5] == [0, 2, 4, 6, 8]
    assert abs(670 * len(written) - 11 * writes_a_day * DRIVE) <= 670


def test_a_small_job_leaves_no_file_and_a_wrong_clock_costs_a_day(time: list[float], tmp_path: Path) -> None:
    (wear := Wear(HostFolder(tmp_path / "host"))).add(1, DRIVE)
    wear.store()
    assert not list(tmp_path.iterdir())
    (tmp_path / "host.writes").write_text(str(10**12))
    wear.load()
    assert wear.is_spent
    time[0] += DAY + 1
    assert not wear.is_spent


@pytest.mark.parametrize("days_owed", [0.1, 1.5])
def test_a_date_that_goes_back_adds_nothing_to_the_debt(days_owed: float, time: list[float], tmp_path: Path) -> None:
    def new_agent() -> Wear:
        (wear := Wear(HostFolder(tmp_path / "host"))).load()
        return wear

    (first := new_agent()).add(int(days_owed * DRIVE), DRIVE)
    first.store()
    time[0] -= 30 * DAY
    assert new_agent().is_spent == (days_owed > 1)
    time[0] += 0.6 * DAY
    assert not new_agent().is_spent
