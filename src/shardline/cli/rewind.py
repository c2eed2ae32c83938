"""`shardline rewind`"""

from typing import Annotated

import typer

from shardline.cli.options import STEP_BOUNDS, Json, Run, Store, Timeout
from shardline.cli.output import say
from shardline.wire.config import token_from_environment
from shardline.wire.messages import Done
from shardline.wire.operator import ask
from shardline.wire.operator_api import Rewind


def rewind(
    run: Run,
    step: Annotated[int, typer.Argument(**STEP_BOUNDS)],
    store: Store,
    overwrite: Annotated[
        bool, typer.Option("--overwrite", help="Needed to go back to one step a second time.")
    ] = False,
    json: Json = False,
    timeout: Timeout = 10,
) -> None:
    """Make a step the latest, so that the next start resumes from it. This fences the job, and deletes nothing."""
    ask(store, token_from_environment(), Rewind(run, step, overwrite), Done, timeout)
    say(
        json,
        {"run": run, "step": step},
        f"{run} resumes from step {step} at its next start. A running job is fenced.",
    )
