"""Under stage 3, a restore gives each rank its own buffers back."""

import os
import secrets

import pytest
import torch
from harness import PATIENCE
from torch_ranks import on_ranks


def save_and_restore(store, run, requires_grad):
    os.environ.update(RANK="0", LOCAL_RANK="0", WORLD_SIZE="1")
    from trainers.deepspeed_on_cpu import deepspeed

    # isort: split
    from shardline.deepspeed import Checkpointer

    model = torch.nn.Linear(4, 4)
    model.register_buffer("scale", torch.ones(2, requires_grad=requires_grad))
    config = {"train_batch_size": 2, "zero_optimization": {"stage": 3, "reduce_bucket_size": 1000}}
    engine = deepspeed.initialize(model=model, optimizer=torch.optim.AdamW(model.parameters()), config=config)[0]
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, {"engine": engine})
        model.scale.detach().zero_()
        ckpt.restore({"engine": engine})
    return model.scale.tolist()


@pytest.mark.parametrize("requires_grad", [False, True])
def test_a_buffer_comes_back(healthy, requires_grad):
    (restored,) = on_ranks(healthy, 1, save_and_restore, secrets.token_hex(8), requires_grad)
    assert restored == [1, 1], f"It gave {restored}."
