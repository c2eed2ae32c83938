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
from shardline.objects.address import canonical, has_servers


def ls(
    store: Store,
    run: Annotated[str | None, typer.Argument(help="By default, all runs.")] = None,
    json: Json = False,
    timeout: Timeout = 10,
) -> None:
    """List the committed checkpoints, each run's latest last, how many more domains each can lose, and why it stays."""
    found = Admin(store, timeout=timeout).checkpoints(run)
    has_nodes = has_servers(canonical(store))
    table = Table("run", "step", "committed (UTC)", "size", "workers", *["tolerates"] * has_nodes, "kept", "", box=None)
    for each in found:
        tolerates = [_describe(each.tolerates)] * has_nodes
        reasons = "keep_last" if each.reasons is None else ", ".join(each.reasons) or "until the next commit"
        when = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(each.committed_at)) if each.committed_at else "-"
        numbers = str(each.step), when, decimal(each.bytes), str(each.world_size)
        saved_as = [] if each.saved_as is None else [f"saved as {each.saved_as}"]
        marks = ", ".join(["NaN"] * (not each.sound) + ["rescued"] * each.rescued + saved_as)
        table.add_row(each.run, *numbers, *tolerates, reasons, marks)
    if run is None:  # scripts rely on the keys of this listing
        found = [msgspec.structs.replace(each, committed_at=0) for each in found]
    total = f"{decimal(sum(each.bytes for each in found))} in all{', without parity' * has_nodes}."
    parents = [(each.run, each.parent.run, each.parent.step) for each in found if each.parent]
    parents += [(branch, each.run, each.step) for each in found for branch in each.branches]
    notes = [f"{branch} starts from step {step} of {parent}." for branch, parent, step in sorted(set(parents))]
    for latest in (each for each in {each.run: each for each in found}.values() if each.nans):
        way = f"`shardline rewind {latest.run} sound` goes back to its newest sound step."
        has_sound = any(each.sound for each in found if each.run == latest.run)
        notes.append(f"The latest step of {latest.run} has {latest.nans}. {way if has_sound else 'None is sound.'}")
    if found:
        say(json, found, table, *notes, total)
    else:
        say(json, found, "No checkpoints.")


def _describe(tolerates: int | None) -> str:
    if tolerates is None:
        return "not yet counted"
    return str(tolerates) if tolerates >= 0 else "unreadable now"
