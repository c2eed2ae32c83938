"""Notices that a job skips one save or snapshot after another, while nothing is under way that would end that."""

from shardline.coordinator.launch.ledger import Ledger
from shardline.format.records import SaveOutcome

_SECONDS_MIN = 20.0
"""Skips are normal for a moment, as when one rank is behind the others."""


class Skips:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._last: SaveOutcome | None = None
        self._first_at = self._last_at = 0.0
        self._successes = 0
        """As of the first skip."""

    def note(self, skip: SaveOutcome, now: float) -> None:
        if self._is_busy():
            self._last = None
            return
        if not self._last or self._successes != self._count_successes():
            self._first_at, self._successes = now, self._count_successes()
        self._last, self._last_at = skip, now

    def lasting(self) -> SaveOutcome | None:
        """The newest skip, if the job has had nothing else for long. A job that calls rarely is not timed between."""
        is_lasting = self._last_at - self._first_at >= _SECONDS_MIN and self._successes == self._count_successes()
        return self._last if is_lasting and not self._is_busy() else None

    def _is_busy(self) -> bool:
        """A commit and a mirror have deadlines of their own, and free an arena as they end."""
        ledger = self._ledger
        is_committing = any(each.is_whole for each in ledger.in_flight())
        return is_committing or any(not each.outcome for each in ledger.uncommitted_snapshots())

    def _count_successes(self) -> int:
        figures = self._ledger.figures
        return figures.saves["committed"] + sum(figures.snapshots[each] for each in ("held", "staged", "unmirrored"))
