"""A program that resumes in fresh objects goes on as if it had never stopped, and a save leaves it as it was."""

import copy
import gc
import pickle
import secrets
import weakref
from collections import OrderedDict
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

import numpy as np
import pytest
import torch
import torch.distributed.checkpoint as dcp
from harness import PATIENCE, Cluster
from overlapping import save_around
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.distributed.checkpoint.state_dict_loader import _load_state_dict_from_keys
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import Replicate, Shard
from torch.distributed.tensor.parallel import ColwiseParallel, parallelize_module
from torch_ranks import has_torch, needs_torch, on_ranks, random_tensor, spread

from shardline import InvalidInputError, Keyed, Outcome
from shardline.torch import Checkpointer, StorageReader

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled", "ignore::DeprecationWarning")


@pytest.fixture
def ckpt(healthy: Cluster) -> Iterator[Checkpointer]:
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        yield ckpt


class Logging(nn.Linear):
    """Its extra state is whatever `grow` has made of it in each pass."""

    def __init__(self, extra: Any, grow: Callable[[Any], Any]) -> None:
        super().__init__(4, 4)
        self.extra, self.grow = extra, grow

    def forward(self, batch: torch.Tensor) -> torch.Tensor:
        self.extra = self.grow(self.extra)
        return super().forward(batch)

    def get_extra_state(self) -> Any:
        return self.extra

    def set_extra_state(self, state: Any) -> None:
        self.extra = state


def observed(kind: str) -> Any:
    quantization: Any = torch.ao.quantization
    observer, options = quantization.MovingAveragePerChannelMinMaxObserver, {"ch_axis": 1}
    last = observer(**options) if kind == "observer" else quantization.FakeQuantize(observer, **options)
    return nn.Sequential(nn.Linear(4, 4), last)


PROGRAMS: dict[str, tuple[Callable[[], Any], Any]] = {
    "LBFGS": (lambda: nn.Linear(4, 4), lambda parameters: torch.optim.LBFGS(parameters, max_iter=3)),
    "observer": (lambda: observed("observer"), torch.optim.Adam),
    "fake quantization": (lambda: observed("fake"), torch.optim.Adam),
    "extra dict": (lambda: Logging({}, lambda seen: seen | {len(seen): [torch.ones(2), {}]}), torch.optim.Adam),
    "extra list": (lambda: Logging([], lambda seen: [*seen, np.ones(2)]), torch.optim.Adam),
    "extra tensor": (lambda: Logging(torch.ones(0), lambda seen: torch.ones(len(seen) + 1)), torch.optim.Adam),
    "extra None": (
        lambda: Logging(None, lambda seen: {"passes": (seen or {"passes": 0})["passes"] + 1}),
        torch.optim.Adam,
    ),
}


def train(state: Any) -> str:
    def closure() -> Any:
        state["optimizer"].zero_grad()
        (loss := state["model"](torch.eye(4)).pow(4).sum()).backward()
        return loss

    state["optimizer"].step(closure)
    return repr([each.tolist() if torch.is_tensor(each) else each for each in state["model"].state_dict().values()])


@pytest.mark.parametrize("program", PROGRAMS)
def test_state_that_grows_in_training_resumes(
    ckpt: Checkpointer, program: str, caplog: pytest.LogCaptureFixture
) -> None:
    def build() -> Any:
        return {"model": (model := PROGRAMS[program][0]()), "optimizer": PROGRAMS[program][1](model.parameters())}

    torch.manual_seed(1)
    train(old := build())
    ckpt.commit(1, old)
    expected = [train(old) for _ in range(2)]
    for state in (build(), old):  # The second is a rollback, in which the state has grown further.
        ckpt.restore(state, unexpected="raise")
        assert [train(state) for _ in range(2)] == expected
    assert not caplog.text


@pytest.mark.parametrize("has_model", [True, False])
def test_an_optimizer_s_entries_keep_their_keys_and_form(ckpt: Checkpointer, has_model: bool) -> None:
    def build() -> Any:
        optimizer = torch.optim.SGD((model := nn.Linear(2, 2, bias=False)).parameters())
        return {"optimizer": optimizer} | ({"model": model} if has_model else {})

    entries = {0: torch.ones(2), "cache": {}, "a.b": 1, "factors": [torch.ones(1), None, {1: 2}]}
    optimizer = (old := build())["optimizer"]
    optimizer.state[optimizer.param_groups[0]["params"][0]] = entries
    ckpt.commit(1, old)
    ckpt.restore(new := build())
    assert repr(list(new["optimizer"].state.values())) == repr([entries])


