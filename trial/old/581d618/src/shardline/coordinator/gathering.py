"""What the hosts have told of one attempt to save. Pure: the time is passed in."""

import hashlib
from collections.abc import Set

from shardline.format.records import Attempt, Verdict
from shardline.plan.ranks import name_ranks
from shardline.wire.coordinator_api import HostSave, Report, Upload

_LATE_SECONDS = 10.0
"""A rank that comes after an attempt was aborted cannot tell whether the others will try again. It waits this long."""


class Gathering:
    def __init__(self, attempt: Attempt, world_size: int, now: float, seconds_left: float) -> None:
        self.attempt = attempt
        self.deadline = now + seconds_left
        self.upload: Upload | None = None
        self.refusal: Verdict | None = None
        self._world_size = world_size
        self._late_until: float | None = now + _LATE_SECONDS
        self._staged: set[int] = set()
        self._hosts: dict[bytes, list[int]] = {}
        """Ranks by the digest of their host's layout, which names the host whichever agent serves it."""
        self._host_of: dict[int, bytes] = {}
        self._reports: dict[bytes, Report] = {}

    def add(self, save: HostSave, now: float) -> None:
        self.deadline = min(self.deadline, now + save.seconds_left)
        self._staged.update(save.ranks)
        if not save.late:
            self.expect_everyone()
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

    def expect_everyone(self) -> None:
        self._late_until = None

    @property
    def is_staged(self) -> bool:
        return len(self._host_of) == self._world_size

    def layout_digests(self) -> list[bytes]:
        return sorted(self._hosts, key=lambda digest: min(self._hosts[digest]))

    def plan_digest(self) -> bytes:
        return hashlib.blake2b(b"".join(self.layout_digests()), digest_size=16).digest()

    def reports(self) -> list[Report] | None:
        """In the order of `layout_digests`, once every host has reported."""
        if self.upload is None or len(self._reports) < len(self._hosts) or self._unreported():
            return None
        return [self._reports[digest] for digest in self.layout_digests()]

    def why_hopeless(self, now: float, departed: Set[int]) -> Verdict | None:
        step = self.attempt.step
        if gone := departed - self._staged:
            return Verdict(self.attempt, "failed", f"Step {step} lacks {name_ranks(gone)}, which closed or died.")
        if now < min(self.deadline, self._late_until or self.deadline):
            return None
        if absent := set(range(self._world_size)) - self._staged:
            reason = f"Step {step} passed its deadline without a word from {name_ranks(absent)}."
            return Verdict(self.attempt, "failed", reason, overdue=True)
        slow = self._unreported() if self.upload else self._staged - self._host_of.keys()
        waiting = f" while waiting for the upload of {name_ranks(slow)}" if slow else ""
        return Verdict(self.attempt, "failed", f"Step {step} passed its deadline{waiting}.", overdue=True)

    def _unreported(self) -> set[int]:
        done = {digest for digest, report in self._reports.items() if report.upload == self.upload}
        return {rank for digest, ranks in self._hosts.items() if digest not in done for rank in ranks}
