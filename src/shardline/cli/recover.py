"""`shardline recover`"""

from typing import Annotated

import typer

from shardline.cli.options import Json, Store, Timeout
from shardline.cli.output import say
from shardline.wire.config import token_from_environment
from shardline.wire.operator import ask, status
from shardline.wire.operator_api import Recover, Recovered


def recover(
    store: Store,
    force: Annotated[
        bool, typer.Option("--force", help="Go on without the nodes that do not answer. Their commits may be missed.")
    ] = False,
    json: Json = False,
    timeout: Timeout = 30,
) -> None:
    """Rebuild a lost or rolled-back catalog from the storage nodes. On a healthy store this does nothing."""
    token = token_from_environment()
    runs = ask(store, token, Recover(force), Recovered, timeout).runs
    status(store, token, timeout)
    say(json, {"recovered": runs}, f"Recovered the records of {', '.join(runs)}." if runs else "Serving.")
