"""When an etcd member may start. No I/O.

If a member voted with less than it once acknowledged, it could elect a leader that lacks committed writes. A directory
that was rolled back can look like any other, so a member relies on its own only as a last resort:

- While the others have a majority, they hold every committed write, and we join as a new member.
- Otherwise we wait to hear from every member. With one bad disk at most, each committed write is still
  on some good one. The freshest logs start, one by one, until they are just a majority: then no leader is
  elected without the vote of the freshest of all. The rest find a majority, and join as new members.
- A member whose etcd cannot start on its directory has the one bad disk. It says so, and leaves the line
  until a later try succeeds. So does one whose disk is full, if a majority can start without it.
- A member that has resigned holds no write that counts, so of three members the other two each have every
  committed write. If one of those loses its disk or finds it damaged, it copies the other's files, and only then
  enters the line.

A silent member is waited for, however long that takes. It may be the only one that has a committed write, since a
snapshot of another's whole disk cannot be told from the disk itself.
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
    voters: int = 0
    """How many voters it lists, if it has said. A member that is rejoining is not among them."""


@dataclass(frozen=True)
class WaitingMember:
    """A member that has yet to start its etcd."""

    position: Position
    is_damaged: bool = False
    """Whether etcd has been tried on its directory, and could not start."""
    is_full: bool = False
    """Whether its disk has no room. etcd may then start, and end at its first write."""
    has_resigned: bool = False
    """Whether it has no log since it gave that up in order to rejoin, and not since its disk was lost."""


Sighting = RunningMember | WaitingMember | None
"""None stands for a member that is silent."""


class StartDecision(Enum):
    FOUND = "no member has any data: founding the cluster"
    RESUME = "our log is the first in line of those waiting: starting on it"
    REJOIN = "the others are a majority: joining them as a new member"
    COPY = "the one member that runs has every write, and needs our vote: copying its files first"
    AWAIT_SILENT = "waiting: a silent member may hold writes that we lack. Start it, on an empty directory if need be"
    AWAIT_FRESHER = "waiting: a member with a fresher log goes first"
    AWAIT_MAJORITY = "waiting: etcd cannot start on our directory. Make room if its disk is full. We keep trying"
    AWAIT_ABDICATION = "waiting: a leader without a majority has yet to step down"
    AWAIT_DATA = (
        "waiting: the members that have any data are too few for a majority. If no disk can be brought back, stop "
        "all members, start them on empty directories, and run `shardline recover`"
    )


def decide(name: str, me: WaitingMember, others: Mapping[str, Sighting]) -> StartDecision:
    running = [seen for seen in others.values() if isinstance(seen, RunningMember)]
    waiting = {other: seen for other, seen in others.items() if isinstance(seen, WaitingMember)} | {name: me}
    majority = (len(others) + 1) // 2 + 1

    # Count every running member, even a doubtful one. Counting too many only costs a wait. Counting too few would start
    # more than a bare majority, and the stale members could then outvote the freshest.
    if len(running) >= majority:
        return StartDecision.REJOIN
    # etcd counts its majority among its present voters, and a leader that has that one will never step down.
    # Should we count wrongly, no harm is done: a member rejoins only once a write has committed without it.
    if any(seen.leads and 0 < seen.voters < 2 * len(running) for seen in running):
        return StartDecision.REJOIN
    if None in others.values():
        return StartDecision.AWAIT_SILENT
    sound = {member: seen for member, seen in waiting.items() if not seen.is_damaged}
    roomy = {member: seen for member, seen in sound.items() if not seen.is_full}
    if len(running) + sum(seen.position != EMPTY for seen in roomy.values()) >= majority:
        sound = roomy
    is_log_lost = not me.is_full if me.is_damaged else me.position == EMPTY
    have_resigned = all(seen.has_resigned for member, seen in waiting.items() if member != name)
    if is_log_lost and len(running) == 1 and running[0].has_served and have_resigned:
        return StartDecision.AWAIT_ABDICATION if running[0].leads else StartDecision.COPY
    if name not in sound:
        return StartDecision.AWAIT_MAJORITY
    line = [(seen.position, member) for member, seen in sound.items()]
    if max(line)[0] == EMPTY:
        if len(running) == 1 and sum(not seen.has_resigned for seen in waiting.values()) == 1 and sound == waiting:
            return StartDecision.AWAIT_FRESHER  # it is the other that copies
        has_had_data = len(line) < len(waiting) or any(seen.has_served for seen in running)
        return StartDecision.AWAIT_DATA if has_had_data else StartDecision.FOUND
    if (me.position, name) != max(line):
        return StartDecision.AWAIT_FRESHER
    # A leader remembers what we acknowledged, and our etcd would panic if told of entries that it has lost.
    if any(seen.leads for seen in running):
        return StartDecision.AWAIT_ABDICATION
    return StartDecision.RESUME
