"""transformers_differential.py STORE SEEDS: compares our Trainer with Transformers' own. SEEDS may be "scripted".

A job dies by an exception, after which Shardline waits for nothing, as after a crash.
"""

import contextlib
import random
import shutil
import sys
from pathlib import Path
from unittest import mock

import deepspeed_on_cpu  # noqa: F401
import pytest
import torch
import torch.distributed as dist
import transformers
from accelerate.state import AcceleratorState

from shardline import Admin, InvalidInputError
from shardline.torch import Checkpointer
from shardline.transformers import Trainer

STORE, SEEDS = sys.argv[1:]
TOKENS = torch.randint(31, (16, 6), generator=torch.Generator().manual_seed(0))
DATA = [{"input_ids": each, "labels": each} for each in TOKENS]
EVENTS = "on_step_begin", "on_step_end", "on_prediction_step", "on_save", "on_epoch_end"
BEST = {"metric_for_best_model": "score", "eval_strategy": "steps", "eval_steps": 2, "save_steps": 2, "max_steps": 10}
"""With these, as in every scripted case, an epoch has four steps and step 4 is the best."""


class DeathError(Exception):
    pass


class Job:
    """One start of the program. It dies at the first such event from that step on."""

    def __init__(self, run, is_ours, death=None, scores=None, snapshot_every=None, patience=0, stage=0, **options):
        AcceleratorState._reset_state(reset_partial_state=True)
        self.run, self.folder = f"transformers-{run}", Path(f"{run}-{is_ours}")
        self.batches, self.began_at = {}, None
        usual = {"report_to": [], "disable_tqdm": True, "use_cpu": True, "logging_steps": 1, "learning_rate": 0.02}
        if stage:
            usual["deepspeed"] = dict.fromkeys(
                ("train_micro_batch_size_per_gpu", "gradient_accumulation_steps"), "auto"
            )
            usual["deepspeed"]["zero_optimization"] = {"stage": stage, "reduce_bucket_size": 1000}
        args = transformers.TrainingArguments(str(self.folder), per_device_train_batch_size=2, **usual | options)
        torch.manual_seed(0)
        sizes = {"hidden_size": 8, "intermediate_size": 10, "num_hidden_layers": 1, "num_attention_heads": 2}
        config = transformers.LlamaConfig(vocab_size=31, attention_dropout=0.3, use_cache=False, **sizes)
        model = transformers.LlamaForCausalLM(config)
        model.register_forward_pre_hook(self._note_batch, with_kwargs=True)
        scores = scores or [-abs(step - 4) for step in range(20)]
        parts = {"train_dataset": DATA, "eval_dataset": DATA[:4], "callbacks": [self._watcher(death)]}
        parts["callbacks"] += [transformers.EarlyStoppingCallback(patience)] if patience else []
        parts["compute_metrics"] = lambda _: {"score": scores[self.trainer.state.global_step]}
        if is_ours:
            self.trainer = Trainer(model, args, **parts, store=STORE, run=self.run, snapshot_every=snapshot_every)
        else:
            self.trainer = transformers.Trainer(model, args, **parts)

    def _note_batch(self, model, _, inputs):
        if model.training:
            self.batches.setdefault(self.trainer.state.global_step, []).append(inputs["input_ids"].tolist())

    def _watcher(self, death):
        def die(_, state, *__, **___):
            if state.global_step >= death[1]:
                raise DeathError

        watcher = transformers.TrainerCallback()
        watcher.on_train_begin = lambda _, state, *__, **___: setattr(self, "began_at", state.global_step)
        if death:
            setattr(watcher, death[0], die)
        return watcher

    def train(self):
        dist.barrier()
        resumes = isinstance(self.trainer, Trainer) or bool(self.folders())
        dist.barrier()
        self.has_died = True
        with contextlib.suppress(DeathError):
            self.trainer.train(resume_from_checkpoint=resumes)
            self.has_died = False
        dist.barrier()
        return self

    def folders(self):
        return sorted(int(each.name.partition("-")[2]) for each in self.folder.glob("checkpoint-*"))

    def steps(self):
        with Checkpointer(STORE, self.run, read_only=True) as ckpt:
            return ckpt.steps()

    def result(self):
        state, logged = self.trainer.state, ("step", "loss", "learning_rate", "eval_loss", "eval_score")
        best = state.best_model_checkpoint if self.trainer.args.load_best_model_at_end else None
        return {
            "counts": (state.global_step, state.epoch, state.total_flos, state.num_input_tokens_seen),
            "best": (state.best_global_step, state.best_metric, best and Path(best).name),
            "log": [[each.get(key) for key in logged] for each in state.log_history],
            "weights": [each.tolist() for each in self.trainer.model.parameters()],
        }


