"""Every change that a run's record can undergo. Each function is one catalog transaction.

    save:  open -> committed -> retired
                -> aborted

A save's bytes live exactly as long as its serial is in `live_serials`, and serials are never used again.

Joining and restoring change nothing for other launches. A launch takes the run over, and fences the older ones, only
when it opens a save or rewinds.
"""

from collections.abc import Collection
from typing import NamedTuple

from shardline.errors import InvalidInputError, LaunchError, NotFoundError, RefusedError
from shardline.format.records import Attempt, Checkpoint, Launch, OpenSave, Pin, Run, Verdict

_LAUNCHES_KEPT = 64
_FAILURES_KEPT = 8
_PINS_MAX = 64
_REWINDS_KEPT = 64
_KEPT_STEPS_MAX = 1000
"""Each is part of its run's record, and etcd takes 1.5 MiB at most."""


class Retention(NamedTuple):
    last: int
    every: int
    """Steps that are multiples of it are kept, also under later launches that do not ask for that. 0 for none."""
    spares_others: bool = False
    """The job has not restored, and so may not know of the checkpoints that other jobs left. It must harm none."""


def find_launch(run: Run, token: str) -> Launch | None:
    return next((launch for launch in run.launches if launch.token == token), None)


def find_step(run: Run, step: int | None) -> Checkpoint | None:
    return next((each for each in reversed(run.checkpoints) if step in (None, each.step)), None)


def require_step(run: Run, step: int | None) -> Checkpoint:
    if checkpoint := find_step(run, step):
        return checkpoint
    if not run.checkpoints:
        raise NotFoundError(f"Run {run.name!r} has no checkpoint. `shardline ls` lists those that have.")
    raise NotFoundError(f"Run {run.name!r} has no step {step}; its latest is {run.checkpoints[-1].step}.")


def why_fenced(run: Run, launch: Launch | None) -> str:
    if launch is None:
        return f"This launch of run {run.name!r} is so old that the store has forgotten it."
    if not launch.read_only and _seniority(launch) < (run.writer_job or run.writer_epoch, run.writer_epoch):
        return f"Launch {launch.token!r} is fenced: a newer launch or a rewind has taken over run {run.name!r}."
    return ""


def why_rewound(launch: Launch, attempt: Attempt) -> str:
    is_undone = attempt.restores < launch.rewound
    return f"The launch rewound the run before step {attempt.step} had committed." if is_undone else ""


def begin_launch(
    run: Run, token: str, world_size: int, read_only: bool, active: Collection[str], follows: str = ""
) -> None:
    """`follows` names an earlier launch of the same job. The new one is then no newer than that to other jobs."""
    if find_launch(run, token):
        return
    job = _job_of(_unfenced(run, follows)) if follows else 0
    # A launch is remembered while anyone may yet ask what became of its saves or restores.
    needed = {run.writer_epoch, *(checkpoint.epoch for checkpoint in run.checkpoints)}
    run.launches[:-_LAUNCHES_KEPT] = [
        old for old in run.launches[:-_LAUNCHES_KEPT] if old.epoch in needed or old.pins or old.token in active
    ]
    run.launches.append(Launch(token, run.next_epoch, world_size, read_only, job=job))
    run.next_epoch += 1


def complete_launch(run: Run, token: str, roster: int) -> None:
    _unfenced(run, token).roster = roster


def open_save(run: Run, token: str, attempt: Attempt, deadline_seconds: float, spares_others: bool = False) -> int:
    """Accept a save that every rank has staged, and return the serial to store it under."""
    launch = _unfenced(run, token)
    _require_not_rewound(launch, attempt)
    if (
        spares_others
        and (highest := max(_steps_of_others(run, launch), default=None)) is not None
        and attempt.step <= highest
    ):
        raise InvalidInputError(
            f"Run {run.name!r} has step {highest} from another job, and this job saves step {attempt.step} without "
            "having restored. Call `restore` first, choose another run name, or pass `overwrite=True` to begin again "
            "and let retention delete the old checkpoints."
        )
    _take_over(run, launch.job, launch.epoch)
    if launch.open and launch.open.attempt != attempt:
        # Every rank has staged a later attempt, so each has given this one up.
        abort_save(run, token, Verdict(launch.open.attempt, "failed", "The ranks went on to another save."))
    if launch.open is None:
        launch.open = OpenSave(attempt, run.next_serial, deadline_seconds)
        run.next_serial += 1
    return launch.open.serial


