"""Remembers how the attempts of this host's ranks have ended, since a host outlives a leader.

A leader takes no status of a host before one that has all of this. So it never knows of a rank without knowing which
calls that rank may have made. See journal/hosts-tell-their-past.md.
"""

from shardline.format.records import SaveOutcome
from shardline.protocol.coordinator_api import HostStatus, HostStatusReply, LaunchView
from shardline.protocol.past import Past

_REFUSALS_KEPT = 4096


class Endings:
    def __init__(self) -> None:
        self.refusals: list[SaveOutcome] = []
        """The outcomes of the attempts that this host or its workers have aborted for good."""
        self.past = Past()
        self._session = 0
        """That which knows the past."""
        self._told = self._sent = 0
        """How many of the refusals some leader has heard, and will have once the last status is answered."""
        self._has_gap = False
        """Whether the past has grown since the last status by something that no leader has seen."""

    def refuse(self, outcome: SaveOutcome) -> None:
        self.refusals.append(outcome)
        self.past = self.past.with_call(outcome.attempt)

    def conclude(self, outcome: SaveOutcome) -> None:
        self.past = self.past.with_ending(outcome)

    def inherit(self, past: Past) -> None:
        """Take in what a worker has done under another agent."""
        if past.furthest:
            self.past, self._has_gap = self.past.joined(past), True

    def add_to(self, status: HostStatus, view: LaunchView | None) -> None:
        if len(self.refusals) > _REFUSALS_KEPT:
            excess = len(self.refusals) - _REFUSALS_KEPT // 2
            del self.refusals[:excess]
            self._has_gap, self._told = self._has_gap or excess > self._told, max(0, self._told - excess)
        if self._has_gap or not (view and view.session == self._session):
            self._session, self._has_gap = 0, False
        if self._session:
            status.refusals = self.refusals[self._told :]
            status.abridged_for = self._session if self.past.furthest else 0
        elif self.past.furthest:
            status.refusals, status.old_refusals, status.past = list(self.refusals), self._told, self.past
        self._sent = len(self.refusals)

    def hear(self, reply: HostStatusReply) -> None:
        self._session, self._told = (0, self._told) if reply.wants_whole else (reply.session, self._sent)
