"""Gives a checkpoint that must stay another number, so that a new save can have its step. Pure.

journal/a-kept-step-makes-way.md has the reasons.
"""

from collections.abc import Collection
from itertools import count

import msgspec

from shardline.format.records import Checkpoint, Run

_LOWEST_START = -(1 << 62)


def free_number(step: int, taken: Collection[int]) -> int:
    """The step's negative, or the next free one below that."""
    return next(each for each in count(max(-abs(step), _LOWEST_START), -1) if each != step and each not in taken)


def renumbered(old: Checkpoint, step: int) -> Checkpoint:
    return msgspec.structs.replace(old, step=step, saved_as=old.saved_step, number=0, is_redone=True)


def renumber(run: Run, old: Checkpoint, step: int) -> None:
    """It stays kept, if it was. A follower does not get it again."""
    run.checkpoints = [renumbered(old, step) if each.serial == old.serial else each for each in run.checkpoints]
    run.kept_steps, run.periodic_steps, run.kept_for_source = (
        [step if each == old.step else each for each in steps]
        for steps in (run.kept_steps, run.periodic_steps, run.kept_for_source)
    )


def follow(run: Run, listed: Collection[tuple[int, int]]) -> None:
    """Renumber what another record of the run has. `listed` has the identity and the step of each checkpoint there."""
    lower = {identity: step for identity, step in listed if step < 0}
    for old in [each for each in run.checkpoints if lower and each.identity in lower]:
        step = lower[old.identity]
        if step < old.step and all(each.step != step for each in run.checkpoints):
            renumber(run, old, step)


def note_on(run: Run, step: int) -> str:
    """Tell whoever names this step that another checkpoint had its number before."""
    numbers = " and ".join(str(each.step) for each in run.checkpoints if each.saved_as == step)
    return numbers and (
        f"Step {step} of run {run.name!r} was saved again. What had been kept under that number is step {numbers} now."
    )
