"""After a restore on another layout, a job can take its next step."""

import contextlib
import gc
import secrets
from pathlib import Path
from unittest.mock import Mock

import pytest
import torch
import torch.distributed as dist
from harness import PATIENCE
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor
from torch.optim import lr_scheduler as schedulers
from torch_ranks import on_ranks

import shardline.torch
from integration.torch.oracle import portrait, through_torch
from integration.torch.test_torch_oracle import Holder
from shardline import InvalidInputError, PerRank
from shardline.torch import Checkpointer


def restore_beside_a_sharded_model(store, run):
    state = {
        "model": fully_shard(nn.Linear(4, 6)),
        **{name: Holder(None) for name in ("stats", "named", "listed", "nested")},
    }
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.restore(state)
    assert [type(each) for each in state["stats"].state.values()] == [torch.Tensor] * 2
    assert [each.tolist() for each in state["stats"].state.values()] == [[1] * 6] * 2
    nested = [each["mean"] for each in state["nested"].state]
    for average in (state["named"].state.values(), state["listed"].state["shadow"], nested):
        for each, parameter in zip(average, state["model"].parameters(), strict=True):
            assert isinstance(each, DTensor) and torch.equal(each.to_local(), 2 * parameter.to_local())


BY_CHANCE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="It has a parameter's key and shape.")


