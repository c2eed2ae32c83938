"""A restart has an object on another rank than the save, or a scheduler of the program's own with fewer groups."""

import logging.handlers
import secrets

import pytest
import torch
import torch.distributed as dist
from harness import PATIENCE
from torch import nn
from torch_ranks import on_ranks

from integration.torch.test_torch_oracle import Holder
from shardline import InvalidInputError, Keyed, NotFoundError
from shardline.torch import Checkpointer


def restore_on_all_ranks(store, run, of_rank_1):
    saved = of_rank_1 if dist.get_rank() else {"average": Holder({"count": 1, "shadow": {"w": torch.ones(2)}})}
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, {"w": torch.ones(2)} | saved)
        try:
            ckpt.restore({"w": torch.zeros(2), "average": (average := Holder({"count": 0, "shadow": {}}))})
        except InvalidInputError:  # An error gives no wrong state.
            assert of_rank_1
            return None
    return average.state["count"], list(average.state["shadow"])


@pytest.mark.parametrize("of_rank_1", [{}, {"average": None}])
def test_no_rank_gets_only_a_part_of_an_object(healthy, of_rank_1):
    first, second = on_ranks(healthy, 2, restore_on_all_ranks, secrets.token_hex(8), of_rank_1)
    assert first == (1, ["w"])
    assert second in (first, None), f"Rank 1 got {second}."


def restore_without_the_keyed(store, run, of_rank_1):
    saved = of_rank_1 if dist.get_rank() else {"place": Keyed(0, 5)}
    logging.getLogger("shardline").addHandler(handler := logging.handlers.BufferingHandler(10_000))
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, {"stream": Holder({"epoch": 1} | saved)})
        try:
            ckpt.restore({"stream": Holder({"epoch": 0, "place": None})})
        except (InvalidInputError, NotFoundError):
            return True
    return any("'stream.place.0'" in each.getMessage() for each in handler.buffer)


@pytest.mark.parametrize("of_rank_1", [{}, {"place": None}])
def test_a_rank_tells_of_its_keyed_value_that_has_no_place(healthy, of_rank_1):
    has_told, _ = on_ranks(healthy, 2, restore_without_the_keyed, secrets.token_hex(8), of_rank_1)
    assert has_told, "Rank 0 has lost its value without a warning or an error."


class Halving(torch.optim.lr_scheduler.LRScheduler):
    """It leaves its functions out of its state, as LambdaLR does."""

    def __init__(self, optimizer):
        self.factors = [lambda step: 0.5**step] * len(optimizer.param_groups)
        super().__init__(optimizer)

    def get_lr(self):
        return [rate * factor(self.last_epoch) for rate, factor in zip(self.base_lrs, self.factors, strict=True)]

    def state_dict(self):
        return super().state_dict() | {"factors": [None] * len(self.factors)}

    def load_state_dict(self, state):
        super().load_state_dict(state | {"factors": self.factors})


class Scaling(torch.optim.lr_scheduler.LRScheduler):
    """It makes its list at the first step."""

    scales = None

    def get_lr(self):
        if self.last_epoch == 0:
            return self.base_lrs
        self.scales = self.scales or [group["scale"] for group in self.optimizer.param_groups]
        return [rate * scale for rate, scale in zip(self.base_lrs, self.scales, strict=False)]


def state_of(kind, frozen):
    model = nn.ModuleList(nn.Linear(2, 2) for _ in range(3))
    groups = [{"params": model[each].parameters(), "scale": each + 1} for each in range(frozen, 3)]
    return {"model": model, "optimizer": (optimizer := torch.optim.SGD(groups, 1.0)), "scheduler": kind(optimizer)}


def step(state):
    state["optimizer"].step()
    state["scheduler"].step()
    return [group["lr"] for group in state["optimizer"].param_groups]


def resumed_rates(cluster, kind, frozen):
    step(saved := state_of(kind, 0))
    with Checkpointer(cluster.store, secrets.token_hex(8), host=cluster.host("host-0"), timeout=PATIENCE) as ckpt:
        ckpt.commit(1, saved)
        ckpt.restore(state := state_of(kind, frozen))
    return step(state)


@pytest.mark.parametrize("frozen", [0, 1])
def test_a_scheduler_that_leaves_out_its_functions_goes_on(healthy, frozen):
    rates = resumed_rates(healthy, Halving, frozen)
    assert rates == [0.25] * (3 - frozen), f"It gave {rates!r}."


@pytest.mark.parametrize("frozen", [0, 1])
def test_a_list_that_is_made_late_gives_no_group_another_s_rate(healthy, frozen):
    try:
        rates = resumed_rates(healthy, Scaling, frozen)
    except InvalidInputError:  # An error gives no wrong rate.
        assert frozen
        return
    assert rates == [1, 2, 3][frozen:], f"The groups have the rates {rates}."
