"""Line coverage of the servers under the simulator. A bug in a line that no seed runs is one that it cannot find.

Only the lines of functions count, since the others run on import.
"""

import inspect
import sys
import threading
from collections.abc import Iterator
from itertools import groupby
from pathlib import Path
from types import CodeType, FrameType
from typing import Any

import shardline
from simulation.scenario import simulate

PACKAGES = "agent", "node", "storage", "coordinator"
_SOURCE = Path(shardline.__file__).parent
_FOLDERS = tuple(f"{_SOURCE / package}/" for package in PACKAGES)

Lines = set[tuple[str, int]]

_unseen: dict[int, tuple[CodeType, set[int]]] = {}
"""The lines of each piece of code that this process has yet to run."""


def lines_run(seed: int) -> Lines:
    """Run a seed, and return the lines that this process has not run before."""
    found: Lines = set()

    def trace(frame: FrameType, _: str, __: object) -> Any:
        """This runs at every call, so it goes by the code's id: hashing code is slow."""
        if (known := _unseen.get(id(code := frame.f_code))) is None:
            known = _unseen[id(code)] = code, _lines_of(code) if code.co_filename.startswith(_FOLDERS) else set()
        return trace_line if known[1] else None

    def trace_line(frame: FrameType, event: str, _: object) -> Any:
        code, unseen = _unseen[id(frame.f_code)]
        if frame.f_lineno in unseen and event == "line":
            unseen.remove(frame.f_lineno)
            found.add((code.co_filename, frame.f_lineno))
        return trace_line

    threading.settrace(trace)
    sys.settrace(trace)
    try:
        simulate(seed)
    finally:
        sys.settrace(None)
        threading.settrace(None)
    return found


def describe_coverage(reached: Lines) -> str:
    details, totals = [], []
    for package in PACKAGES:
        run = total = 0
        for path in sorted((_SOURCE / package).rglob("*.py")):
            functions = list(_functions(compile(path.read_text(), str(path), "exec")))
            lines = set[int]().union(*map(_lines_of, functions))
            missed = {line for line in lines if (str(path), line) not in reached}
            run, total = run + len(lines) - len(missed), total + len(lines)
            never = [each for each in functions if _lines_of(each) and _lines_of(each) <= missed]
            if names := [each.co_qualname for each in never if not each.co_name.startswith("<")]:
                details.append(f"{path.relative_to(_SOURCE)}: never called: {', '.join(names)}")
            if missed := missed.difference(*(_lines_of(each) for each in never if each.co_qualname in names)):
                details.append(f"{path.relative_to(_SOURCE)}: never run: lines {_as_ranges(missed)}")
        totals.append(f"{package}/: {run} of {total} lines, {run / total:.1%}")
    return "\n".join(details + totals)


def _lines_of(code: CodeType) -> set[int]:
    return {line for _, _, line in code.co_lines() if line and line != code.co_firstlineno}


def _functions(code: CodeType) -> Iterator[CodeType]:
    """Comprehensions at the top of a module or a class run on import, like the lines around them."""
    for inner in (each for each in code.co_consts if isinstance(each, CodeType)):
        is_on_import = inner.co_name.startswith("<") and "<locals>" not in inner.co_qualname
        if inner.co_flags & inspect.CO_OPTIMIZED and not is_on_import:
            yield inner
        yield from _functions(inner)


def _as_ranges(lines: set[int]) -> str:
    runs = ([line for _, line in run] for _, run in groupby(enumerate(sorted(lines)), lambda each: each[1] - each[0]))
    return ", ".join(f"{run[0]}-{run[-1]}" if run[1:] else str(run[0]) for run in runs)
