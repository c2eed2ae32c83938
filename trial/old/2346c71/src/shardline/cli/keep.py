"""`shardline keep`"""

from typing import Annotated

import typer

from shardline.admin.client import Admin
from shardline.cli.options import STEP_BOUNDS, Json, Run, Store, Timeout
from shardline.cli.output import say


def keep(
    run: Run,
    step: Annotated[int, typer.Argument(**STEP_BOUNDS)],
    store: Store,
    # This frees a kept step's room. It is off because it reverses the verb. Turn it on once the step is not needed. Its
    # gain was not measured. See journal/operators-verbs.md.
    undo: Annotated[bool, typer.Option("--undo", help="Leave it to retention again.")] = False,
    json: Json = False,
    timeout: Timeout = 10,
) -> None:
    """Exempt a committed step from retention."""
    Admin(store, timeout=timeout).keep(run, step, undo=undo)
    fate = "may go at the run's next commit" if undo else "is kept until `shardline keep --undo`"
    say(json, {"run": run, "step": step, "kept": not undo}, f"Step {step} of {run} {fate}.")
