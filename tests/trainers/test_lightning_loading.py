"""Weights are loaded, and hooks see them, as with Lightning's own files. A snapshot resumes as if nothing broke."""

import os
import re
from functools import partial
from pathlib import Path

import pytest
import torch
from lightning.pytorch.callbacks import (
    BaseFinetuning,
    GradientAccumulationScheduler,
    LambdaCallback,
    ModelCheckpoint,
    ModelPruning,
)
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.utils.data import DataLoader
from torchdata.stateful_dataloader import StatefulDataLoader
from torchmetrics import CatMetric

from shardline import InvalidInputError
from shardline.lightning import LATEST
from shardline.torch import Checkpointer
from trainers import lightning_parts
from trainers.lightning_parts import KILLED, Death, Net, data, loaded, make_trainer, weights_of

job, parent_of_jobs = lightning_parts.job, lightning_parts.parent_of_jobs


class Thawing(BaseFinetuning):
    def freeze_before_training(self, model):
        self.freeze(model.body)

    def finetune_function(self, model, epoch, optimizer):
        if epoch == 2:
            self.unfreeze_and_add_param_group(model.body, optimizer)


def fit(model, epochs, *callbacks, loader=DataLoader, **options):
    trainer = make_trainer(*callbacks, max_epochs=epochs, **options)
    trainer.fit(model, data(loader), data(), ckpt_path=None if options.get("is_stock") else LATEST)
    return model


def fit_starts_with_the_saved_weights():
    saved, seen = weights_of(fit(Net(), 1)), []
    fit(Net(seed=1), 2, LambdaCallback(on_fit_start=lambda _, model: seen.append(weights_of(model))))
    assert seen == [saved]


def a_file_may_need_unpickling():
    (model := Net()).on_save_checkpoint = lambda checkpoint: checkpoint.update(where=Path())
    assert loaded(fit(model, 1, is_stock=True).trainer.checkpoint_callback.best_model_path).trained == 4


class WithHooks(Net):
    def __init__(self, seed):
        super().__init__(seed=seed)
        self.register_buffer("seen", torch.zeros(0))
        self.strict_loading = False

    def on_train_batch_end(self, *_):
        self.seen = torch.cat([self.seen, self.trained[None]])

    def on_save_checkpoint(self, checkpoint):
        del checkpoint["state_dict"]["head.bias"]

    def on_load_checkpoint(self, checkpoint):
        self.seen = torch.empty_like(checkpoint["state_dict"]["seen"])
        checkpoint["state_dict"]["body.weight"] *= 2
        del checkpoint["state_dict"]["head.weight"]


def hooks_change_what_is_saved_and_loaded():
    path = fit(WithHooks(0), 1, is_stock=True).trainer.checkpoint_callback.best_model_path
    make_trainer(is_stock=True, max_epochs=2).fit(stock := WithHooks(1), data(), data(), ckpt_path=path)
    fit(WithHooks(0), 1)
    assert weights_of(fit(WithHooks(1), 2)) == weights_of(stock)


class Negating(Net):
    def on_save_checkpoint(self, checkpoint):
        checkpoint["state_dict"] = {key: -value for key, value in checkpoint["state_dict"].items()}

    on_load_checkpoint = on_save_checkpoint


def a_load_hook_undoes_the_save_hook_s_conversion(is_sharded):
    saved = weights_of(fit(Negating(), 1, is_sharded=is_sharded))
    assert weights_of(loaded(LATEST, model=Negating(seed=1), is_sharded=is_sharded)) == saved
    resumed = fit(Negating(seed=1), 2, is_sharded=is_sharded)
    assert weights_of(resumed) == weights_of(fit(Net(), 2, is_stock=True, is_sharded=is_sharded))


