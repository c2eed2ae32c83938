"""A release of PyTorch that has moved a private name loses only what needs that name."""

import secrets
import subprocess
import sys

from harness import PATIENCE

PROGRAM = """
import importlib, sys
import pytest, torch
import torch.distributed.checkpoint.state_dict, torch.distributed.fsdp

model = torch.nn.Linear(4, 4)
for module, name in [
    ("distributed._shard.sharded_tensor", "ShardedTensor"),
    ("distributed._composable_state", "_module_state_mapping"),
    ("distributed.fsdp._fully_shard._fully_shard", "get_cls_to_fsdp_cls"),
    ("distributed.tensor._dtensor_spec", "DTensorSpec"),
    ("distributed.tensor.placement_types", "_StridedShard"),
    ("distributed.checkpoint.default_planner", "_EmptyStateDictLoadPlanner"),
    ("distributed.checkpoint.planner_helpers", "_create_chunk_list"),
    ("distributed.checkpoint.utils", "_DistWrapper"),
    ("_utils", "_rebuild_tensor_v3"),
    ("_C", "_storage_Use_Count"),
]:
    vars(importlib.import_module(f"torch.{module}")).pop(name, None)

from shardline import VersionError
from shardline.torch import Checkpointer

with Checkpointer(*sys.argv[1:]) as ckpt:
    ckpt.commit(1, {"model": model})
    assert ckpt.restore({"model": (other := torch.nn.Linear(4, 4))}) == 1
assert torch.equal(other.weight, model.weight)
with pytest.raises(VersionError, match="private name"):
    from shardline.torch import StorageWriter
"""


def test_a_model_is_saved_and_restored_without_them(healthy):
    run = secrets.token_hex(8)
    subprocess.run([sys.executable, "-c", PROGRAM, healthy.store, run], check=True, timeout=4 * PATIENCE)


LATE = """
import sys, torch, torch.distributed as dist
from shardline.torch import Checkpointer

with Checkpointer(*sys.argv[1:]) as ckpt:
    ckpt.commit(1, {"model": torch.nn.Linear(4, 4)})
    assert ckpt.restore({"model": torch.nn.Linear(4, 4)}) == 1
    assert "torch.distributed.tensor" not in sys.modules
    from torch.distributed.tensor import Shard, distribute_tensor

    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    ckpt.commit(2, {"w": distribute_tensor(torch.arange(6.0), dist.init_device_mesh("cpu", (1,)), [Shard(0)])})
    assert ckpt.restore(state := {"w": torch.zeros(6)}) == 2 and state["w"].tolist() == list(range(6))
    dist.destroy_process_group()
"""


def test_dtensor_is_imported_only_by_the_program_and_that_may_come_late(healthy, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    subprocess.run([sys.executable, "-c", LATE, healthy.store, secrets.token_hex(8)], check=True, timeout=4 * PATIENCE)
