"""Merges the hosts' traces of a save or a restore into one timeline on the leader's clock. It does no I/O."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from functools import cache
from typing import NamedTuple

import numpy as np

from shardline.errors import NotFoundError
from shardline.format.records import Launch
from shardline.format.timeline import STATS, HostLane, HostTrace, Kind, NodeLane, Span, Timeline
from shardline.protocol.coordinator_api import OperationId, PutTrace

_HOST_TRACES_MAX = 16384
_RUNS_MAX = 32
_OCCASIONS_MAX = 2
"""Traces kept for each run and kind. A trainer and an evaluator may restore at once, and need one each."""


class _Heard(NamedTuple):
    host_trace: HostTrace
    shift: float
    """From the host's clock to ours."""


class TraceBuilder:
    """Collects the hosts' traces of one save or restore."""

    def __init__(self, kind: Kind, step: int, world_size: int, now: float) -> None:
        self.began = now
        self.ended = -math.inf
        self._kind = kind
        self._step = step
        self._world_size = world_size
        self._heard: dict[tuple[str, int, float], _Heard] = {}
        self._names: Mapping[int, str] = {}
        self._reason, self._failed_at = "", -math.inf

    def add(self, host_trace: HostTrace, now: float) -> None:
        # A host's trace of a save replaces its earlier one. A restore may be several reads, each with its own trace.
        start = host_trace.spans[0].start
        key = host_trace.host, host_trace.ranks[0], start if self._kind == "restore" else 0
        earlier, shift = self._heard.get(key), now - host_trace.sent_at
        if earlier or len(self._heard) < _HOST_TRACES_MAX:
            # A message's delay makes its host look late, so we keep the smallest shift that we have seen.
            newest = earlier.host_trace if earlier and earlier.host_trace.sent_at > host_trace.sent_at else host_trace
            self._heard[key] = _Heard(newest, min(shift, earlier.shift) if earlier else shift)
            self.began = min(self.began, start + shift)
            self.ended = max(self.ended, host_trace.spans[-1].end + shift)

    def fail(self, reason: str, names: Mapping[int, str], now: float) -> None:
        """`names` gives each rank's host, for those that have said nothing."""
        self._kind, self._reason, self._names, self._failed_at = "failed save", reason, names, now

    def timeline(self, nodes: Mapping[str, str]) -> Timeline:
        """`nodes` are addresses by name."""
        # In a save that commits, an unfinished trace comes from an agent that was replaced, and is left out.
        heard = [each for each in self._heard.values() if each.host_trace.is_finished or self._kind != "save"]
        zero = min((each.host_trace.spans[0].start + each.shift for each in heard), default=self.began)
        heard = [_Heard(host_trace, shift - zero) for host_trace, shift in heard]
        failed_at = _rounded(max(self._failed_at - zero, 0))
        hosts = _host_lanes(heard, failed_at)
        seconds = max([failed_at, *(host.spans[-1].end for host in hosts)])
        hosts += self._silent_hosts(hosts) if self._kind != "save" else []
        hosts.sort(key=lambda host: host.ranks[0])
        copy = _rounded(max((each.host_trace.longest_copy_seconds for each in heard), default=0))
        return Timeline(self._kind, self._step, seconds, copy, hosts, _node_lanes(heard, nodes), self._reason)

    def _silent_hosts(self, others: list[HostLane]) -> list[HostLane]:
        ranks = defaultdict(list)
        for rank in sorted(set(range(self._world_size)).difference(*(host.ranks for host in others))):
            ranks[self._names.get(rank, "")].append(rank)
        return [HostLane(name, its, [], 0, is_finished=False) for name, its in ranks.items()]


