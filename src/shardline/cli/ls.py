"""`shardline ls`"""

from rich.filesize import decimal
from rich.table import Table

from shardline.cli.options import Json, Store, Timeout
from shardline.cli.output import say
from shardline.wire.config import token_from_environment
from shardline.wire.operator import checkpoints


def ls(store: Store, json: Json = False, timeout: Timeout = 10) -> None:
    """List the committed checkpoints, each run's latest last, and how many more failure domains each can lose."""
    found = checkpoints(store, token_from_environment(), timeout)
    table = Table("run", "step", "size", "workers", "tolerates", "", box=None)
    for each in found:
        tolerates = _describe(each.tolerates)
        table.add_row(
            each.run, str(each.step), decimal(each.bytes), str(each.world_size), tolerates, "kept" * each.kept
        )
    say(json, found, table if found else "No checkpoints.")


def _describe(tolerates: int | None) -> str:
    if tolerates is None:
        return "not yet counted"
    return str(tolerates) if tolerates >= 0 else "unreadable now"
