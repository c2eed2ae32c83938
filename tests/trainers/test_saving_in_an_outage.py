"""A trainer's save waits for the one before it, so an outage of the store stops the training. This is an open bug."""

import os
import threading
from unittest import mock

import pytest
import torch
import transformers
from harness import PATIENCE
from lightning.pytorch.callbacks import LambdaCallback, ModelCheckpoint
from open_bugs import demand, open_bug

from shardline import Checkpointer, NotSavedError
from shardline.transformers import Trainer
from trainers import lightning_parts
from trainers.lightning_parts import BATCHES, Net, data, make_trainer

job, parent_of_jobs = lightning_parts.job, lightning_parts.parent_of_jobs

OUTAGE_SECONDS = 5


class Outage(transformers.TrainerCallback):
    """The store's folder goes away as the second step begins. It returns at the last step, or else in due time."""

    def __init__(self):
        self.steps, self.steps_meanwhile = 0, 0
        self._store, self._is_at_the_end = os.environ["STORE"], threading.Event()

    def on_step_begin(self, *_, **__):
        self.steps += 1
        if self.steps == 2:
            os.rename(self._store, f"{self._store}-away")
            threading.Thread(target=self._end).start()
        if self.steps == BATCHES:
            self._is_at_the_end.set()

    def _end(self):
        self._is_at_the_end.wait(OUTAGE_SECONDS)
        self.steps_meanwhile = self.steps
        os.rename(f"{self._store}-away", self._store)


def with_lightning():
    outage, saving = Outage(), ModelCheckpoint("out", every_n_train_steps=1, save_top_k=-1)
    make_trainer(saving, LambdaCallback(on_train_batch_start=outage.on_step_begin), max_epochs=1).fit(Net(), data())
    return outage.steps_meanwhile, outage.steps


class Model(torch.nn.Linear):
    def forward(self, rows):
        return {"loss": super().forward(rows).sum()}


def with_transformers():
    del os.environ["LOCAL_RANK"]
    quiet = {"report_to": [], "disable_tqdm": True, "use_cpu": True}
    args = transformers.TrainingArguments("out", max_steps=BATCHES, save_steps=1, **quiet)
    usual = {"train_dataset": [{"rows": torch.ones(2)}] * 64, "callbacks": [outage := Outage()]}
    Trainer(Model(2, 1), args, **usual, store=os.environ["STORE"], run="run").train()
    return outage.steps_meanwhile, outage.steps


def unless_a_save_fails(train):
    """An upload that is under way as the folder goes fails at once, which is another open bug."""
    try:
        return train()
    except NotSavedError as error:
        if f"The folder {os.environ['STORE']} does not exist" not in str(error):
            raise
    return None


@open_bug("Neither trainer can be told that a save was skipped.")
@pytest.mark.parametrize("train", [with_lightning, with_transformers])
def test_the_training_goes_on_while_the_store_is_out(job, train):
    demand(counts := job(unless_a_save_fails, train), "a save has failed in the outage")
    steps_meanwhile, steps = counts
    assert steps == BATCHES and steps_meanwhile >= 2
    demand(steps_meanwhile == BATCHES, f"the training stood still in step {steps_meanwhile}")


def after_the_first_commit(train):
    def save_and_wait(ckpt, *arguments, save=Checkpointer.save, **options):
        saves.append(save(ckpt, *arguments, **options))
        assert saves[0].wait(PATIENCE).status == "committed"
        return saves[-1]

    saves = []
    with mock.patch.object(Checkpointer, "save", save_and_wait):
        counts = train()
    assert saves
    return counts


@open_bug("Neither trainer can be told that a save was skipped.")
@pytest.mark.parametrize("train", [with_lightning, with_transformers])
def test_so_it_does_with_no_error_if_the_outage_meets_no_upload(job, train):
    steps_meanwhile, steps = job(after_the_first_commit, train)
    assert steps == BATCHES and steps_meanwhile >= 2
    demand(steps_meanwhile == BATCHES, f"the training stood still in step {steps_meanwhile}")
