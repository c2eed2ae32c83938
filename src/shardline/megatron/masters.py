"""Gives loaded weights to their main copies, with which the optimizer's next step would otherwise overwrite them."""

from collections.abc import Iterable, Iterator
from typing import Any

from megatron.core.dist_checkpointing.mapping import ShardedTensor, ShardedTensorFactory
from megatron.core.optimizer.distrib_optimizer import DistributedOptimizer

from shardline.megatron.optimizer import unchained
from shardline.torch.instances import instances_of
from shardline.torch.tensors import identity_of


def refresh_main_copies(state: dict[str, Any], loaded: dict[str, Any], optimizers: Iterable[Any]) -> None:
    """Leave out those that were loaded themselves, as part of the state or of one of its distributed optimizers."""
    pairs = list(_pairs(state, loaded))
    places = {identity_of(tensor) for tensor, _ in pairs}
    with_optimizer = {weight for optimizer in optimizers for each in unchained(optimizer) for weight in _held_by(each)}
    stale = {
        weight: value.detach().flatten()
        for weight, value in pairs
        if getattr(weight, "main_param", None) is not None
        if weight not in with_optimizer and identity_of(weight.main_param) not in places
    }
    for optimizer in instances_of(DistributedOptimizer) if stale else ():
        for weight in stale.keys() & _held_by(optimizer):
            held = optimizer._get_model_param_range_map(weight)["param"]
            group, number = optimizer.model_param_group_index_map[weight]
            if optimizer.param_groups[group]["params"][number] is weight.main_param:  # An older one may be alive too.
                stale[weight] = stale[weight][held.start : held.end]
    for weight, value in stale.items():
        weight.main_param.detach().copy_(value.view_as(weight.main_param))


def _held_by(optimizer: Any) -> Iterable[Any]:
    """A rank that has no parameters for an optimizer gets only a stub."""
    return getattr(optimizer, "model_param_gbuf_map", ())


def _pairs(item: Any, loaded: Any) -> Iterator[tuple[Any, Any]]:
    """Yield each tensor with its loaded value. A factory may have loaded that into a copy."""
    if isinstance(item, ShardedTensor | ShardedTensorFactory):
        yield item.data, loaded
    elif isinstance(item, dict) and isinstance(loaded, dict):
        for key in item.keys() & loaded.keys():
            yield from _pairs(item[key], loaded[key])
    elif isinstance(item, list) and isinstance(loaded, list):
        for pair in zip(item, loaded, strict=False):
            yield from _pairs(*pair)
