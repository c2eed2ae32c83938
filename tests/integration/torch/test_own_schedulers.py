"""A scheduler of the program's own class, with a list that has an item for each parameter group."""

import secrets

import pytest
import torch
from harness import PATIENCE
from torch import nn
from torch_ranks import on_ranks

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


class Stages(torch.optim.lr_scheduler.LRScheduler):
    """Its list has a rate for each stage of the training, under a name that torch uses for lists by group."""

    def __init__(self, optimizer, key):
        super().__init__(optimizer)
        setattr(self, key, [0.0] * 3)

    def get_lr(self):
        return [1.0]


def resume_with_stages(store, run, keys):
    restored = {}
    for key in keys:
        with Checkpointer(store, f"{run} {key}", timeout=PATIENCE) as ckpt:
            for is_resumed in False, True:
                optimizer = torch.optim.SGD((model := nn.Linear(2, 2)).requires_grad_(False).parameters(), 1.0)
                state = {"model": model.apply(zero), "optimizer": optimizer, "scheduler": Stages(optimizer, key)}
                if is_resumed:
                    ckpt.restore(state)
                else:
                    setattr(state["scheduler"], key, list(SCALES))
                    ckpt.commit(1, state)
        restored[key] = tuple(getattr(state["scheduler"], key))
    return restored


def zero(module):
    for each in module.parameters():
        nn.init.zeros_(each)


def test_a_list_that_only_has_the_name_of_one_by_group_stays_whole(healthy):
    keys = "max_lrs", "min_lrs", "base_lrs"
    assert on_ranks(healthy, 2, resume_with_stages, secrets.token_hex(8), keys) == [dict.fromkeys(keys, SCALES)] * 2
