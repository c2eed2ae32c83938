"""An overlapped save commits the values that the state had when `save` was called, or it fails and names a tensor."""

import copy
import gc
import secrets
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

import numpy as np
import pytest
import torch
from harness import PATIENCE, Cluster
from overlapping import assert_failed_for, needs_watched_pages, save_around
from torch import nn
from torch.distributed.checkpoint.state_dict import get_model_state_dict, get_state_dict
from torch.distributed.fsdp import fully_shard
from torch_ranks import Remote, mesh_of, needs_torch, on_ranks

from shardline import InvalidInputError, Outcome, Shard
from shardline.torch import Checkpointer, overlap

pytestmark = needs_watched_pages

ITEMS, MIDDLE = 1 << 16, 9001


@pytest.fixture
def ckpt(healthy: Cluster) -> Iterator[Checkpointer]:
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        yield ckpt


@pytest.fixture
def nothing_is_small(monkeypatch: pytest.MonkeyPatch) -> None:
    """As in a real model, where a tensor is not cloned just for being small."""
    monkeypatch.setattr(overlap, "UNKNOWN_BYTES_MAX", 0)


class Scaled(nn.Module):
    """Its forward pass changes buffers and extra state, as FP8 layers do."""

    def __init__(self) -> None:
        super().__init__()
        self.linear, self.norm, self.amax = nn.Linear(4, 4), nn.BatchNorm1d(4), torch.zeros(ITEMS)
        self.register_buffer("queue", torch.zeros(ITEMS))

    def forward(self, batch: torch.Tensor) -> Any:
        self.amax += 1
        self.queue += 1
        return self.norm(self.linear(batch))

    def get_extra_state(self) -> Any:
        return {"amax": self.amax}

    def set_extra_state(self, state: Any) -> None:
        self.amax = state["amax"]


class Wrapper:
    def __init__(self, model: nn.Module) -> None:
        self.state_dict, self.load_state_dict = lambda: get_model_state_dict(model), model.load_state_dict


def train(model: nn.Module, optimizer: torch.optim.Optimizer) -> None:
    model(torch.randn(8, 4)).square().sum().backward()
    optimizer.step()
    optimizer.zero_grad()


@pytest.mark.parametrize("wrap", [lambda model: model, Wrapper, get_model_state_dict], ids=["bare", "object", "dict"])
@pytest.mark.parametrize("small", [0, overlap.UNKNOWN_BYTES_MAX])
def test_buffers_and_extra_state_are_of_the_saved_step(
    ckpt: Checkpointer, monkeypatch: pytest.MonkeyPatch, wrap: Any, small: int
) -> None:
    monkeypatch.setattr(overlap, "UNKNOWN_BYTES_MAX", small)
    for step in (1, 2):  # The second model is new to a Checkpointer that has already seen the first.
        model, restored = copy.deepcopy(Scaled()), Scaled()
        ckpt.wait_before_step(optimizer := torch.optim.AdamW(model.parameters()))
        train(model, optimizer)
        expected = torch.utils._pytree.tree_map(torch.clone, model.state_dict())
        outcome = save_around(ckpt, {"model": wrap(model)}, lambda: train(model, optimizer), step)  # noqa: B023
        assert outcome == Outcome("committed")
        ckpt.restore({"model": restored})
        torch.testing.assert_close(restored.state_dict(), expected, rtol=0, atol=0)


def test_loose_tensors_and_arrays_are_taken_at_once(ckpt: Checkpointer) -> None:
    state: Any = {"tokens": torch.ones(3), "histogram": np.ones(3), "remote": Remote(torch.ones(3))}

    def count_on() -> None:
        for each in state.values():
            each += 1

    assert save_around(ckpt, state, count_on) == Outcome("committed")
    ckpt.restore(restored := {"tokens": torch.zeros(3), "histogram": np.zeros(3), "remote": torch.zeros(3)})
    assert [each.tolist() for each in restored.values()] == [[1, 1, 1]] * 3  # type: ignore[attr-defined]


@pytest.mark.usefixtures("nothing_is_small")
def test_an_inference_tensor_is_taken_at_once(ckpt: Checkpointer) -> None:
    with torch.inference_mode():
        cache = torch.ones(ITEMS)
        assert save_around(ckpt, {"cache": cache}, lambda: cache[MIDDLE].zero_()) == Outcome("committed")
    ckpt.restore({"cache": (restored := torch.zeros(ITEMS))})
    assert restored.sum() == ITEMS


@pytest.mark.usefixtures("nothing_is_small")
def test_a_large_numpy_array_is_taken_at_once(ckpt: Checkpointer) -> None:
    counts = np.ones(ITEMS)
    assert save_around(ckpt, {"counts": counts}, lambda: counts.put(MIDDLE, 0)) == Outcome("committed")
    ckpt.restore({"counts": (restored := np.zeros(ITEMS))})
    assert restored.sum() == ITEMS


