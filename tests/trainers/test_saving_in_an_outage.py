"""While a save waits for the store, a trainer leaves out its routine saves and trains on. Its best and final stay."""

import os
import threading
from pathlib import Path
from unittest import mock

import pytest
import torch
import torch.distributed as dist
import transformers
from harness import PATIENCE
from lightning.pytorch.callbacks import LambdaCallback, ModelCheckpoint

from shardline import Checkpointer
from shardline.transformers import Trainer
from shardline.worker import adapting
from trainers import lightning_parts
from trainers.lightning_parts import BATCHES, Net, data, loaded, make_trainer

job, parent_of_jobs = lightning_parts.job, lightning_parts.parent_of_jobs


class Outage(transformers.TrainerCallback):
    """The store's folder goes away once the first step's saves are committed, so that it meets no upload.

    It returns once a save of step `until` waits for it. A training that stands still earlier gets it back in due time.
    """

    def __init__(self, until):
        self.steps, self.steps_meanwhile, self.heard = 0, 0, []
        self._store, self._is_over = os.environ["STORE"], threading.Event()
        self._ckpt = None
        save, wait = Checkpointer.save, Checkpointer.wait

        def note_and_save(ckpt, *arguments, **options):
            self._ckpt = ckpt
            return save(ckpt, *arguments, **options)

        def end_and_wait(ckpt, *arguments):
            if self.steps >= until:
                self._is_over.set()
            return wait(ckpt, *arguments)

        # The job's process ends with the test.
        mock.patch.multiple(Checkpointer, save=note_and_save, wait=end_and_wait).start()
        mock.patch.object(adapting, "_HICCUP_SECONDS", 0).start()

    def on_step_begin(self, *_, **__):
        self.steps += 1
        if self.steps == 2:
            assert self._ckpt.wait(PATIENCE).status in ("committed", "held")
            self._meet()
            if self._ckpt.rank == 0:
                os.rename(self._store, f"{self._store}-away")
                threading.Thread(target=self._end).start()
            self._meet()

    def on_save(self, args, state, control, **_):
        self.heard.append(state.global_step)

    def _meet(self):
        if dist.is_initialized():
            dist.barrier()

    def _end(self):
        self._is_over.wait(PATIENCE)
        self.steps_meanwhile = self.steps
        os.rename(f"{self._store}-away", self._store)


def with_lightning(until, saving, options, scores=()):
    outage, saver = Outage(until), ModelCheckpoint("out", **saving)
    trainer = make_trainer(saver, LambdaCallback(on_train_batch_start=outage.on_step_begin), **options)
    trainer.fit(Net(scores), data(), data() if scores else None)
    assert {saver.best_model_path, *saver.best_k_models} <= {str(each.resolve()) for each in Path("out").iterdir()}
    return outage.steps_meanwhile


def trained_by_path():
    paths = ["shardline", *sorted(map(str, Path("out").iterdir()))]
    return {Path(path).stem: loaded(path).trained.item() for path in paths}


@pytest.mark.parametrize("ranks", [1, 2])
def test_lightning_trains_on_and_names_only_what_it_has(job, ranks):
    saving = {"every_n_train_steps": 1, "save_top_k": -1, "filename": "{step}"}
    assert job(with_lightning, BATCHES, saving, {"max_epochs": 1}, ranks=ranks) == BATCHES
    assert job(trained_by_path) == {"step=1": 1, "step=2": 2, "step=4": 4, "shardline": 4}


def test_lightning_has_its_best_and_its_last_after_an_outage(job):
    saving = {"monitor": "score", "save_last": True, "filename": "{step}"}
    options = {"max_epochs": 5, "limit_train_batches": 1}
    assert job(with_lightning, 4, saving, options, (3, 2, 5, 1, 6)) == 4
    assert job(trained_by_path) == {"step=4": 4, "last": 4, "shardline": 4}


def test_lightning_trains_through_the_snapshots_of_epochs(job):
    options = {"max_epochs": 4, "limit_train_batches": 1, "ours": {"snapshot_every": 1}}
    assert job(with_lightning, 4, {"save_top_k": -1, "filename": "{step}"}, options) == 4
    assert job(trained_by_path) == {"step=1": 1, "step=2": 2, "step=4": 4, "shardline": 4}


