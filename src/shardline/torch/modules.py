"""A module's state, under names that do not depend on its wrappers.

`torch.compile` puts `_orig_mod.` in a `state_dict()`'s keys, and DDP puts `module.` there. A checkpoint has neither, so
that a job may resume with other wrappers.
"""

from collections import OrderedDict
from collections.abc import Callable, Iterable, Mapping
from functools import cached_property
from itertools import chain
from typing import Any

from torch.nn import DataParallel, Module
from torch.nn.parallel import DistributedDataParallel
from torch.nn.parameter import is_lazy

from shardline.adapter import Contents, beginnings, same_name_error
from shardline.torch.insides import without_code

_COMPILED, _PARALLEL = "_orig_mod", "module"
_WRAPPER_ENDS = f".{_COMPILED}", f".{_PARALLEL}"
_UNNAMED = "_checkpoint_wrapped_module", "_fsdp_wrapped_module"
"""These wrappers keep out of a `state_dict()`'s keys by themselves."""
_OF_TORCH = "torch.nn.", "torch.distributed.", "torch._dynamo.", "torch.jit.", "torch.optim."


def state_of(stateful: Any) -> Any:
    if _has_only_torch_s_state_dict(stateful):
        return stateful.state_dict(keep_vars=True)  # Detaching every DTensor would take longer than all else in a save.
    return without_code(stateful, stateful.state_dict())


def is_module_state(value: object) -> bool:
    """Torch gives a module's `state_dict()` an attribute with the version of each submodule, by its path."""
    return isinstance(value, dict) and "_metadata" in getattr(value, "__dict__", ())


def is_torch_s(function: Any) -> bool:
    return _module_of(function).startswith(_OF_TORCH)


def unwrapped_state(name: str, module: Module, state: Any) -> Any:
    """Return the module's `state_dict()` as it is saved."""
    paths = state._metadata if is_module_state(state) else dict(module.named_modules(remove_duplicate=False))
    wrappers = [path for path in paths if f".{path}".endswith(_WRAPPER_ENDS)]
    if not (wrappers and isinstance(state, dict)):
        return state
    unwrapped = _with_keys(name, state, unwrap := _unwrapper(module, wrappers))
    if is_module_state(state):
        unwrapped._metadata = {unwrap(f"{path}.")[:-1]: version for path, version in paths.items()}
    return unwrapped


def unwrapped_modules(module: Module) -> list[tuple[str, str, Module]]:
    """Return each submodule after the prefix of its saved keys and its real path. A wrapper precedes what it wraps."""
    modules = dict(module.named_modules(remove_duplicate=False))
    unwrap = _unwrapper(module, modules)
    return [(unwrap(f"{path}.") if path else "", path, each) for path, each in modules.items()]


def parameter_names(objects: Mapping[str, Any]) -> dict[str, int]:
    """Return the `id` of each parameter of the modules in a state, by its saved name."""
    return {
        f"{name}.{prefix}{key}": id(parameter)
        for name, module in objects.items()
        if isinstance(module, Module)
        for prefix, _, each in unwrapped_modules(module)
        for key, parameter in each.named_parameters(recurse=False, remove_duplicate=False)
    }


def renames(wanted: Iterable[str], contents: Contents) -> dict[str, str]:
    """Return the `rename` for those wanted names that a checkpoint has only with other wrappers in them.

    That is so for a bare `state_dict()`, and for what DCP or an earlier release has saved.
    """
    wanted = set(wanted)
    if not (absent := _by_bare_name(x for x in wanted if not (x in contents or contents.has_under(f"{x}.")))):
        return {}
    present = {each for name in contents.each_name_under("") for each in beginnings(name)}
    spare = _by_bare_name(present - {each for name in wanted for each in beginnings(name)})
    return {spare[bare][0]: names[0] for bare, names in absent.items() if len(names) == len(spare.get(bare, ())) == 1}


