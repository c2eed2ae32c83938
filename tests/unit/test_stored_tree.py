"""The tree that is saved beside a state's leaves."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from shardline import InvalidInputError
from shardline.plan.boxes import Tensor
from shardline.state.names import Listing
from shardline.state.saved import Saved
from shardline.state.tree import PLACED, Branch, Tree, is_tree


def test_paths_come_back_from_the_packed_tree() -> None:
    paths = {"model.0.weight": ("model", "0.weight"), "groups.0.lr": ("groups", 0, "lr"), "step": ("step",)}
    ((name, data),) = Tree.of_paths(paths.values()).entries().items()
    assert is_tree(name) and Tree.unpack(data).paths() == paths


def test_other_bytes_are_refused() -> None:
    with pytest.raises(InvalidInputError, match="tree cannot be read"):
        Tree.unpack(b"no tree")


def test_a_listing_reads_only_the_pages_that_it_is_asked_about():
    names, read = sorted(f"{layer}.{key}" for layer in range(100) for key in ("b", "w", "w.scale")), []

    def read_page(page):
        read.append(page)
        return {name: Tensor(name, "int8", ()) for name in names[7 * page : 7 * page + 7]}

    listing = Listing(names[::7], read_page, may_be_renamed=False)
    assert "50.w" in listing and "50.x" not in listing and "" not in listing and listing.has_array_under("")
    assert len(read) <= 3
    for prefix in ("", "5", "50.", "50.w.", "50.x", "99.w.", "a"):
        assert listing.names_under(prefix) == [name for name in names if name.startswith(prefix)]
    assert sorted(read) == list(range(len(names[::7])))


keys = st.sampled_from(["a", "b", "a.b", "", 0, "0"])
states = st.dictionaries(keys, st.recursive(st.none(), lambda inner: st.dictionaries(keys, inner, max_size=3)))


def parts_of(state):
    def add(prefix, branch):
        tree.branches[prefix] = Branch({}, tuple(branch))
        for key in (key for key in branch if branch[key] is not None):
            add(f"{prefix}{key}.", branch[key])

    tree = Tree()
    add("", state)
    tree.notes = dict.fromkeys(tree.leaves(), (PLACED,))
    stored = Tree.unpack_all(data for part in tree.parts() for data in part.entries().values())
    assert stored == tree.parts()
    return stored


@given(st.lists(states, min_size=1, max_size=3))
def test_asking_for_one_leaf_of_all_ranks_agrees_with_listing_them(ranks):
    trees, listing = [part for state in ranks for part in parts_of(state)], Listing.of({})
    asked, listed = (Saved(listing, trees, {}, is_own).leaves for is_own in (False, True))
    names = {f"{prefix}{key}" for tree in trees for prefix, branch in tree.branches.items() for key in branch.keys}
    assert {name for name in (*names, "c", "a.c") if name in asked} == listed
