"""When an etcd member may start. No I/O.

A directory that was rolled back looks like any other, so no member trusts its own. If it voted with less than
it once acknowledged, it could elect a leader that lacks committed writes. So:

- While the others have a majority, they hold every committed write, and we join as a new member.
- Otherwise we wait until every member is heard from. With one bad disk at most, each committed write is still
  on some good one. The freshest logs start, one by one, until they are just a majority: then no leader is
  elected without the vote of the freshest of all. The rest find a majority, and join as new members.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from enum import Enum

from shardline.local.etcd_wal import EMPTY, Position


@dataclass(frozen=True)
class Running:
    """A member whose etcd is up, with or without a quorum."""

    has_served: bool
    """Whether its cluster ever got far enough to take a client's write."""
    leads: bool


Sighting = Running | Position | None
"""A member is running, or waits to start with its log at a position, or is silent."""


class Verdict(Enum):
    FOUND = "no member has any data: founding the cluster"
    RESUME = "ours is the freshest log of those waiting: starting on it"
    REJOIN = "the others are a majority: joining them as a new member"
    AWAIT_SILENT = "waiting: the others are no majority, and a silent one may hold writes that we lack"
    AWAIT_FRESHER = "waiting: a member with a fresher log goes first"
    AWAIT_ABDICATION = "waiting: a leader without a majority has yet to step down"
    AWAIT_DATA = "waiting: the members that have any data are too few for a majority"


def decide(name: str, position: Position, others: Mapping[str, Sighting]) -> Verdict:
    running = [seen for seen in others.values() if isinstance(seen, Running)]
    waiting = {other: seen for other, seen in others.items() if isinstance(seen, Position)} | {name: position}

    # Whatever runs is counted. Counting too many costs a wait; counting too few would start one member more
    # than a bare majority, and the stale ones could then outvote the freshest.
    if 2 * len(running) > len(others) + 1:
        return Verdict.REJOIN
    if None in others.values():
        return Verdict.AWAIT_SILENT
    if max(waiting.values()) == EMPTY:
        return Verdict.AWAIT_DATA if any(seen.has_served for seen in running) else Verdict.FOUND
    if name != max(waiting, key=lambda member: (waiting[member], member)):
        return Verdict.AWAIT_FRESHER
    # That leader remembers what we acknowledged, and etcd panics on being told of entries that it lacks.
    if any(seen.leads for seen in running):
        return Verdict.AWAIT_ABDICATION
    return Verdict.RESUME
