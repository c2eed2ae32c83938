"""When an etcd member may start. No I/O.

If a member voted with less than it once acknowledged, it could elect a leader that lacks committed writes. A directory
that was rolled back can look like any other, so a member relies on its own only as a last resort:

- While the others have a majority, they hold every committed write, and we join as a new member.
- Otherwise we wait to hear from every member. With one bad disk at most, each committed write is still
  on some good one. The freshest logs start, one by one, until they are just a majority: then no leader is
  elected without the vote of the freshest of all. The rest find a majority, and join as new members.
- If a member stays silent, those whose directories are intact (origin.py) start without it, provided that they are
  a majority. They have forgotten nothing, so Raft's own argument holds, however far behind one of them is.

A snapshot of a whole disk passes for intact. If the others in such a majority have missed writes too, the catalog goes
back in time. The storage nodes then show that, and the store serves nothing until `shardline recover`.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from enum import Enum

from shardline.local.etcd.wal import EMPTY, Position


@dataclass(frozen=True)
class RunningMember:
    """A member whose etcd is up, with or without a quorum."""

    has_served: bool
    """Whether its cluster ever got far enough to take a client's write."""
    leads: bool
    is_intact: bool = False


@dataclass(frozen=True)
class WaitingMember:
    """A member that has yet to start its etcd."""

    position: Position
    is_intact: bool = False


Sighting = RunningMember | WaitingMember | None
"""None stands for a member that is silent."""

GRACE_SECONDS = 5.0
"""How long a member must have been silent before others start without it. Each is silent briefly as its etcd starts."""


class StartDecision(Enum):
    FOUND = "no member has any data: founding the cluster"
    RESUME = "our log is the first in line of those waiting: starting on it"
    REJOIN = "the others are a majority: joining them as a new member"
    AWAIT_GRACE = "waiting: we can do without the silent members, but give them a few seconds"
    AWAIT_SILENT = "waiting: intact members are no majority, and a silent one may hold writes that we lack. Start it"
    AWAIT_FRESHER = "waiting: a member with an intact or a fresher log goes first"
    AWAIT_ABDICATION = "waiting: a leader without a majority has yet to step down"
    AWAIT_DATA = "waiting: the members that have any data are too few for a majority"


def decide(name: str, me: WaitingMember, others: Mapping[str, Sighting], silent_seconds: float = 0.0) -> StartDecision:
    """`silent_seconds` is the time for which all of the silent members have been so."""
    running = [seen for seen in others.values() if isinstance(seen, RunningMember)]
    waiting = {other: seen for other, seen in others.items() if isinstance(seen, WaitingMember)} | {name: me}
    majority = (len(others) + 1) // 2 + 1

    # Count every running member, even a doubtful one. Counting too many only costs a wait. Counting too few would start
    # more than a bare majority, and the stale members could then outvote the freshest.
    if len(running) >= majority:
        return StartDecision.REJOIN
    if None in others.values():
        waiting = {member: seen for member, seen in waiting.items() if seen.is_intact}
        if not me.is_intact or len(waiting) + sum(seen.is_intact for seen in running) < majority:
            return StartDecision.AWAIT_SILENT
        if silent_seconds < GRACE_SECONDS:
            return StartDecision.AWAIT_GRACE
    if all(seen.position == EMPTY for seen in waiting.values()):
        return StartDecision.AWAIT_DATA if any(seen.has_served for seen in running) else StartDecision.FOUND
    # Beside a running member, intact logs go first. If a doubtful one began to start and then fell silent, an
    # intact one would start as well, and those two could outvote the running member.
    line = {member: (bool(running) and seen.is_intact, seen.position, member) for member, seen in waiting.items()}
    if line[name] != max(line.values()):
        return StartDecision.AWAIT_FRESHER
    # A leader remembers what we acknowledged, and our etcd would panic if told of entries that it has lost.
    if any(seen.leads for seen in running):
        return StartDecision.AWAIT_ABDICATION
    return StartDecision.RESUME
