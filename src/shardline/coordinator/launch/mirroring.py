"""Has a launch's snapshots mirrored one at a time, and finds the hosts that hold them back. Nothing here does I/O.

A mirror is never given up for a newer snapshot, so snapshots are held at the pace of the slowest host. A part that
fails or falls behind on its way to one partner goes to the next. If it gets there in time, the first partner was at
fault. If it is late again, its own host is, and is left to finish.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.launch.pace import Pace
from shardline.coordinator.launch.save import LeaderSave
from shardline.format.records import Attempt
from shardline.limits import LOST_HOST_SECONDS, SILENT_MIRROR_SECONDS
from shardline.plan.partners import choose_partners
from shardline.protocol.coordinator_api import SnapshotOutcome

_HOSTS_FOR_A_MAJORITY = 4
"""One sick host spoils two mirrors. With fewer hosts, only earlier snapshots show how long a mirror should take."""
_HOSTS_NAMED = 8


class _Host(NamedTuple):
    name: str
    agent: int
    address: str


@dataclass(eq=False)
class _Transfer:
    """One part on its way to a partner."""

    digest: bytes
    size: int
    sender: _Host
    partners: list[_Host]
    """The one that it is going to, and those that are left to try."""
    began: float
    passed_over: dict[str, str] = field(default_factory=dict)
    """By name, the partners that it has left, and what went wrong at each."""
    is_late: bool = False
    """Whether it has fallen behind, and has no other partner to go to or no reason to."""
    done_at: float = math.inf

    @property
    def is_done(self) -> bool:
        return self.done_at < math.inf

    def pass_over(self, trouble: str, now: float) -> None:
        self.passed_over[self.partners.pop(0).name], self.began = trouble, now


class Mirroring:
    def __init__(self, membership: Membership) -> None:
        self.attempt: Attempt | None = None
        self.partners: dict[int, list[str]] = {}
        """For each agent that must mirror its part of that snapshot, the addresses that it should try in turn."""
        self.newest_held = 0
        """The sequence of the newest snapshot that this leader has known to be held."""
        self.has_failed = False
        """Whether the last mirror was cut short. The newest held snapshot may then be of any age."""
        self.restart_hosts: set[str] = set()
        """Those of a restart that waits for the launch's snapshots."""
        self._membership = membership
        self._late_senders: set[_Host] = set()
        """Those that the last snapshot has shown to be slow themselves. Another partner would not help them."""
        self._transfers: list[_Transfer] = []
        self._began = 0.0
        self._pace: Pace | None = None
        self._usual_pace: Pace | None = None
        """That of the last snapshot in which no mirror was late."""
        self._laggards: dict[str, str] = {}
        """By name, the hosts that held the last snapshot back, and how."""

    def laggards(self, now: float) -> dict[str, str]:
        """By name, the hosts that hold snapshots back, and how. A host stays until it has kept up with a snapshot."""
        silent = dict.fromkeys(self._membership.silent_hosts(now, SILENT_MIRROR_SECONDS), "does not answer")
        return dict(sorted((_blame(self._transfers, self._laggards) | self._laggards | silent).items()))

    def advance(self, snapshots: Sequence[LeaderSave], now: float) -> list[LeaderSave]:
        """Give the snapshots their outcomes, and return those that have just got one."""
        pending = [each for each in snapshots if each.outcome is None]
        # A deposed leader may have decided a later snapshot, and let the hosts drop those before it. We would wait in
        # vain for the mirrors of those.
        decided = max((each.sequence for each in snapshots if each.outcome and each.is_sound), default=0)
        for snapshot in pending:
            if snapshot.attempt == self.attempt:
                self._follow(snapshot, now)
            snapshot.outcome = self._outcome(snapshot, now) or ("staged" if snapshot.sequence < decided else None)
        self.newest_held = max([self.newest_held, *(each.sequence for each in snapshots if each.outcome == "held")])
        following = next(self._to_mirror(pending), None)
        if self.attempt and not (following and following.attempt == self.attempt):
            self._finish()
            # What has waited behind a sick host is old by now, and the job is about to bring something newer.
            while following and following.is_overtaken and self._laggards:
                following.outcome = "staged"
                following = next(self._to_mirror(pending), None)
        if following and not self.attempt:
            self._begin(following, now)
        self.partners = {each.sender.agent: [host.address for host in each.partners] for each in self._transfers}
        return [each for each in pending if each.outcome]

    def _to_mirror(self, snapshots: Sequence[LeaderSave]) -> Iterator[LeaderSave]:
        return (each for each in snapshots if not each.outcome and _is_reported(each) and self._has_mirrors(each))

    def _has_mirrors(self, snapshot: LeaderSave) -> bool:
        return self._membership.wants_mirror and len(snapshot.barrier.parts) > 1

    def _outcome(self, snapshot: LeaderSave, now: float) -> SnapshotOutcome | None:
        barrier, membership = snapshot.barrier, self._membership
        if barrier.why_withdrawn:
            return "staged"
        if not _is_reported(snapshot):
            return "staged" if barrier.seconds_awaited(now) > LOST_HOST_SECONDS else None
        if barrier.is_sealed(self._has_mirrors(snapshot)):
            return "held" if membership.wants_mirror else "staged"
        if not self._has_mirrors(snapshot):
            is_stuck = bool(barrier.silent_ranks(now, SILENT_MIRROR_SECONDS))
        elif is_stuck := snapshot.attempt == self.attempt:
            is_stuck = any(
                not (each.is_done or (each.partners and not membership.is_replaced(each.sender.agent)))
                or membership.silence(each.sender.agent, now) > SILENT_MIRROR_SECONDS
                for each in self._transfers
            )
        is_overdue = now - barrier.began > membership.save_deadline
        return "staged" if barrier.failures or is_stuck or is_overdue else None

    def _begin(self, snapshot: LeaderSave, now: float) -> None:
        barrier, membership, hosts = snapshot.barrier, self._membership, list[_Host]()
        self.attempt, self._began, self._pace = snapshot.attempt, now, None
        for digest in (digests := barrier.layout_digests()):
            part = barrier.parts[digest]
            agent = min(part.owners, key=lambda agent: (membership.silence(agent, now), agent))
            hosts.append(_Host(membership.hosts.get(part.ranks[0], ""), agent, membership.address(agent)))
        choices = choose_partners([membership.rack_of(barrier.parts[digest].ranks) for digest in digests])
        shares = snapshot.plan.assignments if snapshot.plan else {}
        self._transfers = [
            _Transfer(digest, shares[digest].size if digest in shares else 0, host, [hosts[at] for at in chosen], now)
            for digest, host, chosen in zip(digests, hosts, choices, strict=True)
        ]

    def _follow(self, snapshot: LeaderSave, now: float) -> None:
        for each in self._transfers:
            if part := snapshot.barrier.parts.get(each.digest):
                failed = {"", *part.failed_partners.get(each.sender.agent, ())}
                while each.partners and each.partners[0].address in failed:
                    each.pass_over("takes no mirrors", now)
                each.done_at = min(each.done_at, now) if snapshot.barrier.has_mirror(part) else math.inf
        done = [each.size for each in self._transfers if each.is_done]
        if snapshot.is_inherited:  # nobody knows since when its parts have been on their way
            return
        if not self._pace and done and 2 * len(done) >= len(self._transfers):
            self._pace = Pace(now - self._began, max(done))
        if pace := self._pace or (self._usual_pace if len(self._transfers) < _HOSTS_FOR_A_MAJORITY else None):
            self._find_late(pace, bool(snapshot.stopping_agents), now)

    def _find_late(self, pace: Pace, is_urgent: bool, now: float) -> None:
        arriving, shunned = defaultdict[int, list[_Transfer]](list), self.shunned()
        # Going around one of these would not make the snapshot held, and the restart needs the links.
        stragglers = shunned.intersection(each.sender.agent for each in self._transfers if not each.is_done)
        for each in filter(lambda each: each.partners, self._transfers):
            arriving[each.partners[0].agent].append(each)
        for each in [each for each in self._transfers if each.partners and not (each.is_done or each.is_late)]:
            load = sum(other.size for other in arriving[each.partners[0].agent] if other.done_at > each.began)
            is_doubtful = now - each.began > pace.seconds_allowed(load, 0 if each.sender.agent in shunned else load)
            if now - each.began > pace.seconds_allowed(load, load):
                if each.passed_over or each.sender in self._late_senders or len(each.partners) == 1:
                    each.is_late = True
                elif each.partners[0].agent not in stragglers:
                    each.pass_over("takes mirrors too slowly", now)
            # A doubt is enough for a rescue to begin anew with the held snapshot, unless some hosts lack the time.
            if each.is_late or (is_doubtful and not is_urgent):
                self._membership.slow_agents.add(each.sender.agent)

    def shunned(self) -> set[int]:
        """The agents of the hosts that a restart leaves out, though it keeps most. They may be known to be sick."""
        left_out = {each.sender.agent for each in self._transfers if each.sender.name not in self.restart_hosts}
        return left_out if 2 * len(left_out) < len(self._transfers) else set()

    def _finish(self) -> None:
        """A snapshot that was cut short clears nobody."""
        blamed, transfers = _blame(self._transfers, self._laggards), self._transfers
        is_whole = all(each.is_done for each in transfers)
        self._laggards, self.has_failed = blamed if is_whole else self._laggards | blamed, not is_whole
        self._membership.slow_agents -= {each.sender.agent for each in transfers if each.is_done and not each.is_late}
        self._late_senders = {each.sender for each in transfers if each.is_late}
        if is_whole and not blamed:
            self._usual_pace = self._pace
        self.attempt, self._transfers = None, []


