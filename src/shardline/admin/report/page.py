"""Draws a timeline, and a run's norms, as one HTML page that needs no script and no network."""

import math
from collections.abc import Sequence
from html import escape
from typing import NamedTuple, get_args

from rich.filesize import decimal

from shardline.admin.report import norm_charts
from shardline.admin.report.norms import Norms
from shardline.admin.report.stragglers import find_stragglers, headline, name_host, slowest_hosts
from shardline.format.timeline import HostLane, NodeLane, Phase, Span, Timeline, name_seconds

_LEFT, _PLOT, _RIGHT = 210, 690, 260
_LANE, _AXIS = 20, 22
_LABELLED_MAX = 32
"""With more lanes than this, all are drawn thin and the slowest once more with their names."""
_THIN_HEIGHT, _SLOWEST = 260, 6
_LABEL_LENGTH = 30
_LEGEND = {"gathering": "waiting for its workers", "copying": "local copy", "waiting": "waiting for the plan"}

_STYLE = """
body { font: 14px/1.45 system-ui, sans-serif; color: #1c2430; background: #fff; max-width: 1160px; margin: 24px auto }
h1 { font-size: 21px; margin: 4px 0 8px } h2 { font-size: 14px; margin: 16px 0 0 } p, ul { margin: 4px 0 }
.quiet { color: #5b6675 } i { display: inline-block; width: 11px; height: 11px; margin: 0 5px -1px 0 }
i ~ i { margin-left: 16px } svg { display: block; font-size: 12px } text { fill: #5b6675 } line { stroke: #e3e7ec }
rect { fill: var(--colour); shape-rendering: crispEdges } i { background: var(--colour) }
.gathering { --colour: #c9b8e8 } .copying { --colour: #e8a33d } .waiting { --colour: #d5dae1 }
.planning { --colour: #8fd0c3 } .uploading, .fetching { --colour: #3f7fc4 } .serving { --colour: #9fb6cf }
.band { --colour: transparent } .blamed .band, g:hover > .band { --colour: #fde4e1 }
.blamed text { fill: #b3261e; font-weight: 600 }
.blamed :is(.serving, .uploading, .fetching) { --colour: #d9675f }
"""


class _Lane(NamedTuple):
    label: str
    bars: list[tuple[str, float, float]]
    remark: str
    is_blamed: bool


def draw_page(run: str, timeline: Timeline | None, norms: Norms | None = None) -> str:
    """The norms come first if they show trouble."""
    parts = [_draw_timeline(run, timeline) if timeline else "", norm_charts.draw_norms(run, norms) if norms else ""]
    return f"""<!doctype html>
<html lang="en"><meta charset="utf-8"><title>Run {escape(run)}</title><style>{_STYLE}{norm_charts.STYLE}</style>
{"".join(parts[::-1] if norms and norms.jumps else parts)}
</html>
"""


def _draw_timeline(run: str, timeline: Timeline) -> str:
    stragglers = find_stragglers(timeline)
    blamed = {(each.role, each.name) for each in stragglers}

    def host_lanes(hosts: Sequence[HostLane]) -> list[_Lane]:
        return [_host_lane(host, ("host", host.name) in blamed) for host in hosts]

    def node_lanes(nodes: Sequence[NodeLane]) -> list[_Lane]:
        return [_node_lane(node, ("node", node.name) in blamed) for node in nodes]

    slowest_nodes = sorted(timeline.nodes, key=lambda node: (("node", node.name) not in blamed, -node.mean_seconds))
    title = f"{timeline.kind.capitalize()} of step {timeline.step} of run {run}"
    size = decimal(sum(host.bytes for host in timeline.hosts))
    remarks = [*filter(None, [timeline.reason]), *(each.sentence for each in stragglers[1:])]
    seen = {span.doing for host in timeline.hosts for span in host.spans}
    legend = "".join(f'<i class="{each}"></i>{_LEGEND.get(each, each)}' for each in get_args(Phase) if each in seen)
    seconds = max(timeline.seconds, 0.001)
    return f"""<p class="quiet">{escape(title)}: {size} in {name_seconds(timeline.seconds)}</p>
<h1>{escape(headline(timeline))}</h1>
<ul>{"".join(f"<li>{escape(remark)}</li>" for remark in remarks)}</ul>
<p class="quiet">{legend}<i class="serving"></i>a node's first request to its last</p>
{_section("hosts", host_lanes(timeline.hosts), host_lanes(slowest_hosts(timeline, _SLOWEST)), seconds)}
{_section("nodes", node_lanes(timeline.nodes), node_lanes(slowest_nodes[:_SLOWEST]), seconds)}
"""


