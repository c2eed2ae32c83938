"""Looks up a run's checkpoints, and the serials whose bytes must stay."""

from shardline.errors import NotFoundError
from shardline.format.records import (
    Checkpoint,
    Run,
)


def find_step(run: Run, step: int | None) -> Checkpoint | None:
    return next((each for each in reversed(run.checkpoints) if step in (None, each.step)), None)


def require_step(run: Run, step: int | None) -> Checkpoint:
    if checkpoint := find_step(run, step):
        return checkpoint
    if run.branch_id and not run.checkpoints and (parents := [each.parent for each in run.launches if each.parent]):
        raise NotFoundError(f"Run {run.name!r} has no checkpoint of its own yet. It starts from {parents[-1]}.")
    if not run.checkpoints:
        raise NotFoundError(f"Run {run.name!r} has no checkpoint. `shardline ls` lists those that have.")
    raise NotFoundError(f"Run {run.name!r} has no step {step}; its latest is {run.checkpoints[-1].step}.")


def readable(run: Run) -> dict[int, Checkpoint]:
    """The checkpoints that may be read, by serial. One that is pinned, or has a branch, may be listed no longer."""
    pinned = [pin.checkpoint for launch in run.launches for pin in launch.pins if pin.checkpoint]
    pinned += [each.checkpoint for each in run.branches]
    return {checkpoint.serial: checkpoint for checkpoint in (*run.checkpoints, *pinned)}


def open_serials(run: Run) -> list[int]:
    return [launch.open.serial for launch in run.launches if launch.open]


def live_serials(run: Run) -> tuple[int, ...]:
    others = (*run.arrivals, *run.twins, run.plan)
    return (*readable(run), *open_serials(run), *(each.serial for each in others if each))
