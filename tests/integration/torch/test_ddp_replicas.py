"""Under DistributedDataParallel a snapshot stages only a rank's part of the model, if all ranks have that."""

import secrets
import threading
from types import SimpleNamespace

import torch
import torch.distributed as dist
from harness import PATIENCE
from torch import nn
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.nn.parallel import DistributedDataParallel
from torch_ranks import on_ranks

from shardline.torch import Checkpointer, replicas

WIDTH, RANKS = 1024, 3
WEIGHT_BYTES = 4 * WIDTH * WIDTH


def new_state(kind=torch.optim.AdamW, ignored=()):
    model = nn.Sequential(*(nn.Linear(WIDTH, WIDTH) for _ in range(RANKS)))
    DistributedDataParallel._set_params_and_buffers_to_ignore_for_model(model, list(ignored))
    wrapper = DistributedDataParallel(model)
    return {"model": wrapper, "optimizer": kind(wrapper.parameters())}


def train(state):
    state["model"](torch.randn(2, WIDTH) + dist.get_rank()).square().mean().backward()
    state["optimizer"].step()
    state["optimizer"].zero_grad()


def tensors_of(state):
    optimizer = getattr(state["optimizer"], "optim", state["optimizer"])
    moments = (optimizer.state.get(each, {}) for each in state["model"].parameters())
    return [*state["model"].parameters(), *(entry[key] for entry in moments for key in sorted(entry))]


def assert_restores(ckpt, state, step="held", **options):
    other = new_state(**options)
    assert ckpt.restore(other, step) is not None
    assert all(torch.equal(*pair) for pair in zip(tensors_of(state), tensors_of(other), strict=True))


def staged_weights(ckpt):
    """How many layers' weights would fit in the largest arena."""
    return max(slot._arena.capacity for slot in ckpt._stager._slots if slot._arena) // WEIGHT_BYTES


def hold(ckpt, step, state, agrees=True):
    outcome = ckpt.snapshot(step, state).wait(PATIENCE)
    if agrees:
        ckpt._replicas._offers._counting.join(PATIENCE)
    return outcome.status, outcome.reason


def snapshot_and_flip_a_bit(store, run):
    with Checkpointer(store, run, host=f"{run}-{dist.get_rank()}") as ckpt:
        ckpt.restore(state := new_state())
        for step in range(1, 6):
            train(state)
            assert hold(ckpt, step, state)[0] == "held"
        staged = staged_weights(ckpt)
        assert_restores(ckpt, state)
    with Checkpointer(store, run, host=f"{run}-{dist.get_rank()}") as ckpt:
        assert_restores(ckpt, state, 5)  # which `close` has committed from the ranks' shares
        assert hold(ckpt, 6, state)[0] == "held"
        if dist.get_rank() == 1:
            state["model"].module[2].weight.data.view(torch.int32)[100, 7] ^= 1 << 20
        save = ckpt.save(7, state).wait(PATIENCE)
        return staged, [(save.status, save.reason), hold(ckpt, 8, state)]


def test_each_rank_stages_its_share_and_a_flipped_bit_is_blamed_on_its_rank(healthy):
    for staged, outcomes in on_ranks(healthy, RANKS, snapshot_and_flip_a_bit, run := secrets.token_hex(8)):
        assert staged == 3  # of the nine that it holds
        for status, reason in outcomes:
            assert status == "failed" and f"outvote rank 1 on host '{run}-1'" in reason


def leave_the_model_out(store, run):
    train(state := new_state())
    alone = {"a": 1} | (state if dist.get_rank() == 0 else {})
    with Checkpointer(store, f"{run}-alone") as ckpt:
        ckpt.restore(state)
        assert [hold(ckpt, step, alone, agrees=False)[0] for step in (1, 2, 3)] == ["held"] * 3
        assert_restores(ckpt, state)
    with Checkpointer(store, run, compare_in_turns=True) as ckpt:
        assert [hold(ckpt, step, state)[0] for step in (1, 2)] == ["held"] * 2
        for each in state["model"].parameters() if dist.get_rank() == 0 else ():
            each.data += 1  # as when it swaps in an average of the weights
        ckpt.commit(3, alone)
        assert [hold(ckpt, step, alone, agrees=False)[0] for step in (4, 5)] == ["failed", "held"]
        other = new_state()
        assert ckpt.restore(other, "held") == 5
        pairs = zip(state["model"].parameters(), other["model"].parameters(), strict=True)
        assert all(torch.equal(own + (dist.get_rank() > 0), restored) for own, restored in pairs)


def test_some_ranks_may_leave_the_model_out_and_no_step_mixes_theirs_in(healthy):
    on_ranks(healthy, RANKS, leave_the_model_out, secrets.token_hex(8))


