"""Numbers the attempts at each step, so that ranks agree on which of their saves belong together. It does no I/O."""

import zlib
from collections import deque

from shardline.format.records import Attempt

_STEPS_REMEMBERED = 10_000
_EARLY_ABORTS_MAX = 256


class Attempts:
    """The attempts that one rank makes between two restores."""

    def __init__(self, restores: int = 0) -> None:
        self._restores = restores
        self.turns = 0
        """A digest of the steps to which this rank's calls have gone back. Ranks that call alike have the same."""
        self._last_steps: dict[bool, int] = {}
        """Of the last snapshot and the last save, since a step may well have both."""
        self._next: dict[int, int] = {}
        self._missed: set[int] = set()
        # To bound memory, old steps are forgotten. Steps up to this one then start above any number they have used.
        self._forgotten: Attempt | None = None
        self._early: deque[Attempt] = deque(maxlen=_EARLY_ABORTS_MAX)
        """Aborted attempts of ranks that have made more restores than this one."""

    def after_restore(self) -> "Attempts":
        following = Attempts(self._restores + 1)
        for aborted in self._early:
            following.learn(aborted)
        return following

    def begin(self, step: int, is_snapshot: bool = False) -> tuple[Attempt, bool]:
        """Return the next attempt, and whether this rank missed the one before."""
        attempt, is_late = Attempt(step, self._number(step), self._restores, is_snapshot), step in self._missed
        self._missed.discard(step)
        self._use(attempt)
        if step <= self._last_steps.get(is_snapshot, step - 1):
            self.turns = zlib.crc32(b"%d;" % step, self.turns)
        self._last_steps[is_snapshot] = step
        return attempt, is_late

    def learn(self, aborted: Attempt) -> None:
        """Skip past an attempt that other ranks made without this one, so that their next numbers agree."""
        if aborted.restores > self._restores:
            self._early.append(aborted)
        elif aborted.restores == self._restores and self._number(aborted.step) <= aborted.number:
            self._missed.add(aborted.step)
            self._use(aborted)

    def _number(self, step: int) -> int:
        is_old = self._forgotten is not None and step <= self._forgotten.step
        return self._next.get(step, self._forgotten.number if self._forgotten and is_old else 0)

    def _use(self, attempt: Attempt) -> None:
        self._next[attempt.step] = attempt.number + 1
        if len(self._next) > _STEPS_REMEMBERED:
            step = next(iter(self._next))
            number, before = self._next.pop(step), self._forgotten or Attempt(step, 0)
            self._forgotten = Attempt(max(step, before.step), max(number, before.number))
            self._missed.discard(step)
