"""Removes a run's saves as Transformers removes its folders: the oldest first, but neither the best nor the latest."""

import logging
from collections.abc import Sequence

from shardline import Checkpointer, Save, ShardlineError

log = logging.getLogger("shardline")


class Rotation:
    """All ranks make one, and rank 0 acts. The store spares each save until it is released here."""

    def __init__(self, ckpt: Checkpointer, limit: int | None) -> None:
        self._ckpt, self._limit = ckpt, limit
        self._replacement: Save | None = None
        self.best_steps: tuple[int, ...] = ()
        """Each save that was the best so far. If the last one has failed, the one before it stays."""
        ckpt.spare_saves()

    def resume(self, best_steps: tuple[int, ...]) -> None:
        """Nothing is spared yet in a run that was copied here, or that an earlier release has saved."""
        self.best_steps = best_steps
        if best_steps and self._ckpt.rank == 0 and (best := self._best_among(self._ckpt.steps())) is not None:
            self._ckpt.spare(best)

    def follow(self, save: Save) -> None:
        self._replacement = save

    def rotate(self) -> None:
        """Release what the last save replaces, if that has committed by now."""
        if not (self._replacement and self._limit and self._ckpt.rank == 0):
            return
        try:
            outcome = self._replacement.wait(0)
        except TimeoutError:
            return
        self._replacement = None
        if outcome.reason:  # To read `status` would keep the failure from being raised.
            return
        try:
            steps = self._ckpt.spared_steps()
            staying = outcome.step, self._best_among(steps)
            for step in [each for each in steps if each not in staying][: max(len(steps) - self._limit, 0)]:
                self._ckpt.release(step)
        except ShardlineError as error:
            log.warning("The steps that step %d replaces stay until the next save. %s", outcome.step, error)

    def _best_among(self, steps: Sequence[int]) -> int | None:
        return next((each for each in reversed(self.best_steps) if each in steps), None)
