"""How verbs speak. Results go to standard output, and progress to standard error."""

import contextlib
import sys
import time
from collections.abc import Iterator, Sequence

import msgspec
import typer
from rich.console import Console, RenderableType
from rich.filesize import decimal
from rich.progress import BarColumn, DownloadColumn, Progress, TextColumn, TimeRemainingColumn

_LINE_SECONDS = 5.0
_NAMES_MAX = 20


def say(as_json: bool, result: object, *for_people: RenderableType) -> None:
    if as_json:
        typer.echo(msgspec.json.encode(result))
        return
    console = Console(highlight=False, markup=False, emoji=False, width=None if sys.stdout.isatty() else 200)
    for each in for_people:
        console.print(each)


def aligned(rows: Sequence[Sequence[str]]) -> list[str]:
    """Format a table by hand, since Rich would shorten the names, and is slow for 100,000 of them."""
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return ["  ".join(map(str.ljust, row, widths)).rstrip() for row in rows]


def naming_left_out(names: list[str], heading: str = "Left out") -> str:
    """Return a sentence to add to the result of an import or an export."""
    more = f", and {len(names) - _NAMES_MAX} more that --json lists" if len(names) > _NAMES_MAX else ""
    return f" {heading}: {', '.join(names[:_NAMES_MAX])}{more}." if names else ""


class Bar:
    """Counts bytes. Where there is no terminal to draw on, it writes a line now and then."""

    def __init__(self, progress: Progress, label: str, total: int) -> None:
        self._progress, self._label = progress, label
        self._task = progress.add_task(label, total=total or None)
        self._done, self._total, self._written_at = 0, total, 0.0

    def advance(self, size: int) -> None:
        self.show(self._done + size, self._total)

    def show(self, done: int, total: int) -> None:
        self._done, self._total = done, total
        self._progress.update(self._task, completed=done, total=total)
        if self._progress.disable and (done == total or time.monotonic() - self._written_at > _LINE_SECONDS):
            self._written_at = time.monotonic()
            typer.echo(f"{self._label}: {decimal(done)} of {decimal(total)}", err=True)


@contextlib.contextmanager
def progress_bar(label: str, total: int = 0) -> Iterator[Bar]:
    columns = TextColumn("{task.description}"), BarColumn(), DownloadColumn(), TimeRemainingColumn()
    with Progress(*columns, console=Console(stderr=True), transient=True, disable=not sys.stderr.isatty()) as progress:
        yield Bar(progress, label, total)
