"""What became of a save."""

import os
from typing import NamedTuple

from shardline.errors import InvalidInputError
from shardline.format.records import SaveOutcome, Status
from shardline.runtime.quiet import QUIET_SECONDS, Quiet
from shardline.worker.copy_thread import Latch
from shardline.worker.logs import log
from shardline.worker.soundness import FirstNaN

_PAST = {"skipped": "was skipped", "failed": "failed"}


class Outcome:
    """What became of a save or a snapshot. It is final: one that is skipped or failed never becomes visible.

    `status` is "committed", "skipped" or "failed", with a `reason` for the last two. A snapshot can also be "held" or
    "staged".

    A program that reads `status` takes charge of a failure. If it only waits for the outcome, or prints it, a later
    `save` or `close` may still raise. `==` counts as reading both statuses, and ignores the steps.
    """

    __match_args__ = "status", "reason", "warnings"

    def __init__(self, status: Status, reason: str = "", warnings: tuple[str, ...] = (), *, step: int = 0) -> None:
        self.step, self.reason, self.warnings = step, reason, warnings
        self._status = status
        self._is_looked_at = False

    @property
    def status(self) -> Status:
        self._is_looked_at = True
        return self._status

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, Outcome):
            return NotImplemented
        return (self.status, self.reason, self.warnings) == (other.status, other.reason, other.warnings)

    def __hash__(self) -> int:
        return hash((self._status, self.reason, self.warnings))

    def __repr__(self) -> str:
        return f"Outcome(status={self._status!r}, reason={self.reason!r}, warnings={self.warnings}, step={self.step})"


class Commit(NamedTuple):
    step: int
    time: float
    """When this rank heard of the commit, as `time.time()` gives it."""


class Save:
    """The handle that `save` and `snapshot` return. Use it to wait for the local copy or for the outcome."""

    def __init__(self, step: int) -> None:
        self.step = step
        self._copy_is_over = Latch()
        self._outcome: Outcome | None = None
        self._is_over = Latch()
        self._is_in_doubt = False
        self._has_raised = False
        """Whether the call that made this save has told the program of its failure, by an exception."""
        self._pid = os.getpid()

    def wait_staged(self) -> None:
        """Return when the state may be changed again, which is within `stall_limit` of the call to `save`."""
        if os.getpid() == self._pid:  # a forked child has its own memory, and no thread that copies
            self._copy_is_over.wait()

    def wait(self, timeout: float | None = None) -> Outcome:
        """Return the outcome. Raise `TimeoutError` if it is not known in time; the save may then still commit."""
        self._until_over(timeout)
        if self._outcome is None:
            why = "cannot be known, since only a host that does not answer may have heard it"
            raise TimeoutError(f"The outcome of step {self.step} {why if self._is_in_doubt else 'is not known yet'}.")
        return self._outcome

    @property
    def _is_handled(self) -> bool:
        """A failure that the program has not handled makes a later `save` or `close` raise."""
        return self._has_raised or (self._outcome is not None and self._outcome._is_looked_at)

    def _note_raising(self, error: BaseException) -> None:
        """Note that `save` has raised. A signal handler's `sys.exit` reports no failure, so `close` still must."""
        self._has_raised = not isinstance(error, SystemExit)

    def _why_not_committed(self) -> str:
        """Empty if it is committed. This does not count as looking at the outcome."""
        if (outcome := self._outcome) is None:
            return "has no outcome yet. It may or may not commit."
        return "" if outcome._status == "committed" else f"did not commit ({outcome._status}). {outcome.reason}"

    def _until_over(self, timeout: float | None) -> bool:
        if self._outcome is None:
            require_process(self._pid)
            self._is_over.wait(timeout)
        return self._outcome is not None

    def _settle(self, outcome: SaveOutcome | None) -> None:
        """None means that this worker has closed, and will never know."""
        if outcome and outcome.is_in_doubt:
            self._is_in_doubt = True
        elif outcome:
            self._outcome = Outcome(outcome.status, outcome.reason, outcome.warnings, step=self.step)
        self._is_over.set()


def for_the_program(outcome: SaveOutcome, uncovered_rack: str) -> SaveOutcome:
    """The store keeps any mirrored snapshot as a held one. To a program that word promises a copy in another rack."""
    if outcome.status != "held" or not uncovered_rack:
        return outcome
    reason = (
        f"It survives the loss of any one host, but not that of rack {uncovered_rack!r}, whose parts the job's other "
        "racks are too small to take."
    )
    return SaveOutcome(outcome.attempt, "staged", reason)


def require_process(pid: int) -> None:
    """A fork copies no threads, so in the child nothing would ever copy the state or hear an outcome."""
    if os.getpid() != pid:
        raise InvalidInputError(f"This Checkpointer belongs to process {pid}, and a forked child cannot use it.")


class TroubleLog:
    """Logs a rank's skips, failures and warnings, since a training loop seldom waits for its outcomes.

    A snapshot may be skipped or fail at every step, so each cause of that is logged only once in a while.
    """

    def __init__(self) -> None:
        self._quiet, self._first_nan = Quiet(), FirstNaN()

    def write(self, outcome: SaveOutcome, kind: str = "") -> None:
        step = outcome.attempt.step
        if outcome.status in _PAST and outcome.attempt.is_snapshot and not kind:
            if self._quiet.is_news(outcome.reason):
                such = "skips" if outcome.status == "skipped" else "failures"
                more = f"More such {such} are not logged for {QUIET_SECONDS:g} s."
                log.warning("The snapshot of step %d %s: %s %s", step, _PAST[outcome.status], outcome.reason, more)
        elif outcome.status in _PAST:
            log.warning("The %s of step %d %s: %s", kind or "save", step, _PAST[outcome.status], outcome.reason)
        for warning in outcome.warnings:
            log.warning("In the save of step %d, %s", step, warning)
        self._first_nan.hear(outcome)
