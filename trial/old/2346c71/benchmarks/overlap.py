"""How long an overlapped save of a PyTorch state blocks its one rank, and what getting staging memory ready takes.

python benchmarks/overlap.py
"""

import argparse
import os
import secrets
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict

from shardline.limits import MIB
from shardline.local import LocalStore
from shardline.torch import Checkpointer

LAYERS, WIDTH, SAVES = 100, 512, 11
FORMS: dict[str, Callable[[nn.Module, torch.optim.Optimizer], Any]] = {
    "the module and the optimizer": lambda model, optimizer: {"model": model, "optimizer": optimizer},
    "get_state_dict": lambda model, optimizer: dict(enumerate(get_state_dict(model, optimizer))),
}


def measure_stalls(store: str) -> None:
    """The state has 400 parameters, 1,200 tensors of Adam's and 300 buffers, and takes 300 MiB."""
    model = nn.Sequential(*(nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.BatchNorm1d(WIDTH)) for _ in range(LAYERS)))
    optimizer = torch.optim.AdamW(model.parameters())
    model(torch.randn(4, WIDTH)).sum().backward()
    optimizer.step()
    for name, form in FORMS.items():
        for overlap in (True, False):
            state, times = form(model, optimizer), []
            with Checkpointer(store, secrets.token_hex(8)) as ckpt:
                ckpt.prepare(state)
                for step in range(SAVES):
                    started = time.perf_counter()
                    save = ckpt.save(step, state, overlap=overlap)
                    times.append(1000 * (time.perf_counter() - started))
                    assert save.wait().status == "committed"
            print(f"{name}, {overlap=}: first {times[0]:.0f} ms, later ones {statistics.median(times[1:]):.1f} ms")


def measure_preparing(store: str) -> None:
    state, times = {"w": np.broadcast_to(np.ones(MIB, np.uint8), (2048, MIB))}, []
    for _ in range(5):
        with Checkpointer(store, secrets.token_hex(8)) as ckpt:
            started = time.perf_counter()
            ckpt.prepare(state)
            times.append(time.perf_counter() - started)
    print(f"prepare, 2 GiB: {statistics.median(times):.2f} s ({min(times):.2f} to {max(times):.2f})")


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter).parse_args()
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as folder, LocalStore(Path(folder, "store"), nodes=3) as local:
        os.environ.update(local.env, SHARDLINE_AGENT_IDLE_SECONDS="5", SHARDLINE_LOG_DIR=folder)
        measure_stalls(local.store)
        measure_preparing(local.store)
