"""What operators are told of archives that fail, and of copies that nobody has finished."""

from collections.abc import Iterator, Mapping

from shardline.format.records import Run
from shardline.protocol.operator_api import Problem


def archive_trouble(run: Run) -> str:
    return next((each.archive_trouble for each in run.launches if each.epoch == run.writer_epoch), "")


def warnings(runs: Mapping[str, Run]) -> Iterator[Problem]:
    for name, run in sorted(runs.items()):
        if trouble := archive_trouble(run):
            remedy = "Mend the archive. If the job has ended, `shardline copy` archives the step that it lacks."
            yield Problem("archive_failing", f"Run {name!r}: {trouble}", remedy)
        if steps := ", ".join(str(each.step) for each in run.arrivals):
            yield Problem(
                "unfinished_copy",
                f"Run {name!r} has an unfinished copy of step {steps}, which takes space.",
                "Unless it is still running, run that `shardline copy` again.",
            )
