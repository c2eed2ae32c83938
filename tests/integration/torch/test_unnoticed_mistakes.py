"""A slip of a DCP script loses no steps."""

import contextlib
import secrets

import pytest
import torch
import torch.distributed.checkpoint as dcp
from torch_ranks import on_ranks

from shardline import ShardlineError
from shardline.torch import StorageWriter

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")

REFUSALS = ShardlineError, dcp.CheckpointException


@pytest.mark.parametrize("overwrite", [False, True])
def test_a_dcp_script_that_overwrites_its_own_steps_leaves_the_later_ones(healthy, overwrite):
    with healthy.launch(run := secrets.token_hex(8), 1) as job:
        job.commit(100)
    on_ranks(healthy, 1, save_the_first_steps, run, overwrite)
    assert 100 in healthy.steps(run)


def save_the_first_steps(store, run, overwrite):
    with contextlib.suppress(*REFUSALS):
        for step in 1, 2, 3:
            dcp.save({"w": torch.ones(2)}, storage_writer=StorageWriter(store, run, step, overwrite=overwrite))
