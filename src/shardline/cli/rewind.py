"""`shardline rewind`"""

from typing import Annotated, Any

import typer

from shardline.admin.client import Admin
from shardline.cli.options import Json, Run, Store, Timeout, parse_step_or_sound
from shardline.cli.output import say
from shardline.worker.soundness import describe_way_back


def rewind(
    run: Run,
    step: Annotated[
        Any,
        typer.Argument(
            parser=parse_step_or_sound, metavar="STEP", help="A number, or sound for the newest step with no NaN."
        ),
    ],
    store: Store,
    # This allows a second rewind to one step. It is off because a script that repeats the command would discard all the
    # work since. Turn it on if you mean to. Its gain was not measured. See journal/continuing-a-run.md.
    overwrite: Annotated[
        bool, typer.Option("--overwrite", help="Needed to go back to one step a second time.")
    ] = False,
    json: Json = False,
    timeout: Timeout = 10,
) -> None:
    """Make a step the latest, so that the next start resumes from it. This fences the job, and deletes nothing."""
    admin = Admin(store, timeout=timeout)
    latest = admin.find(run) if step == "sound" else None
    result = {"run": run, "step": (step := admin.rewind(run, step, overwrite=overwrite))}
    lines = [f"{run} resumes from step {step} at its next start. A running job is fenced."]
    if latest and latest.nans:
        result["passed_step"] = latest.step
        lines.insert(0, describe_way_back(run, step, latest.step))
    say(json, result, *lines)
