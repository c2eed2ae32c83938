"""A `dcp.load` counts as a restore only if it has returned."""

import contextlib
import functools
import secrets
import warnings
from typing import Any
from unittest import mock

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


class ModelThatReads(Model):
    """It looks into the checkpoint to size itself."""

    def __init__(self, store: str, run: str) -> None:
        super().__init__()
        self._store, self._run, self._calls = store, run, 0

    def state_dict(self) -> dict[str, Any]:
        self._calls += 1
        assert self._calls == 1, "dcp.load has come to the same key again"
        with warnings.catch_warnings(action="ignore", category=FutureWarning):
            dcp.load_state_dict(state := {"model": super().state_dict()}, StorageReader(self._store, self._run))
        return state["model"]


def load_in_unusual_ways_and_save(store: str, run: str) -> None:
    dcp.load({"model": ModelThatReads(store, run)}, storage_reader=StorageReader(store, run))
    with mock.patch.object(dcp, "load", functools.partial(dcp.load)):
        dcp.load({"model": Model()}, storage_reader=StorageReader(store, run))
    save_step(store, run, 2)


def test_a_load_ends_though_an_object_reads_within_it_or_the_program_has_wrapped_it(healthy: Cluster) -> None:
    on_ranks(healthy, 2, save_step, run := secrets.token_hex(8), 1)
    on_ranks(healthy, 2, load_in_unusual_ways_and_save, run)
    assert healthy.steps(run) == [1, 2]