class ModuleTarget:
    """A module that is being restored."""

    def __init__(self, name: str, module: Module, contents: Contents) -> None:
        self.name, self._module = name, module
        for prefix, _, each in self._modules:
            tensors: Any = chain(each.named_parameters(recurse=False), each.named_buffers(recurse=False))
            for key, tensor in tensors:  # A lazy module's have no shape until its first pass.
                if is_lazy(tensor) and (saved := contents.get(f"{name}.{prefix}{key}")):
                    tensor.materialize(saved.shape)
        self._wrapped = state_of(module)
        self.state = unwrapped_state(name, module, self._wrapped)

    def loads_by_itself(self, key: str) -> bool:
        """Whether other code than torch's own loads this key. Such code may take any keys and shapes."""
        return "" in self._self_loading or not self._self_loading.isdisjoint(f"{each}." for each in beginnings(key))

    def wrapped(self, state: Any) -> Any:
        """Return a restored state under the keys that the module loads."""
        if not isinstance(state, dict):
            return state
        keys, paths = dict(zip(self.state, self._wrapped, strict=True)), {each[0]: each[1] for each in self._modules}

        def wrap(key: str) -> str:
            prefix = next((f"{each}." for each in beginnings(key) if f"{each}." in paths), "")
            return _without(f"{paths[prefix]}.{key.removeprefix(prefix)}".removeprefix("."), *_UNNAMED)

        wrapped = _with_keys(self.name, state, lambda key: keys.get(key) or wrap(key))
        if is_module_state(self._wrapped):
            saved = {_without(f"{path}.", *_UNNAMED): each for path, each in getattr(state, "_metadata", {}).items()}
            versions = {path: saved[prefix or "."] for prefix, path, _ in self._modules if (prefix or ".") in saved}
            wrapped._metadata = self._wrapped._metadata | versions
        return wrapped

    @cached_property
    def submodules(self) -> dict[str, Module]:
        """By the prefix of their saved keys."""
        return {prefix: module for prefix, _, module in self._modules}

    @cached_property
    def converting(self) -> set[str]:
        """The prefixes under which loading code may convert keys. Of torch's own, that of `weight_norm` does."""
        hooks = ((prefix, hook) for prefix, _, module in self._modules for hook in _loading_hooks(module))
        return self._self_loading | {prefix for prefix, hook in hooks if _module_of(hook).startswith("torch.nn.utils.")}

    @cached_property
    def _modules(self) -> list[tuple[str, str, Module]]:
        return unwrapped_modules(self._module)

    @cached_property
    def _self_loading(self) -> set[str]:
        return {prefix for prefix, _, module in self._modules if _has_own_loading(module)}


def _has_own_loading(module: Module) -> bool:
    return not all(map(is_torch_s, (module.load_state_dict, module._load_from_state_dict, *_loading_hooks(module))))


def _loading_hooks(module: Module) -> list[Any]:
    return [getattr(each, "hook", each) for each in module._load_state_dict_pre_hooks.values()]


def _module_of(function: Any) -> str:
    return str(getattr(getattr(function, "func", function), "__module__", ""))


def _unwrapper(module: Module, paths: Iterable[str]) -> Callable[[str], str]:
    """`module` is an ordinary attribute too, so it counts as a wrapper's only where its parent is one."""
    parents = [path.removesuffix(_PARALLEL) for path in paths if f".{path}".endswith(f".{_PARALLEL}")]
    modules = dict(module.named_modules(remove_duplicate=False)) if any(parents) else {"": module}
    parallel = [
        _without(parent, _COMPILED, *_UNNAMED)
        for parent in reversed(parents)
        if isinstance(modules.get(parent[:-1]), DistributedDataParallel | DataParallel)
    ]

    def unwrap(key: str) -> str:
        key = _without(key, _COMPILED, *_UNNAMED)
        for parent in parallel:
            if key.startswith(wrapper := f"{parent}{_PARALLEL}."):
                key = parent + key.removeprefix(wrapper)
        return key

    return unwrap


def _without(name: str, *wrappers: str) -> str:
    for wrapper in wrappers:
        while wrapper in name and f".{wrapper}." in f".{name}":
            name = f".{name}".replace(f".{wrapper}.", ".")[1:]
    return name


def _by_bare_name(names: Iterable[str]) -> dict[str, list[str]]:
    found: dict[str, list[str]] = {}
    for name in names:
        found.setdefault(_without(name, _COMPILED, _PARALLEL, *_UNNAMED), []).append(name)
    return found


def _with_keys(name: str, state: Any, change: Callable[[str], str]) -> Any:
    changed: dict[Any, Any] = OrderedDict()
    for key, item in state.items():
        if (new := change(key) if isinstance(key, str) else key) in changed:
            raise same_name_error(f"{name}.{new}")
        changed[new] = item
    return changed


def _has_only_torch_s_state_dict(stateful: Any) -> bool:
    """Whether no code of the program's would see the entries. If it got the parameters, it could change them."""
    # The method may have been replaced on the object itself, as torch's `_patch_model_state_dict` does.
    if getattr(stateful.state_dict, "__func__", None) is not Module.state_dict:
        return False
    usual = Module.state_dict, Module._save_to_state_dict
    modules, seen = [stateful.state_dict.__self__], set[int]()
    for module in modules:  # `modules()` would build a name for each.
        seen.add(id(module))
        kind, attributes = type(module), vars(module)
        if (kind.state_dict, kind._save_to_state_dict) != usual or "state_dict" in attributes:
            return False
        if "_modules" not in attributes or "_state_dict_hooks" not in attributes:  # TorchScript keeps them elsewhere.
            return False
        if attributes["_state_dict_hooks"] and not all(map(_only_renames, attributes["_state_dict_hooks"].values())):
            return False
        modules += [child for child in attributes["_modules"].values() if child is not None and id(child) not in seen]
    return True


def _only_renames(hook: object) -> bool:
    """Activation checkpointing gives most layers of a large model such a hook."""
    return getattr(hook, "__module__", None) == "torch.distributed.algorithms._checkpoint.checkpoint_wrapper"
