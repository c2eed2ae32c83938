"""An object's state has a dict on one rank where it has a plain value on another."""

import secrets

import torch.distributed as dist
from harness import PATIENCE
from open_bugs import beside_a_control, demand
from torch_ranks import on_ranks

from integration.torch.test_torch_oracle import Holder
from shardline import InvalidInputError
from shardline.torch import Checkpointer


def save_and_restore(store, run, saved):
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, {"stream": Holder(saved[dist.get_rank()])})
        try:
            ckpt.restore({"stream": (stream := Holder(None))})
        except InvalidInputError as error:
            assert "has no place for" in str(error)
            return "refused"
    return stream.state


@beside_a_control("other", {"row": 0}, None, reason="journal/bugs/a-dict-on-one-rank-and-none-on-another.md")
def test_each_rank_gets_its_own_state_on_the_layout_that_saved_it(healthy, other):
    saved = [{"previous": {"row": 7}}, {"previous": other}]
    restored = on_ranks(healthy, 2, save_and_restore, secrets.token_hex(8), saved)
    demand(restored == saved, f"The ranks got {restored}.")
