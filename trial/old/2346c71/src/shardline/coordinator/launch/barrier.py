"""Which ranks have staged one save, which agents hold its parts, and what they have uploaded. It does no I/O."""

import hashlib
from collections import defaultdict
from collections.abc import Iterable, Sequence, Set
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.launch.tries import CompleteSave, Tries
from shardline.coordinator.status.traces import TraceBuilder
from shardline.format.records import Attempt, OtherRestores, ResumePoint, SaveOutcome
from shardline.limits import LOST_HOST_SECONDS
from shardline.plan.ranks import name_absent, name_ranks
from shardline.protocol.coordinator_api import (
    Fingerprints,
    HostSave,
    PartFailure,
    SlowHost,
    SnapshotOutcome,
    UploadGrant,
    UploadResult,
)

_LATE_SECONDS = 10.0
"""A rank that comes after an attempt was aborted cannot tell whether the others will try again. It waits this long."""
_RESTORED_SECONDS = 1.0
"""How long a save still waits for its last ranks once the launch has gone on to a restore. Agents batch their news."""
_SLOW_HOSTS_MAX = 8


class PartHolder(NamedTuple):
    agent: int
    is_mirror: bool


@dataclass
class Part:
    """What the ranks of one host have staged."""

    ranks: list[int]
    holders: set[PartHolder] = field(default_factory=set)
    reports: dict[PartHolder, UploadResult] = field(default_factory=dict)
    """Each holder's last. A partner keeps repeating that of an earlier upload, which must not hide the owner's."""
    fingerprints: Fingerprints | None = None

    def report_of(self, upload: UploadGrant | None) -> UploadResult | None:
        return next((each for each in self.reports.values() if each.upload == upload), None)


