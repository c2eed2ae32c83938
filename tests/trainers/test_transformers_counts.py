"""A job that resumes from a snapshot counts all its floating-point operations, also those since its last log."""

import contextlib
import os

import pytest
import torch
import transformers
from harness import eventually

from shardline.transformers import Trainer
from trainers import lightning_parts

job, parent_of_jobs = lightning_parts.job, lightning_parts.parent_of_jobs


class Model(torch.nn.Linear):
    def forward(self, rows):
        return {"loss": super().forward(rows).sum()}


class Counting(Trainer):
    def floating_point_ops(self, _):
        return 1 + self.args.process_index


class Death(transformers.TrainerCallback):
    def on_step_begin(self, args, state, control, **_):
        if state.global_step == 3:
            raise InterruptedError


def train(dies):
    if os.environ["WORLD_SIZE"] == "1":
        del os.environ["LOCAL_RANK"]
    os.environ["MASTER_ADDR"] = "127.0.0.1"
    args = transformers.TrainingArguments("out", max_steps=5, report_to=[], disable_tqdm=True, use_cpu=True)
    usual = {"train_dataset": [{"rows": torch.ones(2)}] * 128, "callbacks": [Death()] * dies}
    trainer = Counting(Model(2, 1), args, **usual, store=os.environ["STORE"], run="run", snapshot_every=3)
    with contextlib.suppress(InterruptedError):
        trainer.train(resume_from_checkpoint=True)
    return trainer.state.total_flos


@pytest.mark.parametrize(("ranks", "total"), [(2, 5 * 3), (1, 3 * 3 + 2)])
def test_no_operation_is_left_out(job, hosted_folder, ranks, total):
    job(train, True, ranks=2)
    eventually(lambda: hosted_folder.steps("run") == [3])
    assert job(train, False, ranks=ranks) == total
