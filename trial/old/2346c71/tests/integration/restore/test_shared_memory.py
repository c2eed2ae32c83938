"""Entries that share memory in a fresh state each get what was saved, or the restore is refused."""

import secrets
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import pytest
import torch
from harness import PATIENCE, Cluster
from torch import nn
from torch_ranks import Remote

import shardline.torch
from shardline import Checkpointer, InvalidInputError, PerRank
from shardline.torch import tensors

VIEWS: dict[str, Callable[[Any], Any]] = {
    "transposed": lambda whole: whole.T,
    "flat": lambda whole: whole.reshape(-1),
    "last row": lambda whole: whole[2],
    "last column": lambda whole: whole[:, 3],
}


@pytest.fixture
def plain(healthy: Cluster) -> Iterator[Checkpointer]:
    with healthy.launch(secrets.token_hex(8), 1) as job:
        yield job.ranks[0]


@pytest.fixture(params=["host", "device"])
def ckpt(healthy: Cluster, request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> Iterator[Checkpointer]:
    if request.param == "device":
        monkeypatch.setattr(tensors, "is_on_host", lambda tensor: False)
    run, host = secrets.token_hex(8), healthy.host("host-0")
    with shardline.torch.Checkpointer(healthy.store, run, host=host, timeout=PATIENCE) as ckpt:
        yield ckpt


def test_one_array_is_refused_for_a_difference_in_its_last_item(plain: Checkpointer) -> None:
    weights, best = np.zeros((2, 1024, 1024), np.float32)
    best[-1, -1] = 1
    plain.commit(1, {"weights": weights, "best": best, "tied": best})
    with pytest.raises(InvalidInputError, match="'best' and 'weights' are one object"):
        plain.restore(dict.fromkeys(["weights", "best"], np.empty_like(best)))
    plain.restore(dict.fromkeys(["tied", "best"], fresh := np.empty_like(best)))
    assert (fresh == best).all()


@pytest.mark.parametrize("view", VIEWS.values(), ids=list(VIEWS))
def test_views_are_refused_only_if_their_saved_values_differ(ckpt: Checkpointer, view: Any) -> None:
    saved = torch.arange(12.0).view(3, 4)
    ckpt.commit(1, {"embed": saved, "tied": view(saved), "head": view(saved + 1)})
    with pytest.raises(InvalidInputError, match="'embed' and 'head' are one object"):
        ckpt.restore({"embed": (fresh := torch.zeros(3, 4)), "head": view(fresh)})
    for dtype in (torch.float32, torch.float64):
        ckpt.restore({"embed": (fresh := torch.zeros(3, 4, dtype=dtype)), "tied": view(fresh)}, cast=True)
        assert fresh.tolist() == saved.tolist()


def test_an_expanded_tensor_is_refused_only_if_its_saved_rows_differ(ckpt: Checkpointer) -> None:
    ckpt.commit(1, {"rows": torch.arange(6.0).view(3, 2), "alike": torch.tensor([4.0, 5.0]).expand(3, -1)})
    with pytest.raises(InvalidInputError, match="items of 'rows' share memory"):
        ckpt.restore({"rows": torch.zeros(2).expand(3, -1)})
    ckpt.restore({"alike": (fresh := torch.zeros(2)).expand(3, -1)})
    assert fresh.tolist() == [4, 5]


def test_a_tensor_in_a_tuple_never_overwrites_the_model(ckpt: Checkpointer) -> None:
    latest, best, model = (nn.Linear(2, 2) for _ in range(3))
    ckpt.commit(1, {"model": latest, "best": (best.state_dict(),), "same": (latest.bias,)})
    state: Any = {"model": model, "best": (model.state_dict(),), "same": (model.bias,)}
    ckpt.restore(state)
    assert model.weight.equal(latest.weight) and state["best"][0]["weight"].equal(best.weight)
    assert state["same"][0] is model.bias


@pytest.mark.parametrize("home", [torch.Tensor.detach, Remote], ids=["plain", "subclass"])
def test_one_tensor_twice_in_a_value_becomes_two(ckpt: Checkpointer, home: Any) -> None:
    ckpt.commit(1, {"hidden": PerRank((torch.ones(2), torch.full((2,), 2.0)))})
    ckpt.restore({"hidden": (fresh := PerRank((home(zeros := torch.zeros(2)),) * 2))})
    assert (zeros.tolist(), fresh.value[1].tolist()) == ([1, 1], [2, 2])


def test_an_array_in_a_per_rank_never_overwrites_another_entry(plain: Checkpointer) -> None:
    plain.commit(1, {"a": PerRank(np.full(2, 1)), "b": PerRank(np.full(2, 2)), "c": np.full(2, 3)})
    for names in ("ab", "abc"):
        zeros = np.full(2, 0)
        state: Any = {name: zeros if name == "c" else PerRank(zeros) for name in names}
        plain.restore(state)
        assert [getattr(each, "value", each)[0] for each in state.values()] == [1, 2, 3][: len(names)]


def test_one_per_rank_cannot_take_two_saved_values(plain: Checkpointer, ckpt: Checkpointer) -> None:
    for each in (plain, ckpt):
        each.commit(1, {"best": PerRank(1), "last": PerRank(2), "same": PerRank(2)})
        with pytest.raises(InvalidInputError, match="'best' and 'last' are one object"):
            each.restore(dict.fromkeys(["best", "last"], PerRank(0)))
        each.restore(dict.fromkeys(["same", "last"], fresh := PerRank(0)))
        assert fresh.value == 2


def test_one_object_cannot_take_two_saved_values(ckpt: Checkpointer) -> None:
    def scheduler(step_size: int) -> Any:
        return torch.optim.lr_scheduler.StepLR(torch.optim.SGD([torch.ones(1)]), step_size)

    ckpt.commit(1, {"best": scheduler(1), "last": scheduler(2)})
    with pytest.raises(InvalidInputError, match=r"'best\.step_size' and 'last\.step_size' are one object"):
        ckpt.restore(dict.fromkeys(["best", "last"], scheduler(0)))
