"""An engine's module, through its own `state_dict`, `load_state_dict` and hooks.

ZeRO owns the weights, so each is saved once, under its own name, and is filled in place. All else is what the module's
`state_dict()` has. Under stage 3 the module's code sees every weight empty, as it does with DeepSpeed's files.
"""

import contextlib
import copy
import functools
from collections.abc import Iterator, Mapping
from typing import Any

import torch

from shardline import Shard
from shardline.adapter import Contents, items_of
from shardline.deepspeed.partitions import Piece, own_piece
from shardline.torch.protocols import as_no_placeholder
from shardline.torch.tensors import identity_of


class Layers:
    """Serves one save or one restore."""

    def __init__(self, name: str, engine: Any) -> None:
        self._prefix, self._engine = f"{name}.module.", engine
        self._is_split = engine.zero_optimization_partition_weights()
        self._weights = {_key_of(path): each for path, each in engine.module.named_parameters()}
        self.names = {each: saved_name(key) for key, each in self._weights.items()}
        self._others = self._all_but_weights()
        self._restored: dict[str, Any] = {}

    def to_save(self, overlap: bool) -> torch.nn.Module:
        if overlap:  # The next forward pass may change them.
            tensors = {key: each for key, each in self._others.items() if torch.is_tensor(each) and each.numel()}
            self._others.update({key: each.clone() for key, each in tensors.items()})
        weights = {key: _part_to_save(each) for key, each in self._weights.items()}
        return self._stand_in({key: each for key, each in weights.items() if each is not None})

    def to_fill(self) -> torch.nn.Module:
        return self._stand_in({key: shards for key, each in self._weights.items() if (shards := _part_to_fill(each))})

    def frozen(self) -> set[str]:
        return {self._prefix + name for each, name in self.names.items() if not each.requires_grad}

    def read_aside(self) -> set[str]:
        """The weights of which this rank has no part."""
        split = (each for each in self.names if hasattr(each, "ds_tensor"))
        return {self._prefix + self.names[each] for each in split if not own_piece(each).length}

    def own_entries(self) -> dict[str, Any]:
        """Under stage 3, DeepSpeed's files give each rank its own back."""
        return {saved_name(key): each for key, each in self._others.items()} if self._is_split else {}

    def keys_of_others(self) -> list[str]:
        """Those of all that a restore has read besides the weights."""
        return [saved_name(key) for key in self._restored if key not in self._weights]

    def unsynchronized(self) -> Iterator[str]:
        """DeepSpeed keeps only the weights equal on all ranks."""
        for key, each in self._others.items():
            yield from _names_in(self._prefix + saved_name(key), each)

    def load(self, own_entries: Mapping[str, Any], contents: Contents) -> None:
        """Call this once a restore has filled the result of `to_fill`."""
        loaded = {key: each for key, each in self._restored.items() if key not in self._weights}
        for key, each in loaded.items():
            saved = contents.get(self._prefix + (name := saved_name(key)))
            is_resized = saved and saved.is_array and saved.shape != each.shape  # It has the first rank's values.
            loaded[key] = each if is_resized else own_entries.get(name, each)
        if self._is_split:  # It keeps small weights gathered, and those are stale now.
            self._engine.empty_partition_cache()
        # A weight that the module leaves out of its `state_dict()` has been restored all the same.
        hook = self._engine.module.register_load_state_dict_post_hook(lambda _, keys: keys.missing_keys.clear())
        with hook, self._emptied_weights():
            (state := self._engine.module_state_dict()).update(loaded)
            if hasattr(self._restored, "_metadata"):
                state._metadata = self._restored._metadata
            self._engine.load_module_state_dict({"module": state})

    def _all_but_weights(self) -> Any:
        paths = {_key_of(path) for path, _ in self._engine.module.named_parameters(remove_duplicate=False)}
        with self._emptied_weights():
            state = self._engine.module_state_dict()
            storages = {each.untyped_storage() for each in self._weights.values()}  # An empty tensor has no address.
        places = {identity_of(each) for each in self._weights.values() if each.numel()}
        for key, each in list(state.items()):
            is_weight = torch.is_tensor(each) and (
                identity_of(each) in places if each.numel() else each.untyped_storage() in storages
            )
            if key in paths or is_weight:
                del state[key]
            elif torch.is_tensor(each):
                state[key] = as_no_placeholder(each)
        return state

    def _stand_in(self, weights: dict[str, Any]) -> torch.nn.Module:
        """It has the module's layers and hooks, from which a restore tells what may take any key or shape."""
        module, state = self._engine.module, copy.copy(self._others)
        state.update(weights)

        @functools.wraps(module.load_state_dict)
        def take(restored: dict[str, Any]) -> None:
            self._restored = restored

        stand_in: torch.nn.Module = object.__new__(type(module))
        vars(stand_in).update(vars(module), state_dict=lambda: state, load_state_dict=take)
        return stand_in

    @contextlib.contextmanager
    def _emptied_weights(self) -> Iterator[None]:
        """DeepSpeed's own way to do that needs collectives."""
        gathered = {each: each.data for each in self._weights.values() if hasattr(each, "ds_tensor") and each.numel()}
        try:
            for each in gathered:
                each.data = each.new_empty(0)
            yield
        finally:
            for each, data in gathered.items():
                each.data = data


def _part_to_save(weight: Any) -> Any:
    if not hasattr(weight, "ds_tensor"):
        return weight
    return piece.of(weight.ds_tensor) if (piece := own_piece(weight)).length else None


def _part_to_fill(weight: Any) -> list[Shard]:
    """A rank that has no part reads one item aside, so that the restore neither makes the weight nor warns of it."""
    if not hasattr(weight, "ds_tensor"):
        return [Shard(weight.detach(), tuple(weight.shape), (0,) * weight.ndim)]
    if (piece := own_piece(weight)).length:
        return piece.of(weight.ds_tensor)
    return Piece(weight, 0, 1, 0).of(weight.new_empty(1)) if weight.ds_numel else []


def _names_in(name: str, value: Any) -> Iterator[str]:
    yield name
    for key, item in items_of(value) if isinstance(value, Mapping | list) else ():
        yield from _names_in(f"{name}.{key}", item)


def _key_of(path: str) -> str:
    return path.replace("_checkpoint_wrapped_module.", "")


def saved_name(key: str) -> str:
    return _key_of(key).replace("_orig_mod.", "")
