"""`shardline drain`"""

import asyncio
import time
from typing import Annotated

import typer

from shardline.cli.options import Json, Store, Timeout
from shardline.cli.output import say
from shardline.errors import RefusedError
from shardline.wire.client import Leader
from shardline.wire.config import token_from_environment
from shardline.wire.messages import Done
from shardline.wire.operator import converse
from shardline.wire.operator_api import Drain, GetStatus, Status

_LOOK_SECONDS = 1.0
_STUCK_SECONDS = 5.0


def drain(
    node: Annotated[str, typer.Argument(help="Its name in `shardline status`. It may be down.")],
    store: Store,
    undo: Annotated[bool, typer.Option("--undo", help="Put a node that is still draining back in service.")] = False,
    json: Json = False,
    timeout: Timeout = 30,
) -> None:
    """Rebuild what a node holds on the others, then take it out of the store and empty it.

    The store carries on with this if the command is interrupted.
    """

    async def conduct(leader: Leader) -> None:
        await leader.call(Drain(node, not undo), Done)
        if not undo:
            await _until_drained(leader, node)

    converse(store, token_from_environment(), conduct, timeout)
    state = "is back in service" if undo else "is drained, and can be stopped"
    say(json, {"node": node, "drained": not undo}, f"{node} {state}.")


async def _until_drained(leader: Leader, name: str) -> None:
    said, last_hope = "", time.monotonic()
    while name not in (status := await leader.call(GetStatus(), Status)).drained:
        if (node := next((each for each in status.nodes if each.name == name), None)) is None:
            await leader.call(Drain(name, True), Done)  # it is leaving just now, or else this raises
        elif not node.draining:
            raise RefusedError(f"Somebody has put {name} back in service.")
        lacking, homeless = status.repair.lacking, status.repair.homeless
        if not homeless or lacking > homeless:
            last_hope = time.monotonic()
        elif time.monotonic() - last_hope > _STUCK_SECONDS:
            raise RefusedError(
                f"{name} cannot go yet: {homeless} fragments have no other node to go to. It takes no new saves, and "
                "goes by itself once you add or restart a node, or the older checkpoints are retired. Or use --undo."
            )
        if lacking and (line := f"Draining: {lacking} fragments to go") != said:
            typer.echo(said := line, err=True)
        await asyncio.sleep(_LOOK_SECONDS)
