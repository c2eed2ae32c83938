"""Removes a run's saves as a trainer removes its folders: the oldest first, but neither the best nor the latest."""

import contextlib
import logging
from collections.abc import Sequence

from shardline.errors import ShardlineError
from shardline.worker.checkpointer import Checkpointer
from shardline.worker.save.outcome import Save

log = logging.getLogger("shardline")


class Rotation:
    """All ranks make one, and rank 0 acts. The store spares each save until it is released here."""

    def __init__(self, ckpt: Checkpointer, limit: int | None, by_step: bool = False) -> None:
        """With `by_step`, the trainer takes its lowest steps for the oldest, even once it has gone back."""
        self._ckpt, self._limit, self._by_step = ckpt, limit, by_step
        self._replacement: Save | None = None
        self.best_steps: tuple[int, ...] = ()
        """Each save that was the best so far. If the last one has failed, the one before it stays."""
        ckpt.spare_saves()

    def resume(self, step: int, best_steps: tuple[int, ...], limit: int | None) -> None:
        """The arguments are those of the save. A lower limit takes effect only once this job has saved."""
        self.best_steps = best_steps
        if self._ckpt.rank == 0:
            steps = self._ckpt.steps()
            if (best := self._best_among(steps)) is not None:
                self._ckpt.spare(best)  # Nothing is spared yet in a copied run, or in one of an earlier release.
            if steps[-1:] == [step] and limit == self._limit:  # Its job may have died before it released anything.
                self.release_oldest()

    def follow(self, save: Save) -> None:
        self._replacement = save

    def rotate(self) -> None:
        """Release what the last save replaces, if that has committed by now."""
        with contextlib.suppress(TimeoutError):
            # To read `status` would keep a failure from being raised.
            if self._replacement and not self._replacement.wait(0).reason:
                self._replacement = None
                self.release_oldest()

    def release_oldest(self) -> None:
        """Call this only if the job has committed the run's latest step, or has resumed from it."""
        if self._ckpt.rank or not self._limit:
            return
        try:
            steps = self._ckpt.spared_steps()
            best, oldest = self._best_among(steps), sorted(steps) if self._by_step else steps[:-1]
            for step in [each for each in oldest if each != best][: max(len(steps) - self._limit, 0)]:
                self._ckpt.release(step)
        except ShardlineError as error:
            log.warning("The run's oldest steps stay until its next save. %s", error)

    def _best_among(self, steps: Sequence[int]) -> int | None:
        return next((each for each in reversed(self.best_steps) if each in steps), None)
