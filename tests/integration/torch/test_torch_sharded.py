"""Sharded tensors on real process groups, through our Checkpointer and through DCP."""

import secrets
from collections.abc import Callable
from typing import Any

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from harness import PATIENCE, Cluster
from torch import nn
from torch.distributed._shard import sharded_tensor
from torch.distributed._shard.metadata import ShardMetadata
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.device_mesh import DeviceMesh, init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor, Partial, Replicate, Shard
from torch.distributed.tensor.debug import CommDebugMode
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.distributed.tensor.placement_types import _StridedShard
from torch_ranks import has_torch, is_identical, mesh_of, on_ranks, random_tensor, spread

from shardline import InvalidInputError, Outcome
from shardline.torch import Checkpointer, PerRank, StorageReader, StorageWriter

# Before 2.10, torch refuses strided shards of unequal sizes, or disagrees with itself about them.
WHOLES = {
    "even": random_tensor(1, (24 if has_torch(2, 10) else 36, 12)),
    "uneven": random_tensor(2, (13, 7), torch.bfloat16),
    "with empty shards": random_tensor(3, (1, 2), torch.float8_e4m3fn),
    "cut among replicas": random_tensor(4, (2048, 1030)),
}


def old_style(whole: torch.Tensor, axis: int) -> Any:
    """A ShardedTensor with two uneven shards on each rank."""
    rank, count, shards = dist.get_rank(), 2 * dist.get_world_size(), []
    for part in (rank, count - 1 - rank):
        start, stop = (whole.shape[axis] * edge**2 // count**2 for edge in (part, part + 1))
        local, offset = whole.narrow(axis, start, stop - start).clone(), [start * (axis == each) for each in (0, 1)]
        if stop > start:
            shards.append(sharded_tensor.Shard(local, ShardMetadata(offset, list(local.shape), f"rank:{rank}/cpu")))
    return sharded_tensor.init_from_local_shards(shards, *whole.shape)


def layouts() -> dict[str, Callable[[torch.Tensor], Any]]:
    line, grid, last_two = mesh_of(-1), mesh_of(2, -1), DeviceMesh("cpu", list(range(dist.get_world_size()))[-2:])
    over_tp = _StridedShard(0, split_factor=grid.size(1))
    return {
        "plain": torch.clone,
        "replicated": lambda whole: spread(whole, line, [Replicate()]),
        "rows": lambda whole: spread(whole, line, [Shard(0)]),
        "columns": lambda whole: spread(whole, line, [Shard(1)]),
        "hybrid": lambda whole: spread(whole, grid, [Replicate(), Shard(0)]),
        "twice replicated": lambda whole: spread(whole, grid, [Replicate(), Replicate()]),
        "blocks": lambda whole: spread(whole, grid, [Shard(1), Shard(0)]),
        "rows of rows": lambda whole: spread(whole, grid, [Shard(0), Shard(0)]),
        "over tensor parallel": lambda whole: spread(whole, grid, [over_tp, Shard(0)]),
        "sub-mesh": lambda whole: spread(whole, last_two, [Shard(0)]),
        "old rows": lambda whole: old_style(whole, 0),
        "old columns": lambda whole: old_style(whole, 1),
        "strided": lambda whole: spread(whole, line, [_StridedShard(0, split_factor=3)]),
    }


def every_pair(way: str, is_saving: bool, change: Callable[[torch.Tensor], torch.Tensor] = torch.clone) -> Any:
    """A tensor for each layout to save from and each to restore onto."""
    chosen = {name: lay_out for name, lay_out in layouts().items() if (way, name) != ("dcp", "strided")}
    return {
        f"{name}, {old} to {new}": chosen[old if is_saving else new](change(whole))
        for name, whole in WHOLES.items()
        for old in chosen
        for new in chosen
        if whole.numel() < 1000 or (old, new) in [("hybrid", "replicated"), ("replicated", "hybrid")]
        if has_torch(2, 10) or name == "even" or not {old, new} & {"strided", "over tensor parallel"}
    }


def local_parts(tensor: Any) -> list[torch.Tensor]:
    if isinstance(tensor, sharded_tensor.ShardedTensor):
        return [shard.tensor for shard in tensor.local_shards()]
    return [tensor.to_local() if isinstance(tensor, DTensor) else tensor]


def save_every_pair(store: str, run: str, way: str) -> None:
    state = every_pair(way, is_saving=True)
    if way == "dcp":
        dcp.save(state, storage_writer=StorageWriter(store, run, 5))
        return
    with Checkpointer(store, run) as ckpt:
        with CommDebugMode() as traffic:
            save = ckpt.save(5, state)
        assert save.wait(PATIENCE) == Outcome("committed")
        assert traffic.get_total_counts() == 0


def wrongly_restored(store: str, run: str, way: str) -> list[str]:
    expected, state = every_pair(way, is_saving=False), every_pair(way, False, torch.zeros_like)
    if way == "dcp":
        dcp.load(state, storage_reader=StorageReader(store, run))
    else:
        with Checkpointer(store, run) as ckpt:
            assert ckpt.restore(state) == 5
    return [name for name in state if not all(map(is_identical, local_parts(state[name]), local_parts(expected[name])))]


@pytest.mark.parametrize(("saving", "restoring"), [("ours", "ours"), ("dcp", "dcp"), ("ours", "dcp")])
def test_every_layout_restores_every_other(healthy: Cluster, saving: str, restoring: str) -> None:
    run = secrets.token_hex(8)
    on_ranks(healthy, 4, save_every_pair, run, saving)
    assert on_ranks(healthy, 6, wrongly_restored, run, restoring) == [[]] * 6


def parallel_trainer(shape: tuple[int, ...], names: tuple[str, ...], steps: int) -> Any:
    torch.manual_seed(steps)
    mesh = init_device_mesh("cpu", shape, mesh_dim_names=names)
    inner, outer = (18, 7) if has_torch(2, 10) else (20, 8)
    model = nn.Sequential(nn.Linear(7, inner), nn.ReLU(), nn.Linear(inner, outer))
    if "tp" in names:
        parallelize_module(model, mesh["tp"], {"0": ColwiseParallel(), "2": RowwiseParallel()})
    fully_shard(model, mesh=mesh[tuple(name for name in names if name != "tp")])
    optimizer = torch.optim.AdamW(model.parameters())
    for _ in range(steps):
        model(random_tensor(0, (3, 7))).sum().backward()
        optimizer.step()
        optimizer.zero_grad()
    return {"model": model, "optimizer": optimizer}


class App:
    """The wrapper that PyTorch's tutorial has."""

    def __init__(self, model: nn.Module, optimizer: torch.optim.Optimizer) -> None:
        self._parts = model, optimizer

    def state_dict(self) -> dict[str, Any]:
        return dict(zip(("model", "optimizer"), get_state_dict(*self._parts), strict=True))

    def load_state_dict(self, state: dict[str, Any]) -> None:
        set_state_dict(*self._parts, model_state_dict=state["model"], optim_state_dict=state["optimizer"])


def train_or_resume(store: str, run: str, mesh: Any, steps: int, is_wrapped: bool) -> list[Any]:
    trainer = parallel_trainer(mesh[0], mesh[1], steps)
    state = {"app": App(**trainer)} if is_wrapped else trainer
    with Checkpointer(store, run) as ckpt:
        assert ckpt.save(1, state).wait(PATIENCE) == Outcome("committed") if steps else ckpt.restore(state) == 1
    moments, parameters = trainer["optimizer"].state, list(trainer["model"].parameters())
    tensors = [
        tensor for each in parameters for tensor in (each, moments[each]["exp_avg"], moments[each]["exp_avg_sq"])
    ]
    return [float(moments[parameters[0]]["step"]), *(tensor.full_tensor().tolist() for tensor in tensors)]


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_fsdp_over_tensor_parallel_resumes_as_hsdp_and_the_other_way(healthy: Cluster, is_wrapped: bool) -> None:
    over_tp, hybrid = (4, ((2, 2), ("dp", "tp"))), (6, ((2, 3), ("replicate", "dp")))
    for (writers, old), (readers, new) in [(over_tp, hybrid), (hybrid, over_tp)]:
        run = secrets.token_hex(8)
        saved = on_ranks(healthy, writers, train_or_resume, run, old, 2, is_wrapped)[0]
        assert on_ranks(healthy, readers, train_or_resume, run, new, 0, is_wrapped) == [saved] * readers


def run_stages(store: str, run: str) -> None:
    rank, mesh = dist.get_rank(), init_device_mesh("cpu", (2, 2), mesh_dim_names=("stage", "dp"))["dp"]

    def stage(number: int, change: Any) -> Any:
        own, tied = (spread(change(random_tensor(seed, (9, 4))), mesh, [Shard(0)]) for seed in (number, 7))
        return {"model": {f"layer-{number}": own, "tied": tied}}

    with Checkpointer(store, run) as ckpt:
        rng = PerRank(torch.manual_seed(rank).get_state())
        assert ckpt.save(1, stage(rank // 2, torch.clone) | {"rng": rng}).wait(PATIENCE) == Outcome("committed")
        state, expected = (stage(1 - rank // 2, change) for change in (torch.zeros_like, torch.clone))
        ckpt.restore(state | {"rng": (restored := PerRank(None))})
    assert all(is_identical(state["model"][key].to_local(), each.to_local()) for key, each in expected["model"].items())
    assert is_identical(restored.value, rng.value)


def test_pipeline_stages_with_a_tied_weight_change_places(healthy: Cluster) -> None:
    on_ranks(healthy, 4, run_stages, secrets.token_hex(8))


def save_what_cannot_be(store: str, run: str) -> str:
    partial, strided = (
        DTensor.from_local(torch.ones(4), mesh_of(2), [Partial()]),
        layouts()["strided"](WHOLES["even"]),
    )
    with pytest.raises(dcp.CheckpointException, match="key:w has overlapping chunks" if has_torch(2, 12) else None):
        dcp.save({"w": strided}, storage_writer=StorageWriter(store, run, 0))
    dcp.save({"w": WHOLES["even"]}, storage_writer=StorageWriter(store, run, 0))
    with pytest.raises(dcp.CheckpointException, match="strided shards of 'w'"):
        dcp.load({"w": strided}, storage_reader=StorageReader(store, run))
    with Checkpointer(store, run) as ckpt:
        if ckpt.rank == 0:
            outcome = ckpt.save(1, {"sum": torch.ones(4)}).wait(PATIENCE)
            assert outcome.status == "failed"
            return outcome.reason
        with pytest.raises(InvalidInputError) as refusal:
            ckpt.save(1, {"sum": partial})
    return str(refusal.value)


def test_a_partial_placement_is_refused_by_name_and_the_other_ranks_hear_why(healthy: Cluster) -> None:
    for message in on_ranks(healthy, 2, save_what_cannot_be, secrets.token_hex(8)):
        assert "'sum' cannot be in a checkpoint: its placement is Partial" in message