def no_hook_converts_the_weights_of_an_earlier_release():
    model = fit(Negating(), 1, is_stock=True)
    rest = torch.load(model.trainer.checkpoint_callback.best_model_path)
    rest |= {"state_dict": {}, "optimizer_states": [{}], "step_of_path": {}}
    with Checkpointer(os.environ["STORE"], "run") as ckpt:
        ckpt.commit(1, {"model": model, "optimizers": model.trainer.optimizers, "rest": (rest,)})
    for epochs in 2, 3:
        assert weights_of(fit(Negating(seed=1), epochs)) == weights_of(fit(Net(), epochs, is_stock=True))


class Renaming(Net):
    def __init__(self, prefixes, seed=0):
        super().__init__(seed=seed)
        self.prefixes = prefixes
        if "head._orig_mod" in prefixes:
            self.head = torch.compile(self.head, backend="eager")

    def on_save_checkpoint(self, checkpoint):
        self.rename(checkpoint, self.prefixes)

    def on_load_checkpoint(self, checkpoint):
        self.rename(checkpoint, {new: old for old, new in self.prefixes.items()})

    def rename(self, checkpoint, prefixes):
        pattern, entries = re.compile(f"^({'|'.join(prefixes)})"), checkpoint["state_dict"].items()
        checkpoint["state_dict"] = {pattern.sub(lambda found: prefixes[found[0]], key): each for key, each in entries}


def resume_with_renamed_keys(prefixes, is_sharded):
    fit(Renaming(prefixes), 1, is_sharded=is_sharded)
    resumed = fit(Renaming(prefixes, seed=1), 2, is_sharded=is_sharded)
    assert weights_of(resumed) == weights_of(fit(Renaming(prefixes), 2, is_stock=True, is_sharded=is_sharded))


@pytest.mark.parametrize(
    ("prefixes", "is_sharded", "ranks"),
    [
        ({"head._orig_mod": "head"}, False, 1),
        ({"head": "body", "body": "head"}, False, 1),
        ({"head": "top"}, False, 2),
        ({"head": "top"}, True, 2),
    ],
)
def test_hooks_may_rename_the_weights(job, prefixes, is_sharded, ranks):
    assert job(resume_with_renamed_keys, prefixes, is_sharded, ranks=ranks) is None


def a_pruned_run_loads_into_a_plain_model():
    pruned = fit(Net(), 1, ModelPruning("l1_unstructured", amount=0.5), ModelCheckpoint(save_on_train_epoch_end=True))
    assert weights_of(loaded(LATEST)) == weights_of(pruned)


def a_pruned_run_resumes():
    pruning, ends = partial(ModelPruning, "l1_unstructured", amount=0.2), []
    for is_stock in True, False:
        path = fit(Net(), 2, pruning(), is_stock=is_stock).trainer.checkpoint_callback.best_model_path
        make_trainer(pruning(), is_stock=is_stock, max_epochs=3).fit(model := Net(seed=1), data(), ckpt_path=path)
        ends.append(weights_of(model))
    assert ends[0] == ends[1]


class Collecting(Net):
    def __init__(self, is_uneven):
        super().__init__()
        self.seen, self.is_uneven = CatMetric(), is_uneven
        self.seen.persistent(True)

    def training_step(self, tokens):
        self.seen.update(tokens[self.global_rank * self.is_uneven :].float())
        return super().training_step(tokens)


def rank_0_s_list_of_a_metric_is_saved(is_uneven=False):
    model = fit(Collecting(is_uneven), 1)
    expected = model.trainer.strategy.broadcast([each.tolist() for each in model.seen.value])
    assert [each.tolist() for each in loaded(LATEST, model=Collecting(is_uneven)).seen.value] == expected


class WithoutItsBody(Net):
    def __init__(self):
        super().__init__()
        self.body.requires_grad_(False)
        self.strict_loading = False

    def state_dict(self, **options):
        return {key: each for key, each in super().state_dict(**options).items() if not key.startswith("body")}


