"""A layer may put entries in its `state_dict()` that its own load does not know, as those of bitsandbytes do."""

import secrets
from typing import Any

import torch
from harness import Cluster

from shardline.torch import Checkpointer


class Scaled(torch.nn.Linear):
    def __init__(self) -> None:
        super().__init__(2, 2)
        self.scale = torch.rand(2)

    def _save_to_state_dict(self, destination: Any, prefix: str, keep_vars: bool) -> None:
        destination.update({f"{prefix}weight": self.weight.detach(), f"{prefix}bias": self.bias.detach()})
        destination[f"{prefix}weight.scale"] = self.scale


def test_such_a_model_is_restored(healthy: Cluster) -> None:
    saved, fresh = torch.nn.Sequential(Scaled()), torch.nn.Sequential(Scaled())
    with Checkpointer(healthy.store, secrets.token_hex(8)) as ckpt:
        ckpt.commit(1, {"model": saved})
        ckpt.restore({"model": fresh})
    torch.testing.assert_close(fresh.state_dict(), saved.state_dict(), rtol=0, atol=0)
