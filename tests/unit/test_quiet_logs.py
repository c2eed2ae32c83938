"""A snapshot that fails at every step does not fill the job's log."""

from shardline.format.records import Attempt, SaveOutcome
from shardline.runtime import clock
from shardline.worker.save.outcome import TroubleLog


def test_each_cause_of_a_failed_snapshot_is_logged_once_in_five_minutes_and_every_failed_commit(caplog, monkeypatch):
    log = TroubleLog()
    for step in range(1, 41):
        monkeypatch.setattr(clock, "now", lambda step=step: 10.0 * step)
        snapshot = Attempt(step, 0, is_snapshot=True)
        log.write(SaveOutcome(snapshot, "failed", f"Step {step} lacks ranks {', '.join(map(str, range(step)))}."))
        log.write(SaveOutcome(snapshot, "failed", "The disks are full."), "background commit")
        log.write(SaveOutcome(Attempt(step, 1), "failed", "The disks are full."))
    log.write(SaveOutcome(snapshot, "failed", "It differs between ranks."))
    assert [each.split()[4] for each in caplog.messages if each.startswith("The snapshot")] == ["1", "31", "40"]
    assert caplog.text.count("The disks are full.") == 80
