"""Programs that work with DCP's own writer, and must work with `StorageWriter`."""

import contextlib
import io
import secrets
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from commands import shardline
from harness import Cluster
from torch.distributed.checkpoint.state_dict_loader import _load_state_dict_from_keys
from torch.distributed.tensor import Shard
from torch_ranks import has_torch, mesh_of, needs_torch, on_ranks, spread

from shardline import InvalidInputError, NotSavedError, VersionError
from shardline.torch import Checkpointer, StorageReader, StorageWriter
from shardline.torch.dcp.launches import job_of

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


def save_with_cached_plans_around_another_run(store: str, run: str) -> None:
    class Planner(dcp.DefaultSavePlanner):
        """It has a cache of its own."""

    state: dict[str, Any] = {"w": spread(torch.ones(8), mesh_of(-1), [Shard(0)])}
    for step in range(1, 5):
        writer = StorageWriter(store, run, step, timeout=20, save_deadline=20)
        dcp.save(state, storage_writer=writer, planner=Planner(enable_plan_caching=True))
        if step == 2:
            dcp.save(state, storage_writer=StorageWriter(store, f"{run}-milestones", step))
            state["best_loss"] = 0.5  # Only one rank's plan changes.


@needs_torch(2, 7, reason="a cache of plans")
def test_cached_plans_keep_the_ranks_in_one_launch_after_a_save_to_another_run(healthy: Cluster) -> None:
    on_ranks(healthy, 2, save_with_cached_plans_around_another_run, run := secrets.token_hex(8))
    assert healthy.steps(run) == [2, 3, 4]


def save_with_cached_plans_after_a_refusal(store: str, run: str) -> None:
    def save(step: int) -> None:
        writer = StorageWriter(store, run, step, overwrite=False)
        dcp.save(state, storage_writer=writer, planner=dcp.DefaultSavePlanner(enable_plan_caching=True))

    state = {"w": torch.ones(4)}
    save(1)
    state["ema"] = torch.ones(4)
    with pytest.raises(dcp.CheckpointException, match="already exists"):
        save(1)
    save(2)
    assert StorageReader(store, run, 2).read_metadata().state_dict_metadata.keys() == state.keys()


@needs_torch(2, 7, reason="a cache of plans")
def test_a_refused_save_leaves_no_cached_plan_that_lacks_a_new_entry(healthy: Cluster) -> None:
    on_ranks(healthy, 2, save_with_cached_plans_after_a_refusal, secrets.token_hex(8))


def save_without_collectives_on_other_groups(store: str, run: str) -> None:
    everyone, some = dist.new_group(), dist.new_group([1, 2])
    broadcast: Any = dist.broadcast

    def on_no_default_group(*arguments: Any, group: Any = None, **options: Any) -> Any:
        assert group not in (None, dist.group.WORLD), "the trainer may be using this group"
        return broadcast(*arguments, group=group, **options)

    def options(name: str) -> Any:
        return {"storage_writer": StorageWriter(store, f"{run}-{name}", 1), "use_collectives": False}

    with mock.patch.object(dist, "broadcast", on_no_default_group):
        saving: Any = dcp.async_save({"w": torch.ones(3)}, process_group=everyone, **options("all"))
        saving.result()
        if dist.get_rank():
            dcp.save({"w": torch.ones(3)}, process_group=some, **options("some"))
        else:
            dcp.save({"w": torch.ones(3)}, no_dist=True, **options("one"))


@needs_torch(2, 9, reason="saves without collectives")
def test_a_save_without_collectives_uses_only_the_group_that_it_was_given(healthy: Cluster) -> None:
    on_ranks(healthy, 3, save_without_collectives_on_other_groups, run := secrets.token_hex(8))
    assert [healthy.steps(f"{run}-{name}") for name in ("all", "some", "one")] == [[1]] * 3


@pytest.mark.parametrize("kind", [StorageWriter, StorageReader])
def test_the_backend_refuses_a_torch_that_is_too_old(kind, monkeypatch):
    for version in ("2.4.0", "2.5.1+cu124"):
        monkeypatch.setattr(torch, "__version__", version)
        with pytest.raises(VersionError, match=r"needs torch 2\.6"):
            kind("shardline://127.0.0.1:1", "run", 1)
    for version in ("2.6.0a0+df5bbc09d1.nv24.12", "2.11.0+cu130", "2.13.0a0+git1234", "3.0.0"):
        monkeypatch.setattr(torch, "__version__", version)
        assert kind("shardline://127.0.0.1:1", "run", 1).step == 1


def write(cluster: Cluster, state: dict[str, Any], **planning: Any) -> str:
    writer = StorageWriter(cluster.store, run := secrets.token_hex(8), 1, host=cluster.host("host-0"))
    dcp.save(state, storage_writer=writer, planner=dcp.DefaultSavePlanner(**planning))
    job_of(cluster.store, run).leave_all()
    return run