class Mixer:
    def __init__(self) -> None:
        self.turns = OrderedDict(web=0, code=0, books=0)

    def state_dict(self) -> Any:
        return {"turns": self.turns}

    def load_state_dict(self, state: Any) -> None:
        self.turns = state["turns"]


def test_an_object_s_ordered_dict_keeps_its_order(healthy: Cluster, ckpt: Checkpointer) -> None:
    (old := Mixer()).turns.move_to_end("web")
    ckpt.commit(1, {"mixer": old})
    ckpt.restore({"mixer": (new := Mixer())})
    assert list(new.turns) == ["code", "books", "web"]
    reader = StorageReader(healthy.store, ckpt.run, host=healthy.host("host-0"))
    keys = None if has_torch(2, 8) else {"mixer"}
    assert _load_state_dict_from_keys(keys, storage_reader=reader) == {"mixer": {"turns": dict(old.turns)}}
    dcp.load({"mixer": Mixer()}, storage_reader=reader)


@pytest.mark.parametrize("key", ["loader_extra_state", "_extra_state"])
def test_a_program_s_own_entry_is_filled_in_place_whatever_its_key(ckpt: Checkpointer, key: str) -> None:
    (old := Mixer()).turns["web"] = 7
    ckpt.commit(1, {"a": {key: old}, "b": {key: {"tokens": 7}}})
    mixer, progress = Mixer(), {"tokens": 0}
    state: Any = {"a": {key: mixer}, "b": {key: progress}}
    ckpt.restore(state, unexpected="raise")
    assert state["a"][key] is mixer and state["b"][key] is progress
    assert (mixer.turns["web"], progress) == (7, {"tokens": 7})


ONES, HALVES = torch.ones(2), torch.ones(2).bfloat16()
EXTRAS: dict[str, tuple[Any, Any, Any, Any]] = {
    "skip": ({"a": {0: ONES}}, {"a": {1: 4}, "new": 5}, {"missing": "skip"}, {"a": {0: ONES, 1: 4}, "new": 5}),
    "cast": ({"a": ONES}, {"a": HALVES * 0}, {"cast": True}, {"a": HALVES}),
    "cast and grow": (ONES, HALVES[:0], {"cast": True}, HALVES),
    "resize": ({"a": ONES}, {"a": torch.zeros(3)}, {"resize": ["*.a"]}, {"a": torch.tensor([1.0, 1, 0])}),
    "array": (np.arange(3), None, {}, np.arange(3)),
    "emptied list": ([], [torch.zeros(2)], {}, []),
}
"""What is saved, what a fresh module has, the options, and what the module must get."""


@pytest.mark.parametrize("case", EXTRAS)
def test_extra_state_obeys_the_options_and_keeps_its_kind(ckpt: Checkpointer, case: str) -> None:
    saved, fresh, options, expected = copy.deepcopy(EXTRAS[case])
    ckpt.commit(1, {"m": Logging(saved, copy.copy)})
    ckpt.restore({"m": (module := Logging(fresh, copy.copy))}, unexpected="raise", **options)
    assert repr(module.extra) == repr(expected)
    assert ckpt.last_restore
    assert ckpt.last_restore.missing == (("m._extra_state.a.1", "m._extra_state.new") if case == "skip" else ())


def test_an_older_checkpoint_s_lone_array_of_extra_state_is_no_tensor_in_silence(
    ckpt: Checkpointer, caplog: Any
) -> None:
    ckpt.stores_tree = False
    ckpt.commit(1, {"m": Logging(np.arange(3), copy.copy)})
    ckpt.restore({"m": (module := Logging(np.zeros(0), copy.copy))})
    assert (repr(module.extra), caplog.text) == (repr(np.arange(3)), "")
    ckpt.restore({"m": Logging(None, copy.copy)})
    assert "'m._extra_state' comes back as a tensor" in caplog.text