def save_on_some_ranks(store, run):
    train(state := new_state())
    with Checkpointer(store, run) as ckpt:
        assert [hold(ckpt, step, state)[0] for step in (1, 2)] == ["held"] * 2
        for step, ranks in enumerate([[0], [2], [1, 2], range(RANKS)], 3):
            train(state)
            own = {"a": 1} | (state if dist.get_rank() in ranks else {})
            assert ckpt.save(step, own, overlap=step % 2 == 1).wait(PATIENCE).status == "committed"
            assert_restores(ckpt, state, step)
        other = {"model": {"0.weight": torch.ones(WIDTH, WIDTH), "1.weight": torch.ones(3)}}
        ckpt.commit(7, {"a": 1} | (other if dist.get_rank() == 1 else {}))
        return sorted(ckpt.describe().tensors)


def test_a_save_after_such_snapshots_has_just_what_its_ranks_have_given(healthy):
    for names in on_ranks(healthy, RANKS, save_on_some_ranks, secrets.token_hex(8)):
        assert names == ["model.0.weight", "model.1.weight"]


def leave_it_out_of_two_at_once(store, run):
    train(state := new_state())
    alone = {"a": 1} | (state if dist.get_rank() == 0 else {})
    with Checkpointer(store, run) as ckpt:
        assert [hold(ckpt, step, state)[0] for step in (1, 2)] == ["held"] * 2
        if dist.get_rank():  # so rank 0 has begun both before either has an outcome
            dist.barrier()
        both = [ckpt.snapshot(step, alone) for step in (3, 4)]
        if not dist.get_rank():
            dist.barrier()
        reasons = [each.wait(PATIENCE).reason for each in both]
        return reasons, hold(ckpt, 5, alone, agrees=False)[0]


def test_the_snapshots_that_then_lack_a_replica_do_not_end_the_job(healthy):
    for reasons, status in on_ranks(healthy, RANKS, leave_it_out_of_two_at_once, secrets.token_hex(8)):
        assert ["No rank holds replica" in each for each in reasons] == [True, True] and status == "held"


def snapshot_beside_a_silent_store(store, run):
    """At first nobody gets an answer. Then rank 1's offers arrive, but it never hears of the others'."""
    train(state := new_state())
    real, staged, is_deaf = replicas.store_of, [], dist.get_rank() == 1

    def add(key, count):
        return min(real(dist.group.WORLD).add(key, count), 1 if is_deaf else RANKS)

    for number, adding in enumerate([lambda *_: threading.Event().wait(), add]):
        replicas.store_of = lambda _, adding=adding: SimpleNamespace(add=adding)
        with Checkpointer(store, f"{run}-{number}") as ckpt:
            assert {hold(ckpt, step, state, number and not is_deaf)[0] for step in range(1, 6)} == {"held"}
            staged.append(staged_weights(ckpt))
            assert_restores(ckpt, state)
    return staged


def test_a_rank_that_hears_nothing_from_the_process_group_s_store_stages_whole_copies(healthy):
    assert on_ranks(healthy, RANKS, snapshot_beside_a_silent_store, secrets.token_hex(8)) == [[9, 3], [9, 9], [9, 3]]


def zero(parameters):
    return ZeroRedundancyOptimizer(parameters, torch.optim.AdamW)


def by_hand(parameters):
    return torch.optim.AdamW(list(parameters)[2 * dist.get_rank() :][:2], lr=0)


def save_what_is_no_replica(store, run):
    for kind in zero, by_hand:
        train(state := new_state(kind))
        with Checkpointer(store, f"{run}-{kind.__name__}") as ckpt:
            assert {hold(ckpt, step, state, agrees=kind is zero)[0] for step in (1, 2)} == {"held"}
            moments = [each for each in ckpt.describe("held").tensors if each.endswith("weight.exp_avg")]
            assert len(moments) == RANKS
            if kind is zero:
                assert_restores(ckpt, state, kind=kind)
    train(state := new_state(ignored=["1.weight"]))
    with Checkpointer(store, f"{run}-ignored") as ckpt:
        status, reason = hold(ckpt, 1, state)
        assert status == "failed"
    with Checkpointer(store, run, may_differ=["*1.weight*"]) as ckpt:
        assert {hold(ckpt, step, state)[0] for step in (1, 2)} == {"held"}
    return reason


def test_split_optimizers_and_ignored_parameters_are_not_taken_for_replicas(healthy):
    for reason in on_ranks(healthy, RANKS, save_what_is_no_replica, secrets.token_hex(8)):
        assert "'model.1.weight' differs between ranks 0, 1, 2" in reason
