"""Saves and restores through a running store."""

import os
import random
import secrets
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from commands import shardline, shardline_json
from harness import PATIENCE, Cluster, State, eventually, split, tensor_of
from hosted import Hosted
from hypothesis import given, settings
from layouts import Case, cases

from shardline import Checkpointer, InvalidInputError, Outcome, PerRank, Shard
from shardline.admin.client import Admin
from shardline.bench.meters import peak_memory_bytes
from shardline.format.records import SaveId
from shardline.limits import JOB_REQUEST_BYTES_MAX, MIB
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.manifests import get_listings, get_manifest_header


@settings(max_examples=60)
@given(cases(ranks_max=5))
def test_any_layout_restores_any_other(healthy: Cluster, case: Case) -> None:
    run = secrets.token_hex(8)
    with healthy.launch(run, len(case.writers)) as job:
        assert job.save(7, case.writers.__getitem__) == Outcome("committed")
    with healthy.launch(run, len(case.readers), hosts=3) as job:
        assert job.each(lambda ckpt: ckpt.restore(case.readers[ckpt.rank])) == [7] * job.size
    case.assert_readers_are_filled()


def test_a_box_over_2_gib(cluster: Cluster) -> None:
    rows, columns = 2049, MIB // 8 + 1
    whole = np.arange(rows * columns, dtype=np.uint64).reshape(rows, columns)
    assert whole.nbytes > 2 << 30
    with cluster.launch("big", 1, stall_limit=PATIENCE, save_deadline=4 * PATIENCE) as job:
        assert job.ranks[0].save(1, {"w": whole}).wait().status == "committed"
    whole[...] = 0
    with cluster.launch("big", 1, read_only=True) as job:
        assert job.ranks[0].restore({"w": whole}) == 1
    for number, row in enumerate(whole):
        assert np.array_equal(row, np.arange(number * columns, (number + 1) * columns))


def test_arrays_may_be_overwritten_the_moment_save_returns(healthy: Cluster) -> None:
    whole = tensor_of(1, (512, 8192))

    def save_and_scribble(ckpt: Checkpointer) -> Outcome:
        shard = split(whole, ckpt.rank, 4)
        save = ckpt.save(1, {"w": shard})
        shard.data[...] = 0
        return save.wait(PATIENCE)

    with healthy.launch("scribble", 4) as job:
        assert job.each(save_and_scribble) == [Outcome("committed")] * 4
    healthy.assert_restores("scribble", 1, whole)


@pytest.mark.parametrize("replicas", [1, 4, 16])
def test_stored_bytes_do_not_grow_with_replicas(healthy: Cluster, replicas: int) -> None:
    large, bare, tied, small = (tensor_of(n, (rows, 1024)) for n, rows in enumerate([2048, 512, 512, 16]))
    run, splits = f"copies-{replicas}", 16 // replicas

    def state_of(rank: int) -> State:
        shards = {name: split(whole, rank % splits, splits) for name, whole in [("large", large), ("small", small)]}
        for shard in shards.values():
            shard.replica, shard.replicas = rank // splits, replicas
        last_stage = {"tied": Shard(tied, tied.shape, (0, 0)), "loss": 0.25} if rank >= 12 else {}
        return shards | {"bare": bare} | last_stage

    with healthy.launch(run, 16, hosts=4) as job:
        assert job.save(1, state_of) == Outcome("committed")
    unique = large.nbytes + bare.nbytes + tied.nbytes + small.nbytes
    healthy.until_full_width(run)
    assert 1.5 * unique < sum(path.stat().st_size for path in healthy.fragments(run)) <= 1.6 * unique

    expected: State = {"large": large, "small": small, "bare": bare, "tied": tied}
    restored = {name: np.zeros_like(whole) for name, whole in expected.items()}
    with healthy.launch(run, 1) as job:
        job.ranks[0].restore(restored)
    assert all(np.array_equal(restored[name], whole) for name, whole in expected.items())


def test_plain_values_are_set_in_place(healthy: Cluster) -> None:
    saved = {
        "trainer": {"lr": 3e-4, "betas": (0.9, 0.95), "seen": [1, 2], 7: None, "none": []},
        "rng": random.getstate(),
    }
    with healthy.launch("values", 3) as job:
        assert job.save(1, lambda _: saved) == Outcome("committed")
    state: State = {"trainer": {"lr": 0, "betas": None, "seen": [], 7: "x", "none": [5]}, "rng": None}
    inner = state["trainer"]
    with healthy.launch("values", 1) as job:
        job.ranks[0].restore(state)
    assert state == saved
    assert state["trainer"] is inner


def test_a_rank_may_hold_no_box_of_a_tensor(healthy: Cluster) -> None:
    whole = tensor_of(1)
    with healthy.launch("sparse", 2) as job:
        assert job.save(1, lambda rank: {"w": [split(whole, 0, 1)] if rank else []}) == Outcome("committed")
        nothing: State = {"w": []}
        assert job.each(lambda ckpt: ckpt.restore(nothing if ckpt.rank else {})) == [1, 1]
        assert nothing == {"w": []}
    healthy.assert_restores("sparse", 1)


