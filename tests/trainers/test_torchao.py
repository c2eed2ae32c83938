"""The state of torchao's low-bit optimizers, alone and under FSDP2 on another world size."""

import importlib
import secrets
import socket
from typing import Any

import pytest
import torch
import torch.distributed as dist
import torchao.optim  # type: ignore[import-untyped, import-not-found, unused-ignore]
from harness import PATIENCE, Cluster
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor
from torch_ranks import mesh_of, on_ranks

from shardline import InvalidInputError
from shardline.torch import Checkpointer

KINDS = "AdamW8bit", "AdamW4bit", "AdamWFp8"


def build(kind: str) -> dict[str, Any]:
    """A third of the weight has 4,096 items, the fewest that torchao quantizes. A quarter has fewer."""
    torch.compiler.set_stance("force_eager")
    torch.manual_seed(0)
    model = torch.nn.Linear(64, 192)
    if dist.is_initialized():
        fully_shard(model, mesh=mesh_of(-1))
    return {"model": model, "optimizer": getattr(torchao.optim, kind)(model.parameters(), lr=0.1)}


def train(state: dict[str, Any], step: int) -> None:
    """The gradients are made up, so that they are the same on any number of ranks."""
    for parameter in state["model"].parameters():
        parameter.grad = (parameter.detach() * 100 + step).sin()
    state["optimizer"].step()


def weights(state: dict[str, Any]) -> list[Any]:
    weight = state["model"].weight
    return list((weight.full_tensor() if isinstance(weight, DTensor) else weight).tolist())


def save(store: str, run: str) -> dict[str, Any]:
    states = {kind: build(kind) for kind in KINDS}
    with Checkpointer(store, run) as ckpt:
        for state in states.values():
            ckpt.wait_before_step(state["optimizer"])
            train(state, 1)
        saving = ckpt.save(1, states, overlap=True)
        for state in states.values():
            train(state, 2)
        assert saving.wait(PATIENCE).status == "committed"
    return {kind: weights(state) for kind, state in states.items()}


def resume(store: str, run: str) -> dict[str, Any]:
    states = {kind: build(kind) for kind in KINDS}
    with Checkpointer(store, run, read_only=True) as ckpt:
        assert ckpt.restore(states) == 1
    for state in states.values():
        train(state, 2)
    return {kind: weights(state) for kind, state in states.items()}


def test_training_resumes_with_equal_bits_on_other_world_sizes(healthy: Cluster) -> None:
    healthy.host(socket.gethostname())
    expected, *_ = on_ranks(healthy, 3, save, run := secrets.token_hex(8))
    assert on_ranks(healthy, 4, resume, run)[0] == expected
    assert resume(healthy.store, run) == expected
    with pytest.raises(InvalidInputError, match="whole number of blocks"):
        on_ranks(healthy, 5, resume, run)


def resume_under_accelerate(store: str, run: str) -> None:
    def prepared() -> dict[str, Any]:
        state = build(KINDS[0])
        return state | {
            "optimizer": importlib.import_module("accelerate").Accelerator(cpu=True).prepare(state["optimizer"])
        }

    train(saved := prepared(), 1)
    with Checkpointer(store, run) as ckpt:
        ckpt.commit(1, saved)
        ckpt.restore(fresh := prepared())
    for state in saved, fresh:
        train(state, 2)
    assert weights(fresh) == weights(saved)


def test_an_optimizer_that_accelerate_has_wrapped_resumes(healthy: Cluster) -> None:
    on_ranks(healthy, 1, resume_under_accelerate, secrets.token_hex(8))


def test_a_wrapper_gets_copies_of_low_bit_moments(healthy: Cluster) -> None:
    train(state := build(KINDS[0]), 1)
    optimizer = state["optimizer"]

    def clear_and_load(loaded: Any) -> None:
        optimizer.state[state["model"].weight]["exp_avg"].scale.zero_()
        type(optimizer).load_state_dict(optimizer, loaded)

    optimizer.load_state_dict = clear_and_load
    with Checkpointer(healthy.store, secrets.token_hex(8)) as ckpt:
        ckpt.commit(1, state)
        train(state, 2)
        expected = weights(state)
        ckpt.restore(state)
    train(state, 2)
    assert weights(state) == expected
