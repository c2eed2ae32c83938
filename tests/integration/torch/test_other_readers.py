"""Plain values that differed between PyTorch's ranks, as other readers and older formats give them."""

import enum
import json
import secrets
from collections import Counter
from unittest import TestCase

import numpy as np
import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from commands import shardline as command
from commands import shardline_json
from harness import PATIENCE
from torch import nn
from torch_ranks import on_ranks

import shardline
from integration.torch.test_torch_oracle import Holder
from shardline import InvalidInputError
from shardline.torch import Checkpointer

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


def save_differing_values(store, run, rows=(8, 7)):
    """Rank 1's `row` is a number that rank 0 has earlier in its state. Only the ranks know the type of `mode`."""
    rank, mode = dist.get_rank(), enum.Enum("Mode", "FAST")
    shardline.register_type(mode, "test.Mode", lambda each: each.name, lambda name: mode[name])
    state = {"step": 7, "data": Holder({"row": rows[rank]}), "seen": {rank: 1}, "mode": mode.FAST}
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, state | {"model": {f"stage{rank}": torch.ones(2)}})


@pytest.fixture
def run(healthy):
    on_ranks(healthy, 2, save_differing_values, run := secrets.token_hex(8))
    return run


def read(store, run, launch, stages, more, may_differ=()):
    rank = dist.get_rank()
    state = {"model": {f"stage{stages[rank]}": np.zeros(2, np.float32)}, "step": 0} | more
    options = {"rank": rank, "world_size": len(stages), "launch": launch, "may_differ": may_differ}
    with shardline.Checkpointer(store, run, read_only=True, timeout=PATIENCE, **options) as ckpt:
        try:
            ckpt.restore(state)
        except InvalidInputError as error:
            assert not state.pop("model").popitem()[1].any()
            return str(error)
    assert state["step"] == 7
    return {name: state[name] for name in more}


def outcomes(cluster, run, stages, *arguments):
    return on_ranks(cluster, len(stages), read, run, secrets.token_hex(8), stages, *arguments)


@pytest.mark.parametrize("data", [{"row": 0}, {}])
def test_the_plain_checkpointer_gives_a_rank_its_own_value_or_names_it(healthy, run, data):
    assert outcomes(healthy, run, [0, 1], {"data": data}) == [{"data": {"row": row}} for row in (8, 7)]
    for stages in [1, 0], [0, 1, 1]:
        assert all("may_differ=['data.row']" in each for each in outcomes(healthy, run, stages, {"data": data}))
    assert outcomes(healthy, run, [1], {"data": data}, ["data"]) == [{"data": {"row": 8}}]


def test_the_plain_checkpointer_drops_no_key_that_only_some_ranks_saved(healthy, run):
    assert "may_differ=['seen']" in outcomes(healthy, run, [0], {"seen": {}})[0]


def test_a_reader_needs_only_the_types_of_the_values_that_it_asks_for(healthy, run):
    assert outcomes(healthy, run, [0], {}) == [{}]
    assert "'test.Mode' is not registered" in outcomes(healthy, run, [0], {"mode": None})[0]


def test_an_export_names_the_copies_that_it_cannot_carry(healthy, run, tmp_path):
    matches = ["--match", "model.*", "--match", "step", "--match", "data.*"]
    result = shardline_json(healthy, "export", run, tmp_path / "dcp", "--format", "dcp", *matches)
    assert result["left_out"] == ["the other ranks' copies of 'data.row'"]
    dcp.load(state := {"step": 0, "data": {"row": 0}}, checkpoint_id=tmp_path / "dcp")
    assert state == {"step": 7, "data": {"row": 8}}
    result = shardline_json(healthy, "export", run, tmp_path / "weights", "--match", "model.*")
    assert (result["tensors"], result["left_out"]) == (2, [])


def test_diff_sees_a_value_that_has_changed_on_one_rank_only(healthy):
    on_ranks(healthy, 3, save_differing_values, run := secrets.token_hex(8), (8, 7, 7))
    on_ranks(healthy, 3, save_differing_values, other := secrets.token_hex(8), (8, 8, 7))
    printed = command(healthy, "diff", run, 1, 1, "--other-run", other, "--json", exits=1)
    assert json.loads(printed.splitlines()[0]) == [
        {"name": "data.row", "kind": "value", "first": "[8, 7, 7]", "second": "[8, 8, 7]"}
    ]


def tallies(rank):
    """A fresh job's if `rank` is None."""
    return {
        "best": None if rank != 0 else 3,
        "history": {} if rank != 0 else {"loss": [1.0, 2.0]},
        "last": None if rank != 0 else {"loss": 2.0},
        "counts": Counter() if rank is None else Counter(["all", f"source-{rank}"]),
        "files": Holder({"done": {} if rank is None else {f"file-{rank}": rank}}),
    }


def save_tallies(store, run):
    optimizer = torch.optim.SGD((model := nn.ParameterList([torch.ones(2)])).parameters())
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, {"model": model, "optimizer": optimizer} | tallies(dist.get_rank()))


def restore_tallies(store, run):
    state, wanted = tallies(None), tallies(0)
    with Checkpointer(store, run, timeout=PATIENCE, may_differ=list(state)) as ckpt:
        ckpt.restore(state)
    assert (state.pop("files").state, state) == (wanted.pop("files").state, wanted)


