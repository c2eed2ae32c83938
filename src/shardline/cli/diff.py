"""`shardline diff`"""

import contextlib
import gc
import logging
from collections.abc import Iterator
from functools import partial
from typing import Annotated, Any

import msgspec
import typer

from shardline.admin.client import Admin
from shardline.admin.diff.differences import Difference, compare, read_side
from shardline.admin.transfer.exporting import exporting
from shardline.cli.options import Json, Match, Run, Store, Timeout, matches, parse_step_or_sound
from shardline.cli.output import aligned, progress_bar, say
from shardline.errors import NotFoundError

_ROWS_MAX = 40
_Step = Annotated[Any, typer.Argument(parser=parse_step_or_sound, help="A step's number, or sound.")]


def diff(
    run: Run,
    first: _Step,
    second: _Step,
    store: Store,
    other_run: Annotated[str | None, typer.Option(metavar="RUN", help="The run that has the second step.")] = None,
    match: Match = None,
    json: Json = False,
    timeout: Timeout = 30,
) -> None:
    """Compare two checkpoints of any layouts, the largest changes first. Exit with 1 if they differ."""
    gc.set_threshold(1_000_000)  # collections would slow a state of many small tensors down
    admin, runs = Admin(store, timeout=timeout), (run, run if other_run is None else other_run)
    steps = [admin.find(name, step).step for name, step in zip(runs, (first, second), strict=True)]
    with contextlib.ExitStack() as stack:
        bar, sides = stack.enter_context(progress_bar("Comparing")), []
        for name, step in zip(runs, steps, strict=True):
            exporter = stack.enter_context(exporting(store, name, step, timeout))
            read = partial(read_side, run=name, exporter=exporter, is_wanted=partial(matches, globs=match))
            sides.append(admin.converse(read))
        if not (count := len(sides[0].entries.keys() | sides[1].entries.keys())) and match:
            raise NotFoundError("Nothing in either step matches. `shardline show` lists the names.")
        found = compare(sides[0], sides[1], bar.show)
        logging.getLogger("shardline").setLevel(logging.ERROR)  # or each pin's end would warn of "restored" NaNs
    titles = [f"step {step}" + f" of {name}" * (runs[0] != runs[1]) for name, step in zip(runs, steps, strict=True)]
    if json:
        say(json, found)
    else:
        typer.echo("\n".join(_lines(found, count, *titles)))
    if found:
        raise typer.Exit(1)


def _lines(found: list[Difference], count: int, first: str, second: str) -> Iterator[str]:
    if not found:
        yield f"All {count:,} entries are equal in {first} and {second}."
        return
    yield f"Of {count:,} entries, {len(found):,} differ{'s' * (len(found) == 1)} between {first} and {second}."
    changed = [each for each in found if each.changed]
    heading = "tensor", "relative change", "largest change", "changed items", "NaN or infinite"
    yield from _table(heading, [_cells_of(each) for each in changed])
    others = [each for each in found if not each.changed or each.first != each.second]
    yield from _table(("entry", first, second), [(each.name, *_sides_of(each)) for each in others])


def _table(heading: tuple[str, ...], rows: list[tuple[str, ...]]) -> Iterator[str]:
    if rows:
        yield from ("", *aligned([heading, *rows[:_ROWS_MAX]]))
    if len(rows) > _ROWS_MAX:
        yield f"There are {len(rows) - _ROWS_MAX:,} more. --json lists all, and --match picks some."


def _cells_of(each: Difference) -> tuple[str, ...]:
    has_figures = each.changed != each.not_finite
    figures = (
        f"{figure:.3g}" if figure is not None and has_figures else "" for figure in (each.relative, each.largest)
    )
    return each.name, *figures, f"{each.changed:,} of {each.items:,}", f"{each.not_finite:,}" if each.not_finite else ""


def _sides_of(each: Difference) -> tuple[str, str]:
    first, second = ("(absent)" if side is msgspec.UNSET else str(side) for side in (each.first, each.second))
    return first, second + " (it differs in its type, or in what is not shown)" * (first == second)