def a_state_dict_may_leave_out_a_part(is_sharded):
    fit(WithoutItsBody(), 1, is_sharded=is_sharded)
    resumed = fit(WithoutItsBody(), 2, is_sharded=is_sharded)
    assert weights_of(resumed) == weights_of(fit(WithoutItsBody(), 2, is_stock=True, is_sharded=is_sharded))
    assert len(resumed.batches) == 4


def strict_loading_decides(is_sharded):
    (model := Net()).register_buffer("spare", torch.ones(1))
    fit(model, 1, is_sharded=is_sharded)
    with pytest.raises((RuntimeError, InvalidInputError), match="spare"):
        loaded(LATEST, is_sharded=is_sharded)
    (model := Net()).register_buffer("new", torch.ones(1))
    model.strict_loading = False
    assert loaded(LATEST, model=model, is_sharded=is_sharded, precision="bf16-true").trained == 4


def a_test_needs_no_optimizer(is_sharded):
    model = fit(Net([2, 1, 3]), 3, Thawing(), ModelCheckpoint(monitor="score"), is_sharded=is_sharded)
    model.trainer.test(model, data(), ckpt_path="best", verbose=False)
    assert model.trained == 8


def rank_0_s_statistics_are_saved_after_fit():
    trainer = fit(model := Net(has_norm=True), 3, Thawing()).trainer
    for path in "final.ckpt", LATEST:
        trainer.save_checkpoint(path)
        assert weights_of(loaded(path, model=Net(has_norm=True))) == trainer.strategy.broadcast(weights_of(model))


def a_sharded_model_can_be_saved_as_one_file():
    model = fit(Net(), 1, is_sharded=True, ours={"save_distributed_checkpoint": False})
    model.trainer.save_checkpoint("whole.ckpt")
    assert weights_of(Net.load_from_checkpoint("whole.ckpt")) == weights_of(model)


def parameters_may_change_their_order_and_wrappers():
    fit(Net(), 1)
    model = Net(seed=1)
    model.head = torch.compile(model.head, backend="eager")
    model.configure_optimizers = lambda: torch.optim.Adam([*model.parameters()][::-1], 0.05)
    assert [*weights_of(fit(model, 2)).values()] == [*weights_of(fit(Net(), 2, is_stock=True)).values()]


class WithZero(Net):
    def configure_optimizers(self):
        return ZeroRedundancyOptimizer(self.parameters(), torch.optim.Adam, lr=0.05)


def a_split_optimizer_resumes():
    fit(WithZero(), 1)
    assert weights_of(fit(WithZero(seed=1), 2)) == weights_of(fit(WithZero(), 2, is_stock=True))


class Anchored(torch.optim.SGD):
    """Its state starts from a teacher's weights, and moves away from them."""

    def __init__(self, parameters, teacher):
        super().__init__(parameters, 0.1)
        self.state[self.param_groups[0]["params"][0]]["anchor"] = teacher

    def step(self, closure):
        for state in self.state.values():
            state["anchor"] = state["anchor"] + 1
        return super().step(closure)


class LoadsInPlace(Anchored):
    def load_state_dict(self, state):
        self.state_dict()["state"][0]["anchor"].copy_(state["state"][0]["anchor"])


class Student(Net):
    def __init__(self, make_optimizer):
        super().__init__()
        self.teacher, self.make_optimizer = torch.zeros(3), make_optimizer

    def configure_optimizers(self):
        return self.make_optimizer([self.head.weight], teacher=self.teacher)


def teacher_and_anchor(make_optimizer, is_sharded):
    fit(Student(make_optimizer), 1, is_sharded=is_sharded)
    model = fit(Student(make_optimizer), 2, is_sharded=is_sharded)
    (optimizer,) = model.trainer.optimizers
    return model.teacher[0].item(), getattr(optimizer, "optim", optimizer).state[model.head.weight]["anchor"][0].item()


