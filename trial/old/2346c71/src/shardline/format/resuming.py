"""The rule that a job's first save must continue the run. Pure.

The leader applies it to every launch. A worker applies it too, to what it knows, so that most such saves raise at once.
"""

from collections.abc import Collection

from shardline.format.records import ResumePoint

STALE_COMMITS = 3
"""An old job may commit once or twice while its successor starts. After this many, the successor would undo work."""
RESUME_POINTS_MAX = 256

_REMEDY = (
    "Call `restore` for the latest step and go on from there, go back with `restore(state, step, rewind=True)` or "
    "`shardline rewind`, choose another run name, or pass `overwrite=True` to let retention delete the run's work."
)


def why_not_continuing(run: str, step: int, points: Collection[ResumePoint]) -> str:
    """Return why a rank that has restored these points may not save the step, in a run that has checkpoints."""
    fresh = [each for each in points if not each.is_stale]
    if any(not each.serial or each.step <= step for each in fresh):
        return ""
    if not points:
        cause = "The run has checkpoints from another job, and this job saves without having restored."
    elif fresh:
        cause = f"This job has resumed from step {min(each.step for each in fresh)}, which is higher."
    else:
        point = max(points, key=lambda each: each.serial)
        since = f"step {point.step}, which this job resumed from, was its latest" if point.serial else "it was empty"
        cause = f"The run has had {STALE_COMMITS} or more commits, or somebody else's rewind, since {since}."
    return f"Step {step} would not continue run {run!r}. {cause} {_REMEDY}"
