"""`shardline rm`"""

from typing import Annotated

import typer
from rich.filesize import decimal

from shardline.cli.options import STEP_BOUNDS, Json, Run, Store, Timeout
from shardline.cli.output import say
from shardline.format.records import Checkpoint
from shardline.wire.client import Leader
from shardline.wire.config import token_from_environment
from shardline.wire.coordinator_api import Find, Found
from shardline.wire.messages import Done
from shardline.wire.operator import converse
from shardline.wire.operator_api import Remove


def rm(
    run: Run,
    steps: Annotated[list[int], typer.Argument(**STEP_BOUNDS)],
    store: Store,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Make every check, and remove nothing.")] = False,
    json: Json = False,
    timeout: Timeout = 10,
) -> None:
    """Remove checkpoints for good: all of these, or none. It refuses the latest, and any that is kept or being read."""

    async def remove(leader: Leader) -> list[Checkpoint]:
        found = [(await leader.call(Find(run, step), Found)).checkpoint for step in dict.fromkeys(steps)]
        await leader.call(Remove(run, [each.serial for each in found], dry_run), Done)
        return found

    removed = converse(store, token_from_environment(), remove, timeout)
    result = {"run": run, "steps": [each.step for each in removed], "bytes": sum(each.size for each in removed)}
    verb = "Would remove" if dry_run else "Removed"
    lines = (f"{verb} step {each.step} of {run} ({decimal(each.size)})." for each in removed)
    say(json, result | {"dry_run": dry_run}, *lines)
