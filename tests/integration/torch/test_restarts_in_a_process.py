"""The training function raises and is called again, while the tracebacks keep all that it has made."""

import secrets

import torch
import torch.distributed as dist
from harness import PATIENCE
from torch_ranks import on_ranks

from shardline.torch import Checkpointer


def train_three_times(store, run):
    def train():
        state = {"w": torch.zeros(8)}
        opened.append(ckpt := Checkpointer(store, run, timeout=PATIENCE))
        resumed.append((last := ckpt.restore(state) or 0, state["w"][0].item()))
        for step in range(last + 1, last + 5):
            state["w"] += 1
            assert (ckpt.save if step == 1 else ckpt.snapshot)(step, state).wait().status in ("committed", "held")
        raise ConnectionError("a peer has gone")

    opened, resumed = [], []
    for _ in range(3):
        try:
            train()
        except ConnectionError:
            dist.barrier()
    for each in opened:
        each.close()
    return resumed


def test_no_held_step_is_lost(healthy):
    assert on_ranks(healthy, 2, train_three_times, run := secrets.token_hex(8)) == [[(0, 0), (4, 4), (8, 8)]] * 2
    assert healthy.steps(run)[-1] == 12
