"""A restart's wait for the save that the job was uploading when it died.

At the real size an upload takes most of a minute, and restoring before it commits would redo all the work since the
checkpoint before. The wait costs only the launch that restores: a launch that is still running goes on undisturbed.
"""

import logging
from collections.abc import Iterable
from typing import NamedTuple

from shardline.coordinator.launch.barrier import SaveBarrier
from shardline.coordinator.launch.saves import Saves
from shardline.format.records import Verdict
from shardline.plan.ranks import name_ranks

log = logging.getLogger(__name__)

_LAST_WORD_SECONDS = 0.5
"""Agents batch their news, so a save that seems to lack ranks gets this long to show that it is whole."""


class _Awaited(NamedTuple):
    saves: Saves
    gathering: SaveBarrier
    deadline: float
    """As it was when the wait began, since an import puts its deadline off for as long as it runs."""


class Rescue:
    def __init__(self, others: Iterable[Saves], step: int | None, is_read_only: bool, now: float) -> None:
        """A read-only launch is usually an evaluator beside a live job, so it waits only for a job that has ended."""
        self._began = now
        self._awaited = [
            _Awaited(saves, gathering, gathering.deadline)
            for saves in others
            for gathering in saves.gatherings.values()
            if step in (None, gathering.attempt.step) and (saves.has_lost_ranks or not is_read_only)
        ]

    def is_over(self, now: float) -> bool:
        self._awaited = [each for each in self._awaited if self._is_worth_waiting_for(each, now)]
        return not self._awaited

    def _is_worth_waiting_for(self, awaited: _Awaited, now: float) -> bool:
        saves, gathering, deadline = awaited
        if gathering.attempt not in saves.gatherings or now > deadline:
            return False
        if now - self._began < _LAST_WORD_SECONDS:
            return True
        if not gathering.is_whole:
            return False
        if silent := gathering.silent_ranks(now):
            reason = (
                f"A restore did not wait for step {gathering.attempt.step}: the host of {name_ranks(silent)} is silent."
            )
            log.warning("%s", reason)
            if saves.has_lost_ranks:  # otherwise the job may only be paused, and a reader must not cost it a save
                gathering.refusal = gathering.refusal or Verdict(gathering.attempt, "failed", reason)
        return not silent