def with_lightning_whose_last_step_is_due_no_save():
    outage, saver = Outage(4), ModelCheckpoint("out", every_n_train_steps=1, save_top_k=-1, filename="{step}")

    def begin(*_):
        outage.on_step_begin()
        saver._every_n_train_steps = 1 if outage.steps < 4 else 100

    make_trainer(saver, LambdaCallback(on_train_batch_start=begin), max_epochs=1).fit(Net(), data())
    return outage.steps_meanwhile


def test_lightning_makes_up_for_its_last_save_as_fit_ends(job):
    assert job(with_lightning_whose_last_step_is_due_no_save) == 4
    assert job(trained_by_path) == {"step=1": 1, "step=2": 2, "step=4": 4, "shardline": 4}


def with_lightning_that_stops_within_an_epoch(options):
    outage, saver = Outage(4), ModelCheckpoint("out", every_n_train_steps=1, filename="{step}")

    def begin(trainer, *_):
        outage.on_step_begin()
        saver._every_n_train_steps = 1 if outage.steps < 4 else 100
        trainer.should_stop = outage.steps == 4

    trainer = make_trainer(saver, LambdaCallback(on_train_batch_start=begin), **options)
    trainer.fit(Net(), longer_data())
    return outage.steps_meanwhile, trainer.current_epoch


def longer_data():
    return torch.utils.data.DataLoader(rows := range(6), sampler=torch.utils.data.DistributedSampler(rows, 1, 0, False))


def rest_of_the_training(options):
    make_trainer(**options).fit(model := Net(), longer_data(), ckpt_path="shardline")
    return model.batches


@pytest.mark.parametrize("options", [{"max_epochs": 2}, {"max_steps": 12}])
def test_the_save_that_makes_up_for_one_within_an_epoch_goes_on_there(job, options):
    assert job(with_lightning_that_stops_within_an_epoch, options) == (4, 1)
    assert job(rest_of_the_training, options) == [(step // 6, [step % 6]) for step in range(4, 12)]


class Model(torch.nn.Linear):
    def forward(self, rows):
        return {"loss": super().forward(rows).sum()}


class NoLastSave(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        control.should_save &= state.global_step < state.max_steps


def with_transformers(until, best, callbacks, arguments):
    class Scored(Trainer):
        def evaluate(self, *_, **__):
            self.control.should_evaluate = False
            return {"eval_loss": -float(self.state.global_step == best)}

    if os.environ["WORLD_SIZE"] == "1":
        del os.environ["LOCAL_RANK"]
    os.environ["MASTER_ADDR"] = "127.0.0.1"
    quiet = {"report_to": [], "disable_tqdm": True, "use_cpu": True}
    args = transformers.TrainingArguments("out", max_steps=6, save_steps=1, **quiet, **arguments)
    rows = [{"rows": torch.ones(2)}] * 32
    usual = {"train_dataset": rows, "eval_dataset": rows, "callbacks": [outage := Outage(until), *callbacks]}
    Scored(Model(2, 1), args, **usual, store=os.environ["STORE"], run="run").train()
    with Checkpointer(
        os.environ["STORE"], "run", rank=0, world_size=1, launch=f"{os.getpid()}", read_only=True
    ) as ckpt:
        return outage.steps_meanwhile, outage.heard, ckpt.steps()


@pytest.mark.parametrize(("ranks", "callbacks"), [(1, []), (2, []), (1, [NoLastSave()])], ids=["1", "2", "made up"])
def test_transformers_trains_on_and_has_its_final_step(job, ranks, callbacks):
    assert job(with_transformers, 6, None, callbacks, {}, ranks=ranks) == (6, [1, 2, 6], [1, 2, 6])


@pytest.mark.parametrize("strategy", ["steps", "epoch"])
def test_transformers_waits_for_the_store_with_a_best_step(job, strategy):
    arguments = {"eval_strategy": strategy, "eval_steps": 1, "metric_for_best_model": "loss"}
    steps_meanwhile, heard, steps = job(with_transformers, 4, 4, [], arguments)
    assert steps_meanwhile == 4 and heard == steps and steps[:3] == [1, 2, 4] and steps[-1] == 6
