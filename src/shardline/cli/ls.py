"""`shardline ls`"""

from rich.filesize import decimal
from rich.table import Table

from shardline.admin.client import Admin
from shardline.cli.options import Json, Store, Timeout
from shardline.cli.output import say


def ls(store: Store, json: Json = False, timeout: Timeout = 10) -> None:
    """List the committed checkpoints, each run's latest last, how many more domains each can lose, and why it stays."""
    found = Admin(store, timeout=timeout).checkpoints()
    table = Table("run", "step", "size", "workers", "tolerates", "kept", "", box=None)
    for each in found:
        tolerates = _describe(each.tolerates)
        reasons = "keep_last" if each.reasons is None else ", ".join(each.reasons) or "until the next commit"
        numbers = str(each.step), decimal(each.bytes), str(each.world_size)
        table.add_row(each.run, *numbers, tolerates, reasons, "rescued" * each.rescued)
    say(json, found, table if found else "No checkpoints.")


def _describe(tolerates: int | None) -> str:
    if tolerates is None:
        return "not yet counted"
    return str(tolerates) if tolerates >= 0 else "unreadable now"