@pytest.mark.parametrize("key", ["mean", pytest.param("bias", marks=BY_CHANCE)])
def test_a_plain_tensor_is_sharded_only_if_it_belongs_to_a_parameter(healthy, key):
    model, run = nn.Linear(4, 6), secrets.token_hex(8)
    state = {
        "model": model,
        "stats": Holder({key: torch.ones(6), "variance": torch.ones(6)}),
        "named": Holder({name: 2 * each.detach() for name, each in model.named_parameters()}),
        "nested": Holder([{"mean": 2 * each.detach()} for each in model.parameters()]),
        "listed": Holder({"shadow": [2 * each.detach() for each in model.parameters()]}),
    }
    with Checkpointer(healthy.store, run, host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        ckpt.commit(1, state)
    on_ranks(healthy, 2, restore_beside_a_sharded_model, run)


SCHEDULERS = {
    "lambda": lambda optimizer, _: schedulers.LambdaLR(optimizer, lambda step: 1 / (step + 1)),
    "cyclic": lambda optimizer, _: schedulers.CyclicLR(optimizer, 0.01, 0.1, 4),
    "sequential": lambda optimizer, _: schedulers.SequentialLR(
        optimizer, [schedulers.LinearLR(optimizer), schedulers.CosineAnnealingLR(optimizer, 9)], [4]
    ),
    "own peak": lambda optimizer, layers: schedulers.CyclicLR(optimizer, 0.01, 0.1 + layers[0], 4),
    "peak by layer": lambda optimizer, layers: schedulers.CyclicLR(optimizer, 0.01, [1 + each for each in layers], 4),
    "own decay": lambda optimizer, layers: schedulers.ExponentialLR(optimizer, 0.5 + layers[0] / 10),
}


def train_a_stage(store, run, stages, kinds, are_rates_equal):
    """Each layer has a group of its own. Return each one's rates in the three steps after the checkpoint."""
    layers, rates = stages[dist.get_rank()], {}
    for kind in kinds:
        model = nn.ModuleDict({str(layer): nn.Linear(2, 2) for layer in layers})
        groups = [
            {"params": model[str(each)].parameters(), "lr": 1 if are_rates_equal else 1 + each} for each in layers
        ]
        scheduler = SCHEDULERS[kind](optimizer := torch.optim.AdamW(groups), layers)
        state = {"model": model, "optimizer": optimizer, "lr_scheduler": scheduler}
        with Checkpointer(store, f"{run} {kind}", timeout=PATIENCE) as ckpt:
            for step in range((ckpt.restore(state) or 0) + 1, 7):
                optimizer.step()
                scheduler.step()
                if step == 3:
                    ckpt.commit(step, state)
                for layer, group in zip(layers, optimizer.param_groups, strict=True) if step > 3 else ():
                    rates[kind, layer, step] = group["lr"]
    return rates


def rates_on(cluster, run, stages, *options):
    return dict(
        item for each in on_ranks(cluster, len(stages), train_a_stage, run, stages, *options) for item in each.items()
    )


def test_a_scheduler_s_lists_follow_the_groups(healthy):
    run, kinds = secrets.token_hex(8), ["lambda", "cyclic", "sequential"]
    unbroken, resumed = (rates_on(healthy, run, each, kinds, True) for each in ([[0, 1, 2]], [[0, 1], [2]]))
    assert resumed == unbroken


def test_the_lists_of_several_stages_are_put_together_item_by_item(healthy):
    kinds = ["peak by layer", "own peak"]
    unbroken = rates_on(healthy, run := secrets.token_hex(8), [[0, 1], [2, 3]], kinds, True)
    assert rates_on(healthy, run, [[0, 3], [1, 2]], kinds, True) == unbroken
    assert rates_on(healthy, run, [[2]], kinds, True) == {key: unbroken[key] for key in unbroken if key[1] == 2}


def test_a_scheduler_s_lists_follow_groups_that_have_changed_places(healthy):
    unbroken = rates_on(healthy, run := secrets.token_hex(8), [[0, 1]], ["peak by layer"], True)
    assert rates_on(healthy, run, [[1, 0]], ["peak by layer"], True) == unbroken


def test_a_stage_that_is_left_with_one_of_its_layers_keeps_that_layer_s_rates(healthy):
    unbroken = rates_on(healthy, run := secrets.token_hex(8), [[0, 1], [2, 3]], ["cyclic"], True)
    assert rates_on(healthy, run, [[2]], ["cyclic"], True) == {key: unbroken[key] for key in unbroken if key[1] == 2}


@pytest.mark.parametrize("are_rates_equal", [True, False])
def test_a_scheduler_follows_its_groups_to_another_split_of_the_stages(healthy, are_rates_equal):
    run, options = secrets.token_hex(8), (["lambda", "cyclic", "sequential"], are_rates_equal)
    unbroken = rates_on(healthy, run, [[0, 1, 2], [3, 4]], *options)
    # Groups with different rates must keep their numbers.
    for stages in [[0, 1], [3, 4, 2]], [[0, 1], [2, 3], [4]] if are_rates_equal else [[0, 4, 2], [3, 1], [3]]:
        assert rates_on(healthy, run, stages, *options) == unbroken


def test_a_scheduler_s_lists_stay_as_they_were_if_the_groups_do(healthy):
    def state():
        model = nn.ParameterList(torch.ones(1) for _ in range(3))
        optimizer = torch.optim.SGD([{"params": [model[each]], "lr": 1 + each} for each in (0, 1)])
        scheduler = schedulers.StepLR(optimizer, 2)
        optimizer.add_param_group({"params": [model[2]]})
        return {"model": model, "optimizer": optimizer, "scheduler": scheduler}

    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        ckpt.commit(1, saved := state())
        ckpt.restore(restored := state())
    assert restored["scheduler"].state_dict() == saved["scheduler"].state_dict()


@pytest.mark.parametrize("kind", ["lambda", "own decay"])
def test_a_stage_that_has_moved_to_another_rank_keeps_its_schedule(healthy, kind):
    unbroken = rates_on(healthy, run := secrets.token_hex(8), [[0], [1]], [kind], False)
    for stages in ([[1], [0]], [[0], [1], [1]]):
        assert rates_on(healthy, run, stages, [kind], False) == unbroken


def test_layers_of_several_stages_share_a_scheduler_only_if_just_their_rates_differed(healthy):
    unbroken = rates_on(healthy, run := secrets.token_hex(8), [[0, 1], [2, 3]], ["lambda", "own decay"], False)
    resumed = rates_on(healthy, run, [[0, 3], [2, 1]], ["lambda"], False)
    assert resumed == {key: rate for key, rate in unbroken.items() if key[0] == "lambda"}
    with pytest.raises(InvalidInputError, match=r"'lr_scheduler\.gamma' was saved with different values"):
        rates_on(healthy, run, [[0, 3]], ["own decay"], False)


def save_places(store, run, is_in_object):
    """Only the first rank saves `best`."""

    def state(place):
        data = {"epoch": 3, "place": place}
        return {"model": nn.ParameterList([torch.ones(1)]), "data": Holder(data) if is_in_object else data}

    def restore(besides, **options):
        with Checkpointer(store, run, timeout=PATIENCE, **options) as ckpt:
            ckpt.restore(fresh := state(None) | besides)
        return fresh["data"].state if is_in_object else fresh["data"]

    rank = dist.get_rank()
    saved, best = {"epoch": 3, "place": [10 + rank]}, {"best": torch.ones(1)}
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        (warning,) = ckpt.save(1, state(saved["place"]) | ({} if rank else best)).wait(PATIENCE).warnings
    assert "'data.place' differs" in warning
    assert restore({} if rank else best) == restore(best, may_differ=["data"]) == saved
    with pytest.raises(InvalidInputError, match="different values") if rank else contextlib.nullcontext():
        restore(best)


@pytest.mark.parametrize("is_in_object", [False, True])
def test_a_value_that_differs_goes_to_another_rank_only_if_may_differ_names_it(healthy, is_in_object):
    def restore(**options):
        data = Holder(None) if is_in_object else {"epoch": None, "place": None}
        with Checkpointer(healthy.store, run, host=healthy.host("host-0"), timeout=PATIENCE, **options) as ckpt:
            ckpt.restore({"data": data, "best": best})
        return data.state if is_in_object else data

    on_ranks(healthy, 2, save_places, run := secrets.token_hex(8), is_in_object)
    best = torch.zeros(1)
    for read_only in False, True:
        with pytest.raises(InvalidInputError, match=r"may_differ=\['data\.place'\]"):
            restore(read_only=read_only)
    assert not best.item()
    assert restore(may_differ=["data.place"]) == {"epoch": 3, "place": [10]}


def hold(store, run, saved):
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, {name: Holder(each[dist.get_rank()]) for name, each in saved.items()})


