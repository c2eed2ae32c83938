"""Restores on the same world size in which a scheduler gets values that do not belong to it, or lacks its own."""

import secrets

import torch
import torch.distributed as dist
from harness import PATIENCE
from open_bugs import beside_a_control, demand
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
        except KeyError as error:
            return repr(error)
    return vars(state["scheduler"]).get(attribute)


def restore_step_size(store, run, before, after, has_optimizer):
    rank = dist.get_rank()
    saved = state_of(before.split()[rank], lambda each: StepLR(each, 10 + rank), has_optimizer)
    state = state_of(after.split()[rank], lambda each: StepLR(each, 99), has_optimizer)
    return restored_attribute(store, run, saved, state, "step_size")


def demand_right_or_refused(got, wanted):
    demand(all(each in (right, "refused") for each, right in zip(got, wanted, strict=True)), f"The ranks got {got}.")


def swapped(stages):
    return " ".join(reversed(stages.split()))


@beside_a_control("stages", "A B", "Ab B", reason="A copy of a layer counts as the layer.")
def test_a_moved_stage_gets_its_schedule_though_the_other_had_a_copy_of_its_layers(healthy, stages):
    got = on_ranks(healthy, 2, restore_step_size, secrets.token_hex(8), stages, swapped(stages), True)
    demand_right_or_refused(got, [11, 10])


def restore_moved_classes(store, run, stages):
    makers = [lambda each: StepLR(each, 5), lambda each: SequentialLR(each, [ConstantLR(each), StepLR(each, 5)], [3])]
    rank = dist.get_rank()
    saved, state = (state_of(stages.split()[stage], makers[stage]) for stage in (rank, 1 - rank))
    return restored_attribute(store, run, saved, state, "_milestones")


@beside_a_control("stages", "A B", "Ab B", reason="The scheduler is given the state of the other stage's class.")
def test_a_moved_stage_s_scheduler_loads_though_the_other_had_a_copy_of_its_layers(healthy, stages):
    demand_right_or_refused(on_ranks(healthy, 2, restore_moved_classes, secrets.token_hex(8), stages), [[3], None])


@beside_a_control("stages", "TA TB", "Ta Tb", reason="The scheduler drives what it did, so it goes by the rank.")
def test_a_moved_stage_gets_its_schedule_for_a_layer_that_both_stages_train(healthy, stages):
    got = on_ranks(healthy, 2, restore_step_size, secrets.token_hex(8), stages, swapped(stages), True)
    demand_right_or_refused(got, [11, 10])


@beside_a_control("after", "A0 A1", "A1 A1", reason="The tensors beside the model make it pass for the other replica.")
def test_a_replica_keeps_its_schedule_though_it_reads_another_s_tensor_in_place_of_its_own(healthy, after):
    got = on_ranks(healthy, 2, restore_step_size, secrets.token_hex(8), "A0 A1", after, False)
    demand_right_or_refused(got, [10, 11])


def restore_a_later_attribute(store, run, after):
    rank = dist.get_rank()
    saved, state = (state_of(each.split()[rank], lambda each: StepLR(each, 5)) for each in ("A0 B", after))
    vars(saved["scheduler"]).update({"restarts": 3} if rank else {})
    return restored_attribute(store, run, saved, state, "restarts")


@beside_a_control("after", "A0 B", "A0 B0", reason="It gets only the keys that it has or that all stages saved.")
def test_a_stage_keeps_an_attribute_of_its_scheduler_though_it_reads_another_s_tensor(healthy, after):
    demand_right_or_refused(on_ranks(healthy, 2, restore_a_later_attribute, secrets.token_hex(8), after), [None, 3])


def restore_milestones(store, run, after):
    rank = dist.get_rank()
    saved = state_of(["A0", "B"][rank], lambda each: MultiStepLR(each, [3 + rank]))
    state = state_of(after.split()[rank], lambda each: MultiStepLR(each, [3]))
    return restored_attribute(store, run, saved, state, "milestones")


@beside_a_control("after", "A0 B", "A0 B0", reason="Milestones are keys, and it gets those that it has.")
def test_a_stage_keeps_its_milestones_though_it_reads_another_s_tensor(healthy, after):
    demand_right_or_refused(on_ranks(healthy, 2, restore_milestones, secrets.token_hex(8), after), [{3: 1}, {4: 1}])


def restore_merged_groups(store, run, is_zero):
    def state_with(count):
        model = nn.ParameterList([torch.ones(2), torch.ones(2)])
        groups = [{"params": list(model)[first::count]} for first in range(count)]
        optimizer = ZeroRedundancyOptimizer(groups, torch.optim.SGD, lr=1) if is_zero else torch.optim.SGD(groups, 1)
        return {"model": model, "optimizer": optimizer, "scheduler": StepLR(optimizer, 5)}

    return restored_attribute(store, run, state_with(2), state_with(1), "base_lrs")


@beside_a_control("is_zero", False, True, reason="The restore knows the optimizer only by its stand-in.")
def test_a_scheduler_s_lists_follow_the_groups_of_a_zero_redundancy_optimizer(healthy, is_zero):
    got = on_ranks(healthy, 2, restore_merged_groups, secrets.token_hex(8), is_zero)
    demand(got == [[1], [1]], f"The ranks got {got}.")