def die_and_resume(run, is_ours, death, **options):
    if not (first := Job(run, is_ours, death, **options).train()).has_died:
        return first
    second = Job(run, is_ours, **options).train()
    second.batches = {step: each for step, each in first.batches.items() if step < second.began_at} | second.batches
    return second


def assert_same(ours, theirs):
    for key, expected in theirs.result().items():
        assert ours.result()[key] == expected, (key, ours.result()[key], expected)


def compare(run, death, **options):
    print(run, death, options, file=sys.stderr)
    ours, theirs = (die_and_resume(run, is_ours, death, **options) for is_ours in (True, False))
    assert ours.began_at >= theirs.began_at if options.get("snapshot_every") else ours.began_at == theirs.began_at
    # No file matches a newer snapshot, and from its last file Transformers trains a step too many.
    if ours.began_at > theirs.began_at or ours.began_at == options["max_steps"]:
        theirs = Job(f"{run}-unbroken", False, **options).train()
    assert ours.batches == theirs.batches
    assert_same(ours, theirs)
    steps, limit = ours.steps(), options.get("save_total_limit")
    assert set(theirs.folders()) <= set(steps), (steps, theirs.folders())
    if not options.get("snapshot_every"):  # Transformers counts its best step towards the limit, and we do not.
        assert set(steps) == {*theirs.folders(), *(steps[-limit:] if limit else ())}, (steps, theirs.folders())
    return ours


def compare_by_seed(seed):
    draw = random.Random(seed)
    strategy = draw.choice(["steps", "steps", "epoch", "best"])
    options = {
        "max_steps": draw.choice([8, 10, 11]),
        "save_strategy": strategy,
        "save_steps": draw.choice([1, 2, 4]),
        "save_total_limit": draw.choice([None, 1, 2, 3]),
        "gradient_accumulation_steps": draw.choice([1, 1, 2, 3]),
        "lr_scheduler_type": draw.choice(["linear", "cosine", "constant_with_warmup"]),
        "warmup_steps": draw.choice([0, 3]),
        "include_num_input_tokens_seen": draw.choice(["all", "no"]),
        "snapshot_every": draw.choice([None, None, 1, 2]),
        "stage": draw.choice([0, 0, 0, 1, 2]),
    }
    if strategy == "best" or draw.random() < 0.8:
        options |= {
            "metric_for_best_model": "score",
            "scores": draw.sample(range(20), 20),
            "eval_strategy": draw.choice(["steps", "epoch"]) if strategy == "best" else strategy,
            "eval_steps": draw.choice([1, options["save_steps"]]),
            "load_best_model_at_end": draw.random() < 0.5,
            "patience": draw.choice([0, 0, 3]),
            "restore_callback_states_from_checkpoint": True,
        }
    compare(seed, (draw.choice(EVENTS), draw.randrange(1, options["max_steps"])), **options)


