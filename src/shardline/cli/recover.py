"""`shardline recover`"""

import sys
from collections.abc import Iterator
from typing import Annotated

import typer

from shardline.admin.client import Admin
from shardline.cli.options import Json, Store, Timeout
from shardline.cli.output import say
from shardline.errors import RefusedError, UnavailableError
from shardline.protocol.operator_api import Recovered


def recover(
    store: Store,
    # This ends a recovery that waits for nodes. It is off because those may be the only ones that know of a commit.
    # Turn it on once they are gone for good. Its gain was not measured. See journal/voters.md.
    force: Annotated[
        bool, typer.Option("--force", help="Go on without the nodes that do not answer. Their commits may be missed.")
    ] = False,
    # This lets a recovery that would delete checkpoints go ahead. It is off so that nothing goes unasked. Turn it on
    # once you have read the list. Its gain was not measured. See journal/voters.md.
    yes: Annotated[bool, typer.Option("--yes", help="Agree to delete the checkpoints that recovery lists.")] = False,
    # This shows the plan and changes nothing. It is off because the verb is there to act. Turn it on when in doubt. Its
    # gain was not measured. See journal/small-switches.md.
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Show what would happen, and change nothing.")] = False,
    # This gives the nodes a new catalog. It is off because that catalog may be a copy beside a store that still runs.
    # Turn it on after a deliberate move. Its gain was not measured. See journal/a-catalog-that-may-be-a-copy.md.
    move_catalog: Annotated[
        bool, typer.Option("--move-catalog", help="Recover into another catalog than the one that the nodes name.")
    ] = False,
    json: Json = False,
    timeout: Timeout = 30,
) -> None:
    """Rebuild a lost or rolled-back catalog from the storage nodes. On a healthy store this does nothing."""
    admin = Admin(store, timeout=timeout)
    plan = admin.recover(force=force, dry_run=dry_run, move_catalog=move_catalog)
    if not (plan.is_done or dry_run):
        _get_consent(plan, yes)
        plan = admin.recover(force=force, consent=plan.deletions, move_catalog=move_catalog)
        if not plan.is_done:
            raise RefusedError("Nothing was changed, since recovery would now delete other checkpoints. Run it again.")
    if not dry_run:
        admin.status()
    elif plan.is_done:
        _require_majority(admin)
    details = {"deleted": plan.deletions, "left_out": plan.left_out, "dry_run": dry_run, "forced": plan.was_forced}
    say(json, {"recovered": plan.runs} | {key: value for key, value in details.items() if value}, *_describe(plan))


def _require_majority(admin: Admin) -> None:
    """A leader that has once been confirmed makes no plan, even if it has lost its voters since."""
    for problem in admin.status().problems:
        if problem.code == "too_few_witnesses":
            raise UnavailableError(
                f"The catalog is sound, but the store does not serve. {problem.cause} Start the nodes. To see what "
                "--force would do without them, restart the leader and repeat the dry run."
            )


def _get_consent(plan: Recovered, yes: bool) -> None:
    typer.echo("\n".join(_describe(plan)), err=True)
    if not (yes or (sys.stdin.isatty() and typer.confirm("Delete these checkpoints for good?", err=True))):
        raise RefusedError(
            "Nothing was changed. Either these checkpoints or the records that replace them come from a clone of the "
            "store, or only the nodes that are ignored know of their commits. Stop any node of a clone, or else all "
            "nodes but those that are ignored, and run `shardline recover` again. If most disks come from a backup, "
            "the newer checkpoints may be unreadable: set the other disks aside, start their nodes on empty ones, and "
            "run it again. To keep a backup's checkpoints, start the coordinators on an empty catalog first. Or agree "
            "to delete these checkpoints with --yes."
        )


def _describe(plan: Recovered) -> Iterator[str]:
    if plan.runs:
        yield f"{'Recovered' if plan.is_done else 'Would recover'} the records of {', '.join(plan.runs)}."
    else:
        yield "Serving." if plan.is_done else "Would change the record of no run."
    for node in plan.left_out:
        yield f"Ignoring {node}: it is refused, or has the records of another store, a clone or a lost term."
    for each in plan.deletions:
        yield f"{'Deleted' if plan.is_done else 'Would delete'} step {each.step} of {each.run}."
    if plan.was_forced:
        yield (
            "Stop every coordinator that has another catalog, before the silent nodes return. It can no longer act on "
            "the nodes that answered, but the others could not be fenced."
        )
