"""A part of a Megatron state that is not sharded has another type than it had at the save."""

import secrets

import pytest
from harness import PATIENCE
from torch_ranks import on_ranks


def save_and_load(store, run, saved):
    from trainers.megatron_gpt import Gpt, Options

    # isort: split
    from shardline.megatron import Checkpointer

    (gpt := Gpt(Options(layers=1))).train(1)
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, gpt.state(1) | {"curriculum": saved})
        return ckpt.load(gpt.state() | {"curriculum": {"stage": 0}})["curriculum"]


@pytest.mark.parametrize("saved", [{"stage": 1}, None])
def test_load_returns_what_was_saved_whatever_the_state_has_there(healthy, saved):
    (loaded,) = on_ranks(healthy, 1, save_and_load, secrets.token_hex(8), saved)
    assert loaded == saved, f"It gave {loaded}."
