"""One rule, over random nested states: whatever commits comes back as it was, or else the save refuses it by name.

A fresh state that does not fit is filled rightly too, unless the restore refuses it or warns.
"""

import contextlib
import copy
import itertools
import logging
import secrets
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Iterator
from fractions import Fraction
from typing import Any
from unittest import mock

import ml_dtypes
import numpy as np
import pytest
import torch
from harness import PATIENCE, Cluster
from hypothesis import Phase, given, settings
from hypothesis import strategies as st

import shardline.torch
from shardline import Checkpointer, InvalidInputError, Keyed, NotFoundError, PerRank

KEYS = st.sampled_from(["a", "b", "a.b", "0", 0, 1])
SHAPES = st.sampled_from([(), (0,), (2,), (2,), (2, 2)])
SCALARS = st.sampled_from(
    [None, True, 0, 1, 1 << 70, -0.0, 2.5, float("nan"), 1j, "", "é", b"\0", np.int64(5), ml_dtypes.bfloat16(1.5)]
)


def array_of(shape: tuple[int, ...], dtype: Any, first: int) -> Any:
    return np.arange(first, first + np.prod(shape, dtype=int)).astype(dtype).reshape(shape)


ARRAYS = st.builds(array_of, SHAPES, st.sampled_from(["f4", "f4", ">i2", ml_dtypes.bfloat16]), st.integers(1, 3))
TENSORS = st.builds(array_of, SHAPES, st.sampled_from(["f4", "f4", "i8"]), st.integers(1, 3)).map(torch.from_numpy)


class Owner:
    """A Stateful object. `Extra` is one that takes whatever it gave."""

    def __init__(self, value: Any) -> None:
        self.value = value

    def state_dict(self) -> Any:
        return {"value": self.value}

    def load_state_dict(self, state: Any) -> None:
        self.value = state["value"]


class Extra(torch.nn.Module):
    def __init__(self, value: Any) -> None:
        super().__init__()
        self.value = value

    def get_extra_state(self) -> Any:
        return self.value

    def set_extra_state(self, state: Any) -> None:
        self.value = state


WRAPPERS = PerRank, Keyed, Owner, Extra


def states(is_torch: bool) -> st.SearchStrategy[Any]:
    def containers(inner: st.SearchStrategy[Any]) -> st.SearchStrategy[Any]:
        lists, dicts = st.lists(inner, max_size=3), st.dictionaries(KEYS, inner, max_size=3)
        kinds = [lists, lists.map(tuple), lists.map(deque), dicts, dicts.map(OrderedDict), dicts.map(Counter)]
        return st.one_of(*kinds, dicts.map(lambda items: defaultdict(list, items)))

    def branches(inner: st.SearchStrategy[Any]) -> st.SearchStrategy[Any]:
        owners = [inner.map(Owner), values.map(Extra)] if is_torch else []
        return st.one_of(containers(inner), *owners)

    leaves = st.one_of(SCALARS, ARRAYS, TENSORS if is_torch else ARRAYS)
    values = st.recursive(leaves, containers, max_leaves=4)
    wrapped = st.one_of(leaves, values, values.map(PerRank), st.builds(Keyed, KEYS, values))
    entries = st.recursive(wrapped, branches, max_leaves=5)
    unsaveable = st.sampled_from([Fraction(1, 2), "\ud800", np.array([None])])
    return st.fixed_dictionaries({"first": entries, "second": entries, "third": st.one_of(*[leaves] * 3, unsaveable)})


def facts(value: Any) -> Any:
    """All that must come back. Only the order of a dict's keys is left out."""
    if isinstance(value, torch.Tensor):
        return "tensor", facts(value.numpy())
    if isinstance(value, np.ndarray):
        return "array", value.dtype, value.shape, value.tobytes()
    if isinstance(value, WRAPPERS):
        return type(value), facts(value.value)
    if isinstance(value, dict):
        return type(value), {repr(key): facts(item) for key, item in value.items()}
    return type(value), list(map(facts, value)) if isinstance(value, list | tuple | deque) else repr(value)


def pruned(found: Any) -> Any:
    """Return these facts without the empty containers. A fresh state that lacks one of those has lost no data."""
    kind, within = found[:2]
    if kind in (Owner, Extra):
        return pruned(within)
    if not isinstance(within, dict | list):
        return found
    items = within.items() if isinstance(within, dict) else enumerate(within)
    return {key: kept for key, item in items if (kept := pruned(item))}


def fresh_like(value: Any, shared: dict[Any, Any] | None = None, is_cut: Iterator[bool] | None = None) -> Any:
    """Return the state as a program makes it at its start. Its arrays may be `shared`, and its containers cut short."""
    if isinstance(value, torch.Tensor | np.ndarray):
        zeros = torch.zeros_like(value) if isinstance(value, torch.Tensor) else np.zeros_like(value)
        return zeros if shared is None else shared.setdefault((value.dtype, value.shape), zeros)
    if isinstance(value, WRAPPERS):
        (wrapper := copy.copy(value)).value = fresh_like(value.value, shared, is_cut)
        return wrapper
    if isinstance(value, dict):
        (emptied := copy.copy(value)).clear()
        if not (is_cut and next(is_cut)):
            for key, item in value.items():
                emptied[key] = fresh_like(item, shared, is_cut)
        return emptied
    if isinstance(value, list | tuple | deque):
        kept = list(value)[: -1 if is_cut and next(is_cut) else None]
        return type(value)(fresh_like(item, shared, is_cut) for item in kept)
    return "fresh"


@pytest.mark.parametrize("kind", [Checkpointer, shardline.torch.Checkpointer], ids=["numpy", "torch"])
def test_whatever_commits_comes_back_as_it_was(healthy: Cluster, kind: Any) -> None:
    steps, options = itertools.count(1), {"rank": 0, "world_size": 1, "launch": "a", "timeout": PATIENCE}

    @settings(derandomize=True, max_examples=150, phases=[Phase.generate])
    @given(states(kind is not Checkpointer), st.booleans(), st.lists(st.booleans(), min_size=1, max_size=4))
    def check(state: Any, is_shared: bool, cuts: list[bool]) -> None:
        expected = facts(state)
        try:
            save = ckpt.save(step := next(steps), state)
        except InvalidInputError as error:
            assert any(f"'{name}" in str(error) for name in state), "The refusal has no name."
            return
        assert save.wait(PATIENCE).status == "committed" and facts(state) == expected
        assert ckpt.restore(fresh := fresh_like(state), unexpected="raise") == step
        assert facts(fresh) == expected

        shared: Any = {} if is_shared else None
        unfit = {name: fresh_like(entry, shared, itertools.cycle(cuts)) for name, entry in state.items()}
        with (
            contextlib.suppress(InvalidInputError, NotFoundError),
            mock.patch.object(logging.getLogger("shardline"), "warning") as warning,
        ):
            ckpt.restore(unfit)
            is_warned = any("were saved" in call.args[0] for call in warning.call_args_list)
            assert is_warned or pruned(facts(unfit)) == pruned(expected)

    with kind(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), **options) as ckpt:
        check()