def restore(cluster: Cluster, run: str, state: dict[str, Any]) -> dict[str, Any]:
    with Checkpointer(cluster.store, run, host=cluster.host("host-0"), read_only=True) as ckpt:
        ckpt.restore(state)
    return state


def with_arrays(seed: int) -> dict[str, Any]:
    return {
        "generator": np.random.RandomState(seed).get_state(legacy=False),
        "order": np.random.default_rng(seed).permutation(10),
        "list": [np.full(2, seed), [np.full(seed, seed)]],
        "dict": {"x": seed, "w": torch.full((2,), seed)},
    }


@pytest.mark.parametrize("flattens", [True, False])
def test_what_dcp_takes_for_one_value_comes_back_by_either_way(healthy: Cluster, flattens: bool) -> None:
    planning: Any = {"flatten_state_dict": flattens, "flatten_sharded_tensors": flattens}
    run = write(healthy, with_arrays(1), **planning)
    reader = StorageReader(healthy.store, run, host=healthy.host("host-0"))
    dcp.load(state := with_arrays(2), storage_reader=reader, planner=dcp.DefaultLoadPlanner(**planning))
    assert repr(state) == repr(with_arrays(1))

    held = dict(state := with_arrays(2))
    assert repr(restore(healthy, run, state)) == repr(held) == repr(with_arrays(1))
    with pytest.raises(InvalidInputError, match="'order' was saved as a plain ndarray"):
        restore(healthy, run, {"order": {"x": 1}})


def warm_up(step: int, steps: int) -> float:
    return min(1, step / steps)


@pytest.mark.filterwarnings("ignore:Detected call of")
def test_a_warm_up_schedule_that_dcp_saved_resumes(healthy: Cluster, tmp_path: Path) -> None:
    def scheduled(steps: int) -> dict[str, Any]:
        optimizer = torch.optim.SGD(torch.nn.Linear(2, 2).parameters(), lr=0.1)
        schedule = torch.optim.lr_scheduler.LambdaLR(optimizer, partial(warm_up, steps=10))
        for _ in range(steps):
            schedule.step()
        return {"schedule": schedule, "order": np.arange(3) + steps}

    dcp.save(scheduled(5), checkpoint_id=tmp_path / "folder")
    shardline(healthy, "import", tmp_path / "folder", imported := secrets.token_hex(8), "--trust-pickle")
    for run in write(healthy, scheduled(5)), imported:
        state = restore(healthy, run, scheduled(0))
        assert (state["schedule"].last_epoch, state["order"].tolist()) == (5, [5, 6, 7])


def test_dcp_loads_a_numpy_array_that_the_checkpointer_saved(healthy: Cluster) -> None:
    run, host, state = secrets.token_hex(8), healthy.host("host-0"), {"order": np.zeros(3, np.int64)}
    with Checkpointer(healthy.store, run, host=host) as ckpt:
        ckpt.commit(1, {"order": np.arange(3)})
    dcp.load(
        {"order": torch.from_numpy(array := np.zeros(3, np.int64))},
        storage_reader=StorageReader(healthy.store, run, host=host),
    )
    if array.tolist() != [0, 1, 2]:
        pytest.fail("The way round this does not work either.")
    with contextlib.suppress(dcp.CheckpointException):
        dcp.load(state, storage_reader=StorageReader(healthy.store, run, host=host))
    assert state["order"].tolist() == [0, 1, 2]


@pytest.mark.parametrize("raises", [False, True])
def test_a_handler_cannot_commit_before_dcp_has_given_the_objects_their_state(healthy: Cluster, raises: bool) -> None:
    class Trainer:
        weight, rate = torch.ones(2), 0.5

        def state_dict(self) -> dict[str, Any]:
            return {"weight": self.weight, "rate": self.rate}

        def load_state_dict(self, loaded: dict[str, Any]) -> None:
            with pytest.raises(NotSavedError, match="is still filling"):
                ckpt.commit(2, state)
            if raises:
                raise KeyError
            self.rate = loaded["rate"]

    run, host, state = secrets.token_hex(8), healthy.host("host-0"), {"trainer": Trainer()}
    with Checkpointer(healthy.store, run, host=host) as ckpt:
        ckpt.commit(1, state)
        with pytest.raises(KeyError) if raises else contextlib.nullcontext() as _keeps_the_frames:
            dcp.load(state, storage_reader=StorageReader(healthy.store, run, host=host))
        ckpt.commit(3, state)
        assert ckpt.steps() == [1, 3]


def test_dcp_loads_arrays_at_any_depth_beside_tensors(healthy: Cluster) -> None:
    def state(scale: int) -> Any:
        return {"a": {"rows": np.eye(2, dtype="f4") * scale, "mixed": [torch.ones(2) * scale, np.arange(2) * scale]}}

    run, host = secrets.token_hex(8), healthy.host("host-0")
    with Checkpointer(healthy.store, run, host=host) as ckpt:
        ckpt.commit(1, state(3))
    dcp.load(loaded := state(0), storage_reader=StorageReader(healthy.store, run, host=host))
    assert repr(loaded) == repr(state(3))


