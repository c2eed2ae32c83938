"""Numbers the tries at each step, so that ranks agree on which of their saves belong together. Pure."""

from shardline.format.records import Attempt

_STEPS_REMEMBERED = 10_000


class Attempts:
    def __init__(self) -> None:
        self._next: dict[int, int] = {}
        self._missed: set[int] = set()
        # Steps are forgotten to bound memory. Those up to this one start above any number they have used.
        self._forgotten: Attempt | None = None

    def begin(self, step: int) -> tuple[Attempt, bool]:
        """Return the next attempt, and whether this rank missed the one before."""
        attempt, is_late = Attempt(step, self._number(step)), step in self._missed
        self._missed.discard(step)
        self._use(attempt)
        return attempt, is_late

    def learn(self, aborted: Attempt) -> None:
        """Catch up with an attempt that the other ranks made."""
        if self._number(aborted.step) <= aborted.number:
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
