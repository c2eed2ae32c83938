"""What the run's record shows of a job that is making steps again which the run still has. Pure.

An operator who cannot reach that job must not keep such a step. launch/keeping.py says why.
"""

from shardline.format.records import Launch, Run


def note_restore(run: Run, launch: Launch, step: int | None) -> None:
    """Call this before the launch's count of restores includes this one."""
    steps = (each for each in (_gone_back_to(launch), step) if each is not None and not launch.read_only)
    launch.went_back_to = min(
        (each for each in steps if run.checkpoints and each < run.checkpoints[-1].step), default=None
    )


def may_make_again(run: Run, launch: Launch, step: int) -> bool:
    places = run.checkpoints[-1].step, _gone_back_to(launch)
    return launch.takes_snapshots and any(each is not None and each < step for each in places)


def _gone_back_to(launch: Launch) -> int | None:
    commits = filter(None, (launch.last_commit, launch.last_snapshot_commit))
    return None if any(each.attempt.restores >= launch.restores for each in commits) else launch.went_back_to
