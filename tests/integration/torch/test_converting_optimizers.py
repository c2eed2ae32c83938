"""An optimizer that saves its state in another form than it works with resumes as it does from a file."""

import copy
import secrets

import pytest
import torch
from harness import PATIENCE
from open_bugs import beside_a_control, demand
from torch_ranks import is_identical

from shardline import PerRank
from shardline.torch import Checkpointer


@pytest.fixture
def ckpt(healthy):
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        yield ckpt


def each_entry(change):
    return lambda _, state: state | {"state": {key: change(entry) for key, entry in state["state"].items()}}


def encoded(entry):
    return {"moment": (entry["moment"] * 64).round().to(torch.int8)}


def decoded(entry):
    return {"moment": entry["moment"] / 64}


def decode_in_place(_, state):
    for entry in state["state"].values():
        entry.update(decoded(entry))


def decode_afterwards(optimizer):
    for entry in optimizer.state.values():
        entry["moment"].div_(64)


def as_dtype(dtype):
    return each_entry(lambda entry: {"moment": entry["moment"].to(dtype)})


def state_of(dtype=torch.float32, moments=None, saving=None, before=None, after=None):
    optimizer = torch.optim.SGD((model := torch.nn.Linear(4, 4, bias=False, dtype=dtype)).parameters())
    if moments:
        optimizer.state[model.weight]["moment"] = torch.linspace(-1, 1, 16).view(4, 4).to(moments)
    if saving:
        optimizer.register_state_dict_post_hook(saving)
    if before:
        optimizer.register_load_state_dict_pre_hook(before)
    if after:
        optimizer.register_load_state_dict_post_hook(after)
    return {"model": model, "optimizer": optimizer}


def moment_in(state):
    return state["optimizer"].state[state["model"].weight]["moment"]


PACKS = each_entry(encoded)
CONVERSIONS = {
    "decoded before": (PACKS, {"saving": PACKS, "before": each_entry(decoded)}),
    "decoded in place": (PACKS, {"saving": PACKS, "before": decode_in_place}),
    "decoded afterwards": (PACKS, {"saving": PACKS, "after": decode_afterwards}),
    "an old form, before": (PACKS, {"before": each_entry(decoded)}),
    "an old form, afterwards": (PACKS, {"after": decode_afterwards}),
    "an old dtype": (as_dtype(torch.float16), {"before": as_dtype(torch.float32)}),
    "by torch's cast": (as_dtype(torch.float16), {"saving": as_dtype(torch.float16)}),
}


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("conversion", CONVERSIONS)
def test_what_its_own_code_has_converted_stands(ckpt, conversion, dtype):
    saving, hooks = CONVERSIONS[conversion]
    ckpt.commit(1, saved := state_of(dtype, dtype, saving))
    ckpt.restore(restored := state_of(dtype, **hooks))
    (from_file := state_of(dtype, **hooks))["optimizer"].load_state_dict(copy.deepcopy(saved["optimizer"].state_dict()))
    assert is_identical(moment_in(restored), moment_in(from_file))


def test_it_stands_in_a_per_rank_too(ckpt):
    ckpt.commit(1, {"own": PerRank(state_of(moments=torch.float32, saving=PACKS)["optimizer"])})
    restored = state_of(saving=PACKS, before=each_entry(decoded))
    ckpt.restore({"own": PerRank(restored["optimizer"])})
    assert torch.allclose(moment_in(restored), torch.linspace(-1, 1, 16).view(4, 4), atol=1 / 64)


@pytest.mark.parametrize(
    ("dtype", "moments", "hooks"),
    [
        (torch.float32, torch.bfloat16, {}),
        (torch.bfloat16, torch.float32, {}),
        (torch.float32, torch.bfloat16, {"saving": each_entry(dict), "before": each_entry(copy.deepcopy)}),
        (torch.bfloat16, torch.float32, {"saving": as_dtype(torch.float32)}),
    ],
    ids=["narrower", "wider", "beside hooks that copy", "beside a hook that widens"],
)
def test_a_moment_that_really_has_another_dtype_keeps_it(ckpt, dtype, moments, hooks):
    ckpt.commit(1, saved := state_of(dtype, moments, **hooks))
    ckpt.restore(restored := state_of(dtype, **hooks))
    assert is_identical(moment_in(restored), moment_in(saved))


@beside_a_control("other", 1 / 3, 0.0, reason="If all entries are exact, nothing shows which dtype they had.")
def test_so_does_one_that_the_cast_happens_to_leave_exact(ckpt, other):
    def made():
        optimizer = torch.optim.SGD((model := torch.nn.Linear(4, 4, dtype=torch.bfloat16)).parameters())
        optimizer.register_state_dict_post_hook(as_dtype(torch.float32))
        return {"model": model, "optimizer": optimizer}

    model, optimizer = (saved := made()).values()
    optimizer.state[model.weight]["moment"] = torch.zeros(4, 4)
    optimizer.state[model.bias]["moment"] = torch.full((4,), other)
    ckpt.commit(1, saved)
    ckpt.restore(restored := made())
    dtypes = [each["moment"].dtype for each in restored["optimizer"].state.values()]
    demand(dtypes == [torch.float32] * 2, f"They came back as {dtypes}.")