class SaveBarrier:
    def __init__(self, attempt: Attempt, world_size: int, membership: Membership, now: float, seconds_left: float):
        self.attempt = attempt
        self.began = now
        self.deadline = now + seconds_left
        self.parts: dict[bytes, Part] = {}
        """By the digest of the host's layout, which names a part whichever agent holds it."""
        self.failures: dict[PartHolder, PartFailure] = {}
        self.sequences: dict[int, int] = {}
        """For the first rank of each host, how many saves and snapshots it had begun, this one included."""
        self.has_latecomers = False
        self.stall_seconds = 0.0
        self.resumed: set[tuple[ResumePoint, ...]] = set()
        self.trace_builder = TraceBuilder("save", attempt.step, world_size, now)
        self._world_size = world_size
        self._membership = membership
        self._stalled_before = membership.stalled_seconds(now)
        self._late_until: float | None = now + _LATE_SECONDS
        self._restored_until: float | None = None
        self._unequal_until: float | None = None
        self._staged: set[int] = set()
        self._other_restores: dict[int, OtherRestores] = {}
        self._among_tries: CompleteSave | None = None
        self._part_of: dict[int, bytes] = {}
        self._plan_digest: bytes | None = None

    def add(self, save: HostSave, agent: int, now: float) -> None:
        self.deadline = now + save.seconds_left if save.renews else min(self.deadline, now + save.seconds_left)
        if save.host_trace:
            self.trace_builder.add(save.host_trace, now)
        self._staged.update(save.ranks)
        self.sequences[save.ranks[0]] = save.sequence
        self.has_latecomers |= save.latecomers > 0
        self.stall_seconds = max(self.stall_seconds, save.stall_seconds)
        self.resumed.update(save.resumed)
        self._other_restores.update(save.other_restores)
        if save.latecomers < len(save.ranks):
            self._late_until = None
        holder = PartHolder(agent, save.is_mirror)
        if save.failure:
            self.failures[holder] = save.failure
        if save.layout_digest is not None and (part := self._part(save.layout_digest, save.ranks)):
            part.holders.add(holder)
            part.fingerprints = save.fingerprints
            if save.report:
                part.reports[holder] = save.report

    def note_release(self, agent: int) -> None:
        outcome = SaveOutcome(self.attempt, "failed", "An earlier leader let its hosts drop it.")
        for holder in (each for part in self.parts.values() for each in sorted(part.holders) if each.agent == agent):
            self.failures.setdefault(holder, PartFailure(outcome, None))

    @property
    def is_complete(self) -> bool:
        """Whether every rank is in a part."""
        return len(self._part_of) == self._world_size

    @property
    def failure(self) -> SaveOutcome | None:
        return next((each.outcome for each in self.failures.values()), None)

    @property
    def unstaged_ranks(self) -> set[int]:
        return set(range(self._world_size)) - self._staged

    def require_one_try(self, tries: Tries, outcome: SnapshotOutcome | None = None) -> None:
        """Raise if some ranks have staged this step before a rollback that its launch has not made, and some after.

        A snapshot that has an `outcome` when it first comes here is an earlier leader's, and may be older than those in
        `tries`. If that leader has held it, it has had every rank's word, and knew better from where to count.
        """
        if self._among_tries is None:
            if outcome == "held":
                return
            self._among_tries = (Tries() if outcome else tries).add(self._staged, self._other_restores)
        self._among_tries.require_one_try(self.attempt.step)

    def layout_digests(self) -> list[bytes]:
        return sorted(self.parts, key=lambda digest: min(self.parts[digest].ranks))

    def plan_digest(self) -> bytes:
        self._plan_digest = (
            self._plan_digest or hashlib.blake2b(b"".join(self.layout_digests()), digest_size=16).digest()
        )
        return self._plan_digest

    def unreported(self, upload: UploadGrant | None) -> dict[bytes, Part]:
        """The parts that have not reported this upload.

        With None, all parts: a new leader may still need their layouts.
        """
        return {digest: part for digest, part in self.parts.items() if not part.report_of(upload)}

    def reports(self, upload: UploadGrant) -> list[UploadResult] | None:
        """In the order of `layout_digests`, once every part has been uploaded."""
        if self.unreported(upload):
            return None
        return [report for digest in self.layout_digests() if (report := self.parts[digest].report_of(upload))]

    def able_holders(self, part: Part, upload: UploadGrant | None = None) -> list[PartHolder]:
        """The holders whose copy is sound, and who have not already failed at this upload."""
        serials = (None, upload.serial) if upload else (None,)
        return [each for each in part.holders if each not in self.failures or self.failures[each].serial not in serials]

    def can_do_without(self, agents: Set[int], now: float) -> bool:
        """Whether every part has a sound copy with some other agent that is not lost."""
        holders = ({each.agent for each in self.able_holders(part)} - agents for part in self.parts.values())
        return all(any(not self._membership.is_lost(agent, now) for agent in each) for each in holders)

    def seconds_awaited(self, now: float) -> float:
        """How long the leader has waited for this save, leaving out the time for which it was stalled itself."""
        return now - self.began - (self._membership.stalled_seconds(now) - self._stalled_before)

    def silent_ranks(self, now: float, seconds: float, upload: UploadGrant | None = None) -> set[int]:
        """The ranks that are not uploaded yet, and of which no able holder has been heard for that many seconds.

        Any message from a host counts as progress, since its writer gives up a transfer when no bytes move, and then
        reports a failure.
        """
        is_unheard = not self.is_complete and self.seconds_awaited(now) > seconds
        silent = set(range(self._world_size)) - self._part_of.keys() if is_unheard else set()
        for part in self.unreported(upload).values():
            if all(self._membership.silence(each.agent, now) > seconds for each in self.able_holders(part, upload)):
                silent.update(part.ranks)
        return silent

    def why_part_failed(self, upload: UploadGrant | None) -> SaveOutcome | None:
        """Say why, if some part is still needed and all its holders have reported a failure."""
        for part in self.unreported(upload).values() if self.failures else ():
            if not self.able_holders(part, upload):
                return self.failures[min(part.holders)].outcome
        return None

    def why_never_whole(
        self, now: float, restores: int, others: Sequence["SaveBarrier"], outcomes: Sequence[SaveOutcome]
    ) -> SaveOutcome | None:
        """Say why the ranks that are missing will never stage this save. `restores` counts the launch's restores."""
        step = self.attempt.step
        if unequal := self._why_restores_differ(now, outcomes):
            return unequal
        if gone := self._membership.departed - self._staged:
            if not (stopped := {rank for rank in gone if not self._membership.members[rank].has_hung_up}):
                reason = f"Step {step} lacks {name_ranks(gone)}, whose connection to the host's agent has failed."
                return SaveOutcome(self.attempt, "failed", reason)
            reason = f"Step {step} lacks {name_ranks(stopped)}, which closed or died."
            return SaveOutcome(self.attempt, "failed", reason, is_invalid=True, lacks_stopped_ranks=True)
        # Saves and snapshots of a step share one count of attempts, so no rank is in both kinds.
        other_kind = msgspec.structs.replace(self.attempt, is_snapshot=not self.attempt.is_snapshot)
        if other_kind in [each.attempt for each in others] + [each.attempt for each in outcomes]:
            reason = f"At step {step} some ranks called `snapshot`, and others `save` or `commit`. All must call alike."
            return SaveOutcome(self.attempt, "failed", reason, is_invalid=True)
        if restores > self.attempt.restores and len(self._staged) < self._world_size:
            self._restored_until = self._restored_until or now + _RESTORED_SECONDS
            if now >= self._restored_until:
                lacking = name_absent(self._staged, self._world_size)
                reason = (
                    f"Step {step} lacked {lacking} when the launch restored. All ranks must save and restore alike."
                )
                return SaveOutcome(self.attempt, "failed", reason)
        if overdue := self.why_overdue(now, min(self.deadline, self._late_until or self.deadline), None):
            return overdue
        for other in others:
            if ahead := self._ranks_gone_on_to(other):
                reason = f"Step {step} lacks {name_ranks(ahead)}, which went on to step {other.attempt.step}."
                return SaveOutcome(self.attempt, "failed", reason, overdue=True, is_invalid=True)
        return None

    def why_overdue(self, now: float, deadline: float, upload: UploadGrant | None) -> SaveOutcome | None:
        if now < deadline:
            return None
        step = self.attempt.step
        if absent := name_absent(self._staged, self._world_size):
            reason = f"Step {step} passed its deadline without a word from {absent}."
            # A rank that is paused or cut off is no fault of the program's. One that is in touch has not called `save`.
            is_left_out = len(self._membership.heard_ranks(now - LOST_HOST_SECONDS) | self._staged) >= self._world_size
            return SaveOutcome(self.attempt, "failed", reason, overdue=True, is_invalid=is_left_out)
        slow = self._awaited(upload)
        waiting = f" while waiting for the upload of {name_ranks(slow)}" if slow else ""
        return SaveOutcome(self.attempt, "failed", f"Step {step} passed its deadline{waiting}.", overdue=True)

    def slowest_hosts(self, upload: UploadGrant | None, seconds: float) -> list[SlowHost]:
        """Some of the hosts that the save has been waiting for that long, with the ranks that it lacks of each."""
        hosts: defaultdict[str, set[int]] = defaultdict(set)
        for rank in sorted(self._awaited(upload)):
            hosts[self._membership.hosts.get(rank, "")].add(rank)

        def describe(name: str, ranks: set[int]) -> SlowHost:
            if upload:
                return SlowHost(name, name_ranks(ranks), "uploading", seconds)
            doing = "copying" if ranks & self._staged else "no word yet"
            return SlowHost(name, name_ranks(ranks - self._staged or ranks), doing, seconds)

        return [describe(*host) for host in list(hosts.items())[:_SLOW_HOSTS_MAX]]

    def _part(self, digest: bytes, ranks: list[int]) -> Part | None:
        """A restarted agent finds its workers one by one, so a part replaces any that has only some of its ranks."""
        if digest not in self.parts:
            others = {self._part_of[rank] for rank in ranks if rank in self._part_of}
            if all(set(self.parts[other].ranks) < set(ranks) for other in others):
                for other in others:
                    del self.parts[other]
                self.parts[digest], self._plan_digest = Part(ranks), None
                self._part_of.update(dict.fromkeys(ranks, digest))
        return self.parts.get(digest)

    def _why_restores_differ(self, now: float, outcomes: Iterable[SaveOutcome]) -> SaveOutcome | None:
        """Fail a save whose ranks have made more or fewer restores than the rest, since it can never be complete.

        The ranks that are behind are failed first. Those that are ahead may only be quicker than the others, so they
        are failed only if the others have saved this same step, are in touch, and still have not begun to restore.
        """
        step, own, members = self.attempt.step, self.attempt.restores, self._membership.members
        counts = {rank: max(member.restores_done, member.restores_begun) for rank, member in members.items()}
        others = {rank for rank, count in counts.items() if count > own} - self._staged
        if not others and any(each.has_unequal_restores and each.attempt.step == step for each in outcomes):
            others = {rank for rank in self._membership.heard_ranks(self.began) if counts[rank] < own} - self._staged
        if not others or not any(counts.get(rank) == own for rank in self._staged):
            self._unequal_until = None
            return None
        self._unequal_until = self._unequal_until or now + _RESTORED_SECONDS
        if now < self._unequal_until:
            return None
        groups = (
            f"{count} on {name_ranks(rank for rank in counts if counts[rank] == count)}"
            for count in sorted(set(counts.values()))
        )
        reason = (
            f"Step {step} was saved after different numbers of restores: {'; '.join(groups)}. Every call to `restore` "
            "counts, also one that raised, so after an error all ranks must try again, or none."
        )
        return SaveOutcome(self.attempt, "failed", reason, overdue=True, is_invalid=True, has_unequal_restores=True)

    def _ranks_gone_on_to(self, other: "SaveBarrier") -> Set[int]:
        """The ranks that have skipped this save, as shown by their having staged the `other`."""
        mine, theirs = self.attempt, other.attempt
        if theirs.restores != mine.restores or other is self:
            return set()
        if theirs.step > mine.step and not self._staged <= other._staged:
            # Each save waits for ranks that are in the other, so the ranks have not made the same calls. A mirror
            # proves no such thing, since the ranks' own host may not yet have reported its save to a new leader.
            is_mirrored = any(each.is_mirror for part in other.parts.values() for each in part.holders)
            is_unproven = other.is_complete or (is_mirrored and not mine.is_snapshot)
            return set() if is_unproven else other._staged - self._staged
        # An agent reports all its saves at once. So once a later save is complete, no report of this one is still due.
        is_later = other.is_complete and any(other.sequences.get(at, 0) > own for at, own in self.sequences.items())
        is_told = is_later and all(any(not each.is_mirror for each in part.holders) for part in other.parts.values())
        return other._staged - self._staged if is_told else set()

    def _awaited(self, upload: UploadGrant | None) -> set[int]:
        if upload is None:
            return set(range(self._world_size)) - self._part_of.keys()
        return {rank for part in self.unreported(upload).values() for rank in part.ranks}
