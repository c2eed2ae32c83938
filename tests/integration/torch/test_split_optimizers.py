"""Optimizers whose state is split among the ranks resume from the README's state, on any world size."""

import secrets
from functools import partial
from unittest import mock

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.checkpoint.state_dict import get_optimizer_state_dict
from torch.distributed.fsdp import FullyShardedDataParallel, StateDictType
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.nn.parallel import DistributedDataParallel
from torch_ranks import on_ranks, random_tensor

from shardline import NotSavedError
from shardline.torch import Checkpointer


def in_two_groups(model):
    named = list(model.named_parameters())
    return [
        {"params": [each for name, each in named if not name.endswith("3.bias")]},
        {"params": [each for name, each in named if name.endswith("3.bias")], "weight_decay": 0.5},
    ]


def fsdp(model, group, use_orig_params=False, kind=StateDictType.FULL_STATE_DICT):
    wrap = partial(
        FullyShardedDataParallel, process_group=group, device_id=torch.device("cpu"), use_orig_params=use_orig_params
    )
    model[2] = wrap(model[2])
    FullyShardedDataParallel.set_state_dict_type(model := wrap(model), kind)
    return model, torch.optim.AdamW(in_two_groups(model) if use_orig_params else model.parameters(), 0.05)


def zero(model, group):
    model = DistributedDataParallel(model, process_group=group)
    return model, ZeroRedundancyOptimizer(in_two_groups(model), torch.optim.AdamW, group, lr=0.05)


def unwrapped(model, _):
    return model, torch.optim.AdamW(model.parameters(), 0.05)


def unwrapped_in_groups(model, _):
    return model, torch.optim.AdamW(in_two_groups(model), 0.05)


KINDS = {
    "flat": fsdp,
    "original": partial(fsdp, use_orig_params=True),
    "sharded": partial(fsdp, kind=StateDictType.SHARDED_STATE_DICT),
    "zero": zero,
}


def build(kind, group, seed):
    torch.manual_seed(seed)
    model, optimizer = kind(nn.Sequential(nn.Linear(8, 11), nn.Tanh(), nn.Linear(11, 7), nn.Linear(7, 1)), group)
    return {"model": model, "optimizer": optimizer, "rate": torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.8)}


def train(state, steps):
    """All ranks see the same batch, so the losses hardly depend on their number."""
    losses = []
    for step in steps:
        (loss := (state["model"](random_tensor(step, (16, 8)) / 100) - 1).square().mean()).backward()
        state["optimizer"].step()
        state["optimizer"].zero_grad()
        state["rate"].step()
        losses.append(loss.item())
    return losses


def save_and_resume(store, run):
    def saved(name, state, steps, group):
        train(state, range(steps))
        with Checkpointer(store, f"{run}-{name}", process_group=group, may_differ=["optimizer.*"][:steps]) as ckpt:
            ckpt.commit(steps, state)
        return train(state, range(3, 6))

    def resumed(name, kind, group):
        with Checkpointer(store, f"{run}-{name}", process_group=group, read_only=True) as ckpt:
            ckpt.restore(state := build(kind, group, 2), **({} if kind is zero else {"unexpected": "raise"}))
        return train(state, range(3, 6))

    world, fewer = dist.group.WORLD, dist.new_subgroups_by_enumeration([[0, 1], [2]])[0]
    for name, kind in KINDS.items():
        expected = saved(name, build(kind, world, 1), 3, world)
        assert resumed(name, kind, world) == expected, name
        assert resumed(name, kind, fewer) == pytest.approx(expected, rel=1e-4), name
        if name == "flat":
            assert resumed(name, unwrapped, world) == pytest.approx(expected, rel=1e-4)
    expected = saved("unwrapped", build(unwrapped, world, 1), 3, world)
    assert resumed("unwrapped", fsdp, world) == pytest.approx(expected, rel=1e-4)
    train(state := build(unwrapped, world, 1), range(3))
    with Checkpointer(store, f"{run}-named") as ckpt:
        ckpt.commit(3, state | {"optimizer": get_optimizer_state_dict(state["model"], state["optimizer"])})
    assert resumed("named", fsdp, world) == pytest.approx(expected, rel=1e-4)
    train(state := build(zero, world, 1), range(3))
    with Checkpointer(store, f"{run}-alone") as ckpt:
        ckpt.commit(3, {"optimizer": state["optimizer"]})
        ckpt.restore({"optimizer": (alone := build(zero, world, 2)["optimizer"])})
        train(whole := build(unwrapped_in_groups, world, 1), range(3))
        ckpt.commit(4, {"model": whole["model"], "optimizers": [whole["optimizer"]]})
        split = build(zero, world, 2)
        with mock.patch("shardline.state.rebuilding.log") as log:
            ckpt.restore({"model": split["model"], "optimizers": [split["optimizer"]]})
        assert not log.mock_calls, "The other ranks' parts are not lost."
    torch.testing.assert_close(
        *(each.optim.state_dict()["state"] for each in (alone, state["optimizer"])), rtol=0, atol=0
    )
    assert saved("fresh", build(fsdp, world, 1), 0, world) == resumed("fresh", fsdp, world)

    for kind in ("flat", "original"):
        train(state := build(KINDS[kind], world, 1), [0])
        with Checkpointer(store, run, may_differ=["*"]) as ckpt, pytest.raises(NotSavedError, match="only its model"):
            ckpt.commit(1, state | {"model": state["model"].state_dict()})


def test_fsdp_1_and_zero_go_on_as_if_they_had_not_stopped(healthy):
    on_ranks(healthy, 3, save_and_resume, secrets.token_hex(8))
