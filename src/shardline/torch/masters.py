"""Gives restored weights to DeepSpeed's master copies, with which its next step would otherwise overwrite them."""

import sys
from collections.abc import Collection, Iterable
from typing import Any

import torch

from shardline.torch.instances import instances_of
from shardline.torch.tensors import identity_of, storage_id


def refresh_masters(restored: Collection[torch.Tensor]) -> None:
    """Call this for tensors that were restored without an engine. Other weights' masters keep their precision."""
    deepspeed = sys.modules.get("deepspeed")
    if not (deepspeed and restored):
        return
    places = {identity_of(each) for each in restored if each.numel()}
    storages = {each[0] for each in places if isinstance(each, tuple)}
    for engine in instances_of(deepspeed.DeepSpeedEngine):
        if not hasattr(optimizer := vars(engine).get("optimizer"), "refresh_fp32_params"):
            continue
        masters = (each for group in getattr(optimizer, "param_groups", ()) for each in group["params"])
        if any(each.numel() and storage_id(each) in storages and not _is_weight(each, engine) for each in masters):
            continue  # The state has the optimizer too.
        weights = {each for each in engine.module.parameters() if identity_of(each) in places}
        if engine.zero_optimization_partition_weights():
            for each in (each for each in weights if hasattr(each, "ds_tensor")):
                _refresh_partition(deepspeed, each)
        elif hasattr(optimizer, "round_robin_bit16_groups"):
            _refresh_flat_groups(optimizer, weights)
        elif hasattr(optimizer, "fp16_groups"):
            _refresh_whole_groups(optimizer, weights)
        else:
            for each in weights:
                deepspeed.utils.safe_set_full_fp32_param(each, each.detach())


def _is_weight(master: torch.Tensor, engine: Any) -> bool:
    return any(storage_id(each) == storage_id(master) for each in engine.module.parameters())


def _refresh_whole_groups(optimizer: Any, weights: set[Any]) -> None:
    """Without ZeRO, only their order leads from the weights to their masters. A fused optimizer's are one tensor."""
    for number, group in enumerate(optimizer.fp16_groups):
        if hasattr(optimizer, "fp32_groups_flat"):
            masters = optimizer.fp32_groups_flat[number].detach().split([each.numel() for each in group])
        else:
            masters = optimizer.fp32_groups[number]
        for weight, master in zip(group, masters, strict=True):
            if weight in weights:
                master.detach().copy_(weight.detach().reshape(master.shape))


def _refresh_flat_groups(zero: Any, weights: set[Any]) -> None:
    """DeepSpeed's own links from the weights to their masters are wrong under `round_robin_gradients`."""
    for number, master in enumerate(zero.single_partition_of_fp32_groups):
        low = torch.distributed.get_rank(zero.real_dp_process_group[number]) * len(master)
        for each in weights.intersection(zero.round_robin_bit16_groups[number]):
            offset = each.storage_offset() - zero.bit16_groups_flat[number].storage_offset() - low
            if (first := max(offset, 0)) < (end := min(offset + each.numel(), len(master))):
                master.detach()[first:end].copy_(each.detach().flatten()[first - offset : end - offset])


def refresh_partitions(weights: Iterable[Any], restored: Collection[torch.Tensor]) -> None:
    """Stage 3 also splits the weights of a module that has no optimizer, or no engine yet."""
    places = {identity_of(each) for each in restored if each.numel()}
    for each in (each for each in weights if identity_of(each) in places):
        _refresh_partition(sys.modules["deepspeed"], each)


def _refresh_partition(deepspeed: Any, weight: Any) -> None:
    """Under stage 3 the restore has filled only a gathered copy, which DeepSpeed drops without looking at it."""
    partition = weight.ds_tensor.detach()
    start = torch.distributed.get_rank(weight.ds_process_group) * len(partition)
    own = weight.detach().flatten()[start : start + len(partition)]
    partition[: len(own)] = own
    weight.ds_secondary_tensor = None
    if hasattr(weight, "_z3_optimizer"):
        deepspeed.utils.safe_set_local_fp32_param(weight, partition)
