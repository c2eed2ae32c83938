"""The training function raises and is called again, while the tracebacks keep all that it has made."""

import secrets
import time

import torch
import torch.distributed as dist
from harness import PATIENCE
from recipes import recipe
from torch_ranks import on_ranks

import shardline.torch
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


def follow_the_recipe(store):
    """Rank 1 fails first, and rank 0 in the step after, as when a collective times out."""

    def train_one_step(state):
        if failures and state["w"][0] == failures[0] - dist.get_rank():
            failures.pop(0)
            raise ConnectionError("a peer has gone")
        began.append(int(state["w"][0]))
        state["w"] += 1
        time.sleep(0.3)

    failures, began, errors = [4, 9], [], []
    names = {"shardline": shardline, "store": store, "end": 13, "train_one_step": train_one_step}
    exec(recipe("A restart within the process"), names := names | {"make_state": lambda: {"w": torch.zeros(8)}})
    while True:
        try:
            names["train"]()
        except ConnectionError as error:
            errors.append(error)
            dist.barrier()
        else:
            return len(errors), began


def test_the_recipe_ends_with_each_step_trained_once(hosted_folder):
    for errors, began in on_ranks(hosted_folder, 2, follow_the_recipe):
        assert errors == 2 and began.count(0) == 1 and began[-1] == 11
    with Checkpointer(hosted_folder.store, "my-run", read_only=True, host=hosted_folder.host("reader")) as ckpt:
        assert (ckpt.restore(state := {"w": torch.zeros(8)}), state["w"][0]) == (12, 12)
