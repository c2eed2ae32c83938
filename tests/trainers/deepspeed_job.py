"""deepspeed_job.py STORE RUN: trains each case on 2 ranks and saves it midway. On 3 ranks it then resumes each."""

import contextlib
import json
import sys
from pathlib import Path
from unittest import mock

import pytest
import torch
import torch.distributed as dist
from deepspeed_on_cpu import deepspeed

import shardline.torch
from shardline import InvalidInputError
from shardline.deepspeed import Checkpointer

STORE, RUN = sys.argv[1:]
RANK, RANKS = dist.get_rank(), dist.get_world_size()
BATCH, STOP, END = 12, 3, 6
BF16 = {"bf16": {"enabled": True}}
KNOWN = deepspeed.runtime.zero.config.DeepSpeedZeroConfig.model_fields
REORDERED = {option: True for option in ("round_robin_gradients", "parameter_alignment") if option in KNOWN}
CASES = {  # ZeRO's options before and after the restart, and the other options
    "1": ({"stage": 1}, {"stage": 1}, {}),
    "2": ({"stage": 2} | REORDERED, {"stage": 2, "offload_optimizer": {"device": "cpu"}}, {}),
    "3": ({"stage": 3}, {"stage": 3, "sub_group_size": 10, "stage3_param_persistence_threshold": 0}, {}),
    "2-to-3": ({"stage": 2}, {"stage": 3}, {}),
    "3-to-1": ({"stage": 3, "sub_group_size": 10, "offload_optimizer": {"device": "cpu"}}, {"stage": 1}, {}),
    "bf16": ({"stage": 1}, {"stage": 3}, BF16 | {"data_types": {"grad_accum_dtype": "fp32"}}),
    "fp16": ({"stage": 3}, {"stage": 2}, {"fp16": {"enabled": True, "initial_scale_power": 4, "loss_scale_window": 2}}),
}


