"""`shardline rm`"""

from typing import Annotated

import typer
from rich.filesize import decimal

from shardline.admin.client import Admin
from shardline.cli.options import STEP_BOUNDS, Json, Run, Store, Timeout
from shardline.cli.output import say


def rm(
    run: Run,
    steps: Annotated[list[int], typer.Argument(**STEP_BOUNDS)],
    store: Store,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Make every check, and remove nothing.")] = False,
    json: Json = False,
    timeout: Timeout = 10,
) -> None:
    """Remove checkpoints for good: all of these, or none. It refuses the latest, and any that is kept or being read."""
    removed = Admin(store, timeout=timeout).remove(run, steps, dry_run=dry_run)
    result = {"run": run, "steps": [each.step for each in removed], "bytes": sum(each.size for each in removed)}
    verb = "Would remove" if dry_run else "Removed"
    lines = (f"{verb} step {each.step} of {run} ({decimal(each.size)})." for each in removed)
    say(json, result | {"dry_run": dry_run}, *lines)
