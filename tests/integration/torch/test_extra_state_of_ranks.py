"""Ranks may have different parts of one module's extra state."""

import copy
import secrets

import torch
from torch_ranks import on_ranks

from integration.torch.test_torch_resuming import Logging
from shardline import InvalidInputError
from shardline.torch import Checkpointer

WHOLE, TOKENS, NO_TOKENS = {"0": 1, "1": 2}, {"tokens": 1}, {"tokens": 0}
ON_THE_SAME_RANKS = [
    ([TOKENS, None], [NO_TOKENS, None]),
    ([TOKENS, None], [None, NO_TOKENS]),
    ([{0: {}}, {1: {}}], [{0: {}}, {1: {}}]),
    ([{"a": {}}] * 2, [None] * 2),
    ([{"a": {}, "b": {}}, {"b": {}, "a": {}}], [{}, {"a": {"seen": 5}}]),
    ([{"a": {}}, {"b": {}}], [{}, {"b": {"seen": 5}}]),
    ([{"a": {}}, {"b": {}}], [{"a": {}, "b": {}}] * 2),
    ([{"a": {}}, {}], [None, {"c": {"seen": 5}}]),
    ([{"a": {}}, None], [{}, {}]),
    ([{"a": {}}, {"a": {}, 7: {"b": {}}}], [{"a": {}}] * 2),
    ([{key: {"history": [torch.ones(1)]}} for key in "01"], [{key: {"history": []}} for key in "01"]),
    ([{"0": TOKENS, "1": {}}, {"0": {}, "1": TOKENS}], [{"0": NO_TOKENS, "1": {}}, {"0": {}, "1": NO_TOKENS}]),
    ([WHOLE] * 2, [{"0": 0}, {"1": 0}]),
]
"""What two ranks save, and what they have before the restore."""
FROM_ONE_RANK = [{"0": 0}, {"1": torch.empty(0), "new": 5}, {}, None, {"0": None, "1": {"loss": 0}}]
PARTS = [{"0": 1, "all": 7}, {"1": 2, "all": 7}]
FROM_PARTS = [
    ({"0": 0, "1": 0}, WHOLE | {"all": 7}),
    ({"1": None, "unsaved": 0}, PARTS[1]),
    ({}, "refused"),
]
"""What one rank has, and what it gets of `PARTS`."""


def state_with(extra):
    module = Logging(copy.deepcopy(extra), copy.copy)
    del module.weight, module.bias
    return {"m": module}


def save(store, run, extras):
    with Checkpointer(store, run) as ckpt:
        ckpt.commit(1, state_with(extras[ckpt.rank]))


def restored(ckpt, fresh):
    try:
        ckpt.restore(state := state_with(fresh))
    except InvalidInputError:
        return "refused"
    return state["m"].extra


def on_two_ranks(store, run):
    with Checkpointer(store, f"{run}-same") as ckpt:
        for step, (saved, fresh) in enumerate(ON_THE_SAME_RANKS):
            ckpt.commit(step, state_with(saved[ckpt.rank]))
            assert repr(restored(ckpt, fresh[ckpt.rank])) == repr(saved[ckpt.rank])
    with Checkpointer(store, run) as ckpt:
        assert [restored(ckpt, fresh) for fresh in FROM_ONE_RANK] == [WHOLE] * len(FROM_ONE_RANK)
    save(store, f"{run}-parts", PARTS)


def on_one_rank_again(store, run):
    with Checkpointer(store, f"{run}-parts") as ckpt:
        assert [(fresh, restored(ckpt, fresh)) for fresh, _ in FROM_PARTS] == FROM_PARTS


def test_a_rank_gets_what_it_saved_or_else_what_all_saved_and_the_parts_that_it_has(healthy):
    on_ranks(healthy, 1, save, run := secrets.token_hex(8), [WHOLE])
    on_ranks(healthy, 2, on_two_ranks, run)
    on_ranks(healthy, 1, on_one_rank_again, run)
