"""What became of a save."""

import logging
import os
import threading
from dataclasses import dataclass
from typing import NamedTuple

from shardline.errors import InvalidInputError
from shardline.format.records import Status, Verdict
from shardline.worker.sideline import Latch

log = logging.getLogger("shardline")

_PAST = {"skipped": "was skipped", "failed": "failed"}


@dataclass(frozen=True)
class Outcome:
    """Final: a save that is skipped or failed never becomes visible."""

    status: Status
    reason: str = ""
    warnings: tuple[str, ...] = ()


class Commit(NamedTuple):
    step: int
    time: float
    """When this rank heard of the commit, as `time.time()` gives it."""


class Save:
    def __init__(self, step: int) -> None:
        self.step = step
        self._copy_is_over = Latch()
        self._outcome: Outcome | None = None
        self._is_over = threading.Event()
        self._is_read = False
        """Whether the program has learnt the outcome. A failure that it has not learnt is raised later."""
        self._pid = os.getpid()

    def wait_staged(self) -> None:
        """Return when the state may be changed again: within `stall_limit` of the call to `save`."""
        if os.getpid() == self._pid:  # a forked child has its own memory, and no thread that copies
            self._copy_is_over.wait()

    def wait(self, timeout: float | None = None) -> Outcome:
        """Raise `TimeoutError` while the outcome is unknown. The save may then still commit."""
        self._until_over(timeout)
        if self._outcome is None:
            raise TimeoutError(f"The outcome of step {self.step} is not known yet.")
        self._is_read = True
        return self._outcome

    def _until_over(self, timeout: float | None) -> bool:
        if self._outcome is None:
            require_process(self._pid)
            self._is_over.wait(timeout and min(timeout, threading.TIMEOUT_MAX))
        return self._outcome is not None

    def _settle(self, verdict: Verdict | None) -> None:
        """None means that this worker has closed, and will never know."""
        if verdict:
            self._outcome = Outcome(verdict.status, verdict.reason, verdict.warnings)
        self._is_over.set()


def require_process(pid: int) -> None:
    """A fork copies no threads, so in the child nothing would ever copy the state or hear an outcome."""
    if os.getpid() != pid:
        raise InvalidInputError(f"This Checkpointer belongs to process {pid}, and a forked child cannot use it.")


def log_trouble(verdict: Verdict) -> None:
    """A training loop seldom waits for its saves, so this is how it hears."""
    step = verdict.attempt.step
    if verdict.status != "committed":
        log.warning("The save of step %d %s: %s", step, _PAST[verdict.status], verdict.reason)
    for warning in verdict.warnings:
        log.warning("In the save of step %d, %s", step, warning)
