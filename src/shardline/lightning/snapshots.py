"""The callback by which a strategy takes snapshots."""

from typing import Any

from lightning.pytorch.callbacks import Callback


class Snapshots(Callback):
    """It runs where a `ModelCheckpoint` saves, since Lightning knows how to resume from there."""

    def __init__(self, every: int) -> None:
        self._every, self._seen = every, 0

    def on_train_start(self, trainer: Any, pl_module: Any) -> None:
        self._seen = trainer.global_step

    def on_train_batch_end(self, trainer: Any, *_: Any) -> None:
        before, self._seen = self._seen, trainer.global_step
        if self._seen == before:  # Gradients are being accumulated.
            return
        may_be_last = trainer.is_last_batch or 0 <= trainer.max_steps <= self._seen
        if may_be_last or self._seen // self._every > before // self._every:
            trainer.strategy.snapshot(may_be_last)
