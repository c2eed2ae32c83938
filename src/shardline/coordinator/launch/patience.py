"""The clocks of a wait for a snapshot. Time counts against one only while the store is serving.

The store is serving a run while the run's last commit could be read, and somebody who could read it reaches the leader.
At any other time giving up gains nothing. Nothing here does I/O, and the time is passed in.
"""

import math
from collections.abc import Hashable

from shardline.limits import CONTROL_SECONDS, LOST_HOST_SECONDS, RESCUE_PATIENCE_SECONDS

_LAST_CHANCE_SECONDS = 3 * LOST_HOST_SECONDS
_UPLOAD_STEPS = 16
"""An upload is measured in so few steps that tries which fill the same disks get equally far."""
_UPLOAD_STEPS_MAX = 4 * _UPLOAD_STEPS
"""Parity and resent fragments make an upload larger than its share."""
UPLOADED, RECORDED = _UPLOAD_STEPS_MAX + 1, _UPLOAD_STEPS_MAX + 2


def upload_mark(sent: int, size: int) -> int:
    """How far a try has got that has sent so many bytes. `UPLOADED` and `RECORDED` are further still."""
    return min(_UPLOAD_STEPS * sent // max(size, 1), _UPLOAD_STEPS_MAX)


class Streak:
    """For how long the store has been serving somebody who waits, with no break.

    A host counts as lost only for silence within such a time, since after each break it must find the leader again.
    """

    def __init__(self) -> None:
        self.since, self._last_look = 0.0, -math.inf
        self._beginnings = 0
        self.last_step = 0.0
        """The time between the last two looks, if the store served throughout."""

    def look(self, is_serving: bool, now: float) -> None:
        self.last_step = now - self._last_look if is_serving and now - self._last_look <= CONTROL_SECONDS else 0.0
        if now - self._last_look > CONTROL_SECONDS:
            self.since = now
            self._beginnings += is_serving
        if self.is_long(now):
            self._beginnings = 1
        self._last_look = now if is_serving else -math.inf

    def is_long(self, now: float, seconds: float = LOST_HOST_SECONDS) -> bool:
        """Whether every host that lives has had the time to call."""
        return now - self._last_look < CONTROL_SECONDS and self._last_look - self.since > seconds

    @property
    def is_fitful(self) -> bool:
        """Whether it keeps breaking before it is long. That is one outage to whoever waits, and no progress."""
        return self._beginnings > 2


class Patience:
    """For how long the store has been serving while no try to commit a launch's snapshot got further than the others.

    This belongs to the launch that has the snapshot, so a job that restarts in a loop does not begin it anew.
    """

    def __init__(self) -> None:
        self.is_failing = False
        """Whether a try has failed since one last got further."""
        self._seconds, self._furthest = 0.0, 0
        self._forgiven = 0.0
        """The seconds that the present try's progress has struck off."""
        self._subject: Hashable = None
        self._last_look = -math.inf
        self._limits: dict[Hashable, float] = {}

    def look(self, subject: Hashable, mark: int, is_serving: bool, now: float) -> None:
        """The time begins anew when the `subject` changes, as it does when there is another snapshot to rescue."""
        if subject != self._subject or mark > self._furthest:
            self._forgiven = self._forgiven + self._seconds if subject == self._subject else 0.0
            self._subject, self._furthest, self._seconds, self._limits = subject, mark, 0.0, {}
            self.is_failing = False
        elif is_serving and now - self._last_look < CONTROL_SECONDS:
            self._seconds += now - self._last_look
        self._last_look = now

    def note_failure(self, was_in_vain: bool) -> None:
        """If no byte of some part has left its hosts, it does not count how far the other parts happened to get."""
        self._seconds += self._forgiven if was_in_vain else 0.0
        self._forgiven, self.is_failing = 0.0, True

    def has_run_out(self, kind_of_waiter: Hashable) -> bool:
        """The first of each kind waits for one more try, since the trouble may have ended just before it came."""
        limit = max(RESCUE_PATIENCE_SECONDS, self._seconds + _LAST_CHANCE_SECONDS)
        return self._seconds > self._limits.setdefault(kind_of_waiter, limit)
