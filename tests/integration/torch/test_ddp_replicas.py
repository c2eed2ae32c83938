"""Under DistributedDataParallel a rank stages only its part of the model, whatever the other ranks' states have."""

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


def assert_restores(ckpt, state, **options):
    assert ckpt.restore(other := new_state(**options)) is not None
    assert all(torch.equal(*pair) for pair in zip(tensors_of(state), tensors_of(other), strict=True))


def staged_weights(ckpt):
    """How many layers' weights would fit in the largest arena."""
    return max(slot._arena.capacity for slot in ckpt._stager._slots if slot._arena) // WEIGHT_BYTES


def until_agreed(ckpt):
    ckpt._replicas._offers.wait(PATIENCE)
    assert not ckpt._replicas._offers.open


def commit_and_resume(store, run):
    replicas.PREPARE_SECONDS, staged = PATIENCE, []
    for start in "new", "resumed", "prepared":
        with Checkpointer(store, run if start != "prepared" else f"{run}-prepared") as ckpt:
            step = ckpt.restore(state := new_state()) or 0
            train(state)
            ckpt.prepare(state) if start == "prepared" else until_agreed(ckpt)
            for later in range(step + 1, step + (5 if start == "new" else 2)):
                assert ckpt.snapshot(later, state).wait(PATIENCE).status == "held"
                until_agreed(ckpt)
            staged.append(staged_weights(ckpt))
            ckpt.commit(later + 1, state)
            assert_restores(ckpt, state)
    with Checkpointer(store, run, host=f"{run}-{dist.get_rank()}") as ckpt:
        ckpt.restore(state)
        if dist.get_rank() == 1:
            state["model"].module[2].weight.data.view(torch.int32)[100, 7] ^= 1 << 20
        outcome = ckpt.save(20, state).wait(PATIENCE)
        return staged, outcome.status, outcome.reason


def test_each_rank_stages_its_share_and_a_flipped_bit_is_blamed_on_its_rank(healthy):
    for staged, status, reason in on_ranks(healthy, RANKS, commit_and_resume, run := secrets.token_hex(8)):
        assert staged == [3, 3, 3]  # of the nine that it holds
        assert status == "failed" and f"outvote rank 1 on host '{run}-1'" in reason


def leave_entries_out(store, run, at_first):
    state, names = new_state(), []
    with Checkpointer(store, run) as ckpt:
        holders = [*[range(RANKS)] * 2 * (not at_first), [0], [2], [1, 2], range(RANKS)]
        for step, ranks in enumerate(holders):
            train(state)
            own = {"step": step} | (state if dist.get_rank() in ranks else {})
            assert (outcome := ckpt.save(step, own, overlap=step % 2 == 1).wait(PATIENCE)).status == "committed", (
                outcome
            )
            if len(ranks) == RANKS and not at_first:
                until_agreed(ckpt)
            assert ckpt.restore(other := new_state() | {"step": 0}) == step
            assert all(torch.equal(*pair) for pair in zip(tensors_of(state), tensors_of(other), strict=True))
        # No stand-in may count if all ranks leave an entry out, or if one has another tensor under its name.
        ckpt.commit(10, {"step": 10})
        names.append([*ckpt.describe().tensors])
        other = {"model": {"0.weight": torch.ones(WIDTH, WIDTH), "1.weight": torch.ones(3)}}
        ckpt.commit(11, {"step": 11} | (other if dist.get_rank() == 1 else {}))
        names.append(sorted(ckpt.describe().tensors))
    return names


def test_some_ranks_may_leave_the_model_out_from_the_start_or_later(healthy):
    for at_first in True, False:
        for none, others in on_ranks(healthy, RANKS, leave_entries_out, secrets.token_hex(8), at_first):
            assert [name for name in none if name != "step"] == []
            assert [name for name in others if name != "step"] == ["model.0.weight", "model.1.weight"]


def commit_beside_a_silent_store(store, run):
    """Rank 1's offers arrive, but it never hears of the others'. So it stages all, and they stage their parts."""
    train(state := new_state())
    real, replicas.PREPARE_SECONDS, staged = replicas.store_of, PATIENCE, []
    replicas.store_of = lambda _: SimpleNamespace(add=lambda *_: threading.Event().wait())
    with Checkpointer(store, run) as ckpt:
        ckpt.commit(1, state)
        staged.append(staged_weights(ckpt))
        assert_restores(ckpt, state)
    is_deaf = dist.get_rank() == 1
    replicas.store_of = lambda group: SimpleNamespace(add=lambda *each: real(group).add(*each) * (not is_deaf))
    replicas.PREPARE_SECONDS *= not is_deaf
    with Checkpointer(store, f"{run}-mixed") as ckpt:
        ckpt.prepare(state)
        ckpt.commit(1, state)
        staged.append(staged_weights(ckpt))
        assert_restores(ckpt, state)
    return staged


def test_a_rank_that_hears_nothing_from_the_process_group_s_store_stages_whole_copies(healthy):
    assert on_ranks(healthy, RANKS, commit_beside_a_silent_store, secrets.token_hex(8)) == [[9, 3], [9, 9], [9, 3]]


def zero(parameters):
    return ZeroRedundancyOptimizer(parameters, torch.optim.AdamW)


def by_hand(parameters):
    return torch.optim.AdamW(list(parameters)[2 * dist.get_rank() :][:2], lr=0)


def save_what_is_no_replica(store, run):
    for kind in zero, by_hand:
        train(state := new_state(kind))
        with Checkpointer(store, f"{run}-{kind.__name__}") as ckpt:
            ckpt.commit(1, state)
            moments = [each for each in ckpt.describe().tensors if each.endswith("weight.exp_avg")]
            assert len(moments) == RANKS
            if kind is zero:
                assert_restores(ckpt, state, kind=kind)
    train(state := new_state(ignored=["1.weight"]))
    with Checkpointer(store, f"{run}-ignored") as ckpt:
        reason = (outcome := ckpt.save(1, state).wait(PATIENCE)).reason
        assert outcome.status == "failed"
    with Checkpointer(store, run, may_differ=["*1.weight*"]) as ckpt:
        ckpt.commit(1, state)
    return reason


def test_split_optimizers_and_ignored_parameters_are_not_taken_for_replicas(healthy):
    for reason in on_ranks(healthy, RANKS, save_what_is_no_replica, secrets.token_hex(8)):
        assert "'model.1.weight' differs between ranks 0, 1, 2" in reason
