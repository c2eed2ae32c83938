"""Draws a run's norms as a part of the report. Its size does not grow with the number of tensors."""

import math
from collections.abc import Sequence
from html import escape
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from shardline.admin.report.norms import JUMP, Norms, name_factor

_WIDTH, _LEFT, _PLOT, _AXIS = 1160, 470, 620, 22
_ROWS_MAX, _PITCH, _DOTS_MAX = 48, 14, 40
_LINES, _VALUES_MAX, _JUMPS_MAX, _TICKS_MAX = 6, 4, 12, 10
_LABEL_LENGTH = 70
_COLOURS = "#b3261e", "#2a6fbb", "#d98a00", "#1b8a6b", "#8a4fc7", "#6b5b4b"
_SHADES = {0: "#eef1f5", 1.3: "#fde3c8", JUMP: "#f8a25b", 10: "#e0512f", 100: "#9c1313"}
"""By the least rise that gets each."""
_NAN = "#1c2430"

STYLE = """
table { border-collapse: collapse; margin: 4px 0 } th, td { padding: 1px 20px 1px 0; text-align: left }
th { color: #5b6675; font-weight: 400 } polyline { fill: none; stroke-width: 1.8 } .onset { font-weight: 600 }
.onset text, text.onset { fill: #b3261e } tr.onset { color: #b3261e } .norms { margin-bottom: 32px }
"""


def draw_norms(run: str, norms: Norms) -> str:
    about = f"The norms of {len(norms.names):,} tensors, over {len(norms.steps)} kept steps of run {run}"
    parts = [f'<p class="quiet">{escape(about)}</p><h1>{escape(norms.headline())}</h1>']
    parts += [f"<p>{escape(norms.advice(run))}</p>", _jumps(norms)]
    if len(norms.steps) > 1:
        parts += [_growth(norms), *_values(norms), _map(norms)] if norms.names else _values(norms)
    return f'<div class="norms">{"".join(parts)}</div>'


def _jumps(norms: Norms) -> str:
    """The onset is always among them."""
    columns = list(norms.jumps)
    first = max(min(columns.index(norms.onset) - 2, len(columns) - _JUMPS_MAX), 0) if norms.onset is not None else 0
    rows = [
        f"<tr{' class=onset' * (column == norms.onset)}><td>{jump.step}<td>{jump.jumped:,}<td>{jump.with_new_nans:,}"
        f"<td>{name_factor(jump.factor) if jump.factor else 'NaN'}<td>{escape(jump.tensor)}"
        for column, jump in list(norms.jumps.items())[first : first + _JUMPS_MAX]
    ]
    heading = "<tr><th>step<th>norms that jump<th>tensors with new NaNs<th>highest rise<th>in"
    return f"<table>{heading}{''.join(rows)}</table>" if rows else ""


def _suspicion(norms: Norms) -> NDArray[np.float64]:
    """Higher for the tensors that jump or get NaNs sooner from the onset on, and then for those that rise more."""
    rises, has_nans = norms.rises[:, norms.onset or 0 :], norms.has_nans[:, norms.onset or 0 :]
    is_bad = (rises >= JUMP) | has_nans
    columns = np.where(is_bad.any(axis=1), is_bad.argmax(axis=1), len(norms.steps))
    rise = np.where(is_bad.any(axis=1), rises[np.arange(len(rises)), is_bad.argmax(axis=1)], rises.max(axis=1))
    suspicion: NDArray[np.float64] = np.log1p(np.log1p(rise)) / 10 - columns  # the first term stays below 1
    return suspicion


def _growth(norms: Norms) -> str:
    known = np.where(norms.norms > 0, norms.norms, np.nan)
    if not (rows := np.flatnonzero(~np.isnan(known).all(axis=1))).size:
        return ""
    logs = np.log10(known[rows])
    logs -= logs[np.arange(len(rows)), np.isnan(logs).argmin(axis=1)][:, None]
    chosen = np.argsort(-_suspicion(norms)[rows], kind="stable")[:_LINES].tolist()
    lines = [(norms.names[rows[each]], logs[each], norms.has_nans[rows[each]]) for each in chosen]
    chart = _lines(
        norms, lines, (np.fmin.reduce(logs), np.fmax.reduce(logs)), 220, is_log=True, unit="\N{MULTIPLICATION SIGN}"
    )
    note = "The grey band holds all tensors, and a cross marks NaNs."
    return f'<h2>The norms that rise first, against their first values</h2><p class="quiet">{note}</p>{chart}'


def _values(norms: Norms) -> list[str]:
    """Those that vary, with any loss first."""
    varying = [name for name, each in norms.values.items() if len(np.unique(each)) > 1 and np.isfinite(each).any()]
    charts = []
    for name in sorted(varying, key=lambda name: "loss" not in name)[:_VALUES_MAX]:
        values = np.array(norms.values[name])
        are_finite = np.isfinite(values)
        is_log = bool(0 < 30 * values[are_finite].min() < values[are_finite].max())
        heights = np.where(are_finite, np.log10(values) if is_log else values, np.nan)
        charts.append(_lines(norms, [(name, heights, ~are_finite)], None, 70, is_log))
    return ["<h2>Single values</h2>", *charts] if charts else []


