"""Says when a job that has taken a run over must commit its first snapshot, and not wait for `commit_every`.

Until then its rollback would be wrong in one of two ways. It would go back behind the snapshot from which the job has
resumed, if the old job has freed that. Or it would get the old job's held snapshot, which a staged one cannot end.
"""

from shardline.coordinator.launch.rescue import Launches
from shardline.coordinator.launch.save import LeaderSave
from shardline.coordinator.launch.saves import Saves
from shardline.coordinator.launch.snapshots import is_lost
from shardline.coordinator.records import rules


def owed_snapshots(heir: Saves, launches: Launches, now: float) -> list[LeaderSave]:
    """Return those of which one must be committed, or be held, before the heir's own restore can be answered."""
    run, record = heir.ledger.run, heir.ledger.record
    may_owe = record.takes_snapshots and (record.owes_commit or rules.replaced_by(run, record))
    if not may_owe or rules.why_fenced(run, record):
        return []
    adopted = (each for each in launches().values() if each.ledger.record.adopted)
    older = [each for each in adopted if rules.seniority(each.ledger.record) < rules.seniority(record)]
    if any(_may_have_the_resume_point(each, now) for each in older):
        return []
    if not (record.owes_commit or any(_may_hold_one(each, now) for each in older)):
        return []
    return [each for each in heir.ledger.uncommitted_snapshots() if not is_lost(each, now)]


def request_if_owed(heir: Saves, launches: Launches, now: float) -> None:
    """A held snapshot ends the old job's by itself."""
    for snapshot in owed_snapshots(heir, launches, now):
        is_due = snapshot.outcome == "staged" or (snapshot.outcome and heir.ledger.record.owes_commit)
        if is_due and not heir.schedule.is_requested:
            heir.schedule.request(snapshot.sequence, False, now)


def _may_have_the_resume_point(old: Saves, now: float) -> bool:
    record = old.ledger.record
    is_known = any(each.sequence == record.continued for each in old.ledger.uncommitted_snapshots())
    return record.continued > record.committed_sequence and (is_known or old.missing.may_hide_work(now))


def _may_hold_one(old: Saves, now: float) -> bool:
    return old.missing.may_hide_work(now) or any(each.outcome == "held" for each in old.ledger.uncommitted_snapshots())