def check_the_best_outlives_a_slip_and_its_folder():
    options = BEST | {"load_best_model_at_end": True, "save_total_limit": 1}
    unbroken = Job("slip", False, **options).train()
    with mock.patch.object(transformers.Trainer, "_save_rng_state", side_effect=[None, DeathError]):
        assert Job("slip", True, **options).train().steps()[-1] == 4  # Its folder is half written.
    job = Job("slip", True, ("on_step_begin", 9), **options).train()
    with pytest.raises(InvalidInputError, match="would not continue"):
        Job("slip", True, **options).trainer.train()
    assert job.folders() == [4] and (job.folder / "checkpoint-4" / "trainer_state.json").exists()
    assert_same(Job("slip", True, **options).train(), unbroken)
    if dist.get_rank() == 0:
        shutil.rmtree(job.folder)
    again = Job("slip", True, **options).train()
    assert not again.batches and again.result()["weights"] == unbroken.result()["weights"]


def check_going_back():
    job = compare("back", None, max_steps=6, save_steps=1)
    with pytest.raises(InvalidInputError, match="needs a step"):
        job.trainer.train(True, rewind=True)
    with pytest.raises(InvalidInputError, match="would not continue"):
        Job("back", True, max_steps=6, save_steps=1).trainer.train(1)
    (again := Job("back", True, max_steps=6, save_steps=1)).trainer.train(1, rewind=True)
    assert again.began_at == 1
    assert_same(again, job)


def check_a_return_to_a_step_that_has_made_way():
    """Steps 4 and 6 are kept, and a second try from step 2 saves them again. The first try is then resumed."""
    options, admin = BEST | {"load_best_model_at_end": True}, Admin(STORE)
    unbroken = Job("way", False, **options).train()
    run = Job("way", True, ("on_step_begin", 9), **options).train().run
    if dist.get_rank() == 0:
        for step in 4, 6:
            admin.keep(run, step)
        admin.rewind(run, 2)
    Job("way", True, ("on_step_begin", 9), **options, weight_decay=0.5, max_grad_norm=0.01).train()
    if dist.get_rank() == 0:
        admin.rewind(run, -6)
    assert Job("way", True, **options).train().result()["weights"] == unbroken.result()["weights"]


def check_a_second_try_with_a_smaller_batch():
    def run_out_of_memory(_, state, *__, **___):
        if state.global_step == 5 and job.began_at == 1:
            raise RuntimeError("CUDA out of memory.")

    options = {"save_steps": 1, "save_total_limit": 1, "auto_find_batch_size": True}
    Job("smaller", True, max_steps=1, **options).train()
    job, watcher = Job("smaller", True, max_steps=6, **options), transformers.TrainerCallback()
    watcher.on_step_begin = run_out_of_memory
    job.trainer.add_callback(watcher)
    assert job.train().steps()[-1] == 6 and job.began_at == 5


if SEEDS == "scripted":
    assert compare("limit", ("on_step_begin", 7), **BEST, save_total_limit=2).steps() == [4, 8, 10]
    assert 4 in compare("only-best", None, **BEST, save_strategy="best", save_total_limit=1, snapshot_every=1).steps()
    by_epoch = BEST | {"eval_strategy": "epoch", "save_strategy": "epoch", "load_best_model_at_end": True}
    compare("epoch", ("on_prediction_step", 4), **by_epoch, snapshot_every=4)
    assert 4 in compare("late-best", None, **BEST | {"eval_strategy": "epoch"}, save_total_limit=2).steps()
    Job("lowered", True, max_steps=6, save_steps=1).train()
    assert len(Job("lowered", True, ("on_step_begin", 6), max_steps=9, save_total_limit=1).train().steps()) == 6
    check_the_best_outlives_a_slip_and_its_folder()
    check_going_back()
    check_a_return_to_a_step_that_has_made_way()
    check_a_second_try_with_a_smaller_batch()
else:
    for each in SEEDS.split(","):
        compare_by_seed(int(each))
dist.barrier()
dist.destroy_process_group()
