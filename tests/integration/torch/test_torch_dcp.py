"""The store's promises, through `dcp.save`, `dcp.async_save` and `dcp.load`. Resharding is in test_torch_sharded."""

import os
import secrets
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from harness import PATIENCE, Cluster, eventually, in_background, on_every_rank
from proxy import PUT, before_nodes, holding
from torch.distributed.checkpoint.default_planner import _EmptyStateDictLoadPlanner
from torch.distributed.checkpoint.state_dict import get_optimizer_state_dict
from torch.distributed.checkpoint.state_dict_loader import _load_state_dict
from torch.distributed.tensor import Shard
from torch_ranks import has_torch, is_identical, mesh_of, on_ranks, random_tensor, spread

import shardline
from shardline.torch import Checkpointer, StorageReader, StorageWriter
from shardline.torch.dcp.launches import RankInfo, WriterJob, job_of
from shardline.worker.save.continuity import ProcessMemory


def state_at(step: int) -> Any:
    weight = spread(random_tensor(step, (50, 900)), mesh_of(-1), [Shard(0)])
    return {"model": {"w": weight, "b": random_tensor(step, (3,))}, "groups": [{"betas": (0.9, step)}]}


def assert_is_at(state: Any, step: int) -> None:
    assert is_identical(state["model"]["w"].full_tensor(), random_tensor(step, (50, 900)))
    assert is_identical(state["model"]["b"], random_tensor(step, (3,)))
    assert state["groups"] == [{"betas": (0.9, step)}]


def save_steps(store: str, run: str, way: str, steps: range) -> None:
    """A torch that lacks the way's option saves without it."""
    for step in steps:
        options: Any = {"storage_writer": StorageWriter(store, run, step, keep_last=2)}
        if way == "process" and has_torch(2, 7):
            options["async_checkpointer_type"] = dcp.state_dict_saver.AsyncCheckpointerType.PROCESS
        elif way == "cached plans" and has_torch(2, 7):
            options["planner"] = dcp.DefaultSavePlanner(enable_plan_caching=True)
        elif way == "no collectives" and has_torch(2, 9):
            options["use_collectives"] = False
        if way in ("thread", "process"):
            dcp.async_save(state_at(step), **options).result()
        else:
            dcp.save(state_at(step), **options)


def load_steps(store: str, run: str) -> None:
    for asked, step in [(None, 3), (2, 2)]:
        dcp.load(state := state_at(0), storage_reader=(reader := StorageReader(store, run, asked)))
        assert_is_at(state, step)
        assert reader.step == step
    with pytest.raises(dcp.CheckpointException, match="has no step 1; its latest is 3"):
        dcp.load(state_at(0), storage_reader=StorageReader(store, run, 1))
    state = state_at(0)
    with Checkpointer(store, run, read_only=True) as ckpt:
        assert ckpt.restore(state) == 3
    assert_is_at(state, 3)


@pytest.mark.parametrize("way", ["plain", "thread", "process", "cached plans", "no collectives"])
def test_each_way_of_saving_commits_and_retires(healthy: Cluster, way: str) -> None:
    run = secrets.token_hex(8)
    on_ranks(healthy, 2, save_steps, run, way, range(1, 4))
    assert healthy.steps(run) == [2, 3]
    on_ranks(healthy, 3, load_steps, run)


def save_in_every_way(store: str, run: str) -> None:
    ways = ["cached plans", "process", "cached plans", "ours", "process", "plain", "ours", "no collectives", "thread"]
    for step, way in enumerate(ways):
        if way == "ours":
            with Checkpointer(store, run) as ckpt:
                assert ckpt.restore(state_at(0)) == step - 1
                assert ckpt.save(step, state_at(step)).wait(PATIENCE).status == "committed"
        else:
            save_steps(store, run, way, range(step, step + 1))
    writer = StorageWriter(store, run, 9, keep_last=1)  # too late to count
    for step in (2, 3):
        dcp.save(state_at(step), storage_writer=writer)
    dcp.load(state := state_at(0), storage_reader=StorageReader(store, run))
    assert_is_at(state, 3)


