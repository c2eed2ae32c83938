"""The trainers' own handlers of SIGTERM hang in a collective if the ranks get it at different times."""

import os
import signal
from unittest import mock

import pytest
import torch
import transformers
from harness import eventually
from lightning.pytorch.trainer.connectors.signal_connector import _SignalConnector
from lightning.pytorch.utilities.exceptions import SIGTERMException

from shardline import Admin
from shardline.transformers import Trainer
from trainers import lightning_parts
from trainers.lightning_parts import Death, Net, data, make_trainer

job, parent_of_jobs = lightning_parts.job, lightning_parts.parent_of_jobs

BEFORE_A_JOB_COUNTS_AS_HUNG = 20


def fit_with_a_handler_that_waits_for_a_commit():
    notify = _SignalConnector._sigterm_notifier_fn

    def hang(*arguments):
        eventually(Admin(os.environ["STORE"]).checkpoints, BEFORE_A_JOB_COUNTS_AS_HUNG)
        notify(*arguments)

    trainer = make_trainer(
        Death("on_train_batch_end", 3, "term"), ours={"snapshot_every": 1}, enable_checkpointing=False
    )
    with mock.patch.object(_SignalConnector, "_sigterm_notifier_fn", hang), pytest.raises(SIGTERMException):
        trainer.fit(Net(), data())


def test_the_newest_snapshot_is_committed_while_lightning_s_handler_hangs_and_the_last_one_after_it(job, hosted_folder):
    job(fit_with_a_handler_that_waits_for_a_commit)
    assert hosted_folder.steps("run") == [2, 3]


def train_with_a_last_save_that_waits_for_a_commit():
    class Model(torch.nn.Linear):
        def forward(self, x):
            return {"loss": super().forward(x).sum()}

    class Hanging(Trainer):
        def store_flos(self):
            if self.control.should_training_stop:
                eventually(Admin(os.environ["STORE"]).checkpoints, BEFORE_A_JOB_COUNTS_AS_HUNG)

    class Notice(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            if state.global_step == 3:
                os.kill(os.getpid(), signal.SIGTERM)

    quiet = {"use_cpu": True, "disable_tqdm": True, "save_strategy": "no"}
    args = transformers.TrainingArguments("out", max_steps=10**6, enable_jit_checkpoint=True, **quiet)
    usual = {"train_dataset": [{"x": torch.ones(2)}] * 64, "callbacks": [Notice]}
    Hanging(Model(2, 2), args, store=os.environ["STORE"], run="run", snapshot_every=1, **usual).train()


def test_the_newest_snapshot_is_committed_while_the_last_save_of_transformers_hangs(job, hosted_folder):
    job(train_with_a_last_save_that_waits_for_a_commit)
    assert hosted_folder.steps("run")[0] >= 3
