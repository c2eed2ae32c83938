"""`shardline show`"""

from functools import partial

import msgspec
import typer
from rich.filesize import decimal
from rich.table import Table

from shardline.cli.options import Json, Match, Run, Step, Store, Timeout, matches
from shardline.cli.output import say
from shardline.errors import NotFoundError
from shardline.format.records import Checkpoint, SaveId
from shardline.format.timeline import HostLane, Timeline, name_seconds, unpack_timeline
from shardline.report.contents import Entry, list_entries
from shardline.report.stragglers import headline, name_host, ready_at, slowest_hosts, transfer_seconds
from shardline.wire.client import Leader
from shardline.wire.config import token_from_environment
from shardline.wire.coordinator_api import Describe, Described
from shardline.wire.manifests import look_at
from shardline.wire.operator import converse

_SLOWEST = 3


class Timings(msgspec.Struct):
    stall_seconds: float
    """The longest local copy. A worker that saved with `overlap` did not wait for it."""
    commit_seconds: float
    """From the first call to `save` until the commit began."""
    hosts: int
    slowest_hosts: list[HostLane]
    headline: str


class Shown(msgspec.Struct):
    run: str
    step: int
    bytes: int
    world_size: int
    segments: dict[str, int]
    """How many there are of each code, such as "4+2"."""
    timings: Timings | None
    tensors: list[Entry]


def show(
    run: Run,
    store: Store,
    step: Step = None,
    match: Match = None,
    json: Json = False,
    timeout: Timeout = 10,
) -> None:
    """Describe a checkpoint: its size, how its save went, and how each tensor is cut into chunks."""

    async def look(leader: Leader, checkpoint: Checkpoint, save: SaveId) -> Shown:
        described = await leader.call(Describe(save), Described)
        entries = await list_entries(leader, save, lambda name: matches(name, match))
        timings = _timings(unpack_timeline(described.timeline)) if described.timeline else None
        return Shown(run, checkpoint.step, checkpoint.size, checkpoint.world_size, described.codes, timings, entries)

    token = token_from_environment()
    shown = converse(store, token, lambda leader: look_at(leader, run, step, partial(look, leader)), timeout)
    if match and not shown.tensors:
        raise NotFoundError(f"Nothing in step {shown.step} matches. Omit --match to see all the names.")
    say(json, shown, _summary(shown), "")
    if not json:
        typer.echo("\n".join(_tensor_lines(shown.tensors)))


def _timings(timeline: Timeline) -> Timings:
    slowest = slowest_hosts(timeline, _SLOWEST)
    return Timings(timeline.longest_copy_seconds, timeline.seconds, len(timeline.hosts), slowest, headline(timeline))


def _summary(shown: Shown) -> Table:
    table = Table.grid(padding=(0, 2))
    table.add_row("checkpoint", f"step {shown.step} of run {shown.run}")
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


def _tensor_lines(entries: list[Entry]) -> list[str]:
    """Not a table of Rich's, which would shorten the names, and is slow over 100,000 of them."""
    rows = [("tensor", "dtype", "shape", "size", "chunks")]
    rows += [(each.name, each.dtype, str(each.shape), decimal(each.bytes), each.describe_cut()) for each in entries]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return ["  ".join(map(str.ljust, row, widths)).rstrip() for row in rows]