def test_on_another_world_size_a_key_that_only_some_ranks_saved_goes_to_a_rank_that_names_it(healthy):
    saved = {"shares": [{"dp 0": 5}, {"dp 1": 6}], "late": [{"a": 1}, {"a": 1, "b": 2}], "uneven": [{"a": 1}, None]}
    on_ranks(healthy, 2, hold, run := secrets.token_hex(8), saved)
    with Checkpointer(healthy.store, run, host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        ckpt.restore({"shares": (shares := Holder({"dp 1": 0}))})
        assert shares.state == {"dp 1": 6}
        for name, held in ("shares", {"dp 2": 0}), ("late", {"a": 0}), ("uneven", None), ("uneven", {"a": 0}):
            with pytest.raises(InvalidInputError, match=f"'{name}' was saved with different values"):
                ckpt.restore({name: Holder(held)})


def hold_counts_in_the_rank_s_order(store, run):
    state = {"own": (own := Holder(None))}
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        if ckpt.restore(state) is None:
            ckpt.commit(1, {"own": Holder({"counts": (dict.fromkeys("ba" if dist.get_rank() else "ab", 1),)})})
    return own.state


def test_values_that_differ_only_in_their_order_are_restored_on_another_world_size(healthy):
    on_ranks(healthy, 2, hold_counts_in_the_rank_s_order, run := secrets.token_hex(8))
    assert on_ranks(healthy, 1, hold_counts_in_the_rank_s_order, run) == [{"counts": ({"a": 1, "b": 1},)}]


def hold_a_layer(store, run, layers):
    layer = layers[dist.get_rank()]
    state = {f"layer {layer}": torch.ones(1), "own": (own := Holder({"value": None}))}
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        if ckpt.restore(state) is None:
            ckpt.commit(1, state | {"own": Holder({"value": layer})})
    return own.state["value"]


def test_an_object_of_another_class_does_not_follow_the_layers(healthy):
    on_ranks(healthy, 3, hold_a_layer, run := secrets.token_hex(8), "abb")
    for layer in "ab":
        with pytest.raises(InvalidInputError, match="saved with different values"):
            on_ranks(healthy, 1, hold_a_layer, run, layer)


def stepped(order):
    model = nn.ModuleDict({name: nn.Linear(1, 1, bias=False) for name in order})
    optimizer = torch.optim.SGD(model.parameters(), momentum=0.9)
    for name, each in zip(order, model.parameters(), strict=True):
        each.grad = torch.full((1, 1), float(ord(name)))
    optimizer.step()
    return model, optimizer


@pytest.mark.parametrize("form", [lambda optimizer: optimizer, torch.optim.SGD.state_dict], ids=["itself", "dict"])
def test_numbered_state_follows_the_names_that_a_module_outside_the_state_gives(healthy, form):
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        old, saved = stepped("abc")
        ckpt.commit(1, {"optimizer": form(saved)})
        for order, wanted in ("bca", b"bca"), ("abc", b"abc"), ("bcd", b"abc"):  # The last has only been renamed.
            model, optimizer = stepped(order)
            del optimizer.state[next(model.parameters())]
            ckpt.restore({"optimizer": optimizer}, unexpected="raise")
            assert [optimizer.state[each]["momentum_buffer"].item() for each in model.parameters()] == list(wanted)
        ckpt.commit(2, {"model": old, "optimizer": saved.state_dict()})
        model, optimizer = stepped("bca")
        with pytest.raises(InvalidInputError, match="was parameter 1 of 'optimizer' and is now parameter 0"):
            ckpt.restore({"model": model, "optimizer": optimizer.state_dict()})


def test_all_optimizers_of_a_state_share_one_search_of_the_process(healthy, monkeypatch):
    def state():
        return {"optimizers": [optimizer.state_dict() for _, optimizer in pairs]}

    pairs = [stepped(order) for order in ("gh", "ij", "kl")]
    monkeypatch.setattr("shardline.torch.instances.gc", watched := Mock(wraps=gc))
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        ckpt.commit(1, state())
        ckpt.commit(2, state())
        assert len(watched.mock_calls) == 1
        ckpt.restore(state())
        assert len(watched.mock_calls) == 2


def test_parameters_that_nothing_names_get_their_state_by_position_as_in_pytorch(healthy):
    first, second = nn.Parameter(torch.ones(2)), nn.Parameter(torch.zeros(2))
    first.grad, second.grad = torch.ones(2), -torch.ones(2)
    (saved := torch.optim.Adam([first, second])).step()
    ours, theirs = (torch.optim.Adam([second, first]) for _ in range(2))
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        ckpt.commit(1, {"optimizer": saved})
        ckpt.restore({"optimizer": ours})
    theirs.load_state_dict(through_torch(saved.state_dict()))
    assert portrait(ours.state_dict()) == portrait(theirs.state_dict())


def run_the_manual_s_first_example(store, run):
    example = (Path(__file__).parents[3] / "docs/pytorch.md").read_text().split("```")[1].removeprefix("python")
    model, step = fully_shard(nn.Linear(4, 6)), dist.get_world_size()
    names = {"shardline": shardline, "PerRank": PerRank, "store": store, "step": step, "model": model}
    names |= {"optimizer": torch.optim.AdamW(model.parameters()), "generator_state": torch.get_rng_state()}
    exec(example.replace("my-run", run), names)
    names["ckpt"].close()
    return names["last"]


def test_the_manual_s_first_example_resumes_on_another_world_size(healthy):
    assert on_ranks(healthy, 1, run_the_manual_s_first_example, run := secrets.token_hex(8)) == [None]
    assert on_ranks(healthy, 2, run_the_manual_s_first_example, run) == [1, 1]
