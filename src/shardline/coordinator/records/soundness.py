"""Which checkpoint a run that has diverged can go back to. Pure."""

from shardline.errors import NotFoundError, RefusedError
from shardline.format.records import Checkpoint, Run, why_none_is_sound


def newest_sound(run: Run) -> Checkpoint | None:
    """One that the run has gone back from counts only if there is no other, since a job may be about to replace it."""
    abandoned = set(run.abandoned)

    def rank(each: Checkpoint) -> tuple[bool, bool, int]:
        return each.step <= run.checkpoints[-1].step, each.serial not in abandoned, each.serial

    return max((each for each in run.checkpoints if not each.nans), key=rank, default=None)


def require_sound(run: Run) -> Checkpoint:
    if checkpoint := newest_sound(run):
        return checkpoint
    raise NotFoundError(why_none_is_sound(run.name))


def is_only_way_back(run: Run, step: int | None) -> bool:
    """A run may go back to its newest sound step again and again, since all that it has made after it has NaNs."""
    return (sound := newest_sound(run)) is not None and sound.step == step


def require_one_left(run: Run, checkpoint: Checkpoint) -> None:
    """A program that saves its last step once more as it fails would otherwise replace the only good one."""
    if checkpoint.nans and [each.step for each in run.checkpoints if not each.nans] == [checkpoint.step]:
        raise RefusedError(
            f"This save has {checkpoint.nans}, and would replace step {checkpoint.step}, the only sound step of run "
            f"{run.name!r}. Save it as another step."
        )