def test_a_job_that_changes_its_way_of_saving_does_not_fence_itself(healthy: Cluster) -> None:
    on_ranks(healthy, 2, save_in_every_way, run := secrets.token_hex(8))
    assert healthy.steps(run) == [8, 9]


def newer_job(store: str, run: str) -> shardline.Checkpointer:
    """It stands for a job in other processes, so it shares no memory with this one."""
    with mock.patch("shardline.worker.link.agent_client.memory_of", lambda *_: ProcessMemory()):
        newer = shardline.Checkpointer(store, run, rank=dist.get_rank(), world_size=2, launch="of a newer job")
    newer.restore({})
    return newer


def save_plainly_between_writers(store: str, run: str) -> None:
    for step, way in enumerate(["process", "plain"]):
        save_steps(store, run, way, range(2 * step, 2 * step + 1))
        with shardline.Checkpointer(store, run, rank=dist.get_rank(), world_size=2, launch=f"plain-{step}") as ckpt:
            assert ckpt.save(2 * step + 1, {}).wait(PATIENCE).status == "committed"
    save_steps(store, run, "plain", range(4, 5))


def test_any_checkpointer_takes_over_from_a_writer_in_either_process_and_hands_back(healthy: Cluster) -> None:
    on_ranks(healthy, 2, save_plainly_between_writers, run := secrets.token_hex(8))
    assert healthy.steps(run) == [3, 4]


def turn_once_fenced(store: str, run: str, before: str, ways: list[str]) -> None:
    if before == "ours":
        with Checkpointer(store, run) as ckpt:
            ckpt.restore({})
    elif before == "load":  # it has no launch that could be fenced, only the age of its load
        dcp.load(state_at(0), storage_reader=StorageReader(store, run))
    else:
        save_steps(store, run, before, range(1, 2))
    with newer_job(store, run) as newer:
        assert newer.save(2, {}).wait(PATIENCE).status == "committed"
        for way in ways:
            with pytest.raises((dcp.CheckpointException, shardline.LaunchError), match="fenced"):
                save_steps(store, run, way, range(3, 4))
        assert newer.save(4, {}).wait(PATIENCE).status == "committed"


@pytest.mark.parametrize(
    ("before", "ways"),
    [
        ("plain", ["process", "plain"]),
        ("process", ["no collectives", "cached plans"]),
        ("ours", ["plain"]),
        ("load", ["plain", "process"]),
    ],
)
def test_a_fenced_job_stays_fenced_in_every_way_of_saving(healthy: Cluster, before: str, ways: list[str]) -> None:
    run = secrets.token_hex(8)
    if before == "load":
        on_ranks(healthy, 2, save_steps, run, "plain", range(1, 2))
    on_ranks(healthy, 2, turn_once_fenced, run, before, ways)
    assert 3 not in healthy.steps(run)


def test_a_job_that_turns_to_another_way_while_its_successor_starts_cannot_fence_the_successor(
    cluster: Cluster,
) -> None:
    nodes, job, state = before_nodes(cluster), WriterJob(cluster.store, "run"), {"w": np.ones(9)}
    with cluster.join("run", 0, 1, "old", "host-0") as old:
        old.restore({})
        with holding(nodes, PUT) as upload:
            old.save(1, state)
            upload.wait()
            with mock.patch("shardline.worker.link.agent_client.memory_of", lambda *_: ProcessMemory()):
                successor = cluster.closing(cluster.join("run", 0, 1, "new", "host-1"))
            restored = in_background(lambda: successor.restore({}))
            turned = cluster.closing(job.join(RankInfo(0, 1, "another-way"), {"host": "host-0"}).checkpointer)
        assert restored.result(PATIENCE) == 1
    assert turned.save(2, state).wait(PATIENCE).status == "committed"
    assert successor.save(2, state).wait(PATIENCE).status == "committed"
    eventually(lambda: turned._protocol.fenced)
    third = cluster.closing(job.join(RankInfo(0, 1, "a-third-way"), {"host": "host-0"}).checkpointer)
    outcome = third.save(3, state).wait(PATIENCE)
    assert outcome.status == "failed" and "fenced" in outcome.reason


