"""Modules, optimizers and other Stateful objects get back what is theirs, in an order that all ranks share."""

import secrets
from collections.abc import Iterator
from typing import Any

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from harness import PATIENCE, Cluster
from torch import nn
from torch.distributed.checkpoint.state_dict import _patch_model_state_dict, get_optimizer_state_dict
from torch.distributed.checkpoint.state_dict_loader import _load_state_dict_from_keys
from torch_ranks import Remote, is_identical, on_ranks, random_tensor

from shardline import InvalidInputError, Outcome
from shardline.torch import Checkpointer, PerRank, StorageReader

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


@pytest.fixture
def ckpt(healthy: Cluster) -> Iterator[Checkpointer]:
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        yield ckpt


def commit(ckpt: Checkpointer, state: Any, step: int = 1) -> None:
    assert ckpt.save(step, state).wait(PATIENCE) == Outcome("committed")


def reader_of(cluster: Cluster, ckpt: Checkpointer) -> StorageReader:
    return StorageReader(cluster.store, ckpt.run, host=cluster.host("host-0"))


def trained(*groups: str, named: bool = False) -> Any:
    """A model of layers a, b and c, and an optimizer that has their weights in these groups."""
    model = nn.ModuleDict({key: nn.Linear(4, 4, bias=False) for key in "abc"})
    lists = [[(key, model[key].weight) if named else model[key].weight for key in group] for group in groups]
    optimizer = torch.optim.AdamW([{"params": each} for each in lists])
    nn.Sequential(*model.values())(torch.randn(2, 4)).sum().backward()
    optimizer.step()
    return {"model": model, "optimizer": optimizer}


def moments_of(state: Any) -> list[Any]:
    return [state["optimizer"].state[state["model"][key].weight]["exp_avg"].tolist() for key in "abc"]


def by_position(state: Any) -> Any:
    """What earlier versions stored of a model and its optimizer."""
    names = {parameter: f"model.{name}" for name, parameter in state["model"].named_parameters()}
    order = [names[parameter] for group in state["optimizer"].param_groups for parameter in group["params"]]
    return state | {"optimizer": state["optimizer"].state_dict() | {"shardline_parameter_order": order}}


@pytest.mark.parametrize("moved", [("ba", "c"), ("ac", "b")])
def test_reordered_parameters_are_refused_by_their_names_in_the_model(ckpt: Checkpointer, moved: Any) -> None:
    commit(ckpt, by_position(old := trained("ab", "c")))
    new = trained(*moved)
    for model in (new["model"], new["model"].state_dict()):
        with pytest.raises(InvalidInputError, match=r"'model\.[bc]\.weight' was parameter [12] of 'optimizer'"):
            ckpt.restore(new | {"model": model})
    ckpt.restore(new := trained("ab", "c"))
    assert moments_of(new) == moments_of(old)


def test_reordered_parameters_are_refused_by_their_param_names(healthy: Cluster, ckpt: Checkpointer) -> None:
    commit(ckpt, {"optimizer": trained("ab", "c", named=True)["optimizer"]})
    optimizer = trained("ac", "b", named=True)["optimizer"]
    for entry in (optimizer, optimizer.state_dict()):
        with pytest.raises(InvalidInputError, match="'c' was parameter 2 of 'optimizer' and is now parameter 1"):
            ckpt.restore({"optimizer": entry})
    with pytest.raises(dcp.CheckpointException, match="'c' was parameter 2"):
        dcp.load({"optimizer": optimizer}, storage_reader=reader_of(healthy, ckpt))


def test_a_restore_that_is_refused_after_it_has_read_everything_does_not_count(
    healthy: Cluster, ckpt: Checkpointer
) -> None:
    """A script that falls back to a fresh start when its restore raises must not retire the run."""
    commit(ckpt, by_position(trained("ab", "c")), step=100)
    with Checkpointer(healthy.store, ckpt.run, host=healthy.host("host-0"), timeout=PATIENCE, keep_last=1) as restart:
        with pytest.raises(InvalidInputError, match="was parameter"):
            restart.restore(state := trained("ba", "c"))
        with pytest.raises(InvalidInputError, match="without having restored"):
            restart.save(101, state)
    assert healthy.steps(ckpt.run) == [100]


def test_state_that_goes_by_name_allows_any_order(ckpt: Checkpointer) -> None:
    old, new = trained("abc", named=True), trained("cba", named=True)
    commit(ckpt, {"optimizer": get_optimizer_state_dict(*old.values())})
    ckpt.restore({"optimizer": get_optimizer_state_dict(*new.values())})
    assert moments_of(new) == moments_of(old)


