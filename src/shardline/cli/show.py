"""`shardline show`"""

from typing import Annotated, Any

import typer
from msgspec import UNSET
from rich.filesize import decimal
from rich.table import Table

from shardline.admin.client import Admin
from shardline.admin.description import Shown
from shardline.admin.report.contents import ContentsEntry
from shardline.admin.report.stragglers import name_host, ready_at, transfer_seconds
from shardline.cli.options import Json, Match, Run, Store, Timeout, matches, parse_step_or_sound
from shardline.cli.output import aligned, say
from shardline.errors import NotFoundError
from shardline.format.figures import Figures
from shardline.format.timeline import name_seconds
from shardline.state.names import is_outline


def show(
    run: Run,
    store: Store,
    step: Annotated[
        Any,
        typer.Option(parser=parse_step_or_sound, metavar="STEP", help="A number, or sound. By default, the latest."),
    ] = None,
    match: Match = None,
    json: Json = False,
    timeout: Timeout = 10,
) -> None:
    """Describe a checkpoint: its size, how its save went, each tensor's chunks, NaNs and norm, and its small values."""
    shown = Admin(store, timeout=timeout).describe(
        run, step, lambda name: matches(name, match) and not is_outline(name)
    )
    if match and not shown.tensors:
        raise NotFoundError(f"Nothing in step {shown.step} matches. Omit --match to see all the names.")
    say(json, shown, _summary(shown), "")
    if not json:
        typer.echo("\n".join(_tensor_lines(shown.tensors)))


def _summary(shown: Shown) -> Table:
    table = Table.grid(padding=(0, 2))
    table.add_row("checkpoint", f"step {shown.step} of run {shown.run}")
    if shown.nans:
        table.add_row("not sound", str(shown.nans))
    if shown.parent:
        table.add_row("parent", f"step {shown.parent.step} of run {shown.parent.run}")
    table.add_row("size", decimal(shown.bytes))
    table.add_row("writers", f"{shown.world_size}" + (f" on {shown.timings.hosts} hosts" if shown.timings else ""))
    table.add_row("segments", ", ".join(f"{count} coded {code}" for code, count in shown.segments.items()) or "none")
    if timings := shown.timings:
        table.add_row("stall", f"{name_seconds(timings.stall_seconds)} for the longest local copy")
        table.add_row("commit", f"began {name_seconds(timings.commit_seconds)} after the first call")
        for number, host in enumerate(timings.slowest_hosts):
            upload = f"uploaded {decimal(host.bytes)} in {name_seconds(transfer_seconds(host))}"
            line = f"{name_host(host)}: ready after {name_seconds(ready_at(host))}, {upload}"
            table.add_row("" if number else "slowest", line)
        table.add_row("verdict", timings.headline)
    return table


def _tensor_lines(entries: list[ContentsEntry]) -> list[str]:
    rows: list[tuple[str, ...]] = [("tensor", "dtype", "shape", "size", "chunks")]
    rows += [(each.name, each.dtype, str(each.shape), decimal(each.bytes), each.describe_cut()) for each in entries]
    if any(each.figures for each in entries):
        cells = [("NaNs", "infinities", "largest", "norm"), *(_cells_of(each.figures) for each in entries)]
        rows = [(*row, *more) for row, more in zip(rows, cells, strict=True)]
    if any(each.value is not UNSET for each in entries):
        values = ["value", *("" if each.value is UNSET else str(each.value) for each in entries)]
        rows = [(*row, value) for row, value in zip(rows, values, strict=True)]
    return aligned(rows)


def _cells_of(figures: Figures | None) -> tuple[str, ...]:
    if figures is None:
        return ("",) * 4
    return str(figures.nans), str(figures.infinities), f"{figures.largest:.6g}", f"{figures.norm:.6g}"