def _lines(
    norms: Norms,
    lines: Sequence[tuple[str, NDArray[np.float64], NDArray[np.bool_]]],
    band: tuple[NDArray[np.float64], NDArray[np.float64]] | None,
    height: int,
    is_log: bool,
    unit: str = "",
) -> str:
    """Each line has a name, its heights, which are NaN where it has none, and where to mark it with a cross."""
    every = np.concatenate(band or [heights for _, heights, _ in lines])
    low, high, top = float(np.nanmin(every)), float(np.nanmax(every)), _AXIS + 6

    def y(value: float) -> float:
        return top + height * ((high / 2 - value / 2) / (high / 2 - low / 2) if high / 2 > low / 2 else 0.5)

    def points(heights: NDArray[np.float64]) -> list[str]:
        return [f"{_x(norms, at):.1f},{y(each):.1f}" for at, each in enumerate(heights) if not math.isnan(each)]

    parts = [_axis(norms, top + height)]
    decades = range(math.ceil(low), math.floor(high) + 1) if is_log else range(0)
    for level in decades[:: -(-len(decades) * 30 // height)] if len(decades) > 1 else {low, high}:
        label = f"{10 ** min(level, 308) if is_log else level:.3g}{unit}"
        parts.append(f'<line x1="{_LEFT}" x2="{_LEFT + _PLOT}" y1="{y(level):.1f}" y2="{y(level):.1f}"/>')
        parts.append(f'<text x="{_LEFT + _PLOT + 6}" y="{y(level) + 4:.1f}">{label}</text>')
    if band:
        parts.append(
            f'<polygon fill="#d5dae1" opacity=".6" points="{" ".join(points(band[0]) + points(band[1])[::-1])}"/>'
        )
    for number, (name, heights, crosses) in reversed(list(enumerate(lines))):
        colour = _COLOURS[number]
        parts.append(
            f'<g><title>{escape(name)}</title><polyline stroke="{colour}" points="{" ".join(points(heights))}"/>'
        )
        parts.append(f'<text y="{top + 4 + 18 * number}" style="fill:{colour}">{_label(name, _LABEL_LENGTH)}</text>')
        for x_and_y in points(heights) if len(heights) <= _DOTS_MAX else ():
            parts.append(f'<circle transform="translate({x_and_y})" r="2.2" fill="{colour}"/>')
        for at in np.flatnonzero(crosses).tolist():
            place = f'x="{_x(norms, at):.1f}" y="{(top if math.isnan(heights[at]) else y(heights[at])) + 5:.1f}"'
            parts.append(f'<text {place} text-anchor="middle" style="fill:{colour};font-size:18px">&times;</text>')
        parts.append("</g>")
    return f'<svg viewBox="0 0 {_WIDTH} {top + height + 10}">{"".join(parts)}</svg>'


def _map(norms: Norms) -> str:
    """A row stands for several neighbours if need be. It shows the worst of them, and names the likeliest cause."""
    drawn = np.flatnonzero(~np.isnan(norms.norms).all(axis=1) | norms.has_nans.any(axis=1))
    edges = np.linspace(0, len(drawn), min(len(drawn), _ROWS_MAX) + 1).astype(int).tolist()
    suspicion, parts, width = _suspicion(norms), [], _PLOT / len(norms.steps)
    for number, rows in enumerate(drawn[first:stop] for first, stop in pairwise(edges)):
        top, suspect = _AXIS + number * _PITCH, rows[suspicion[rows].argmax()]
        is_first = norms.onset is not None and norms.names[suspect] == norms.jumps[norms.onset].tensor
        more = f" +{len(rows) - 1:,}" * (len(rows) > 1)
        label = _label(norms.names[suspect], _LABEL_LENGTH - len(more)) + more
        parts.append(
            f'<text{" class=onset" * is_first} x="{_LEFT - 6}" y="{top + 11}" text-anchor="end">{label}</text>'
        )
        rises, has_nans = norms.rises[rows], norms.has_nans[rows]
        for column, step in enumerate(norms.steps):
            rise, is_nan = rises[:, column].max(), has_nans[:, column].any()
            worst = norms.names[rows[(has_nans if is_nan else rises)[:, column].argmax()]]
            colour = _NAN if is_nan else _SHADES[max(each for each in _SHADES if each <= rise)]
            title = f"Step {step}: {escape(worst)} {'has NaNs' if is_nan else name_factor(rise)}"
            box = f'x="{_LEFT + column * width:.1f}" y="{top}" width="{width - (width > 8):.1f}" height="{_PITCH - 1}"'
            parts.append(
                f'<rect {box} style="fill:{colour}">{f"<title>{title}</title>" * (colour != _SHADES[0])}</rect>'
            )
    keys = [(colour, f"from {name_factor(rise)}") for rise, colour in _SHADES.items() if rise] + [(_NAN, "NaNs")]
    legend = "".join(f'<i style="background:{colour}"></i>{text}' for colour, text in keys)
    chart = f'<svg viewBox="0 0 {_WIDTH} {_AXIS + _PITCH * len(edges)}">{_axis(norms, _AXIS)}{"".join(parts)}</svg>'
    return f'<h2>Every norm, against its highest at earlier steps</h2><p class="quiet">{legend}</p>{chart}'


def _x(norms: Norms, column: int) -> float:
    """Steps are evenly spaced, since retention keeps far more of the recent ones."""
    return _LEFT + _PLOT * (column + 0.5) / len(norms.steps)


def _axis(norms: Norms, bottom: float) -> str:
    every = -(-len(norms.steps) // _TICKS_MAX)
    return "".join(
        f'<g{" class=onset" * (at == norms.onset)}><line x1="{_x(norms, at):.1f}" x2="{_x(norms, at):.1f}" '
        f'y1="{_AXIS - 4}" y2="{bottom}"/><text x="{_x(norms, at):.1f}" y="{_AXIS - 8}" text-anchor="middle">'
        f"{norms.steps[at]}</text></g>"
        for at in range((norms.onset or 0) % every, len(norms.steps), every)
    )


def _label(name: str, length: int) -> str:
    """A name's end says what it is, and its middle which layer."""
    return escape(name if len(name) <= length else f"{name[:6]}…{name[7 - length :]}")
