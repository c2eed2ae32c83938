"""On the same world size, a scheduler gets the values of its own rank or its own groups, or is refused."""

import secrets

import pytest
import torch
import torch.distributed as dist
from harness import PATIENCE
from torch import nn
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.optim.lr_scheduler import ConstantLR, MultiStepLR, SequentialLR, StepLR
from torch_ranks import on_ranks

from shardline import InvalidInputError
from shardline.torch import Checkpointer


def state_of(entries, make_scheduler, has_optimizer=True):
    """Each digit is a tensor. Each letter is a module, which the optimizer trains if it is a capital."""
    state = {each.lower(): torch.ones(2) if each.isdigit() else nn.ParameterList([torch.ones(2)]) for each in entries}
    optimizer = torch.optim.SGD([state[each.lower()][0] for each in entries if each.isupper()], 0.1)
    return state | {"scheduler": make_scheduler(optimizer)} | ({"optimizer": optimizer} if has_optimizer else {})


def restored_attribute(store, run, saved, state, attribute):
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, saved)
        try:
            ckpt.restore(state)
        except InvalidInputError as error:
            assert "was saved with different values" in str(error)
            return "refused"
    return vars(state["scheduler"]).get(attribute)


def restore_step_size(store, run, before, after, has_optimizer):
    rank = dist.get_rank()
    saved = state_of(before.split()[rank], lambda each: StepLR(each, 10 + rank), has_optimizer)
    state = state_of(after.split()[rank], lambda each: StepLR(each, 99), has_optimizer)
    return restored_attribute(store, run, saved, state, "step_size")


def swapped(stages):
    return " ".join(reversed(stages.split()))


@pytest.mark.parametrize("stages", ["A B", "Ab B", "Ab aB", "TA TB"])
def test_a_moved_stage_gets_its_schedule_though_the_other_had_a_copy_of_its_layers(healthy, stages):
    got = on_ranks(healthy, 2, restore_step_size, secrets.token_hex(8), stages, swapped(stages), True)
    assert got == [11, 10]


def restore_moved_classes(store, run, stages):
    makers = [lambda each: StepLR(each, 5), lambda each: SequentialLR(each, [ConstantLR(each), StepLR(each, 5)], [3])]
    rank = dist.get_rank()
    saved, state = (state_of(stages.split()[stage], makers[stage]) for stage in (rank, 1 - rank))
    return restored_attribute(store, run, saved, state, "_milestones")


@pytest.mark.parametrize(("stages", "wanted"), [("A B", [3]), ("Ab B", "refused")])
def test_a_moved_stage_s_scheduler_is_not_given_the_state_of_another_class(healthy, stages, wanted):
    assert on_ranks(healthy, 2, restore_moved_classes, secrets.token_hex(8), stages) == [wanted, None]


def test_a_moved_stage_is_refused_a_schedule_for_a_layer_that_both_stages_train(healthy):
    assert on_ranks(healthy, 2, restore_step_size, secrets.token_hex(8), "Ta Tb", "Tb Ta", True) == ["refused"] * 2


@pytest.mark.parametrize(("after", "wanted"), [("A0 A1", [10, 11]), ("A1 A1", ["refused", 11])])
def test_a_replica_does_not_get_the_schedule_of_another_whose_tensor_it_reads(healthy, after, wanted):
    assert on_ranks(healthy, 2, restore_step_size, secrets.token_hex(8), "A0 A1", after, False) == wanted


def restore_a_later_attribute(store, run, after):
    rank = dist.get_rank()
    saved, state = (state_of(each.split()[rank], lambda each: StepLR(each, 5)) for each in ("A0 B", after))
    vars(saved["scheduler"]).update({"restarts": 3} if rank else {})
    return restored_attribute(store, run, saved, state, "restarts")


@pytest.mark.parametrize(("after", "wanted"), [("A0 B", 3), ("A0 B0", "refused")])
def test_a_scheduler_does_not_lose_an_attribute_that_only_its_stage_saved(healthy, after, wanted):
    assert on_ranks(healthy, 2, restore_a_later_attribute, secrets.token_hex(8), after) == [None, wanted]


def restore_milestones(store, run, after, is_built_alike=False):
    rank = dist.get_rank()
    saved = state_of(["A0", "B"][rank], lambda each: MultiStepLR(each, [3 + rank]))
    state = state_of(after.split()[rank], lambda each: MultiStepLR(each, [3 + rank * is_built_alike]))
    return restored_attribute(store, run, saved, state, "milestones")


@pytest.mark.parametrize(("after", "wanted"), [("A0 B", {4: 1}), ("A0 B0", "refused")])
def test_a_scheduler_does_not_get_another_stage_s_milestone_that_it_was_built_with(healthy, after, wanted):
    assert on_ranks(healthy, 2, restore_milestones, secrets.token_hex(8), after) == [{3: 1}, wanted]


def test_a_scheduler_keeps_the_milestones_of_its_own_stage_that_it_was_built_with(healthy):
    assert on_ranks(healthy, 2, restore_milestones, secrets.token_hex(8), "A0 B0", True) == [{3: 1}, {4: 1}]


def restore_merged_groups(store, run, is_zero):
    def state_with(count):
        model = nn.ParameterList([torch.ones(2), torch.ones(2)])
        groups = [{"params": list(model)[first::count]} for first in range(count)]
        optimizer = ZeroRedundancyOptimizer(groups, torch.optim.SGD, lr=1) if is_zero else torch.optim.SGD(groups, 1)
        return {"model": model, "optimizer": optimizer, "scheduler": StepLR(optimizer, 5)}

    return restored_attribute(store, run, state_with(2), state_with(1), "base_lrs")


@pytest.mark.parametrize("is_zero", [False, True])
def test_a_scheduler_s_lists_follow_the_groups_of_a_zero_redundancy_optimizer(healthy, is_zero):
    got = on_ranks(healthy, 2, restore_merged_groups, secrets.token_hex(8), is_zero)
    assert got == [[1], [1]]
