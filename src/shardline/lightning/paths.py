"""The paths under which Lightning saves, each of which stands for a step of the run."""

import os
from typing import Any

from lightning.pytorch.callbacks import ModelCheckpoint, OnExceptionCheckpoint

LATEST = "shardline"
"""The path that stands for the save from which `fit` resumes."""
MARK = ".newest"
"""Ends the name of an empty file, which says that the file beside it is newer than any step saved under its path."""


def real_path(path: object) -> str:
    return str(path) if "://" in str(path) else os.path.realpath(str(path))


def paths_in(checkpoint: dict[str, Any]) -> dict[str, int | None]:
    """An older table may have several spellings of a path. The highest of their steps counts.

    A link that has since been made at a path takes the place of what was saved there.
    """
    pairs = sorted(checkpoint.get("step_of_path", {}).items(), key=lambda pair: pair[1] or 0)
    return {real_path(path): step for path, step in pairs if not os.path.islink(path)}


def is_for_resuming(trainer: Any, path: str) -> bool:
    """Whether Lightning itself saves there. What a program saves may have other weights, such as averages."""
    own = list[str]()
    is_fitting = trainer.state.fn == "fit" and not trainer.state.finished
    for each in trainer.callbacks if is_fitting else ():
        if isinstance(each, ModelCheckpoint):
            own += each.best_model_path, each.last_model_path, *each.best_k_models
        elif isinstance(each, OnExceptionCheckpoint):
            own.append(each.ckpt_path)
    return path in map(real_path, own) or os.path.basename(path).startswith("hpc_ckpt_")  # Slurm has preempted it.
