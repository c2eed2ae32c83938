"""transformers_job.py STORE RUN: trains each case on 2 ranks and stops it midway. On 3 ranks it then resumes each.

The recipe for Accelerate runs here too, since starting the ranks takes most of the time.
"""

import contextlib
import json
import runpy
import sys
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
import transformers
from accelerate import DistributedType, FullyShardedDataParallelPlugin
from accelerate.state import AcceleratorState
from deepspeed_on_cpu import deepspeed
from torch.distributed.tensor import DTensor

from shardline import InvalidInputError, NotFoundError
from shardline.transformers import Trainer

STORE, RUN = sys.argv[1:]
RANK, RANKS = dist.get_rank(), dist.get_world_size()
BATCH, BATCHES, STOP, END = 6, 4, 5, 9
TOKENS = torch.randint(31, (BATCH * BATCHES, 6), generator=torch.Generator().manual_seed(0))
DATA = [{"input_ids": each, "labels": each} for each in TOKENS]
ZERO_3 = {
    "train_micro_batch_size_per_gpu": "auto",
    "zero_optimization": {"stage": 3, "reduce_bucket_size": 1000, "stage3_param_persistence_threshold": 0},
}
CASES = {
    "ddp": {"save_steps": 1, "save_total_limit": 2},
    "fsdp": {"is_sharded": True, "snapshot_every": 1, "save_strategy": "no"},
    "common-options": {
        "save_steps": STOP,
        "eval_strategy": "steps",
        "metric_for_best_model": "loss",
        "lr_scheduler_type": "reduce_lr_on_plateau",
        "optim": "adafactor",
        "include_num_input_tokens_seen": "all",
        "restore_callback_states_from_checkpoint": True,
    },
    "zero": {"deepspeed": ZERO_3, "save_steps": STOP},
}
ADAFACTOR = CASES["zero"] | {"optim": "adafactor"}
"""Under ZeRO its steps depend on the partitions, so no unbroken job is the measure."""
recipe = runpy.run_path(str(Path(__file__).parents[2] / "examples" / "train_accelerate.py"))["train"]


class Stop(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, **_):
        control.should_training_stop = state.global_step == STOP


class Crash(transformers.TrainerCallback):
    def on_step_begin(self, args, state, control, **_):
        if state.global_step == STOP:
            raise ChildProcessError


def build(run, seed, callbacks=(), dropout=0.0, is_sharded=False, snapshot_every=None, **more):
    AcceleratorState._reset_state(reset_partial_state=True)
    quiet = {"report_to": [], "disable_tqdm": True, "use_cpu": True, "logging_steps": 1}
    args = transformers.TrainingArguments(
        "out", per_device_train_batch_size=BATCH // RANKS, max_steps=END, learning_rate=0.02, **quiet, **more
    )
    torch.manual_seed(seed)
    sizes = {"hidden_size": 8, "intermediate_size": 10, "num_hidden_layers": 1, "num_attention_heads": 2}
    config = transformers.LlamaConfig(vocab_size=31, attention_dropout=dropout, tie_word_embeddings=True, **sizes)
    usual = {"model": transformers.LlamaForCausalLM(config), "args": args, "callbacks": list(callbacks)}
    if args.restore_callback_states_from_checkpoint:
        usual["callbacks"].append(transformers.EarlyStoppingCallback(END))
    usual |= {"train_dataset": DATA, "eval_dataset": DATA[:BATCH]}
    own = {"store": STORE, "run": f"{RUN}-{run}", "snapshot_every": snapshot_every, "resume_from_held": run == "held"}
    trainer = Trainer(**usual, **own) if run else transformers.Trainer(**usual)
    if is_sharded:  # On the CPU, Accelerate would silently train without FSDP.
        state, trainer.is_fsdp_enabled = trainer.accelerator.state, True
        state.distributed_type, state.fsdp_plugin = DistributedType.FSDP, FullyShardedDataParallelPlugin(fsdp_version=2)
    return trainer


def losses(trainer, source=True):
    """Those from before a restart are in the log that was restored."""
    trainer.train(resume_from_checkpoint=source)
    return [each["loss"] for each in trainer.state.log_history if "loss" in each]


def begin():
    torch.manual_seed(0)
    expected = {"recipe": [loss for _, loss in recipe(STORE, f"{RUN}-unbroken", END)]}
    torch.manual_seed(0)
    assert len(list(recipe(STORE, f"{RUN}-recipe", STOP))) == STOP

    # The first step is the best one here. Dropout shows whether each rank gets its generators back.
    best = {"eval_strategy": "steps", "save_steps": 1, "save_total_limit": 2, "load_best_model_at_end": True}
    best |= {"metric_for_best_model": "loss", "greater_is_better": True, "dropout": 0.5}
    whole = losses(stock := build(None, 0, **best), None)
    assert losses(build("files", 1, **best), f"out/checkpoint-{stock.state.best_global_step}") == whole
    losses(build("best", 0, [Stop], **best))
    resumed = build("best", 1, **best)
    assert losses(resumed, STOP - 1) == whole
    assert stock.state.best_global_step < STOP - 1 and torch.equal(
        resumed.model.lm_head.weight, stock.model.lm_head.weight
    )
    with pytest.raises(NotFoundError):
        resumed.train(resume_from_checkpoint=77)

    for run, case in CASES.items():
        expected[run] = losses(build(None, 0, **case | {"save_strategy": "no"}), None)
        assert losses(build(run, 0, [Stop], **case)) == expected[run][:STOP]
    expected["adafactor"] = losses(build("adafactor", 0, [Stop], **ADAFACTOR))
    Path(f"expected-{RANK}.json").write_text(json.dumps(expected))

    # While the first launch is open, nothing commits its snapshot. It ends as a crashed job does.
    with pytest.raises(InterruptedError), (first := build("held", 0, [Crash], snapshot_every=STOP))._open() as ckpt:
        first._open = lambda: contextlib.nullcontext(ckpt)
        with pytest.raises(ChildProcessError):
            first.train()
        assert ckpt.wait().status == "held" and not ckpt.steps()
        losses(build("committed", 0, [Stop], save_steps=STOP))
        assert losses(build("held", 1)) == losses(build("committed", 1)) == pytest.approx(expected["ddp"], rel=1e-5)
        raise InterruptedError


def resume():
    expected = json.loads(Path("expected-0.json").read_text())
    rest = [loss for _, loss in recipe(STORE, f"{RUN}-recipe", END)]
    assert rest == pytest.approx(expected["recipe"][STOP:], rel=1e-5)
    for run, case in CASES.items():
        assert losses(trainer := build(run, 1, **case)) == pytest.approx(expected[run], rel=1e-5), run
        assert isinstance(trainer.model.lm_head.weight, DTensor) == (run == "fsdp")
        assert isinstance(trainer.model_wrapped, deepspeed.DeepSpeedEngine) == (run == "zero")
    resumed = losses(build("adafactor", 1, **ADAFACTOR))
    assert resumed[:STOP] == expected["adafactor"] and len(resumed) == END
    with pytest.raises(InvalidInputError, match="overwrite"):  # A job that forgets to resume replaces nothing.
        build("best", 1).train()


begin() if RANKS == 2 else resume()
dist.barrier()
dist.destroy_process_group()
