"""An optimizer beside its model is stored under its parameters' names, and resumes on any split of the layers."""

import secrets
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest import mock

import pytest
import torch
import torch.distributed as dist
from harness import PATIENCE, Cluster
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.optim.optimizer import register_optimizer_step_post_hook
from torch_ranks import on_ranks, random_tensor

from shardline import InvalidInputError, PerRank
from shardline.torch import Checkpointer, by_name, first_step
from shardline.worker.pinned import Pinned


class Run:
    """Each call is a launch of its own, with a rank for each state."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._name = cluster, secrets.token_hex(8)

    def save(self, *states: Any) -> None:
        outcomes = self._launch(states, lambda ckpt, state: ckpt.save(1, state).wait(PATIENCE))
        assert [outcome.reason for outcome in outcomes if outcome.status != "committed"] == []

    def restore(self, *states: Any) -> None:
        assert set(self._launch(states, Checkpointer.restore)) == {1}

    def _launch(self, states: Sequence[Any], work: Any) -> list[Any]:
        options: Any = {"launch": secrets.token_hex(8), "host": self._cluster.host("host-0"), "timeout": PATIENCE}

        def on_rank(rank: int) -> Any:
            with Checkpointer(self._cluster.store, self._name, rank=rank, world_size=len(states), **options) as ckpt:
                return work(ckpt, states[rank])

        with ThreadPoolExecutor(len(states)) as pool:
            return list(pool.map(on_rank, range(len(states))))


@pytest.fixture
def run(healthy: Cluster) -> Run:
    return Run(healthy)


@pytest.fixture
def ckpt(healthy: Cluster) -> Iterator[Checkpointer]:
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        yield ckpt


def stage(layers: str, is_trained: bool = False, tied: str = "", frozen: str = "") -> Any:
    """Weights decay and biases do not. Layer z has no bias, so a stage of it alone has an empty group."""
    model: Any = nn.ModuleDict({key: nn.Linear(3, 3, bias=key != "z") for key in layers})
    if tied:
        model[tied[1]].weight = model[tied[0]].weight
    for key in set(frozen) & set(layers):
        model[key].requires_grad_(False)
    weights, biases = ([each for each in model.parameters() if each.ndim == ndim] for ndim in (2, 1))
    optimizer = torch.optim.AdamW([{"params": weights}, {"params": biases}])
    state = {"model": model, "optimizer": optimizer}
    if is_trained:
        optimizer.param_groups[0].update(lr=0.3, weight_decay=0.1, note="decay")
        optimizer.param_groups[1].update(lr=0.2, weight_decay=0.0)
        step(state)
    return state


def step(state: Any) -> None:
    for name, parameter in state["model"].named_parameters():
        parameter.grad = random_tensor(sum(name.encode()), parameter.shape) if parameter.requires_grad else None
    state["optimizer"].step()


def summary(*states: Any) -> dict[str, Any]:
    """Each parameter's values, state and options, under each of its names."""
    found = {}
    for state in states:
        optimizer = state["optimizer"]
        options = {each: group | {"params": None} for group in optimizer.param_groups for each in group["params"]}
        for name, parameter in state["model"].named_parameters(remove_duplicate=False):
            entries = {key: value.tolist() for key, value in optimizer.state.get(parameter, {}).items()}
            found[name] = parameter.tolist(), entries, options[parameter]
    return found


@pytest.mark.parametrize("split", ["ab cd z", "abcdz", "a bcd z", "zdc ba"])
def test_pipeline_stages_resume_on_any_split_in_one_read(run: Run, split: str) -> None:
    run.save(*(old := [stage(layers, is_trained=True) for layers in ("ab", "cd", "z")]))
    with mock.patch.object(Pinned, "fill", autospec=True, side_effect=Pinned.fill) as fill:
        run.restore(*(new := [stage(layers) for layers in split.split()]))
    assert len(fill.call_args_list) == len(new), "Hosts share blocks only in the first read."
    assert summary(*new) == summary(*old)
    for state in old + new:
        step(state)
    assert summary(*new) == summary(*old)


@pytest.mark.parametrize("split", ["a b c", "abc"])
def test_a_frozen_stage_gets_no_state(run: Run, split: str) -> None:
    run.save(*(old := [stage(layers, is_trained=True, frozen="a") for layers in "abc"]))
    run.restore(*(new := [stage(layers, frozen="a") for layers in split.split()]))
    assert summary(*new) == summary(*old)


@pytest.mark.parametrize("split", ["ab c", "abc"])
def test_each_name_of_a_tied_weight_leads_to_its_state(run: Run, split: str) -> None:
    run.save(old := stage("abc", is_trained=True, tied="ac"))
    run.restore(*(new := [stage(layers) for layers in split.split()]))
    assert summary(*new) == summary(old)
    moments = [entries["exp_avg"].data_ptr() for state in new for entries in state["optimizer"].state.values()]
    assert len(set(moments)) == len(moments)