def test_groups_go_on_sharing_a_rate_that_is_a_tensor(ckpt: Checkpointer) -> None:
    def build(rate: float) -> Any:
        model = nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 2, bias=False))
        groups: Any = [{"params": [each]} for each in model.parameters()]
        groups[2]["lr"] = torch.tensor(rate)
        return {"model": model, "optimizer": torch.optim.AdamW(groups, torch.tensor(rate))}

    ckpt.commit(1, build(0.5))
    ckpt.restore(new := build(0.1))
    rates = [group["lr"] for group in new["optimizer"].param_groups]
    assert rates == [0.5] * 3 and rates[0] is rates[1] is not rates[2]


@pytest.mark.parametrize("has_names", [True, False])
def test_a_rollback_takes_back_what_the_first_step_added_to_a_group(ckpt: Checkpointer, has_names: bool) -> None:
    optimizer = torch.optim.SGD((model := nn.Linear(2, 2)).parameters(), momentum=0.9)
    ckpt.commit(0, state := {"optimizer": optimizer, "model": model if has_names else None})
    model(torch.ones(2)).sum().backward()
    optimizer.step()
    optimizer.param_groups[0]["step"] = 1  # as FusedAdam does
    ckpt.restore(state)
    assert "step" not in optimizer.param_groups[0] and not optimizer.state


def test_a_group_keeps_an_option_that_is_new_only_if_missing_names_are_skipped(ckpt: Checkpointer) -> None:
    ckpt.commit(0, {"model": (model := nn.Linear(2, 2)), "optimizer": torch.optim.SGD(model.parameters())})
    optimizer = torch.optim.SGD([{"params": model.parameters(), "scale": 2}])
    ckpt.restore({"model": model, "optimizer": optimizer}, missing="skip")
    assert optimizer.param_groups[0]["scale"] == 2
    ckpt.restore({"model": model, "optimizer": optimizer})
    assert "scale" not in optimizer.param_groups[0]


def test_a_hook_cannot_change_the_model_through_a_save(ckpt: Checkpointer) -> None:
    def in_half(module: Any, entries: Any, *_: Any) -> None:
        for value in entries.values():
            value.data = value.data.half()

    (model := nn.Sequential(nn.Linear(2, 2)))[0].register_state_dict_post_hook(in_half)
    before = copy.deepcopy(list(model.parameters()))
    ckpt.commit(1, {"model": model})
    torch.testing.assert_close(list(model.parameters()), before, rtol=0, atol=0)


def test_a_model_with_scripted_and_traced_parts_resumes(ckpt: Checkpointer) -> None:
    def build() -> Any:
        jit: Any = torch.jit
        return nn.Sequential(jit.script(nn.Linear(2, 2)), jit.trace(nn.Linear(2, 2), torch.ones(2)))

    ckpt.commit(1, {"model": (old := build())})
    ckpt.restore({"model": (new := build())})
    torch.testing.assert_close(new.state_dict(), old.state_dict(), rtol=0, atol=0)


def test_a_module_may_have_an_attribute_named_param_groups(ckpt: Checkpointer) -> None:
    model: Any = nn.Linear(2, 2)
    model.param_groups = {"decay": [model.weight]}
    assert ckpt.save(1, {"model": model}, overlap=True).wait(PATIENCE) == Outcome("committed")


def restore_on_another_split(store: str, run: str) -> None:
    def build(dp: int, tp: int, seed: int) -> Any:
        torch.manual_seed(seed)
        mesh, model = init_device_mesh("cpu", (dp, tp), mesh_dim_names=("dp", "tp")), nn.Sequential(nn.Linear(4, 13))
        parallelize_module(model, mesh["tp"], {"0": ColwiseParallel(output_layouts=Replicate())})
        return fully_shard(model, mesh=mesh["dp"])

    before, after, whole = build(2, 3, seed=1), build(3, 2, seed=2), nn.Sequential(nn.Linear(4, 13))
    with Checkpointer(store, run) as ckpt:
        ckpt.commit(1, {"model": before})
        ckpt.restore({"model": after})
        ckpt.commit(2, {"model": after})
        ckpt.restore({"model": whole})
    for model in (after, whole):
        torch.testing.assert_close(model(torch.ones(1, 4)) + 0, before(torch.ones(1, 4)) + 0)


@needs_torch(2, 8, reason="uneven strided shards")
def test_fsdp_over_tensor_parallelism_that_does_not_divide_the_rows(healthy: Cluster) -> None:
    on_ranks(healthy, 6, restore_on_another_split, secrets.token_hex(8))


