"""`shardline rewind`"""

from typing import Annotated

import typer

from shardline.admin.client import Admin
from shardline.cli.options import STEP_BOUNDS, Json, Run, Store, Timeout
from shardline.cli.output import say


def rewind(
    run: Run,
    step: Annotated[int, typer.Argument(**STEP_BOUNDS)],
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
    Admin(store, timeout=timeout).rewind(run, step, overwrite=overwrite)
    say(
        json,
        {"run": run, "step": step},
        f"{run} resumes from step {step} at its next start. A running job is fenced.",
    )
