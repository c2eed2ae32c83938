"""Lets the training go on while a save waits for the store, by leaving out the saves that a later one makes good.

A `ModelCheckpoint` notes a path before it saves there, and removes the previous one afterwards. So a save is left out
before the callback begins it, and Lightning names only checkpoints that it has. A save for a score is never left out.
"""

import contextlib
import functools
import logging
from collections.abc import Iterator
from typing import Any

from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.loops import _FitLoop

from shardline.lightning.run import Run
from shardline.lightning.savers import is_ending

log = logging.getLogger("shardline")

_NEWEST, _LAST = "_save_topk_checkpoint", "_save_last_checkpoint"
_COUNTS = None, "step", "epoch"
"""A callback that monitors one of these keeps the newest checkpoints."""


def train_on_in_outages(strategy: type[Any]) -> None:
    def run_of(trainer: Any) -> Any:
        return trainer.strategy._run if isinstance(trainer.strategy, strategy) else None

    def guard(name: str) -> None:
        @functools.wraps(save := getattr(ModelCheckpoint, name))
        def save_unless_left_out(saver: Any, trainer: Any, monitor_candidates: Any) -> None:
            if not ((run := run_of(trainer)) and _leaves_out(run, trainer, saver, name)):
                save(saver, trainer, monitor_candidates)

        setattr(ModelCheckpoint, name, save_unless_left_out)

    def make_up_and_end(loop: Any, end: Any = _FitLoop.on_run_end) -> None:
        """This precedes the hooks, which may put averages in place of the weights."""
        if run := run_of(trainer := loop.trainer):
            owed, run.left_out = run.left_out, set()
            for saver, name in ((each, name) for each in trainer.checkpoint_callbacks for name in (_NEWEST, _LAST)):
                if (id(saver), name) in owed:
                    run.ckpt.wait()  # It is then not left out again.
                    with _within_its_epoch(loop):
                        getattr(saver, name)(trainer, saver._monitor_candidates(trainer))
        end(loop)

    guard(_NEWEST)
    guard(_LAST)
    _FitLoop.on_run_end = make_up_and_end


@contextlib.contextmanager
def _within_its_epoch(loop: Any) -> Iterator[None]:
    """A `fit` that stops within an epoch counts it as done, and a job that resumed from that would skip its rest.

    The epoch's closing hooks have run, so it gets the counts with which Lightning calls its opening hooks again.
    """
    batches, epochs = loop.epoch_loop, loop.epoch_progress
    is_cut = batches.batch_progress.current.ready and not batches._num_ready_batches_reached()

    def count(change: int) -> None:
        for counts in (epochs.total, epochs.current) if is_cut else ():
            counts.started += change
            counts.processed += change
            counts.completed += change

    count(-1)
    try:
        yield
    finally:
        count(1)


def _leaves_out(run: Run, trainer: Any, saver: Any, name: str) -> bool:
    """All ranks agree on it."""
    is_routine = saver.save_last if name == _LAST else saver.save_top_k and saver.monitor in _COUNTS
    if not is_routine or saver.save_weights_only or trainer.interrupted:
        return False
    outage = "" if is_ending(trainer) else run.ckpt.wait_for_turn()
    if not trainer.strategy.reduce_boolean_decision(bool(outage), all=False):
        run.left_out.discard((id(saver), name))
        return False
    if outage:
        step = trainer.global_step
        log.warning("A save at step %d is left out, since an earlier one waits for the store. %s", step, outage)
    run.left_out |= {(id(saver), name), (id(saver), _LAST)}
    return True
