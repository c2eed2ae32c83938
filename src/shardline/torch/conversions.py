"""Lets a module's own loading code convert the names that a checkpoint has to those that the module has now."""

import contextlib
import copy
import logging
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from functools import cached_property, partial
from typing import Any

import torch
from torch.nn import Module

from shardline import NotFoundError
from shardline.adapter import Saved, beginnings, is_outline, prefixes_above
from shardline.torch import kinds
from shardline.torch.modules import ModuleTarget
from shardline.torch.tensors import PLAIN_TYPES, Sharder, parts_of

log = logging.getLogger("shardline")


class Conversion:
    """Where such code has a key that was not saved, it also gets all that was saved there under other keys."""

    def __init__(self, target: ModuleTarget, saved: Saved, is_saved: Callable[[str], bool]) -> None:
        self._target, prefix = target, f"{target.name}."
        self.spare: set[str] = set()
        self._lacking: set[str] = set()
        self._saved, self._given, self._skipped = saved, dict[str, Any](), dict[str, Any]()
        self.confirmed: set[str] = set()
        """The names in `sources` that the module's code has indeed given that saved entry, as it was."""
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

    @cached_property
    def sources(self) -> dict[str, str]:
        """For a weight that was not saved, the name of the entry that the module's code is likely to give it.

        That code runs only once all is read, and by then the optimizer must have asked for the weight's moments.
        """
        prefix, state, listing = f"{self._target.name}.", self._target.state, self._saved.listing
        in_order = dict.fromkeys(
            [*(f"{key}" for x in self._saved.branches(prefix) for key in x.keys), *sorted(self.spare)]
        )
        free, found = defaultdict[object, list[str]](list), dict[str, str]()
        for key in filter(self.spare.__contains__, in_order):
            if (saved := listing.get(prefix + key)) and saved.is_array:
                free[saved.shape].append(key)
        for key in filter(self._lacking.__contains__, state if self._lacking else ()):
            if isinstance(held := state[key], torch.Tensor) and (alike := free[tuple(held.shape)]):
                near = (each for above in prefixes_above(key) for each in alike if each.startswith(above))
                alike.remove(source := next(near))
                found[prefix + key] = prefix + source
        return found

    def state_to_fill(self, skips_missing: bool) -> Any:
        """With `skips_missing` a key that was not saved keeps its value, unless the module's code replaces that."""
        state = copy.copy(self._target.state)
        for key in () if skips_missing else self._lacking:
            del state[key]
        state.update(dict.fromkeys(sorted(self.spare)))
        return state

    def state_to_load(self, restored: Any) -> Any:
        """Such code may convert only if a key is absent, so a skipped one that it is likely to make comes after it."""
        prefix = f"{self._target.name}."
        self._given = {prefix + key: restored.get(key) for key in self.spare}
        for key in (name.removeprefix(prefix) for name in self.sources):
            if key in restored and "".join(key.rpartition(".")[:2]) in self._target.submodules:
                self._skipped[key] = restored.pop(key)
        return restored

    @contextlib.contextmanager
    def watching(self, module: Module, sharder: Sharder) -> Iterator[None]:
        """Put this around the module's `load_state_dict`."""
        with contextlib.ExitStack() as hooks:
            hooks.callback(self._given.clear)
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
        if prefix + attribute not in state and key in self._skipped:
            state[prefix + attribute] = self._skipped[key]
            return
        if prefix + attribute not in state:
            raise NotFoundError(f"{name!r} was not saved, and its module has not made it from {min(self.spare)!r}.")
        whole = state[prefix + attribute]
        if name in self.sources and _is_as_it_was(whole, self._given[self.sources[name]]):
            self.confirmed.add(name)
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


def _is_as_it_was(made: Any, saved: Any) -> bool:
    if made is saved or not (isinstance(made, torch.Tensor) and isinstance(saved, torch.Tensor)):
        return made is saved
    made, saved = parts_of(made)[-1], parts_of(saved)[-1]
    return {type(made), type(saved)} <= {*PLAIN_TYPES} and torch.equal(made, saved.to(made.device, made.dtype))


class Conversions:
    """Those of all modules in one restore."""

    def __init__(self, modules: Mapping[str, ModuleTarget], saved: Saved, is_saved: Callable[[str], bool]) -> None:
        found = {prefix: Conversion(each, saved, is_saved) for prefix, each in modules.items()}
        self.by_prefix = {prefix: each for prefix, each in found.items() if each.spare}
        self.sources = {name: source for each in self.by_prefix.values() for name, source in each.sources.items()}
        self.loads: dict[str, Callable[[], Any]] = {}
        """By prefix, what has the module load its state, unless it has done so."""

    def is_confirmed(self, name: str) -> bool:
        """Whether the weight has got the entry that `sources` names. Call this only once all is read."""
        prefix = next(prefix for prefix, each in self.by_prefix.items() if name in each.sources)
        self.loads[prefix]()
        return name in self.by_prefix[prefix].confirmed