class Whole:
    """Its optimizer's state goes by number, and its copy of the weights by key, in another order."""

    def __init__(self, is_parallel: bool, direction: int) -> None:
        mesh = init_device_mesh("cpu", (1, 2) if is_parallel else (2, 1), mesh_dim_names=("dp", "tp"))
        self.model = nn.Sequential(*(nn.Linear(4, 4) for _ in range(11)))
        if is_parallel:
            parallelize_module(self.model, mesh["tp"], {"2": ColwiseParallel(output_layouts=Replicate())})
        fully_shard(self.model, mesh=mesh["dp"])
        self.optimizer, self.best = torch.optim.Adam([*self.model.parameters()][::direction]), dict[str, Any]()

    def state_dict(self) -> Any:
        return {"model": self.model.state_dict(), "optimizer": self.optimizer.state_dict(), "best": self.best}

    def load_state_dict(self, state: Any) -> None:
        self.model.load_state_dict(state["model"])
        self.optimizer.load_state_dict(state["optimizer"])
        self.best = state["best"]


def restore_with_one_parallel_layer(store: str, run: str, direction: int) -> None:
    before, after = Whole(False, direction), Whole(True, direction)
    before.model(torch.ones(1, 4)).sum().backward()
    before.optimizer.step()
    before.best = {key: each.clone() for key, each in reversed(before.model.state_dict().items())}
    with Checkpointer(store, run) as ckpt:
        ckpt.commit(1, {"whole": before})
        ckpt.restore({"whole": after})
    parameters: Any = after.model.named_parameters()
    for key, each in parameters:
        for made in after.optimizer.state[each]["exp_avg"], after.best[key]:
            assert (made.device_mesh, made.placements) == (each.device_mesh, each.placements), key


@pytest.mark.parametrize("direction", [1, -1])
def test_made_tensors_lie_as_their_parameters_do_if_those_now_differ(healthy: Cluster, direction: int) -> None:
    on_ranks(healthy, 2, restore_with_one_parallel_layer, secrets.token_hex(8), direction)


def load_uneven_rows_through_dcp(store: str, run: str) -> None:
    mesh, model = init_device_mesh("cpu", (3, 2), mesh_dim_names=("dp", "tp")), nn.Linear(1, 13, bias=False)
    model.weight.data[:, 0] = torch.arange(13)
    fully_shard(parallelize_module(model, mesh["tp"], ColwiseParallel()), mesh=mesh["dp"])
    with Checkpointer(store, run) as ckpt:
        ckpt.commit(1, {"model": model})
    with pytest.raises(dcp.CheckpointException, match="DCP misplaces the strided shards"):
        dcp.load({"model": model}, storage_reader=StorageReader(store, run, timeout=20))


@needs_torch(2, 10, reason="that fault of DCP's")
def test_dcp_load_refuses_rows_that_dcp_misplaces(healthy: Cluster) -> None:
    on_ranks(healthy, 6, load_uneven_rows_through_dcp, secrets.token_hex(8))


def test_a_functionalized_pass_may_resize_during_an_overlapped_copy(ckpt: Checkpointer) -> None:
    forward = torch.func.functionalize(lambda x: x.new_empty(0).resize_(4).fill_(1.0) + x)
    assert save_around(ckpt, {"model": nn.Linear(2, 2)}, lambda: forward(torch.ones(4))) == Outcome("committed")


def resize_a_subclass(store: str, run: str) -> None:
    before = {torch.Tensor.resize_: "handled"}

    class Fixed(torch.Tensor):
        @classmethod
        def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
            return before.get(func), {torch.Tensor.resize_: "handled"}.get(func)

    with Checkpointer(store, run) as ckpt:
        ckpt.save(1, {"model": nn.Linear(2, 2)}, overlap=True).wait(PATIENCE)
    fixed: Any = torch.zeros(2).as_subclass(Fixed)
    assert fixed.resize_(3) == ("handled", "handled")
    assert pickle.loads(pickle.dumps(torch.Tensor.resize_)) in before
    assert torch.compile(lambda x: (x + 1).resize_(1) + 1, backend="eager")(torch.zeros(2)).tolist() == [2]


def test_a_subclass_still_knows_resize_after_an_overlapped_save(healthy: Cluster) -> None:
    on_ranks(healthy, 1, resize_a_subclass, secrets.token_hex(8))


