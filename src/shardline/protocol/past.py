"""What a rank or a host remembers of its calls, for an agent or a leader that has not seen them."""

from functools import reduce

import msgspec

from shardline.format.records import Attempt, SaveOutcome
from shardline.limits import ARENAS

_ENDINGS_KEPT = 2 * ARENAS
"""A rank that hears nothing can wait for one outcome in each arena."""
_SERIES_KEPT = 16


class Past(msgspec.Struct, frozen=True, array_like=True):
    """Its size does not grow with the number of calls, nor with that of ranks."""

    endings: tuple[SaveOutcome, ...] = ()
    """How the last few attempts have ended that held an arena. Commits are in the run's record instead."""
    furthest: tuple[Attempt, ...] = ()
    """The attempt with the highest step in each series. A restore, a generation or a second try begins a series."""

    def __post_init__(self) -> None:
        if any(each.warnings or each.point or not _is_told_again(each) for each in self.endings):
            raise ValueError("Only the coordinator speaks of a commit")

    def may_include(self, attempt: Attempt) -> bool:
        return any(_series(each) == _series(attempt) and each.step >= attempt.step for each in self.furthest)

    def with_call(self, attempt: Attempt) -> "Past":
        if self.may_include(attempt):
            return self
        others = (each for each in self.furthest if _series(each) != _series(attempt))
        return Past(self.endings, (*others, attempt)[-_SERIES_KEPT:])

    def with_ending(self, outcome: SaveOutcome) -> "Past":
        is_news = _is_told_again(outcome) and outcome not in self.endings
        endings = (*self.endings, outcome)[-_ENDINGS_KEPT:] if is_news else self.endings
        return Past(endings, self.furthest).with_call(outcome.attempt)

    def joined(self, other: "Past") -> "Past":
        return reduce(Past.with_ending, other.endings, reduce(Past.with_call, other.furthest, self))


def _is_told_again(outcome: SaveOutcome) -> bool:
    return outcome.status != "committed" if outcome.attempt.is_snapshot else outcome.status in ("failed", "skipped")


def _series(attempt: Attempt) -> tuple[int, int, int]:
    return attempt.restores, attempt.generation, attempt.number
