"""An import's commit ends the snapshots of the run's other launches, so it must not be of an earlier step than they."""

from collections.abc import Callable, Iterable, Iterator

from shardline.coordinator.launch.ledger import Ledger
from shardline.coordinator.launch.missing import Missing
from shardline.coordinator.records import rules
from shardline.format.records import Run
from shardline.limits import SILENT_HOLDER_SECONDS

Work = Callable[[], Iterable[tuple[Ledger, Missing]]]
"""Gives what the leader has, and what it lacks, of each launch of one run."""


class ImportGuard:
    """It holds back nothing but an import without `--overwrite`."""

    def __init__(self, work: Work) -> None:
        self._work = work

    def awaits_hosts(self, run: Run, intent: rules.Intent, since: float, now: float) -> bool:
        """Whether hosts may yet tell a new leader of a snapshot."""
        are_due = any(missing.awaits_hosts(now) for _, missing in self._at_stake(run, intent))
        return are_due and now - since < SILENT_HOLDER_SECONDS

    def require_no_later_snapshot(self, run: Run, intent: rules.Intent, step: int) -> None:
        for ledger, missing in self._at_stake(run, intent):
            if (newest := missing.newest_unsaved_step()) is not None and newest > step:
                raise rules.NotContinuingError(
                    f"Run {run.name!r} has reached step {newest} in a snapshot of launch {ledger.record.token!r}, "
                    f"which an import of step {step} would end. Choose a higher --step, or add --overwrite."
                )

    def _at_stake(self, run: Run, intent: rules.Intent) -> Iterator[tuple[Ledger, Missing]]:
        for ledger, missing in self._work() if intent.is_import and not intent.overwrite else ():
            if ledger.record.takes_snapshots and not rules.is_void(run, ledger.record):
                yield ledger, missing
