"""When a leader that is alive lets a standby take over. It does no I/O. journal/giving-way.md has the reasons.

The leader steps down only for a standby that is better connected, and both measure that in the same way. The same
comparison then keeps the old leader from taking the lead back while the network stays as it is. Safety does not depend
on any of this, but only on the leader key (leadership.py).

Hosts count only if the standby cannot reach the leader. Otherwise it relays for them, which disturbs nobody (relay.py).
"""

import logging
import math
from collections.abc import Callable, Collection
from typing import NamedTuple

from shardline.protocol.coordinator_api import CandidateInfo
from shardline.runtime import clock

log = logging.getLogger(__name__)

HOLD_OFF_SECONDS = 600.0
"""For this long, a coordinator that has stepped down gets the lead back only if its successor is nearly cut off."""
_LASTING_SECONDS = 3.0
"""The standby must be better for this long, since two coordinators never notice a change at the same instant."""
_IN_TOUCH_SECONDS = 5.0
"""A standby that has called within this time can relay, even if a busy leader answered it too late."""
_GAP_SECONDS = 20.0
"""After this long a silence, a standby must prove better afresh. Its challenges are 3.5 s and two writes apart."""


class Connections(NamedTuple):
    nodes: int
    has_enough_nodes: bool
    """Whether a leader could begin with just these."""
    hosts: int
    can_commit: bool = True
    """Whether these nodes are in enough failure domains."""


def why_step_down(ours: Connections, theirs: Connections, has_stepped_down_lately: bool) -> str:
    """Return "" if the leader should stay."""
    fewer_nodes = f"it reaches {theirs.nodes} storage nodes, and this coordinator {ours.nodes}"
    fewer_hosts = f"{theirs.hosts} hosts reach it, and {ours.hosts} this coordinator"
    if not theirs.has_enough_nodes:
        return ""
    if theirs.hosts < ours.hosts and (ours.has_enough_nodes or 2 * theirs.hosts < ours.hosts):
        return ""
    if not ours.has_enough_nodes:
        return fewer_nodes
    if 2 * ours.hosts < theirs.hosts:
        return fewer_hosts
    if 2 * ours.nodes <= theirs.nodes:  # a short list of witnesses can make one node enough to begin, but not to save
        return fewer_nodes
    if theirs.can_commit and not ours.can_commit and ours.nodes <= theirs.nodes:
        return "it reaches storage nodes in two failure domains, and this coordinator in only one"
    if has_stepped_down_lately:
        return ""
    if ours.hosts < theirs.hosts:
        return fewer_hosts
    return fewer_nodes if ours.nodes < theirs.nodes else ""


class LeadershipTransfer:
    """Decides whether to step down for a standby. Both the event loop and `Leadership.defend`'s thread call it."""

    def __init__(self, measure: Callable[[Collection[str], int], Connections], own: Callable[[], Connections]) -> None:
        self.stepped_down_at: float | None = None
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
        now, ours = clock.now(), self._own()
        can_relay = now - self._called_at.get(standby.address, -math.inf) < _IN_TOUCH_SECONDS
        theirs = self._measure(standby.nodes, ours.hosts if can_relay else standby.hosts)
        self._better = {address: each for address, each in self._better.copy().items() if now - each[1] < _GAP_SECONDS}
        first, _ = self._better.pop(standby.address, (now, now))
        if not (reason := why_step_down(ours, theirs, standby.has_stepped_down_lately)):
            return False
        self._better[standby.address] = first, now
        if now - first < _LASTING_SECONDS:
            return False
        if self.stepped_down_at is None or now - self.stepped_down_at > _GAP_SECONDS:
            log.warning("Giving way to the standby at %s: %s", standby.address, reason)
        self.stepped_down_at = now
        return True
