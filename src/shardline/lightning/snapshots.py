"""Takes snapshots when all the work of a batch or an epoch is done, and has Lightning go on from there.

No hook of Lightning's runs that late: validation, the module's own hooks and some schedulers come after them.

A loader's state between two epochs does not say whether its pass has ended. So if a loader has a state, the snapshot of
an epoch is taken after the next one's first step. If the epoch's closing hooks have saved, one comes between the
epochs too. It loads the loaders as that save does, and has the work of the hooks that came later.
"""

from collections.abc import Callable
from functools import partial
from typing import Any

from lightning.fabric.utilities.types import _Stateful
from lightning.pytorch.callbacks import Callback
from lightning.pytorch.loops.progress import _BatchProgress
from lightning.pytorch.utilities.exceptions import SIGTERMException

from shardline.lightning.batches import BETWEEN_EPOCHS


class Snapshots(Callback):
    def __init__(self, every: int) -> None:
        self._every, self._seen, self._saves = every, 0, 0
        self._stops_midway = self._is_put_off = False

    def on_train_start(self, trainer: Any, pl_module: Any) -> None:
        self._seen = trainer.global_step

    def on_train_batch_end(self, trainer: Any, *_: Any) -> None:
        trainer.fit_loop._restarting = False  # Otherwise a resumed epoch ends without its plateau schedulers.
        _after_advance(trainer.fit_loop.epoch_loop, partial(self._after_batch, trainer))
        _after_advance(trainer.fit_loop, partial(self._after_epoch, trainer))

    def on_train_epoch_end(self, trainer: Any, pl_module: Any) -> None:
        """This precedes the hooks of the module and of `ModelCheckpoint`."""
        self._saves = trainer.strategy.saves

    def on_exception(self, trainer: Any, *_: Any) -> None:
        for loop in trainer.fit_loop, trainer.fit_loop.epoch_loop:
            vars(loop).pop("on_advance_end", None)

    def _after_batch(self, trainer: Any) -> None:
        loop, before, self._seen = trainer.fit_loop.epoch_loop, self._seen, trainer.global_step
        if self._seen == before or loop._num_ready_batches_reached():  # Gradients or the epoch's end are still due.
            return
        stops_early = trainer.should_stop and trainer.fit_loop._can_stop_early
        self._stops_midway = stops_early or 0 <= trainer.max_steps <= self._seen
        if self._stops_midway or self._is_put_off or self._seen // self._every > before // self._every:
            self._is_put_off = False
            checkpoint = trainer._checkpoint_connector.dump_checkpoint(False)
            # With the counts of `on_train_batch_end`, Lightning goes on with the next batch and repeats nothing.
            counts = checkpoint["loops"]["fit_loop"]
            counts["epoch_loop.state_dict"]["_batches_that_stepped"] -= not loop._should_accumulate()
            for span in "total", "current":
                counts["epoch_loop.batch_progress"][span]["completed"] -= 1
            trainer.strategy.snapshot(checkpoint, self._stops_midway)

    def _after_epoch(self, trainer: Any) -> None:
        if self._stops_midway:  # Lightning ends that epoch too, but a longer job must go on within it.
            return
        has_states = any(isinstance(each, _Stateful) for each in trainer.fit_loop._combined_loader.flattened)
        # An epoch of one step has no place for a snapshot within it.
        self._is_put_off = has_states and not (self._is_put_off or trainer.fit_loop.done)
        if self._is_put_off and trainer.strategy.saves == self._saves:
            return
        checkpoint = trainer._checkpoint_connector.dump_checkpoint(False) | {BETWEEN_EPOCHS: False}
        batches = checkpoint["loops"]["fit_loop"]["epoch_loop.batch_progress"]
        batches |= _BatchProgress().state_dict() | {"total": batches["total"]}
        trainer.strategy.snapshot(checkpoint, True)


def _after_advance(loop: Any, then: Callable[[], None]) -> None:
    def on_advance_end(*arguments: Any) -> None:
        del loop.on_advance_end
        try:
            loop.on_advance_end(*arguments)
        except SIGTERMException:  # Lightning raises that within validation, or else when the work is done.
            if not loop.trainer.validating:
                then()
            raise
        then()

    loop.on_advance_end = on_advance_end