def test_per_rank_values_are_never_guessed(healthy: Cluster) -> None:
    with healthy.launch("per-rank", 3) as job:
        assert job.save(1, lambda rank: {"data": PerRank({"cursor": "x" * 1000 * rank})}) == Outcome("committed")
        states = [{"data": PerRank(None)} for _ in range(3)]
        job.each(lambda ckpt: ckpt.restore(states[ckpt.rank]))
        assert [state["data"].value for state in states] == [{"cursor": "x" * 1000 * rank} for rank in range(3)]

    with healthy.launch("per-rank", 1) as job:
        with pytest.raises(InvalidInputError, match=r"'data' is a PerRank value of 3 ranks"):
            job.ranks[0].restore({"data": PerRank(None)})
        merged = PerRank(None, merge=lambda saved: [len(each["cursor"]) for each in saved])
        job.ranks[0].restore({"data": merged})
        assert merged.value == [0, 1000, 2000]


def test_the_layout_may_change_between_saves(healthy: Cluster) -> None:
    small, large = tensor_of(1, (8, 8)), tensor_of(2, (3000, 3000))
    with healthy.launch("changing", 4) as job:
        for step, whole, axis in [(1, small, 0), (2, large, 1), (3, large + 1, 0)]:
            shards = [split(whole, rank, 4, axis) for rank in range(4)]
            assert job.save(step, [{"w": shard} for shard in shards].__getitem__) == Outcome("committed")
    for step, whole in [(1, small), (2, large), (3, large + 1)]:
        healthy.assert_restores("changing", step, whole, named=True)


def test_a_subset_reads_little_more_than_itself(cluster: Cluster) -> None:
    tensors = {f"t{n}": tensor_of(n, (2048, 1024)) for n in range(6)}
    with cluster.launch("subset", 1) as job:
        job.save(1, lambda _: tensors)
        wanted = np.zeros_like(tensors["t3"])
        job.ranks[0].restore({"t3": wanted})
    assert np.array_equal(wanted, tensors["t3"])
    eventually(lambda: cluster.bytes_out_of_nodes() >= wanted.nbytes)
    assert cluster.bytes_out_of_nodes() <= 2 * wanted.nbytes


def test_an_agent_holds_a_window_and_not_the_checkpoint(cluster: Cluster) -> None:
    whole = np.arange(1 << 27, dtype=np.int64).reshape(1 << 14, -1)  # 1 GiB
    with cluster.launch("window", 1, stall_limit=PATIENCE) as job:
        assert job.ranks[0].save(1, {"w": whole}).wait().status == "committed"
    whole[...] = 0
    with cluster.launch("window", 1, site="reader", read_only=True) as job:
        job.ranks[0].restore({"w": whole})
    assert whole[-1, -1] == whole.size - 1
    assert peak_memory_bytes(cluster.agent("reader-0")) < 256 * MIB


def test_an_agent_s_memory_stays_small_when_every_fetch_must_be_decoded(cluster: Cluster) -> None:
    """Each fetch under way then has a buffer beside its slot. With eight pairs under way that took 419 MiB."""
    whole = np.arange(1 << 27, dtype=np.int64).reshape(1 << 14, -1)  # 1 GiB
    with cluster.launch("window", 1, stall_limit=PATIENCE) as job:
        assert job.ranks[0].save(1, {"w": whole}).wait().status == "committed"
    cluster.until_full_width("window")
    whole[...] = 0
    with cluster.launch("window", 1, site="reader", read_only=True) as job, cluster.frozen("node-1"):
        job.ranks[0].restore({"w": whole})
    assert whole[-1, -1] == whole.size - 1
    assert peak_memory_bytes(cluster.agent("reader-0")) < 320 * MIB


def test_a_host_may_want_more_buckets_than_one_request_can_name(healthy: Cluster) -> None:
    """As one that reads columns of 40 million chunks does."""
    with healthy.launch("many-buckets", 1) as job:
        job.save(1, lambda _: {"a": np.zeros(9), "b": np.zeros(9)})
    keys, save = np.arange(JOB_REQUEST_BYTES_MAX // 8) + (1 << 32) - 1000, SaveId("many-buckets", 1)

    async def listings(leader):
        return await get_listings(leader, save, await get_manifest_header(leader, save), keys)

    assert len(Admin(healthy.store, job_token(healthy.token), PATIENCE).converse(listings)) == 1


def test_ls_lists_what_is_committed(healthy: Cluster) -> None:
    with healthy.launch("listed", 2) as job:
        job.commit(10)
    healthy.until_full_width("listed")
    listed = shardline_json(healthy, "ls")
    expected = {"run": "listed", "step": 10, "bytes": tensor_of(10).nbytes, "world_size": 2, "tolerates": 2}
    assert [each for each in listed if each["run"] == "listed"] == [expected]
    assert "listed" in shardline(healthy, "ls")


def test_the_example_in_the_readme_runs(tmp_path: Path) -> None:
    example = (Path(__file__).parents[3] / "README.md").read_text().split("```python\n")[2].split("```")[0]
    with Hosted(tmp_path / "checkpoints", tmp_path):
        for launch, printed in [("first", "None"), ("second", "1000")]:
            job = os.environ | {"RANK": "0", "WORLD_SIZE": "1", "LAUNCH": launch}
            command = [sys.executable, "-c", example]
            ended = subprocess.run(command, env=job, cwd=tmp_path, text=True, capture_output=True, check=True)
            assert ended.stdout == f"resuming after step {printed}\n"
            assert len(ended.stderr.splitlines()) <= 1
