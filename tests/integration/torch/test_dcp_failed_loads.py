"""A `dcp.load` counts as a restore only if it has returned."""

import contextlib
import secrets
from typing import Any

import pytest
import torch
import torch.distributed.checkpoint as dcp
from harness import Cluster
from torch_ranks import on_ranks

from shardline.torch import StorageReader, StorageWriter


class Model:
    def __init__(self, takes_its_state: bool = True) -> None:
        self._takes_its_state = takes_its_state

    def state_dict(self) -> dict[str, Any]:
        return {"w": torch.ones(4)}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        if not self._takes_its_state:
            raise KeyError("w")


def save_step(store: str, run: str, step: int) -> None:
    dcp.save({"model": Model()}, storage_writer=StorageWriter(store, run, step))


def load_in_vain_and_save(store: str, run: str) -> None:
    state = {"model": Model(takes_its_state=False)}
    with contextlib.suppress(KeyError):  # as a program does that starts afresh if it cannot load
        dcp.load(state, storage_reader=StorageReader(store, run))
    assert list(state) == ["model"]
    with pytest.raises(dcp.CheckpointException, match="restore"):
        save_step(store, run, 2)
    dcp.load({"model": Model()}, storage_reader=StorageReader(store, run))
    save_step(store, run, 3)
    with contextlib.suppress(KeyError):
        dcp.load(state, storage_reader=StorageReader(store, run, step=1))
    save_step(store, run, 4)


def test_a_job_whose_load_state_dict_has_raised_cannot_save_over_the_run(healthy: Cluster) -> None:
    on_ranks(healthy, 2, save_step, run := secrets.token_hex(8), 1)
    on_ranks(healthy, 2, load_in_vain_and_save, run)
    assert healthy.steps(run) == [1, 3, 4]