def test_an_optimizer_restores_without_its_model_and_quietly(
    ckpt: Checkpointer, caplog: pytest.LogCaptureFixture
) -> None:
    commit(ckpt, old := trained("abc"))
    ckpt.restore({"optimizer": (new := trained("abc"))["optimizer"]})
    assert (moments_of(new), caplog.text) == (moments_of(old), "")


def test_optimizer_state_keeps_its_types_under_parameters_of_another(ckpt: Checkpointer) -> None:
    old, new = (torch.optim.SGD([torch.ones(8, dtype=torch.bfloat16)]) for _ in range(2))
    entries: Any = {"master": random_tensor(1, (8,)), "codes": torch.arange(1000, 1008), "phase": "warm"}
    old.state[old.param_groups[0]["params"][0]] = entries
    commit(ckpt, {"optimizer": old})
    ckpt.restore({"optimizer": new})
    (restored,) = new.state.values()
    assert all(is_identical(restored[key], entries[key]) for key in ("master", "codes"))
    assert restored["phase"] == "warm"


def test_a_scheduler_s_counter_is_restored(ckpt: Checkpointer) -> None:
    def scheduler(milestones: list[int]) -> Any:
        return torch.optim.lr_scheduler.MultiStepLR(torch.optim.SGD([torch.ones(1)]), milestones)

    commit(ckpt, {"shared": scheduler([3, 3, 8]), "own": PerRank(old := scheduler([3, 3, 8]))})
    ckpt.restore({"shared": (shared := scheduler([3, 8])), "own": PerRank(own := scheduler([]))})
    assert repr(shared.milestones) == repr(own.milestones) == repr(old.milestones)


def test_a_model_with_fewer_layers_is_warned_of(ckpt: Checkpointer, caplog: pytest.LogCaptureFixture) -> None:
    def layers(count: int) -> Any:
        return {"model": nn.Sequential(*(nn.Linear(2, 2) for _ in range(count)))}

    commit(ckpt, layers(4))
    ckpt.restore(layers(4))
    assert not caplog.text
    for count in (2, 0):
        ckpt.restore(layers(count))
        assert f"'model.{count}.bias'" in caplog.text


def test_a_storage_can_be_freed_between_saves_and_is_then_refused(ckpt: Checkpointer) -> None:
    weight = nn.Parameter(torch.ones(100))
    assert ckpt.save(1, {"w": weight}, overlap=True).wait(PATIENCE) == Outcome("committed")
    ckpt.restore({"w": weight})
    weight.untyped_storage().resize_(0)
    with pytest.raises(InvalidInputError, match="storage of 'w' has been freed"):
        ckpt.save(2, {"w": weight})


def test_dcp_loads_the_entries_under_a_key(healthy: Cluster, ckpt: Checkpointer) -> None:
    commit(ckpt, {"model": {"w": torch.ones(2)}, "app": {"a": {"b": 1}, "c": 2, "c.d": 3}})
    loaded = _load_state_dict_from_keys({"model", "app.a"}, storage_reader=reader_of(healthy, ckpt))
    assert repr(loaded) == repr({"app": {"a": {"b": 1}}, "model": {"w": torch.ones(2)}})
    loaded = _load_state_dict_from_keys({"app"}, storage_reader=reader_of(healthy, ckpt))
    assert loaded == {"app": {"a": {"b": 1}, "c": 2, "c.d": 3}}


def test_a_module_whose_state_dict_was_patched(ckpt: Checkpointer) -> None:
    old, new = nn.Linear(2, 2), nn.Linear(2, 2)
    for model in (old, new):
        _patch_model_state_dict(model)
    commit(ckpt, {"model": old})
    ckpt.restore({"model": new})
    assert is_identical(old.weight, new.weight)


