"""A branch's script keeps the options that fit it to its parent, and is run again as it is."""

import secrets

import numpy as np
import pytest
import torch
from harness import PATIENCE
from torch import nn

import shardline
from shardline import NotFoundError
from shardline.torch import Checkpointer


def layer(value):
    made = nn.Linear(2, 2, bias=False)
    nn.init.constant_(made.weight, value)
    return made


def values(state):
    named = (
        (f"{key}.{name}".removesuffix(".weight"), each)
        for key, module in state.items()
        for name, each in module.named_parameters()
    )
    return {name: each[0, 0].item() for name, each in named}


@pytest.fixture
def branch(healthy):
    parent, run, options = secrets.token_hex(8), secrets.token_hex(8), {"host": healthy.host("host-0")}
    with Checkpointer(healthy.store, parent, timeout=PATIENCE, **options) as ckpt:
        ckpt.commit(10, {"model": layer(1), "ema": layer(2), "optimizer": {"state": {0: 5}}, "count": 5})

    def opened(kind=Checkpointer, **more):
        return kind(healthy.store, run, start_from=(parent, 10), timeout=PATIENCE, **options, **more)

    return opened


def run_script(branch, state, **options):
    """Return what the restore gave, and then train one step, which adds 10."""
    with branch() as ckpt:
        last, restored = ckpt.restore(state, **options), values(state)
        for module in state.values():
            for each in module.parameters():
                each.data += 10
        ckpt.commit(last + 1, state)
    return restored


def with_head(head="value"):
    return {"model": nn.ModuleDict({"policy": layer(0), head: layer(0)})}


@pytest.mark.parametrize(
    ("make", "rename", "first"),
    [
        (with_head, {"model": "model.policy"}, {"model.policy": 1, "model.value": 0}),
        (with_head, lambda name: name.replace("model.", "model.policy."), {"model.policy": 1, "model.value": 0}),
        (lambda: {"teacher": layer(0), "model": layer(0)}, {"model": "teacher"}, {"teacher": 1, "model": 0}),
        (lambda: {"model": layer(0), "ema": layer(0)}, {"model": "ema", "ema": "model"}, {"model": 2, "ema": 1}),
        (lambda: {"net": layer(0)}, {"ema": "net"}, {"net": 2}),
        (lambda: {"model": layer(0), "ema": layer(0)}, {"ema": "unused"}, {"model": 1, "ema": 0}),
        (lambda: {"model": layer(0), "ema": layer(0)}, {"ema": "model", "model": "unused"}, {"model": 2, "ema": 0}),
    ],
    ids=["a new head", "by a function", "distillation", "a swap", "the old name is gone", "moved away", "both"],
)
def test_a_restart_goes_on_from_the_branch_s_own_work(branch, make, rename, first):
    assert run_script(branch, make(), rename=rename, missing="skip", cast=True) == first
    trained = {name: value + 10 for name, value in first.items()}
    assert run_script(branch, make(), rename=rename, missing="skip", cast=True) == trained


def test_a_restart_keeps_the_values_and_moments_that_began_afresh(branch):
    for wanted in 0, 1:
        optimizer = torch.optim.Adam((model := layer(0)).parameters())
        state = {"model": model, "optimizer": optimizer, "count": 0}
        with branch() as ckpt:
            last = ckpt.restore(state, rename={"optimizer": "old", "count": "old_count"}, missing="skip")
            assert (state["count"], len(optimizer.state)) == (wanted, wanted)
            model.weight.grad, state["count"] = torch.ones(2, 2), 1
            optimizer.step()
            ckpt.commit(last + 1, state)


def test_a_branch_can_rename_more_later(branch):
    rename = {"model": "model.policy"}
    run_script(branch, with_head(), rename=rename, missing="skip")
    restored = run_script(branch, with_head("critic"), rename=rename | {"model.value": "model.critic"})
    assert restored == {"model.policy": 11, "model.critic": 10}
    restored = run_script(branch, with_head("q"), rename=lambda name: name.replace("critic", "q"))
    assert restored == {"model.policy": 21, "model.q": 20}
    assert run_script(branch, {"model": layer(0)}, rename={"model.policy": "model"}) == {"model": 31}


def nested():
    return {"net": nn.ModuleDict({"net": layer(0)})}


