"""Keeps a save from before a rollback through another Checkpointer apart from one after it. It does no I/O.

A save fails if one rank had made a restore before it that another rank makes only after it. Such a restore may be a
rollback or only an evaluator's. journal/bug-rollback-by-a-reader-mixes-two-tries.md shows what can be told apart.
"""

from collections.abc import Mapping, Set

from shardline.errors import InvalidInputError
from shardline.format.records import OtherRestores, RestoreMark
from shardline.plan.ranks import name_ranks

_NEARLY_ONE = 0.9999
"""Ranks that share a process count fractions of a restore, whose sum is rounded."""


def require_one_try(step: int, ranks: Mapping[int, OtherRestores], earlier: Mapping[int, float]) -> None:
    """`earlier` has each rank's count of restores `apart`, as of the last save that all ranks made."""
    made = {(mark.epoch, mark.restores) for each in ranks.values() for mark in each.together if mark.restores}
    for epoch, restores in sorted(made):
        # All ranks of a launch make each of its restores, so those that still can will do so.
        if before := {rank for rank, each in ranks.items() if _may_yet_make(each.together, epoch, restores)}:
            raise _mixed(step, before, ranks.keys() - before)
    # Nothing says that a rank will follow another's restore apart, until it has.
    counts = {rank: each.apart - earlier.get(rank, 0) for rank, each in ranks.items()}
    most = max(counts.values(), default=0)
    behind = {rank for rank, count in counts.items() if most - count > _NEARLY_ONE}
    if before := {rank for rank in behind if ranks[rank].has_restored_since}:
        raise _mixed(step, before, ranks.keys() - behind)


def _may_yet_make(marks: tuple[RestoreMark, ...], epoch: int, restores: int) -> bool:
    for mark in marks:
        if mark.epoch == epoch:
            return mark.is_open and mark.restores < restores
    return all(mark.epoch < epoch for mark in marks)  # otherwise the rank has closed it, and forgotten it


def _mixed(step: int, before: Set[int], after: Set[int]) -> InvalidInputError:
    return InvalidInputError(
        f"Step {step} was saved by {name_ranks(before)} before a restore through another Checkpointer or a "
        f"StorageReader, and by {name_ranks(after)} after it. That could mix two tries at the step. All ranks must "
        "save and restore alike. Give a rank that reads alone a Checkpointer with `world_size=1`."
    )
