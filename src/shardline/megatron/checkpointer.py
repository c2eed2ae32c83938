"""The `Checkpointer` that takes the place of Megatron's `dist_checkpointing.save` and `load`."""

import glob
import logging
from collections.abc import Mapping
from itertools import chain
from typing import Any, Literal, NoReturn

import torch
import torch.distributed as dist
from megatron.core.dist_checkpointing.dict_utils import (
    dict_list_map_inplace,
    dict_list_map_outplace,
    merge,
    nested_values,
)
from megatron.core.dist_checkpointing.mapping import ShardedObject, apply_factory_merges, is_main_replica
from megatron.core.dist_checkpointing.state_dict_utils import load_preprocess, save_preprocess
from megatron.core.dist_checkpointing.utils import extract_sharded_base

import shardline.torch
from shardline import InvalidInputError, Keyed, NotFoundError, PerRank, Pinned
from shardline.adapter import StoreAddress
from shardline.megatron.masters import refresh_main_copies
from shardline.megatron.optimizer import OPTIONS, joined_options, options_by_name, unstacked
from shardline.megatron.sharded import is_saved_here, model_shards, optimizer_shards, split_off_optimizers
from shardline.torch.extra_state import (
    has_engine,
    names_of_no_pickles,
    require_restorable_extra_state,
    require_safe_extra_state,
)
from shardline.torch.values import from_plain

log = logging.getLogger("shardline")

_COMMON = "common_state/shard_0_1"
"""Megatron's name for everything in the state that is not sharded."""
_MAIN_COPY = "optimizer.state.param."
_COMPARED = "not_sharded."
_NOT_COMPARED = {"args", "optimizer"}
"""In Megatron-LM, `args` has each rank's own number, and an optimizer's groups may be in another order on each rank."""


