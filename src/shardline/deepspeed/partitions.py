"""Finds which range of which parameter lies where in a rank's flat ZeRO partitions."""

from typing import Any, NamedTuple

import torch
import torch.distributed as dist
from deepspeed import PipelineEngine
from deepspeed.runtime.bf16_optimizer import BF16_Optimizer
from deepspeed.runtime.zero.parameter_offload import DeepSpeedZeRoOffload
from deepspeed.runtime.zero.stage3 import DeepSpeedZeroOptimizer_Stage3
from deepspeed.runtime.zero.stage_1_and_2 import DeepSpeedZeroOptimizer

from shardline import InvalidInputError, Shard


class Piece(NamedTuple):
    """`length` items of a parameter from number `start` on, which lie at `position` in a flat tensor."""

    parameter: Any
    start: int
    length: int
    position: int

    def of(self, flat: torch.Tensor) -> list[Shard]:
        shape = tuple(getattr(self.parameter, "ds_shape", self.parameter.shape))
        return Shard.flat(flat.detach().narrow(0, self.position, self.length), shape, self.start)


class Partition(NamedTuple):
    """What the inner optimizer takes for one parameter. Its moments are laid out as its master weights are."""

    group: int
    master: torch.Tensor
    pieces: list[Piece]
    """One for each parameter that any rank has in this partition. Some may be empty."""


def partitions_of(name: str, engine: Any) -> list[Partition]:
    zero = engine.optimizer
    if feature := _unknown_feature(engine):
        raise InvalidInputError(
            f"{name!r} uses {feature}, and Shardline cannot save the whole state of such an engine."
        )
    if zero is None or type(zero) is DeepSpeedZeRoOffload:  # This engine only evaluates.
        return []
    if type(zero) is DeepSpeedZeroOptimizer_Stage3:
        return [_of_stage_3(zero, number) for number in range(len(zero.fp16_groups))]
    if type(zero) is DeepSpeedZeroOptimizer:
        layouts = zero.single_partition_of_fp32_groups, zero.round_robin_bit16_groups, zero.bit16_groups_flat
    elif type(zero) is BF16_Optimizer:  # Stage 1 has this one if it accumulates gradients in float32.
        layouts = zero.fp32_groups_flat_partition, zero.bf16_groups, zero.bf16_groups_flat
    else:
        raise InvalidInputError(
            f"{name!r} has a {type(zero).__name__}, and Shardline knows only the optimizers of ZeRO. Set "
            "`zero_optimization.stage` to 1, 2 or 3."
        )
    return [
        _of_flat_group(number, dist.get_rank(zero.real_dp_process_group[number]), *layout)
        for number, layout in enumerate(zip(*layouts, strict=True))
    ]


def own_piece(parameter: Any, position: int = 0) -> Piece:
    """Stage 3 pads each parameter, and cuts it into equal ranges."""
    size, total = parameter.ds_tensor.ds_numel, parameter.ds_numel
    start = min(dist.get_rank(parameter.ds_process_group) * size, total)
    return Piece(parameter, start, min(size, total - start), position)


def _of_stage_3(zero: Any, number: int) -> Partition:
    pieces = [own_piece(each, zero.grad_position[zero.get_param_id(each)][1]) for each in zero.fp16_groups[number]]
    return Partition(zero.sub_group_to_group_id[number], zero.fp32_partitioned_groups_flat[number], pieces)


def _of_flat_group(number: int, rank: int, master: Any, parameters: list[Any], flat: torch.Tensor) -> Partition:
    """Stages 1 and 2 make a group's parameters views of one tensor, and cut that into equal ranges."""
    low, pieces = rank * len(master), []
    for each in parameters:
        if each.numel() and each.untyped_storage().data_ptr() != flat.untyped_storage().data_ptr():
            raise InvalidInputError("A parameter's `data` has been replaced, so ZeRO's layout no longer holds for it.")
        offset = each.storage_offset() - flat.storage_offset()
        first, end = max(offset, low), min(offset + each.numel(), low + len(master))
        pieces.append(Piece(each, first - offset, end - first, first - low) if first < end else Piece(each, 0, 0, 0))
    return Partition(number, master, pieces)


def _unknown_feature(engine: Any) -> str | None:
    zero, parameters = engine.optimizer, list(engine.module.parameters())
    features = {
        "pipeline parallelism": isinstance(engine, PipelineEngine),
        "tensor parallelism": engine.mp_world_size > 1 or engine.autotp_size() > 1,
        "DeepSpeed's experts": engine.has_moe_layers,
        "offloading to NVMe": getattr(zero, "swap_optimizer", False) or getattr(zero, "params_in_nvme_and_cpu", False),
        "partial offloading": getattr(zero, "backup_optimizer", None) is not None,
        "`offload_states`": getattr(zero, "offloaded_states", None),
        "quantized weights": any(getattr(each, "ds_tensor", each).dtype != each.dtype for each in parameters),
        "Muon": any(getattr(each, "use_muon", False) for each in parameters),
        "`data_efficiency`": engine.curriculum_learning_enabled() or engine.random_ltd_enabled(),
    }
    return next((feature for feature, is_used in features.items() if is_used), None)