class LowBit(Remote):
    """Like torchao's optimizer state, it implements few operators."""

    @classmethod
    def __torch_dispatch__(cls, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:  # type: ignore[override]
        raise NotImplementedError(function)


class Decoding(Remote):
    """Its operators work, but what it stores has another form."""

    codes = torch.ones(2, dtype=torch.uint8)

    def __tensor_flatten__(self) -> Any:
        return ["codes"], None


@pytest.mark.parametrize("kind", [LowBit, Decoding])
def test_an_encoded_tensor_is_refused_by_name(ckpt: Checkpointer, kind: Any) -> None:
    for entry in (kind(torch.ones(4)), (kind(torch.ones(4)),)):
        with pytest.raises(InvalidInputError, match=f"'moment'.* {kind.__name__}"):
            ckpt.save(1, {"moment": entry})


class Collective:
    """Uses the process group in both methods, and checks that the other rank is in the same object."""

    def __init__(self, number: int) -> None:
        self.number = number

    def state_dict(self) -> Any:
        dist.all_reduce(total := torch.tensor(self.number))
        assert total == 2 * self.number
        return {"n": 1}

    def load_state_dict(self, _: Any) -> None:
        self.state_dict()


def save_and_restore_in_opposite_orders(store: str, run: str) -> None:
    order = slice(None, None, -1 if dist.get_rank() else 1)
    inner = dict([(7, Collective(1)), ("b", PerRank(Collective(2)))][order])
    state = dict([("inner", inner), ("outer", Collective(3))][order])
    with Checkpointer(store, run) as ckpt:
        commit(ckpt, state)
        assert ckpt.restore(state) == 1


def test_ranks_may_have_their_keys_in_different_orders(healthy: Cluster) -> None:
    on_ranks(healthy, 2, save_and_restore_in_opposite_orders, secrets.token_hex(8))


@pytest.mark.parametrize("home", [torch.Tensor.detach, Remote], ids=["host", "device"])
@pytest.mark.parametrize("shape", [(), (3,), (2, 600, 600)])
def test_one_tensor_cannot_take_two_saved_values(ckpt: Checkpointer, home: Any, shape: Any) -> None:
    latest, best = random_tensor(1, shape), random_tensor(2, shape)
    commit(ckpt, {"latest": latest, "tied": latest, "best": best})
    fresh = home(memory := torch.zeros(shape))
    with pytest.raises(InvalidInputError, match="'best' and 'latest' are one object"):
        ckpt.restore({"latest": fresh, "best": fresh})
    ckpt.restore({"latest": fresh, "tied": fresh})
    assert is_identical(memory, latest)


def test_a_model_does_not_get_the_weights_of_its_best_step(ckpt: Checkpointer) -> None:
    commit(ckpt, {"model": nn.Linear(2, 2), "top": nn.Linear(2, 2).state_dict()})
    with pytest.raises(InvalidInputError, match=r"'model\.bias' and 'top\.bias' are one object"):
        ckpt.restore({"model": (model := nn.Linear(2, 2)), "top": model.state_dict()})


def test_one_dict_cannot_take_two_saved_values(ckpt: Checkpointer) -> None:
    commit(ckpt, {"best": {"loss": 1.0}, "last": {"loss": 2.0}, "same": {"loss": 2.0}})
    with pytest.raises(InvalidInputError, match=r"'best\.loss' and 'last\.loss' are one object"):
        ckpt.restore(dict.fromkeys(["best", "last"], fresh := {"loss": 0.0}))
    ckpt.restore(dict.fromkeys(["same", "last"], fresh))
    assert fresh == {"loss": 2.0}


@pytest.mark.parametrize("rate", [float, torch.tensor])
def test_a_sequence_of_schedulers_resumes_in_its_second_part(ckpt: Checkpointer, rate: Any) -> None:
    def scheduled(steps: int) -> Any:
        optimizer, kinds = torch.optim.SGD([torch.ones(1)], rate(0.1)), torch.optim.lr_scheduler
        scheduler = kinds.SequentialLR(optimizer, [kinds.LinearLR(optimizer), kinds.StepLR(optimizer, 1)], [2])
        for _ in range(steps):
            optimizer.step()
            scheduler.step()
        return {"optimizer": optimizer, "scheduler": scheduler}

    commit(ckpt, old := scheduled(4))
    ckpt.restore(new := scheduled(0))
    assert new["scheduler"].state_dict() == old["scheduler"].state_dict()


def test_a_lazy_module_starts_and_resumes(ckpt: Checkpointer) -> None:
    def lazy() -> Any:
        model = nn.Sequential(nn.LazyLinear(2), nn.LazyBatchNorm1d())
        return {"model": model, "optimizer": torch.optim.AdamW(model.parameters())}

    def train(state: Any) -> Any:
        state["model"](random_tensor(1, (4, 3))).square().sum().backward()
        state["optimizer"].step()
        state["optimizer"].zero_grad()
        return state["model"].state_dict()

    old = lazy()
    assert ckpt.restore(old) is None
    train(old)
    commit(ckpt, old)
    ckpt.restore(new := lazy())
    torch.testing.assert_close(train(new), train(old), rtol=0, atol=0)
