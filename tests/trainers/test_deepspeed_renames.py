"""A weight that a restore reads from another name brings its master, its moments and its group along."""

import os
import secrets

import pytest
import torch
import torch.distributed as dist
from harness import PATIENCE
from torch_ranks import on_ranks


def network(seed, names, dtype):
    torch.manual_seed(seed)
    model = torch.nn.ModuleDict({name: torch.nn.Linear(4, 4, bias=False) for name in names})
    model.register_buffer("shift", torch.rand(2))
    model.forward = lambda rows: sum(ord(name) * each(rows).float().square().sum() for name, each in model.items())
    return model.to(dtype)


def rename_and_step(store, run, stage, dtype):
    rank = str(dist.get_rank())
    os.environ.update(RANK=rank, LOCAL_RANK=rank, WORLD_SIZE="2")
    from trainers.deepspeed_on_cpu import deepspeed

    # isort: split
    from shardline.deepspeed import Checkpointer

    def engine_of(seed, names):
        model, zero = network(seed, names, dtype), {"stage": stage, "reduce_bucket_size": 1000}
        config = {"train_batch_size": 2, "zero_optimization": zero, "bf16": {"enabled": dtype == torch.bfloat16}}
        return deepspeed.initialize(model=model, optimizer=torch.optim.AdamW(model.parameters(), 0.0), config=config)[0]

    def step(engine):
        """The rate is 0, so it must leave the weights as they are."""
        engine.backward(engine(torch.ones(4, dtype=dtype)))
        engine.step()
        with deepspeed.zero.GatheredParameters(list(engine.module.parameters())):
            return {name: each.weight.tolist() for name, each in engine.module.items()}

    def moments(engine):
        get = deepspeed.utils.safe_get_full_optimizer_state
        return {name: get(each.weight, "exp_avg").tolist() for name, each in engine.module.items()}

    weights, ema = step(saved := engine_of(0, "ab")), network(1, "ab", dtype)
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, {"engine": saved, "ema": ema})
        ckpt.restore({"engine": (engine := engine_of(2, "ab"))}, rename={"ema": "engine.module"})
        assert (moments(engine), engine.module.shift.tolist()) == (moments(saved), ema.shift.tolist())
        assert step(engine) == {name: each.weight.tolist() for name, each in ema.items()}
        for moves in {"a": "b"}, {"a": "b", "b": "a"}, {"a": "c", "b": "d"}:
            rename = {f"engine.module.{old}": f"engine.module.{new}" for old, new in moves.items()}
            ckpt.restore({"engine": (engine := engine_of(2, moves.values()))}, rename=rename)
            assert moments(engine) == {new: moments(saved)[old] for old, new in moves.items()}
            assert step(engine) == {new: weights[old] for old, new in moves.items()}
        fresh = step(engine_of(2, "ab"))
        ckpt.restore({"engine": (engine := engine_of(2, "ab"))}, rename={"engine.module.b": "old"}, missing="skip")
        assert moments(engine) == moments(saved) | {"b": [[0] * 4] * 4}
        assert step(engine) == weights | {"b": fresh["b"]}


@pytest.mark.parametrize(("stage", "dtype"), [(2, torch.bfloat16), (1, torch.float32), (3, torch.bfloat16)])
def test_the_next_step_keeps_the_weights_that_a_rename_has_given(healthy, stage, dtype):
    on_ranks(healthy, 2, rename_and_step, secrets.token_hex(8), stage, dtype)


def begin_from_weights(store, run):
    os.environ.update(RANK="0", LOCAL_RANK="0", WORLD_SIZE="1")
    from trainers.deepspeed_on_cpu import deepspeed

    # isort: split
    from shardline.deepspeed import Checkpointer

    saved, model = (network(seed, "a", torch.bfloat16) for seed in range(2))
    zero = {"stage": 2, "reduce_bucket_size": 1000}
    config = {"train_batch_size": 1, "zero_optimization": zero, "bf16": {"enabled": True}}
    engine = deepspeed.initialize(model=model, optimizer=torch.optim.AdamW(model.parameters(), 0.0), config=config)[0]
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(0, {"engine": {"module": saved}})
        ckpt.restore({"engine": engine}, missing="skip")
    engine.backward(engine(torch.ones(4, dtype=torch.bfloat16)))
    engine.step()
    assert model.a.weight.equal(saved.a.weight)


def test_an_engine_may_skip_an_optimizer_that_was_not_saved(healthy):
    on_ranks(healthy, 1, begin_from_weights, secrets.token_hex(8))


def with_an_average(store, run, stage, width):
    rank = dist.get_rank()
    os.environ.update(RANK=str(rank), LOCAL_RANK=str(rank), WORLD_SIZE="2")
    from trainers.deepspeed_on_cpu import deepspeed

    # isort: split
    from shardline.deepspeed import Checkpointer

    def engine_of(seed):
        torch.manual_seed(seed)
        model = torch.nn.ModuleDict({name: torch.nn.Linear(4, width) for name in ("a", "ema")})
        model.ema.requires_grad_(False)
        model.forward = lambda rows: model.a(rows).float().square().sum()
        zero = {"stage": stage, "reduce_bucket_size": 1000}
        config = {"train_batch_size": 2, "zero_optimization": zero, "bf16": {"enabled": True}}
        optimizer = torch.optim.AdamW(model.bfloat16().a.parameters(), 0.0)
        return deepspeed.initialize(model=model, optimizer=optimizer, config=config)[0]

    def step(engine):
        engine.backward(engine(torch.ones(4, dtype=torch.bfloat16)))
        engine.step()
        with deepspeed.zero.GatheredParameters(list(engine.module.parameters())):
            return [(each.weight.tolist(), each.bias.tolist()) for each in engine.module.values()]

    def moment(engine):
        return deepspeed.utils.safe_get_full_optimizer_state(engine.module.a.weight, "exp_avg").tolist()

    weights = step(saved := engine_of(0))
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, {"engine": saved, "place": rank})
        ckpt.restore(state := {"engine": (engine := engine_of(1)), "place": None})
        assert (state["place"], step(engine)) == (rank, weights)
        if width > 1:  # Otherwise the ranks have other shares, and a part of one does not show whose it is.
            ckpt.restore(state := {"engine": {"module": engine.module}, "place": None})
            assert state["place"] == rank
        swap = {"engine.module.a": "engine.module.ema", "engine.module.ema": "engine.module.a"}
        ckpt.restore({"engine": (engine := engine_of(1))}, rename=swap)
        assert moment(engine) == moment(saved)
        assert step(engine) == weights[::-1]


@pytest.mark.parametrize(("stage", "width"), [(2, 1), (3, 1), (3, 2)])
def test_a_rank_without_a_part_keeps_its_place_and_a_frozen_average_takes_no_moments(healthy, stage, width):
    on_ranks(healthy, 2, with_an_average, secrets.token_hex(8), stage, width)
