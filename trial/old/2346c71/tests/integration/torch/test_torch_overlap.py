"""An overlapped save commits the values that the state had when `save` was called, or it fails and names a tensor."""

import contextlib
import secrets
import threading
import tracemalloc
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

import numpy as np
import pytest
import torch
from harness import PATIENCE, Cluster
from torch import nn
from torch.distributed.checkpoint.state_dict import get_model_state_dict, get_state_dict
from torch.distributed.fsdp import fully_shard
from torch_ranks import Remote, mesh_of, on_ranks

from shardline import Outcome, Shard
from shardline.torch import Checkpointer, overlap

ITEMS = 1000


@pytest.fixture
def ckpt(healthy: Cluster) -> Iterator[Checkpointer]:
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        yield ckpt


@pytest.fixture
def nothing_is_small(monkeypatch: pytest.MonkeyPatch) -> None:
    """As in a real model, where a tensor is not cloned just for being small."""
    monkeypatch.setattr(overlap, "UNKNOWN_BYTES_MAX", 0)


def save_around(ckpt: Checkpointer, state: Any, change: Callable[[], object], step: int = 1) -> Outcome:
    """Run `change` after `save` has returned. The copy begins only when that is over, or waits for the copy."""
    go, wait_staged = threading.Event(), ckpt.wait_staged

    def hold() -> None:
        go.wait(PATIENCE)

    def let_go_and_wait() -> None:
        go.set()
        wait_staged()

    ckpt._copy_thread.run(hold)
    try:
        save = ckpt.save(step, state, overlap=True)
        with mock.patch.object(ckpt, "wait_staged", let_go_and_wait):
            change()
    finally:
        go.set()
    return save.wait(PATIENCE)


def assert_failed_for(outcome: Outcome, name: str) -> None:
    assert outcome.status == "failed"
    assert name in outcome.reason and "was changed while an overlapped save" in outcome.reason


class Scaled(nn.Module):
    """Its forward pass changes buffers and extra state, as FP8 layers do."""

    def __init__(self) -> None:
        super().__init__()
        self.linear, self.norm, self.amax = nn.Linear(4, 4), nn.BatchNorm1d(4), torch.zeros(4)

    def forward(self, batch: torch.Tensor) -> Any:
        self.amax += 1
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
    for step in (1, 2):  # The second model is new to a Checkpointer that has already searched for the first.
        model, restored = Scaled(), Scaled()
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
        assert save_around(ckpt, {"cache": cache}, lambda: cache[1].zero_()) == Outcome("committed")
    ckpt.restore({"cache": (restored := torch.zeros(ITEMS))})
    assert restored.sum() == ITEMS


@pytest.mark.usefixtures("nothing_is_small")
def test_a_large_numpy_array_is_taken_at_once(ckpt: Checkpointer) -> None:
    counts = np.ones(ITEMS)
    assert save_around(ckpt, {"counts": counts}, lambda: counts.put(1, 0)) == Outcome("committed")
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
    "one item": (lambda weight: weight, lambda weight: weight[1].zero_()),
    "saved detached": (lambda weight: weight.detach(), lambda weight: weight[1].zero_()),
    "saved as data": (lambda weight: weight.data, lambda weight: weight[1].zero_()),
    "saved as a view": (lambda weight: weight.detach()[:500], lambda weight: weight[1].zero_()),
    "written through data": (lambda weight: weight, lambda weight: weight.data.mul_(2)),
}


@pytest.mark.usefixtures("nothing_is_small")
@pytest.mark.parametrize("how", CHANGES)
def test_a_parameter_that_changes_fails_the_save(ckpt: Checkpointer, how: str) -> None:
    (entry, change), weights = CHANGES[how], nn.ParameterList([torch.ones(ITEMS)])
    with torch.no_grad():
        assert_failed_for(save_around(ckpt, {"w": entry(weights[0])}, lambda: change(weights[0])), "'w'")
    assert ckpt.steps() == []
    assert save_around(ckpt, {"w": entry(weights[0])}, lambda: None, 2) == Outcome("committed")


@pytest.mark.usefixtures("nothing_is_small")
@pytest.mark.parametrize("home", [torch.Tensor.detach, Remote], ids=["host", "device"])
def test_a_large_loose_tensor_that_changes_fails_the_save(ckpt: Checkpointer, home: Any) -> None:
    average = home(torch.ones(ITEMS))
    assert_failed_for(save_around(ckpt, {"average": average}, lambda: average.mul_(2)), "'average'")


KINDS: dict[str, Any] = {"loop": {"foreach": False}, "foreach": {"foreach": True}, "fused": {"fused": True}}


