"""Faulty programs whose calls are those of sound ones. See journal/bug-changes-that-no-call-shows.md."""

import secrets
from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest
import torch
from harness import PATIENCE, Cluster, outcome_of, tensor_of
from torch import nn
from torch_ranks import Remote

from integration.torch.test_torch_overlap import save_around
from shardline.torch import Checkpointer

UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="A sound program makes the same calls.")


@pytest.fixture
def ckpt(healthy: Cluster) -> Iterator[Checkpointer]:
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        yield ckpt


@UNSEEN
def test_a_save_from_before_a_rollback_from_memory_joins_none_from_after_it(healthy: Cluster) -> None:
    with healthy.launch(secrets.token_hex(8), 2) as job:
        outcome = outcome_of(job.begin(10, tensor_of(100), ranks=[0]) + job.begin(10, tensor_of(200), ranks=[1]))
    assert outcome.status != "committed"


def test_an_overlapped_save_does_not_commit_a_later_write_through_numpy(ckpt: Checkpointer) -> None:
    weight, restored = nn.Parameter(torch.zeros(1024)), torch.zeros(1024)
    if save_around(ckpt, {"w": weight}, lambda: weight.detach().numpy().put(1, 7)).status == "committed":
        ckpt.restore({"w": restored})
    assert not restored.any()


@UNSEEN
@pytest.mark.parametrize("home", [torch.Tensor.detach, Remote], ids=["no help from the kernel", "device"])
def test_nor_where_the_kernel_cannot_watch(ckpt: Checkpointer, monkeypatch: pytest.MonkeyPatch, home: Any) -> None:
    monkeypatch.setattr("shardline.worker.written._USERFAULTFD", None)
    monkeypatch.setattr("shardline.torch.overlap.UNKNOWN_BYTES_MAX", 0)
    items = np.zeros(1 << 16, np.float32)
    assert save_around(ckpt, {"w": home(torch.from_numpy(items))}, lambda: items.put(9001, 7)).status == "failed"


@UNSEEN
def test_an_optimizer_with_no_names_gives_no_parameter_another_s_state(ckpt: Checkpointer) -> None:
    first, second = nn.Parameter(torch.zeros(2)), nn.Parameter(torch.zeros(2))
    first.grad, second.grad = torch.ones(2), -torch.ones(2)
    (old := torch.optim.SGD([first, second], momentum=0.9)).step()
    ckpt.commit(1, {"optimizer": old})
    first, second = nn.Parameter(torch.zeros(2)), nn.Parameter(torch.zeros(2))
    ckpt.restore({"optimizer": (new := torch.optim.SGD([second, first], momentum=0.9))})
    assert new.state[first]["momentum_buffer"].tolist() == [1, 1]


@UNSEEN
def test_a_handler_cannot_save_before_the_program_s_own_load_state_dict(ckpt: Checkpointer) -> None:
    weight = torch.ones(2)
    ckpt.commit(1, {"w": weight, "rate": 0.5})
    ckpt.restore({"w": weight.zero_(), "rate": (rate := 0.1)})
    outcome = ckpt.save(2, {"w": weight, "rate": rate}).wait(PATIENCE)  # The program has yet to take its rate.
    assert outcome.status != "committed"
