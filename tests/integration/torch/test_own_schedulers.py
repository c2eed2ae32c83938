"""A scheduler of the program's own class, with a list that has an item for each parameter group."""

import secrets

import torch
from harness import PATIENCE
from open_bugs import beside_a_control, demand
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


def state_of(trained):
    model = nn.ModuleList(nn.Linear(2, 2) for _ in SCALES)
    optimizer = torch.optim.SGD([{"params": model[each].parameters()} for each in trained], 1.0)
    scheduler = LayerDecay(optimizer, [SCALES[each] for each in trained])
    return {"model": model, "optimizer": optimizer, "scheduler": scheduler}


@beside_a_control("frozen", 0, 1, reason="journal/bugs/a-scheduler-s-own-list-is-not-fitted.md")
def test_no_group_gets_another_s_rate_once_a_layer_is_frozen(healthy, frozen):
    state = state_of(range(frozen, 3))
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        ckpt.commit(1, state_of(range(3)))
        try:
            ckpt.restore(state)
            state["optimizer"].step()
            state["scheduler"].step()
        except (InvalidInputError, ValueError):  # An error gives no wrong rate.
            assert frozen
            return
    rates = tuple(group["lr"] for group in state["optimizer"].param_groups)
    demand(rates == SCALES[frozen:], f"The groups have the rates {rates}.")
