"""DCP's record of how a state was nested: for each flat name, the keys that led to it. Its converters need that."""

from collections.abc import Callable, Collection, Iterator, MutableMapping
from functools import cached_property
from typing import Any, cast

from shardline.adapter import Tree

_DEPTH_MAX = 100
"""A tree keeps the name of every level, so its size grows with the square of a path's length."""

_last: tuple[object, dict[str, bytes]] = None, {}


class LaterPaths(MutableMapping[str, Any]):
    """Reads the paths when they are first looked at, since that takes a launch and few programs want them."""

    def __init__(self, read: Callable[[], dict[str, Any]]) -> None:
        self._read = read

    @cached_property
    def _paths(self) -> dict[str, Any]:
        return self._read()

    def __getitem__(self, name: str) -> Any:
        return self._paths[name]

    def __setitem__(self, name: str, path: Any) -> None:
        self._paths[name] = path

    def __delitem__(self, name: str) -> None:
        del self._paths[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._paths)

    def __len__(self) -> int:
        return len(self._paths)

    def __repr__(self) -> str:
        return repr(self._paths)

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (self._paths,)


def are_paths(planner_data: object) -> bool:
    """A planner of the program's own may keep anything in their place."""
    return isinstance(planner_data, dict) and all(map(_is_path_of, planner_data.values(), planner_data))


def tree_entries(planner_data: object) -> dict[str, bytes]:
    """Return what a save adds to its state, so that an export can give the paths back."""
    global _last
    if (last := _last)[0] != planner_data:  # Making the tree takes far longer than this comparison.
        paths = cast(dict[str, Any], planner_data) if are_paths(planner_data) else {}
        tree = Tree.of_paths(paths.values())
        last = _last = dict(paths), tree.entries() if len(tree.branches) > 1 else {}
    return last[1]


def _is_path_of(path: object, name: object) -> bool:
    if not (isinstance(path, tuple) and 0 < len(path) <= _DEPTH_MAX):
        return False
    return {*map(type, path)} <= {str, int} and ".".join(map(str, path)) == name


def paths_in(tree: Tree, names: Collection[str]) -> dict[str, tuple[str | int, ...]]:
    """Say how each entry is nested, as DCP does: a list's positions are integers, and all other keys are strings."""
    known: dict[str, tuple[str | int, ...]] = {}
    for name, keys in tree.paths().items():
        prefix, known[name] = "", ()
        for key in keys:
            known[name] += (key if tree.branches[prefix].is_sequence else f"{key}",)
            prefix += f"{key}."

    def path_of(name: str) -> tuple[str | int, ...]:
        leaf = name  # One leaf of the state may be several entries, as a Keyed is.
        while leaf and leaf not in known:
            leaf = leaf.rpartition(".")[0]
        return (*known[leaf], name[len(leaf) + 1 :]) if leaf and leaf not in names else known.get(name, (name,))

    return {name: path_of(name) for name in names}