def commit_save(run: Run, token: str, checkpoint: Checkpoint, warnings: tuple[str, ...], retention: Retention) -> None:
    launch = _unfenced(run, token)
    if launch.open is None or launch.open.serial != checkpoint.serial:
        raise LaunchError("The save was aborted before it could commit.")
    _require_not_rewound(launch, launch.open.attempt)
    if retention.spares_others and launch.last_commit is None:
        for step in _steps_of_others(run, launch):
            _keep(run, step)
    if retention.every and checkpoint.step % retention.every == 0:
        try:
            _keep(run, checkpoint.step)
        except RefusedError as error:
            warnings += (f"`keep_every` was not obeyed. {error}",)
    launch.last_commit = Verdict(launch.open.attempt, "committed", warnings=warnings).abridged()
    launch.open = None
    ordered, kept = [*(old for old in run.checkpoints if old.step != checkpoint.step), checkpoint], set(run.kept_steps)
    run.checkpoints = [*(old for old in ordered[: -retention.last] if old.step in kept), *ordered[-retention.last :]]


def set_kept(run: Run, step: int, is_kept: bool) -> None:
    require_step(run, step)
    if is_kept:
        _keep(run, step)
    elif step in run.kept_steps:
        run.kept_steps.remove(step)


def remove_checkpoints(run: Run, serials: Collection[int]) -> None:
    readers = {pin.checkpoint.serial: launch.token for launch in run.launches for pin in launch.pins if pin.checkpoint}
    for checkpoint in (each for each in run.checkpoints if each.serial in serials):
        what = f"Nothing was removed: step {checkpoint.step} of run {run.name!r}"
        if checkpoint is run.checkpoints[-1]:
            raise RefusedError(
                f"{what} is the latest, which a restart would resume from. To undo it, use `shardline rewind`."
            )
        if checkpoint.serial in readers:
            raise RefusedError(f"{what} is being read by launch {readers[checkpoint.serial]!r}.")
        if checkpoint.step in run.kept_steps:
            raise RefusedError(f"{what} is kept. Release it with `shardline keep --undo` first.")
    run.checkpoints = [each for each in run.checkpoints if each.serial not in serials]


def abort_save(run: Run, token: str, verdict: Verdict) -> None:
    launch = find_launch(run, token)
    if launch is None or any(known.attempt == verdict.attempt for known in verdicts(launch)):
        return
    if launch.open and launch.open.attempt == verdict.attempt:
        launch.open = None
    launch.failures = [*launch.failures, verdict][-_FAILURES_KEPT:]


def verdicts(launch: Launch) -> list[Verdict]:
    """Only the last commit is needed: no later one can happen until every rank has heard of it."""
    return [launch.last_commit, *launch.failures] if launch.last_commit else launch.failures


def pin_restore(
    run: Run, token: str, number: int, step: int | None, rewinds: bool = False, overwrite: bool = False
) -> None:
    """Answer a launch's n-th restore, once. A number is never answered again after its pin has gone."""
    launch = find_launch(run, token)
    if launch is None or (number < launch.restores and number not in launch.unasked):
        return
    checkpoint = find_step(run, step)
    refusal = _rewind_launch(run, launch, number, checkpoint, overwrite) if rewinds else ""
    launch.pins = [*launch.pins, Pin(number, step, None if refusal else checkpoint, rewinds, refusal)][-_PINS_MAX:]
    unasked = [*launch.unasked, *range(launch.restores, number)[-_PINS_MAX:]]
    launch.unasked = [each for each in unasked if each != number][-_PINS_MAX:]
    launch.restores = max(launch.restores, number + 1)


