"""Turns the machines' records into tables of where the time went. journal/where-the-time-goes.md explains them."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from benchmarks.scale.recording import BIN_RATIO, BULK, Phase, Record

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
_RANKS_FIGURES = {"join_seconds": "joined", "stall": "stall over", "stall_seconds": "stall over"}
_PARITY = 1.25

Row = Sequence[object]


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
            moves = [(share / link, f"{_size(share)} through a machine's link")]
        elif "PutFragment" in self.kinds:
            moves = [(share * _PARITY / link, f"{_size(share * _PARITY)} through a machine's link")]
            moves += on_nodes(unique * _PARITY, "disk_write")
        elif self.kinds:
            moves = [(held / link, f"{_size(held)} through a machine's link")]
            return max(moves + on_nodes(unique, "disk_read") * (self.name == "cold restart"))
        else:
            return 0, "no bytes"
        seconds, what = max(moves)
        return stall + seconds, f"{stall:.3f} s to copy {_size(share)} and read the rest of {_size(held)}, and {what}"


def tables(records: list[Record]) -> str:
    names = {each.name for each in records[0].phases}
    views = {label: View(name, records) for name, label in _SHOWN.items() if name in names}

    def table(head: str, rows_of: Callable[[View], Iterable[Row]]) -> str:
        return _table(f"Phase | {head}", [(label, *row) for label, view in views.items() for row in rows_of(view)])

    rates = "Machines | Count | Cores | Copy | Read | Link | Disk write | Disk read"
    shares = "Machines | Computing | Sending | Disk | Waiting | For what | Cores used | Stolen | CPU seconds each"
    return "\n".join(
        [
            "\nGB/s, measured on all machines at once: the median, and the slowest machine's.",
            _table(rates, _rates(records)),
            table("Took (s) | Limit (s) | Over the limit | The limit is", _limits),
            table("Seconds until a host has | Half | 90% | Last", _milestones),
            table("Request | Count | Typical (ms) | Slowest 1% (ms) | Failed or given up | Bytes", _requests),
            table(shares, _shares),
            table("Hosts | Done (s) | Began (s) | Bytes | Failed | Link (GB/s) | Cores used | Stolen", _last_ones),
        ]
    )


def _rates(records: list[Record]) -> Iterator[Row]:
    for role in ("hosts", "node", "leader"):
        own = [each for each in records if role in each.roles]
        names = ("copy", "read", "link", "disk_write", "disk_read")
        columns = ([getattr(each.rates, name) / 1e9 for each in own] for name in names)
        yield role, len(own), own[0].cores, *(f"{np.median(each):.3g}, {min(each):.3g}" for each in columns)


def _limits(view: View) -> Iterator[Row]:
    took, (limit, what) = max(view.finished.values()), view.limit()
    yield took, limit, f"{took / limit:.1f}x" if limit else "", what


def _milestones(view: View) -> Iterator[Row]:
    moments: dict[str, dict[str, float]] = {}
    for _, phase in view.machines:
        for host, figures in phase.ranks:
            for name in figures.keys() & _RANKS_FIGURES.keys():
                own = moments.setdefault(_RANKS_FIGURES[name], {})
                own[host] = max(own.get(host, 0), figures[name])
    for kind in BULK:
        for edge, word in (("first", "begun"), ("last", "ended")):
            moments[f"{word} {kind}"] = view.moments([kind], edge)
    for label, times in (moments | {"finished": view.finished}).items():
        if times:
            yield label, *np.quantile(list(times.values()), [0.5, 0.9, 1]).tolist()


def _requests(view: View) -> Iterator[Row]:
    for kind in sorted({kind for _, phase in view.machines for kind in phase.requests}):
        own = [each for _, phase in view.machines for each in phase.requests.get(kind, {}).values()]
        bins = sum((Counter(each.bins) for each in own), Counter[int]())
        times = 1000 * BIN_RATIO ** np.quantile(list(bins.elements()), [0.5, 0.99])
        size = _size(sum(each.size for each in own)) if kind in BULK else ""
        yield kind, f"{bins.total():,}", *times.tolist(), sum(each.failed for each in own), size


def _shares(view: View) -> Iterator[Row]:
    """Until 90% of the hosts have finished, a tick counts for its busiest resource as far as that was used."""
    until = float(np.quantile(list(view.finished.values()), 0.9))
    for role in ("hosts", "node", "leader"):
        total, waits, machines, link = Counter[str](), Counter[str](), view.of(role), view.rate(role, "link")
        for _, phase in machines:
            start = 0.0
            for tick in phase.ticks:
                seconds, start = max(0, min(tick.end, until) - start), tick.end
                uses = {
                    "computing": max(tick.cpu + tick.stolen, tick.busiest_thread),
                    "sending": max(tick.link_in, tick.link_out) / link,
                    "disk": tick.disk,
                }
                busiest = max(uses, key=uses.__getitem__)
                waiting = seconds * max(0, 1 - uses[busiest])
                total.update({busiest: seconds - waiting, "waiting": waiting, "all": seconds})
                total.update(cpu=seconds * tick.cpu, stolen=seconds * tick.stolen)
                waits.update({what: waiting * part for what, part in (tick.waits or {"requests": 1}).items()})
        whole, cpu = total["all"], Counter[str]()
        for _, phase in machines:
            cpu.update(phase.cpu_seconds)
        yield (
            role,
            *(f"{total[name] / whole:.0%}" for name in ("computing", "sending", "disk", "waiting")),
            ", ".join(f"{what} {part / whole:.0%}" for what, part in waits.most_common(4) if part > whole / 100),
            *(f"{total[name] / whole:.0%}" for name in ("cpu", "stolen")),
            ", ".join(f"{who} {seconds / len(machines):.2f}" for who, seconds in cpu.items()),
        )


def _last_ones(view: View) -> Iterator[Row]:
    """Compares the hosts that ended their own transfers last with the others. Each figure is a mean."""
    done, began, rows = view.moments(view.kinds, "last") or view.finished, view.moments(view.kinds, "first"), []
    for record, phase in view.machines:
        for host in done.keys() & {host for each in (phase.finished, *phase.requests.values()) for host in each}:
            own = [phase.requests[kind][host] for kind in view.kinds if host in phase.requests.get(kind, {})]
            used = np.mean([(tick.cpu, tick.stolen) for tick in phase.ticks], axis=0)
            moved = sum(each.size for each in own), sum(each.failed for each in own)
            rows.append((done[host], began.get(host, 0), *moved, record.rates.link / 1e9, *used))
    rows.sort()
    groups = {"first half": rows[: -(-len(rows) // 2)], "last tenth": rows[len(rows) * 9 // 10 :], "last": rows[-1:]}
    for label, group in groups.items():
        end, start, size, failed, link, cpu, stolen = np.mean(group, axis=0).tolist()
        yield label, end, start, _size(size), failed, link, f"{cpu:.0%}", f"{stolen:.0%}"


def _size(size: float) -> str:
    return f"{size / 1e9:,.1f} GB" if size >= 1e9 else f"{size / 1e6:.0f} MB"


def _table(head: str, rows: Iterable[Row]) -> str:
    def cell(value: object) -> str:
        return (
            f"{value:,.{0 if value >= 100 else 1 if value >= 10 else 2}f}" if isinstance(value, float) else str(value)
        )

    lines = [f"| {head} |", "|---" * (head.count("|") + 1) + "|", *(f"| {' | '.join(map(cell, r))} |" for r in rows)]
    return "\n" + "\n".join(lines)
