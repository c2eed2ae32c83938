"""Says when the workers of a job may die of SIGTERM, if its ranks overwrite snapshots that are only staged.

A rank that has yet to begin the next copy has only the last snapshot, and one that has begun has only the next. So none
may die while another could still need it to catch up. See journal/a-whole-snapshot-at-notice.md. Nothing here does I/O.
"""

from shardline.coordinator.launch.ledger import Ledger
from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.records import rules
from shardline.limits import SILENT_MIRROR_SECONDS
from shardline.protocol.coordinator_api import OnNotice


def on_notice(ledger: Ledger, membership: Membership, now: float) -> OnNotice:
    """Until some worker has had the signal it is "wait", so that no host acts on an answer from before that."""
    if membership.departed or rules.why_fenced(ledger.run, ledger.record):
        return "die"
    if not membership.noticed:
        return "wait"
    if membership.silent_hosts(now, SILENT_MIRROR_SECONDS):
        return "die"
    newest = next(reversed(ledger.uncommitted_snapshots()), None)
    if ledger.lost_snapshot() or (newest and not newest.is_sound):
        return "go on"
    is_safe = newest is None or newest.outcome == "held" or newest.is_on_disk
    return "die" if is_safe or len(membership.paused) == ledger.record.world_size else "wait"
