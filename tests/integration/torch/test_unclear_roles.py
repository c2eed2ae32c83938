"""Restores on another layout in which a rank's tensors do not tell the stage whose plain values it should get."""

import secrets

import pytest
import torch
import torch.distributed as dist
from harness import PATIENCE
from torch import nn
from torch_ranks import on_ranks

from integration.torch.test_torch_oracle import Holder
from shardline import InvalidInputError
from shardline.torch import Checkpointer


def state_of(stage, value):
    model = nn.ModuleDict({str(stage): nn.ParameterList([torch.ones(2)])})
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    scheduler = torch.optim.lr_scheduler.StepLR(optimizer, value)
    return {"model": model, "optimizer": optimizer, "scheduler": scheduler, "meter": Holder({"value": value})}


def save(store, run, stages, has_extra):
    stage = stages[rank := dist.get_rank()]
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, state_of(stage, 10 + stage) | ({"extra": torch.ones(2)} if has_extra and not rank else {}))


def restore(store, run, stages, names, folder):
    stage = stages[dist.get_rank()]
    state = state_of(stage, 99)
    try:
        with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
            ckpt.restore({name: state[name] for name in names.split()})
        outcome = state["meter"].state["value"] if "meter" in names else state["scheduler"].step_size
    except InvalidInputError as error:
        assert "was saved with different values" in str(error)
        outcome = "refused"
    (folder / f"stage-{stage}").write_text(str(outcome))


def outcomes(folder):
    return [(folder / f"stage-{stage}").read_text() for stage in range(2)]


@pytest.mark.parametrize("has_extra", [False, True])
def test_fewer_replicas_get_their_stage_s_scheduler_and_are_refused_its_other_values(healthy, tmp_path, has_extra):
    on_ranks(healthy, 4, save, run := secrets.token_hex(8), [0, 0, 1, 1], has_extra)
    for names, wanted in ("model optimizer scheduler", ["10", "11"]), ("model meter", ["refused"] * 2):
        on_ranks(healthy, 2, restore, run, [0, 1], names, tmp_path)
        assert outcomes(tmp_path) == wanted


@pytest.mark.parametrize(
    ("stages", "names", "wanted"),
    [
        ([1, 0], "model optimizer scheduler", ["10", "11"]),
        ([1, 0], "scheduler", ["refused"] * 2),
        ([1, 0], "model meter", ["refused"] * 2),
        ([0, 1], "model meter", ["10", "11"]),
    ],
)
def test_a_stage_gets_its_values_only_if_it_asks_for_what_tells_its_place(healthy, tmp_path, stages, names, wanted):
    on_ranks(healthy, 2, save, run := secrets.token_hex(8), [0, 1], False)
    on_ranks(healthy, 2, restore, run, stages, names, tmp_path)
    assert outcomes(tmp_path) == wanted


def restore_with_modules(store, run, modules, may_differ=(), has_masters=False):
    """Rank 0 saves the first three modules, and rank 1 the last. No optimizer has the average."""

    def state_with(names, value):
        state = {name: nn.Linear(2, 2) for name in names.split()}
        weights = [each.weight for name, each in state.items() if name != "average"]
        optimizer = torch.optim.SGD([each.detach().clone() for each in weights] if has_masters else weights, 0.1)
        return state | {"scheduler": torch.optim.lr_scheduler.StepLR(optimizer, value)}

    rank = dist.get_rank()
    with Checkpointer(store, run, timeout=PATIENCE, may_differ=may_differ) as ckpt:
        ckpt.commit(1, state_with(["first middle average", "last"][rank], 10 + rank))
        try:
            ckpt.restore(state := state_with(modules[rank], 99))
        except InvalidInputError as error:
            assert "was saved with different values" in str(error)
            return "refused"
    return state["scheduler"].step_size


@pytest.mark.parametrize(("may_differ", "wanted"), [(["scheduler"], 11), ([], "refused")])
def test_a_stage_that_reads_another_s_module_needs_may_differ_to_keep_its_values(healthy, may_differ, wanted):
    modules = ["first middle average", "last average"]
    assert on_ranks(healthy, 2, restore_with_modules, secrets.token_hex(8), modules, may_differ) == [10, wanted]


@pytest.mark.parametrize("has_masters", [False, True])
def test_a_stage_is_refused_if_it_takes_over_a_module_that_had_another_schedule(healthy, has_masters):
    modules = ["first average", "middle last"]
    assert on_ranks(healthy, 2, restore_with_modules, secrets.token_hex(8), modules, (), has_masters) == [10, "refused"]


