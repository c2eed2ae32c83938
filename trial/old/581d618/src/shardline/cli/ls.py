"""`shardline ls`"""

from typing import Annotated

import msgspec
import typer
from rich.console import Console
from rich.filesize import decimal
from rich.markup import escape
from rich.table import Table

from shardline.cli.options import Store, Timeout
from shardline.wire.config import token_from_environment
from shardline.wire.operator import checkpoints


def ls(
    store: Store,
    json: Annotated[bool, typer.Option("--json", help="Print a JSON list.")] = False,
    timeout: Timeout = 10,
) -> None:
    """List the committed checkpoints, each run's latest last, and how many more nodes each can lose."""
    found = checkpoints(store, token_from_environment(), timeout)
    if json:
        return typer.echo(msgspec.json.encode(found))
    table = Table("run", "step", "size", "workers", "tolerates", box=None)
    for each in found:
        tolerates = str(each.tolerates) if each.tolerates >= 0 else "unreadable now"
        table.add_row(escape(each.run), str(each.step), decimal(each.bytes), str(each.world_size), tolerates)
    return Console().print(table if found else "No checkpoints.")
