"""Picks figures out of what a benchmark has printed. A figure that is not there gives no value."""

import json
import re
from collections.abc import Callable
from itertools import pairwise

Figure = Callable[[str], list[float]]
"""Takes the output of one run."""


def after(pattern: str) -> Figure:
    """The number that follows the pattern, in each line that begins with it."""
    return lambda output: [float(each) for each in re.findall(rf"^{pattern}(\d[\d.e+]*)", output, re.MULTILINE)]


def field(name: str, /, **where: object) -> Figure:
    """A number or a list of them, in each line of JSON that has the other fields."""

    def figure(output: str) -> list[float]:
        lines = map(json.loads, re.findall(r'^{".*}$', output, re.MULTILINE))
        values = [line[name] for line in lines if name in line and where.items() <= line.items()]
        return [each for value in values for each in (value if isinstance(value, list) else [value])]

    return figure


def cell(row: str, column: str) -> Figure:
    """The first number in that column of a Markdown table, in each row whose label begins with the pattern."""

    def figure(output: str) -> list[float]:
        values = []
        for table in re.findall(r"(?:^\|.*\n?)+", output, re.MULTILINE):
            header, *rows = ([each.strip() for each in line.split("|")[1:]] for line in table.splitlines())
            texts = [dict(zip(header, each, strict=False)).get(column) for each in rows if re.match(row, each[0])]
            values += [float(text.split()[0].replace(",", "")) for text in texts if text]
        return values

    return figure


def ratio(above: Figure, below: Figure) -> Figure:
    return lambda output: [one / other for one, other in zip(above(output), below(output), strict=False) if other]


def growth(figure: Figure) -> Figure:
    return lambda output: [later / earlier for earlier, later in pairwise(figure(output)) if earlier]