@pytest.mark.parametrize("wrap", [lambda shard: shard, lambda shard: [shard]], ids=["one", "list"])
def test_a_shard_is_taken_at_once_or_watched(ckpt: Checkpointer, monkeypatch: pytest.MonkeyPatch, wrap: Any) -> None:
    counts = np.ones(ITEMS)
    state = {"counts": wrap(Shard(counts, (ITEMS,), (0,)))}
    assert save_around(ckpt, state, lambda: counts.fill(2)) == Outcome("committed")
    ckpt.restore(state)
    assert counts.sum() == ITEMS
    monkeypatch.setattr(overlap, "UNKNOWN_BYTES_MAX", 0)
    assert_failed_for(save_around(ckpt, state, lambda: counts.fill(3), 2), "'counts'")


CHANGES: dict[str, tuple[Callable[[Any], Any], Callable[[Any], Any]]] = {
    "one item": (lambda weight: weight, lambda weight: weight[MIDDLE].zero_()),
    "saved detached": (lambda weight: weight.detach(), lambda weight: weight[MIDDLE].zero_()),
    "saved as data": (lambda weight: weight.data, lambda weight: weight[MIDDLE].zero_()),
    "saved as a view": (lambda weight: weight.detach()[: ITEMS // 2], lambda weight: weight[MIDDLE].zero_()),
    "written through data": (lambda weight: weight, lambda weight: weight.data.mul_(2)),
}


@pytest.mark.usefixtures("nothing_is_small")
@pytest.mark.parametrize("how", CHANGES)
def test_a_parameter_that_changes_fails_the_save(ckpt: Checkpointer, how: str) -> None:
    (entry, change), weights = CHANGES[how], nn.ParameterList([torch.ones(ITEMS)])
    ckpt.wait_before_step(_optimizer := torch.optim.SGD(weights))
    with torch.no_grad():
        assert_failed_for(save_around(ckpt, {"w": entry(weights[0])}, lambda: change(weights[0])), "'w'")
    assert ckpt.steps() == []
    assert save_around(ckpt, {"w": entry(weights[0])}, lambda: None, 2) == Outcome("committed")


@pytest.mark.usefixtures("nothing_is_small")
@needs_torch(2, 8, reason="a count of a storage's users, so the tensor is copied at once")
def test_a_large_loose_tensor_that_changes_fails_the_save(ckpt: Checkpointer) -> None:
    average = torch.ones(ITEMS)
    assert_failed_for(save_around(ckpt, {"average": average}, lambda: average.mul_(2)), "'average'")


KINDS: dict[str, Any] = {"loop": {"foreach": False}, "foreach": {"foreach": True}, "fused": {"fused": True}}


def step_with_and_without_waiting(store: str, run: str) -> None:
    """The step changes only one item of the weight."""
    with Checkpointer(store, run) as ckpt:
        for number, (kind, is_sharded) in enumerate((kind, each) for kind in KINDS for each in (False, True)):
            model = nn.Linear(ITEMS, 1, bias=False)
            if is_sharded:
                fully_shard(model, mesh=mesh_of(-1))
            optimizer, other = torch.optim.Adam(model.parameters(), **KINDS[kind]), torch.optim.SGD([torch.ones(1)])
            model((torch.arange(ITEMS) == MIDDLE).float()).sum().backward()
            assert_failed_for(save_around(ckpt, {"model": model}, optimizer.step, 3 * number), "'model.weight'")
            assert save_around(ckpt, {"model": model}, other.step, 3 * number + 1) == Outcome("committed")
            ckpt.wait_before_step(optimizer)
            assert save_around(ckpt, {"model": model}, optimizer.step, 3 * number + 2) == Outcome("committed")


def test_a_step_without_wait_before_step_fails_the_save_with_every_kind_of_optimizer(healthy: Cluster) -> None:
    on_ranks(healthy, 1, step_with_and_without_waiting, secrets.token_hex(8))


def change_a_local_tensor_on_one_rank(store: str, run: str) -> None:
    model: Any = fully_shard(nn.Linear(ITEMS, 2), mesh=mesh_of(-1))
    with Checkpointer(store, run) as ckpt, torch.no_grad(), mock.patch.object(overlap, "UNKNOWN_BYTES_MAX", 0):
        ckpt.wait_before_step(_optimizer := torch.optim.SGD(model.parameters()))
        change = model.weight.to_local()[0, MIDDLE].zero_ if ckpt.rank else lambda: None
        assert_failed_for(save_around(ckpt, get_model_state_dict(model), change), "'weight'")


def test_a_change_to_a_local_tensor_fails_the_save_on_all_ranks(healthy: Cluster) -> None:
    on_ranks(healthy, 2, change_a_local_tensor_on_one_rank, secrets.token_hex(8))


def test_detached_weights_and_moments_are_left_for_the_copy(ckpt: Checkpointer) -> None:
    model = nn.Sequential(nn.Linear(256, 256), Scaled())
    ckpt.wait_before_step(optimizer := torch.optim.AdamW(model.parameters()))
    state = dict(enumerate(get_state_dict(model, optimizer)))
    assert ckpt.adapt(state, True).may_change == {"0.1.queue", "0.1._extra_state.amax"}


@pytest.mark.usefixtures("nothing_is_small")
def test_a_buffer_may_change_however_it_came_into_the_state(ckpt: Checkpointer) -> None:
    models = [Scaled(), copy.deepcopy(Scaled()), copy.deepcopy(Scaled())]
    state = {"bare": models[0].queue, "module": models[1], "dict": models[2].state_dict()}
    gc.freeze()
    try:
        assert save_around(ckpt, state, lambda: [each(torch.ones(2, 4)) for each in models]) == Outcome("committed")
    finally:
        gc.unfreeze()
    ckpt.restore(state)
    assert not any(each.queue.any() for each in models)


def test_page_locked_memory_is_copied_at_once(ckpt: Checkpointer) -> None:
    weight = nn.Parameter(torch.ones(ITEMS))
    with mock.patch.object(torch.Tensor, "is_pinned", lambda tensor: tensor.data_ptr() == weight.data_ptr()):
        assert ckpt.adapt({"w": weight, "other": nn.Parameter(torch.ones(ITEMS))}, True).may_change == {"w"}


class Prepared(torch.optim.Optimizer):
    """As Accelerate's, it never calls the constructor of its base class, and so has no hooks."""

    def __init__(self, optimizer: torch.optim.Optimizer) -> None:
        self.optimizer = optimizer

    def step(self) -> None:
        self.optimizer.step()


def test_a_wrapper_without_hooks_waits_before_its_step(ckpt: Checkpointer) -> None:
    (weight := nn.Parameter(torch.ones(ITEMS))).grad = torch.ones(ITEMS)
    handle = ckpt.wait_before_step(optimizer := Prepared(Prepared(torch.optim.SGD([weight]))))
    assert save_around(ckpt, {"w": weight}, optimizer.step) == Outcome("committed")
    handle.remove()
    assert_failed_for(save_around(ckpt, {"w": weight}, optimizer.step, 2), "'w'")
    with pytest.raises(InvalidInputError, match="has no hooks"):
        ckpt.wait_before_step(Prepared(None))


class Container(torch.optim.Optimizer):
    """As torchtitan's, it has the parameters, and only the optimizers within it have their state."""

    def __init__(self, *optimizers: torch.optim.Optimizer) -> None:
        super().__init__([each for optimizer in optimizers for each in optimizer.param_groups[0]["params"]], {})
        self.optimizers = list(optimizers)

    def state_dict(self) -> dict[str, Any]:
        return {f"{number}": each.state_dict()["state"] for number, each in enumerate(self.optimizers)}


def test_the_moments_of_the_optimizers_within_another_are_watched(ckpt: Checkpointer) -> None:
    train(model := nn.Linear(4, ITEMS), optimizer := torch.optim.AdamW(model.parameters()))
    state = {"optimizer": Container(optimizer), "rows": Shard(model.weight.detach(), (ITEMS, 4), (0, 0))}
    assert ckpt.save(1, state, overlap=True).wait(PATIENCE) == Outcome("committed")
    assert_failed_for(save_around(ckpt, state, optimizer.state[model.weight]["exp_avg"].data.zero_, 2), "exp_avg")


@pytest.mark.usefixtures("nothing_is_small")
@pytest.mark.parametrize("changed", [0, 1])
def test_a_shard_that_is_a_view_of_a_parameter_is_watched_as_that_is(ckpt: Checkpointer, changed: int) -> None:
    """The change is to one item, as when a program rescales one head of a weight."""
    weights = nn.ParameterList([torch.ones(ITEMS), torch.ones(ITEMS)])
    shards = [Shard(each.detach(), (2 * ITEMS,), (number * ITEMS,)) for number, each in enumerate(weights)]
    state = {"w": shards, "optimizer": torch.optim.SGD(weights.parameters())}
    assert save_around(ckpt, state, lambda: None) == Outcome("committed")
    with torch.no_grad():
        assert_failed_for(save_around(ckpt, state, lambda: weights[changed][MIDDLE].zero_(), 2), "'w'")
