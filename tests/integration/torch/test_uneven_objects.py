"""An object's state has a dict on one rank where it has a plain value on another."""

import secrets

import pytest
import torch.distributed as dist
from harness import PATIENCE
from torch_ranks import on_ranks

from integration.torch.test_torch_oracle import Holder
from shardline.torch import Checkpointer


def save_and_restore(store, run, saved):
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, {"stream": Holder(saved[dist.get_rank()])})
        ckpt.restore({"stream": (stream := Holder(None))})
    return stream.state


@pytest.mark.parametrize("other", [{"row": 0}, None])
def test_each_rank_gets_its_own_state_on_the_layout_that_saved_it(healthy, other):
    saved = [{"previous": {"row": 7}}, {"previous": other}]
    restored = on_ranks(healthy, 2, save_and_restore, secrets.token_hex(8), saved)
    assert restored == saved, f"The ranks got {restored}."
