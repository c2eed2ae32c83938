"""An optimizer's state goes where its weight goes, under a `rename` and through a module's own loading code."""

import copy
import secrets

import pytest
import torch
from harness import PATIENCE
from open_bugs import demand, open_bug
from torch import nn
from torch.distributed.checkpoint.state_dict import get_optimizer_state_dict
from torch.distributed.fsdp import fully_shard
from torch_ranks import on_ranks

from integration.torch.test_changed_models import new_model, old_model, whole
from shardline import InvalidInputError
from shardline.torch import Checkpointer


@pytest.fixture
def ckpt(healthy):
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        yield ckpt


def trained(model, has_a_group_for_each=False, key="optimizer"):
    """Each moment is a tenth of its weight, and a group of one weight has an `eps` that tells which."""
    weights = list(model.parameters())
    groups = [{"params": [each], "eps": each.sum().item() ** 2} for each in weights]
    optimizer = torch.optim.Adam(groups if has_a_group_for_each else weights, 0.0)
    for each in weights:
        each.grad = each.detach().clone()
    optimizer.step()
    return {"model": model, key: optimizer}


def fresh(model, has_a_group_for_each=False, key="optimizer"):
    groups = [{"params": [each]} for each in model.parameters()]
    return {"model": model, key: torch.optim.Adam(groups if has_a_group_for_each else model.parameters())}


def has_own_moments(optimizer):
    weights = [each for group in optimizer.param_groups for each in group["params"]]
    return all(torch.allclose(whole(optimizer.state[each]["exp_avg"]), whole(each) / 10) for each in weights)


def heads(*names):
    return nn.ModuleDict({name: nn.Linear(2, 2, bias=False) for name in names})


@pytest.mark.parametrize("has_a_group_for_each", [False, True])
@pytest.mark.parametrize("order", [("aux", "head"), ("head", "aux")])
@pytest.mark.parametrize("renames_the_state", [False, True])
def test_a_layer_gets_its_own_moments_and_not_those_of_the_one_that_it_hides(
    ckpt, order, has_a_group_for_each, renames_the_state
):
    ckpt.commit(1, saved := trained(heads(*order), has_a_group_for_each))
    rename = {f"{each}.aux": f"{each}.head" for each in ("model", "optimizer.state.model")[: 1 + renames_the_state]}
    ckpt.restore(state := fresh(heads("head")), rename=rename)
    assert torch.equal(weight := state["model"].head.weight, saved["model"].aux.weight)
    assert has_own_moments(state["optimizer"])
    assert not has_a_group_for_each or state["optimizer"].param_groups[0]["eps"] == weight.sum().item() ** 2


@pytest.mark.parametrize("has_a_group_for_each", [False, True])
def test_two_layers_swap_their_moments_too(ckpt, has_a_group_for_each):
    ckpt.commit(1, trained(heads("a", "b"), has_a_group_for_each))
    state = fresh(heads("a", "b"), has_a_group_for_each)
    ckpt.restore(state, rename={"model.a": "model.b", "model.b": "model.a"})
    assert has_own_moments(state["optimizer"])


def test_so_do_those_that_torch_has_named(ckpt):
    saved = trained(heads("aux", "head"))
    ckpt.commit(1, saved | {"optimizer": get_optimizer_state_dict(*saved.values())})
    ckpt.restore(state := fresh(heads("head")), rename={"model.aux": "model.head"})
    assert has_own_moments(state["optimizer"])


@open_bug("Moments in a dict keep their names under a `rename` of their weights.")
def test_so_do_those_in_a_dict(ckpt):
    saved, state = (trained(heads("a", "b")) for _ in range(2))
    ckpt.commit(1, saved | {"optimizer": get_optimizer_state_dict(*saved.values())})
    state["optimizer"] = get_optimizer_state_dict(*state.values())
    ckpt.restore(state, rename={"model.a": "model.b", "model.b": "model.a"})
    moment = state["optimizer"]["state"]["a.weight"]["exp_avg"]
    demand(torch.allclose(moment, state["model"].a.weight / 10), "It has the other layer's moment.")


