"""Brings back the layers that `BaseFinetuning` had thawed. The callback leaves them frozen when it resumes."""

from typing import Any

import torch
from lightning.pytorch.callbacks import BaseFinetuning


def add_thawed_groups(module: Any, checkpoint: dict[str, Any]) -> None:
    """Give the optimizers those groups, for a strategy that loads after `on_fit_start`, where the callback does it."""
    trainer = module.trainer
    before = optimized(trainer)
    for callback in trainer.callbacks:
        if isinstance(callback, BaseFinetuning) and (state := checkpoint["callbacks"].get(callback.state_key)):
            callback.load_state_dict(state)
            callback.on_fit_start(trainer, module)
    thaw(module, optimized(trainer) - before)


def thaw(module: Any, parameters: set[torch.Tensor]) -> None:
    for parameter in parameters:
        parameter.requires_grad = True
    for layer in module.modules():
        if isinstance(layer, torch.nn.modules.batchnorm._BatchNorm) and layer.weight in parameters:
            BaseFinetuning.make_trainable(layer)


def may_thaw(trainer: Any) -> bool:
    return any(isinstance(each, BaseFinetuning) for each in trainer.callbacks)


def optimized(trainer: Any) -> set[torch.Tensor]:
    return {each for optimizer in trainer.optimizers for group in optimizer.param_groups for each in group["params"]}
