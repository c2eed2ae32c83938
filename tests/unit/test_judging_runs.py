"""What `status` makes of a run's record, with and without its leader."""

import pytest

from shardline.coordinator.records import rules
from shardline.coordinator.status.protection import Sight, judge
from shardline.format.records import Attempt, Cadence, Checkpoint, FailedCommit, Launch, Run, SaveOutcome, Unsaved

FAILURE = FailedCommit(12, "The bucket is slow.", 150, 1, 1)


def judged(sight=None, now=200, failure=None, writer_epoch=1, **fields):
    launch = Launch("job", 1, 2, False, roster=1, takes_snapshots=True, cadence=Cadence(0, 1800), **fields)
    commit = Checkpoint(1, 10, 1, 2, 0, (), committed_at=100)
    run = Run("run", writer_epoch=writer_epoch, launches=[launch], checkpoints=[commit], commits=1, failure=failure)
    found = judge(run, sight, None, now)
    return found.state, found.steps_at_risk, [each.code for each in found.risks]


@pytest.mark.parametrize(
    ("given", "expected"),
    [
        ({"sight": Sight(True, 15, 1799, "")}, ("running", 5, [])),
        ({"sight": Sight(True, 15, 1801, "")}, ("running", 5, ["commits_overdue"])),
        ({"sight": Sight(True, None, 0, ""), "now": 9999}, ("running", 0, [])),  # it has nothing to commit
        ({"sight": Sight(True, 15, 5, "No majority.")}, ("running", 5, ["commits_failing"])),
        ({"sight": Sight(False, 15, 5, "")}, ("rescuing", 5, [])),
        ({"sight": Sight(False, 15, 5, ""), "failure": FAILURE}, ("rescuing", 5, ["commits_failing"])),
        ({"now": 1899}, ("silent", None, [])),
        ({"now": 1901}, ("silent", None, ["commits_overdue"])),
        ({"now": 1901, "has_ended": True, "unsaved": Unsaved(39, 30)}, ("silent", 29, ["commits_overdue"])),
        ({"has_ended": True, "unsaved": Unsaved(39, 30)}, ("silent", 29, ["commits_overdue"])),
        ({"has_ended": True, "unsaved": Unsaved(39, 30, "A part is lost.")}, ("lost", 29, ["commits_failing"])),
        ({"has_ended": True, "failure": FAILURE}, ("lost", 2, ["commits_failing"])),
        ({"has_ended": True, "failure": FailedCommit(5, "", 50, 1, 0), "now": 9999}, ("stopped", 0, [])),
        ({"is_drained": True, "now": 9999}, ("stopped", 0, [])),
        ({"writer_epoch": 2, "failure": FAILURE, "now": 9999}, ("stopped", 0, [])),  # an operator has rewound it
    ],
)
def test_a_runs_state_and_risks(given, expected):
    assert judged(**given) == expected


def test_a_long_reason_is_stored_once_and_told_whole():
    run, reason = Run("run", writer_epoch=1, launches=[Launch("job", 1, 2, False, roster=1)]), "why " * 200
    rules.abort_save(run, "job", SaveOutcome(Attempt(3, 0), "failed", reason), FailedCommit(3, reason, 0, 1, 0))
    assert len(run.failure.reason) < 200 and judge(run, None, None, 0).last_failure.reason == reason
