"""Tells which paths Lightning itself saves to, and which of them it is going to remove."""

import os
from typing import Any

from lightning.pytorch.callbacks import ModelCheckpoint, OnExceptionCheckpoint

from shardline.lightning.files import own_path, real_path


def is_fitting(trainer: Any) -> bool:
    return bool(trainer.state.fn == "fit" and not trainer.state.finished)


def is_ending(trainer: Any) -> bool:
    """Whether `fit` is known to train no further batch."""
    epochs = trainer.fit_loop.epoch_progress.current
    ended = epochs.ready if trainer.is_last_batch else epochs.processed
    has_ended = 0 <= trainer.max_steps <= trainer.global_step or 0 <= trainer.max_epochs <= ended
    return bool(has_ended or trainer.should_stop or trainer.interrupted or trainer.received_sigterm)


def named_paths(trainer: Any) -> set[str]:
    """A `ModelCheckpoint` notes a path before it saves there, and by then has forgotten the one that this replaces."""
    lists = ((each.best_model_path, each.last_model_path, *each.best_k_models) for each in _savers(trainer))
    return {own_path(path) for paths in lists for path in paths if path}


def is_emergency(trainer: Any, path: str) -> bool:
    """Whether Lightning saves there because the job is about to end, by an exception or by Slurm's preemption."""
    paths = list[str]()
    if trainer.interrupted and is_fitting(trainer):
        savers = (each for each in _savers(trainer) if each.save_on_exception)
        paths += (each.format_checkpoint_name(each._monitor_candidates(trainer)) for each in savers)
        paths += (each.ckpt_path for each in trainer.callbacks if isinstance(each, OnExceptionCheckpoint))
        paths += named_paths(trainer)
    return path in map(own_path, paths) or os.path.basename(path).startswith("hpc_ckpt_")


def is_rotated(trainer: Any, path: str) -> bool:
    """Whether Lightning removes this path once no callback names it."""
    owners = [each for each in _savers(trainer) if each.dirpath and path.startswith(os.path.join(each.dirpath, ""))]
    return bool(owners) and all(each.save_top_k != -1 for each in owners) and path != own_path(trainer.ckpt_path)


def last_among(trainer: Any, steps: dict[str, int]) -> str | None:
    """Return the newest path that `save_last` has made. A link has no step, and leads to the newest in its folder."""
    found = [
        (each.save_last != "link" and os.path.basename(path).startswith(each.CHECKPOINT_NAME_LAST), step, path)
        for each in _savers(trainer)
        for path, step in steps.items()
        if each.save_last and path.startswith(os.path.join(real_path(each.dirpath), ""))
    ]
    return max(found)[-1] if found else None


def _savers(trainer: Any) -> list[Any]:
    return [each for each in trainer.callbacks if isinstance(each, ModelCheckpoint)]
