"""A job that resumes with another mesh or accumulation goes on at the right place in its data."""

import os

import lightning
import pytest
import torch
from torchdata.stateful_dataloader import StatefulDataLoader

from shardline.lightning import ShardlineStrategy
from trainers import lightning_parts
from trainers.lightning_parts import Net, make_trainer

job, parent_of_jobs = lightning_parts.job, lightning_parts.parent_of_jobs


class Reader:
    def __init__(self):
        self.file = int(os.environ["RANK"])
        self.loaded = None

    def __iter__(self):
        return iter([torch.tensor([self.file])] * 4)

    def __len__(self):
        return 4

    def state_dict(self):
        return {"file": self.file}

    def load_state_dict(self, state):
        self.loaded = self.file = state["file"]


def fit(steps, tensor_parallel):
    mesh = {"data_parallel_size": 2 // tensor_parallel, "tensor_parallel_size": tensor_parallel}
    strategy = ShardlineStrategy(os.environ["STORE"], "run", **mesh, snapshot_every=2)
    quiet = {"logger": False, "enable_progress_bar": False, "enable_checkpointing": False}
    trainer = lightning.Trainer(accelerator="cpu", devices=2, strategy=strategy, max_steps=steps, **quiet)
    trainer.fit(Net(), reader := Reader(), ckpt_path="shardline")
    torch.distributed.all_gather_object(loaded := [None, None], reader.loaded)
    return loaded


@pytest.mark.parametrize(("tensor_parallel", "files"), [(1, [0, 1]), (2, [0, 0])])
def test_a_loader_gets_its_own_state_only_on_the_same_mesh(job, tensor_parallel, files):
    job(fit, 2, 1, ranks=2)
    assert job(fit, 3, tensor_parallel, ranks=2) == files


def rows_of(steps, accumulation):
    ranks, rank = int(os.environ["WORLD_SIZE"]), int(os.environ["RANK"])
    sampler = torch.utils.data.DistributedSampler(range(32), ranks, rank, shuffle=False)
    options = {"accumulate_grad_batches": accumulation, "enable_checkpointing": False, "ours": {"snapshot_every": 2}}
    loader = torch.utils.data.DataLoader(range(32), 4 // ranks // accumulation, sampler=sampler)
    make_trainer(max_steps=steps, **options).fit(model := Net(), loader, ckpt_path="shardline")
    return [row for _, rows in model.batches for row in rows]


@pytest.mark.parametrize(("before", "after"), [((2, 1), (1, 2)), ((1, 2), (2, 1)), ((1, 1), (1, 4))])
def test_another_accumulation_may_keep_the_global_batch(job, before, after):
    job(rows_of, 3, before[1], ranks=before[0])
    assert job(rows_of, 5, after[1], ranks=after[0]) == list(range(12, 20, after[0]))


class Stream(torch.utils.data.IterableDataset):
    """Its state is the number of rows that the whole job has read, so it fits any world size."""

    def __init__(self):
        self.rank, self.ranks, self.read = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"]), 0

    def __len__(self):
        return 12 // self.ranks

    def __iter__(self):
        while True:
            self.read += self.ranks
            yield self.read - self.ranks + self.rank

    def state_dict(self):
        return {"read": self.read}

    def load_state_dict(self, state):
        self.read = state["read"]


def rows_of_a_stream(steps):
    loader = StatefulDataLoader(stream := Stream(), 4 // stream.ranks)
    trainer = make_trainer(max_steps=steps, enable_checkpointing=False, ours={"snapshot_every": 4})
    trainer.fit(model := Net(), loader, ckpt_path="shardline")
    return [row for _, rows in model.batches for row in rows]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="See docs/known-issues.md.")
def test_a_stream_keeps_its_place_of_earlier_epochs_on_another_world_size(job):
    job(rows_of_a_stream, 4, ranks=2)
    assert job(rows_of_a_stream, 5) == [16, 17, 18, 19]