def start_afresh(store: str, run: str) -> None:
    with pytest.raises(dcp.CheckpointException, match="without having restored"):
        save_steps(store, run, "plain", range(1, 2))


def load_and_go_on(store: str, run: str, way: str) -> None:
    dcp.load(state_at(0), storage_reader=StorageReader(store, run, 2))
    if way == "ours":
        with Checkpointer(store, run, keep_last=2) as ckpt:
            for step in (3, 4):
                assert ckpt.save(step, state_at(step)).wait(PATIENCE).status == "committed"
    else:
        save_steps(store, run, way, range(3, 5))


@pytest.mark.parametrize("way", ["plain", "process", "ours"])
def test_a_job_may_save_over_a_run_only_once_it_has_loaded_from_it(healthy: Cluster, way: str) -> None:
    on_ranks(healthy, 2, save_steps, run := secrets.token_hex(8), "plain", range(2, 4))
    on_ranks(healthy, 2, start_afresh, run)
    assert healthy.steps(run) == [2, 3]
    on_ranks(healthy, 2, load_and_go_on, run, way)
    assert healthy.steps(run) == [3, 4]


def test_ranks_may_be_threads_and_one_may_be_replaced(healthy: Cluster) -> None:
    """Takes DCP's steps by hand, as it would over a process group of threads."""
    run, host = secrets.token_hex(8), healthy.host("host-0")

    def save(step: int) -> str:
        writers = [StorageWriter(healthy.store, run, step, host=host, timeout=PATIENCE) for _ in range(2)]
        planners = [dcp.DefaultSavePlanner() for _ in writers]
        for rank in range(2):
            planners[rank].set_up_planner({f"w{rank}": torch.ones(3)})
            writers[rank].set_up_storage_writer(rank == 0, rank=rank)
        plans = [writers[rank].prepare_local_plan(planners[rank].create_local_plan()) for rank in range(2)]
        plans = writers[0].prepare_global_plan(plans)
        on_every_rank(range(2), lambda rank: writers[rank].write_data(plans[rank], planners[rank]))
        return str(plans[0].storage_data.launch)

    try:
        first, second = save(1), save(2)
        job_of(healthy.store, run).leave(1)
        assert first == second != save(3)
    finally:
        job_of(healthy.store, run).leave_all()
    assert healthy.steps(run) == [1, 2, 3]


def load_around_a_commit(store: str, run: str) -> None:
    class Interrupted(StorageReader):
        def read_metadata(self) -> dcp.Metadata:
            early = super().read_metadata() if dist.get_rank() == 0 else None
            save_steps(store, run, "plain", range(2, 5))
            return early or super().read_metadata()

    save_steps(store, run, "plain", range(1, 2))
    dcp.load(state := state_at(0), storage_reader=Interrupted(store, run))
    assert_is_at(state, 4)


def test_ranks_load_one_step_though_commits_land_between_their_looks(healthy: Cluster) -> None:
    on_ranks(healthy, 2, load_around_a_commit, secrets.token_hex(8))


def fail_on_one_rank(store: str, run: str) -> None:
    state = state_at(1) | ({"odd": Path()} if dist.get_rank() else {})
    with pytest.raises(dcp.CheckpointException, match="'odd' cannot be saved"):
        dcp.save(state, storage_writer=StorageWriter(store, run, 1))
    save_steps(store, run, "plain", range(2, 3))
    with newer_job(store, run) as newer:
        newer.save(3, {})
    with pytest.raises(dcp.CheckpointException, match="fenced"):
        dcp.save(state_at(4), storage_writer=StorageWriter(store, run, 4))


