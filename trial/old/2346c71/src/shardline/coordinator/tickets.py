"""Keeps an operator's request that was late in the network from undoing what has been asked since. It does no I/O.

A client fetches a ticket before each try of a change, and sends it only once. No clock is involved in that.
A ticket also runs out once its caller has stopped waiting, by the leader's own clock.
"""

import math

from shardline.errors import UnavailableError
from shardline.protocol.operator_api import Ticket
from shardline.runtime import clock


class Tickets:
    """Those of one term. A request for an earlier leader is refused, since nobody knows what has overtaken it."""

    def __init__(self) -> None:
        self._term_id = clock.new_id()
        self._issued = 0
        self._last_used: dict[str, int] = {}

    def issue(self) -> Ticket:
        self._issued += 1
        return Ticket(self._term_id, self._issued, clock.now())

    def use(self, key: str, ticket: Ticket | None, wait_seconds: float = math.inf) -> None:
        """Call this under the lock of the record with that key, just before the change."""
        if ticket is None:
            return
        if ticket.term_id != self._term_id or ticket.number < self._last_used.get(key, 0):
            raise UnavailableError("a later request or a new leader has overtaken this one, which has changed nothing")
        if clock.now() > ticket.issued_at + wait_seconds:
            raise UnavailableError("this request has waited longer than its caller, and has changed nothing")
        self._last_used[key] = ticket.number
