"""If data-parallel ranks become tensor-parallel, their loaders must not go on at different places."""

import os

import lightning
import pytest
import torch

from shardline.lightning import ShardlineStrategy
from trainers import lightning_parts
from trainers.lightning_parts import Net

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
