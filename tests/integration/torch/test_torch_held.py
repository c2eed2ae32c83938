"""PyTorch's Checkpointer and DCP's reader take a held snapshot from the hosts' memory."""

import secrets

import torch
import torch.distributed.checkpoint as dcp
from torch_ranks import on_ranks

from shardline.torch import Checkpointer, StorageReader


def trained(steps):
    torch.manual_seed(0)
    model = torch.nn.Linear(4, 4)
    optimizer = torch.optim.Adam(model.parameters())
    for _ in range(steps):
        model(torch.ones(4)).sum().backward()
        optimizer.step()
    return {"model": model, "optimizer": optimizer}


def read_a_live_job(store, run):
    with Checkpointer(store, run) as job:
        job.commit(1, trained(1))
        right, state = trained(2), trained(0)
        assert job.snapshot(2, right).wait().status == "held"
        with Checkpointer(store, run, read_only=True) as reader:
            assert reader.restore(state, "held") == 2
        torch.testing.assert_close(state["model"].state_dict(), right["model"].state_dict(), rtol=0, atol=0)
        torch.testing.assert_close(state["optimizer"].state_dict()["state"], right["optimizer"].state_dict()["state"])
        dcp.load(
            weights := {"model": trained(0)["model"]}, storage_reader=(reader := StorageReader(store, run, "held"))
        )
        assert reader.step == 2 and torch.equal(weights["model"].weight, right["model"].weight)
        assert job.steps() == [1]


def test_both_read_a_live_job(healthy):
    on_ranks(healthy, 2, read_a_live_job, secrets.token_hex(8))


def test_both_do_so_in_a_folder(hosted_folder):
    on_ranks(hosted_folder, 2, read_a_live_job, "run")