def test_groups_in_another_order_keep_their_options_unless_a_scheduler_counts_on_it(healthy: Cluster) -> None:
    (run := Run(healthy)).save(old := stage("ab", is_trained=True))
    (new := stage("ab"))["optimizer"].param_groups.reverse()
    run.restore(new)
    assert summary(new) == summary(old)

    torch.optim.lr_scheduler.LambdaLR(old["optimizer"], lambda _: 1)
    (run := Run(healthy)).save(old)
    with pytest.raises(InvalidInputError, match="a scheduler would give them the wrong learning rate"):
        run.restore(new)


def test_groups_with_different_options_cannot_be_merged(run: Run) -> None:
    run.save(stage("a", is_trained=True))
    model = stage("a")["model"]
    with pytest.raises(InvalidInputError, match=r"saved with lr=0\.3 and with 0\.2"):
        run.restore({"model": model, "optimizer": torch.optim.AdamW(model.parameters())})


def test_a_parameter_that_the_saved_optimizer_lacked_does_not_get_another_s_state(run: Run) -> None:
    model = stage("ab")["model"]
    step(old := {"model": model, "optimizer": torch.optim.AdamW(model["a"].parameters())})
    run.save(old)
    with pytest.raises(InvalidInputError, match=r"has 'model\.b\.weight', and the saved optimizer has no match"):
        run.restore({"model": model, "optimizer": torch.optim.AdamW(model["b"].parameters())})


def test_without_its_model_an_optimizer_goes_by_position_unless_stages_saved_it(healthy: Cluster) -> None:
    (run := Run(healthy)).save(old := stage("ba", is_trained=True))
    new = stage("ba", is_trained=True)
    step(new)
    run.restore({"model": new["model"], "optimizer": (plain := new["optimizer"].state_dict())})
    new["optimizer"].load_state_dict(plain)
    assert summary(new) == summary(old)

    for other in (stage("b", is_trained=True), {"optimizer": stage("b", is_trained=True)["optimizer"]}):
        (run := Run(healthy)).save(stage("a", is_trained=True), other)
        with pytest.raises(InvalidInputError, match="Put the model in the state too"):
            run.restore({"optimizer": stage("b")["optimizer"]})


def test_parameters_outside_the_state_and_state_of_no_parameter_stay_with_their_stage(run: Run) -> None:
    def with_extra(layers: str, seed: int) -> Any:
        state = stage(layers)
        state["optimizer"].add_param_group({"params": [extra := nn.Parameter(torch.ones(2))]})
        if seed:
            extra.grad = random_tensor(seed, (2,))
            step(state)
            state["optimizer"].state["count"] = torch.tensor([7])
        return state

    run.save(*(old := [with_extra("a", 1), with_extra("b", 2)]))
    run.restore(*(new := [with_extra("a", 0), with_extra("b", 0)]))
    for left, right in zip(old, new, strict=True):
        torch.testing.assert_close(*(each["optimizer"].state_dict()["state"] for each in (left, right)), rtol=0, atol=0)


@pytest.mark.parametrize("has_order", [False, True])
def test_a_checkpoint_that_has_the_optimizer_by_position_restores(run: Run, has_order: bool) -> None:
    old = stage("ba", is_trained=True)
    order = {"shardline_parameter_order": ["model.b.weight", "model.a.weight", "model.b.bias", "model.a.bias"]}
    run.save(old | {"optimizer": old["optimizer"].state_dict() | (order if has_order else {})})
    run.restore(new := stage("ba"))
    assert summary(new) == summary(old)


def test_names_are_looked_up_again_only_when_the_optimizer_or_the_state_has_changed(ckpt: Checkpointer) -> None:
    state = stage("ab", is_trained=True)
    with mock.patch.object(by_name, "name_groups", wraps=by_name.name_groups) as look_up:
        for number in range(1, 5):
            if number == 3:
                state["optimizer"].param_groups[0]["params"].reverse()
            assert ckpt.save(number, state).wait(PATIENCE).status == "committed"
    assert look_up.call_count == 2
    ckpt.restore(new := stage("ab"))
    assert summary(new) == summary(state)