def test_a_restart_keeps_its_work_if_the_old_name_is_within_the_new_one(healthy):
    parent, run, options = secrets.token_hex(8), secrets.token_hex(8), {"host": healthy.host("host-0")}
    with Checkpointer(healthy.store, parent, timeout=PATIENCE, **options) as ckpt:
        ckpt.commit(10, {"net": nn.ModuleDict({"net": nn.ModuleDict({"net": layer(1)})})})

    def branch():
        return Checkpointer(healthy.store, run, start_from=(parent, 10), timeout=PATIENCE, **options)

    for wanted in 1, 11, 21:
        assert run_script(branch, nested(), rename={"net.net": "net"}) == {"net.net": wanted}


@pytest.mark.parametrize("rename", [{"model": "teacher"}, lambda name: name.replace("model", "teacher")])
def test_the_student_never_goes_into_a_teacher_that_was_not_saved(branch, rename):
    for wanted in (1, 0), (0, 7), (0, 7):
        with branch() as ckpt:
            last = ckpt.restore(state := {"teacher": layer(0), "model": layer(0)}, rename=rename, missing="skip")
            assert tuple(values(state).values()) == wanted
            ckpt.snapshot(last + 1, {"model": layer(7)})


def test_a_key_may_move_away_what_the_branch_then_lacks(branch):
    for wanted in 1, 11:
        assert run_script(branch, {"model": layer(0)}, rename={"ema": "unused"}) == {"model": wanted}


def test_a_key_that_is_added_later_is_applied_once(branch):
    run_script(branch, {"model": layer(0), "ema": layer(0)})
    for wanted in {"model": 12, "ema": 11}, {"model": 22, "ema": 21}:
        assert (
            run_script(branch, {"model": layer(0), "ema": layer(0)}, rename={"ema": "model", "model": "ema"}) == wanted
        )


def test_the_pairs_outlast_a_job_without_them(branch):
    for wanted, rename in (2, {"ema": "model"}), (12, None), (22, {"ema": "model"}):
        state = {"model": layer(0), "ema": layer(0)}
        assert run_script(branch, state, rename=rename, missing="skip")["model"] == wanted


def test_a_job_reads_its_own_saves_with_one_rename_again_and_again(branch):
    for _ in range(2):
        with branch() as ckpt:
            last = ckpt.restore({"net": layer(0)}, rename={"model": "net"})
            for step in last + 1, last + 2:
                ckpt.commit(step, {"net": layer(0), "ema": layer(step)})
                ckpt.restore(state := {"spare": layer(0)}, rename={"ema": "spare"})
                assert values(state) == {"spare": step}


def test_a_checkpoint_that_does_not_record_its_rename_is_judged_by_its_names(branch, monkeypatch):
    rename = {"model": "model.policy"}
    with monkeypatch.context() as as_in_an_earlier_release:
        as_in_an_earlier_release.setattr("shardline.worker.adapting.entry_for", lambda _: {})
        run_script(branch, with_head(), rename=rename, missing="skip")
    for wanted in 10, 20:
        assert run_script(branch, with_head(), rename=rename) == {"model.policy": wanted + 1, "model.value": wanted}


def test_the_record_is_none_of_the_program_s_names(branch):
    run_script(branch, {"net": layer(0)}, rename={"ema": "net"})
    with branch() as ckpt:
        assert not ckpt.describe().values
        assert ckpt.restore({"net": layer(0)}, rename={"ema": "net"}, unexpected="raise") == 11


def test_a_reader_of_a_branch_still_renames(branch):
    run_script(branch, {"model": layer(0), "ema": layer(0)})
    with branch(read_only=True) as ckpt:
        ckpt.restore(state := {"model": layer(0)}, rename={"ema": "model"})
    assert values(state) == {"model": 12}


def test_the_plain_checkpointer_does_the_same(branch):
    for launch, expected in ("a", 1), ("b", 5):
        state = {"teacher": {"weight": np.zeros((2, 2), "f")}, "model": {"weight": np.zeros((2, 2), "f")}}
        with branch(shardline.Checkpointer, rank=0, world_size=1, launch=launch) as ckpt:
            last = ckpt.restore(state, rename=lambda name: name.replace("model", "teacher"), missing="skip")
            assert state["teacher"]["weight"][0, 0] == expected
            state["teacher"]["weight"][:] = 5
            ckpt.commit(last + 1, state)


def test_a_restore_that_would_skip_every_tensor_raises(branch):
    with branch() as ckpt:
        with pytest.raises(NotFoundError, match=r"none of the tensors .* 'net.weight'"):
            ckpt.restore({"net": layer(0), "loss": 0.0}, missing="skip")
        assert ckpt.restore({"loss": 0.0}, missing="skip") == 10
        assert ckpt.restore({"model": layer(0), "new": torch.zeros(1)}, missing="skip") == 10