def test_keys_that_look_like_positions_come_back(ckpt: Checkpointer) -> None:
    ckpt.commit(1, {"loader": [Keyed("0.5", 1)], "other": [Keyed("a.0.5", 2)]})
    assert (described := ckpt.describe()) and described.values == {"loader.0.5", "other.a.0.5"}
    ckpt.restore({"loader": [first := Keyed("0.5")], "other": [second := Keyed("a.0.5")]}, unexpected="raise")
    assert (first.value, second.value) == (1, 2)


def refill(own: Any, state: Any) -> None:
    own.clear()
    own.update(state)


SETTERS: dict[str, Callable[[Any, Any], None]] = {
    "refill": refill,
}


@pytest.mark.parametrize("setter", [*SETTERS, "no load"])
def test_a_module_s_own_dict_of_extra_state_is_filled(ckpt: Checkpointer, setter: str) -> None:
    ckpt.commit(1, {"m": Logging(saved := {"mean": ONES, "seen": {"web": 7}, "log": [1]}, copy.copy)})
    module = Logging(own := {"mean": torch.zeros(2), "seen": {"web": 0}, "log": []}, copy.copy)
    with mock.patch.object(Logging, "set_extra_state", lambda self, state: SETTERS[setter](self.extra, state)):
        ckpt.restore({"m": module.state_dict() if setter == "no load" else module})
    assert module.extra is own and repr(own) == repr(saved)


def test_a_module_that_ignores_its_extra_state_still_gets_the_tensors(ckpt: Checkpointer) -> None:
    ckpt.commit(1, {"m": Logging({"mean": ONES}, copy.copy)})
    with mock.patch.object(Logging, "set_extra_state"):
        ckpt.restore({"m": (module := Logging({"mean": torch.zeros(2)}, copy.copy))})
    assert module.extra["mean"].equal(ONES)


def test_what_set_extra_state_puts_in_its_own_dict_stays(ckpt: Checkpointer) -> None:
    ckpt.commit(1, {"m": Logging({"seen": 7, "is_warm": True}, copy.copy)})
    with mock.patch.object(Logging, "set_extra_state", lambda self, state: self.extra.update(state, is_warm=False)):
        ckpt.restore({"m": (module := Logging({"seen": 0, "is_warm": False}, copy.copy))})
    assert module.extra == {"seen": 7, "is_warm": False}


def test_a_module_refills_the_lists_and_tensors_in_its_own_dict_of_extra_state(ckpt: Checkpointer) -> None:
    def copy_in_place(module: Any, state: Any) -> None:
        module.extra["seen"].clear()
        module.extra["seen"].extend(state["seen"])
        module.extra["same"][:] = state["same"]
        module.extra["queue"].resize_(state["queue"].shape).copy_(state["queue"])

    ckpt.commit(1, {"m": Logging(saved := {"seen": [7, 8], "same": [1], "queue": torch.ones(2)}, copy.copy)})
    aliases = {"seen": [], "same": [1], "queue": torch.zeros(0)}
    with mock.patch.object(Logging, "set_extra_state", copy_in_place):
        ckpt.restore({"m": (module := Logging(dict(aliases), copy.copy))})
    assert repr(aliases) == repr(saved) and all(module.extra[key] is each for key, each in aliases.items())


def test_set_extra_state_finds_the_fresh_values_in_its_own_dict(ckpt: Checkpointer) -> None:
    def require_same(module: Any, state: Any) -> None:
        if state != module.extra:
            raise ValueError("another configuration")

    ckpt.commit(1, {"m": Logging({"heads": 8}, copy.copy)})
    with mock.patch.object(Logging, "set_extra_state", require_same), pytest.raises(ValueError, match="another"):
        ckpt.restore({"m": Logging({"heads": 4}, copy.copy)})


def test_a_handler_s_overlapped_save_clones_nothing_half_filled(healthy: Cluster, ckpt: Checkpointer) -> None:
    def save_first(loaded: Any) -> None:
        with pytest.raises(InvalidInputError, match="is still filling 'w'"):
            ckpt.save(2, state, overlap=True)

    ckpt.commit(1, state := {"w": torch.zeros(8), "mixer": Mixer()})
    with (
        Checkpointer(healthy.store, ckpt.run, host=healthy.host("host-0"), read_only=True) as reader,
        mock.patch.object(state["mixer"], "load_state_dict", save_first),
    ):
        reader.restore(state)
    ckpt.commit(3, state)


