"""Lets a module's own loading code convert the names that a checkpoint has to those that the module has now."""

import contextlib
import copy
import logging
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import torch
from torch.nn import Module

from shardline import NotFoundError
from shardline.adapter import Saved, beginnings, is_outline
from shardline.torch import kinds
from shardline.torch.modules import ModuleTarget
from shardline.torch.tensors import PLAIN_TYPES, Sharder

log = logging.getLogger("shardline")


class Conversion:
    """Where such code has a key that was not saved, it also gets all that was saved there under other keys."""

    def __init__(self, target: ModuleTarget, saved: Saved, is_saved: Callable[[str], bool]) -> None:
        self._target, prefix = target, f"{target.name}."
        self.spare: set[str] = set()
        self._lacking: set[str] = set()
        held = [key for key in target.state if isinstance(key, str)] if isinstance(target.state, dict) else []
        lacking = [key for key in held if not is_saved(prefix + key)]
        for path in target.converting if lacking else ():
            if own := [key for key in lacking if key.startswith(path)]:
                keys = {f"{key}" for form in saved.branches(prefix) for key in form.keys}
                keys = keys or {each.removeprefix(prefix) for each in saved.listing.names_under(prefix + path)}
                keys = {key for key in keys if key.startswith(path) and not is_outline(key)}
                if spare := {key for key in keys if target.state.keys().isdisjoint(beginnings(key))}:
                    self.spare |= spare
                    self._lacking.update(own)

    def state_to_fill(self, skips_missing: bool) -> Any:
        """With `skips_missing` a key that was not saved keeps its value, unless the module's code replaces that."""
        state = copy.copy(self._target.state)
        for key in () if skips_missing else self._lacking:
            del state[key]
        state.update(dict.fromkeys(sorted(self.spare)))
        return state

    @contextlib.contextmanager
    def watching(self, module: Module, sharder: Sharder) -> Iterator[None]:
        """Put this around the module's `load_state_dict`."""
        with contextlib.ExitStack() as hooks:
            for key in self._lacking:
                path, dot, attribute = key.rpartition(".")
                if (owner := self._target.submodules.get(path + dot)) is not None:
                    hook = partial(self._take, key, attribute, sharder)
                    hooks.enter_context(owner.register_load_state_dict_pre_hook(hook))
            hooks.enter_context(module.register_load_state_dict_post_hook(self._pass_over_spare))
            yield

    def _take(self, key: str, attribute: str, sharder: Sharder, _: Module, state: Any, prefix: str, *__: Any) -> None:
        """Run after the module's own hooks, which may make a whole tensor for a weight that is sharded."""
        name, held = f"{self._target.name}.{key}", self._target.state[key]
        if prefix + attribute not in state:
            raise NotFoundError(f"{name!r} was not saved, and its module has not made it from {min(self.spare)!r}.")
        whole = state[prefix + attribute]
        if isinstance(held, kinds.DTensor) and type(whole) in PLAIN_TYPES and whole.shape == held.shape:
            state[prefix + attribute] = sharded = torch.empty_like(held, requires_grad=False)
            for shard in sharder.views(name, sharded):
                sides = zip(shard.offset, shard.data.shape, strict=True)
                shard.data.copy_(whole.detach()[tuple(slice(at, at + size) for at, size in sides)])

    def _pass_over_spare(self, _: Module, keys: Any) -> None:
        """They may be another stage's."""
        spare = self._target.wrapped(dict.fromkeys(self.spare))
        if unused := [key for key in keys.unexpected_keys if key in spare]:
            log.warning("%r has no place for %r and %d more.", self._target.name, unused[0], len(unused) - 1)
            keys.unexpected_keys[:] = [key for key in keys.unexpected_keys if key not in spare]
