"""The distributed optimizer's state as Shards that are views of its own memory.

Each data-parallel rank holds one flat range of a parameter's main copy and moments. To save those in a form that fits
any layout, Megatron first gathers whole parameters. Here each range is given as the few boxes that it covers in the
parameter's global tensor, under the names that Megatron's fully reshardable format uses.

That format stacks a weight's layers and experts in one tensor, which would have gaps where some of them are frozen. So
each gets a name of its own, such as `optimizer.state.exp_avg.<key>/<layer>/<expert>`.
"""

import copy
from collections import defaultdict
from collections.abc import Container, Iterator, Mapping
from dataclasses import replace
from typing import Any

from megatron.core.dist_checkpointing.dict_utils import nested_values
from megatron.core.dist_checkpointing.mapping import ShardedTensorFactory
from megatron.core.optimizer import ChainedOptimizer
from megatron.core.optimizer.distrib_optimizer import DistributedOptimizer

from shardline import InvalidInputError, Shard
from shardline.adapter import AnyCopy

OPTIONS = "optimizer_options."


def shards_of(optimizer: Any, described: Mapping[int, Any], is_loading: bool) -> Iterator[tuple[str, Any, list[Shard]]]:
    """Yield names, each with the model's ShardedTensor that it follows and this rank's Shards of it.

    `described` has the model's ShardedTensors and factories, by the `id` of their data.
    """
    for each in unchained(optimizer):
        _require_supported(each)
        if each.is_stub_optimizer:
            continue
        if is_loading and each.init_state_fn:
            each.init_state_fn(each.optimizer, each.config)  # Adam has no moments until its first step.
        if is_loading and _separate_counters not in each.optimizer._optimizer_load_state_dict_post_hooks.values():
            each.optimizer.register_load_state_dict_post_hook(_separate_counters)
        for parameter in each.model_param_gbuf_map:
            if id(parameter) not in described:
                raise InvalidInputError(
                    f"The optimizer has a parameter of shape {tuple(parameter.shape)} that is not in the state. Give "
                    "the `sharded_state_dict()` of every model chunk beside the optimizer."
                )
            yield from _shards_of_parameter(each, described[id(parameter)])


def unstacked(name: str, item: Any, shards: list[Shard], saved: Container[str] = ()) -> tuple[str, list[Shard]]:
    """Return the name and the Shards within the item's own layer, unless the stack is among the `saved` names."""
    if not (axes := item.prepend_axis_num) or name in saved:
        return name, shards
    return "/".join([name, *map(str, item.global_offset[:axes])]), [
        replace(each, data=each.data[(0,) * axes], global_shape=each.global_shape[axes:], offset=each.offset[axes:])
        for each in shards
    ]


def options_by_name(optimizers: Mapping[str, Any]) -> dict[str, AnyCopy]:
    """Return the `state_dict()` of each link of a chain. A rank whose layers are frozen does not know its step."""
    return {
        f"{OPTIONS}{key}/{number}": AnyCopy((each.state_dict(),))
        for key, optimizer in optimizers.items()
        for number, each in enumerate(unchained(optimizer))
        if getattr(each, "model_param_gbuf_map", None)
    }


def joined_options(saved: Mapping[str, Any]) -> dict[str, Any]:
    """Turn what `options_by_name` has saved into each optimizer's `state_dict()`."""
    chains = defaultdict[str, dict[int, Any]](dict)
    for name, (state,) in saved.items():
        key, _, number = name.removeprefix(OPTIONS).rpartition("/")
        chains[key][int(number)] = state
    return {key: [*map(links.get, range(max(links) + 1))] if max(links) else links[0] for key, links in chains.items()}


def unchained(optimizer: Any) -> list[Any]:
    return list(optimizer.chained_optimizers) if isinstance(optimizer, ChainedOptimizer) else [optimizer]


def _separate_counters(adam: Any) -> None:
    """With torch's own Adam, Megatron loads one step counter for all parameters, and each would then advance it."""
    for state in adam.state.values():
        if "step" in state:
            state["step"] = copy.deepcopy(state["step"])


def _require_supported(optimizer: Any) -> None:
    if not isinstance(optimizer, DistributedOptimizer):
        raise InvalidInputError(
            f"Only a distributed optimizer can be in the state as it is, and this is a {type(optimizer).__name__}. "
            "Give its `sharded_state_dict(...)` instead."
        )
    # With these options, the tensors that Megatron hands out are copies, and filling them would restore nothing.
    for config, option in (
        (optimizer.config, "use_precision_aware_optimizer"),
        (optimizer.config, "optimizer_cpu_offload"),
        (optimizer.ddp_config, "use_megatron_fsdp"),
    ):
        if getattr(config, option):
            raise InvalidInputError(f"Shardline cannot save or load a distributed optimizer with `{option}`.")


def _shards_of_parameter(optimizer: Any, item: Any) -> Iterator[tuple[str, Any, list[Shard]]]:
    # Megatron has no public call for either of these.
    held = optimizer._get_model_param_range_map(item.data)["param"]
    tensors = optimizer._get_main_param_and_optimizer_states(item.data)
    tensors.pop("step", None)  # The optimizer's `state_dict()` has it, once for all parameters.
    if len(tensors) == 1:
        raise InvalidInputError(f"The optimizer has no moments for {item.key!r}. Save or prepare after its first step.")
    replica = {
        "replica": optimizer.distributed_optimizer_instance_id,
        "replicas": optimizer.ddp_config.num_distributed_optimizer_instances,
    }
    for start, part in _parts_of(item):
        first, stop = max(start, held.start), min(start + part.data.numel(), held.end)
        if first >= stop:
            continue
        box = {"offset": part.global_offset, "shape": (1,) * part.prepend_axis_num + tuple(part.local_shape)}
        for kind, tensor in tensors.items():
            if tensor.shape != (held.size,):
                raise InvalidInputError(f"The optimizer's {kind!r} of {item.key!r} is not one number for each weight.")
            items = tensor.detach()[first - held.start : stop - held.start]
            shards = Shard.flat(items, part.global_shape, first - start, **box, **replica)
            yield f"optimizer.state.{kind}.{part.key}", part, shards


def _parts_of(item: Any) -> list[tuple[int, Any]]:
    """Return the ShardedTensors that a parameter is saved as, each after the number of its first item in the parameter.

    A factory cuts a parameter into parts with places of their own, such as the two halves of SwiGLU's weight.
    """
    if not isinstance(item, ShardedTensorFactory):
        return [(0, item)]
    parts, start = [], 0
    for part in sorted(nested_values(item.build()), key=lambda part: part.data.data_ptr()):
        if not part.data.is_contiguous() or part.data.data_ptr() != item.data.data_ptr() + start * item.data.itemsize:
            break
        parts.append((start, part))
        start += part.data.numel()
    if start != item.data.numel():
        raise InvalidInputError(
            f"The factory of {item.key!r} copies or reorders its parameter, so the optimizer's state for it cannot be "
            "saved or loaded in place. Only factories that cut a parameter along its first axis are supported."
        )
    return parts
