"""Accelerate prepares a stateful loader over a stream that has a state."""

import os
import secrets

import torch
import torch.distributed as dist
from harness import PATIENCE
from open_bugs import beside_a_control, demand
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
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, {"loader": loader})
        ckpt.restore({"loader": (loader := prepared())})
    return next(iter(loader))["row"].tolist()


@beside_a_control("dispatches", False, True, reason="journal/bugs/accelerate-s-dispatcher-skips-rows-of-a-stream.md")
def test_a_stream_goes_on_at_the_next_row(healthy, dispatches):
    rows = on_ranks(healthy, 2, first_rows_after_a_resume, secrets.token_hex(8), dispatches)
    demand(rows == [[4, 5], [6, 7]], f"The ranks got {rows}.")
