"""Numbers the attempts at each step, so that ranks agree on which of their saves belong together. It does no I/O."""

from collections import deque

from shardline.format.records import Attempt

_STEPS_REMEMBERED = 10_000
_EARLY_ABORTS_MAX = 256

_Key = tuple[int, int]
"""A step and a generation. Each generation counts afresh, since its ranks may have left out different calls before."""


class Attempts:
    """The attempts that one rank makes between two restores."""

    def __init__(self, restores: int = 0) -> None:
        self._restores = restores
        self._last_steps: dict[bool, int] = {}
        """Of the last snapshot and the last save, since a step may well have both."""
        self._next: dict[_Key, int] = {}
        self._missed: set[_Key] = set()
        # To bound memory, old steps are forgotten. Steps up to this one then start above any number they have used.
        self._forgotten: Attempt | None = None
        self._early: deque[Attempt] = deque(maxlen=_EARLY_ABORTS_MAX)
        """Aborted attempts of ranks that have made more restores than this one."""

    def after_restore(self) -> "Attempts":
        following = Attempts(self._restores + 1)
        for aborted in self._early:
            following.learn(aborted)
        return following

    def goes_back(self, step: int, is_snapshot: bool) -> bool:
        return step <= self._last_steps.get(is_snapshot, step - 1)

    def begin(
        self, step: int, is_snapshot: bool = False, generation: int = 0, is_spared: bool = False
    ) -> tuple[Attempt, bool]:
        """Return the next attempt, and whether this rank missed the one before."""
        key = step, generation
        attempt = Attempt(step, self._number(key), self._restores, is_snapshot, generation, is_spared)
        is_late = key in self._missed
        self._missed.discard(key)
        self._use(key, attempt.number)
        self._last_steps[is_snapshot] = step
        return attempt, is_late

    def learn(self, aborted: Attempt) -> None:
        """Skip past an attempt that other ranks made without this one, so that their next numbers agree."""
        key = aborted.step, aborted.generation
        if aborted.restores > self._restores:
            self._early.append(aborted)
        elif aborted.restores == self._restores and self._number(key) <= aborted.number:
            self._missed.add(key)
            self._use(key, aborted.number)

    def _number(self, key: _Key) -> int:
        is_old = self._forgotten is not None and key[0] <= self._forgotten.step
        return self._next.get(key, self._forgotten.number if self._forgotten and is_old else 0)

    def _use(self, key: _Key, number: int) -> None:
        self._next[key] = number + 1
        if len(self._next) > _STEPS_REMEMBERED:
            oldest = next(iter(self._next))
            number, before = self._next.pop(oldest), self._forgotten or Attempt(oldest[0], 0)
            self._forgotten = Attempt(max(oldest[0], before.step), max(number, before.number))
            self._missed.discard(oldest)
