"""Shardline as torchtitan's checkpoint manager. Needs the `torchtitan` extra, and no change to torchtitan:

    --override.imports 'shardline.torchtitan.checkpointer={"run": "llama-405b", "snapshot_interval": 1}'

A checkpoint has the names that torchtitan's own manager gives, so it can be imported and exported.
"""

from typing import Any

from torchtitan.components import checkpointer as stock
from torchtitan.config.override import derive, override

from shardline import InvalidInputError
from shardline.torchtitan.manager import CheckpointManager

__all__ = ["CheckpointManager", "checkpointer"]


@override(target=stock.BaseCheckpointManager.Config, description="Keep checkpoints in Shardline")
def checkpointer(config: Any, **fields: Any) -> Any:
    """Name this in `--override.imports`, with the fields that `CheckpointManager.Config` adds to torchtitan's."""
    if type(config) not in (stock.CheckpointManager.Config, CheckpointManager.Config):
        raise InvalidInputError(f"Shardline cannot take the place of {type(config).__qualname__}.")
    if not config.enable:
        raise InvalidInputError("Shardline is chosen, but nothing would be saved or loaded. Add --checkpoint.enable.")
    return derive(config, CheckpointManager.Config, **fields)
