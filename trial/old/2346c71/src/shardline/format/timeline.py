"""Where the time of one save or restore went. Nothing that is stored or restored depends on any of this."""

import zlib
from typing import Annotated, Literal

import msgspec
import numpy as np

from shardline.format.parsing import inflate, parse
from shardline.limits import MESSAGE_BYTES_MAX

Kind = Literal["save", "failed save", "restore"]
Phase = Literal["gathering", "copying", "waiting", "planning", "uploading", "fetching"]
"""`gathering` is the wait for a host's last worker, and `waiting` that for the other hosts and the plan."""

NAME_LENGTH_MAX = 255
NODES_MAX = 1024
STATS = np.dtype([(name, "<f8") for name in ("first", "last", "bytes", "requests", "seconds", "failed", "outrun")])


class Span(msgspec.Struct, frozen=True, gc=False):
    doing: Phase
    start: float
    end: float


class HostTrace(msgspec.Struct):
    """A host's timings of its part. Times are on its own clock, and mean something only against `sent_at`."""

    host: Annotated[str, msgspec.Meta(max_length=NAME_LENGTH_MAX)]
    ranks: Annotated[list[int], msgspec.Meta(min_length=1)]
    sent_at: float
    spans: Annotated[list[Span], msgspec.Meta(min_length=1, max_length=8)]
    is_finished: bool
    size: int
    nodes: str
    """The addresses of the nodes that the host used, one on each line."""
    node_stats: Annotated[bytes, msgspec.Meta(max_length=NODES_MAX * STATS.itemsize)]
    """A `STATS` row for each node.

    An object for every pair of host and node would take the leader too long to decode.
    """
    longest_copy_seconds: float = 0

    def __post_init__(self) -> None:
        if len(self.node_stats) != STATS.itemsize * (self.nodes.count("\n") + bool(self.nodes)):
            raise ValueError("there must be one tally for each node")


class HostLane(msgspec.Struct, gc=False):
    name: str
    ranks: list[int]
    spans: list[Span]
    """Empty if nothing was heard of it."""
    bytes: int
    is_finished: bool


class NodeLane(msgspec.Struct):
    """One node's work as the hosts measured it, so the times include its network."""

    name: str
    first: float = 0
    last: float = 0
    bytes: int = 0
    requests: int = 0
    mean_seconds: float = 0
    failed: int = 0
    outrun: int = 0
    """Requests that were given up because other nodes had done the work."""
    hosts_unserved: int = 0
    """Hosts that finished although every request that they made of it was lost."""
    why_avoided: str = ""
    """Why the leader told the hosts to avoid it, if it did."""

    @property
    def lost(self) -> int:
        return self.failed + self.outrun


class Timeline(msgspec.Struct):
    """Times are seconds since the first host began."""

    kind: Kind
    step: int
    seconds: float
    """A save's timeline is part of its manifest, so it ends as the commit begins."""
    longest_copy_seconds: float
    hosts: list[HostLane]
    nodes: list[NodeLane]
    reason: str = ""
    """Why a save failed."""


def name_seconds(seconds: float) -> str:
    return f"{seconds * 1000:.0f} ms" if seconds < 1 else f"{seconds:.1f} s"


def pack_timeline(timeline: Timeline) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(timeline), 1)


def unpack_timeline(data: bytes) -> Timeline:
    return parse(msgspec.msgpack.Decoder(Timeline), inflate(data, MESSAGE_BYTES_MAX))