def _host_lane(host: HostLane, is_blamed: bool) -> _Lane:
    def describe(last: Span) -> str:
        took = name_seconds(last.end - last.start)
        return f"{decimal(host.bytes)}, {last.doing} {took}" if host.is_finished else f"unfinished, {last.doing} {took}"

    bars = [(str(span.doing), span.start, span.end) for span in host.spans]
    return _Lane(name_host(host), bars, describe(host.spans[-1]) if host.spans else "no word", is_blamed)


def _node_lane(node: NodeLane, is_blamed: bool) -> _Lane:
    if not node.requests:
        return _Lane(node.name, [], "no requests", is_blamed)
    lost = f", {node.lost} lost" if node.lost else ""
    remark = f"{decimal(node.bytes)}, {node.requests} \N{MULTIPLICATION SIGN} {name_seconds(node.mean_seconds)}{lost}"
    return _Lane(node.name, [("serving", node.first, node.last)], remark, is_blamed)


def _section(what: str, lanes: list[_Lane], slowest: list[_Lane], seconds: float) -> str:
    if not lanes:
        return ""
    if len(lanes) <= _LABELLED_MAX:
        return f"<h2>{what.capitalize()}</h2>{_chart(lanes, _LANE, seconds)}"
    everyone = _chart(lanes, max(_THIN_HEIGHT // len(lanes), 1), seconds)
    return f"<h2>The slowest {what}</h2>{_chart(slowest, _LANE, seconds)}<h2>All {len(lanes)} {what}</h2>{everyone}"


def _chart(lanes: list[_Lane], pitch: int, seconds: float) -> str:
    width, height = _LEFT + _PLOT + _RIGHT, _AXIS + pitch * len(lanes) + _LANE // 2

    def x(at: float) -> float:
        return _LEFT + _PLOT * min(max(at / seconds, 0), 1)

    def draw(number: int, lane: _Lane) -> str:
        top, margin = _AXIS + number * pitch, pitch // 6
        parts = [f"<title>{escape(lane.label)}: {lane.remark}</title>"]
        parts.append(f'<rect class="band" y="{top}" width="{width}" height="{pitch}"/>')
        for doing, start, end in lane.bars:
            box = f'x="{x(start):.1f}" width="{max(x(end) - x(start), 1):.1f}"'
            parts.append(f'<rect class="{doing}" {box} y="{top + margin}" height="{pitch - 2 * margin}"/>')
        if pitch == _LANE:
            label = lane.label if len(lane.label) <= _LABEL_LENGTH else lane.label[: _LABEL_LENGTH - 1] + "…"
            line = top + pitch / 2 + 4
            parts.append(f'<text x="{_LEFT - 8}" y="{line}" text-anchor="end">{escape(label)}</text>')
            parts.append(f'<text x="{_LEFT + _PLOT + 8}" y="{line}">{lane.remark}</text>')
        return f"<g{' class=blamed' * lane.is_blamed}>{''.join(parts)}</g>\n"

    axis = "".join(
        f'<line x1="{x(at):.1f}" x2="{x(at):.1f}" y1="{_AXIS - 4}" y2="{height}"/>'
        f'<text x="{x(at):.1f}" y="{_AXIS - 8}" text-anchor="middle">{at:g} s</text>'
        for at in _ticks(seconds)
    )
    return f'<svg viewBox="0 0 {width} {height}">{axis}\n{"".join(map(draw, range(len(lanes)), lanes))}</svg>'


def _ticks(seconds: float) -> list[float]:
    unit = 10.0 ** math.floor(math.log10(seconds / 10))
    step = next(unit * each for each in (1, 2, 5, 10, 20) if seconds / (unit * each) <= 10)
    return [number * step for number in range(int(seconds / step) + 1)]
