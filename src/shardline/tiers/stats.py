"""Counts how each node served the requests of one save or restore."""

import contextlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

import numpy as np

from shardline.errors import ShardlineError
from shardline.format.records import SaveId
from shardline.format.timeline import NODES_MAX, STATS
from shardline.rpc.config import split_named
from shardline.runtime import clock

STORAGE = ""
"""Stands for the node in a tier that has none. It gets no lane in a timeline."""


@dataclass
class _Counts:
    """In the order of `STATS`."""

    first: float = field(default_factory=clock.now)
    last: float = field(default_factory=clock.now)
    bytes: int = 0
    requests: int = 0
    seconds: float = 0
    failed: int = 0
    outrun: int = 0


class NodeStats:
    def __init__(self) -> None:
        self._nodes: defaultdict[str, _Counts] = defaultdict(_Counts)

    @contextlib.contextmanager
    def request(self, node: str, size: int) -> Iterator[None]:
        """Time a request, even if it is cancelled. Otherwise a node that never answers would look fast."""
        counts, started = self._nodes[split_named(node)[1]], clock.now()
        try:
            yield
            counts.bytes += size
        except ShardlineError:
            counts.failed += 1
            raise
        finally:
            counts.last = clock.now()
            counts.requests += 1
            counts.seconds += counts.last - started

    def add(self, node: str, size: int) -> None:
        self._nodes[node].bytes += size

    @property
    def total_bytes(self) -> int:
        return sum(each.bytes for each in self._nodes.values())

    def outrun(self, nodes: Iterable[str]) -> None:
        for node in nodes:
            self._nodes[split_named(node)[1]].outrun += 1

    def pack(self) -> tuple[str, bytes]:
        """As `HostTrace.nodes` and `HostTrace.node_stats`."""
        nodes = sorted(node for node in self._nodes if node and "\n" not in node)[:NODES_MAX]
        return "\n".join(nodes), np.array([tuple(vars(self._nodes[node]).values()) for node in nodes], STATS).tobytes()


class CountingReader:
    """What every tier's `Reader` has in common."""

    def __init__(self) -> None:
        self._node_stats: dict[SaveId, NodeStats] = {}

    @contextlib.contextmanager
    def counting(self, save: SaveId, stats: NodeStats) -> Iterator[None]:
        """Count this save's reads in `stats`, those for peers too. If two callers overlap, the later gets them."""
        self._node_stats[save] = stats
        try:
            yield
        finally:
            if self._node_stats.get(save) is stats:
                del self._node_stats[save]

    def is_restoring(self, save: SaveId) -> bool:
        """Whether this host's own restore of the save is still running."""
        return save in self._node_stats

    def stats_of(self, save: SaveId) -> NodeStats:
        return self._node_stats.get(save) or NodeStats()
