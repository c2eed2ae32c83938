"""`shardline rm`"""

from typing import Annotated

import typer
from rich.filesize import decimal

from shardline.admin.client import Admin
from shardline.cli.options import STEP_BOUNDS, Json, Run, Store, Timeout
from shardline.cli.output import say
from shardline.errors import RefusedError


def rm(
    run: Run,
    store: Store,
    steps: Annotated[list[int] | None, typer.Argument(**STEP_BOUNDS)] = None,
    # These three free the room of a whole run, or get a run past a step that is lost. They are off because they remove
    # what nothing else may: the latest step, and kept ones. Turn on `--all` for a run that is over, `--lost` once its
    # nodes are gone for good, and `--yes` when you have read the list. Their gain was not measured. See
    # journal/removing-runs.md.
    all_: Annotated[bool, typer.Option("--all", help="Remove the whole run, with its kept steps.")] = False,
    lost: Annotated[bool, typer.Option("--lost", help="Give up steps that are lost, even the latest.")] = False,
    yes: Annotated[bool, typer.Option("--yes", help="Agree to --all or --lost.")] = False,
    # This shows the plan and changes nothing. It is off because the verb is there to act. Turn it on when in doubt. Its
    # gain was not measured, and it has no journal entry.
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Make every check, and remove nothing.")] = False,
    json: Json = False,
    timeout: Timeout = 10,
) -> None:
    """Remove checkpoints for good: all of these, or none.

    It refuses any that is being read. Without --all or --lost, it also refuses the latest and any that is kept.
    """
    if all_ == bool(steps) or (all_ and lost):
        raise typer.BadParameter("Name some steps, or pass --all without steps and without --lost.")
    admin, lacks_consent = Admin(store, timeout=timeout), (all_ or lost) and not (yes or dry_run)
    if steps:
        removed = admin.remove(run, steps, dry_run=dry_run or lacks_consent, lost=lost)
    else:
        removed = admin.remove_run(run, dry_run=dry_run or lacks_consent)
    result = {"run": run, "steps": [each.step for each in removed], "bytes": sum(each.size for each in removed)}
    verb = "Would remove" if dry_run or lacks_consent else "Removed"
    lines = [f"{verb} step {each.step} of {run} ({decimal(each.size)})." for each in removed]
    if all_ and not removed:
        lines.append(f"{verb} the parked parts of a snapshot of {run}, which has no checkpoint.")
    if lacks_consent:
        typer.echo("\n".join(lines), err=True)
        raise RefusedError("Nothing was removed. This cannot be undone, so agree to it with --yes.")
    say(json, result | {"dry_run": dry_run}, *lines)
