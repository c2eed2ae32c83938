"""Loads the steps of earlier releases, which went around the own code of an engine's module and optimizer.

That code has not seen what they saved, so it does not load it either. Whatever else it keeps stays as it is.
"""

import logging
from collections.abc import Mapping
from typing import Any

import torch

from shardline.adapter import Contents
from shardline.deepspeed.layers import Layers, saved_name
from shardline.deepspeed.optimizer import InnerOptimizer, Moments
from shardline.deepspeed.partitions import own_piece
from shardline.torch.protocols import as_no_placeholder

log = logging.getLogger("shardline")
_NOT_SAVED = "An earlier release saved this step without what the own `state_dict` of %r adds, so that is not restored."


def is_older(name: str, contents: Contents) -> bool:
    return f"{name}.groups" in contents and f"{name}.optimizer" not in contents


def _overrides(thing: object, base: type, method: str) -> bool:
    return getattr(getattr(thing, method), "__func__", None) is not getattr(base, method)


def _has_own_saving(module: torch.nn.Module) -> bool:
    """Such code may put what it keeps elsewhere under a buffer's own key, so the keys show nothing."""
    is_own = any(_overrides(module, torch.nn.Module, each) for each in ("state_dict", "_save_to_state_dict"))
    return bool(is_own or module._state_dict_pre_hooks or module._state_dict_hooks)


class OlderLayers(Layers):
    def to_fill(self) -> Any:
        self._buffers, self._with_extra_state = dict[str, torch.Tensor](), dict[str, Any]()
        for path, module in self._engine.module.named_modules():
            for key, buffer in module.named_buffers(path, recurse=False):
                if key.rpartition(".")[2] not in module._non_persistent_buffers_set:
                    self._buffers[saved_name(key)] = buffer
            if type(module).get_extra_state is not torch.nn.Module.get_extra_state:
                self._with_extra_state[saved_name(f"{path}._extra_state".removeprefix("."))] = module
        self._restored = self._buffers | {name: each.get_extra_state() for name, each in self._with_extra_state.items()}
        if any(map(_has_own_saving, self._engine.module.modules())):
            log.warning(_NOT_SAVED, self._prefix[:-1])
        self._restored |= {
            key: as_no_placeholder(each) for key, each in self._restored.items() if torch.is_tensor(each)
        }
        for weight, name in self.names.items():
            if not hasattr(weight, "ds_tensor"):
                self._restored[name] = weight
            elif (piece := own_piece(weight)).length:
                self._restored[name] = piece.of(weight.ds_tensor)
        return self._restored

    def load(self, own_entries: Mapping[str, Any], contents: Contents) -> None:
        for name, module in self._with_extra_state.items():
            module.set_extra_state(self._restored[name])
        for name, buffer in self._buffers.items():
            if name in own_entries and own_entries[name].shape == buffer.shape:
                buffer.detach().copy_(own_entries[name].detach())
        if self._is_split:
            self._engine.empty_partition_cache()


class OlderOptimizer(InnerOptimizer):
    def _take(self, groups: tuple[dict[str, Any], ...], moments: list[Moments], rest: dict[str, Any]) -> None:
        """There is no `rest`. Each group's options and counts are among the `groups`."""
        trained, optimizer = self._trained_groups(groups), self._optimizer
        hooks = optimizer._optimizer_state_dict_pre_hooks or optimizer._optimizer_state_dict_post_hooks
        if hooks or _overrides(optimizer, torch.optim.Optimizer, "state_dict"):
            log.warning(_NOT_SAVED, f"{self._name}.optimizer")
        for own, group in zip(optimizer.param_groups, groups, strict=True):
            own.update(group["options"])
        for partition, state in zip(self._partitions, map(dict, moments), strict=True):
            group = groups[partition.group]
            is_on_device = group["options"].get("fused") or group["options"].get("capturable")
            for key, value in group["state"].items() if partition.group in trained else ():
                device = partition.master.device if is_on_device else "cpu"
                state[key] = value.to(device, copy=True) if isinstance(value, torch.Tensor) else value
            optimizer.state[partition.master] = state
