"""Decides what becomes of a launch's snapshots: which is mirrored, which are kept, and which is committed when.

Nothing here does I/O, and the time is passed in. Lists of snapshots hold only fully staged ones, oldest first.
"""

from collections import deque
from collections.abc import Sequence

from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.launch.save import LeaderSave, StateOnLeader
from shardline.format.records import Attempt
from shardline.limits import FALLBACK_SECONDS, LOST_HOST_SECONDS, SILENT_MIRROR_SECONDS
from shardline.protocol.coordinator_api import SnapshotOutcome

_MIRROR_SECONDS = 60.0
"""A snapshot that is not mirrored by then is only staged. A mirror takes about 10 s at 25 Gbit/s."""
_HUNG_SECONDS_MIN, _HUNG_GAPS = 30.0, 4
"""A job counts as hung after no snapshot for that many seconds, and for that many times its longest recent gap."""
_RETRY_SECONDS_MAX = 300.0
_REQUESTED_RETRY_SECONDS_MAX = 30.0
"""A commit that somebody needs is tried at least this often, so that it follows soon after the end of any trouble."""


class Mirroring:
    """Has one snapshot at a time copied around a ring of the hosts, so that each holds exactly one other's part."""

    def __init__(self, membership: Membership) -> None:
        self.attempt: Attempt | None = None
        self.partners: dict[int, str] = {}
        """For each agent that must mirror its part of that snapshot, the address to send it to."""
        self._membership = membership
        self._failures = 0

    def advance(self, snapshots: Sequence[LeaderSave], now: float) -> list[LeaderSave]:
        """Give the snapshots their outcomes, and return those that have just got one."""
        pending = [each for each in snapshots if each.outcome is None]
        # A deposed leader may have decided a later snapshot, and let the hosts drop those before it. We would wait in
        # vain for the mirrors of those.
        decided = max((each.sequence for each in snapshots if each.outcome and each.is_sound), default=0)
        for snapshot in pending:
            snapshot.outcome = self._outcome(snapshot, now) or ("staged" if snapshot.sequence < decided else None)
            self._failures += snapshot.outcome == "staged" and snapshot.attempt == self.attempt
        following = next((each for each in pending if not each.outcome and each.barrier.is_complete), None)
        if following is None:
            self.attempt, self.partners = None, {}
        elif following.attempt != self.attempt:
            self.attempt, self.partners = following.attempt, self._ring(following, now)
        return [each for each in pending if each.outcome]

    def _outcome(self, snapshot: LeaderSave, now: float) -> SnapshotOutcome | None:
        barrier, membership = snapshot.barrier, self._membership
        if not membership.wants_mirror:
            return "staged"
        if not barrier.is_complete:  # the hosts have yet to tell a new leader of it
            return "staged" if barrier.seconds_awaited(now) > LOST_HOST_SECONDS else None
        # An agent that has replaced a dead one holds the same arenas, so two holders need not be two copies.
        kinds = ({each.is_mirror for each in barrier.able_holders(part)} for part in barrier.parts.values())
        if all(len(each) >= min(2, len(barrier.parts)) for each in kinds):
            return "held"
        is_stuck = snapshot.attempt == self.attempt and (
            not self.partners or any(membership.silence(agent, now) > SILENT_MIRROR_SECONDS for agent in self.partners)
        )
        is_late = now - barrier.began > _MIRROR_SECONDS
        return "staged" if snapshot.has_mirror_failed or barrier.failures or is_stuck or is_late else None

    def _ring(self, snapshot: LeaderSave, now: float) -> dict[int, str]:
        """Partners are half the job apart, and so seldom in one rack. After a failure, every host gets another.

        There is no ring if some part is only on a mirror, or if some agent takes no connections from its peers.
        """
        barrier, membership, senders = snapshot.barrier, self._membership, []
        for digest in barrier.layout_digests():
            agents = [each.agent for each in barrier.parts[digest].holders if not each.is_mirror]
            if not (agents := [agent for agent in agents if membership.address(agent)]):
                return {}
            senders.append(min(agents, key=lambda agent: (membership.silence(agent, now), agent)))
        count = len(senders)
        shift = 1 + (count // 2 - 1 + self._failures % max(3, count // 4)) % max(count - 1, 1)
        return {agent: membership.address(senders[(at + shift) % count]) for at, agent in enumerate(senders)}


class Schedule:
    """Says when a snapshot is committed, and which."""

    def __init__(self, membership: Membership, now: float) -> None:
        self.last_commit = now
        """When the launch's last commit began its upload. Before the first, when the launch began."""
        self.is_rescue = False
        """Whether the requested commit follows a failure. The step that it saves may have caused that failure."""
        self._membership = membership
        self._requested = 0
        self._failures_in_a_row = 0
        self._retry_at = now
        self._last_snapshot: float | None = None
        self._gaps: deque[float] = deque(maxlen=16)

    @property
    def is_requested(self) -> bool:
        return self._requested > 0

    def note_snapshot(self, now: float) -> None:
        if self._last_snapshot is not None:
            self._gaps.append(now - self._last_snapshot)
        self._last_snapshot = now

    def note_commit(self, sequence: int, began: float) -> None:
        self.last_commit, self._failures_in_a_row = began, 0
        if sequence >= self._requested:
            self._requested, self.is_rescue = 0, False

    def note_failure(self, now: float) -> None:
        """Each try can write terabytes, so a store that keeps failing them is asked ever less often."""
        longest = _REQUESTED_RETRY_SECONDS_MAX if self._requested else _RETRY_SECONDS_MAX
        self._retry_at = now + min(2.0 ** min(self._failures_in_a_row, 16), longest)
        self._failures_in_a_row += 1

    def note_end_of_outage(self, now: float) -> None:
        self._retry_at, self._failures_in_a_row = min(self._retry_at, now), 0

    def request(self, sequence: int, is_rescue: bool, now: float) -> None:
        """Have this snapshot or a later one committed at once, even if earlier commits have failed."""
        self._requested, self.is_rescue = max(self._requested, sequence), self.is_rescue or is_rescue
        self._retry_at, self._failures_in_a_row = now, 0

    def choose(self, uncommitted: Sequence[LeaderSave], opened: LeaderSave | None, now: float) -> LeaderSave | None:
        """Return the snapshot whose upload should begin now. `opened` is the one that is open in the catalog."""
        self._notice_trouble(uncommitted, now)
        if (
            opened
            and opened.state is StateOnLeader.UPLOADING
            and self._requested
            and opened.lost_ranks(now, FALLBACK_SECONDS)
        ):
            # A host went silent before its part was mirrored. Commit another snapshot without waiting for it to return.
            others = [each for each in uncommitted if each is not opened and is_at_hand(each, now)]
            return others[-1] if others else None
        if opened and (
            opened.sequence >= self._requested or opened.state in (StateOnLeader.COMMITTING, StateOnLeader.RECORDING)
        ):
            return None
        held = [each for each in uncommitted if each.outcome == "held"]
        is_due = self._requested or now >= self.last_commit + self._membership.commit_every
        if now < self._retry_at or not (is_due or (held and has_lost_a_mirror(held[-1], self._membership))):
            return None
        # A newer snapshot that was requested replaces a running upload, since there may be time for only one.
        newer = [each for each in uncommitted if opened is None or each.sequence > opened.sequence]
        return next((each for each in reversed(newer) if is_at_hand(each, now)), None)

    def choose_to_park(self, wanted: Sequence[LeaderSave], now: float) -> LeaderSave | None:
        """A launch has one open save, so the one that is held comes before a newer one that is only staged."""
        best = [each for each in wanted if each.outcome == "held"] or wanted
        return best[-1] if best and now >= self._retry_at else None

    def _notice_trouble(self, uncommitted: Sequence[LeaderSave], now: float) -> None:
        if not uncommitted:
            self._requested, self.is_rescue = 0, False
            return
        membership, newest = self._membership, uncommitted[-1].sequence
        patience = max(_HUNG_SECONDS_MIN, _HUNG_GAPS * max(self._gaps, default=0))
        is_hung = self._last_snapshot is not None and now - self._last_snapshot > patience
        is_failing = is_hung or bool(membership.departed - membership.closing or uncommitted[-1].stopping_agents)
        if (is_failing or membership.closing) and self._requested < newest:
            self.request(newest, is_failing, now)


def needless(snapshots: Sequence[LeaderSave], committed_sequence: int, now: float) -> list[LeaderSave]:
    """Return the snapshots whose arenas the workers can have back, unless they are being committed.

    The newest held snapshot stays until a newer one is held or committed, so that the loss of a host cannot lose it. A
    newer one that is only staged stays beside it. One that has no outcome yet stays too, as its mirror is still being
    made. So does the newest that needs no silent host, since an earlier leader may have told a rank that it is held.
    """
    useful = [each for each in snapshots if each.outcome and each.sequence > committed_sequence and each.is_sound]
    held = [each for each in useful if each.outcome == "held"]
    at_hand = [each for each in useful if is_at_hand(each, now)] if len(useful) > 2 else []
    kept = [*held[-1:], *at_hand[-1:], *useful[-1:]]
    return [each for each in snapshots if not each.is_sound or (each.outcome and each not in kept)]


def parts_for_partners(snapshot: LeaderSave, membership: Membership, now: float) -> list[bytes]:
    """Return the digests of the parts that a partner must upload, since their own host is silent or has failed."""
    barrier, upload = snapshot.barrier, snapshot.upload
    return [
        digest
        for digest, part in barrier.unreported(upload).items()
        if all(
            each.is_mirror or membership.silence(each.agent, now) > FALLBACK_SECONDS
            for each in barrier.able_holders(part, upload)
        )
    ]


def has_lost_a_mirror(snapshot: LeaderSave, membership: Membership) -> bool:
    """Whether a held snapshot has a part on one host only, as when the partner's agent has been replaced."""
    barrier, parts = snapshot.barrier, snapshot.barrier.parts.values()
    if len(parts) < 2 or not barrier.is_complete:
        return False
    if any(all(each.is_mirror for each in part.holders) for part in parts):
        return False  # that part's host has yet to tell a new leader of the mirror that it holds
    return not all(
        any(each.is_mirror and not membership.is_replaced(each.agent) for each in barrier.able_holders(part))
        for part in parts
    )


def is_lost(snapshot: LeaderSave, now: float) -> bool:
    """Whether some part has been out of reach for so long that nobody should wait for the snapshot any more."""
    return bool(snapshot.lost_ranks(now))


def is_at_hand(snapshot: LeaderSave, now: float) -> bool:
    return snapshot.barrier.is_complete and not snapshot.barrier.silent_ranks(now, FALLBACK_SECONDS)