@pytest.mark.parametrize("kind", ["observer", "lazy"])
def test_self_sizing_tensors_resume_under_activation_checkpointing(ckpt: Checkpointer, kind: str) -> None:
    def build() -> Any:
        return nn.Sequential(checkpoint_wrapper(nn.LazyLinear(4) if kind == "lazy" else observed(kind)))

    (old := build())[0]._checkpoint_wrapped_module(torch.ones(2, 4))
    ckpt.commit(1, {"model": old})
    ckpt.restore({"model": (new := build())})
    assert repr(new.state_dict()) == repr(old.state_dict())


def untie_and_shard_apart(store: str, run: str) -> None:
    def build(weights: list[torch.Tensor]) -> Any:
        model = nn.ParameterDict(dict(zip("abc", weights, strict=True)))
        return {"model": model, "optimizer": torch.optim.Adam(model.parameters(), foreach=False)}

    old, mesh = build([nn.Parameter(random_tensor(1, (5, 4)))] * 3), init_device_mesh("cpu", (2,))
    old["model"]["a"].grad = random_tensor(2, (5, 4))
    old["optimizer"].step()
    new = build([spread(torch.zeros(5, 4), mesh, [Shard(axis)]) for axis in (0, 1)] + [torch.zeros(5, 4)])
    with Checkpointer(store, run) as ckpt:
        ckpt.commit(1, old)
        ckpt.restore(new)
    for weight in new["model"].parameters():
        moment = new["optimizer"].state[weight]["exp_avg"]
        assert getattr(moment, "placements", None) == getattr(weight, "placements", None)
        whole = moment.full_tensor() if hasattr(moment, "placements") else moment
        assert whole.equal(old["optimizer"].state[old["model"]["a"]]["exp_avg"])
        weight.grad = torch.ones_like(weight)
    new["optimizer"].step()
    assert [each["step"] for each in new["optimizer"].state.values()] == [2] * 3


def test_weights_that_were_tied_get_moments_that_are_sharded_as_each_is_now(healthy: Cluster) -> None:
    on_ranks(healthy, 2, untie_and_shard_apart, secrets.token_hex(8))


@pytest.mark.parametrize("has_model", [True, False])
@pytest.mark.parametrize(("is_present", "is_older"), [(True, False), (False, False), (True, True)])
def test_a_group_s_numpy_array_stays_an_array(
    ckpt: Checkpointer, has_model: bool, is_present: bool, is_older: bool
) -> None:
    def build(**options: Any) -> Any:
        optimizer = torch.optim.SGD([{"params": (model := nn.Linear(2, 2)).parameters(), **options}])
        return {"optimizer": optimizer} | ({"model": model} if has_model else {})

    ckpt.stores_tree = not is_older
    ckpt.commit(1, build(rates=np.arange(3.0), scale=ONES))
    ckpt.restore(new := build(rates=np.zeros(3)) if is_present else build(), unexpected="raise")
    (group,) = new["optimizer"].param_groups
    assert repr((group["rates"], group["scale"])) == repr((np.arange(3.0), ONES))


def test_an_overlapped_save_clones_a_large_buffer_of_a_frozen_module(ckpt: Checkpointer) -> None:
    (model := nn.Module()).register_buffer("mean", mean := torch.zeros(5 << 20))
    gc.freeze()
    try:
        assert save_around(ckpt, {"model": model.state_dict()}, lambda: mean.add_(1)).status == "committed"
    finally:
        gc.unfreeze()


def test_weights_that_were_tied_each_keep_their_own_moments_in_new_rows(ckpt: Checkpointer) -> None:
    def stepped(weights: list[torch.Tensor]) -> Any:
        model = nn.ParameterDict(dict(zip("ab", weights, strict=True)))
        optimizer = torch.optim.SGD(model.parameters(), momentum=0.5)
        for number, weight in enumerate(model.parameters()):
            weight.grad = torch.full_like(weight, len(weight) + number)
        optimizer.step()
        return {"model": model, "optimizer": optimizer}

    ckpt.commit(1, stepped([nn.Parameter(torch.zeros(1))] * 2))
    ckpt.restore(new := stepped([torch.zeros(2), torch.zeros(2)]), resize=["*"])
    assert [each["momentum_buffer"].tolist() for each in new["optimizer"].state.values()] == [[1, 2], [1, 3]]


