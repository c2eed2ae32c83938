"""The form of a branch, where a fresh object cannot supply it and the dotted names of its leaves do not tell it.

Names do not tell a list from a dict or the key 0 from "0", and they have no order and no trace of an empty dict. So an
optimizer's nested state and a module's extra state are saved with an outline, which is a plain value beside their
leaves. So is an object's OrderedDict, for its order. A reader that knows nothing of outlines still finds every leaf.
"""

import copy
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import torch

from shardline import InvalidInputError, Keyed, PerRank, Shard
from shardline.adapter import Contents, Tensor, is_outline, numpy_dtype, outline_key, pack_value
from shardline.torch.low_bit import is_low_bit
from shardline.torch.tensors import PLAIN_TYPES, name_of
from shardline.torch.values import to_plain

PLAIN_MAPPINGS = dict, OrderedDict, Counter, defaultdict
LONE_ARRAY = outline_key([""]), (True,)
"""The key and the value that are saved under an extra state which is one NumPy array, and not a tensor."""
OWN_FORM = outline_key(["", ""])
"""Under extra state of only empty dicts, the key of a PerRank that has the key of the rank's outline."""


def is_extra_state(name: str) -> bool:
    return name.rpartition(".")[2] == "_extra_state"


class Regrown(dict[str, Any]):
    """Stands for a branch during a restore. It has room for each saved leaf, by its name within the branch."""

    kept: Any = None
    """The branch as it was, if the entries that only it has are to stay."""
    own: set[str]
    """The leaves and branches that this rank holds, if it has only some."""
    is_divided = False
    """Whether the others are other ranks'."""

    def branch(self) -> Any:
        """Call this when the leaves are filled."""
        (key,) = filter(is_outline, self)
        branch = _map_leaves(self[key][0], self._leaf, in_outline=True)
        if self.is_divided:
            _keep_only(branch, {each for path in self.own for each in _beginnings(path)})
        _add_absent(branch, self.kept)
        return branch

    def filler(self, held: Any) -> Callable[[], None]:
        """Return a function for when the branch's owner has loaded the new one.

        An owner that has changed nothing in the branch as it was may count on its being filled in place, as DCP does.
        The function then gives that the restored leaves too, wherever it has a place for them.
        """
        (key,) = filter(is_outline, self)
        restored: dict[str, Any] = {}
        _map_leaves(self[key][0], lambda path, kind: restored.setdefault(path, self._leaf(path, kind)), in_outline=True)
        # The leaves are kept, so that no new object gets the `id` of one.
        before = dict(_leaves_of(held))
        contents = {path: _bytes_of(leaf) for path, leaf in before.items() if not _is_filled(leaf, restored.get(path))}

        def fill() -> None:
            now = dict(_leaves_of(held))
            is_same = now.keys() == before.keys() and all(now[path] is before[path] for path in now)
            if is_same and all(_bytes_of(now[path]) == data for path, data in contents.items()):
                stale = (path for path in contents.keys() & restored if _differs(restored[path], contents[path]))
                _put_leaves(held, {path: _own_copy(restored[path]) for path in stale})

        return fill

    def _leaf(self, path: str, is_array: bool) -> Any:
        return np.asarray(self[path]) if is_array else self[path]


def outline_of(branch: Any) -> tuple[str, tuple[Any]] | None:
    """Return the key and the value to save within the branch, or None if it has a leaf that only a program can make."""
    leaves = dict(_leaves_of(branch))
    if "" in leaves or any(map(_is_own_kind, leaves.values())):
        return None
    outline = (_map_leaves(branch, lambda _, leaf: isinstance(leaf, np.ndarray)),)
    try:
        pack_value(outline)
    except (TypeError, ValueError):  # A key, or the factory of a defaultdict, is not plain.
        return None
    # With no leaves, only the names of the empty dicts can keep the outlines of different ranks apart.
    return outline_key(dict(branches_of("{}", branch)) if branch and not leaves else leaves), outline


def has_only_empty_dicts(branch: Any) -> bool:
    return bool(branch) and not any(_leaves_of(branch))


def is_of_another_rank(held: Any, own: Any, outlines: Iterable[Any]) -> bool:
    """Whether the branch has a dict that only other ranks have saved, as when the ranks have changed roles."""
    others = {path for each in outlines for path, _ in branches_of("", each)} - dict(branches_of("", own)).keys()
    return any(path in others for path, _ in branches_of("", held))


