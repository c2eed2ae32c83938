"""A scheduler of the program's own class, with a list that has an item for each parameter group."""

import secrets

import pytest
import torch
from harness import PATIENCE
from torch import nn

from shardline import InvalidInputError
from shardline.torch import Checkpointer

SCALES = 0.25, 0.5, 1.0


class LayerDecay(torch.optim.lr_scheduler.LRScheduler):
    def __init__(self, optimizer, scales):
        self.scales = scales
        super().__init__(optimizer)

    def get_lr(self):
        return [rate * scale for rate, scale in zip(self.base_lrs, self.scales, strict=False)]


def state_of(trained, kind=list, scales=SCALES):
    model = nn.ModuleList(nn.Linear(2, 2) for _ in SCALES)
    optimizer = torch.optim.SGD([{"params": model[each].parameters()} for each in trained], 1.0)
    scheduler = LayerDecay(optimizer, kind([scales[each] for each in trained]))
    return {"model": model, "optimizer": optimizer, "scheduler": scheduler}


def restore(cluster, saved, state):
    with Checkpointer(cluster.store, secrets.token_hex(8), host=cluster.host("host-0"), timeout=PATIENCE) as ckpt:
        ckpt.commit(1, saved)
        ckpt.restore(state)


@pytest.mark.parametrize("kind", [list, tuple, torch.tensor])
@pytest.mark.parametrize("frozen", [0, 1])
def test_no_group_gets_another_s_rate_once_a_layer_is_frozen(healthy, frozen, kind):
    restore(healthy, state_of(range(3), kind), state := state_of(range(frozen, 3), kind))
    state["optimizer"].step()
    state["scheduler"].step()
    assert tuple(group["lr"] for group in state["optimizer"].param_groups) == SCALES[frozen:]


def test_no_group_gets_another_s_rate_once_the_groups_have_changed_places(healthy):
    restore(healthy, state_of(range(3)), state := state_of([2, 0, 1]))
    assert state["scheduler"].scales == [1.0, 0.25, 0.5]


def test_a_list_whose_values_have_changed_too_is_refused(healthy):
    with pytest.raises(InvalidInputError, match=r"'scheduler\.scales' was saved for 3 parameter groups"):
        restore(healthy, state_of(range(3), scales=(1.0, 2.0, 4.0)), state_of(range(1, 3)))


def test_a_list_that_has_kept_its_length_comes_back_as_it_was_saved(healthy):
    saved, state = state_of(range(3)), state_of(range(1, 3))
    saved["scheduler"].milestones, state["scheduler"].milestones = [10, 20, 30], [1, 2, 3]
    restore(healthy, saved, state)
    assert state["scheduler"].milestones == [10, 20, 30]
