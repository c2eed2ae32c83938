"""A pytree's names, the tree that is stored of it, and the leaves that a restore adds to it."""

from collections.abc import Container, Mapping
from typing import Any

import jax
from jax.sharding import NamedSharding, SingleDeviceSharding

from shardline import InvalidInputError, Keyed, PerRank, Pinned, RestoreOptions
from shardline.adapter import (
    ITSELF,
    OBJECT,
    PER_RANK,
    PLACED,
    PLAIN_MAPPINGS,
    Later,
    Mode,
    Note,
    Rebuilder,
    Recorder,
    beginnings,
    blank_array,
    is_outline,
    notes_on,
    tree_entries,
)
from shardline.jax.arrays import is_array, is_key
from shardline.jax.places import Meshes, Place, meshes_of

_ON_DEVICES, _NONE = "jax", "none"


def is_list_of_keyed(node: object) -> bool:
    """Such a list is one leaf, so that its items go by their keys and not by their positions."""
    return type(node) is list and {*map(type, node)} == {Keyed}


def named_leaves(tree: Any, saved: Container[str] = ()) -> tuple[dict[str, Any], Any]:
    """Also return the structure. A tuple of Keyed is one leaf too, if the `saved` names show that it was stored so."""

    def is_leaf(path: Any, node: Any) -> bool:
        if type(node) is tuple and is_list_of_keyed(list(node)):
            return any(f"{_name_of(path)}.{each.key}" in saved for each in node)
        return is_list_of_keyed(node)

    leaves, paths = dict[str, Any](), dict[str, Any]()
    found, structure = jax.tree.flatten_with_path(tree, is_leaf, is_leaf_takes_path=True)
    for path, leaf in found:
        if (name := _name_of(path)) in leaves:
            first, second = jax.tree_util.keystr(paths[name]), jax.tree_util.keystr(path)
            raise InvalidInputError(f"The leaves {first} and {second} would both be named {name!r}. Rename one.")
        leaves[name], paths[name] = leaf, path
    return leaves, structure


class StoredTree:
    """One Checkpointer's. It walks a pytree again only if that has changed."""

    def __init__(self) -> None:
        self._made: tuple[object, dict[str, bytes]] = None, {}

    def entries(self, tree: Any, leaves: Mapping[str, Any], structure: Any) -> dict[str, Any]:
        notes = notes_on(pair for pair in leaves.items() if not is_array(pair[1]))
        arrays = {name: leaf for name, leaf in leaves.items() if is_array(leaf)}
        # A structure may hold arrays, which cannot be compared.
        evidence = (
            list(leaves),
            str(structure),
            notes,
            [(each.sharding, each.dtype, is_key(each) or (each.weak_type, each.format)) for each in arrays.values()],
        )
        if self._made[0] != evidence:
            meshes = meshes_of(arrays.values())
            all_notes = notes | {name: _note_of(leaf, meshes) for name, leaf in arrays.items()}
            _record(recorder := Recorder(), all_notes, "", tree)
            self._made = evidence, recorder.entries(lambda: all_notes, None)
        return tree_entries(self._made[1])