@pytest.mark.parametrize("order", [1, -1])
@needs_torch(2, 7, reason="a cache of plans")
def test_a_cached_plan_serves_dcp_s_own_writer_too(healthy: Cluster, tmp_path: Path, order: int) -> None:
    kind = type(f"Planner{secrets.token_hex(4)}", (dcp.DefaultSavePlanner,), {})  # It has a cache of its own.
    run, host = secrets.token_hex(8), healthy.host("host-0")
    for step in (1, 2):
        writers = StorageWriter(healthy.store, run, step, host=host), dcp.FileSystemWriter(tmp_path / f"{step}")
        for writer in writers[::order]:
            dcp.save({"w": torch.ones(2) * step}, storage_writer=writer, planner=kind(enable_plan_caching=True))
    job_of(healthy.store, run).leave_all()
    assert healthy.steps(run) == [1, 2]


def save_with_one_planner_for_both_writers(store: str, run: str, folder: Path) -> None:
    kind = type(f"Planner{run}", (dcp.DefaultSavePlanner,), {})
    planner, rank = kind(enable_plan_caching=True), torch.distributed.get_rank()
    for step in (1, 2, 3):  # At the last step only one rank's plan changes.
        state = {f"w{rank}": torch.ones(2) * step} | ({"new": torch.ones(1)} if (step, rank) == (3, 1) else {})
        for writer in (dcp.FileSystemWriter(folder / f"{step}"), StorageWriter(store, run, step)):
            dcp.save(state, storage_writer=writer, planner=planner)
    job_of(store, run).leave_all()
    for reader in (dcp.FileSystemReader(folder / "3"), StorageReader(store, run)):
        dcp.load(loaded := {"w0": torch.zeros(2), "w1": torch.zeros(2), "new": torch.zeros(1)}, storage_reader=reader)
        assert [each.tolist() for each in loaded.values()] == [[3, 3], [3, 3], [1]]


@needs_torch(2, 7, reason="a cache of plans")
def test_one_planner_caches_the_plans_of_both_writers(healthy: Cluster, tmp_path: Path) -> None:
    on_ranks(healthy, 2, save_with_one_planner_for_both_writers, secrets.token_hex(8), tmp_path)


class Cursor:
    def __init__(self, line: int) -> None:
        self.line = line

    def state_dict(self) -> dict[str, Any]:
        return {"line": self.line}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.line = state["line"]


def load_positions_that_differ(store: str, run: str) -> None:
    with Checkpointer(store, run) as ckpt:
        ckpt.commit(1, {"data": Cursor(line := 100 + dist.get_rank())})
    dcp.load({"data": (cursor := Cursor(0))}, storage_reader=StorageReader(store, run))
    assert cursor.line == line


def test_dcp_gives_each_rank_the_values_that_its_object_saved(healthy: Cluster) -> None:
    on_ranks(healthy, 2, load_positions_that_differ, secrets.token_hex(8))


@pytest.mark.parametrize(
    "state", [{"0.weight": torch.ones(1)}, {"model": {"0.weight": torch.ones(1)}, "groups": [{"lr": 1}, {"lr": 2}]}]
)
def test_a_load_without_a_template_gives_the_saved_tree(healthy: Cluster, state: dict[str, Any]) -> None:
    reader = StorageReader(healthy.store, write(healthy, state), host=healthy.host("host-0"))
    assert _load_state_dict_from_keys(None if has_torch(2, 8) else {*state}, storage_reader=reader) == state


def test_a_planner_s_transform_is_honoured_or_refused(healthy: Cluster) -> None:
    class Doubles(dcp.DefaultSavePlanner):
        def transform_object(self, write_item: dcp.WriteItem, object: Any) -> Any:
            return super().transform_object(write_item, 2 * object)

    class Encodes(dcp.DefaultSavePlanner):
        def resolve_data(self, write_item: dcp.WriteItem) -> io.BytesIO:
            return io.BytesIO(b"four")

    writer = partial(StorageWriter, healthy.store, run := secrets.token_hex(8), host=healthy.host("host-0"))
    dcp.save({"count": 4}, storage_writer=writer(1), planner=Doubles())
    with pytest.raises(dcp.CheckpointException, match="a form of its own"):
        dcp.save({"count": 4}, storage_writer=writer(2), planner=Encodes())
    job_of(healthy.store, run).leave_all()
    assert restore(healthy, run, {"count": 0}) == {"count": 8}


@pytest.mark.parametrize("state", [{"model": {"fc.weight": torch.ones(2)}, "list": [torch.ones(1)]}, {"a.b": 1}])
def test_the_metadata_has_the_paths_that_dcp_s_own_has(healthy: Cluster, tmp_path: Path, state: dict[str, Any]) -> None:
    dcp.save(state, checkpoint_id=tmp_path)
    reader = StorageReader(healthy.store, write(healthy, state), host=healthy.host("host-0"))
    assert reader.read_metadata().planner_data == dcp.FileSystemReader(tmp_path).read_metadata().planner_data
