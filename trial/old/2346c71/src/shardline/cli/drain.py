"""`shardline drain`"""

from typing import Annotated

import typer

from shardline.admin.client import Admin
from shardline.cli.options import Json, Store, Timeout
from shardline.cli.output import say


def drain(
    node: Annotated[str, typer.Argument(help="Its name in `shardline status`. It may be down.")],
    store: Store,
    # This keeps a node after all. It is off because it reverses the verb. Turn it on for a drain that was a mistake, or
    # cannot end. Its gain was not measured. See journal/operators-verbs.md.
    undo: Annotated[bool, typer.Option("--undo", help="Put a node that is still draining back in service.")] = False,
    json: Json = False,
    timeout: Timeout = 30,
) -> None:
    """Rebuild what a node holds on the others, then take it out of the store and empty it.

    The store carries on with this if the command is interrupted.
    """
    admin = Admin(store, timeout=timeout)
    admin.drain(node, undo=undo, progress=lambda count: typer.echo(f"Draining: {count} fragments to go", err=True))
    state = "is back in service" if undo else "is drained, and can be stopped"
    say(json, {"node": node, "drained": not undo}, f"{node} {state}.")
