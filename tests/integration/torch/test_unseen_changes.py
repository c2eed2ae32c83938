"""Faulty programs whose calls are those of sound ones. See journal/bugs/changes-that-no-call-shows.md."""

import secrets
from collections.abc import Iterator

import pytest
import torch
from harness import PATIENCE, Cluster
from overlapping import save_around
from torch import nn

from shardline.torch import Checkpointer


@pytest.fixture
def ckpt(healthy: Cluster) -> Iterator[Checkpointer]:
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        yield ckpt


def test_an_overlapped_save_does_not_commit_a_later_write_through_numpy(ckpt: Checkpointer) -> None:
    weight, restored = nn.Parameter(torch.zeros(1024)), torch.zeros(1024)
    if save_around(ckpt, {"w": weight}, lambda: weight.detach().numpy().put(1, 7)).status == "committed":
        ckpt.restore({"w": restored})
    assert not restored.any()


def test_an_optimizer_with_no_names_goes_by_position_as_in_torch(ckpt: Checkpointer) -> None:
    first, second = nn.Parameter(torch.zeros(2)), nn.Parameter(torch.zeros(2))
    first.grad, second.grad = torch.ones(2), -torch.ones(2)
    (old := torch.optim.SGD([first, second], momentum=0.9)).step()
    ckpt.commit(1, {"optimizer": old})
    first, second = nn.Parameter(torch.zeros(2)), nn.Parameter(torch.zeros(2))
    ckpt.restore({"optimizer": (new := torch.optim.SGD([second, first], momentum=0.9))})
    assert new.state[second]["momentum_buffer"].tolist() == [1, 1]


def test_a_save_before_the_program_s_own_load_state_dict_holds_what_was_passed(ckpt: Checkpointer) -> None:
    weight = torch.ones(2)
    ckpt.commit(1, {"w": weight, "rate": 0.5})
    ckpt.restore({"w": weight.zero_(), "rate": (rate := 0.1)})
    outcome = ckpt.save(2, {"w": weight, "rate": rate}).wait(PATIENCE)  # The program has yet to take its rate.
    ckpt.restore(state := {"w": torch.zeros(2), "rate": 0.0})
    assert (outcome.status, state["w"].tolist(), state["rate"]) == ("committed", [1, 1], 0.1)
