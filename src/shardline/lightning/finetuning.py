"""Gives the optimizers the groups that `BaseFinetuning` had added, before a restore fills them."""

from typing import Any

import torch
from lightning.pytorch.callbacks import BaseFinetuning


def add_thawed_groups(module: Any, checkpoint: dict[str, Any]) -> None:
    """The callback does that in `on_fit_start`, which has passed. It also leaves their parameters frozen."""
    trainer = module.trainer
    before = _optimized(trainer)
    for callback in trainer.callbacks:
        if isinstance(callback, BaseFinetuning) and (state := checkpoint["callbacks"].get(callback.state_key)):
            callback.load_state_dict(state)
            callback.on_fit_start(trainer, module)
    added = _optimized(trainer) - before
    for parameter in added:
        parameter.requires_grad = True
    for layer in module.modules():
        if isinstance(layer, torch.nn.modules.batchnorm._BatchNorm) and layer.weight in added:
            BaseFinetuning.make_trainable(layer)


def _optimized(trainer: Any) -> set[torch.Tensor]:
    return {each for optimizer in trainer.optimizers for group in optimizer.param_groups for each in group["params"]}
