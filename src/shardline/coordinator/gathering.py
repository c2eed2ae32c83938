"""What the hosts have told of one attempt to save. Pure: the time is passed in."""

import hashlib
from collections import defaultdict
from collections.abc import Iterable, Mapping, Set

from shardline.coordinator.chronicle import Chronicle
from shardline.format.records import Attempt, ResumePoint, Verdict
from shardline.plan.ranks import name_absent, name_ranks
from shardline.wire.coordinator_api import HostSave, Member, Report, SlowHost, Upload

_LATE_SECONDS = 10.0
"""A rank that comes after an attempt was aborted cannot tell whether the others will try again. It waits this long."""
_RESTORED_SECONDS = 1.0
"""How long a save still waits for its last ranks once the launch has gone on to a restore. Agents batch their news."""
_SILENT_HOST_SECONDS = 10.0
"""A host that says nothing for so long is taken to be lost, by a restart that would otherwise wait for its upload."""
_SLOW_HOSTS_MAX = 8


class Gathering:
    def __init__(
        self, attempt: Attempt, world_size: int, names: Mapping[int, str], now: float, seconds_left: float
    ) -> None:
        """`names` gives each rank's host, as far as that is known at any time."""
        self.attempt = attempt
        self.began = self._opened = now
        self.deadline = now + seconds_left
        self.upload: Upload | None = None
        self.refusal: Verdict | None = None
        self.has_latecomers = False
        self.resumed: set[tuple[ResumePoint, ...]] = set()
        self.chronicle = Chronicle("save", attempt.step, world_size, now)
        self._world_size = world_size
        self._names = names
        self._late_until: float | None = now + _LATE_SECONDS
        self._staged: set[int] = set()
        self._restored_until: float | None = None
        self._unequal_until: float | None = None
        self._was_opened = False
        self._hosts: dict[bytes, list[int]] = {}
        """Ranks by the digest of their host's layout, which names the host whichever agent serves it."""
        self._host_of: dict[int, bytes] = {}
        self._reports: dict[bytes, Report] = {}
        self._heard: dict[bytes, float] = {}
        self._last_live: dict[int, float] = {}

    def add(self, save: HostSave, now: float) -> None:
        self.deadline = now + save.seconds_left if save.renews else min(self.deadline, now + save.seconds_left)
        if save.account:
            self.chronicle.add(save.account, now)
        self._staged.update(save.ranks)
        self.has_latecomers |= save.latecomers > 0
        self.resumed.update(save.resumed)
        if save.latecomers < len(save.ranks):
            self._late_until = None
        digest = save.layout_digest
        if digest is None:
            return
        # An agent that replaces a dead one finds its workers one by one. The fullest account stands.
        others = {self._host_of[rank] for rank in save.ranks if rank in self._host_of}
        if digest not in self._hosts and all(set(self._hosts[other]) < set(save.ranks) for other in others):
            for other in others:
                del self._hosts[other]
            self._hosts[digest] = save.ranks
            self._host_of.update(dict.fromkeys(save.ranks, digest))
        if save.report and digest in self._hosts:
            self._reports[digest] = save.report
        self.hear_from(digest, now)

    def hear_from(self, digest: bytes, at: float) -> None:
        """An agent that has only some of a host's ranks has another digest, and cannot upload that host's share."""
        if digest in self._hosts:
            self._heard[digest] = at

    def note_live_ranks(self, ranks: Iterable[int], now: float) -> None:
        self._last_live.update(dict.fromkeys(ranks, now))

    def open(self, upload: Upload, now: float) -> None:
        self.upload, self._opened = upload, now

    def resume(self) -> None:
        """An earlier leader opened this save, so every rank has staged it, whatever the hosts have said so far."""
        self._late_until, self._was_opened = None, True

    @property
    def is_staged(self) -> bool:
        return len(self._host_of) == self._world_size

    def needs_plan(self) -> bool:
        """Also after it has had one, if a new agent has since found more of a host's ranks."""
        return self.is_staged and (self.upload is None or self.upload.plan_digest != self.plan_digest())

    def has_layouts_among(self, digests: Set[bytes]) -> bool:
        return self._hosts.keys() <= digests

    def layout_digests(self) -> list[bytes]:
        return sorted(self._hosts, key=lambda digest: min(self._hosts[digest]))

    def plan_digest(self) -> bytes:
        return hashlib.blake2b(b"".join(self.layout_digests()), digest_size=16).digest()

    def reports(self) -> list[Report] | None:
        """In the order of `layout_digests`, once every host has reported."""
        if self.upload is None or len(self._reports) < len(self._hosts) or self._unreported():
            return None
        return [self._reports[digest] for digest in self.layout_digests()]

    def silent_ranks(self, now: float) -> set[int]:
        """The ranks whose upload is still due, and whose host has stopped saying that it works on it.

        A host's word is enough. Its writer gives a transfer up when no bytes move, and then fails the save.
        """
        silent = {
            each for each in self._hosts.keys() - self._reported() if now - self._heard[each] > _SILENT_HOST_SECONDS
        }
        unheard = (
            set(range(self._world_size)) - self._host_of.keys() if now - self.began > _SILENT_HOST_SECONDS else set()
        )
        return unheard.union(*(self._hosts[digest] for digest in silent))

    @property
    def is_whole(self) -> bool:
        return self._was_opened or self.is_staged

    def why_hopeless(self, now: float, departed: Set[int], restores: int = 0) -> Verdict | None:
        """`restores` is how many the launch has begun."""
        step = self.attempt.step
        if gone := departed - self._staged:
            reason = f"Step {step} lacks {name_ranks(gone)}, which closed or died."
            return Verdict(self.attempt, "failed", reason, is_invalid=True)
        if restores > self.attempt.restores and not self._was_opened and len(self._staged) < self._world_size:
            self._restored_until = self._restored_until or now + _RESTORED_SECONDS
            if now >= self._restored_until:
                lacking = name_absent(self._staged, self._world_size)
                reason = (
                    f"Step {step} lacked {lacking} when the launch restored. All ranks must save and restore alike."
                )
                return Verdict(self.attempt, "failed", reason)
        if now < min(self.deadline, self._late_until or self.deadline):
            return None
        if absent := name_absent(self._staged, self._world_size):
            reason = f"Step {step} passed its deadline without a word from {absent}."
            # A rank that is paused or cut off is no fault of the program's. One that is in touch has not called `save`.
            live = {rank for rank, at in self._last_live.items() if now - at < _SILENT_HOST_SECONDS}
            is_left_out = len(live | self._staged) >= self._world_size
            return Verdict(self.attempt, "failed", reason, overdue=True, is_invalid=is_left_out)
        slow = self._unreported() if self.upload else self._staged - self._host_of.keys()
        waiting = f" while waiting for the upload of {name_ranks(slow)}" if slow else ""
        return Verdict(self.attempt, "failed", f"Step {step} passed its deadline{waiting}.", overdue=True)

    def why_crossed(self, others: Iterable["Gathering"]) -> Verdict | None:
        """A rank has one save in flight at most, so two saves that each hold a rank which the other lacks are stuck."""
        step, restores = self.attempt.step, self.attempt.restores
        later = (each for each in others if each.attempt.restores == restores and each.attempt.step > step)
        for other in () if self.is_whole else later:
            if (ahead := other._staged - self._staged) and self._staged - other._staged:
                reason = f"Step {step} lacks {name_ranks(ahead)}, which went on to step {other.attempt.step}."
                return Verdict(self.attempt, "failed", reason, overdue=True, is_invalid=True)
        return None

    def why_restores_differ(self, now: float, members: Mapping[int, Member], failures: list[Verdict]) -> Verdict | None:
        """Fail a save whose ranks have made another number of restores than the rest, since the two can never meet.

        The ranks that are behind are failed first. Those that are ahead may only be quicker than the others, so they
        are failed only if the others have saved this same step and still have not begun to restore.
        """
        if self.is_whole:
            return None
        step, own = self.attempt.step, self.attempt.restores
        counts = {rank: max(member.restores_done, member.restores_begun) for rank, member in members.items()}
        others = {rank for rank, count in counts.items() if count > own} - self._staged
        if not others and any(each.has_unequal_restores and each.attempt.step == step for each in failures):
            others = {rank for rank, count in counts.items() if count < own}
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
        return Verdict(self.attempt, "failed", reason, overdue=True, is_invalid=True, has_unequal_restores=True)

    def slowest_hosts(self, now: float) -> list[SlowHost]:
        """Some of the hosts that the save is waiting for, with the ranks that it lacks of each."""
        awaited = self._unreported() if self.upload else set(range(self._world_size)) - self._host_of.keys()
        hosts: defaultdict[str, set[int]] = defaultdict(set)
        for rank in sorted(awaited):
            hosts[self._names.get(rank, "")].add(rank)

        def describe(name: str, ranks: set[int]) -> SlowHost:
            if self.upload:
                return SlowHost(name, name_ranks(ranks), "uploading", now - self._opened)
            doing = "copying" if ranks & self._staged else "no word yet"
            return SlowHost(name, name_ranks(ranks - self._staged or ranks), doing, now - self.began)

        return [describe(*host) for host in list(hosts.items())[:_SLOW_HOSTS_MAX]]

    def _reported(self) -> set[bytes]:
        """While there is no plan, a host that has reported to an earlier leader may still owe this one its layout."""
        return {digest for digest, report in self._reports.items() if report.upload == self.upload}

    def _unreported(self) -> set[int]:
        done = self._reported()
        return {rank for digest, ranks in self._hosts.items() if digest not in done for rank in ranks}