def regrown(
    name: str, held: Any, saved: Sequence[Tensor], blank: Callable[[Tensor], Any], options: Contents | None = None
) -> Regrown | None:
    """`saved` is all that is under `name`. Return None if that has no outline, or if the ranks saved different ones."""
    paths = {each.name.removeprefix(f"{name}."): each for each in saved}
    outlines = list(filter(is_outline, paths))
    if len(outlines) != 1 or (len(paths) > 1 and outlines != [outline_key(paths.keys() - outlines)]):
        return None
    leaves = dict(_leaves_of(held))
    if any(map(_is_own_kind, leaves.values())):
        return None
    grown = Regrown({path: room_for(each, leaves.get(path), blank, options) for path, each in paths.items()})
    if options and options.skips_missing:  # The new leaves are asked for, so that the restore reports them.
        taken = {each for path in paths for each in _beginnings(path)}
        new = (path for path in leaves if path and path not in taken and paths.keys().isdisjoint(_beginnings(path)))
        grown.update({path: leaves[path] for path in new})
        grown.kept = held
    return grown


def has_saved_leaves(name: str, held: Any, saved: Sequence[Tensor]) -> bool:
    """Whether the branch has just the leaves that were saved under `name`."""
    return {f"{name}.{path}" for path, _ in _leaves_of(held)} == {e.name for e in saved if not is_outline(e.name)}


def places_in(held: Any, saved: set[str]) -> set[str]:
    """Return the saved paths for which the branch has a place. A leaf may have become a branch, or the reverse."""
    leaves = {path for path, _ in _leaves_of(held)}
    taken = {each for path in leaves for each in _beginnings(path)}
    return {path for path in saved if path in taken or not leaves.isdisjoint(_beginnings(path))}


def branches_of(name: str, held: Any) -> Iterator[tuple[str, Any]]:
    """Yield `held` if it is a branch, and the branches within it, with their names."""
    if _is_branch(held):
        yield name, held
        for key, item in enumerate(held) if type(held) is list else held.items():
            yield from branches_of(f"{name}.{key}", item)


def is_replaceable(held: Any) -> bool:
    """Whether a saved value of another form may take its place."""
    is_usual = held is None or type(held) in (*PLAIN_TYPES, *PLAIN_MAPPINGS, np.ndarray)
    return is_usual or (_is_branch(held) and not any(_is_own_kind(leaf) for _, leaf in _leaves_of(held)))


def room_for(saved: Tensor, held: Any, blank: Callable[[Tensor], Any], options: Contents | None = None) -> Any:
    """Return what is held if it can take what was saved, and otherwise a blank. Only its owner can shard a tensor."""
    if not saved.is_array:
        return held if type(held) is tuple else None
    if not isinstance(held, np.ndarray | torch.Tensor):
        return blank(saved)
    if isinstance(held, torch.Tensor) and type(held) not in PLAIN_TYPES:
        return held
    dtype = str(held.dtype) if isinstance(held, np.ndarray) else name_of(held.dtype)
    now, grown = Tensor(saved.name, dtype, tuple(held.shape)), Tensor(saved.name, dtype, saved.shape)
    if (dtype, now.shape) == (saved.dtype, saved.shape) or (options and options.fits(now, saved)):
        return held
    room = grown if options and options.fits(grown, saved) else saved
    return blank_array(room) if isinstance(held, np.ndarray) else blank(room).to(held.device)


def blank_array(saved: Tensor) -> Any:
    return np.empty(saved.shape, numpy_dtype(saved.dtype))


def order_of(branch: Any) -> tuple[str, tuple[str, ...]] | None:
    """Return the key and the value that keep an OrderedDict's order. That of a module's entries means nothing."""
    if type(branch) is not OrderedDict or len(branch) < 2 or hasattr(branch, "_metadata"):
        return None
    keys = tuple(map("{}".format, branch))
    # No outline has a leaf without a name, so the two are never confused.
    return (outline_key([*keys, ""]), keys) if len(set(keys)) == len(keys) else None


def reorder(branch: OrderedDict[Any, Any], order: Sequence[str]) -> None:
    keys = {f"{key}": key for key in branch}
    for key in order:
        branch.move_to_end(keys[key])


