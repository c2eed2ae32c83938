"""Restores on another layout in which a rank's tensors do not tell the stage whose plain values it should get."""

import secrets

import torch
import torch.distributed as dist
from harness import PATIENCE
from open_bugs import beside_a_control, demand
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


@beside_a_control("has_extra", False, True, reason="The stage's two ranks count as two roles.")
def test_fewer_replicas_get_the_value_on_which_their_stage_agreed(healthy, tmp_path, has_extra):
    on_ranks(healthy, 4, save, run := secrets.token_hex(8), [0, 0, 1, 1], has_extra)
    on_ranks(healthy, 2, restore, run, [0, 1], "model meter", tmp_path)
    demand(outcomes(tmp_path) == ["10", "11"], f"The stages got {outcomes(tmp_path)}.")


@beside_a_control("names", "model optimizer scheduler", "scheduler", reason="It goes by the rank's number.")
def test_a_moved_stage_gets_its_own_scheduler(healthy, tmp_path, names):
    on_ranks(healthy, 2, save, run := secrets.token_hex(8), [0, 1], False)
    on_ranks(healthy, 2, restore, run, [1, 0], names, tmp_path)
    demand(outcomes(tmp_path) == ["10", "11"], f"The stages got {outcomes(tmp_path)}.")


def restore_with_modules(store, run, modules, may_differ=()):
    """Rank 0 saves the first three modules, and rank 1 the last. No optimizer has the average."""

    def state_with(names, value):
        state = {name: nn.Linear(2, 2) for name in names.split()}
        optimizer = torch.optim.SGD([each.weight for name, each in state.items() if name != "average"], 0.1)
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


@beside_a_control("may_differ", ["scheduler"], [], reason="The module counts as a layer of the other stage.")
def test_a_stage_keeps_its_values_though_it_reads_a_module_that_only_another_saved(healthy, may_differ):
    modules = ["first middle average", "last average"]
    got = on_ranks(healthy, 2, restore_with_modules, secrets.token_hex(8), modules, may_differ)
    assert got in ([10, 11], [10, "refused"])
    demand(got == [10, 11], f"The stages got {got}.")


def test_a_stage_is_refused_if_it_takes_over_a_module_that_had_another_schedule(healthy):
    modules = ["first average", "middle last"]
    assert on_ranks(healthy, 2, restore_with_modules, secrets.token_hex(8), modules) == [10, "refused"]
