"""`shardline ls`"""

import time
from typing import Annotated

import msgspec
import typer
from rich.filesize import decimal
from rich.table import Table

from shardline.admin.client import Admin
from shardline.cli.options import Json, Store, Timeout
from shardline.cli.output import say


def ls(
    store: Store,
    run: Annotated[str | None, typer.Argument(help="By default, all runs.")] = None,
    json: Json = False,
    timeout: Timeout = 10,
) -> None:
    """List the committed checkpoints, each run's latest last, how many more domains each can lose, and why it stays."""
    found = Admin(store, timeout=timeout).checkpoints(run)
    table = Table("run", "step", "committed (UTC)", "size", "workers", "tolerates", "kept", "", box=None)
    for each in found:
        tolerates = _describe(each.tolerates)
        reasons = "keep_last" if each.reasons is None else ", ".join(each.reasons) or "until the next commit"
        when = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(each.committed_at)) if each.committed_at else "-"
        numbers = str(each.step), when, decimal(each.bytes), str(each.world_size)
        table.add_row(each.run, *numbers, tolerates, reasons, "rescued" * each.rescued)
    if run is None:  # scripts rely on the keys of this listing
        found = [msgspec.structs.replace(each, committed_at=0) for each in found]
    total = f"{decimal(sum(each.bytes for each in found))} in all, without parity."
    say(json, found, *((table, total) if found else ("No checkpoints.",)))


def _describe(tolerates: int | None) -> str:
    if tolerates is None:
        return "not yet counted"
    return str(tolerates) if tolerates >= 0 else "unreadable now"
