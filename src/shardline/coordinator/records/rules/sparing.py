"""The steps that a trainer still counts among its checkpoints. They are apart from those that an operator has kept."""

from shardline.coordinator.records import retention
from shardline.coordinator.records.rules.launches import unfenced
from shardline.coordinator.records.rules.steps import find_step
from shardline.errors import InvalidInputError
from shardline.format.records import Run


def spared_steps(run: Run) -> list[int]:
    """Those that the run still has, latest last."""
    spared = set(run.spared_steps)
    return [each.step for each in run.checkpoints if each.step in spared]


def set_spared(run: Run, token: str, step: int, is_spared: bool) -> None:
    """A released step goes at once unless another rule keeps it, since the trainer may never commit again."""
    if unfenced(run, token).read_only:
        raise InvalidInputError("A read-only launch can neither spare a step nor release one.")
    if not (checkpoint := find_step(run, step)) or is_spared == (step in run.spared_steps):
        return
    if is_spared:
        run.spared_steps.append(step)
        return
    run.spared_steps.remove(step)
    if checkpoint is not run.checkpoints[-1] and not retention.reasons(run)[checkpoint.serial]:
        run.checkpoints.remove(checkpoint)
