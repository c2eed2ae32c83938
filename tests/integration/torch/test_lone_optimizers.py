"""An optimizer that was saved beside its model is restored in a call of its own."""

import secrets

import torch
from harness import PATIENCE
from open_bugs import beside_a_control, demand
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor
from torch_ranks import on_ranks

from shardline.torch import Checkpointer


def restore_sharded(store, run, calls):
    model = fully_shard(nn.Linear(4, 6))
    state = {"model": model, "optimizer": (optimizer := torch.optim.AdamW(model.parameters()))}
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        for names in calls.split(","):
            ckpt.restore({name: state[name] for name in names.split()})
    return all(isinstance(optimizer.state[each]["exp_avg"], DTensor) for each in model.parameters())


@beside_a_control(
    "calls", "model optimizer", "model,optimizer", reason="journal/bugs/a-lone-optimizer-keeps-its-old-sharding.md"
)
def test_moments_are_sharded_as_their_parameters_have_become(healthy, calls):
    model, run = nn.Linear(4, 6), secrets.token_hex(8)
    model(torch.ones(4)).sum().backward()
    (optimizer := torch.optim.AdamW(model.parameters())).step()
    with Checkpointer(healthy.store, run, host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        ckpt.commit(1, {"model": model, "optimizer": optimizer})
    demand(all(on_ranks(healthy, 2, restore_sharded, run, calls)), "The moments are plain tensors.")