def rewind(run: Run, step: int, overwrite: bool) -> None:
    """An operator's rewind. It takes an epoch of its own, which fences every launch so far."""
    _make_latest(run, require_step(run, step), overwrite)
    _take_over(run, 0, run.next_epoch)
    run.next_epoch += 1


def release_pins(run: Run, token: str, numbers: Collection[int]) -> None:
    if launch := find_launch(run, token):
        launch.pins = [pin for pin in launch.pins if pin.number not in numbers]


def readable(run: Run) -> dict[int, Checkpoint]:
    """By serial. A pin keeps a checkpoint for its readers even after retention has hidden it from new ones."""
    pinned = (pin.checkpoint for launch in run.launches for pin in launch.pins if pin.checkpoint)
    return {checkpoint.serial: checkpoint for checkpoint in (*run.checkpoints, *pinned)}


def open_serials(run: Run) -> list[int]:
    return [launch.open.serial for launch in run.launches if launch.open]


def live_serials(run: Run) -> tuple[int, ...]:
    return (*readable(run), *open_serials(run))


def _rewind_launch(run: Run, launch: Launch, number: int, checkpoint: Checkpoint | None, overwrite: bool) -> str:
    """Return the reason if the launch may not rewind."""
    if reason := "A read-only launch cannot rewind." if launch.read_only else why_fenced(run, launch):
        return reason
    saves = [each.attempt for each in (launch.open, launch.last_commit) if each]
    if number < launch.restores or any(attempt.restores > number for attempt in saves):
        return "The launch has gone on since it asked for this rewind."
    if checkpoint:
        try:
            _make_latest(run, checkpoint, overwrite)
        except RefusedError as error:
            return str(error)
        _take_over(run, launch.job, launch.epoch)
        launch.rewound = number + 1
    return ""


def _make_latest(run: Run, checkpoint: Checkpoint, overwrite: bool) -> None:
    step = checkpoint.step
    progress = [each.step for each in run.checkpoints if each.serial >= run.rewinds.get(step, run.next_serial)]
    if progress and not overwrite:
        raise RefusedError(
            f"Run {run.name!r} was rewound to step {step} before, and has since committed step {progress[-1]}. "
            "A script that rewinds at every start would discard its progress each time. Take the rewind out, or "
            "if you do want to go back again, pass `overwrite=True` (to `shardline rewind`, --overwrite)."
        )
    run.checkpoints = [*(each for each in run.checkpoints if each != checkpoint), checkpoint]
    others = [each for each in run.rewinds.items() if each[0] != step]
    run.rewinds = dict([*others, (step, run.next_serial)][-_REWINDS_KEPT:])


def _take_over(run: Run, job: int, epoch: int) -> None:
    run.writer_job, run.writer_epoch = job, epoch
    for launch in run.launches:
        if why_fenced(run, launch):
            launch.open, launch.failures = None, []


def _require_not_rewound(launch: Launch, attempt: Attempt) -> None:
    if reason := why_rewound(launch, attempt):
        raise LaunchError(reason)


def _job_of(launch: Launch) -> int:
    return launch.job or launch.epoch


def _seniority(launch: Launch) -> tuple[int, int]:
    return _job_of(launch), launch.epoch


def _steps_of_others(run: Run, launch: Launch) -> list[int]:
    own_epochs = {each.epoch for each in run.launches if _job_of(each) == _job_of(launch)}
    return [each.step for each in run.checkpoints if each.epoch not in own_epochs]


def _keep(run: Run, step: int) -> None:
    if step not in run.kept_steps:
        if len(run.kept_steps) >= _KEPT_STEPS_MAX:
            raise RefusedError(f"A run can keep {_KEPT_STEPS_MAX} steps. Release some with `shardline keep --undo`.")
        run.kept_steps.append(step)


def _unfenced(run: Run, token: str) -> Launch:
    launch = find_launch(run, token)
    if (reason := why_fenced(run, launch)) or launch is None:
        raise LaunchError(reason)
    return launch
