"""Ranks may have different parts of one module's extra state."""

import copy
import secrets
from typing import Any

import pytest
import torch.distributed as dist
from harness import Cluster
from torch_ranks import on_ranks

from integration.torch.test_torch_resuming import Logging
from shardline.torch import Checkpointer


def module_with(extra: Any) -> Logging:
    module = Logging(extra, copy.copy)
    del module.weight, module.bias
    return module


def keep_it_on_one_rank(store: str, run: str) -> None:
    with Checkpointer(store, run) as ckpt:
        ckpt.commit(1, {"m": module_with(saved := None if ckpt.rank else {"tokens": 4096})})
        ckpt.restore({"m": (fresh := module_with(None if ckpt.rank else {"tokens": 0}))})
    assert fresh.extra == saved


def test_a_dict_comes_back_though_another_rank_has_saved_none(healthy: Cluster) -> None:
    on_ranks(healthy, 2, keep_it_on_one_rank, secrets.token_hex(8))


def save_all(store: str, run: str) -> None:
    with Checkpointer(store, run) as ckpt:
        ckpt.commit(1, {name: module_with({"0": 1, "1": 2}) for name in ("divided", "grown", "partly grown")})


def resume_on_two(store: str, run: str, options: dict[str, Any]) -> None:
    own, whole = str(rank := dist.get_rank()), {"0": 1, "1": 2}
    fresh = {"divided": {own: 0}, "grown": {"0": 0}, "partly grown": {"0": 0} if rank else {}}
    with Checkpointer(store, run, **options) as ckpt:
        ckpt.restore(state := {name: module_with(extra) for name, extra in fresh.items()})
    assert [each.extra for each in state.values()] == [{own: whole[own]}, whole, whole]


def test_more_ranks_divide_the_keys_that_one_has_saved(healthy: Cluster) -> None:
    on_ranks(healthy, 1, save_all, run := secrets.token_hex(8))
    on_ranks(healthy, 2, resume_on_two, run, {})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Such a Checkpointer makes no collective.")
def test_so_do_ranks_that_name_their_launch(healthy: Cluster) -> None:
    on_ranks(healthy, 1, save_all, run := secrets.token_hex(8))
    on_ranks(healthy, 2, resume_on_two, run, {"launch": "second"})
