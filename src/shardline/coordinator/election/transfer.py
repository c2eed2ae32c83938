"""When a leader that is alive lets a standby take over. It does no I/O. journal/giving-way.md has the reasons.

A leader resigns only if it cannot do its whole job, and only to a standby that can do more of it. Both are measured in
the same way, so the lead cannot go back while the network stays as it is. Safety does not depend on any of this, but
only on the leader key (leadership.py) and on the voters.
"""

import logging
import math
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple

from shardline.protocol.election_api import CandidateInfo
from shardline.runtime import clock

log = logging.getLogger(__name__)

_LASTING_SECONDS = 3.0
"""The reason must last this long, since two coordinators never notice a change at the same instant."""
_IN_TOUCH_SECONDS = 5.0
"""A standby that has called within this time can relay, even if a busy leader answered it too late."""
_GAP_SECONDS = 20.0
"""After this long a silence, a standby must prove better afresh. Its challenges are 3.5 s and two writes apart."""


class Connections(NamedTuple):
    has_majority: bool
    """Whether a coordinator reaches enough voters to serve."""
    hosts: int
    nodes_lacking: int = 0
    """See `count_lacking`."""


def count_lacking(domains: Mapping[str, str], reached: Collection[str]) -> int:
    """Count the nodes that are out of reach, leaving out one failure domain, which every checkpoint can spare."""
    missing = Counter(domains[name] for name in domains.keys() - reached)
    return missing.total() - max(missing.values(), default=0)


def why_resign(ours: Connections, theirs: Connections) -> str:
    """Return "" if the leader should stay."""
    if not theirs.has_majority:
        return ""
    if not ours.has_majority:
        return "it reaches a majority of the voters, and this coordinator does not"
    if ours.hosts < theirs.hosts:
        return f"{theirs.hosts} hosts reach it, and {ours.hosts} this coordinator"
    if ours.hosts == theirs.hosts and theirs.nodes_lacking < ours.nodes_lacking:
        return "this coordinator lacks nodes in several failure domains, and the standby lacks fewer"
    return ""


class LeadershipTransfer:
    """Decides whether to resign to a standby. Both the event loop and `Leadership.defend`'s thread call it."""

    def __init__(self, measure: Callable[[Collection[str], int], Connections], own: Callable[[], Connections]) -> None:
        self._measure = measure
        self._own = own
        self._better: dict[str, tuple[float, float]] = {}
        """For each standby that is better connected, when it was first found to be so, and when last."""
        self._called_at: dict[str, float] = {}

    def gives_way_to_caller(self, standby: CandidateInfo) -> bool:
        """Like `gives_way_to`, but also remember that this standby can reach the leader, and so can relay."""
        now = clock.now()
        in_touch = {address: at for address, at in self._called_at.items() if now - at < _IN_TOUCH_SECONDS}
        self._called_at = in_touch | {standby.address: now}
        return self.gives_way_to(standby)

    def gives_way_to(self, standby: CandidateInfo) -> bool:
        """Hosts count only if the standby cannot relay for them, which would disturb nobody (relay.py)."""
        now, ours = clock.now(), self._own()
        can_relay = now - self._called_at.get(standby.address, -math.inf) < _IN_TOUCH_SECONDS
        theirs = self._measure(standby.nodes, ours.hosts if can_relay else standby.hosts)
        self._better = {address: each for address, each in self._better.copy().items() if now - each[1] < _GAP_SECONDS}
        first, last = self._better.pop(standby.address, (now, now))
        if not (reason := why_resign(ours, theirs)):
            return False
        self._better[standby.address] = first, now
        if last - first < _LASTING_SECONDS <= now - first:
            log.warning("Giving way to the standby at %s: %s", standby.address, reason)
        return now - first >= _LASTING_SECONDS