def test_stages_that_have_changed_ranks_do_not_keep_the_rank_s_schedule(healthy):
    modules = ["last average", "first middle average"]
    assert on_ranks(healthy, 2, restore_with_modules, secrets.token_hex(8), modules) == ["refused"] * 2


def restore_a_schedule(store, run, saved, restored, has_optimizer):
    """Each letter is a module, with a group of its own if it is a capital. Each stage halves its base rates."""

    def state_with(letters, rate, value):
        state = {each.lower(): nn.ParameterList([torch.ones(2)]) for each in letters}
        trained = filter(str.isupper, letters)
        groups = [{"params": state[each.lower()].parameters(), "lr": 8 if each == "T" else rate} for each in trained]
        scheduler = torch.optim.lr_scheduler.StepLR(optimizer := torch.optim.SGD(groups, momentum=0.9), value)
        return state | {"scheduler": scheduler} | ({"optimizer": optimizer} if has_optimizer else {})

    rank = dist.get_rank()
    scheduler = (state := state_with(saved[rank], 2.0 + 2 * rank, 10 + rank))["scheduler"]
    sum(state[each.lower()][0].sum() * 0 for each in saved[rank]).backward()
    scheduler.optimizer.step()
    scheduler.base_lrs = [each / 2 for each in scheduler.base_lrs]
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, state)
        try:
            ckpt.restore(state := state_with(restored[rank], 99, 99))
        except InvalidInputError as error:
            assert "was saved with different values" in str(error)
            return "refused"
    return state["scheduler"].step_size, state["scheduler"].base_lrs


@pytest.mark.parametrize(
    ("saved", "restored", "has_optimizer", "wanted"),
    [
        pytest.param("Ax B", "Ax Bx", True, (11, [2]), id="its base rate is the other stage's first rate"),
        pytest.param("ATx BT", "ATx BTx", True, (11, [2, 4]), id="both stages have a layer"),
        pytest.param("Abx B", "Abx Bx", True, (11, [2]), id="the other stage has a copy of all its layers"),
        pytest.param("Ax BC", "Ax Bx", False, "refused", id="it has lost a group"),
        pytest.param("Abx aB", "Abx Abx", True, (10, [1]), id="it has become a replica of the other stage"),
        pytest.param("Ax aB", "Ax Abx", False, "refused", id="it trains what it had only a copy of"),
    ],
)
def test_a_scheduler_is_the_rank_s_own_only_if_it_drives_what_it_did(healthy, saved, restored, has_optimizer, wanted):
    arguments = secrets.token_hex(8), saved.split(), restored.split(), has_optimizer
    assert on_ranks(healthy, 2, restore_a_schedule, *arguments)[1] == wanted


def restore_a_lowered_rate(store, run, stages):
    def state_with(stage, rate):
        model = nn.ModuleDict({str(stage): nn.ParameterList([torch.ones(2)])})
        optimizer = torch.optim.SGD(model.parameters(), rate)
        return {"model": model, "optimizer": optimizer, "scheduler": torch.optim.lr_scheduler.StepLR(optimizer, 5)}

    rank = dist.get_rank()
    saved, state = state_with(rank, 2.0 + 2 * rank), state_with(stages[rank], 99)
    saved["scheduler"].base_lrs[0] /= 2
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, saved | ({} if rank else {"extra": torch.ones(2)}))
        ckpt.restore(state | ({"extra": torch.zeros(2)} if stages[rank] == rank else {}))
    return state["scheduler"].base_lrs


@pytest.mark.parametrize("stages", [[0, 1], [1, 0]])
def test_a_base_rate_that_was_lowered_to_another_stage_s_first_rate_is_not_reset(healthy, stages):
    got = on_ranks(healthy, 2, restore_a_lowered_rate, secrets.token_hex(8), stages)
    assert got == [[1 + stage] for stage in stages]


def restore_a_meter(store, run, may_differ):
    rank, average = dist.get_rank(), {"average": nn.Linear(2, 2)}
    with Checkpointer(store, run, timeout=PATIENCE, may_differ=may_differ) as ckpt:
        ckpt.commit(1, state_of(rank, 10 + rank) | ({} if rank else average))
        try:
            ckpt.restore(state := state_of(rank, 99) | average)
        except InvalidInputError as error:
            assert "was saved with different values" in str(error)
            return "refused"
    return state["meter"].state["value"]


@pytest.mark.parametrize(("may_differ", "wanted"), [(["meter"], 11), ([], "refused")])
def test_an_object_of_any_class_needs_may_differ_beside_a_module_of_another_stage(healthy, may_differ, wanted):
    assert on_ranks(healthy, 2, restore_a_meter, secrets.token_hex(8), may_differ) == [10, wanted]
