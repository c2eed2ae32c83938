"""Finds "last". Lightning goes by files alone, but a pointer may be gone, or name a save that is lost or left."""

import warnings
from typing import Any

from lightning.pytorch.trainer.connectors.checkpoint_connector import _CheckpointConnector

from shardline.lightning.files import real_path
from shardline.lightning.run import Run
from shardline.lightning.savers import is_fitting

LAST = "last"

_parse_path = _CheckpointConnector._parse_ckpt_path


def leave_last_to(strategy: type) -> None:
    """Have Trainers with such a strategy hand it "last" as it is. They resolve it before a strategy can reach them."""

    def parse(connector: Any, state_fn: Any, ckpt_path: Any, *others: Any, **options: Any) -> Any:
        if ckpt_path == LAST and isinstance(connector.trainer.strategy, strategy):
            return LAST
        return _parse_path(connector, state_fn, ckpt_path, *others, **options)

    _CheckpointConnector._parse_ckpt_path = parse


def find_last(trainer: Any, run: Run) -> str | None:
    """Return the path to load, if any, and tell the Trainer what "last" has stood for. All ranks call this."""
    connector, broadcast, kept = trainer._checkpoint_connector, trainer.strategy.broadcast, run.last_path()
    with warnings.catch_warnings():
        if kept:
            warnings.filterwarnings("ignore", ".*there is no last checkpoint")
        listed: str | None = broadcast(_parse_path(connector, trainer.state.fn, LAST, True, True))
    path = listed or kept
    is_lost = listed and run.is_lost(broadcast(real_path(listed)))
    if is_lost and (kept or (is_fitting(trainer) and not broadcast(run.ckpt.steps()))):
        path, instead = kept, f"{kept} is loaded" if kept else "the run begins anew"
        run.passed_over = kept
        warnings.warn(
            f"The store does not have the save that {listed} names, or a rewind has left it, so {instead}.",
            stacklevel=1,
        )
    connector._ckpt_path = path and (listed or kept)
    return path
