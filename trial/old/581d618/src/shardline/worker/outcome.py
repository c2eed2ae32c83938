"""What became of a save."""

import logging
import threading
from dataclasses import dataclass

from shardline.format.records import Status, Verdict

log = logging.getLogger("shardline")


@dataclass(frozen=True)
class Outcome:
    """Final: a save that is skipped or failed never becomes visible."""

    status: Status
    reason: str = ""
    warnings: tuple[str, ...] = ()


class Save:
    def __init__(self, step: int) -> None:
        self.step = step
        self._outcome: Outcome | None = None
        self._is_over = threading.Event()

    def wait(self, timeout: float | None = None) -> Outcome:
        """Raise `TimeoutError` while the outcome is unknown. The save may then still commit."""
        self._is_over.wait(timeout)
        if self._outcome is None:
            raise TimeoutError(f"The outcome of step {self.step} is not known yet.")
        return self._outcome

    def _settle(self, verdict: Verdict | None) -> None:
        """None means that this worker has closed, and will never know."""
        if verdict:
            # Logged here, because a training loop seldom waits for its saves.
            if verdict.status != "committed":
                log.warning("The save of step %d %s: %s", self.step, _PAST[verdict.status], verdict.reason)
            for warning in verdict.warnings:
                log.warning("In the save of step %d, %s", self.step, warning)
            self._outcome = Outcome(verdict.status, verdict.reason, verdict.warnings)
        self._is_over.set()


_PAST = {"skipped": "was skipped", "failed": "failed"}
