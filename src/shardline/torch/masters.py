"""Gives restored weights to DeepSpeed's master copies, with which its next step would otherwise overwrite them."""

import gc
import sys
from collections.abc import Collection
from typing import Any

import torch

from shardline.torch.tensors import identity_of


def refresh_masters(restored: Collection[torch.Tensor]) -> None:
    """Call this for tensors that were restored without an engine. Other weights' masters keep their precision."""
    deepspeed = sys.modules.get("deepspeed")
    if not (deepspeed and restored):
        return
    places = {identity_of(each) for each in restored if each.numel()}
    for engine in instances_of(deepspeed.DeepSpeedEngine):
        if not hasattr(optimizer := vars(engine).get("optimizer"), "refresh_fp32_params"):
            continue
        weights = [each for each in engine.module.parameters() if identity_of(each) in places]
        if engine.zero_optimization():
            for each in weights:
                if each.requires_grad:
                    deepspeed.utils.safe_set_full_fp32_param(each, each.detach())
        elif weights and optimizer:  # Without ZeRO, nothing leads from a weight to its master.
            optimizer.refresh_fp32_params()


def instances_of(kind: Any) -> list[Any]:
    """Search the process, since a weight does not lead back to the engine or the optimizer that trains it."""
    kinds = [kind]
    for each in kinds:
        kinds += each.__subclasses__()
    return [each for each in gc.get_referrers(*kinds) if type(each) in kinds]