def save_two_sharded_stages_and_resume_as_one(store: str, run: str) -> None:
    """Four ranks share three rows, so the last holds nothing of any parameter."""

    def sharded(layers: str, mesh: Any) -> Any:
        model = nn.ModuleDict({key: nn.Linear(3, 3) for key in layers})
        for layer in model.values():
            fully_shard(layer, mesh=mesh)
        return {"model": model, "optimizer": torch.optim.AdamW(model.parameters())}

    def moments(state: Any) -> dict[str, Any]:
        entries, named = state["optimizer"].state, state["model"].named_parameters()
        return {name: entries[each]["exp_avg"].full_tensor().tolist() for name, each in named}

    mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("stage", "dp"))["dp"]
    old, new = sharded(["ab", "c"][dist.get_rank() // 2], mesh), sharded("cba", init_device_mesh("cpu", (4,)))
    nn.Sequential(*old["model"].values())(torch.randn(2, 3)).square().sum().backward()
    old["optimizer"].step()
    with Checkpointer(store, run) as ckpt:
        assert ckpt.save(1, old).wait(PATIENCE).status == "committed"
        ckpt.restore(new)
        assert ckpt.save(2, new).wait(PATIENCE).status == "committed"
    restored = moments(new)
    assert all(restored[name] == saved for name, saved in moments(old).items())


def test_sharded_stages_resume_on_another_split_and_mesh(healthy: Cluster) -> None:
    on_ranks(healthy, 4, save_two_sharded_stages_and_resume_as_one, secrets.token_hex(8))


def test_a_parameter_outside_the_state_does_not_get_the_state_of_one_that_moved(run: Run) -> None:
    model, outside = nn.Linear(2, 2, bias=False), nn.Parameter(torch.ones(2, 2))
    step(old := {"model": model, "optimizer": torch.optim.AdamW([model.weight, outside])})
    run.save(old)
    with pytest.raises(InvalidInputError, match="has a parameter that is not in the state"):
        run.restore({"model": model, "optimizer": torch.optim.AdamW([outside, model.weight])})


def with_momentum(dtype: torch.dtype, rows: int = 3, is_trained: bool = False) -> Any:
    model = nn.Linear(3, rows, dtype=dtype)
    optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)
    if is_trained:
        model(torch.ones(3, dtype=dtype)).sum().backward()
        optimizer.step()
    return model, optimizer


def test_cast_and_resize_reach_an_optimizer_that_was_saved_by_position(ckpt: Checkpointer) -> None:
    model, optimizer = with_momentum(torch.bfloat16, is_trained=True)
    ckpt.commit(1, {"model": model, "optimizer": optimizer.state_dict()})
    model, optimizer = with_momentum(torch.float32, rows=4)
    ckpt.restore({"model": model, "optimizer": optimizer}, cast=True, resize=["*"])
    moment = optimizer.state[model.bias]["momentum_buffer"]
    assert (moment.dtype, moment.tolist()) == (torch.float32, [1, 1, 1, 0])


def test_an_optimizer_in_a_per_rank_keeps_the_dtype_of_its_state(ckpt: Checkpointer) -> None:
    model, optimizer = with_momentum(torch.bfloat16)
    optimizer.state[model.bias]["master"] = master = torch.full((3,), 1.0001)
    ckpt.commit(1, {"optimizer": PerRank(optimizer)})
    model, optimizer = with_momentum(torch.bfloat16)
    ckpt.restore({"optimizer": PerRank(optimizer)})
    torch.testing.assert_close(optimizer.state[model.bias]["master"], master, rtol=0, atol=0)


def test_cast_reaches_an_optimizer_in_a_per_rank(ckpt: Checkpointer) -> None:
    model, optimizer = with_momentum(torch.bfloat16, is_trained=True)
    ckpt.commit(1, {"model": model, "optimizer": PerRank(optimizer)})
    model, optimizer = with_momentum(torch.float32)
    ckpt.restore({"model": model, "optimizer": PerRank(optimizer)}, cast=True)
    assert optimizer.state[model.bias]["momentum_buffer"].dtype == torch.float32


@pytest.mark.parametrize("kept", [0, 1])
def test_a_saved_group_that_the_optimizer_lacks_is_reported(
    ckpt: Checkpointer, caplog: pytest.LogCaptureFixture, kept: int
) -> None:
    model = nn.Linear(3, 3)
    groups = [{"params": [model.weight], "lr": 0.25}, {"params": [model.bias], "lr": 0.5}]
    ckpt.commit(1, {"model": model, "optimizer": torch.optim.SGD(groups)})
    ckpt.restore({"model": model, "optimizer": torch.optim.SGD(groups)})
    assert "no place" not in caplog.text
    state = {"model": model, "optimizer": (fresh := torch.optim.SGD([[model.weight, model.bias][kept]]))}
    with pytest.raises(InvalidInputError, match=f"no place for 'optimizer.param_groups.{1 - kept}-"):
        ckpt.restore(state, unexpected="raise")
    ckpt.restore(state)
    assert f"'optimizer.param_groups.{1 - kept}-" in caplog.text
    assert fresh.param_groups[0]["lr"] == groups[kept]["lr"]


def with_own_moments(model: nn.Module, is_fresh: bool = False) -> torch.optim.Optimizer:
    """A fresh one has its parameters in the opposite order."""
    optimizer = torch.optim.SGD(list(model.parameters())[:: -1 if is_fresh else 1], 0.1, momentum=0.9)
    for number, parameter in enumerate([] if is_fresh else model.parameters()):
        optimizer.state[parameter]["momentum_buffer"] = torch.full_like(parameter, number)
    return optimizer


@pytest.mark.parametrize("is_transposed", [False, True])
@pytest.mark.parametrize("is_state_dict", [False, True])
def test_parameters_that_share_memory_keep_their_own_moments(
    ckpt: Checkpointer, is_transposed: bool, is_state_dict: bool
) -> None:
    model, fresh = nn.Linear(2, 3), nn.Linear(2, 3)
    for each in (model, fresh):
        each.other = nn.Parameter(each.weight.t() if is_transposed else each.weight)
    ckpt.commit(1, {"model": model.state_dict() if is_state_dict else model, "optimizer": with_own_moments(model)})
    optimizer = torch.optim.SGD(fresh.parameters(), 0.1) if is_state_dict else with_own_moments(fresh, is_fresh=True)
    ckpt.restore({"model": fresh, "optimizer": optimizer})
    for number, parameter in enumerate(fresh.parameters()):
        assert optimizer.state[parameter]["momentum_buffer"].equal(torch.full_like(parameter, number))


def test_parameters_whose_entries_are_copies_may_not_change_places(ckpt: Checkpointer) -> None:
    def copy_two(module: nn.Module, state: dict[str, Any], prefix: str, metadata: object) -> None:
        state.update({key: state[key].clone() for key in "02"})

    model = nn.ParameterList(torch.zeros(2) for _ in range(3))
    model.register_state_dict_post_hook(copy_two)
    state: Any = {"model": model, "optimizer": with_own_moments(model)}
    ckpt.commit(1, state)
    ckpt.restore(state, unexpected="raise")
    with pytest.raises(InvalidInputError, match="would get another's state"):
        ckpt.restore({"model": model, "optimizer": with_own_moments(model, is_fresh=True)})
    del state["optimizer"].state[model[0]], state["optimizer"].state[model[2]]  # With no state, any order will do.
    ckpt.commit(2, state)
    ckpt.restore({"model": model, "optimizer": with_own_moments(model, is_fresh=True)})


def save_within_a_global_hook(store: str, run: str) -> list[int]:
    first_step.hook_all_optimizers.cache_clear()  # An earlier test in this process may have registered them.
    model = nn.Linear(2, 2)
    state: Any = {"model": model, "optimizer": torch.optim.SGD(model.parameters())}

    with Checkpointer(store, run) as ckpt:

        def commit(*_: object) -> None:
            ckpt.commit(1, state)

        with register_optimizer_step_post_hook(commit), register_optimizer_step_post_hook(lambda *_: None):
            state["optimizer"].step()
        return ckpt.steps()


def test_a_hook_of_all_optimizers_may_save_one_that_has_no_state(healthy: Cluster) -> None:
    assert on_ranks(healthy, 1, save_within_a_global_hook, secrets.token_hex(8)) == [[1]]


class NotesItsRateOnce(torch.optim.SGD):
    is_ready = False

    def step(self, closure: Any = None) -> Any:
        (group,) = self.param_groups
        if not self.is_ready:
            self.is_ready, group["base_lr"] = True, group["lr"]
        group["lr"] = group["base_lr"] / 2
        return super().step(closure)


@pytest.mark.xfail(strict=True, raises=KeyError, reason="The flag is in no `state_dict()`, so no rollback resets it.")
def test_an_optimizer_with_a_flag_of_its_own_steps_after_a_rollback_to_its_start(ckpt: Checkpointer) -> None:
    model = nn.Linear(2, 2)
    optimizer = NotesItsRateOnce(model.parameters(), 0.1, momentum=0.9)
    ckpt.commit(0, state := {"model": model, "optimizer": optimizer})
    model(torch.ones(2)).sum().backward()
    optimizer.step()
    ckpt.restore(state)
    optimizer.step()


def test_describe_lists_no_per_rank_value_that_the_program_has_not_made(ckpt: Checkpointer) -> None:
    ckpt.commit(1, {"model": {"_extra_state": {"a": {}}}})
    described: Any = ckpt.describe()
    with ckpt.pin() as pinned:
        assert pinned
        pinned.fill(dict.fromkeys(described.values))