def test_may_differ_gives_another_world_size_the_lowest_rank_s_values_with_all_their_keys(healthy):
    on_ranks(healthy, 2, save_tallies, run := secrets.token_hex(8))
    on_ranks(healthy, 3, restore_tallies, run)


def resume_without_copies(store, run, rates, factor):
    """As in format 2, the step has no tree, and only the first stage's scheduler."""

    def state_with(rates):
        model = nn.ModuleDict({f"{rank}-{number}": nn.ParameterList([torch.ones(2)]) for number in range(len(rates))})
        groups = [{"params": each.parameters(), "lr": rate} for each, rate in zip(model.values(), rates, strict=True)]
        scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer := torch.optim.SGD(groups), 0.25)
        return {"model": model, "optimizer": optimizer, "scheduler": scheduler}

    rank = dist.get_rank()
    scheduler = (saved := state_with(rates[rank]))["scheduler"]
    scheduler.optimizer.step()
    scheduler.step()
    scheduler.base_lrs = [factor * each for each in scheduler.base_lrs]
    with Checkpointer(store, run, timeout=PATIENCE, may_differ=["scheduler.*"]) as ckpt:
        ckpt.stores_tree = False
        ckpt.commit(1, saved)
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        try:
            with TestCase().assertLogs("shardline", "WARNING") as logged:
                ckpt.restore(state := state_with([99] * len(rates[rank])))
        except InvalidInputError as error:
            assert "may_differ=['scheduler.base_lrs']" in str(error)
            return "refused"
    assert sum("only one stage's 'scheduler'" in line for line in logged.output) == 1
    return state["scheduler"].base_lrs, state["scheduler"].get_last_lr()


@pytest.mark.parametrize(
    ("rates", "factor", "wanted"),
    [
        ([[4], [8]], 1, [([4], [1]), ([8], [2])]),
        ([[4], [4, 8]], 1, [([4], [1]), ([4, 8], [1, 2])]),
        ([[4, 8], [4, 8]], 3, [([12, 24], [1, 2])] * 2),
        ([[4], [8]], 3, ["refused"] * 2),
    ],
)
def test_no_stage_gets_another_s_rates_from_a_step_that_has_one_scheduler(healthy, rates, factor, wanted):
    assert on_ranks(healthy, 2, resume_without_copies, secrets.token_hex(8), rates, factor) == wanted


def warnings_of_a_scheduler_with_no_first_rates(store, run):
    model = nn.ModuleDict({str(dist.get_rank()): nn.Linear(2, 2)})
    scheduler = torch.optim.lr_scheduler.ReduceLROnPlateau(torch.optim.SGD(model.parameters()), patience=10)
    state = {"model": model, "optimizer": scheduler.optimizer, "scheduler": scheduler}
    with Checkpointer(store, run, timeout=PATIENCE, may_differ=["scheduler.*"]) as ckpt:
        ckpt.stores_tree = False
        ckpt.commit(1, state)
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt, TestCase().assertLogs("shardline", "WARNING") as logged:
        ckpt.restore(state)
    return sum("only one stage's 'scheduler'" in line for line in logged.output)


def test_such_a_step_warns_of_a_scheduler_that_has_no_first_rates_too(healthy):
    assert on_ranks(healthy, 2, warnings_of_a_scheduler_with_no_first_rates, secrets.token_hex(8)) == [1, 1]


def resume_with_settings(store, run, kind):
    def state_with(setting):
        model = nn.ModuleDict({str(dist.get_rank()): nn.Linear(2, 2)})
        optimizer, kinds = torch.optim.SGD(model.parameters()), torch.optim.lr_scheduler
        scheduler = kinds.StepLR(optimizer, 100 if kind == "milestones" else setting)
        if kind == "no first rates":
            scheduler = kinds.ReduceLROnPlateau(optimizer, patience=setting)
        elif kind != "plain":
            inner = [kinds.ConstantLR(optimizer), scheduler]
            scheduler = kinds.SequentialLR(optimizer, inner, [setting if kind == "milestones" else 5])
        return {"model": model, "optimizer": optimizer, "scheduler": scheduler}

    found = []
    for number, settings in enumerate([(100, 100), (100, 200)]):
        saved, state = (state_with(settings[dist.get_rank()]) for _ in range(2))
        saved["optimizer"].step()
        saved["scheduler"].step(*[1.0] * (kind == "no first rates"))
        with Checkpointer(store, f"{run}-{number}", timeout=PATIENCE, may_differ=["scheduler.*"]) as ckpt:
            ckpt.stores_tree = False
            ckpt.commit(1, saved)
        with Checkpointer(store, f"{run}-{number}", timeout=PATIENCE) as ckpt:
            try:
                ckpt.restore(state)
                found.append(state["scheduler"].state_dict() == saved["scheduler"].state_dict())
            except InvalidInputError as error:
                found.append(str(error).partition(" was saved. ")[2].partition(" here")[0])
    return found


@pytest.mark.parametrize("kind", ["plain", "within another", "milestones", "no first rates"])
def test_no_stage_gets_another_s_setting_from_such_a_step(healthy, kind):
    found = on_ranks(healthy, 2, resume_with_settings, secrets.token_hex(8), kind)
    refusal = "It is [100], and [200]" if kind == "milestones" else "It is 100, and 200"
    assert found == [[True, True], [True, refusal]]