def stepped_alone(order: str, momentum: float = 0.9) -> tuple[Any, Any]:
    model = nn.ModuleDict({name: nn.Linear(1, 1, bias=False) for name in order})
    optimizer = torch.optim.SGD(model.parameters(), momentum=momentum)
    for name in order:
        model[name].weight.grad = torch.full((1, 1), float(ord(name)))
    optimizer.step()
    return model, optimizer


def test_parameters_may_move_in_an_optimizer_that_has_no_state(ckpt: Checkpointer) -> None:
    old, new = stepped_alone("ab", 0), stepped_alone("ba", 0)
    ckpt.commit(1, {"optimizer": old[1]})
    assert ckpt.restore({"optimizer": new[1]}) == 1


def test_a_rollback_keeps_an_option_that_is_an_empty_dict(ckpt: Checkpointer) -> None:
    model = nn.Linear(2, 2)
    optimizer = torch.optim.SGD([{"params": model.parameters(), "notes": {}}], momentum=0.9)
    ckpt.commit(0, state := {"model": model, "optimizer": optimizer})
    model(torch.ones(2)).sum().backward()
    optimizer.step()
    ckpt.restore(state)
    assert optimizer.param_groups[0]["notes"] == {}


def test_an_optimizer_s_names_follow_layers_that_change_places_between_saves(ckpt: Checkpointer) -> None:
    model, optimizer = stepped_alone("ab")
    ckpt.commit(1, state := {"optimizer": optimizer})
    model["a"], model["b"] = model["b"], model["a"]
    ckpt.commit(2, state)
    assert ckpt.restore(state) == 2


def test_a_rollback_takes_back_a_count_of_another_name(ckpt: Checkpointer) -> None:
    optimizer = torch.optim.SGD((model := nn.Linear(2, 2)).parameters(), momentum=0.9)
    optimizer.register_step_post_hook(lambda *_: optimizer.param_groups[0].update(count=1))
    ckpt.commit(0, state := {"optimizer": optimizer, "model": model})
    model(torch.ones(2)).sum().backward()
    optimizer.step()
    ckpt.restore(state)
    assert "count" not in optimizer.param_groups[0]


class Averaging(torch.optim.SGD):
    def step(self, closure: Any = None) -> Any:
        self.param_groups[0]["count"] = self.param_groups[0].get("count", 0) + 1
        return super().step(closure)


def averaging() -> dict[str, Any]:
    (model := nn.Linear(2, 2))(torch.ones(2)).sum().backward()
    return {"model": model, "optimizer": Averaging(model.parameters(), momentum=0.9)}


@pytest.mark.parametrize("has_model", [False, True])
def test_so_does_a_job_that_has_resumed_before_the_first_step(ckpt: Checkpointer, has_model: bool) -> None:
    saved, state = ({key: each[key] for key in list(each)[not has_model :]} for each in (averaging(), averaging()))
    ckpt.commit(0, saved)
    for _ in range(3):
        ckpt.restore(state)
        assert "count" not in state["optimizer"].param_groups[0]
        state["optimizer"].step()
    ckpt.commit(1, state)
    state["optimizer"].step()
    ckpt.restore(state)
    assert state["optimizer"].param_groups[0]["count"] == 1


def test_an_optimizer_s_own_hooks_may_save_it_before_it_has_state(ckpt: Checkpointer) -> None:
    optimizer: Any = torch.optim.SGD((model := nn.Linear(2, 2)).parameters())
    optimizer.register_step_post_hook(lambda *_: ckpt.commit(0, {"model": model, "optimizer": optimizer}))
    optimizer.step()
    assert ckpt.steps() == [0]


def test_a_saved_optimizer_is_freed(ckpt: Checkpointer) -> None:
    model = nn.Linear(2, 2)
    ckpt.commit(1, {"optimizer": (dropped := torch.optim.SGD(model.parameters()))})
    left = weakref.ref(dropped)
    del dropped
    gc.collect()
    assert left() is None


def test_so_does_a_job_that_has_resumed_after_the_first_step(ckpt: Checkpointer) -> None:
    ckpt.commit(0, saved := averaging())
    saved["optimizer"].step()
    ckpt.commit(1, saved)
    ckpt.restore(state := averaging())
    ckpt.restore(state, 0)
    assert "count" not in state["optimizer"].param_groups[0]
