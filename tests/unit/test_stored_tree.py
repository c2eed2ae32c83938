"""The tree that is saved beside a state's leaves."""

import pytest

from shardline import InvalidInputError
from shardline.state.tree import Tree, is_tree


def test_paths_come_back_from_the_packed_tree() -> None:
    paths = {"model.0.weight": ("model", "0.weight"), "groups.0.lr": ("groups", 0, "lr"), "step": ("step",)}
    ((name, data),) = Tree.of_paths(paths.values()).entries().items()
    assert is_tree(name) and Tree.unpack(data).paths() == paths


def test_other_bytes_are_refused() -> None:
    with pytest.raises(InvalidInputError, match="tree cannot be read"):
        Tree.unpack(b"no tree")