class Model(torch.nn.Module):
    """It has tied, frozen and scalar parameters, a buffer, and sizes that no world size divides."""

    def __init__(self):
        super().__init__()
        self.embed, self.frozen, self.head = torch.nn.Embedding(31, 7), torch.nn.Linear(7, 7), torch.nn.Linear(7, 31)
        self.head.weight, self.scale = self.embed.weight, torch.nn.Parameter(torch.rand(()))
        self.norm = torch.nn.LayerNorm(7)
        self.frozen.requires_grad_(False)
        self.register_buffer("shift", torch.randn(7))

    def forward(self, tokens):
        logits = self.head(self.frozen(self.norm(self.embed(tokens))) + self.shift.to(self.scale.dtype)) * self.scale
        return torch.nn.functional.cross_entropy(logits.float(), tokens // 2)


def build(seed, zero, more, is_swapped=False, is_thawed=False):
    torch.manual_seed(seed)
    model = Model()
    others = [model.scale, model.head.bias, *model.norm.parameters()]
    if is_thawed:
        others += model.frozen.requires_grad_().parameters()
    groups = [{"params": [model.embed.weight]}, {"params": others, "weight_decay": 0}]
    config = {
        "train_batch_size": BATCH,
        "gradient_accumulation_steps": 2,
        "zero_optimization": {"reduce_bucket_size": 1000, "allgather_bucket_size": 1000} | zero,
        "zero_force_ds_cpu_optimizer": False,
        "scheduler": {"type": "WarmupLR", "params": {"warmup_max_lr": 0.1, "warmup_num_steps": END}},
    }
    optimizer = torch.optim.AdamW(groups[::-1] if is_swapped else groups)
    return deepspeed.initialize(model=model, optimizer=optimizer, config=config | more)[0]


def micro_step(engine, tokens):
    engine.backward(loss := engine(tokens))
    engine.step()
    return loss.detach()


def train(engine, end):
    losses = []
    while engine.global_steps < end:
        samples = engine.global_samples + torch.arange(RANK, BATCH, RANKS)
        dist.all_reduce(loss := sum(micro_step(engine, each * 5 % 31) for each in samples.chunk(2)))
        losses.append(loss.item() / RANKS)
    if hasattr(
        zero := engine.optimizer, "_hp_optimizer_states_linked"
    ):  # It has linked only its first group's moments.
        zero._hp_optimizer_states_linked = False
        zero._lazy_init_hp_params_optimizer_state()
    return losses


def whole(engine):
    """The optimizer's state, as DeepSpeed's own calls gather it."""
    found = {"scale": getattr(engine.optimizer, "loss_scale", 1), "rates": engine.get_lr()}
    for name, each in engine.module.named_parameters():
        if each.requires_grad:
            moments = [deepspeed.utils.safe_get_full_optimizer_state(each, key) for key in ("exp_avg", "exp_avg_sq")]
            found[name] = [
                part.flatten().tolist() for part in (deepspeed.utils.safe_get_full_fp32_param(each), *moments)
            ]
    return found


@contextlib.contextmanager
def no_collectives():
    with torch.profiler.profile(activities=[torch.profiler.ProfilerActivity.CPU]) as profile:
        yield
    assert not [each.name for each in profile.events() if each.name.startswith(("c10d", "gloo"))]


def begin():
    engines = {case: build(0, zero, more) for case, (zero, _, more) in CASES.items()}
    expected = {}
    with Checkpointer(STORE, RUN) as ckpt:
        assert ckpt.restore(engines) is None
        for case, engine in engines.items():
            ckpt.wait_before_step(engine)
            train(engine, STOP)
            expected[case] = {"whole": whole(engine)}
        with no_collectives():
            ckpt.snapshot(STOP, engines | {"epoch": 7}, overlap=True)
        for case, engine in engines.items():
            expected[case] |= {"losses": train(engine, END), "end": whole(engine)}
    Path(f"expected-{RANK}.json").write_text(json.dumps(expected))

    with Checkpointer(STORE, RUN) as ckpt:
        for state in (engines, {case: build(1, zero, more) for case, (zero, _, more) in CASES.items()}):
            assert ckpt.restore(state) == STOP
            for case, engine in state.items():
                assert (train(engine, END), whole(engine)) == (expected[case]["losses"], expected[case]["end"]), case
        check_thawing(ckpt)
        check_refusals(ckpt, engines)


def check_thawing(ckpt):
    """A layer that was frozen has no master weights in the checkpoint, and a step must not undo its restore."""
    torch.manual_seed(0)
    saved = Model().frozen.bfloat16().float()
    # With small subgroups, the thawed weights have partitions to themselves.
    for stage in ({"stage": 1}, {"stage": 2}, {"stage": 3}, {"stage": 3, "sub_group_size": 1}):
        engine = build(1, stage, CASES["bf16"][2], is_thawed=True)
        ckpt.restore({"bf16": engine}, missing="skip")
        for own, each in zip(engine.module.frozen.parameters(), saved.parameters(), strict=True):
            assert torch.equal(deepspeed.utils.safe_get_full_fp32_param(own), each), stage
        train(engine, STOP + 1)


def check_refusals(ckpt, engines):
    with pytest.raises(InvalidInputError, match="must have the groups that were saved"):
        ckpt.restore({"1": build(1, {"stage": 1}, {}, is_swapped=True)})
    with pytest.raises(InvalidInputError, match=r"shardline\.deepspeed\.Checkpointer"):
        ckpt.prepare({"model": build(0, CASES["3"][1], {}).module})
    with pytest.raises(InvalidInputError, match="top level"):
        ckpt.prepare({"all": [engines["1"]]})
    with pytest.raises(InvalidInputError, match="must be a dict"):
        ckpt.prepare(engines["1"])
    with pytest.raises(InvalidInputError, match="to 1, 2 or 3"):
        ckpt.prepare({"engine": build(0, {"stage": 0}, {})})
    with mock.patch.object(engines["1"], "has_moe_layers", True), pytest.raises(InvalidInputError, match="experts"):
        ckpt.prepare({"engine": engines["1"]})
    micro_step(engines["1"], torch.arange(3))
    with pytest.raises(InvalidInputError, match="is accumulating gradients"):
        ckpt.prepare({"engine": engines["1"]})


def resume():
    expected = json.loads(Path("expected-0.json").read_text())
    engines = {case: build(1, zero, more) for case, (_, zero, more) in CASES.items()}
    with Checkpointer(STORE, RUN) as ckpt:
        assert ckpt.restore(state := engines | {"epoch": 0}, broadcast=True) == STOP
    assert state == engines | {"epoch": 7}
    for case, engine in engines.items():
        # Without the alignment, DeepSpeed's own calls gather the wrong items of reordered weights.
        if case != "2" or "parameter_alignment" in KNOWN:
            assert whole(engine) == expected[case]["whole"], case
        losses = train(engine, END)
        assert losses == pytest.approx(expected[case]["losses"], rel=1e-2 if CASES[case][2] else 1e-5), case
    with shardline.torch.Checkpointer(STORE, RUN, read_only=True) as ckpt:  # An evaluator needs no DeepSpeed.
        ckpt.restore({"3": {"module": (model := Model())}})
    assert model.head.weight.flatten().tolist() == expected["3"]["whole"]["embed.weight"][0]


begin() if RANKS == 2 else resume()
dist.barrier()
dist.destroy_process_group()
