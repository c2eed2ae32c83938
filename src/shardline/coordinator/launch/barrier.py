"""Which ranks have staged one save, which agents hold its parts, and what they have uploaded. It does no I/O."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence, Set
from itertools import repeat
from operator import itemgetter

import msgspec

from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.launch.parts import Part, PartHolder, Parts, holder_of
from shardline.coordinator.status.traces import TraceBuilder
from shardline.format.records import Attempt, ResumePoint, SaveOutcome
from shardline.limits import LOST_HOST_SECONDS
from shardline.plan.ranks import name_absent, name_ranks
from shardline.protocol.coordinator_api import PartFailure, SlowHost, UploadGrant, UploadResult, Withdrawal
from shardline.protocol.summaries import AlikeSaves

_LATE_SECONDS = 10.0
"""A rank that comes after an attempt was aborted cannot tell whether the others will try again. It waits this long."""
_RESTORED_SECONDS = 1.0
"""How long a save still waits for its last ranks once the launch has gone on to a restore. Agents batch their news."""
_FOLLOWING_SECONDS = 5.0
"""How long ranks whose save has failed get to follow the others' rollback. Those in a collective never do."""
_SLOW_HOSTS_MAX = 8
DROPPED = "An earlier leader let its hosts drop it."


class SaveBarrier:
    def __init__(self, attempt: Attempt, world_size: int, membership: Membership, now: float, seconds_left: float):
        self.attempt = attempt
        self.began = now
        self.deadline = now + seconds_left
        self.parts = Parts()
        self.failures: dict[PartHolder, PartFailure] = {}
        self.sequences: dict[int, int] = {}
        """For the first rank of each host, how many saves and snapshots it had begun, this one included."""
        self.disk_uses: dict[PartHolder, int] = {}
        self.disk_use = 0
        """The last `DiskUse` of each holder that has had one, and all that any has ever had."""
        self.has_latecomers = False
        self.is_taken_over = False
        """Whether it began under another leader or agent. An outage may then have used up its time."""
        self.stall_seconds = 0.0
        self.resumed: set[tuple[ResumePoint, ...]] = set()
        self.last_restore = 0, 0
        """As in `HostSave`."""
        self.trace_builder = TraceBuilder("save", attempt.step, world_size, now)
        self._all_sequences: set[int] = set()
        self._world_size = world_size
        self._membership = membership
        self._stalled_before = membership.stalled_seconds(now)
        self._late_until: float | None = now + _LATE_SECONDS
        self._restored_until: float | None = None
        self._unequal_until: float | None = None
        self._staged: set[int] = set()
        self._passed_by: tuple[Attempt, set[int]] | None = None
        """A later call that has ended already, and its ranks that have not staged this one."""
        self._withdrawals: dict[Withdrawal, list[int]] = {}
        """With the ranks of the first host that has reported each."""
        self._previous: set[Attempt | None] = set()
        self._is_known_sound = False
        """Whether each part was found to have an able holder, and no part or failure is new since. All readers ask."""

    def host_of(self, rank: int) -> str | None:
        return self._membership.hosts.get(rank)

    def add(self, told: AlikeSaves, now: float) -> None:
        save = told.save
        self.deadline = now + save.seconds_left if save.renews else min(self.deadline, now + save.seconds_left)
        for host_trace in told.host_traces:
            self.trace_builder.add(host_trace, now)
        self._staged.update(*told.ranks)
        self.sequences.update(zip(map(itemgetter(0), told.ranks), repeat(save.sequence)))
        self._all_sequences.add(save.sequence)
        self.has_latecomers |= save.latecomers > 0
        self.stall_seconds = max(self.stall_seconds, save.stall_seconds)
        self.resumed.update(save.resumed)
        self.last_restore = max(self.last_restore, save.last_restore)
        self._previous.update(save.previous)
        if save.withdrawal:
            self._withdrawals.setdefault(save.withdrawal, told.ranks[0])
        if any(save.latecomers < len(each) for each in told.ranks):
            self._late_until = None
        holders = map(holder_of, told.agents, told.ranks, repeat(save.is_mirror))
        for holder in holders if save.failure or save.disk or self.disk_uses else ():
            if save.failure and save.failure != self.failures.get(holder):
                self.failures[holder], self._is_known_sound = save.failure, False
            if told.layout_digests and (save.disk or holder in self.disk_uses):
                self.disk_uses[holder] = save.disk
                self.disk_use |= save.disk
        if told.layout_digests and self.parts.add(told):
            self._is_known_sound = False

    def note_other_call(self, other: AlikeSaves) -> None:
        """Learn from an attempt that has ended. While this save takes a rank's last arena, all later ones end so."""
        mine, theirs = self.attempt, other.save.attempt
        if other.save.is_mirror or theirs.restores != mine.restores:
            return
        is_further = (theirs.generation, theirs.step) > (mine.generation, mine.step)
        is_later = is_further and other.save.sequence > max(self._all_sequences, default=other.save.sequence)
        if is_later and (ahead := set().union(*other.ranks) - self._staged):
            self._passed_by = theirs, ahead

    def note_release(self, agent: int) -> None:
        outcome = SaveOutcome(self.attempt, "failed", DROPPED)
        for holder in (each for part in self.parts.values() for each in sorted(part.holders) if each.agent == agent):
            self.failures.setdefault(holder, PartFailure(outcome, None))
            self._is_known_sound = False

    @property
    def is_complete(self) -> bool:
        """Whether every rank is in a part."""
        return len(self.parts.by_rank) == self._world_size

    @property
    def is_owned(self) -> bool:
        """Whether each part's own host has told this leader of it. A new leader may hear of a mirror first."""
        return not self.parts.unowned

    @property
    def failure(self) -> SaveOutcome | None:
        return next((each.outcome for each in self.failures.values()), None)

    @property
    def unstaged_ranks(self) -> set[int]:
        return set(range(self._world_size)) - self._staged

    @property
    def why_withdrawn(self) -> str:
        """Say why this save could mix two tries at its step, if so. See `Withdrawal`."""
        if ranks := self._withdrawals.get("restore"):
            rollback = "a restore through another Checkpointer or a StorageReader"
        elif (ranks := self._withdrawals.get("earlier step")) and len(self._previous) > 1:
            rollback = "a return to an earlier step"
        else:
            return ""
        return (
            f"Step {self.attempt.step} was saved by {name_ranks(ranks)} before {rollback}, while other ranks had yet "
            "to save it. That could mix two tries at the step. All ranks must save alike."
        )

    def layout_digests(self) -> list[bytes]:
        return self.parts.in_order()

    def plan_digest(self) -> bytes:
        return self.parts.plan_digest()

    def unreported(self, upload: UploadGrant | None) -> Mapping[bytes, Part]:
        """The parts that have not reported this upload.

        With None, all parts: a new leader may still need their layouts.
        """
        return self.parts.unreported(upload) if upload else self.parts

    def reports(self, upload: UploadGrant) -> list[UploadResult] | None:
        """In the order of `layout_digests`, once every part has been uploaded."""
        if self.unreported(upload):
            return None
        return [report for digest in self.layout_digests() if (report := self.parts[digest].report_of(upload))]

    def able_holders(self, part: Part, upload: UploadGrant | None = None) -> list[PartHolder]:
        """The holders whose copy is sound, and who have not already failed at this upload."""
        serials = (None, upload.serial) if upload else (None,)
        return [each for each in part.holders if each not in self.failures or self.failures[each].serial not in serials]

    def is_sealed(self, with_mirrors: bool) -> bool:
        """Whether every part has a sealed copy. A host mirrors only what it has sealed, so a mirror speaks for both."""
        if with_mirrors:
            return not (self.parts.unmirrored or self.lacking_mirrors())
        return all(map(self._sealed_holders, self.parts.values()))

    def lacking_mirrors(self) -> set[bytes]:
        """The parts of which `has_mirror` is false. None needs a look unless a holder has failed or is out of date."""
        if self.failures or self.parts.mirrored_for - {self.plan_digest()}:
            return {digest for digest, part in self.parts.items() if not self.has_mirror(part)}
        return self.parts.unowned | self.parts.unmirrored

    def has_mirror(self, part: Part) -> bool:
        """An agent that has replaced a dead one holds the same arenas, so two holders need not be two copies."""
        is_on_own_host = is_on_partner = False
        for holder in self.able_holders(part) if self.failures else part.holders:
            if not holder.is_mirror:
                is_on_own_host = True
            elif part.sealed_for[holder] == self.plan_digest():
                is_on_partner = True
        return is_on_own_host and is_on_partner

    def lacks_a_partner(self) -> bool:
        """Whether some part has no sound mirror with an agent that still speaks for its host."""
        if not (self._membership.replaced_among(self.parts.partners) or self.failures):
            return bool(self.parts.unmirrored)
        return not all(map(self.has_a_partner, self.parts.values()))

    def has_a_partner(self, part: Part) -> bool:
        return any(each.is_mirror and not self._membership.is_replaced(each.agent) for each in self.able_holders(part))

    def _sealed_holders(self, part: Part) -> list[PartHolder]:
        return [each for each in self.able_holders(part) if part.sealed_for[each] == self.plan_digest()]

    def seconds_awaited(self, now: float) -> float:
        """How long the leader has waited for this save, leaving out the time for which it was stalled itself."""
        return now - self.began - (self._membership.stalled_seconds(now) - self._stalled_before)

    def silent_ranks(self, now: float, seconds: float, upload: UploadGrant | None = None) -> set[int]:
        """The ranks that are not uploaded yet, and of which no able holder has been heard for that many seconds.

        Any message from a host counts as progress, since its writer gives up a transfer when no bytes move, and then
        reports a failure.
        """
        is_unheard = not self.is_complete and self.seconds_awaited(now) > seconds
        silent = set(range(self._world_size)) - self.parts.by_rank.keys() if is_unheard else set()
        agents = self.silent_agents(now, seconds)
        for part in self.in_doubt(agents, upload).values():
            if all(each.agent in agents for each in self.able_holders(part, upload)):
                silent.update(part.ranks)
        return silent

    def silent_agents(self, now: float, seconds: float) -> set[int]:
        return self._membership.silent_among(self.parts.agents, now, seconds)

    def in_doubt(self, agents: Set[int], upload: UploadGrant | None) -> dict[bytes, Part]:
        """The `unreported` parts that these agents or a failed one hold, or that their own host has not told of."""
        unreported, holders = self.unreported(upload), agents | {each.agent for each in self.failures}
        digests = self.parts.unowned | self.parts.held_by(holders)
        return {each: unreported[each] for each in digests if each in unreported}

    def why_part_failed(self, upload: UploadGrant | None) -> SaveOutcome | None:
        """Say why, if some part is still needed and all its holders have reported a failure."""
        if not self.failures or (upload is None and self._is_known_sound):
            return None
        for part in self.unreported(upload).values():
            if not self.able_holders(part, upload):
                return self.failures[min(part.holders)].outcome
        self._is_known_sound |= upload is None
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
            is_invalid = self._is_left_out_by(stopped)
            return SaveOutcome(self.attempt, "failed", reason, is_invalid=is_invalid, lacks_stopped_ranks=True)
        # Saves and snapshots of a step share one count of attempts, so no rank is in both kinds.
        other_kind = msgspec.structs.replace(self.attempt, is_snapshot=not self.attempt.is_snapshot)
        if other_kind in [each.attempt for each in others] + [each.attempt for each in outcomes]:
            reason = f"At step {step} some ranks called `snapshot`, and others `save` or `commit`. All must call alike."
            return SaveOutcome(self.attempt, "failed", reason, is_invalid=not self._is_late)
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
                return self._left_behind(ahead, other.attempt)
        if self._passed_by and (ahead := self._passed_by[1] - self._staged):
            return self._left_behind(ahead, self._passed_by[0])
        return None

    def _left_behind(self, ahead: Set[int], later: Attempt) -> SaveOutcome:
        reason = f"Step {self.attempt.step} lacks {name_ranks(ahead)}, which went on to step {later.step}."
        if (theirs := later.generation) != (ours := self.attempt.generation):
            reason += f" That call had generation={theirs} and this one {ours}. All ranks must pass the same."
        return SaveOutcome(self.attempt, "failed", reason, overdue=True, is_invalid=self._is_left_out_by(ahead))

    def why_overdue(self, now: float, deadline: float, upload: UploadGrant | None) -> SaveOutcome | None:
        if now < deadline:
            return None
        step = self.attempt.step
        if absent := name_absent(self._staged, self._world_size):
            reason = f"Step {step} passed its deadline without a word from {absent}."
            return self.without_absent_ranks(reason, now)
        slow = self._awaited(upload)
        waiting = f" while waiting for the upload of {name_ranks(slow)}" if slow else ""
        return SaveOutcome(self.attempt, "failed", f"Step {step} passed its deadline{waiting}.", overdue=True)

    def without_absent_ranks(self, reason: str, now: float) -> SaveOutcome:
        """A rank that is paused or cut off is no fault of the program's. One that is in touch has not called `save`."""
        in_touch = self._membership.heard_ranks(now - LOST_HOST_SECONDS)
        absent = self.unstaged_ranks
        is_left_out = absent <= in_touch and self._is_left_out_by(absent) and not self.is_taken_over
        return SaveOutcome(self.attempt, "failed", reason, overdue=True, is_invalid=is_left_out)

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

    def _is_left_out_by(self, absent: Iterable[int]) -> bool:
        """Whether it is proven that one of these ranks has not made the call. Only then is the program at fault."""
        return not self._is_late and any(self._membership.would_know_of(self.attempt, rank) for rank in absent)

    @property
    def _is_late(self) -> bool:
        """Whether all its ranks have missed the attempt before, in which the others may have made the same call."""
        return self._late_until is not None

    def _why_restores_differ(self, now: float, outcomes: Iterable[SaveOutcome]) -> SaveOutcome | None:
        """Fail a save whose ranks have made more or fewer restores than the rest, since it can never be complete.

        The ranks that are behind are failed first. Those that are ahead may only be quicker than the others, so they
        are failed only if the others have saved this same step, are in touch, and still have not begun to restore.
        """
        step, own, members = self.attempt.step, self.attempt.restores, self._membership.members
        have_others_failed = any(each.has_unequal_restores and each.attempt.step == step for each in outcomes)
        if not (have_others_failed or self._membership.restores_begun > own):
            self._unequal_until = None
            return None
        counts = {rank: max(member.restores_done, member.restores_begun) for rank, member in members.items()}
        others = {rank for rank, count in counts.items() if count > own} - self._staged
        if is_ahead := not others and have_others_failed:
            others = {rank for rank in self._membership.heard_ranks(self.began) if counts[rank] < own} - self._staged
        if not self._is_left_out_by(others) or not any(counts.get(rank) == own for rank in self._staged):
            self._unequal_until = None
            return None
        self._unequal_until = self._unequal_until or now + (_FOLLOWING_SECONDS if is_ahead else _RESTORED_SECONDS)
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
        if (theirs.generation, theirs.step) > (mine.generation, mine.step) and not self._staged <= other._staged:
            # Each save waits for ranks that are in the other, so the ranks have not made the same calls. A mirror
            # proves no such thing, since the ranks' own host may not yet have reported its save to a new leader.
            is_mirrored = len(other.parts.unmirrored) < len(other.parts)
            is_unproven = other.is_complete or (is_mirrored and not mine.is_snapshot)
            return set() if is_unproven else other._staged - self._staged
        # An agent reports all its saves at once. So once a later save is complete, no report of this one is still due.
        may_be_later = other.is_complete and max(other._all_sequences, default=0) > min(self._all_sequences, default=0)
        is_later = may_be_later and any(other.sequences.get(at, 0) > own for at, own in self.sequences.items())
        is_told = is_later and other.is_owned
        return other._staged - self._staged if is_told else set()

    def _awaited(self, upload: UploadGrant | None) -> set[int]:
        if upload is None:
            return set(range(self._world_size)) - self.parts.by_rank.keys()
        return {rank for part in self.unreported(upload).values() for rank in part.ranks}
