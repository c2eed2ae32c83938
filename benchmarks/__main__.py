"""Prints every goal beside its figure, which is read from the benchmarks' own output in benchmarks/results.

    python -m benchmarks                        # all goals
    python -m benchmarks --run owners intake    # measure these again first, and replace their results

Most benchmarks want 32 quiet cores and 100 GB, and each one's `--help` says what else it needs.
"""

import os
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from statistics import median
from typing import Annotated

import typer

from benchmarks.goals import BENCHMARKS, WITHOUT_A_FIGURE, Goal
from benchmarks.lost_time import report as days

ROOT = Path(__file__).parents[1]
_HEADING = re.compile(r"^\$ .*$", re.MULTILINE)
"""Each run in a file begins with its command and its commit."""


def main(
    names: Annotated[list[str] | None, typer.Argument(help=f"By default all of: {', '.join(BENCHMARKS)}.")] = None,
    run: Annotated[bool, typer.Option("--run", help="Measure first. All of them together take hours.")] = False,
    times: Annotated[int, typer.Option(min=1, help="How often to run each.")] = 3,
    results: Annotated[Path, typer.Option(exists=True, file_okay=False)] = ROOT / "benchmarks/results",
) -> None:
    """Print every goal beside its figure. A goal is met only if the worst value meets it."""
    if unknown := set(names or ()) - BENCHMARKS.keys():
        raise typer.BadParameter(f"There is no benchmark {min(unknown)!r}. Choose from {', '.join(BENCHMARKS)}.")
    paths = {name: results / f"{name}.{'jsonl' if name == 'lost_time' else 'txt'}" for name in names or BENCHMARKS}
    for name, path in paths.items() if run else ():
        path.write_text("".join(_measure(BENCHMARKS[name].command) for _ in range(times)))
    print(f"{'':82}{'Goal':>9}{'Median':>9}{'Worst':>9}{'Values':>7}")
    for name, path in paths.items():
        print(f"\n{name}: {BENCHMARKS[name].command}", *_lines(name, path), sep="\n  ")
    if not names:
        print("\nNot measured by this command, each with the benchmark that comes nearest:")
        for goal, command in WITHOUT_A_FIGURE.items():
            print(f"  {goal}: python -m benchmarks.{command}")


def _measure(command: str) -> str:
    """A run that fails is kept too. Several benchmarks also report a missed goal by their exit status."""
    print(f"$ {command}", file=sys.stderr)
    commit = subprocess.run("git rev-parse --short HEAD", shell=True, cwd=ROOT, capture_output=True, text=True).stdout
    environment = os.environ | {"PATH": os.pathsep.join([str(Path(sys.executable).parent), *os.get_exec_path()])}
    done = subprocess.run(command, shell=True, cwd=ROOT, env=environment, stdout=subprocess.PIPE, text=True)
    return f"$ {command}  # {commit.strip() or 'no commit'}, exit status {done.returncode}\n{done.stdout}"


def _lines(name: str, path: Path) -> Iterator[str]:
    text = path.read_text() if path.exists() else ""
    outputs, headings = _HEADING.split(text), _HEADING.findall(text)
    if name == "lost_time" and '"snapshot"' in text:  # a day is worked out from all runs together
        outputs = [days.report(days.Results(path))[0]]
    for heading in dict.fromkeys(headings):
        yield f"({headings.count(heading)} x {heading.removeprefix(f'$ {BENCHMARKS[name].command}  # ')})"
    for goal in BENCHMARKS[name].goals:
        yield _line(goal, [value for output in outputs for value in goal.figure(output)])


def _line(goal: Goal, values: list[float]) -> str:
    limit = f">= {goal.least:g}" if goal.least else f"<= {goal.most:.4g}"
    if not values:
        return f"{goal.title:80}{limit:>9}{'':27}not measured"
    worst = min(values) if goal.least else max(values)
    verdict = "met" if goal.least <= worst <= goal.most else "MISSED"
    return f"{goal.title:80}{limit:>9}{median(values):9.4g}{worst:9.4g}{len(values):7}  {verdict}"


if __name__ == "__main__":
    typer.run(main)