def test_an_average_keeps_the_moments_of_the_weights_that_it_replaces(ckpt):
    ckpt.commit(1, saved := trained(heads("a")) | {"ema": heads("a")})
    ckpt.restore(state := fresh(heads("a")), rename={"ema": "model"})
    assert torch.equal(state["model"].a.weight, saved["ema"].a.weight)
    assert torch.allclose(state["optimizer"].state[state["model"].a.weight]["exp_avg"], saved["model"].a.weight / 10)


@pytest.mark.parametrize("order", [("ema", "a"), ("a", "ema")])
@pytest.mark.parametrize("is_swap", [False, True])
@pytest.mark.parametrize("is_in_the_optimizer", [False, True])
def test_so_does_a_frozen_one_within_the_model(ckpt, order, is_swap, is_in_the_optimizer):
    def made():
        (model := heads(*order)).ema.requires_grad_(False)
        return {"model": model, "adam": torch.optim.Adam((model if is_in_the_optimizer else model.a).parameters())}

    (weight := (saved := made())["model"].a.weight).grad = torch.rand(2, 2)
    saved["adam"].step()
    ckpt.commit(1, saved)
    rename = {"model.ema": "model.a"} | ({"model.a": "model.ema"} if is_swap else {})
    ckpt.restore(state := made(), rename=rename, missing="raise" if is_swap else "skip")
    assert torch.equal(restored := state["model"].a.weight, saved["model"].ema.weight)
    assert [id(each) for each in state["adam"].state] == [id(restored)]
    assert torch.equal(state["adam"].state[restored]["exp_avg"], saved["adam"].state[weight]["exp_avg"])


def test_two_trained_weights_never_share_moments(ckpt):
    del (saved := trained(heads("a", "b")))["optimizer"].state[saved["model"].b.weight]
    ckpt.commit(1, saved)
    ckpt.restore(state := fresh(heads("a", "b")), rename={"model.a": "model.b", "model.b": "model.a"})
    assert [id(each) for each in state["optimizer"].state] == [id(state["model"].b.weight)]


@pytest.mark.parametrize("missing", ["raise", "skip"])
@pytest.mark.parametrize("key", ["adam", "optimizer"], ids=["before the model", "after it"])
def test_moments_follow_a_module_s_own_new_names(ckpt, key, missing):
    ckpt.commit(1, saved := trained(old_model(), key=key))
    ckpt.restore(state := fresh(new_model(), key=key), missing=missing)
    (from_file := fresh(new_model(), key=key)[key]).load_state_dict(copy.deepcopy(saved[key].state_dict()))
    torch.testing.assert_close(state[key].state_dict()["state"], from_file.state_dict()["state"], rtol=0, atol=0)
    assert has_own_moments(state[key])


def resume_sharded(store, run):
    with Checkpointer(store, run, timeout=PATIENCE, read_only=True) as ckpt:
        ckpt.restore(state := fresh(fully_shard(new_model())))
    return has_own_moments(state["optimizer"])


def test_they_follow_into_a_sharded_model(healthy, ckpt):
    ckpt.commit(1, trained(old_model()))
    assert on_ranks(healthy, 2, resume_sharded, ckpt.run) == [True, True]


@pytest.mark.parametrize("change", [lambda a, b: (a.T, b), lambda a, b: (b, a)], ids=["transposed", "swapped"])
def test_a_weight_that_is_not_just_the_expected_one_gets_no_moments(ckpt, change):
    def convert(_, state, *__):
        state["c.weight"], state["d.weight"] = change(state.pop("a.weight"), state.pop("b.weight"))

    ckpt.commit(1, trained(heads("a", "b")))
    (model := heads("c", "d")).register_load_state_dict_pre_hook(convert)
    with pytest.raises(InvalidInputError, match=r"'model\.c\.weight', which its module has made from other entries"):
        ckpt.restore(fresh(model))
    ckpt.restore(state := fresh(model), missing="skip")
    assert model.c.weight not in state["optimizer"].state
    assert "optimizer.state.model.c.weight" in ckpt.last_restore.missing
