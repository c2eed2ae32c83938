"""Says who held up a save or a restore, if anyone did."""

from collections.abc import Callable, Iterator
from statistics import median_low
from typing import Literal

import msgspec
from rich.filesize import decimal

from shardline.format.timeline import HostLane, Timeline, name_seconds
from shardline.plan.ranks import name_ranks
from shardline.storage.blame import blame_nodes

_NOTABLE_SECONDS = 0.25
_NOTABLE_FRACTION = 0.2
_TIMES_SPREAD = 4
_NAMED_MAX = 3


class Straggler(msgspec.Struct):
    role: Literal["host", "node"]
    name: str
    seconds: float
    """How far it was behind the typical host or node."""
    sentence: str


def find_stragglers(timeline: Timeline) -> list[Straggler]:
    """The likeliest cause first. A bad node slows the hosts that use it, so a node comes before a host that is slow."""
    unfinished, slow = (
        sorted(hosts, key=lambda each: -each.seconds) for hosts in (_unfinished_hosts(timeline), _slow_hosts(timeline))
    )
    bad = [Straggler("node", node.name, seconds, sentence) for node, seconds, sentence in blame_nodes(timeline)]
    return [each for group in (unfinished, bad, list(_avoided_nodes(timeline)), slow) for each in group[:_NAMED_MAX]]


def headline(timeline: Timeline) -> str:
    return next((each.sentence for each in find_stragglers(timeline)), "No host or node stands out.")


def slowest_hosts(timeline: Timeline, count: int) -> list[HostLane]:
    """Rank the hosts by their time to get ready and to transfer, leaving out the time spent waiting for others."""

    def slowness(host: HostLane) -> tuple[bool, float]:
        return not host.is_finished, ready_at(host) + transfer_seconds(host) if host.spans else timeline.seconds

    return sorted(timeline.hosts, key=slowness, reverse=True)[:count]


def ready_at(host: HostLane) -> float:
    """When all of the host's workers had called, and in a save had also finished their copies."""
    return next((span.start for span in host.spans if span.doing in ("waiting", "planning")), host.spans[-1].end)


def transfer_seconds(host: HostLane) -> float:
    return sum(span.end - span.start for span in host.spans if span.doing in ("uploading", "fetching"))


def name_host(host: HostLane) -> str:
    return f"{host.name or 'An unknown host'} ({name_ranks(host.ranks)})"


def _unfinished_hosts(timeline: Timeline) -> Iterator[Straggler]:
    """A host that was only waiting is not to blame, nor is any one of them if none could finish a transfer."""
    could_finish = any(host.is_finished for host in timeline.hosts)
    for host in timeline.hosts:
        if not host.spans:
            yield Straggler("host", host.name, timeline.seconds, f"{name_host(host)} was not heard from.")
        elif not host.is_finished and (last := host.spans[-1]) and (could_finish or last.doing == "gathering"):
            seconds = last.end - last.start
            what = "lacked a worker" if last.doing == "gathering" else "had not finished"
            yield Straggler("host", host.name, seconds, f"{name_host(host)} {what} after {name_seconds(seconds)}.")


def _slow_hosts(timeline: Timeline) -> Iterator[Straggler]:
    hosts = [host for host in timeline.hosts if host.is_finished]
    notable = max(_NOTABLE_SECONDS, _NOTABLE_FRACTION * timeline.seconds)

    def behind(measure: Callable[[HostLane], float]) -> list[tuple[HostLane, float]]:
        # Among hundreds of hosts, one is always last. So its delay must also be large beside the quick hosts' spread.
        values = sorted(map(measure, hosts)) or [0]
        typical = median_low(values)
        margin = max(notable, _TIMES_SPREAD * (typical - values[(len(values) + 2) // 4]))
        return [(host, measure(host) - typical) for host in hosts if measure(host) - typical > margin]

    for host, seconds in behind(ready_at):
        copy = sum(span.end - span.start for span in host.spans if span.doing == "copying")
        why = f": its local copy took {name_seconds(copy)}" if copy > seconds / 2 else ": a worker called late"
        sentence = f"{name_host(host)} was ready {name_seconds(seconds)} after the typical host{why}."
        yield Straggler("host", host.name, seconds, sentence)
    typical_size = decimal(median_low([host.bytes for host in hosts] or [0]))
    for host, seconds in behind(transfer_seconds):
        verb, took = "fetch" if timeline.kind == "restore" else "upload", transfer_seconds(host)
        usual = name_seconds(took - seconds) + (f" for {typical_size}" if decimal(host.bytes) != typical_size else "")
        sentence = f"{name_host(host)} took {name_seconds(took)} to {verb} {decimal(host.bytes)}; typical is {usual}."
        yield Straggler("host", host.name, seconds, sentence)


def _avoided_nodes(timeline: Timeline) -> Iterator[Straggler]:
    for node in timeline.nodes:
        if node.why_avoided and not node.requests:
            yield Straggler(
                "node", node.name, 0, f"Node {node.name} was left out, after an earlier save. {node.why_avoided}"
            )
