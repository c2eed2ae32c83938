"""Stands in for a signal that lands at a chosen line. Like a handler, a trace function runs on the thread it stops."""

import itertools
import sys
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any, TypeVar

T = TypeVar("T")
H = TypeVar("H")


def interrupted(
    call: Callable[[], T], handler: Callable[[], H], is_due: Callable[[FrameType], bool]
) -> tuple[T, list[H]]:
    """Run the handler once, before the first line that is due. Return both results, or none for the handler."""
    results: list[H] = []

    def trace(frame: FrameType, event: str, _: object) -> Any:
        if event == "line" and not results and is_due(frame):
            results.append(handler())
        return trace

    before = sys.gettrace()
    sys.settrace(trace)
    try:
        return call(), results
    finally:
        sys.settrace(before)


def at_line(number: int, files: tuple[str, ...]) -> Callable[[FrameType], bool]:
    """Counts the lines that are run in these files, from 0."""
    lines = itertools.count()
    return lambda frame: frame.f_code.co_filename.endswith(files) and next(lines) == number


def at_every_line(call: Callable[[], T], handler: Callable[[], H], files: tuple[str, ...]) -> Iterator[tuple[T, H]]:
    """Make the call again and again, interrupted one line later each time, and yield both results."""
    for number in itertools.count():
        result, handled = interrupted(call, handler, at_line(number, files))
        if not handled:
            assert number > 3, "the call hardly runs in these files"
            return
        yield result, handled[0]
