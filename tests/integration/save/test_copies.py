"""Copies of a tensor that differ fail the save, unless the job has said that one rank's will do."""

import math
import secrets
from typing import Any

import numpy as np
import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from harness import COMMITTED, PATIENCE, Cluster, Job, State, on_every_rank, split, tensor_of
from numpy.typing import NDArray
from torch_ranks import Remote, has_torch, on_ranks

import shardline.torch
from shardline import Checkpointer, InvalidInputError, Outcome, Shard
from shardline.agent.save.host_layout import HostLayout
from shardline.format.tables import unpack_layout
from shardline.limits import KIB, MIB
from shardline.plan.fingerprints import TURNS, turn_at, turns_of
from shardline.torch.tensors import OnDevice
from shardline.worker.copy_thread import CopyThread
from shardline.worker.save.staging import Stager

SMALL_BYTES, MANY_BYTES = 64 * KIB, 16 * MIB
LARGE = (MANY_BYTES // 4096 + 1024, 1024)
"""Of int32. Each replica writes a part of it."""
COPY_THREAD = CopyThread()


def replica(data: Any, rank: int, replicas: int = 2) -> Shard:
    return Shard(data, data.shape, (0,) * len(data.shape), rank, replicas)


def changed(array: NDArray[Any], where: Any) -> NDArray[Any]:
    other = array.copy()
    other[where] += 1
    return other


def on_device(array: NDArray[Any]) -> OnDevice:
    return OnDevice(Remote(torch.from_numpy(array)))


def outcome_of_saving(cluster: Cluster, states: list[State], **options: Any) -> Outcome:
    with cluster.launch(secrets.token_hex(8), len(states), **options) as job:
        return job.save(1, states.__getitem__)


def assert_fails_for(outcome: Outcome, name: str, ranks: str = "ranks 0, 1", has_majority: bool = False) -> None:
    assert outcome.status == "failed"
    assert f"{name!r} differs between {ranks}, which" in outcome.reason
    assert ("outvote" if has_majority else "`may_differ`") in outcome.reason
    assert "PerRank" in outcome.reason


def fingerprints_differ(*states: State) -> bool:
    """This needs no store."""
    taken = set()
    for rank, state in enumerate(states):
        copy = Stager(rank, len(states), COPY_THREAD).plan(state, 1)
        host = HostLayout([rank], [copy.layout])
        found = host.samples([copy.make(math.inf) or b""])
        host.add_fingerprints(found, [copy.arena], np.arange(len(host)))
        taken.add(found.tobytes())
    return len(taken) > 1


@pytest.mark.parametrize("shape", [(4,), (100, 100), LARGE])
@pytest.mark.parametrize("hosts", [1, 2])
def test_one_item_of_an_undeclared_copy_fails_the_save(healthy: Cluster, shape: tuple[int, ...], hosts: int) -> None:
    same = tensor_of(1, shape)
    copies = [same, same, changed(same, (1,) * len(shape))]
    states: list[State] = [{"a": same, "w": copy, "z": split(same, rank, 3)} for rank, copy in enumerate(copies)]
    assert_fails_for(outcome := outcome_of_saving(healthy, states, hosts=hosts), "w", "ranks 0, 2", has_majority=True)
    assert f"outvote rank 2 on host '{healthy.host(f'host-{hosts - 1}')}'" in outcome.reason


@pytest.mark.parametrize("shape", [(), (4,), (100, 100), (4096, 512)])
@pytest.mark.parametrize("home", [np.asarray, on_device], ids=["host", "device"])
def test_one_item_of_a_declared_replica_fails_the_save(healthy: Cluster, shape: tuple[int, ...], home: Any) -> None:
    same = tensor_of(1, shape)
    copies = [same, changed(same, (1,) * len(shape))]
    assert_fails_for(outcome_of_saving(healthy, [{"w": replica(home(copies[n]), n)} for n in range(2)]), "w")


@pytest.mark.parametrize("replicas", [(2, 2), (1, 2)], ids=["declared", "declared by some"])
def test_a_few_percent_of_a_large_replica_fail_the_save(healthy: Cluster, replicas: tuple[int, int]) -> None:
    same = tensor_of(1, LARGE)
    for other, status in ((same, "committed"), (changed(same, slice(20, 160)), "failed")):
        states: list[State] = [{"w": replica(same, 0, replicas[0])}, {"w": replica(on_device(other), 1, replicas[1])}]
        assert outcome_of_saving(healthy, states).status == status


def test_small_replicas_are_compared_in_full_however_many_there_are() -> None:
    same = tensor_of(1, (SMALL_BYTES // 4,))
    names = [f"w{number:04}" for number in range(2 * MANY_BYTES // SMALL_BYTES)]
    first, second = ({name: replica(same, rank) for name in names} for rank in range(2))
    assert not fingerprints_differ(first, second)
    assert fingerprints_differ(first, second | {names[-1]: replica(changed(same, 777), 1)})


def test_every_byte_of_a_small_replica_counts() -> None:
    same = np.zeros((7, 29), np.uint8)
    for place in np.ndindex(same.shape):
        other = np.asfortranarray(changed(same, place))
        assert fingerprints_differ({"w": replica(same, 0)}, {"w": replica(other, 1)})


@pytest.mark.parametrize("where", [4000, (5, 7), (-5, 7)], ids=["row", "first item", "last item"])
@pytest.mark.parametrize("home", [np.asarray, on_device], ids=["host", "device"])
def test_a_difference_in_one_place_of_a_large_replica_fails_the_save(healthy: Cluster, where: Any, home: Any) -> None:
    same = tensor_of(1, LARGE)
    states: list[State] = [{"w": replica(home(same), 0)}, {"w": replica(home(changed(same, where)), 1)}]
    assert fingerprints_differ(*states)
    with healthy.launch(secrets.token_hex(8), 2) as job:
        assert_fails_for(job.save(1, states.__getitem__), "w")


def test_equal_copies_pass_whatever_their_strides_and_their_holders_other_boxes(healthy: Cluster) -> None:
    same, filler = tensor_of(1, (1024, 1024)), np.zeros(MIB, np.uint8)
    fillers = {f"f{number}": [replica(filler, 0), replica(filler, 1)] for number in range(MANY_BYTES // MIB)}
    states: list[State] = [
        {"w": replica(same, 0, 3), "bare": same},
        {"w": replica(np.asfortranarray(same), 1, 3), "bare": same[::-1].copy()[::-1]} | fillers,
        {"w": replica(on_device(np.asfortranarray(same)), 2, 3), "bare": replica(on_device(same), 0, 1)} | fillers,
    ]
    assert outcome_of_saving(healthy, states) == COMMITTED


def test_pipeline_stages_do_not_get_each_other_s_moments(healthy: Cluster) -> None:
    def stage(rank: int) -> State:
        model = torch.nn.ModuleDict({f"layer{rank}": torch.nn.Linear(128, 128)})
        optimizer = torch.optim.AdamW(model.parameters())
        model[f"layer{rank}"](torch.randn(4, 128)).square().sum().backward()
        optimizer.step()
        return {"model": model, "optimizer": optimizer.state_dict()}  # This has only the parameters' positions.

    def join(rank: int) -> Checkpointer:
        options = {"rank": rank, "world_size": 2, "launch": "a", "host": healthy.host("host-0"), "timeout": PATIENCE}
        return shardline.torch.Checkpointer(healthy.store, "pipeline-stages", process_group=None, **options)

    with Job(on_every_rank(range(2), join)) as job:
        assert_fails_for(job.save(1, stage), "optimizer.state.0.exp_avg")


def test_a_tensor_that_may_differ_comes_whole_from_the_first_copy(healthy: Cluster) -> None:
    shape = (2048, 1024)

    def state(rank: int) -> State:
        own = tensor_of(rank, shape)
        halves = [split(own, half, 2) for half in range(2)]
        declared = [Shard(each.data, shape, each.offset, rank, 3) for each in halves]
        return {"bn": {"bare": own, "cut": replica(own, rank, 3), "boxes": halves, "both": declared}, "x[0]": own}

    with healthy.launch(secrets.token_hex(8), 3, may_differ=["bn.*", "x[0]", "seed"]) as job:
        assert job.save(1, lambda rank: state(rank) | {"seed": rank}) == COMMITTED
        restored = [{name: np.zeros(shape, np.int32) for name in state(0)["bn"]} for _ in range(3)]
        job.each(lambda ckpt: ckpt.restore({"bn": restored[ckpt.rank]}))
        assert [name for name, array in restored[2].items() if not np.array_equal(array, tensor_of(0, shape))] == []
        assert_fails_for(job.save(2, lambda rank: state(rank) | {"w": tensor_of(rank)}), "w", "ranks 0, 1, 2")


def test_ranks_must_agree_on_what_may_differ(healthy: Cluster) -> None:
    def join(rank: int) -> Checkpointer:
        return healthy.join("other-patterns", rank, 2, "a", "host-0", may_differ=[["w"], ["v"]][rank])

    with Job(on_every_rank(range(2), join)) as job:
        outcome = job.save(1, lambda rank: {"w": replica(tensor_of(1, (1024, 1024)), rank)})
    assert outcome.status == "failed"
    assert "`may_differ` names 'w' on rank 0, but not on rank 1" in outcome.reason


@pytest.mark.parametrize("patterns", ["*.running_mean", b"*", True, None, [1], [["w"]]])
def test_may_differ_must_be_a_list_of_patterns(patterns: Any) -> None:
    with pytest.raises(InvalidInputError, match="`may_differ` must be a list"):
        Checkpointer("shardline://127.0.0.1:1", "run", rank=0, world_size=1, launch="a", may_differ=patterns)


def save_batch_norm(store: str, host: str) -> tuple[str, bool]:
    torch.manual_seed(0)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.BatchNorm1d(4), broadcast_buffers=False)
    model(torch.randn(8, 4) + dist.get_rank()).sum().backward()
    options: dict[str, Any] = {"host": host, "timeout": PATIENCE}
    with shardline.torch.Checkpointer(store, "batch-norm-refused", **options) as ckpt:
        outcome = ckpt.save(1, {"model": model}).wait(PATIENCE)
        reason = f"{outcome.status}: {outcome.reason}"
    options["may_differ"] = ["*.running_mean", "*.running_var"]
    with shardline.torch.Checkpointer(store, "batch-norm", **options) as ckpt:
        is_committed = ckpt.save(1, {"model": model}).wait(PATIENCE) == COMMITTED
    # Without collectives DCP cannot drop the copies, so they all reach the store.
    writer = shardline.torch.StorageWriter(store, "batch-norm-dcp", 1, **options)
    dcp.save({"model": model}, storage_writer=writer, **({"use_collectives": False} if has_torch(2, 9) else {}))
    return reason, is_committed


def test_batch_norm_statistics_that_ddp_does_not_broadcast_need_the_option(healthy: Cluster) -> None:
    for reason, is_committed in on_ranks(healthy, 2, save_batch_norm, healthy.host("host-0")):
        assert "'model.running_mean' differs between ranks 0, 1" in reason
        assert is_committed
    assert healthy.steps("batch-norm-dcp") == [1]


@pytest.mark.parametrize("home", [np.asarray, on_device], ids=["host", "device"])
def test_in_turns_a_snapshot_finds_a_difference_at_its_turn_and_a_save_at_once(healthy: Cluster, home: Any) -> None:
    same = tensor_of(1, (1024, 1024))
    copies = [same, same, changed(same, (1, 1))]

    def state(rank: int) -> State:
        return {"w": replica(home(copies[rank]), rank, 3), "by_some": replica(home(same), rank % 2, 2 - rank // 2)}

    (turn,) = turns_of(unpack_layout(Stager(0, 1, COPY_THREAD).plan({"w": same}, 1).layout))[:1]
    steps = range(TURNS, 100 * TURNS, TURNS)
    assert {turn_at(step) for step in steps} == set(range(TURNS))
    early = next(step for step in steps if turn_at(step) != turn)
    due = next(step for step in steps if step > early and turn_at(step) == turn)
    with healthy.launch(secrets.token_hex(8), 3, compare_in_turns=True) as job:
        for step, status in (early, "held"), (due, "failed"):
            found = job.each(lambda ckpt, step=step: ckpt.snapshot(step, state(ckpt.rank)).wait(PATIENCE).status)
            assert set(found) == {status}
        assert_fails_for(job.save(due + 1, state), "w", "ranks 0, 2", has_majority=True)
        copies[2] = same
        assert job.save(due + 2, state) == COMMITTED
