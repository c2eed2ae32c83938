"""Turns the machines' records into tables of where the time went. journal/where-the-time-goes.md explains them."""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from benchmarks.scale.recording import BIN_RATIO, BULK, Phase, Record, Tick

_SHOWN = {
    "start": "Join",
    "first commit": "First save",
    "snapshot": "Snapshot",
    "commit": "Later save",
    "restart": "Resume from memory",
    "snapshot after resuming": "Snapshot after it",
    "cold restart": "Resume from nodes",
}
_OWN_WORK = {"snapshot": ["PutMirror"], "commit": ["PutFragment"], "restart": ["GetBlocks", "GetRecords"]}
"""By a word of the phase's name: the requests with whose end a host has done its part."""
_PARITY = 1.25
"""Of ten or more nodes."""
_FULL = 0.85
_USES = ("computing", "sending", "disk", "waiting")
_ROLES = {"hosts": "Hosts", "node": "Nodes", "leader": "Leader"}

Row = Sequence[object]
Cells = Iterator[tuple[str, str]]
"""A phase's column: each row's label, and its text."""


@dataclass
class View:
    """One phase on all machines. Of a phase that was repeated, it is the one of median length."""

    name: str
    records: list[Record]

    @cached_property
    def machines(self) -> list[tuple[Record, Phase]]:
        first = self.records[0].phases
        numbers = sorted((n for n, each in enumerate(first) if each.name == self.name), key=lambda n: first[n].seconds)
        return [(record, record.phases[numbers[len(numbers) // 2]]) for record in self.records]

    def of(self, role: str) -> list[tuple[Record, Phase]]:
        return [(record, phase) for record, phase in self.machines if role in record.roles]

    @cached_property
    def finished(self) -> dict[str, float]:
        return {host: at for _, phase in self.machines for host, at in phase.finished.items()}

    @cached_property
    def kinds(self) -> list[str]:
        return next((kinds for word, kinds in _OWN_WORK.items() if word in self.name.split()), [])

    @cached_property
    def done(self) -> dict[str, float]:
        """When each host had moved its own bytes. Its ranks may then have to wait for all others."""
        return self.moments(self.kinds, "last") or self.finished

    def moments(self, kinds: list[str], edge: str) -> dict[str, float]:
        """When each host began its `first` request of these kinds, or ended its `last`."""
        times: dict[str, list[float]] = {}
        for _, phase in self.machines:
            for kind in kinds:
                for host, requests in phase.requests.get(kind, {}).items():
                    times.setdefault(host, []).append(getattr(requests, edge))
        return {host: (min if edge == "first" else max)(own) for host, own in times.items()}

    def rate(self, role: str, name: str) -> float:
        return float(np.median([getattr(record.rates, name) for record, _ in self.of(role)]))

    def limit(self) -> tuple[float, str]:
        """The least time for the bytes, at the median machine's rates, and what sets it."""
        hosts, nodes = [phase for _, phase in self.of("hosts")], len(self.of("node"))
        unique, link = sum(each.share_bytes for each in hosts), self.rate("hosts", "link")
        share, held = max(each.share_bytes for each in hosts), max(each.held_bytes for each in hosts)
        stall = share / self.rate("hosts", "copy") + (held - share) / self.rate("hosts", "read")

        def on_nodes(size: float, disk: str) -> list[tuple[float, str]]:
            rates = {"the nodes' links": self.rate("node", "link"), "the nodes' disks": self.rate("node", disk)}
            return [(size / nodes / rate, f"{_size(size)} through {what}") for what, rate in rates.items()]

        if "PutMirror" in self.kinds:
            moves = [(share / link, f"{_size(share)} through a link")]
        elif "PutFragment" in self.kinds:
            moves = [(share * _PARITY / link, f"{_size(share * _PARITY)} through a link")]
            moves += on_nodes(unique * _PARITY, "disk_write")
        elif self.kinds:
            moves = [(held / link, f"{_size(held)} through a link")]
            return max(moves + on_nodes(unique, "disk_read") * (self.name == "cold restart"))
        else:
            return 0, "no bytes"
        seconds, what = max(moves)
        return stall + seconds, f"a stall of {_number(stall)}, and {what}"


def tables(records: list[Record]) -> str:
    names = {each.name for each in records[0].phases}
    views = {label: View(name, records) for name, label in _SHOWN.items() if name in names}
    parts = (_limit, _moments, _single_requests, _shares, _last_ones)
    rows = []
    for part in parts:
        columns = [dict(part(view)) for view in views.values()]
        labels = dict.fromkeys(label for column in sorted(columns, key=len, reverse=True) for label in column)
        rows += [(label, *(column.get(label, "") for column in columns)) for label in labels]
    requests = [(label, *row) for label, view in views.items() for row in _all_requests(view)]
    return "\n\n".join(
        [
            _table(" | ".join(["Seconds, unless it says otherwise", *views]), rows),
            _table(
                "GB/s: median, slowest | Machines | Cores | Copy | Read | Link | Disk write | Disk read",
                _rates(records),
            ),
            _table("Phase | Request | Count | Typical (s) | Slowest 1% (s) | Failed or given up | Bytes", requests),
        ]
    )


def _rates(records: list[Record]) -> Iterator[Row]:
    for role, label in _ROLES.items():
        own = [each for each in records if role in each.roles]
        names = ("copy", "read", "link", "disk_write", "disk_read")
        columns = ([getattr(each.rates, name) / 1e9 for each in own] for name in names)
        yield label, len(own), own[0].cores, *(_numbers([np.median(each), min(each)]) for each in columns)


def _limit(view: View) -> Cells:
    took, (limit, what) = max(view.finished.values()), view.limit()
    yield "**Took**", f"**{_number(took)}**"
    if limit:
        yield "Limit", _number(limit)
        yield "Took, over the limit", f"{took / limit:.1f}"
    yield "The limit counts", what


def _moments(view: View) -> Cells:
    moments = {
        "Hosts have joined": _slowest_rank(view, "join_seconds"),
        "Their stall is over": _slowest_rank(view, "stall"),
    }
    moments["They ask for or send the first byte"] = view.moments(view.kinds[:1], "first")
    moments["**They are done**"] = view.done
    for label, times in moments.items():
        yield f"{label}: half, 90%, last", _numbers(np.quantile([*times.values()], [0.5, 0.9, 1])) if times else ""
    if first_bytes := view.moments(view.kinds, "first"):
        yield "The very first request for bytes", _number(min(first_bytes.values()))
    yield "The tail", _number(max(view.done.values()) - np.quantile(list(view.done.values()), 0.9))


def _ranks(view: View, prefix: str) -> list[tuple[str, float]]:
    ranks = (rank for _, phase in view.machines for rank in phase.ranks)
    return [(host, value) for host, figures in ranks for name, value in figures.items() if name.startswith(prefix)]


def _slowest_rank(view: View, prefix: str) -> dict[str, float]:
    return dict(sorted(_ranks(view, prefix)))


def _single_requests(view: View) -> Cells:
    if stalls := [seconds for _, seconds in _ranks(view, "stall")]:
        yield "A rank's stall: typical, slowest 1%", _numbers(np.quantile(stalls, [0.5, 0.99]))
    for kind, _, typical, slowest, *_ in _all_requests(view):
        if kind in BULK:
            yield f"A `{kind}`: typical, slowest 1%", f"{typical} / {slowest}"


def _all_requests(view: View) -> Iterator[Row]:
    for kind in sorted({kind for _, phase in view.machines for kind in phase.requests}):
        own = [each for _, phase in view.machines for each in phase.requests.get(kind, {}).values()]
        bins = sum((Counter(each.bins) for each in own), Counter[int]())
        times = BIN_RATIO ** np.quantile(list(bins.elements()), [0.5, 0.99])
        size = _size(sum(each.size for each in own)) if kind in BULK else ""
        yield kind, f"{bins.total():,}", *map(_number, times), sum(each.failed for each in own), size


def _shares(view: View) -> Cells:
    """Until 90% of the hosts are done, a tick counts for its busiest resource, as far as that was used."""
    until = float(np.quantile(list(view.done.values()), 0.9))
    for role, label in _ROLES.items():
        total, waits, link = Counter[str](), Counter[str](), view.rate(role, "link")
        for _, phase in view.of(role):
            for tick, seconds in _ticks(phase, until):
                uses = {
                    "computing": max(tick.cpu + tick.stolen, tick.busiest_thread),
                    "sending": max(tick.link_in, tick.link_out) / link,
                    "disk": tick.disk,
                }
                busiest = max(uses, key=uses.__getitem__)
                waiting = seconds * max(0, 1 - uses[busiest])
                total.update(
                    {busiest: seconds - waiting, "waiting": waiting, "all": seconds, "cpu": seconds * tick.cpu}
                )
                done = sum(view.done.get(host, until) < tick.end for host in phase.finished) / max(
                    1, len(phase.finished)
                )
                for what, part in tick.waits.items():
                    if what.startswith("the answer to "):  # The leader answers once the others are done too.
                        waits.update(
                            {"the other hosts": waiting * part * done, "the leader": waiting * part * (1 - done)}
                        )
                    else:
                        waits[what] += waiting * part
        percent = {name: 100 * seconds / total["all"] for name, seconds in (total + waits).items()}
        yield f"{label}: % {', '.join(_USES)}", " / ".join(f"{percent.get(name, 0):.0f}" for name in _USES)
        if role == "hosts":
            main = (what for what, _ in waits.most_common(3) if percent.get(what, 0) >= 2)
            yield "... they wait for (%)", ", ".join(f"{what} {percent[what]:.0f}" for what in main)
            yield "... their cores in use (%)", f"{percent.get('cpu', 0):.0f}"
            crowded = [_crowded_seconds(phase) for _, phase in view.of(role)]
            yield "... seconds with all cores full: median machine, worst", _numbers([np.median(crowded), max(crowded)])
            used = ([phase.cpu_seconds.get(who, 0) for _, phase in view.of(role)] for who in ("workers", "agents"))
            yield "... a machine's CPU seconds in all: workers, agents", _numbers(map(np.mean, used))


def _crowded_seconds(phase: Phase) -> float:
    """Over the whole phase. Hosts that share a machine then wait for each other, which real ones would not."""
    return sum(seconds for tick, seconds in _ticks(phase, phase.seconds) if tick.cpu + tick.stolen >= _FULL)


def _ticks(phase: Phase, until: float) -> Iterator[tuple[Tick, float]]:
    """Each tick, with its seconds before `until`."""
    start = 0.0
    for tick in phase.ticks:
        yield tick, max(0, min(tick.end, until) - start)
        start = tick.end


def _last_ones(view: View) -> Cells:
    """Compares the last hosts, and the nodes that were last to have their bytes, with the others."""
    hosts = []
    for record, phase in view.machines:
        for host in view.done.keys() & {host for each in (phase.finished, *phase.requests.values()) for host in each}:
            own = [phase.requests[kind][host] for kind in view.kinds if host in phase.requests.get(kind, {})]
            moved = sum(each.size for each in own) / 1e6, sum(each.failed for each in own)
            hosts.append((view.done[host], *moved, record.rates.link / 1e6, _stolen(phase)))
    names = ("done", "MB moved", "requests given up", "link's MB/s", "% of CPU stolen")
    for name, values in zip(names, _first_and_last(hosts), strict=True):
        yield f"Hosts' first half, last tenth, last: {name}", _numbers(values)
    if "PutFragment" in view.kinds:
        nodes = []
        for _, phase in view.of("node"):
            taken = np.cumsum([tick.link_in * seconds for tick, seconds in _ticks(phase, phase.seconds)])
            nodes.append((phase.ticks[taken.searchsorted(0.98 * taken[-1])].end, taken[-1] / 1e6, _stolen(phase)))
        most = max(size for _, size, _ in nodes)
        nodes = [each for each in nodes if each[1] >= most / 10]  # The save has gone around the others.
        for name, values in zip(("have 98% of their bytes", "MB", names[-1]), _first_and_last(nodes), strict=True):
            yield f"Nodes' first half, last tenth, last: {name}", _numbers(values)


def _stolen(phase: Phase) -> float:
    return 100 * float(np.mean([tick.stolen for tick in phase.ticks]))


def _first_and_last(rows: list[tuple[float, ...]]) -> list[list[float]]:
    """For each column, its means over the first half of the sorted rows, the last tenth and the last row."""
    rows = sorted(rows)
    groups = rows[: -(-len(rows) // 2)], rows[len(rows) * 9 // 10 :], rows[-1:]
    return list(np.transpose([np.mean(group, axis=0) for group in groups]).tolist())


def _size(size: float) -> str:
    return f"{size / 1e9:,.1f} GB" if size >= 1e9 else f"{size / 1e6:.0f} MB"


def _number(value: float) -> str:
    digits = 0 if value >= 100 or value == round(value) else 1 if value >= 1 else 2 if value >= 0.1 else 3
    return f"{value:,.{digits}f}"


def _numbers(values: Iterable[float]) -> str:
    return " / ".join(map(_number, values))


def _table(head: str, rows: Iterable[Row]) -> str:
    lines = (f"| {' | '.join(map(str, row))} |" for row in rows)
    return "\n".join([f"| {head} |", "|---" * (head.count("|") + 1) + "|", *lines])