def _beginnings(path: str) -> Iterator[str]:
    while path:
        yield path
        path = path.rpartition(".")[0]


def _keep_only(branch: Any, paths: set[str], prefix: str = "") -> None:
    """A list loses only its end, and a dict that has no leaves stays."""
    if _is_branch(branch):
        for key, item in reversed(list(enumerate(branch) if type(branch) is list else branch.items())):
            if f"{prefix}{key}" in paths:
                _keep_only(item, paths, f"{prefix}{key}.")
            elif any(_leaves_of(item)) and (type(branch) is not list or key == len(branch) - 1):
                del branch[key]


def _put_leaves(held: Any, restored: Mapping[str, Any], prefix: str = "") -> None:
    if _is_branch(held):
        for key, item in list(enumerate(held) if type(held) is list else held.items()):
            if (path := f"{prefix}{key}") in restored:
                held[key] = restored[path]
            else:
                _put_leaves(item, restored, f"{path}.")


def _is_filled(leaf: object, restored: object) -> bool:
    return leaf is restored and isinstance(leaf, torch.Tensor | np.ndarray)


def _differs(restored: object, data: bytes | None) -> bool:
    return isinstance(restored, torch.Tensor | np.ndarray) or _bytes_of(restored) != data


def _own_copy(leaf: Any) -> Any:
    """The program may yet load the new branch into the old one, and clear a list before it extends it."""
    return leaf if isinstance(leaf, torch.Tensor | np.ndarray) else copy.deepcopy(leaf)


def _bytes_of(leaf: object) -> bytes | None:
    try:
        return pack_value(to_plain("", leaf))
    except (InvalidInputError, TypeError, ValueError):  # A fresh value need not be one that can be saved.
        return None


def _add_absent(branch: Any, held: Any) -> None:
    if not (_is_branch(branch) and _is_branch(held)) or isinstance(branch, list) != isinstance(held, list):
        return
    if isinstance(branch, list):
        for item, old in zip(branch, held, strict=False):
            _add_absent(item, old)
        branch += held[len(branch) :]
        return
    keys = {f"{key}": key for key in branch}
    for key, old in held.items():
        if f"{key}" in keys:
            _add_absent(branch[keys[f"{key}"]], old)
        else:
            branch[key] = old


def _is_own_kind(leaf: Any) -> bool:
    if isinstance(leaf, torch.Tensor):
        return is_low_bit(leaf)
    if isinstance(leaf, np.ndarray):
        return leaf.dtype.kind not in "biufc" or leaf.dtype.char in "gG" or not leaf.dtype.isnative
    if isinstance(leaf, tuple):
        return any(isinstance(item, Shard | Keyed) for item in leaf)
    return isinstance(leaf, Shard | PerRank | Keyed | Mapping) or hasattr(leaf, "load_state_dict")


def _is_branch(value: Any) -> bool:
    """As `Tree` decides, for what has no leaf of its own kind: a list is one plain value unless it holds an array."""
    return type(value) in PLAIN_MAPPINGS or (type(value) is list and _holds_more_than_values(value))


def _holds_more_than_values(value: Any) -> bool:
    if type(value) is list or type(value) in PLAIN_MAPPINGS:
        return any(map(_holds_more_than_values, value if type(value) is list else value.values()))
    return isinstance(value, torch.Tensor | np.ndarray) or _is_own_kind(value)


def _leaves_of(value: Any, path: str = "") -> Iterator[tuple[str, Any]]:
    if not _is_branch(value):
        yield path.removesuffix("."), value
        return
    for key, item in enumerate(value) if type(value) is list else value.items():
        yield from _leaves_of(item, f"{path}{key}.")


def _map_leaves(value: Any, change: Callable[[str, Any], Any], path: str = "", in_outline: bool = False) -> Any:
    """In an outline, every list is a branch, and a leaf says whether it is a NumPy array."""
    if not (_is_branch(value) or (in_outline and type(value) is list)):
        return change(path.removesuffix("."), value)
    if type(value) is list:
        return [_map_leaves(item, change, f"{path}{key}.", in_outline) for key, item in enumerate(value)]
    changed = copy.copy(value)
    for key, item in value.items():
        changed[key] = _map_leaves(item, change, f"{path}{key}.", in_outline)
    return changed
