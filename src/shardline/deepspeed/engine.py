"""An engine's state, under names and shapes that depend neither on the world size nor on the ZeRO stage.

module.<name>                  the weights, buffers and extra state
own_buffers                    under stage 3, each rank's own buffers
master.<name>                  the optimizer's own copy of a weight
moments.<name>.<key>           what the optimizer has for each item of a weight
groups                         each group's names, options and step counts
scheduler, scaler and counts
"""

from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import torch

from shardline import InvalidInputError, PerRank
from shardline.adapter import Contents
from shardline.deepspeed.partitions import Partition, Piece, own_piece, partitions_of
from shardline.torch.tensors import dtype_named

_COUNTS = "global_steps", "global_samples", "skipped_steps"
_LOSS_SCALE = "cur_scale", "cur_iter", "last_overflow_iter", "cur_hysteresis"
_Moments = dict[str, torch.Tensor]


class EngineState:
    """Serves one save or one restore."""

    def __init__(self, name: str, engine: Any) -> None:
        self._name, self._engine, self._zero = name, engine, engine.optimizer
        self._partitions = partitions_of(name, engine)
        self._names = {each: _unwrapped(key) for key, each in engine.module.named_parameters()}
        if any(piece.parameter not in self._names for each in self._partitions for piece in each.pieces):
            raise InvalidInputError(f"The optimizer of {name!r} has a parameter that is not in its module.")
        self._filled: list[_Moments] = []
        self._without_masters: list[tuple[Piece, torch.Tensor]] = []

    def to_save(self, overlap: bool) -> dict[str, Any]:
        engine = self._engine
        counts_batches = engine._is_gradient_accumulation_boundary is None and engine.managed_gradient_accumulation()
        if counts_batches and engine.micro_steps % engine.gradient_accumulation_steps():
            raise InvalidInputError(
                f"{self._name!r} is accumulating gradients, which are not saved. Save after its last micro-batch."
            )
        entries = self._entries([self._moments_of(each) for each in self._partitions])
        if overlap:  # The next forward pass may change them.
            entries["module"] |= {name: buffer.clone() for name, buffer in self._buffers()}
        if self._engine.zero_optimization_partition_weights() and (buffers := dict(self._buffers())):
            entries["own_buffers"] = PerRank(buffers)  # In this stage, DeepSpeed's files give each rank its own back.
        return entries

    def buffer_names(self) -> list[str]:
        return [f"{self._name}.module.{name}" for name, _ in self._buffers()]

    def to_fill(self, contents: Contents) -> dict[str, Any]:
        """A fresh optimizer has no moments. It gets those that are made here only in `load`."""
        saved = self._saved_moments(contents)
        self._filled = [self._room_for_moments(each, saved[each.group]) for each in self._partitions]
        self._without_masters = [
            (piece, partition.master)
            for partition in self._partitions
            for piece in partition.pieces
            if self._name_of("module", piece) in contents and self._name_of("master", piece) not in contents
        ]
        entries = self._entries(self._filled)
        if f"{self._name}.own_buffers" in contents:
            entries["own_buffers"] = PerRank(None, merge=lambda _: {})
        return entries

    def load(self, entries: dict[str, Any]) -> None:
        """Take what a restore has put into the result of `to_fill`. Under stage 3 all ranks must call this."""
        engine, zero = self._engine, self._zero
        for name, module in self._with_extra_state():
            module.set_extra_state(entries["module"][name])
        own = entries["own_buffers"].value if "own_buffers" in entries else {}
        for name, buffer in self._buffers():
            if name in own and own[name].shape == buffer.shape:  # One that is resized has the first rank's values.
                buffer.detach().copy_(own[name].detach())
        for piece, master in self._without_masters:  # Each step overwrites a weight with its master.
            piece.copy_weight_to(master)
        if self._partitions:
            self._load_optimizer(entries["groups"])
            (counts,) = entries["counts"]
            for key in _COUNTS:
                setattr(engine, key, counts[key])
            engine.micro_steps = engine.global_steps * engine.gradient_accumulation_steps()
            if scaler := self._dynamic_scaler():
                vars(scaler).update({key: counts[key] for key in _LOSS_SCALE if key in counts})
        if engine.zero_optimization_partition_weights():  # It keeps small parameters gathered, and those are stale now.
            engine.empty_partition_cache()
            for parameter in self._names:  # So are the copies that `zero_hpz_partition_size` gathers from.
                parameter.ds_secondary_tensor = None
            if self._partitions:
                zero.checkpoint_event_epilogue()

    def _entries(self, moments: list[_Moments]) -> dict[str, Any]:
        module: dict[str, Any] = dict(self._buffers())
        module |= {name: each.get_extra_state() for name, each in self._with_extra_state()}
        for parameter, name in self._names.items():
            if not hasattr(parameter, "ds_tensor"):
                module[name] = parameter
            elif (piece := own_piece(parameter)).length:
                module[name] = piece.of(parameter.ds_tensor)
        entries: dict[str, Any] = {"module": module, "master": {}, "moments": {}}
        for partition, flats in zip(self._partitions, moments, strict=True):
            for piece in partition.pieces:
                if piece.length:
                    entries["master"][name := self._names[piece.parameter]] = piece.of(partition.master)
                    entries["moments"] |= {f"{name}.{key}": piece.of(flat) for key, flat in flats.items()}
        if self._partitions:
            counts = {key: getattr(self._engine, key) for key in _COUNTS}
            if scaler := self._dynamic_scaler():
                counts |= {key: getattr(scaler, key) for key in _LOSS_SCALE}
            entries |= {"groups": self._groups(), "counts": (counts,), "scheduler": self._engine.lr_scheduler}
            entries["scaler"] = getattr(self._zero, "torch_autocast_gradscaler", None)
        return {key: value for key, value in entries.items() if value}  # An empty dict would ask for all.

    def _groups(self) -> tuple[dict[str, Any], ...]:
        """A tuple is one plain value. The partitions of a group step together, so their counts are equal."""
        inner = self._zero.optimizer
        groups: tuple[dict[str, Any], ...] = tuple(
            {"names": [], "options": {key: each[key] for key in each if key not in ("params", "param_names")}}
            for each in inner.param_groups
        )
        for partition in self._partitions:
            group, state = groups[partition.group], inner.state.get(partition.master, {})
            group["names"] += [self._names[piece.parameter] for piece in partition.pieces]
            group["state"] = {key: value for key, value in state.items() if not _is_moment(value)}
        return groups

    def _load_optimizer(self, groups: tuple[dict[str, Any], ...]) -> None:
        inner = self._zero.optimizer
        saved = {name: number for number, group in enumerate(groups) for name in group["names"]}
        present = {name: number for number, group in enumerate(self._groups()) for name in group["names"]}
        moved = [name for name, number in present.items() if saved.get(name, number) != number]
        if moved or len(groups) != len(inner.param_groups):
            how = f"{moved[0]!r} was in group {saved[moved[0]]}" if moved else f"It had {len(groups)}"
            raise InvalidInputError(f"The optimizer of {self._name!r} must have the groups that were saved. {how}.")
        for own, group in zip(inner.param_groups, groups, strict=True):
            own.update(group["options"])
        trained = {number for name, number in present.items() if name in saved}
        for partition, moments in zip(self._partitions, self._filled, strict=True):
            group, state = groups[partition.group], dict[str, Any](moments)
            is_on_device = group["options"].get("fused") or group["options"].get("capturable")
            for key, value in group["state"].items() if partition.group in trained else ():
                device = partition.master.device if is_on_device else "cpu"
                state[key] = value.to(device, copy=True) if isinstance(value, torch.Tensor) else value
            inner.state[partition.master] = state
        if hasattr(self._zero, "_hp_optimizer_states_linked"):  # `safe_get_full_optimizer_state` reads these links.
            self._zero._hp_optimizer_states_linked = False
            if any(self._filled):
                self._zero._lazy_init_hp_params_optimizer_state()

    def _moments_of(self, partition: Partition) -> _Moments:
        state = self._zero.optimizer.state.get(partition.master, {})
        moments = {key: value for key, value in state.items() if _is_moment(value)}
        for key, moment in moments.items():
            if moment.shape != partition.master.shape:
                raise InvalidInputError(
                    f"The optimizer of {self._name!r} has a {key!r} without one item for each weight, so it could not "
                    "be split anew."
                )
        return moments

    def _saved_moments(self, contents: Contents) -> dict[int, dict[str, torch.dtype]]:
        """By group. A partition with only weights that were frozen gets its group's step count, so it needs these."""
        found = defaultdict[int, dict[str, torch.dtype]](dict)
        for partition in self._partitions:
            for piece in partition.pieces:
                for saved in contents.under(prefix := self._name_of("moments", piece) + "."):
                    if saved.is_array and (key := saved.name.removeprefix(prefix)) not in found[partition.group]:
                        found[partition.group][key] = dtype_named(saved.dtype, saved.name)
        return found

    def _room_for_moments(self, partition: Partition, dtypes: dict[str, torch.dtype]) -> _Moments:
        held = self._moments_of(partition)
        return {
            key: held[key] if key in held else torch.zeros_like(partition.master, dtype=dtype)
            for key, dtype in dtypes.items()
        }

    def _name_of(self, kind: str, piece: Piece) -> str:
        return f"{self._name}.{kind}.{self._names[piece.parameter]}"

    def _dynamic_scaler(self) -> Any:
        scaler = getattr(self._zero, "loss_scaler", None)
        return scaler if scaler and scaler.dynamic else None

    def _buffers(self) -> Iterator[tuple[str, torch.Tensor]]:
        for prefix, module in self._engine.module.named_modules():
            for name, buffer in module.named_buffers(prefix, recurse=False):
                if name.rpartition(".")[2] not in module._non_persistent_buffers_set:
                    yield _unwrapped(name), buffer

    def _with_extra_state(self) -> Iterator[tuple[str, Any]]:
        for prefix, module in self._engine.module.named_modules():
            if type(module).get_extra_state is not torch.nn.Module.get_extra_state:
                yield _unwrapped(f"{prefix}._extra_state".removeprefix(".")), module


def _is_moment(value: object) -> bool:
    return isinstance(value, torch.Tensor) and value.ndim > 0


def _unwrapped(name: str) -> str:
    return name.replace("_orig_mod.", "").replace("_checkpoint_wrapped_module.", "")
