"""Fixtures and states for saves from the stand-in for CUDA."""

import gc
import secrets
import threading
from collections.abc import Callable, Iterator
from typing import Any

import pytest
import torch
from harness import PATIENCE, Cluster
from standin_device import Cuda, OnGpu
from torch import nn

from shardline import Outcome
from shardline.limits import KIB
from shardline.torch import Checkpointer
from shardline.worker.save.locking import wait_for_unlocking

ITEMS = 64 * KIB
Open = Callable[..., Checkpointer]


@pytest.fixture
def cuda() -> Iterator[Cuda]:
    threads = set(threading.enumerate())
    with (cuda := Cuda()).installed():
        yield cuda
        for thread in set(threading.enumerate()) - threads:
            thread.join(1)  # A copy thread holds its arena until it ends.
        gc.collect()  # Arenas must be unlocked while the stand-in is still there.
        wait_for_unlocking()


@pytest.fixture
def opened(healthy: Cluster, cuda: Cuda) -> Open:
    run, host = secrets.token_hex(8), healthy.host("host-0")
    return lambda **options: Checkpointer(healthy.store, run, host=host, timeout=PATIENCE, **options)


def weights(count: int) -> dict[str, Any]:
    return {f"w{n}": nn.Parameter(OnGpu(torch.randn(ITEMS)), requires_grad=False) for n in range(count)}


def assert_saves_exactly(ckpt: Checkpointer, step: int, state: dict[str, Any], overlap: bool = False) -> None:
    assert ckpt.save(step, state, overlap=overlap).wait(PATIENCE) == Outcome("committed")
    ckpt.restore(restored := {name: torch.zeros(ITEMS) for name in state})
    assert all(torch.equal(restored[name], tensor.hidden) for name, tensor in state.items())
