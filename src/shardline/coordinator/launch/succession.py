"""What becomes of an old job's snapshots once a newer job has taken the run over.

That job may have to commit its first snapshot, and not wait for `commit_every`.
Until then its rollback would be wrong in one of two ways. It would go back behind the snapshot from which the job has
resumed, if the old job has freed that. Or it would get the old job's held snapshot, which a staged one cannot end.
"""

from collections.abc import Collection

from shardline.coordinator.launch.rescue import Launches
from shardline.coordinator.launch.save import LeaderSave
from shardline.coordinator.launch.saves import Saves
from shardline.coordinator.launch.snapshots import is_at_hand, is_lost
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
    # One that became whole only after a rollback had its answer is of a state that the job has left.
    current = (each for each in heir.ledger.uncommitted_snapshots() if each.attempt.restores >= record.rolled_back)
    return [each for each in current if not is_lost(each, now)]


def request_if_owed(heir: Saves, launches: Launches, now: float) -> None:
    """A held snapshot ends the old job's by itself."""
    for snapshot in owed_snapshots(heir, launches, now):
        is_due = snapshot.outcome == "staged" or (snapshot.outcome and heir.ledger.record.owes_commit)
        if is_due and not heir.schedule.is_requested:
            heir.schedule.request(snapshot.sequence, False, now)


def stands_by(old: Saves, launches: Collection[Saves], now: float) -> bool:
    """Whether a newer launch has a whole save or snapshot at hand, which may yet replace this one's snapshots."""
    record = old.ledger.record
    heirs = (each.ledger for each in launches if record in rules.replaced_by(old.ledger.run, each.ledger.record))
    return any(each.is_whole and not is_lost(each, now) for heir in heirs for each in heir.live.values())


def is_needless(adopted: Saves, launches: Collection[Saves], now: float) -> bool:
    """Whether this launch's adopted snapshot can go, which bounds the memory of a job that crashes again and again.

    The oldest stays if the run has gone on from it, since its commit has got furthest. So does the newest, and the
    newest that is held.
    """
    ledger, own = adopted.ledger, rules.seniority(adopted.ledger.record)
    may_lack_work, left = adopted.intake.may_lack_work(now), ledger.uncommitted_snapshots()
    if not (left or may_lack_work or (ledger.lost_snapshot() and not ledger.is_loss_told)):
        return True
    others = [(rules.seniority(each.ledger.record), each.ledger.uncommitted_snapshots()) for each in launches]
    newer = [each for seniority, snapshots in others if seniority > own for each in snapshots]
    is_held = any(each.outcome != "staged" for each in left)  # or may yet be
    as_safe = (each for each in newer if each.outcome == "held" or (each.outcome and not is_held))
    has_older = any(snapshots for seniority, snapshots in others if seniority < own)
    is_left_behind = not (ledger.record.continued or may_lack_work)
    return any(each.is_sound and is_at_hand(each, now) for each in as_safe) and (is_left_behind or has_older)


def _may_have_the_resume_point(old: Saves, now: float) -> bool:
    record = old.ledger.record
    is_known = any(each.sequence == record.continued for each in old.ledger.uncommitted_snapshots())
    return record.continued > record.committed_sequence and (is_known or old.intake.may_lack_work(now))


def _may_hold_one(old: Saves, now: float) -> bool:
    return old.intake.may_lack_work(now) or any(each.outcome == "held" for each in old.ledger.uncommitted_snapshots())
