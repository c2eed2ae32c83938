"""Converts the outlines of checkpoint format 2 to trees.

An outline is a plain value within a branch. It is a tuple with a copy of the branch, in which each leaf says whether it
is a NumPy array. Or it has the keys of an OrderedDict, as strings. The other kinds only served checks.
"""

from collections.abc import Iterator, Mapping
from typing import Any

from shardline.state.names import items_of, outline_key
from shardline.state.recording import empty_like
from shardline.state.tree import ARRAY, Branch, Tree


def trees_of_outlines(outlines: Mapping[str, Any]) -> Iterator[Tree]:
    for entry, outline in outlines.items():
        name, _, key = entry.rpartition(".")
        match outline:
            case (dict() | list() | bool() as form,):
                _add(tree := Tree(is_exact=False), name, form)
                yield tree
            case (str(), *_) if key == outline_key([*outline, ""]):
                yield Tree({f"{name}.": Branch("OrderedDict", tuple(outline))}, is_exact=False)


def _add(tree: Tree, name: str, form: Any) -> None:
    if isinstance(form, dict | list):
        tree.branches[f"{name}."] = Branch(empty_like(form), tuple(key for key, _ in items_of(form)))
        for key, item in items_of(form):
            _add(tree, f"{name}.{key}", item)
    elif form:
        tree.notes[name] = (ARRAY,)
