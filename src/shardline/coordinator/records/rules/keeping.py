"""The steps that an operator or `keep_every` has kept."""

from shardline.coordinator.records.rules.steps import find_step, require_step
from shardline.errors import RefusedError
from shardline.format.records import (
    Run,
)

_KEPT_STEPS_MAX = 1000
"""The kept steps are listed in the run's record, and etcd takes at most 1.5 MiB in one write."""


def set_kept(run: Run, step: int, is_kept: bool) -> None:
    serial = require_step(run, step).serial
    if is_kept:
        _keep(run, step)
    elif step in run.kept_steps:
        run.kept_steps.remove(step)
    run.kept_abandoned = [each for each in run.abandoned if (is_kept if each == serial else each in run.kept_abandoned)]
    if step in run.periodic_steps:
        run.periodic_steps.remove(step)


def is_protected(run: Run, step: int) -> bool:
    """Whether an operator has kept this step, so that only a job with `overwrite` may replace it."""
    old = find_step(run, step) if step in run.kept_steps and step not in run.periodic_steps else None
    return old is not None and (old.serial not in run.abandoned or old.serial in run.kept_abandoned)


def keep_if_periodic(run: Run, step: int) -> tuple[str, ...]:
    """Return the warnings for the save."""
    if run.retention.keep_every and step % run.retention.keep_every == 0 and step not in run.kept_steps:
        try:
            _keep(run, step)
        except RefusedError as error:
            return (f"`keep_every` was not obeyed. {error}",)
        run.periodic_steps.append(step)
    return ()


def _keep(run: Run, step: int) -> None:
    if step not in run.kept_steps:
        if len(run.kept_steps) >= _KEPT_STEPS_MAX:
            raise RefusedError(f"A run can keep {_KEPT_STEPS_MAX} steps. Release some with `shardline keep --undo`.")
        run.kept_steps.append(step)
