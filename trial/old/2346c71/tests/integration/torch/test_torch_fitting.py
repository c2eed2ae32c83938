"""The options of a restore, for modules and optimizers."""

import secrets
from collections.abc import Iterator
from typing import Any
from unittest import mock

import pytest
import torch
from harness import PATIENCE, Cluster
from torch import nn

from shardline import InvalidInputError, PerRank, Shard
from shardline.torch import Checkpointer


@pytest.fixture(params=["on the host", "as on a device"])
def ckpt(healthy: Cluster, request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> Iterator[Checkpointer]:
    if request.param == "as on a device":
        monkeypatch.setattr("shardline.torch.tensors.is_on_host", mock.Mock(return_value=False))
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        yield ckpt


def training(words: int, steps: int, name: str = "embed") -> Any:
    model = nn.ModuleDict({name: nn.Embedding(words, 4)})
    optimizer = torch.optim.AdamW(model.parameters())
    for _ in range(steps):
        model[name](torch.arange(words)).square().sum().backward()
        optimizer.step()
    return {"model": model, "optimizer": optimizer}


def test_weights_are_cast_as_torch_casts_them(ckpt: Checkpointer) -> None:
    ckpt.commit(1, old := training(5, 1))
    model = training(5, 0)["model"].to(torch.bfloat16)
    ckpt.restore({"model": model}, cast=True)
    assert torch.equal(model["embed"].weight, old["model"]["embed"].weight.to(torch.bfloat16))
    ckpt.commit(2, {"model": model})
    ckpt.restore({"model": (half := training(5, 0)["model"].half())}, cast=True)
    assert torch.equal(half["embed"].weight, model["embed"].weight.half())


def test_a_padded_vocabulary_takes_its_moments_along(ckpt: Checkpointer) -> None:
    ckpt.commit(1, old := training(5, 2))
    new = training(8, 0)
    padding = new["model"]["embed"].weight[5:].clone()
    with pytest.raises(InvalidInputError, match="exp_avg"):
        ckpt.restore(new, resize=["model.embed.weight"])
    ckpt.restore(new, resize=["*embed.weight*"])
    assert torch.equal(new["model"]["embed"].weight, torch.cat([old["model"]["embed"].weight, padding]))
    ((before,), (after,)) = (each["optimizer"].state.values() for each in (old, new))
    assert torch.equal(after["exp_avg"], torch.cat([before["exp_avg"], torch.zeros(3, 4)]))
    assert after["step"] == 2


@pytest.mark.parametrize("with_optimizer", [False, True])
def test_a_renamed_module_is_restored(ckpt: Checkpointer, with_optimizer: bool) -> None:
    ckpt.commit(1, old := training(5, 2))
    new = training(5, 0, "tokens")
    ckpt.restore(
        new if with_optimizer else {"model": new["model"]}, rename=lambda name: name.replace("embed", "tokens")
    )
    assert torch.equal(new["model"]["tokens"].weight, old["model"]["embed"].weight)
    if with_optimizer:
        ((before,), (after,)) = (each["optimizer"].state.values() for each in (old, new))
        assert torch.equal(after["exp_avg"], before["exp_avg"])


def test_what_is_missing_keeps_its_value(ckpt: Checkpointer) -> None:
    ckpt.commit(1, old := training(5, 1))
    model = training(5, 0)["model"]
    model["head"] = nn.Linear(4, 2, bias=False)
    head, state = model["head"].weight.clone(), {"model": model, "epoch": 3, "seed": PerRank(4)}
    ckpt.restore(state, missing="skip")
    assert torch.equal(model["embed"].weight, old["model"]["embed"].weight) and torch.equal(model["head"].weight, head)
    assert (state["epoch"], state["seed"].value) == (3, 4)
    assert ckpt.last_restore and ckpt.last_restore.missing == ("epoch", "model.head.weight", "seed")


def test_a_flat_range_may_be_a_tensor(ckpt: Checkpointer) -> None:
    whole = torch.randn(3, 5).to(torch.bfloat16)
    flat = whole.reshape(-1)
    ckpt.commit(1, {"w": Shard.flat(flat[:7], (3, 5), 0) + Shard.flat(flat[7:], (3, 5), 7)})
    ckpt.restore({"w": Shard.flat(part := torch.zeros(9, dtype=torch.bfloat16), (3, 5), 4)})
    assert torch.equal(part, flat[4:13])


def test_modules_that_change_places_between_saves_keep_their_own_moments(ckpt: Checkpointer) -> None:
    def pair() -> Any:
        model = nn.ModuleDict({name: nn.Linear(4, 4, bias=False) for name in "ab"})
        return {"model": model, "optimizer": torch.optim.AdamW(model.parameters())}

    model, optimizer = (old := pair()).values()
    model["b"](model["a"](torch.ones(4))).sum().backward()
    optimizer.step()
    ckpt.commit(1, old)
    model["a"], model["b"] = model["b"], model["a"]
    ckpt.commit(2, old)
    ckpt.restore(new := pair())
    before, after = (each["optimizer"].state[each["model"]["a"].weight] for each in (old, new))
    assert torch.equal(after["exp_avg"], before["exp_avg"])


def test_an_optimizer_that_the_checkpoint_lacks_keeps_its_moments(ckpt: Checkpointer) -> None:
    ckpt.commit(1, {"model": (state := training(5, 2))["model"]})
    ckpt.restore(state, missing="skip")
    assert [moments["step"] for moments in state["optimizer"].state.values()] == [2]
    assert ckpt.last_restore and "optimizer.state.0.exp_avg" in ckpt.last_restore.missing


def test_a_cast_model_takes_its_moments_along_and_can_step(ckpt: Checkpointer) -> None:
    ckpt.commit(1, old := training(5, 2))
    (new := training(5, 0))["model"].to(torch.bfloat16)
    ckpt.restore(new, cast=True)
    ((before,), (after,)) = (each["optimizer"].state.values() for each in (old, new))
    assert after["exp_avg"].dtype == torch.bfloat16 and after["step"].dtype == torch.float32
    assert torch.equal(after["exp_avg"], before["exp_avg"].to(torch.bfloat16))
    new["model"]["embed"](torch.arange(5)).sum().backward()
    new["optimizer"].step()


def test_the_model_and_its_optimizer_may_both_be_renamed(ckpt: Checkpointer) -> None:
    ckpt.commit(1, old := training(5, 2))
    net, adam = training(5, 0).values()
    rename = {"model": "net", "optimizer": "adam", "optimizer.state.model": "adam.state.net"}
    ckpt.restore({"net": net, "adam": adam}, rename=rename)
    ((before,), (after,)) = old["optimizer"].state.values(), adam.state.values()
    assert torch.equal(after["exp_avg"], before["exp_avg"])


def test_an_object_or_a_list_may_hold_an_empty_flat_range(ckpt: Checkpointer) -> None:
    """A rank of a ZeRO optimizer holds nothing of most parameters."""

    def state_of(items: torch.Tensor) -> Any:
        zero = mock.Mock(state_dict=lambda: {"w": Shard.flat(items, (3, 5), 0)})
        return {"zero": zero, "list": [Shard.flat(items, (3, 5), 0)]}

    ckpt.commit(1, state_of(torch.ones(15)))
    assert ckpt.restore(state_of(torch.ones(0))) == 1
