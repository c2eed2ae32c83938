"""DCP's saves take effect in the order of the program's calls, whichever thread is faster."""

import secrets
import threading
from concurrent.futures import Future
from typing import Any
from unittest import mock

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from harness import PATIENCE, Cluster
from torch_ranks import needs_torch, on_ranks

from shardline.torch import StorageWriter

STATE = {"w": torch.ones(2)}


def stage_until_after_the_next_save(store: str, run: str) -> None:
    staged = Future[Any]()
    how: Any = {"async_stager": mock.Mock(stage=lambda _: staged), "process_group": dist.new_group()}
    late: Any = dcp.async_save(STATE, storage_writer=StorageWriter(store, run, 10), **how)
    dcp.save(STATE, storage_writer=StorageWriter(store, run, 11))
    staged.set_result(STATE)
    with pytest.raises(dcp.CheckpointException, match="would undo it"):
        late.upload_completion.result()


@needs_torch(2, 9, reason="stagers")
def test_a_late_async_save_does_not_undo_a_newer_step(healthy: Cluster) -> None:
    on_ranks(healthy, 2, stage_until_after_the_next_save, run := secrets.token_hex(8))
    assert healthy.steps(run) == [11]


def save_while_one_rank_is_behind(store: str, run: str) -> None:
    has_plan, is_followed = threading.Event(), threading.Event()

    class Early(dcp.DefaultSavePlanner):
        def finish_plan(self, new_plan: dcp.SavePlan) -> dcp.SavePlan:
            has_plan.set()
            if dist.get_rank():
                is_followed.wait(1)  # It is never set in time, unless the next save overtakes this one.
            return super().finish_plan(new_plan)

    last = StorageWriter(store, run, 11)  # The order in which the writers are made does not count.
    how: Any = {"planner": Early(), "process_group": dist.new_group()}
    early: Any = dcp.async_save(STATE, storage_writer=StorageWriter(store, run, 10), **how)
    assert has_plan.wait(PATIENCE)
    dcp.save(STATE, storage_writer=last)
    is_followed.set()
    early.result()


def test_a_save_waits_for_one_that_has_its_plans(healthy: Cluster) -> None:
    on_ranks(healthy, 2, save_while_one_rank_is_behind, run := secrets.token_hex(8))
    assert healthy.steps(run) == [10, 11]


def save_after_one_that_never_wrote(store: str, run: str) -> None:
    with (
        mock.patch.object(dcp.DefaultSavePlanner, "finish_plan", side_effect=KeyError),
        pytest.raises(dcp.CheckpointException),
    ):
        dcp.save(STATE, storage_writer=StorageWriter(store, run, 1))
    saving: Any = dcp.async_save(STATE, storage_writer=StorageWriter(store, run, 2))
    saving.result(PATIENCE)


def test_a_save_that_fails_after_its_planning_holds_up_no_other(healthy: Cluster) -> None:
    on_ranks(healthy, 2, save_after_one_that_never_wrote, run := secrets.token_hex(8))
    assert healthy.steps(run) == [2]
