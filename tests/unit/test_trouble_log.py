"""A job that skips a snapshot at every step must not fill its log."""

import pytest

from shardline.format.records import Attempt, SaveOutcome
from shardline.runtime import clock
from shardline.worker.save.outcome import TroubleLog


def skip(step: int, cause: str = "", is_snapshot: bool = True) -> SaveOutcome:
    return SaveOutcome(Attempt(step, 0, 0, is_snapshot), "skipped", f"Step {step} found no arena.{cause}")


def test_each_cause_is_logged_at_once_and_then_every_five_minutes(
    caplog: pytest.LogCaptureFixture, monkeypatch: pytest.MonkeyPatch
) -> None:
    troubles = TroubleLog()
    for second in range(700):
        monkeypatch.setattr(clock, "now", lambda second=second: second)
        troubles.write(skip(second, " The store is unavailable." if second >= 50 else ""))
    logged = [(int(each.split()[4]), "unavailable" in each) for each in caplog.messages]
    assert logged == [(0, False), (50, True), (350, True), (650, True)]


def test_every_skipped_save_is_logged(caplog: pytest.LogCaptureFixture) -> None:
    troubles = TroubleLog()
    for step in range(3):
        troubles.write(skip(step, is_snapshot=False))
    assert len(caplog.messages) == 3