@pytest.mark.parametrize(
    ("make_optimizer", "is_sharded", "teacher"),
    [
        (Anchored, False, 0),
        (Anchored, True, 0),
        (partial(ZeroRedundancyOptimizer, optimizer_class=Anchored), False, 0),
        (LoadsInPlace, False, 4),
    ],
)
def test_only_the_optimizer_s_own_code_may_change_a_teacher(job, make_optimizer, is_sharded, teacher):
    assert job(teacher_and_anchor, make_optimizer, is_sharded) == (teacher, 8)


@pytest.mark.parametrize(
    ("case", "ranks"),
    [
        (fit_starts_with_the_saved_weights, 1),
        (a_file_may_need_unpickling, 1),
        (hooks_change_what_is_saved_and_loaded, 1),
        (no_hook_converts_the_weights_of_an_earlier_release, 1),
        (a_pruned_run_loads_into_a_plain_model, 1),
        (a_pruned_run_resumes, 1),
        (rank_0_s_list_of_a_metric_is_saved, 2),
        (parameters_may_change_their_order_and_wrappers, 1),
        (rank_0_s_statistics_are_saved_after_fit, 2),
        (a_sharded_model_can_be_saved_as_one_file, 2),
        (a_split_optimizer_resumes, 2),
    ],
)
def test_loading(job, case, ranks):
    assert job(case, ranks=ranks) is None


@pytest.mark.parametrize("is_sharded", [False, True])
@pytest.mark.parametrize(
    "case",
    [
        strict_loading_decides,
        a_state_dict_may_leave_out_a_part,
        a_test_needs_no_optimizer,
        a_load_hook_undoes_the_save_hook_s_conversion,
    ],
)
def test_loading_under_both_strategies(job, case, is_sharded):
    assert job(case, is_sharded) is None


class Decaying(Net):
    def on_train_batch_end(self, *_):
        """Lightning calls this after all callbacks."""
        self.head.bias.data *= 0.9


def train_with_snapshots(is_stock, loader, *death):
    best, accumulation = ModelCheckpoint(f"top-{is_stock}", monitor="score"), GradientAccumulationScheduler({1: 2})
    options = {"is_stock": is_stock, "loader": loader, "ours": {"snapshot_every": 1}}
    model = fit(Decaying([3, 1, 2, 4]), 4, best, accumulation, Thawing(), *death, **options)
    return weights_of(model), best.best_model_score.item()


@pytest.mark.parametrize("loader", [DataLoader, StatefulDataLoader])
@pytest.mark.parametrize("death", [("on_validation_start", 2), ("on_train_epoch_start", 4)])
def test_a_resume_from_a_snapshot_leaves_out_no_work(job, loader, death):
    assert job(train_with_snapshots, False, loader, Death(*death)) == KILLED
    assert job(train_with_snapshots, False, loader) == job(train_with_snapshots, True, loader)


def the_module_loads_a_step_by_itself():
    assert Net.load_from_checkpoint(fit(Net(), 1).trainer.checkpoint_callback.best_model_path).trained == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="See docs/known-issues.md.")
@pytest.mark.parametrize("case", [the_module_loads_a_step_by_itself])
def test_what_works_only_with_files(job, case):
    job(case)


def test_a_metric_s_lists_may_have_other_shapes_on_other_ranks(job):
    job(rank_0_s_list_of_a_metric_is_saved, True, ranks=2)


class RenamingCopies(Renaming):
    def on_save_checkpoint(self, checkpoint):
        checkpoint["state_dict"] = {key: value.clone() for key, value in checkpoint["state_dict"].items()}
        super().on_save_checkpoint(checkpoint)


def resume_from_renamed_copies():
    for epochs in 1, 2:
        assert fit(RenamingCopies({"head": "top"}), epochs, is_sharded=True).trained == 4 * epochs


def test_a_sharded_model_s_hook_may_save_copies_under_other_names(job):
    job(resume_from_renamed_copies)
