"""Keeps a save from before a rollback through another Checkpointer apart from one after it. It does no I/O.

A save fails if one rank had made a restore before it that another rank makes only after it. Such a restore may be a
rollback or only an evaluator's. journal/bug-rollback-by-a-reader-mixes-two-tries.md shows what can be told apart.
A rollback from memory shows only where it makes the ranks' calls go back to an earlier step.
"""

from collections import deque
from collections.abc import Mapping, Set
from typing import NamedTuple

from shardline.errors import InvalidInputError
from shardline.format.records import OtherRestores, RestoreMark
from shardline.limits import ARENAS
from shardline.plan.ranks import name_ranks

_NEARLY_ONE = 0.9999
"""Ranks that share a process count fractions of a restore, whose sum is rounded."""
_SAVES_IN_DOUBT = ARENAS + 1
"""A rank has no more saves in flight than arenas, and sends word of a restore only for those."""


class RestoredApartError(InvalidInputError):
    """The save may be sound. For example, the restores may be those of evaluators that met it by chance."""


class _Sides(NamedTuple):
    before: Set[int]
    after: Set[int]
    error: type[InvalidInputError]
    rollback: str = "a restore through another Checkpointer or a StorageReader"
    advice: str = (
        "All ranks must save and restore alike. Give a rank that reads alone a Checkpointer with `world_size=1`."
    )


class Tries:
    """The last saves that all ranks of one launch have made. A save's restores apart count from the one before it.

    A save that mixes two tries is passed over, since its ranks' counts differ by the very rollback that later saves
    must see. Word of that may come after later saves are complete, so the last few are judged anew each time.
    Until this leader has seen a sound save, it counts from the last that the ranks remember.
    """

    def __init__(self) -> None:
        self._saves: deque[CompleteSave] = deque(maxlen=_SAVES_IN_DOUBT)

    def add(self, ranks: Set[int], restores: Mapping[int, OtherRestores]) -> "CompleteSave":
        """Take a save that has just become complete. The caller puts any later word into `restores`."""
        self._saves.append(save := CompleteSave(ranks, restores, self._saves[-1] if self._saves else None))
        self._saves[0].stop_doubting()
        return save


class CompleteSave:
    def __init__(self, ranks: Set[int], restores: Mapping[int, OtherRestores], previous: "CompleteSave | None") -> None:
        self._all, self._restores, self._previous = ranks, restores, previous
        self._earlier: Mapping[int, float] | None = None

    def require_one_try(self, step: int) -> None:
        if not (ranks := self._ranks()):
            return
        # If the save before this one was mixed, evaluations from before it must not cancel a rollback since.
        last = {rank: each.apart for rank, each in self._previous._ranks().items()} if self._previous else {}
        if sides := _two_tries(ranks, self._earlier_counts()) or (last and _two_tries(ranks, last)):
            raise _mixed(step, sides)

    def stop_doubting(self) -> None:
        self._earlier, self._previous = self._earlier_counts(), None

    def _ranks(self) -> dict[int, OtherRestores]:
        return {**dict.fromkeys(self._all, OtherRestores()), **self._restores} if self._restores else {}

    def _earlier_counts(self) -> Mapping[int, float] | None:
        if not (previous := self._previous):
            return self._earlier
        ranks, earlier = previous._ranks(), previous._earlier_counts()
        if not ranks or _two_tries(ranks, earlier):
            return earlier
        return {rank: each.apart for rank, each in ranks.items()}


def _two_tries(ranks: Mapping[int, OtherRestores], earlier: Mapping[int, float] | None) -> _Sides | None:
    """Return the ranks that have saved before a restore, and those after it. Restores apart count from `earlier`."""
    made = {(mark.epoch, mark.restores) for each in ranks.values() for mark in each.together if mark.restores}
    for epoch, restores in sorted(made):
        # All ranks of a launch make each of its restores, so those that still can will do so.
        if before := {rank for rank, each in ranks.items() if _may_yet_make(each.together, epoch, restores)}:
            return _Sides(before, ranks.keys() - before, InvalidInputError)
    for turns in sorted({each.turns for each in ranks.values() if each.has_turned_since}):
        if after := {rank for rank, each in ranks.items() if each.turns != turns}:
            advice = "All ranks must call `save` and `snapshot` alike."
            return _Sides(ranks.keys() - after, after, RestoredApartError, "a return to an earlier step", advice)
    # Nothing says that a rank will follow another's restore apart, until it has.
    earlier = _remembered_counts(ranks) if earlier is None else earlier
    counts = {rank: each.apart - earlier.get(rank, 0) for rank, each in ranks.items()}
    most = max(counts.values(), default=0)
    behind = {rank for rank, count in counts.items() if most - count > _NEARLY_ONE}
    if before := {rank for rank in behind if ranks[rank].has_restored_since}:
        return _Sides(before, ranks.keys() - behind, RestoredApartError)
    return None


def _remembered_counts(ranks: Mapping[int, OtherRestores]) -> dict[int, float]:
    """The counts at the last save that all of these ranks knew to be sound. Some may have heard of a later one."""
    known = {rank: dict(each.sound_saves) for rank, each in ranks.items() if each.counts_apart}
    for attempt in reversed(next(iter(known.values()), {})):
        if all(attempt in saves for saves in known.values()):
            return {rank: saves[attempt] for rank, saves in known.items()}
    return {}


def _may_yet_make(marks: tuple[RestoreMark, ...], epoch: int, restores: int) -> bool:
    for mark in marks:
        if mark.epoch == epoch:
            return mark.is_open and mark.restores < restores
    return all(mark.epoch < epoch for mark in marks)  # otherwise the rank has closed it, and forgotten it


def _mixed(step: int, sides: _Sides) -> InvalidInputError:
    return sides.error(
        f"Step {step} was saved by {name_ranks(sides.before)} before {sides.rollback}, and by "
        f"{name_ranks(sides.after)} after it. That could mix two tries at the step. {sides.advice}"
    )
