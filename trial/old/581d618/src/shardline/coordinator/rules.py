"""Every change that a run's record can undergo. Each function is one catalog transaction.

    save:  open -> committed -> retired
                -> aborted

A save's bytes live exactly as long as its serial is in `live_serials`, and serials are never used again.
"""

from collections.abc import Collection

from shardline.errors import LaunchError
from shardline.format.records import Attempt, Checkpoint, Launch, OpenSave, Pin, Run, Verdict

_LAUNCHES_KEPT = 64
_FAILURES_KEPT = 8
_PINS_MAX = 64


def find_launch(run: Run, token: str) -> Launch | None:
    return next((launch for launch in run.launches if launch.token == token), None)


def why_fenced(run: Run, launch: Launch | None) -> str:
    if launch is None:
        return f"This launch of run {run.name!r} is so old that the store has forgotten it."
    if not launch.read_only and launch.epoch < run.writer_epoch:
        return f"Launch {launch.token!r} is fenced: a newer launch has taken over run {run.name!r}."
    return ""


def begin_launch(run: Run, token: str, world_size: int, read_only: bool, active: Collection[str]) -> None:
    if find_launch(run, token):
        return
    # A launch is remembered while anyone may yet ask what became of its saves or restores.
    needed = {run.writer_epoch, *(checkpoint.epoch for checkpoint in run.checkpoints)}
    run.launches[:-_LAUNCHES_KEPT] = [
        old for old in run.launches[:-_LAUNCHES_KEPT] if old.epoch in needed or old.pins or old.token in active
    ]
    run.launches.append(Launch(token, run.next_epoch, world_size, read_only))
    run.next_epoch += 1


def complete_launch(run: Run, token: str, roster: int) -> None:
    launch = _unfenced(run, token)
    launch.roster = roster
    if not launch.read_only:
        run.writer_epoch = launch.epoch
        for older in run.launches:
            if older.epoch < launch.epoch:
                older.open, older.failures = None, []


def open_save(run: Run, token: str, attempt: Attempt, deadline_seconds: float) -> int:
    """Return the serial to store the save under."""
    launch = _unfenced(run, token)
    if launch.open and launch.open.attempt != attempt:
        # Every rank has staged a later attempt, so each has given this one up.
        abort_save(run, token, Verdict(launch.open.attempt, "failed", "The ranks went on to another save."))
    if launch.open is None:
        launch.open = OpenSave(attempt, run.next_serial, deadline_seconds)
        run.next_serial += 1
    return launch.open.serial


def commit_save(run: Run, token: str, checkpoint: Checkpoint, warnings: tuple[str, ...], keep_last: int) -> None:
    launch = _unfenced(run, token)
    if launch.open is None or launch.open.serial != checkpoint.serial:
        raise LaunchError("The save was aborted before it could commit.")
    launch.last_commit = Verdict(launch.open.attempt, "committed", warnings=warnings)
    launch.open = None
    run.checkpoints = [*(old for old in run.checkpoints if old.step != checkpoint.step), checkpoint]
    run.checkpoints = run.checkpoints[-keep_last:]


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


def pin_restore(run: Run, token: str, number: int, step: int | None) -> None:
    """Answer a launch's n-th restore, once. A number is never answered again after its pin has gone."""
    launch = find_launch(run, token)
    if launch is None or number < launch.restores:
        return
    found = next((each for each in reversed(run.checkpoints) if step in (None, each.step)), None)
    launch.pins = [*launch.pins, Pin(number, step, found)][-_PINS_MAX:]
    launch.restores = number + 1


def release_pins(run: Run, token: str, numbers: Collection[int]) -> None:
    if launch := find_launch(run, token):
        launch.pins = [pin for pin in launch.pins if pin.number not in numbers]


def readable(run: Run) -> dict[int, Checkpoint]:
    """By serial. A pin keeps a checkpoint for its readers even after retention has hidden it from new ones."""
    pinned = (pin.checkpoint for launch in run.launches for pin in launch.pins if pin.checkpoint)
    return {checkpoint.serial: checkpoint for checkpoint in (*run.checkpoints, *pinned)}


def live_serials(run: Run) -> tuple[int, ...]:
    return (*readable(run), *(launch.open.serial for launch in run.launches if launch.open))


def _unfenced(run: Run, token: str) -> Launch:
    launch = find_launch(run, token)
    if (reason := why_fenced(run, launch)) or launch is None:
        raise LaunchError(reason)
    return launch