def step_with_and_without_waiting(store: str, run: str) -> None:
    """The step changes one item of the weight, which is not among those that are sampled."""
    with Checkpointer(store, run) as ckpt:
        for number, (kind, is_sharded) in enumerate((kind, each) for kind in KINDS for each in (False, True)):
            model = nn.Linear(ITEMS, 1, bias=False)
            if is_sharded:
                fully_shard(model, mesh=mesh_of(-1))
            optimizer, other = torch.optim.Adam(model.parameters(), **KINDS[kind]), torch.optim.SGD([torch.ones(1)])
            model(torch.eye(ITEMS)[1]).sum().backward()
            assert_failed_for(save_around(ckpt, {"model": model}, optimizer.step, 3 * number), "'model.weight'")
            assert save_around(ckpt, {"model": model}, other.step, 3 * number + 1) == Outcome("committed")
            ckpt.wait_before_step(optimizer)
            assert save_around(ckpt, {"model": model}, optimizer.step, 3 * number + 2) == Outcome("committed")


def test_a_step_without_wait_before_step_fails_the_save_with_every_kind_of_optimizer(healthy: Cluster) -> None:
    on_ranks(healthy, 1, step_with_and_without_waiting, secrets.token_hex(8))


def change_a_local_tensor_on_one_rank(store: str, run: str) -> None:
    model: Any = fully_shard(nn.Linear(ITEMS, 2), mesh=mesh_of(-1))
    with Checkpointer(store, run) as ckpt, torch.no_grad(), mock.patch.object(overlap, "UNKNOWN_BYTES_MAX", 0):
        change = model.weight.to_local()[0, 1].zero_ if ckpt.rank else lambda: None
        assert_failed_for(save_around(ckpt, get_model_state_dict(model), change), "'weight'")


def test_a_change_to_a_local_tensor_fails_the_save_on_all_ranks(healthy: Cluster) -> None:
    on_ranks(healthy, 2, change_a_local_tensor_on_one_rank, secrets.token_hex(8))


def test_detached_weights_and_moments_are_not_cloned_and_are_searched_for_once(ckpt: Checkpointer) -> None:
    model = nn.Sequential(*(nn.Linear(1024, 1024) for _ in range(6)))
    model[:3].requires_grad_(False)
    state = dict(enumerate(get_state_dict(model, optimizer := torch.optim.AdamW(model[3:].parameters()))))
    search = mock.Mock(wraps=overlap._find_modules_and_optimizers)
    with contextlib.ExitStack() as stack:
        stack.enter_context(mock.patch.object(overlap, "_find_modules_and_optimizers", search))
        assert ckpt.save(1, state, overlap=True).wait(PATIENCE) == Outcome("committed")
        tracemalloc.start()  # which sees NumPy's memory, where clones on the host are
        stack.callback(tracemalloc.stop)
        assert ckpt.save(2, state, overlap=True).wait(PATIENCE) == Outcome("committed")
        assert tracemalloc.get_traced_memory()[1] < model[0].weight.nbytes  # type: ignore[operator]
    assert (search.call_count, len(optimizer.state)) == (1, 6)


class Container(torch.optim.Optimizer):
    """As torchtitan's, it has the parameters, and only the optimizers within it have their state."""

    def __init__(self, *optimizers: torch.optim.Optimizer) -> None:
        super().__init__([each for optimizer in optimizers for each in optimizer.param_groups[0]["params"]], {})
        self.optimizers = list(optimizers)

    def state_dict(self) -> dict[str, Any]:
        return {f"{number}": each.state_dict()["state"] for number, each in enumerate(self.optimizers)}


@pytest.mark.usefixtures("nothing_is_small")
def test_shards_and_the_optimizers_within_another_need_no_search(ckpt: Checkpointer) -> None:
    train(model := nn.Linear(4, 4), optimizer := torch.optim.AdamW(model.parameters()))
    state = {"optimizer": Container(optimizer), "rows": Shard(model.weight.detach(), (4, 4), (0, 0))}
    with mock.patch.object(overlap, "_find_modules_and_optimizers", side_effect=AssertionError("it has searched")):
        assert ckpt.save(1, state, overlap=True).wait(PATIENCE) == Outcome("committed")
        change = optimizer.state[model.weight]["exp_avg"].data.zero_
        assert_failed_for(save_around(ckpt, state, change, 2), "exp_avg")


@pytest.mark.usefixtures("nothing_is_small")
@pytest.mark.parametrize("changed", [0, 1])
def test_a_shard_that_is_a_view_of_a_parameter_is_watched_as_that_is(ckpt: Checkpointer, changed: int) -> None:
    """The change is to one item that the sample does not have, as when a program rescales one head of a weight."""
    weights = nn.ParameterList([torch.ones(ITEMS), torch.ones(ITEMS)])
    shards = [Shard(each.detach(), (2 * ITEMS,), (number * ITEMS,)) for number, each in enumerate(weights)]
    state = {"w": shards, "optimizer": torch.optim.SGD(weights.parameters())}
    assert save_around(ckpt, state, lambda: None) == Outcome("committed")
    with torch.no_grad():
        assert_failed_for(save_around(ckpt, state, lambda: weights[changed][1].zero_(), 2), "'w'")