class Checkpointer(shardline.torch.Checkpointer):
    """Saves and loads a sharded state dict, in which the distributed optimizer itself stands for its state.

        def state(step):
            return {"iteration": step, "model": model.sharded_state_dict(), "optimizer": optimizer}

        with Checkpointer(store, "llama-400b") as ckpt:
            if loaded := ckpt.load(state(0)):
                model.load_state_dict(loaded["model"])
                optimizer.load_state_dict(loaded["optimizer"])
            for step in range(loaded["iteration"] + 1 if loaded else 1, end):
                train(model, optimizer)
                if step % 100 == 0:
                    ckpt.save(step, state(step))

    The options and the other calls are those of `shardline.torch.Checkpointer`.
    """

    stores_tree = False

    def __init__(
        self, store: StoreAddress, run: str, *, process_group: dist.ProcessGroup | None = None, **options: Any
    ) -> None:
        self._process_group = process_group
        super().__init__(store, run, process_group=process_group, **options)

    def adapt(self, state: Mapping[str, Any], overlap: bool) -> Mapping[str, Any]:
        optimizers, others = split_off_optimizers(state)
        sharded, common = save_preprocess(others, validate_access_integrity=False)  # The store checks the tiling.
        if has_engine():
            require_restorable_extra_state("", dict_list_map_outplace(lambda item: item.data, sharded), {})
        flat = _take_per_rank(common)
        # A load gives one part to all ranks. With these copies, the save fails if another rank's differs.
        flat |= {f"{_COMPARED}{key}": (common[key],) for key in sorted(common.keys() - _NOT_COMPARED, key=str)}
        for name, item, shards in chain(model_shards(sharded), optimizer_shards(optimizers.values(), state, None)):
            if is_saved_here(item):
                flat.setdefault(name, []).extend(shards)
        # Megatron stores each object in a list of one. A tuple is read back the same way, and stays one plain value.
        for item in nested_values(sharded):
            if isinstance(item, ShardedObject) and is_main_replica(item.replica_id):
                flat[item.unique_key] = (item.data,)
        if self.rank == 0:
            flat[_COMMON] = (common,)
        return super().adapt(flat | options_by_name(optimizers), overlap)

    # `rewind` and `cast` are off for the reasons that `shardline.Checkpointer.restore` and `RestoreOptions` give.
    # `broadcast` is off for those that `shardline.torch.Checkpointer.restore` gives. See journal/broadcast.md.
    def load(
        self,
        state: Mapping[str, Any],
        step: int | Literal["held", "sound"] | None = None,
        *,
        rewind: bool = False,
        cast: bool = False,
        broadcast: bool = False,
    ) -> dict[str, Any] | None:
        """Fill the state's tensors in place, and return the loaded state dict, or None if the run has no checkpoint.

        All ranks call this, and then give the result's entries to the `load_state_dict` of the model and the optimizer.
        The result also has all that was saved and is not sharded, so `load({})` reads just that part.
        `step`, `rewind`, `cast` and `broadcast` are as in `shardline.torch.Checkpointer.restore`.
        """
        loaded = list[dict[str, Any]]()
        with self.broadcasting(broadcast):
            self.restore_with(lambda pinned: loaded.append(self._load(pinned, state, cast)), step, rewind=rewind)
        return loaded[-1] if loaded else None

    def restore(self, *_: Any, **__: Any) -> NoReturn:
        """A sharded state dict cannot be filled in place, since its ShardedObjects and factories must be replaced."""
        raise InvalidInputError("Call `load` for a Megatron state. It returns what `load_state_dict` takes.")

    def wait_before_step(self, optimizer: Any) -> NoReturn:
        """Megatron's optimizers have no hooks."""
        raise InvalidInputError("With Megatron, call `wait_staged()` before `optimizer.step()`.")

    def _load(self, pinned: Pinned, state: Mapping[str, Any], cast: bool) -> dict[str, Any]:
        optimizers, others = split_off_optimizers(state)
        if optimizers and not any(name.startswith("optimizer.state.") for name in pinned.tensors):
            raise NotFoundError(
                f"Step {pinned.step} has no optimizer state that fits any layout. Leave the optimizer out to load only "
                "the weights, or import a checkpoint that was saved with --dist-ckpt-optim-fully-reshardable."
            )
        self._leave_out_generators_of_other_layouts(pinned, others)
        per_rank = _take_per_rank(others)
        sharded, local, factories = load_preprocess(others)
        sharded, _ = extract_sharded_base(sharded)
        flat: dict[str, Any] = {item.unique_key: None for item in nested_values(sharded) if _is_object(item)}
        flat |= per_rank
        flat[_COMMON], resized, replaced = None, set(), set()
        flat |= (options := {name: None for name in pinned.values if name.startswith(OPTIONS)})
        of_optimizers = optimizer_shards(optimizers.values(), state, pinned.tensors)
        for name, item, shards in chain(model_shards(sharded), of_optimizers):
            if cast and optimizers and name == item.key:
                main, within = unstacked(_MAIN_COPY + name, item, shards, pinned.tensors)
                if _is_main_copy_closer(pinned, name, main, item.data.dtype):
                    replaced.add(name)
                    name, shards = main, within
            flat.setdefault(name, []).extend(shards)
            saved = pinned.tensors.get(name) if item.allow_shape_mismatch else None
            if saved and any(saved.shape != tuple(each.global_shape) for each in shards):
                # The vocabulary's padding depends on the tensor-parallel size. New rows are zero, as in Megatron.
                resized.add(glob.escape(name))
                for shard in shards:
                    shard.data.zero_()
        self.fill(pinned, flat, cast=cast, resize=resized)
        flat[_COMMON][0].update(_left_out_by_rank_0(pinned, flat[_COMMON][0]))
        flat[_COMMON][0].update(joined_options({name: flat[name] for name in options}))
        if state:
            self._warn_of_unloaded_tensors(pinned, flat.keys() | replaced)
        exempt = names_of_no_pickles("", dict_list_map_outplace(lambda item: item.data, sharded))
        dict_list_map_inplace(lambda item: flat[item.unique_key][0] if _is_object(item) else item.data, sharded)
        loaded: dict[str, Any] = apply_factory_merges(merge(merge(flat[_COMMON][0], local), sharded), factories)
        require_safe_extra_state("", loaded, exempt)
        refresh_main_copies(split_off_optimizers(state)[1], loaded, optimizers.values())
        return loaded | per_rank

    def _leave_out_generators_of_other_layouts(self, pinned: Pinned, state: dict[str, Any]) -> None:
        """Megatron keeps one state for each pipeline stage and tensor-parallel rank, so no other layout can use it."""
        item = state.get("rng_state")
        is_absent = isinstance(item, ShardedObject) and item.unique_key not in pinned.values
        if item and is_absent and any(name.startswith(f"{item.key}/") for name in pinned.values):
            del state["rng_state"]
            if self.rank == 0:
                log.warning("'rng_state' is not loaded, since step %d was saved on another layout.", pinned.step)

    def _warn_of_unloaded_tensors(self, pinned: Pinned, mine: set[str]) -> None:
        """No rank can tell by itself, since each stage of a pipeline asks for other names."""
        names = sorted(pinned.tensors)
        asked = torch.tensor([name in mine for name in names], dtype=torch.uint8, device=torch.cuda.current_device())
        dist.all_reduce(asked, dist.ReduceOp.MAX, self._process_group)
        unloaded = [name for name, is_asked in zip(names, asked.tolist(), strict=True) if not is_asked]
        if unloaded and self.rank == 0:
            first, more = unloaded[0], len(unloaded) - 1
            log.warning("%r and %d more tensors were saved, but no rank has loaded them.", first, more)


def _is_main_copy_closer(pinned: Pinned, name: str, name_of_main: str, dtype: torch.dtype) -> bool:
    """In fp32 a weight is its own main copy. So if it was saved in bf16 or fp16, it must get the saved main copy."""
    weight, main = pinned.tensors.get(name), pinned.tensors.get(name_of_main)
    return bool(weight and main and dtype == torch.float32 and main.dtype == "float32" != weight.dtype)


def _left_out_by_rank_0(pinned: Pinned, common: dict[Any, Any]) -> dict[str, Any]:
    """Return what is not sharded, and was saved only by other ranks."""
    names = {name for name in pinned.values if name.startswith(_COMPARED)} - {f"{_COMPARED}{key}" for key in common}
    return {name.removeprefix(_COMPARED): from_plain(name, each)[0] for name, each in pinned.read_aside(names).items()}


def _take_per_rank(state: dict[str, Any]) -> dict[str, Any]:
    return {key: state.pop(key) for key in list(state) if isinstance(state[key], PerRank | Keyed)}


def _is_object(item: object) -> bool:
    return isinstance(item, ShardedObject)