class Grown(Rebuilder):
    """Gives `like` a leaf for each that its lists, tuples, defaultdicts and empty dicts had gained by the save."""

    def __init__(self, pinned: Pinned, like: Any, options: RestoreOptions) -> None:
        self._contents = pinned.contents(**options)
        leaves, structure = named_leaves(like, self._contents)
        self._held = leaves
        super().__init__(pinned.saved(self._contents, leaves), self._contents.skips_missing)
        self._meshes = meshes_of(filter(is_array, leaves.values()))
        nodes = jax.tree.leaves_with_path(like, lambda node: node is None)
        self._nones = {_name_of(path) for path, node in nodes if node is None}
        grown = self._node("", jax.tree.unflatten(structure, leaves.values()), Mode.CHOSEN)()
        self.leaves, self.structure = named_leaves(grown, self._contents)

    def lost(self) -> list[str]:
        """Return what was saved where `like` has None, or a node that could not grow. Any other subset may be meant."""
        under = self.passed_over(lambda name: not is_outline(name) and self.leaves.keys().isdisjoint(beginnings(name)))
        return sorted(under + [name for name in self._nones if name in self._contents])

    def was_strong(self, name: str) -> bool:
        return self.saved.notes.get(name, ())[:2] == (_ON_DEVICES, False)

    def require_same_generators(self) -> None:
        """A typed key is stored as its integers, from which another generator would draw other numbers."""
        for name, leaf in self.leaves.items():
            match self.saved.notes.get(name):
                case kind, dtype if kind == PLACED and is_array(leaf) and is_key(leaf) and dtype != str(leaf.dtype):
                    raise InvalidInputError(
                        f"{name!r} was saved as {dtype}, and is {leaf.dtype} in `like`. Give it the saved `impl`, or "
                        "pass `cast=True` to draw other numbers from here on."
                    )

    def entry(self, name: str, held: Any, mode: Mode) -> Later:
        if held is not None and self._held.get(name) is held:
            return lambda: held
        if held is None and mode is Mode.CHOSEN and name in self._nones:
            self.watched.add(f"{name}.")
            return lambda: None
        return super().entry(name, held, mode)

    def is_branch(self, name: str, held: Any) -> bool:
        return _is_plain_node(held)

    def takes_leaf(self, name: str, held: Any, mode: Mode) -> bool:
        return False

    def can_make_leaf(self, name: str) -> bool:
        match self.saved.notes.get(name, ()):
            case kind, _, axes, *_ if kind == _ON_DEVICES:
                return not axes or axes in self._meshes
            case note:
                return note == (_NONE,) or (name in self._contents and note[:1] != (PLACED,))

    def leaf(self, name: str, held: Any, mode: Mode) -> Later:
        if held is not None:
            return self._node(f"{name}.", held, mode)
        made = self._blank(name)
        return lambda: made

    def _node(self, prefix: str, node: Any, mode: Mode) -> Later:
        """Walk a node whose keys are fixed."""
        if _is_leaf(node):
            return lambda: node
        children, structure = _children_of(node)
        self.needs_all[prefix] = False
        if not children or type(node) in (list, tuple):
            self.watched.add(prefix)
        later = [self.entry(f"{prefix}{key}", child, mode) for key, child in children]
        return lambda: jax.tree.unflatten(structure, [each() for each in later])

    def _blank(self, name: str) -> Any:
        if (saved := self._contents.get(name)) is None:
            return None
        if not saved.is_array:
            return PerRank(None) if saved.dtype == PER_RANK else ""
        match note := self.saved.notes.get(name):
            case kind, is_weak, *place if kind == _ON_DEVICES:
                return Place(*place).struct(saved.shape, saved.dtype, is_weak, self._meshes)
        return blank_array(saved, note)


def _record(recorder: Recorder, notes: dict[str, Note], prefix: str, node: Any) -> None:
    if node is None:
        notes[prefix[:-1]] = (_NONE,)
    elif not _is_leaf(node):
        children, _ = _children_of(node)
        recorder.add(prefix, node if _is_plain_node(node) else dict(children))
        if not _is_plain_node(node):
            notes[prefix + ITSELF] = (OBJECT,)
        for key, child in children:
            _record(recorder, notes, f"{prefix}{key}.", child)


def _note_of(leaf: Any, meshes: Meshes) -> Note:
    if is_key(leaf):
        return PLACED, str(leaf.dtype)
    if not isinstance(leaf.sharding, NamedSharding | SingleDeviceSharding):
        return (PLACED,)
    return _ON_DEVICES, leaf.weak_type, *Place.of(leaf, meshes)


def _name_of(path: Any) -> str:
    return str(jax.tree_util.keystr(path, simple=True, separator="."))


def _children_of(node: Any) -> tuple[list[tuple[str, Any]], Any]:
    found, structure = jax.tree.flatten_with_path(node, lambda path, _: bool(path), is_leaf_takes_path=True)
    return [(_name_of(path), child) for path, child in found], structure


def _is_leaf(node: Any) -> bool:
    return is_list_of_keyed(node) or bool(jax.tree_util.all_leaves([node]))


def _is_plain_node(node: Any) -> bool:
    return type(node) in (list, tuple, *PLAIN_MAPPINGS) and not _is_leaf(node)