def test_a_save_that_fails_or_is_fenced_raises_and_is_not_visible(healthy: Cluster) -> None:
    on_ranks(healthy, 2, fail_on_one_rank, run := secrets.token_hex(8))
    assert healthy.steps(run) == [2, 3]


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
def test_one_process_loads_another_dtype_a_part_or_everything(healthy: Cluster) -> None:
    on_ranks(healthy, 2, save_steps, run := secrets.token_hex(8), "plain", range(1, 2))
    state: Any = {"model": {"b": torch.zeros(3, dtype=torch.float64), "new": torch.zeros(1)}}
    partial = dcp.DefaultLoadPlanner(allow_partial_load=True)
    dcp.load(state, storage_reader=StorageReader(healthy.store, run), planner=partial)
    assert is_identical(state["model"]["b"], random_tensor(1, (3,)).double())
    _load_state_dict(state := {}, StorageReader(healthy.store, run), planner=_EmptyStateDictLoadPlanner(), no_dist=True)
    assert (state["groups"], sorted(state["model"])) == ([{"betas": (0.9, 1)}], ["b", "w"])
    assert is_identical(state["model"]["w"], random_tensor(1, (50, 900)))


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
def test_rot_beyond_repair_is_an_error(cluster: Cluster) -> None:
    on_ranks(cluster, 2, save_steps, "run", "plain", range(1, 2))
    for path in cluster.fragments("run"):
        if (size := path.stat().st_size) > 10_000:
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), b"rot", size // 3)
    reader = StorageReader(cluster.store, "run", timeout=PATIENCE)
    with pytest.raises(dcp.CheckpointException, match="DataLossError"):
        dcp.load({"model": {"w": torch.zeros(50, 900)}}, storage_reader=reader)


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
def test_a_fresh_optimizer_is_refused_where_it_would_get_no_moments(healthy: Cluster) -> None:
    run, host, weight = secrets.token_hex(8), healthy.host("host-0"), torch.ones(2, requires_grad=True)
    old, new = torch.optim.AdamW([weight]), torch.optim.AdamW([weight])
    weight.sum().backward()
    old.step()
    dcp.save({"optimizer": old}, storage_writer=StorageWriter(healthy.store, run, 1, host=host))
    job_of(healthy.store, run).leave_all()
    with pytest.raises(dcp.CheckpointException, match=r"'optimizer\.state' is empty"):
        dcp.load({"optimizer": new}, storage_reader=StorageReader(healthy.store, run, host=host))


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
@pytest.mark.parametrize("is_partial", [False, True])
def test_a_load_of_an_optimizer_that_is_stored_by_name_says_what_to_do(healthy: Cluster, is_partial: bool) -> None:
    run, host, model = secrets.token_hex(8), healthy.host("host-0"), torch.nn.Linear(2, 2)
    state = {"model": model, "optimizer": (optimizer := torch.optim.AdamW(model.parameters()))}
    model(torch.ones(2)).sum().backward()
    optimizer.step()
    with Checkpointer(healthy.store, run, host=host) as ckpt:
        ckpt.commit(1, state)
    planner = dcp.DefaultLoadPlanner(allow_partial_load=is_partial)
    with pytest.raises(dcp.CheckpointException, match=r"'optimizer' was saved .*`shardline\.torch\.Checkpointer`"):
        dcp.load(state, storage_reader=StorageReader(healthy.store, run, host=host), planner=planner)
    dcp.load({"model": model}, storage_reader=StorageReader(healthy.store, run, host=host))


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
def test_a_load_waits_for_the_rescue_of_a_run_that_has_only_snapshots(healthy: Cluster) -> None:
    run, host, state = secrets.token_hex(8), healthy.host("host-0"), {"w": torch.zeros(3)}
    program = (
        "import sys, numpy, shardline\n"
        "ckpt = shardline.Checkpointer(*sys.argv[1:3], rank=0, world_size=1, launch='a', host=sys.argv[3])\n"
        "print(ckpt.snapshot(7, {'w': numpy.ones(3, 'float32')}).wait().status, flush=True); input()"
    )
    argv = [sys.executable, "-c", program, healthy.store, run, host]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as job:
        try:
            assert job.stdout and job.stdout.readline() == "held\n"
            with pytest.raises(dcp.CheckpointException, match="no checkpoint"):  # a job that lives is left alone
                dcp.load(state, storage_reader=StorageReader(healthy.store, run, host=host))
            job.send_signal(signal.SIGSTOP)
            os.waitpid(job.pid, os.WUNTRACED)
            dcp.load(state, storage_reader=(reader := StorageReader(healthy.store, run, host=host)))
        finally:
            job.kill()
    assert reader.step == 7 and state["w"].tolist() == [1, 1, 1]


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
def test_overwrite_false_refuses_a_step_that_exists_and_planners_get_storage_meta(healthy: Cluster) -> None:
    where, seen = (healthy.store, secrets.token_hex(8)), []

    class Planner(dcp.DefaultSavePlanner):
        def set_up_planner(self, state_dict: Any, storage_meta: Any = None, is_coordinator: bool = False) -> None:
            seen.append(storage_meta)
            super().set_up_planner(state_dict, storage_meta, is_coordinator)

    def save(step: int, value: str, **options: Any) -> Any:
        writer = StorageWriter(*where, step, host=healthy.host("host-0"), **options)
        return dcp.save({"x": value}, storage_writer=writer, planner=Planner())

    def load(step: int) -> Any:
        dcp.load(state := {"x": ""}, storage_reader=StorageReader(*where, step, host=healthy.host("host-0")))
        return state["x"]

    first = save(1, "first", overwrite=False).storage_meta
    with pytest.raises(dcp.CheckpointException, match="Checkpoint already exists"):
        save(1, "refused", overwrite=False)
    assert load(1) == "first"
    save(2, "next", overwrite=False)
    save(2, "replaced")
    assert load(2) == "replaced"
    assert seen[0].checkpoint_id == first.checkpoint_id == f"{where[1]}/1"
    meta, latest = ((reader := StorageReader(*where, step)).read_metadata().storage_meta for step in (1, None))
    assert meta and (meta.checkpoint_id, meta.save_id) == (first.checkpoint_id, first.save_id)
    assert latest and latest.load_id == reader.load_id and latest.save_id not in (None, first.save_id)
    job_of(*where).leave_all()


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
def test_both_remedies_for_an_optimizer_that_is_stored_by_name_work(healthy: Cluster) -> None:
    def fresh() -> tuple[torch.nn.Linear, torch.optim.Optimizer]:
        return (model := torch.nn.Linear(2, 2)), torch.optim.Adam(model.parameters())

    where, host, (model, optimizer) = (healthy.store, secrets.token_hex(8)), healthy.host("host-0"), fresh()
    model(torch.ones(2)).sum().backward()
    optimizer.step()
    with Checkpointer(*where, host=host) as ckpt:
        ckpt.commit(1, {"model": model, "optimizer": optimizer})
        ckpt.commit(2, {"model": model, "optimizer": get_optimizer_state_dict(model, optimizer)})
    state: Any = {"optimizer": get_optimizer_state_dict(*fresh())}
    with pytest.raises(dcp.CheckpointException, match=r"ckpt\.restore.*get_optimizer_state_dict"):
        dcp.load(state, storage_reader=StorageReader(*where, 1, host=host))
    dcp.load(state, storage_reader=StorageReader(*where, 2, host=host))
    other_model, other = fresh()
    with Checkpointer(*where, host=host, read_only=True) as ckpt:
        ckpt.restore({"model": other_model, "optimizer": other}, 1)
    for restored in state["optimizer"]["state"]["bias"], other.state[other_model.bias]:
        assert is_identical(restored["exp_avg"], optimizer.state[model.bias]["exp_avg"])
