"""Programs that work with DCP's own writer, and must work with `StorageWriter`."""

import secrets
import subprocess
import sys
from typing import Any
from unittest import mock

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from harness import PATIENCE, Cluster
from torch.distributed.tensor import Shard
from torch_ranks import mesh_of, on_ranks, spread

from shardline.torch import StorageWriter

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


def save_with_cached_plans_around_another_run(store: str, run: str) -> None:
    class Planner(dcp.DefaultSavePlanner):
        """It has a cache of its own."""

    state: dict[str, Any] = {"w": spread(torch.ones(8), mesh_of(-1), [Shard(0)])}
    for step in range(1, 5):
        writer = StorageWriter(store, run, step, timeout=20, save_deadline=20)
        dcp.save(state, storage_writer=writer, planner=Planner(enable_plan_caching=True))
        if step == 2:
            dcp.save(state, storage_writer=StorageWriter(store, f"{run}-milestones", step))
            state["best_loss"] = 0.5  # Only one rank's plan changes.


def test_cached_plans_keep_the_ranks_in_one_launch_after_a_save_to_another_run(healthy: Cluster) -> None:
    on_ranks(healthy, 2, save_with_cached_plans_around_another_run, run := secrets.token_hex(8))
    assert healthy.steps(run) == [2, 3, 4]


def save_without_collectives_on_other_groups(store: str, run: str) -> None:
    everyone, some = dist.new_group(), dist.new_group([1, 2])
    broadcast: Any = dist.broadcast

    def on_no_default_group(*arguments: Any, group: Any = None, **options: Any) -> Any:
        assert group not in (None, dist.group.WORLD), "the trainer may be using this group"
        return broadcast(*arguments, group=group, **options)

    def options(name: str) -> Any:
        return {"storage_writer": StorageWriter(store, f"{run}-{name}", 1), "use_collectives": False}

    with mock.patch.object(dist, "broadcast", on_no_default_group):
        saving: Any = dcp.async_save({"w": torch.ones(3)}, process_group=everyone, **options("all"))
        saving.result()
        if dist.get_rank():
            dcp.save({"w": torch.ones(3)}, process_group=some, **options("some"))
        else:
            dcp.save({"w": torch.ones(3)}, no_dist=True, **options("one"))


def test_a_save_without_collectives_uses_only_the_group_that_it_was_given(healthy: Cluster) -> None:
    on_ranks(healthy, 3, save_without_collectives_on_other_groups, run := secrets.token_hex(8))
    assert [healthy.steps(f"{run}-{name}") for name in ("all", "some", "one")] == [[1]] * 3


SAVE_AT_EXIT = """
import sys, threading, torch, torch.distributed.checkpoint as dcp, shardline.torch

class Late(shardline.torch.StorageWriter):
    def prepare_local_plan(self, plan):
        exiting.wait()
        return super().prepare_local_plan(plan)

exiting = threading.Event()
dcp.async_save({"w": torch.ones(3)}, storage_writer=Late(*sys.argv[1:3], 1, host=sys.argv[3], overwrite=False))

def wait_for_exit():
    import concurrent.futures.thread, time
    while not concurrent.futures.thread._shutdown:
        time.sleep(0.01)
    exiting.set()

threading.Thread(target=wait_for_exit, daemon=True).start()
"""


def test_an_async_save_that_python_waits_for_at_exit_reaches_a_store_that_has_a_host_name(healthy: Cluster) -> None:
    store, run = healthy.store.replace("127.0.0.1", "localhost"), secrets.token_hex(8)
    subprocess.run([sys.executable, "-c", SAVE_AT_EXIT, store, run, healthy.host("host-0")], timeout=PATIENCE)
    assert healthy.steps(run) == [1]
