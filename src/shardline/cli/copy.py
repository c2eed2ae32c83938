"""`shardline copy`"""

from typing import Annotated

import typer
from rich.filesize import decimal

from shardline.admin.client import Admin
from shardline.cli.options import Json, Run, Step, Store, Timeout
from shardline.cli.output import progress_bar, say


def copy(
    run: Run,
    store: Store,
    to: Annotated[str, typer.Option(metavar="STORE", help="The store to copy to. A missing folder is made.")],
    step: Step = None,
    json: Json = False,
    timeout: Timeout = 30,
) -> None:
    """Copy a checkpoint to another store, and check every byte. If this is interrupted, run it again to go on.

    If the target has servers with a token of their own, put that in SHARDLINE_TARGET_TOKEN.
    """
    with progress_bar("Copying") as bar:
        result = Admin(store, timeout=timeout).copy(run, step, to=to, progress=bar.show)
    what = f"step {result.step} of {run}"
    lines = [f"{to} already has {what}." if result.was_there else f"Copied {what}, {decimal(result.bytes)}, to {to}."]
    if not result.was_there and result.bytes_copied < result.bytes:
        lines.append(f"An earlier try had copied {decimal(result.bytes - result.bytes_copied)} of it.")
    if not result.is_latest:
        lines.append("Another step stays the latest there, and jobs resume from that. `shardline rewind` changes this.")
        lines.append("`shardline keep` spares this one from retention.")
    say(json, result, *lines)
