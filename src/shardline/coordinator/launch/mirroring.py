"""Has a launch's snapshots mirrored one at a time, and finds the hosts that hold them back. Nothing here does I/O.

A mirror is never given up for a newer snapshot, so snapshots are held at the pace of the slowest host. A part that
fails or falls behind on its way to one partner goes to the next. If it gets there in time, the first partner was at
fault. If it is late again, its own host is, and is left to finish.

While no new snapshot needs the links, the newest held one gets back the mirrors that have died with an agent.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.launch.pace import Pace
from shardline.coordinator.launch.save import LeaderSave
from shardline.coordinator.launch.snapshots import has_lost_a_mirror
from shardline.format.records import Attempt
from shardline.limits import LOST_HOST_SECONDS, SILENT_MIRROR_SECONDS
from shardline.plan.partners import choose_partners, crowded_rack
from shardline.plan.save import UploadAssignment
from shardline.protocol.coordinator_api import SnapshotOutcome

_HOSTS_FOR_A_MAJORITY = 4
"""One sick host spoils two mirrors. With fewer hosts, only earlier snapshots show how long a mirror should take."""
_HOSTS_NAMED = 8


class _Host(NamedTuple):
    name: str
    agent: int
    address: str


class _Ring:
    """Each host's partners. It serves all snapshots until a part or an agent changes."""

    def __init__(self, key: object, digests: list[bytes], hosts: list[_Host], racks: list[str]) -> None:
        self.key, self.hosts = key, hosts
        self.places = {digest: place for place, digest in enumerate(digests)}
        self.partners = [[hosts[at] for at in chosen] for chosen in choose_partners(racks)]
        self.addresses = {host.agent: _addresses(its) for host, its in zip(hosts, self.partners, strict=True)}
        self.awkward = {each for each, its in zip(digests, self.partners, strict=True) if not (its and its[0].address)}
        """The parts that cannot go to their first partner."""

    def sender_of(self, digest: bytes) -> _Host:
        return self.hosts[self.places[digest]]


