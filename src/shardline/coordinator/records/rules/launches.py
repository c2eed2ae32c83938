"""How a launch joins a run, ends, and is fenced."""

from collections.abc import Collection

from shardline.errors import LaunchError
from shardline.format.records import (
    Launch,
    Run,
    SaveOutcome,
    Unsaved,
    abridge,
)

_LAUNCHES_KEPT = 64
_LAUNCHES_IN_FULL = 4


def find_launch(run: Run, token: str) -> Launch | None:
    return next((launch for launch in run.launches if launch.token == token), None)


def why_fenced(run: Run, launch: Launch | None) -> str:
    if launch is None:
        return f"This launch of run {run.name!r} is so old that the store has forgotten it."
    if not launch.read_only and seniority(launch) < (run.writer_job or run.writer_epoch, run.writer_epoch):
        return f"Launch {launch.token!r} is fenced: a newer launch or a rewind has taken over run {run.name!r}."
    return ""


def is_void(run: Run, launch: Launch) -> bool:
    """Whether it can commit nothing more: it is fenced, and no newer launch has adopted a snapshot of it."""
    return bool(why_fenced(run, launch)) and not launch.adopted


def may_have_staged_work(run: Run, launch: Launch) -> bool:
    """Whether its hosts may hold a save or a snapshot that can still commit."""
    return may_commit(run, launch) and not launch.has_ended


def is_over(run: Run, token: str) -> bool:
    """Whether the record keeps nothing for this launch's workers, and has nobody wait for them."""
    if (launch := find_launch(run, token)) is None:
        return True
    return (launch.has_ended or is_void(run, launch)) and not (launch.pins or launch.follower)


def successors(run: Run, launch: Launch) -> list[Launch]:
    """The launches of newer jobs that have joined, and that will fence this one when they save."""
    return [each for each in run.launches if job_of(each) > job_of(launch) and may_have_staged_work(run, each)]


def begin_launch(run: Run, token: str, world_size: int, read_only: bool, active: Collection[str]) -> None:
    if find_launch(run, token):
        return
    # A launch is remembered while anyone may yet ask what became of its saves or restores.
    needed = {run.writer_epoch, *(checkpoint.epoch for checkpoint in run.checkpoints)}
    needed.update(old.epoch for old in run.launches if old.adopted or old.follower)
    # A silent launch may only be cut off. A writer's `has_ended` does not rule that out, as a reader's does.
    silent = [old for old in run.launches if old.roster is not None and old.token not in active]
    needed.update([old.epoch for old in silent if old.read_only and not old.has_ended][-_LAUNCHES_KEPT:])
    needed.update([old.epoch for old in silent if not (old.read_only or why_fenced(run, old))][-_LAUNCHES_KEPT:])
    run.launches[:-_LAUNCHES_KEPT] = [
        old for old in run.launches[:-_LAUNCHES_KEPT] if old.epoch in needed or old.pins or old.token in active
    ]
    for old in run.launches[:-_LAUNCHES_IN_FULL]:
        if old.epoch != run.writer_epoch and (old.token not in active or why_fenced(run, old)):
            _drop_texts(old)
    run.launches.append(Launch(token, run.next_epoch, world_size, read_only))
    run.next_epoch += 1


def complete_launch(run: Run, token: str, roster: int, marks: bytes = b"") -> None:
    unfenced(run, token).marks = marks
    unfenced(run, token).roster = roster


def disown(run: Run, token: str) -> None:
    """Give up the launch's adopted snapshot."""
    if (launch := find_launch(run, token)) and launch.adopted:
        launch.adopted, launch.open = 0, None


def writers(run: Run, vanished: Collection[str]) -> list[str]:
    """The tokens of the launches that may be saving."""
    present = (each for each in run.launches if each.token not in vanished)
    return [each.token for each in present if each.open or may_have_staged_work(run, each)]


def take_over_for_operator(run: Run) -> None:
    """Take an epoch of no launch, which fences every launch so far."""
    take_over(run, 0, run.next_epoch)
    run.next_epoch += 1


def set_ended(run: Run, token: str, has_ended: bool, unsaved: Unsaved | None = None) -> None:
    if launch := find_launch(run, token):
        launch.has_ended, launch.unsaved = has_ended, unsaved


def note_archive(run: Run, token: str, trouble: str) -> None:
    for launch in run.launches:
        launch.archive_trouble = abridge(trouble) if launch.token == token else ""


def has_left_unsaved(run: Run, launch: Launch) -> bool:
    """Whether it has ended with a snapshot that a restart must wait for, or warn of."""
    return launch.unsaved is not None and not is_void(run, launch)


def may_return_with_a_snapshot(run: Run, launch: Launch) -> bool:
    """Whether its hosts have fallen silent with one that nobody has given up."""
    return launch.unsaved is not None and not launch.unsaved.reason and has_left_unsaved(run, launch)


def may_hold_a_snapshot(run: Run, launch: Launch) -> bool:
    """Whether the record has a restart wait for one, if nobody can tell."""
    return may_return_with_a_snapshot(run, launch) or (launch.may_have_a_snapshot and may_have_staged_work(run, launch))


def may_commit(run: Run, launch: Launch) -> bool:
    return launch.roster is not None and not (launch.read_only or is_void(run, launch))


def outcomes(launch: Launch) -> list[SaveOutcome]:
    """The outcomes of the launch's saves.

    One commit is enough: no later save commits until all ranks have heard of it.
    """
    return [launch.last_commit, *launch.failures] if launch.last_commit else launch.failures


def seniority(launch: Launch) -> tuple[int, int]:
    return job_of(launch), launch.epoch


def job_of(launch: Launch) -> int:
    return launch.job or launch.epoch


def unfenced(run: Run, token: str) -> Launch:
    launch = find_launch(run, token)
    if (reason := why_fenced(run, launch)) or launch is None:
        raise LaunchError(reason)
    return launch


def take_over(run: Run, job: int, epoch: int) -> None:
    for launch in run.launches:
        disown(run, launch.token)
        launch.owes_commit = False
    run.takeovers += 1
    fence(run, job, epoch)


def fence(run: Run, job: int, epoch: int) -> None:
    run.writer_job, run.writer_epoch = job, epoch
    for launch in run.launches:
        if is_void(run, launch):
            launch.open, launch.failures = None, []


def _drop_texts(launch: Launch) -> None:
    """A host that was cut off may yet ask what became of a save. But the warnings of many restarts would fill etcd."""
    launch.last_commit = launch.last_commit and launch.last_commit.in_brief()
    launch.last_snapshot_commit = launch.last_snapshot_commit and launch.last_snapshot_commit.in_brief()
    launch.failures, launch.marks = [each.in_brief() for each in launch.failures], b""
