"""A sharded state dict as the flat state that `shardline.torch` takes, under the names that Megatron saves it with."""

from collections.abc import Container, Iterable, Iterator, Mapping
from typing import Any

import torch
from megatron.core import parallel_state
from megatron.core.dist_checkpointing.dict_utils import dict_list_map_outplace, nested_values
from megatron.core.dist_checkpointing.mapping import ShardedTensor, ShardedTensorFactory
from megatron.core.optimizer import MegatronOptimizer

from shardline import InvalidInputError, Shard
from shardline.megatron.optimizer import shards_of, unstacked


def split_off_optimizers(state: Mapping[str, Any]) -> tuple[dict[str, Any], dict[str, Any]]:
    """Return the optimizers, and a copy of all other entries, since Megatron's own functions change what they get."""
    if not isinstance(state, Mapping):
        raise InvalidInputError(f"The state must be a sharded state dict, and is a {type(state).__name__}.")
    optimizers = {key: value for key, value in state.items() if isinstance(value, MegatronOptimizer)}
    others = {key: value for key, value in state.items() if key not in optimizers}
    for key, value in others.items():
        chained = [value, value.get(0)] if isinstance(value, dict) else []
        if any(isinstance(each, dict) and "param_state_sharding_type" in each for each in chained):
            raise InvalidInputError(
                f"{key!r} is a distributed optimizer's `sharded_state_dict()`. Put the optimizer itself in the state, "
                "so that it is saved with no gather and fits any layout."
            )
    return optimizers, dict_list_map_outplace(lambda item: item, others)


def optimizer_shards(
    optimizers: Iterable[Any], state: Mapping[str, Any], saved: Container[str] | None
) -> Iterator[tuple[str, Any, list[Shard]]]:
    """A load gives the `saved` names, since Megatron and earlier releases stack the layers."""
    items = (item for item in nested_values(dict(state)) if isinstance(item, ShardedTensor | ShardedTensorFactory))
    described = {id(item.data): item for item in items}
    for optimizer in optimizers:
        for name, item, shards in shards_of(optimizer, described, is_loading=saved is not None):
            own_name, own_shards = unstacked(name, item, shards, saved or ())
            yield own_name, item, own_shards


def model_shards(sharded: dict[str, Any]) -> Iterator[tuple[str, Any, list[Shard]]]:
    """Yield the name of each ShardedTensor, the ShardedTensor and its Shard. The factories must have been applied."""
    dense, expert = 1, 1
    if parallel_state.is_initialized():
        dense = parallel_state.get_data_parallel_world_size(with_context_parallel=True)
        expert = parallel_state.get_expert_data_parallel_world_size()
    for item in nested_values(sharded):
        if not isinstance(item, ShardedTensor):
            continue
        if type(item.data) not in (torch.Tensor, torch.nn.Parameter):
            raise InvalidInputError(
                f"The data of {item.key!r} is a {type(item.data).__name__}. Shardline can save and load only plain "
                "tensors of a Megatron model, which rules out FP8 and FP4 parameters."
            )
        shard = Shard(item.data.detach()[(None,) * item.prepend_axis_num], item.global_shape, item.global_offset)
        # Megatron numbers the data-parallel copies, but does not say how many there are. With the count they divide
        # the work. A wrong count could fail a save or slow it down, but could not change what is saved.
        count = expert if ".experts." in item.key else dense
        if len(ids := _replica_ids(item)) == 3 and ids[2] < count:
            shard.replica, shard.replicas = ids[2], count
        yield item.key, item, [shard]


def is_saved_here(item: Any) -> bool:
    """Whether this is the copy that Megatron would save, or one of that copy's data-parallel replicas."""
    return not any(_replica_ids(item)[:2])


def _replica_ids(item: Any) -> tuple[int, ...]:
    """Megatron's own layers give three, which count the pipeline, tensor-parallel and data-parallel copies."""
    return (item.replica_id,) if isinstance(item.replica_id, int) else tuple(item.replica_id)