class RecentTraces:
    """The last restores and failed saves of the runs that had any lately. It is lost with the leader."""

    def __init__(self) -> None:
        self._runs: dict[str, dict[OperationId, TraceBuilder]] = {}

    def find(self, operation: OperationId) -> TraceBuilder | None:
        return self._runs.get(operation.launch.run, {}).get(operation)

    def keep(self, operation: OperationId, trace_builder: TraceBuilder) -> None:
        run = operation.launch.run
        self._runs[run] = self._runs.pop(run, {}) | {operation: trace_builder}
        for old in self._in_order(run, operation.kind)[:-_OCCASIONS_MAX]:
            del self._runs[run][old]
        if len(self._runs) > _RUNS_MAX:
            del self._runs[next(iter(self._runs))]

    def hear(self, put_trace: PutTrace, launch: Launch | None, in_flight: TraceBuilder | None, now: float) -> None:
        """Add a host's trace of a restore or a failed save. The leader may still have that save `in_flight`."""
        operation = put_trace.operation
        if launch and operation.kind == "restore":
            trace_builder = self.find(operation) or TraceBuilder("restore", operation.step, launch.world_size, now)
            trace_builder.add(put_trace.host_trace, now)
            self.keep(operation, trace_builder)
        elif failure := self.find(operation) or in_flight:
            failure.add(put_trace.host_trace, now)

    def last(self, run: str, kind: Kind) -> TraceBuilder:
        if kept := self._in_order(run, kind):
            return self._runs[run][kept[-1]]
        raise NotFoundError(f"The leader knows of no {kind} of run {run!r}. It remembers only its own term.")

    def restore_seconds(self, run: str) -> float | None:
        """How long the last restore took, from the first host's read to the last one's end."""
        last = self.last(run, "restore") if self._in_order(run, "restore") else None
        return _rounded(last.ended - last.began) if last else None

    def _in_order(self, run: str, kind: Kind) -> list[OperationId]:
        kept = self._runs.get(run, {})
        return sorted((each for each in kept if each.kind == kind), key=lambda each: kept[each].began)


def _host_lanes(heard: Sequence[_Heard], failed_at: float) -> list[HostLane]:
    lanes: dict[tuple[str, int], HostLane] = {}
    for host_trace, shift in heard:
        spans = [
            Span(span.doing, _rounded(span.start + shift), _rounded(span.end + shift)) for span in host_trace.spans
        ]
        if not host_trace.is_finished:  # assume that the host stayed in its last phase until the failure
            spans[-1] = Span(spans[-1].doing, spans[-1].start, max(spans[-1].end, failed_at))
        lane = lanes.setdefault(
            (host_trace.host, host_trace.ranks[0]), HostLane(host_trace.host, host_trace.ranks, [], 0, False)
        )
        lane.spans += spans
        lane.bytes += host_trace.size
        lane.is_finished = host_trace.is_finished
    return list(lanes.values())


def _node_lanes(heard: Sequence[_Heard], nodes: Mapping[str, str]) -> list[NodeLane]:
    names = sorted(nodes)
    numbers = {nodes[name]: number for number, name in enumerate(names)}

    @cache  # most hosts have used the same nodes
    def number(addresses: str) -> bytes:
        return np.array([numbers.get(each, -1) for each in addresses.split("\n") if addresses], np.int16).tobytes()

    node = np.frombuffer(b"".join(number(each.host_trace.nodes) for each in heard), np.int16)
    node_stats = np.frombuffer(b"".join(each.host_trace.node_stats for each in heard), STATS)
    counts = [len(each.host_trace.node_stats) // STATS.itemsize for each in heard]
    shifts = np.repeat([each.shift for each in heard], counts)
    has_finished = np.repeat(np.array([each.host_trace.is_finished for each in heard], np.bool_), counts)
    is_unserved = has_finished & (node_stats["bytes"] == 0) & ((node_stats["failed"] > 0) | (node_stats["outrun"] > 0))
    lanes = []
    for name in names:
        rows = np.flatnonzero(node == numbers[nodes[name]])
        its, lane = node_stats.take(rows), NodeLane(name)
        if requests := _count(its["requests"].sum()):
            first, last = _rounded((its["first"] + shifts[rows]).min()), _rounded((its["last"] + shifts[rows]).max())
            size, failed, outrun = (_count(its[column].sum()) for column in ("bytes", "failed", "outrun"))
            mean = _rounded(its["seconds"].sum() / requests)
            lane = NodeLane(name, first, last, size, requests, mean, failed, outrun, int(is_unserved[rows].sum()))
        lanes.append(lane)
    return lanes


def _rounded(seconds: float) -> float:
    return round(seconds * 1e4) / 1e4 if abs(seconds) < 1e9 else 0.0  # a host's absurd figure must not fail a commit


def _count(total: float) -> int:
    return int(total) if 0 <= total < 2**63 else 0