@dataclass(eq=False, slots=True)
class _Transfer:
    """One part on its way to a partner."""

    place: int
    digest: bytes
    size: int
    sender: _Host
    partners: list[_Host]
    """The one that it is going to, and those that are left to try."""
    began: float
    done: Mapping[bytes, float]
    """When each part of the snapshot arrived."""
    passed_over: dict[str, str] = field(default_factory=dict)
    """By name, the partners that it has left, and what went wrong at each."""
    is_late: bool = False
    """Whether it has fallen behind, and has no other partner to go to or no reason to."""

    @property
    def is_done(self) -> bool:
        return self.digest in self.done

    def pass_over(self, trouble: str, now: float) -> None:
        left, *self.partners = self.partners
        self.passed_over[left.name], self.began = trouble, now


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
        self._uncovered: tuple[int | None, str] = None, ""
        """The last answer of `uncovered_rack`, with the digest of the members for which it was given."""
        self._followed: Attempt | None = None
        """The snapshot whose outcome waits for the transfers."""
        self._late_senders: set[_Host] = set()
        """Those that the last snapshot has shown to be slow themselves. Another partner would not help them."""
        self._ring = _Ring(None, [], [], [])
        self._by_part: dict[bytes, _Transfer] = {}
        """Only the transfers that a rule has had to look at."""
        self._done: dict[bytes, float] = {}
        self._lacking: set[bytes] = set()
        self._troubled: set[_Transfer] = set()
        """Those that are late, have left a partner or have none. A round looks only at these."""
        self._began = 0.0
        self._shares: Mapping[bytes, UploadAssignment] = {}
        self._pace: Pace | None = None
        self._usual_pace: Pace | None = None
        """That of the last snapshot in which no mirror was late."""
        self._laggards: dict[str, str] = {}
        """By name, the hosts that held the last snapshot back, and how."""

    def uncovered_rack(self) -> str:
        """See `LaunchView.uncovered_rack`. A job in one rack has none, just as a job on one host needs no mirror."""
        if (digest := self._membership.digest) != self._uncovered[0]:
            racks = [rack for _, rack in self._membership.racks()]
            self._uncovered = digest, crowded_rack(racks) if len(set(racks)) > 1 else ""
        return self._uncovered[1]

    def laggards(self, now: float) -> dict[str, str]:
        """By name, the hosts that hold snapshots back, and how. A host stays until it has kept up with a snapshot."""
        silent = dict.fromkeys(self._membership.silent_hosts(now, SILENT_MIRROR_SECONDS), "does not answer")
        return dict(sorted((_blame(self._troubled, self._laggards) | self._laggards | silent).items()))

    def advance(self, snapshots: Sequence[LeaderSave], now: float) -> list[LeaderSave]:
        """Give the snapshots their outcomes, and return those that have just got one."""
        pending = [each for each in snapshots if each.outcome is None]
        # A deposed leader may have decided a later snapshot, and let the hosts drop those before it. We would wait in
        # vain for the mirrors of those.
        decided = max((each.sequence for each in snapshots if each.outcome and each.is_sound), default=0)
        # The notice is being spent on the newest held one. A later one must not be called held, nor take the links.
        last = (each for each in snapshots if each.upload and each.sequence == self.newest_held)
        if any(self._has_mirrors(each) and each.needs_stopping_agents for each in last):
            decided = snapshots[-1].sequence + 1
            for snapshot in pending:
                snapshot.is_cut_short = not (self.has_failed or snapshot.is_inherited)
        for snapshot in pending:
            if snapshot.attempt == self._followed:
                self._follow(snapshot, now)
            snapshot.outcome = self._outcome(snapshot, now) or ("staged" if snapshot.sequence < decided else None)
        self.newest_held = max([self.newest_held, *(each.sequence for each in snapshots if each.outcome == "held")])
        following = next(self._to_mirror(pending), None)
        if self._followed and not (following and following.attempt == self._followed):
            self._finish()
            # What has waited behind a sick host is old by now, and the job is about to bring something newer.
            while following and following.is_overtaken and self._laggards:
                following.outcome = "staged"
                following = next(self._to_mirror(pending), None)
        if following and not self._followed:
            self._begin(following, now)
        turned = {
            each.sender.agent: _addresses(each.partners) for each in _in_order(self._troubled) if each.passed_over
        }
        self.partners = (self._ring.addresses | turned if turned else self._ring.addresses) if self._followed else {}
        self.attempt = self._followed
        for held in () if self._followed else (each for each in snapshots if each.sequence == self.newest_held):
            if partners := self._partners_anew(held, now):
                self.attempt, self.partners = held.attempt, partners
        return [each for each in pending if each.outcome]

    def _partners_anew(self, held: LeaderSave, now: float) -> dict[int, list[str]]:
        """Return `partners` for the parts that have one copy left. A job that ends needs its links for the commit."""
        if self._membership.departed or held.stopping_agents or not (has_lost_a_mirror(held) and held.is_sound):
            return {}
        self._arrange(held, now)
        barrier, ring = held.barrier, self._ring
        senders = zip(barrier.layout_digests(), ring.hosts, strict=True)
        lacking = (host.agent for digest, host in senders if not barrier.has_a_partner(barrier.parts[digest]))
        return {agent: ring.addresses[agent] for agent in lacking}

    def _to_mirror(self, snapshots: Sequence[LeaderSave]) -> Iterator[LeaderSave]:
        pending = (each for each in snapshots if not each.outcome and (each.is_chosen or not each.needs_disk))
        return (each for each in pending if each.is_reported and self._has_mirrors(each))

    def _has_mirrors(self, snapshot: LeaderSave) -> bool:
        return self._membership.wants_mirror and len(snapshot.barrier.parts) > 1 and not snapshot.lacks_disk

    def _outcome(self, snapshot: LeaderSave, now: float) -> SnapshotOutcome | None:
        barrier, membership = snapshot.barrier, self._membership
        if barrier.why_withdrawn:
            return "staged"
        if not snapshot.is_reported:
            return "staged" if barrier.seconds_awaited(now) > LOST_HOST_SECONDS else None
        if not snapshot.awaits_disk and barrier.is_sealed(self._has_mirrors(snapshot)):
            is_safe = self._has_mirrors(snapshot) or not any(part.lacks_files for part in barrier.parts.values())
            is_safe &= not snapshot.lacks_disk
            return "held" if membership.wants_mirror and is_safe and snapshot.is_admitted else "staged"
        if not self._has_mirrors(snapshot):
            is_stuck = bool(barrier.silent_ranks(now, SILENT_MIRROR_SECONDS))
        elif is_stuck := snapshot.attempt == self._followed:
            replaced = membership.replaced_among(senders := self._ring.addresses)
            doubted = self._transfers() if replaced else self._troubled
            hopeless = [each for each in doubted if not each.partners or each.sender.agent in replaced]
            silent = membership.silent_among(senders, now, SILENT_MIRROR_SECONDS)
            is_stuck = bool(silent) or not all(each.is_done for each in hopeless)
        is_overdue = now - barrier.began > membership.save_deadline
        return "staged" if barrier.failures or is_stuck or is_overdue else None

    def _arrange(self, snapshot: LeaderSave, now: float) -> None:
        membership, digests = self._membership, snapshot.barrier.layout_digests()
        parts = snapshot.barrier.parts
        owners = parts.only_owners() or {each: self._last_heard_of(part.owners, now) for each, part in parts.items()}
        agents = list(map(owners.__getitem__, digests))
        if (key := (digests, agents, addresses := list(map(membership.address, agents)))) != self._ring.key:
            ranks = list(map(parts.ranks.__getitem__, digests))
            hosts = map(_Host, [membership.hosts.get(each[0], "") for each in ranks], agents, addresses)
            self._ring = _Ring(key, digests, list(hosts), list(map(membership.rack_of, ranks)))

    def _begin(self, snapshot: LeaderSave, now: float) -> None:
        self._followed, self._began, self._pace = snapshot.attempt, now, None
        self._arrange(snapshot, now)
        self._shares, self._lacking = snapshot.plan.assignments if snapshot.plan else {}, set(self._ring.places)
        self._troubled = {each for each in map(self._transfer, self._ring.awkward) if not each.partners}

    def _transfer(self, digest: bytes) -> _Transfer:
        if digest not in self._by_part:
            place, size = self._ring.places[digest], share.size if (share := self._shares.get(digest)) else 0
            host, partners = self._ring.sender_of(digest), self._ring.partners[place]
            self._by_part[digest] = _Transfer(place, digest, size, host, partners, self._began, self._done)
        return self._by_part[digest]

    def _transfers(self) -> list[_Transfer]:
        return list(map(self._transfer, self._ring.places)) if self._followed else []

    def _last_heard_of(self, agents: list[int], now: float) -> int:
        return min(agents, key=lambda each: (self._membership.silence(each, now), each)) if agents[1:] else agents[0]

    def _follow(self, snapshot: LeaderSave, now: float) -> None:
        parts, ring = snapshot.barrier.parts, self._ring
        stumbled = (each for each in ring.awkward.union(parts.failed_partners) if each in ring.places)
        for each in self._troubled.union(map(self._transfer, stumbled)):
            failed = {"", *parts.failed_partners.get(each.digest, {}).get(each.sender.agent, ())}
            while each.digest in parts.ranks and each.partners and each.partners[0].address in failed:
                each.pass_over("takes no mirrors", now)
                self._troubled.add(each)
        # A part that a larger one has replaced stays as it was.
        lacking = (ring.places.keys() & snapshot.barrier.lacking_mirrors()) | self._lacking.difference(parts.ranks)
        for digest in lacking - self._lacking:
            del self._done[digest]
        self._done.update(dict.fromkeys(self._lacking - lacking, now))
        self._lacking = lacking
        if snapshot.is_inherited or not self._shares:  # a new leader cannot tell when its parts are due
            return
        if not self._pace and self._done and 2 * len(self._done) >= len(ring.hosts):
            shares = filter(None, map(self._shares.get, self._done))
            self._pace = Pace(now - self._began, max((each.size for each in shares), default=0))
        if pace := self._pace or (self._usual_pace if len(ring.hosts) < _HOSTS_FOR_A_MAJORITY else None):
            self._find_late(pace, bool(snapshot.stopping_agents), now)

    def _find_late(self, pace: Pace, is_urgent: bool, now: float) -> None:
        if now - self._began <= pace.seconds_allowed(0, 0):  # no part is allowed less
            return
        arriving, shunned, transfers = defaultdict[int, list[_Transfer]](list), self.shunned(), self._transfers()
        # Going around one of these would not make the snapshot held, and the restart needs the links.
        stragglers = shunned.intersection(each.sender.agent for each in transfers if not each.is_done)
        for each in filter(lambda each: each.partners, transfers):
            arriving[each.partners[0].agent].append(each)
        for each in [each for each in transfers if each.partners and not (each.is_done or each.is_late)]:
            load = sum(
                other.size
                for other in arriving[each.partners[0].agent]
                if self._done.get(other.digest, math.inf) > each.began
            )
            is_doubtful = now - each.began > pace.seconds_allowed(load, 0 if each.sender.agent in shunned else load)
            if now - each.began > pace.seconds_allowed(load, load):
                if each.passed_over or each.sender in self._late_senders or len(each.partners) == 1:
                    each.is_late = True
                elif each.partners[0].agent not in stragglers:
                    each.pass_over("takes mirrors too slowly", now)
                if each.is_late or each.passed_over:
                    self._troubled.add(each)
            # A doubt is enough for a rescue to begin anew with the held snapshot, unless some hosts lack the time.
            if each.is_late or (is_doubtful and not is_urgent):
                self._membership.slow_agents.add(each.sender.agent)

    def shunned(self) -> set[int]:
        """The agents of the hosts that a restart leaves out, though it keeps most. They may be known to be sick."""
        hosts = self._ring.hosts if self._followed else []
        left_out = {each.agent for each in hosts if each.name not in self.restart_hosts}
        return left_out if 2 * len(left_out) < len(hosts) else set()

    def _finish(self) -> None:
        """A snapshot that was cut short clears nobody."""
        blamed, is_whole = _blame(self._troubled, self._laggards), not self._lacking
        self._laggards, self.has_failed = blamed if is_whole else self._laggards | blamed, not is_whole
        if slow := self._membership.slow_agents:
            done = (self._transfer(each) for each in self._done if self._ring.sender_of(each).agent in slow)
            slow -= {each.sender.agent for each in done if not each.is_late}
        self._late_senders = {each.sender for each in self._troubled if each.is_late}
        if is_whole and not blamed:
            self._usual_pace = self._pace
        self._followed, self._by_part, self._done, self._troubled = None, {}, {}, set()


def _in_order(transfers: Collection[_Transfer]) -> list[_Transfer]:
    return sorted(transfers, key=lambda each: each.place)


def _addresses(hosts: list[_Host]) -> list[str]:
    return [each.address for each in hosts]


def _blame(transfers: Collection[_Transfer], known: Collection[str]) -> dict[str, str]:
    """While it is open which end of a transfer is at fault, both are named, unless one is known to be sick anyway."""
    certain, doubtful = dict[str, str](), list[dict[str, str]]()
    for each in (each for each in _in_order(transfers) if each.is_late or each.passed_over):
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
