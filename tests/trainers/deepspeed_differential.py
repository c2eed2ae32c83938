"""deepspeed_differential.py STORE SEEDS: compares our checkpoints with DeepSpeed's own. SEEDS may be "scripted".

A job dies by an exception, after which Shardline waits for nothing, as after a crash.
"""

import contextlib
import gc
import random
import sys
from pathlib import Path
from unittest import mock

import pytest
import torch
import torch.distributed as dist
from deepspeed_on_cpu import deepspeed
from own_states import LAYERS, OPTIMIZERS

import shardline.torch
from shardline import InvalidInputError
from shardline.deepspeed import Checkpointer
from shardline.deepspeed.engine import EngineState

STORE, SEEDS = sys.argv[1:]
END = 8
PRECISIONS = {
    "fp32": {},
    "bf16": {"bf16": {"enabled": True}},
    "bf16 with fp32 gradients": {"bf16": {"enabled": True}, "data_types": {"grad_accum_dtype": "fp32"}},
    "fp16": {"fp16": {"enabled": True, "initial_scale_power": 17, "loss_scale_window": 2, "hysteresis": 1}},
}


class DeathError(Exception):
    pass


class Model(torch.nn.Module):
    def __init__(self, norm, width):
        super().__init__()
        self.embed, self.norm = torch.nn.Embedding(31, width), (LAYERS.get(norm) or getattr(torch.nn, norm))(width)
        self.head = torch.nn.Linear(width, 24 + width)  # With a width of 8, DeepSpeed pads no weight.

    def forward(self, tokens):
        return torch.nn.functional.cross_entropy(self.head(self.norm(self.embed(tokens))).float(), tokens // 2)


def build(seed, zero, precision="fp32", norm="LayerNorm", optimizer="AdamW", is_tied=False, is_frozen=False, **more):
    torch.manual_seed(seed)
    model = Model(norm, more.pop("width", 7)).to(
        {"fp32": torch.float32, "fp16": torch.float16}.get(precision, torch.bfloat16)
    )
    if is_tied:
        model.head.weight = model.embed.weight
    model.norm.requires_grad_(not is_frozen)
    config = {
        "train_micro_batch_size_per_gpu": 4,
        "zero_optimization": {"reduce_bucket_size": 1000, "allgather_bucket_size": 1000} | zero,
        "zero_force_ds_cpu_optimizer": False,
        "zero_allow_untested_optimizer": True,
    }
    kind = OPTIMIZERS.get(optimizer) or getattr(torch.optim, optimizer)
    inner = kind([each for each in model.parameters() if each.requires_grad], lr=0.05)
    return deepspeed.initialize(model=model, optimizer=inner, config=config | PRECISIONS[precision] | more)[0]


def step(engine):
    """Return the batches and their losses. The engine's own count of samples is its place in the data."""
    generator, seen = torch.Generator().manual_seed(engine.global_samples + dist.get_rank()), []
    for tokens in torch.randint(31, (engine.gradient_accumulation_steps(), 4), generator=generator):
        engine.backward(loss := engine(tokens))
        engine.step()
        seen.append((tokens.tolist(), loss.item()))
    return seen


def masters(module):
    trained = {name: each for name, each in module.named_parameters() if each.requires_grad}
    return {name: deepspeed.utils.safe_get_full_fp32_param(each).tolist() for name, each in trained.items()}


def result(engine):
    counts = engine.global_steps, engine.global_samples, engine.skipped_steps
    return {
        "counts": (*counts, engine.get_lr(), getattr(engine.optimizer, "loss_scale", 1)),
        "buffers": [each.tolist() for each in engine.module.buffers()],
        "masters": masters(engine.module),
    }


def train(run, way, every, deaths, options):
    """`way` is "files", or the method of ours that saves."""
    seen = []
    for start, death in enumerate([*deaths, None]):
        engine = build(start, **options)
        opened = contextlib.nullcontext() if way == "files" else Checkpointer(STORE, run, keep_last=END)
        with contextlib.suppress(DeathError), opened as ckpt:
            ckpt.restore({"engine": engine}) if ckpt else engine.load_checkpoint(run)
            if ckpt:
                ckpt.wait_before_step(engine)
            while engine.global_steps < END:
                seen.append(step(engine))
                if engine.global_steps == death:
                    raise DeathError
                if engine.global_steps % every == 0 and ckpt:
                    ckpt.wait()
                    getattr(ckpt, way)(engine.global_steps, {"engine": engine}, overlap=bool(start % 2))
                elif engine.global_steps % every == 0:
                    engine.save_checkpoint(run)
    return {"seen": seen} | result(engine)


def compare(name, way, every, deaths, **options):
    print(name, way, every, deaths, options, file=sys.stderr)
    run = f"deepspeed-{name}"
    ours, theirs = (train(run, each, every, deaths, options) for each in (way, "files"))
    for key, expected in theirs.items():
        assert ours[key] == expected, (key, ours[key], expected)
    with Checkpointer(STORE, run, read_only=True) as ckpt:
        saved = list(range(every, END + 1, every))
        assert ckpt.steps() == saved if way == "save" else ckpt.steps()[-1] == saved[-1]


def compare_by_seed(seed):
    draw = random.Random(seed)
    zero = {"stage": draw.choice([1, 2, 3])} | draw.choice([{}, {}, {"offload_optimizer": {"device": "cpu"}}])
    zero |= draw.choice([{}, {"sub_group_size": 10, "stage3_param_persistence_threshold": 0}])
    options = {
        "precision": draw.choice(list(PRECISIONS)),
        "norm": draw.choice(["LayerNorm", "BatchNorm1d"]),
        "optimizer": draw.choice(["AdamW", "Adam", "RMSprop", "SGD"]),
        "is_tied": draw.random() < 0.5,
        "is_frozen": draw.random() < 0.3,
        "gradient_accumulation_steps": draw.choice([1, 2, 3]),
        "gradient_clipping": draw.choice([0.0, 0.5]),
    }
    if draw.random() < 0.5:
        options["scheduler"] = {"type": "WarmupLR", "params": {"warmup_max_lr": 0.1, "warmup_num_steps": END}}
    deaths = sorted(draw.sample(range(1, END + 1), draw.choice([1, 2])))
    compare(seed, draw.choice(["save", "snapshot"]), draw.choice([1, 2, 3]), deaths, zero=zero, **options)


def check_a_restore_of_only_the_weights():
    step(first := build(0, {"stage": 2}, "bf16"))
    with Checkpointer(STORE, "deepspeed-weights") as ckpt:
        ckpt.commit(1, {"engine": first})
    saved = {name: each.tolist() for name, each in first.module.named_parameters()}
    for kind, stage, precision in (
        (Checkpointer, 2, "fp32"),
        (Checkpointer, 3, "bf16"),  # It keeps weights as small as these gathered.
        (Checkpointer, 1, "bf16 with fp32 gradients"),
        (shardline.torch.Checkpointer, 2, "bf16"),
    ):
        step(engine := build(1, {"stage": stage}, precision))
        before = masters(engine.module)
        with kind(STORE, "deepspeed-weights", read_only=True) as ckpt:
            ckpt.restore({"engine": {"module": {"embed": engine.module.embed.state_dict()}}}, cast=True)
            assert masters(engine.module) == before | {"embed.weight": saved["embed.weight"]}
            ckpt.restore({"engine": {"module": engine.module}}, cast=True)
            assert masters(engine.module) == saved


def check_that_a_step_keeps_restored_weights():
    with Checkpointer(STORE, "deepspeed-kept") as ckpt:
        ckpt.commit(1, {"engine": (first := build(0, {"stage": 2}, "bf16", width=8))})
        for zero in {"stage": 2, "round_robin_gradients": True}, {"stage": 3, "stage3_param_persistence_threshold": 0}:
            engine = build(1, zero, "bf16", width=8)
            ckpt.restore({"engine": {"module": engine.module}})
            engine.optimizer.param_groups[0]["lr"] = 0.0
            step(engine)
            assert engine(torch.arange(4)).item() == first(torch.arange(4)).item(), zero


def check_split_weights_that_have_no_optimizer():
    zero = {"stage": 3, "stage3_param_persistence_threshold": 40}
    config = {"train_micro_batch_size_per_gpu": 4, "zero_optimization": zero} | PRECISIONS["bf16"]
    with Checkpointer(STORE, "deepspeed-no-optimizer") as ckpt:
        ckpt.commit(1, {"engine": (first := build(0, {"stage": 2}, "bf16"))})
        for has_engine in True, False:
            with deepspeed.zero.Init(config_dict_or_path=config):
                model = Model("LayerNorm", 7)
            if not has_engine:
                ckpt.restore({"engine": {"module": model}})
            engine = deepspeed.initialize(model=model, config=config)[0]
            engine.eval()
            with torch.no_grad():
                if has_engine:
                    engine(torch.arange(4))  # The small weights stay gathered after this.
                    ckpt.restore({"engine": {"module": model}})
                assert engine(torch.arange(4)).item() == first(torch.arange(4)).item(), has_engine


def check_that_restored_masters_stay():
    first, second = (build(seed, {"stage": 0}, "bf16") for seed in (0, 1))
    step(first)
    with shardline.torch.Checkpointer(STORE, "deepspeed-stage-0") as ckpt:
        ckpt.commit(1, {"model": first.module, "optimizer": first.optimizer})
        ckpt.restore({"model": second.module, "optimizer": second.optimizer})
    saved, restored = (each.optimizer.param_groups[0]["params"] for each in (first, second))
    assert all(map(torch.equal, saved, restored))


def check_that_other_masters_stay_without_zero():
    def flat_masters(engine):
        return torch.cat([each.detach().flatten() for each in engine.optimizer.param_groups[0]["params"]])

    fused = mock.patch.object(deepspeed.runtime.engine, "FusedAdam", torch.optim.AdamW)  # The real one is compiled.
    of_pipelines = mock.patch.object(deepspeed.DeepSpeedEngine, "_do_optimizer_sanity_check", return_value="bf16")
    ways = {"FP16_UnfusedOptimizer": contextlib.nullcontext(), "FP16_Optimizer": fused, "BF16_Optimizer": of_pipelines}
    with shardline.torch.Checkpointer(STORE, "deepspeed-some-weights") as ckpt:
        ckpt.commit(1, {"weight": torch.full((32, 8), 9.0, dtype=torch.bfloat16)})
        for name, way in ways.items():
            with way:
                step(engine := build(1, {"stage": 0}, "bf16", width=8))
            assert type(engine.optimizer).__name__ == name
            before, weight = flat_masters(engine), engine.module.head.weight
            is_restored = torch.cat([torch.full([each.numel()], each is weight) for each in engine.module.parameters()])
            if name == "BF16_Optimizer":
                is_restored = is_restored.chunk(dist.get_world_size())[dist.get_rank()]
            ckpt.restore({"weight": weight.detach()})
            assert torch.equal(flat_masters(engine), before.masked_fill(is_restored, 9.0)), name


def check_a_restore_after_a_forward_pass():
    zero = {"stage": 3, "zero_hpz_partition_size": 2, "stage3_param_persistence_threshold": 0}
    first, second = (build(seed, zero, is_frozen=True) for seed in (0, 1))
    with deepspeed.zero.GatheredParameters(first.module.norm.weight, modifier_rank=0):
        first.module.norm.weight.mul_(2)
    step(first)
    second(torch.arange(4))
    with Checkpointer(STORE, "deepspeed-secondary") as ckpt:
        ckpt.commit(1, {"engine": first})
        ckpt.restore({"engine": second})
    assert step(second) == step(first)


def check_a_second_name_for_the_module():
    step(first := build(0, {"stage": 2}, "bf16"))
    with Checkpointer(STORE, "deepspeed-twice") as ckpt:
        ckpt.commit(1, {"engine": first, "model": first.module})
        ckpt.restore({"engine": (second := build(1, {"stage": 2}, "bf16")), "model": second.module})
    assert masters(second.module) == masters(first.module)


def check_own_code_on_another_stage():
    """What all partitions had alike goes to any. The rest is refused, unless the program says that any will do."""
    options = {"norm": "Annealed", "optimizer": "Decaying"}
    with Checkpointer(STORE, "deepspeed-own-code") as ckpt:
        step(first := build(0, {"stage": 2}, **options))
        step(normalized := build(0, {"stage": 2}, optimizer="Normalized"))
        ckpt.commit(1, {"engine": first, "normalized": normalized})
        ckpt.restore({"engine": (second := build(1, {"stage": 3}, **options))})
        assert [step(second), step(second)] == [step(first), step(first)]
        with pytest.raises(InvalidInputError, match=r"may_differ=\['normalized.optimizer'\]"):
            ckpt.restore(state := {"normalized": build(1, {"stage": 3}, optimizer="Normalized")})
    with Checkpointer(STORE, "deepspeed-own-code", may_differ=["normalized.optimizer"]) as ckpt:
        ckpt.restore(state)
    assert masters(state["normalized"].module) == masters(normalized.module)


def check_a_step_of_an_earlier_release():
    """It has the module as a dict, and the optimizer's options and counts among its groups."""
    step(first := build(0, {"stage": 2}, norm="BatchNorm1d"))
    entries = EngineState("engine", first).to_save(False)
    pairs = zip(entries["groups"], entries.pop("optimizer").value["groups"], strict=True)
    entries["groups"] = tuple(each | {"options": own["options"], "state": own["states"][0]} for each, own in pairs)
    entries["module"] = dict(entries["module"].state_dict())
    with shardline.torch.Checkpointer(STORE, "deepspeed-earlier", may_differ=["engine.module.norm.*"]) as ckpt:
        ckpt.commit(1, {"engine": entries})
    with Checkpointer(STORE, "deepspeed-earlier") as ckpt:
        ckpt.restore({"engine": (second := build(1, {"stage": 2}, norm="BatchNorm1d"))})
    assert [step(second), step(second)] == [step(first), step(first)]


def note_masters_behind_a_freeze():
    first, second = (build(seed, {"stage": 2}, "bf16") for seed in (0, 1))
    gc.freeze()
    with Checkpointer(STORE, "deepspeed-frozen") as ckpt:
        ckpt.commit(1, {"model": first.module})
        ckpt.restore({"model": second.module})
    Path(f"follow-{dist.get_rank()}").write_text(str(masters(second.module) == masters(first.module)))


if SEEDS == "frozen":
    note_masters_behind_a_freeze()
elif SEEDS == "own code":
    for stage in (2, 3):
        zero = {"stage": stage, "sub_group_size": 100}
        for each in LAYERS:
            compare(f"{each}-{stage}", "save", 2, [3, 5], zero=zero, norm=each)
        for each in OPTIMIZERS:
            compare(f"{each}-{stage}", "save", 2, [3, 5], zero=zero, optimizer=each)
    check_own_code_on_another_stage()
    check_a_step_of_an_earlier_release()
elif SEEDS == "scripted":
    check_a_second_name_for_the_module()
    check_that_a_step_keeps_restored_weights()
    check_split_weights_that_have_no_optimizer()
    check_that_restored_masters_stay()
    check_that_other_masters_stay_without_zero()
    check_a_restore_after_a_forward_pass()
    check_a_restore_of_only_the_weights()
    for each in (2, 3):
        compare(f"batch-norm-{each}", "save", 2, [3, 5], zero={"stage": each}, norm="BatchNorm1d")
else:
    for each in SEEDS.split(","):
        compare_by_seed(int(each))
dist.barrier()
dist.destroy_process_group()
