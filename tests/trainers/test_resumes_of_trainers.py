"""Resumes in which the step that is read is not the run's latest commit."""

import multiprocessing
import os
import shutil
from contextlib import closing

import torch
import transformers
from harness import PATIENCE
from lightning.pytorch.callbacks import LambdaCallback

from shardline.local.ports import Ports
from shardline.transformers import Trainer
from trainers import lightning_parts
from trainers.lightning_parts import Net, data, make_trainer

job, parent_of_jobs = lightning_parts.job, lightning_parts.parent_of_jobs


class Model(torch.nn.Linear):
    def forward(self, rows, return_loss=True):
        return {"loss": super().forward(rows).square().mean()}


def trainer_of(run, steps, options, **best):
    del os.environ["LOCAL_RANK"]
    best |= {"eval_strategy": "steps", "eval_steps": 2, "save_steps": 2, "load_best_model_at_end": True}
    args = transformers.TrainingArguments(run, max_steps=steps, report_to=[], use_cpu=True, disable_tqdm=True, **best)
    rows = [{"rows": torch.ones(2)}] * 32
    place = {"store": os.environ["STORE"], "run": run, "options": options}
    return Trainer(Model(2, 1), args, train_dataset=rows, eval_dataset=rows, **place)


def train(run, steps, source, options):
    return trainer_of(run, steps, options).train(source).global_step


def test_a_transformers_branch_may_name_its_parent_s_best_step(job):
    job(train, "base", 2, True, {})
    assert job(train, "branch", 4, 2, {"start_from": ("base", 2)}) == 4


def train_past_the_best(run, steps, options):
    """The loss falls, so the first save stays the best. Its folder goes, as with its host."""
    trainer = trainer_of(run, steps, options, metric_for_best_model="loss", greater_is_better=True)
    trainer.train(True)
    shutil.rmtree(run)
    return trainer.state.best_global_step, trainer.model.weight.tolist()


def test_a_transformers_branch_ends_with_its_parent_s_best_weights_unless_those_are_replaced(job):
    best, branch = job(train_past_the_best, "base", 4, {}), {"start_from": ("base", 4)}
    assert best[0] == 2
    assert job(train_past_the_best, "branch", 6, branch) == best

    others = job(begin_again, "base", 2)
    assert job(train_past_the_best, "branch", 8, branch)[1] not in (best[1], others)


def begin_again(run, steps):
    (trainer := trainer_of(run, steps, {"overwrite": True})).model.weight.data += 1
    trainer.train()
    return trainer.model.weight.tolist()


def resume_from_held(steps):
    ours = {"snapshot_every": 1, "resume_from_held": True}
    trainer = make_trainer(max_steps=steps, ours=ours, is_sharded=True, enable_checkpointing=False)
    trainer.fit(model := Net(), data(), ckpt_path="shardline")
    return len(model.batches), model.trained.item()


def hang_at_batch_3(is_hanging, may_end):
    def hang(trainer, *_):
        trainer.strategy._run.ckpt.wait()
        if trainer.global_step == 3:
            is_hanging.set()
            may_end.wait(PATIENCE)
            os._exit(0)

    ours, hanging = {"snapshot_every": 1}, LambdaCallback(on_train_batch_start=hang)
    trainer = make_trainer(hanging, max_steps=4, ours=ours, is_sharded=True, enable_checkpointing=False)
    trainer.fit(Net(), data(), ckpt_path="shardline")


def replace_a_job_that_hangs():
    fork = multiprocessing.get_context("fork")
    (first := fork.Process(target=hang_at_batch_3, args=(is_hanging := fork.Event(), may_end := fork.Event()))).start()
    try:
        assert is_hanging.wait(PATIENCE)
        with closing(Ports()) as ports:
            os.environ["MASTER_PORT"] = str(ports.claim_any())
            return resume_from_held(4)
    finally:
        may_end.set()
        first.join()


def test_a_sharded_lightning_job_goes_on_from_a_held_snapshot_above_the_last_commit(job):
    job(resume_from_held, 1)
    assert job(replace_a_job_that_hangs) == (1, 4)
