"""Accelerate prepares a stateful loader over a stream that has a state."""

import io
import os
import secrets

import pytest
import torch
import torch.distributed as dist
from harness import PATIENCE
from torch_ranks import on_ranks

from shardline.torch import Checkpointer


def first_rows_after_a_resume(store, run, dispatches):
    from accelerate import Accelerator, DataLoaderConfiguration
    from datasets import Dataset

    rank = f"{dist.get_rank()}"
    os.environ.update(RANK=rank, LOCAL_RANK=rank, WORLD_SIZE="2", LOCAL_WORLD_SIZE="2", OMP_NUM_THREADS="1")
    config = DataLoaderConfiguration(use_stateful_dataloader=True, dispatch_batches=dispatches)
    accelerator = Accelerator(cpu=True, dataloader_config=config)
    assert accelerator.num_processes == 2

    def prepared():
        stream = Dataset.from_dict({"row": list(range(40))}).to_iterable_dataset()
        return accelerator.prepare(torch.utils.data.DataLoader(stream, 2))

    batches = iter(loader := prepared())
    next(batches)
    torch.save(loader.state_dict(), file := io.BytesIO())
    (from_file := prepared()).load_state_dict(torch.load(io.BytesIO(file.getvalue()), weights_only=False))
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, {"loader": loader})
        ckpt.restore({"loader": (loader := prepared())})
    return [next(iter(each))["row"].tolist() for each in (loader, from_file)]


@pytest.mark.parametrize("dispatches", [False, True])
def test_a_stream_goes_on_as_after_torch_save(healthy, dispatches):
    """A loader that dispatches takes its state after it has fetched ahead, and so skips rows either way."""
    ours, theirs = zip(*on_ranks(healthy, 2, first_rows_after_a_resume, secrets.token_hex(8), dispatches), strict=True)
    assert ours == theirs
    assert (ours == ([4, 5], [6, 7])) != dispatches