def _is_reported(snapshot: LeaderSave) -> bool:
    """Whether each part's own host has told this leader of it. A new leader may hear of a mirror first."""
    return snapshot.barrier.is_complete and all(part.owners for part in snapshot.barrier.parts.values())


def _blame(transfers: Sequence[_Transfer], known: Collection[str]) -> dict[str, str]:
    """While it is open which end of a transfer is at fault, both are named, unless one is known to be sick anyway."""
    certain, doubtful = dict[str, str](), list[dict[str, str]]()
    for each in (each for each in transfers if each.is_late or each.passed_over):
        tried = each.passed_over | ({each.partners[0].name: ""} if each.is_late and each.partners else {})
        if each.is_done and not each.is_late:
            certain = each.passed_over | certain
        elif len(tried) > 1 and (each.is_late or not each.partners):
            certain[each.sender.name] = "sends its part too slowly" if each.is_late else "gets its part to no partner"
        else:
            ends = dict.fromkeys(tried, f"has trouble with the mirror from {each.sender.name!r}")
            doubtful.append(ends | {each.sender.name: f"has trouble with its mirror to {next(iter(tried))!r}"})
    named = dict(certain)
    for ends in doubtful:
        if not ends.keys() & certain.keys():
            named |= {name: how for name, how in ends.items() if name in known} or ends
    return named


def describe_laggards(laggards: dict[str, str]) -> str:
    """One sentence, which stays the same for as long as the trouble does."""
    named = [f"host {name!r} {how}" for name, how in list(laggards.items())[:_HOSTS_NAMED]]
    rest = f", and {len(laggards) - len(named)} more hosts have such trouble" if len(laggards) > len(named) else ""
    return f"Snapshots are held back, since {', and '.join(named)}{rest}." if laggards else ""
