"""Each mistake gets an error that names the tensor or rank, and costs no committed checkpoint."""

import re
import secrets
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pytest
from harness import PATIENCE, Cluster, Job, State, on_every_rank, split, tensor_of

from shardline import (
    AuthenticationError,
    Checkpointer,
    InvalidInputError,
    LaunchError,
    NotFoundError,
    PerRank,
    Shard,
    ShardlineError,
    StagingError,
    UnavailableError,
)
from shardline.agent.context import listen_for_peers
from shardline.rpc.host_channel import stop_agent

SHAPE = tensor_of(1).shape


@pytest.fixture
def job(healthy: Cluster) -> Iterator[Job]:
    """Has committed step 1 with room for one checkpoint. Afterwards that is intact, and saving still works."""
    run = secrets.token_hex(8)
    with healthy.launch(run, 2, keep_last=1) as job:
        job.commit(1)
        yield job
        assert healthy.steps(run) == [1]
        healthy.assert_restores(run, 1)
        job.commit(100)


def rows(start: int, stop: int, of: int = 8, dtype: str = "f4", **copies: int) -> Shard:
    return Shard(np.zeros((stop - start, 4), dtype), (of, 4), (start, 0), **copies)


MISFITS: dict[str, tuple[Any, Any, str]] = {
    "gap": (rows(0, 4), rows(5, 8), r"'x' leave a gap: no rank holds index \(4, 0\)"),
    "overlap": (rows(0, 5), rows(4, 8), r"'x' overlap: index \(4, 0\).*ranks 0, 1"),
    "overlap of equal volume": (rows(0, 4), rows(3, 7), r"'x' overlap: index \(3, 0\)"),
    "same box twice": (rows(0, 4), rows(0, 4), r"'x' leave a gap"),
    "only empty boxes": (rows(0, 0), rows(8, 8), r"'x' leave a gap"),
    "shape": (rows(0, 4), rows(4, 8, of=9), r"disagree on 'x'.*\(8, 4\) on rank 0.*\(9, 4\) on rank 1"),
    "dtype": (rows(0, 4), rows(4, 8, dtype="i4"), r"disagree on 'x'.*float32.*rank 0.*int32.*rank 1"),
    "kind": (rows(0, 8), PerRank(1), r"disagree on 'x'"),
    "absent replica": (rows(0, 8, replicas=3), rows(0, 8, replica=2, replicas=3), r"replica 1 of the 3 .* 'x'"),
    "replica claimed twice": (rows(0, 8, replicas=2), rows(0, 8, replicas=2), r"replica 1 of the 2 .* 'x'"),
}


@pytest.mark.parametrize("name", MISFITS)
def test_shards_that_do_not_fit_together_fail_the_save(job: Job, name: str) -> None:
    outcome = job.save(2, lambda rank: {"x": MISFITS[name][rank]})
    assert outcome.status == "failed"
    assert re.search(MISFITS[name][2], outcome.reason), outcome.reason


NONSENSE: dict[str, tuple[State, str]] = {
    "past the end": ({"x": rows(6, 10)}, "'x' on rank 1 is out of bounds"),
    "negative offset": ({"x": rows(-1, 3)}, "'x' on rank 1 is out of bounds"),
    "dimensions": ({"x": Shard(np.zeros(4), (4, 4), (0, 0))}, "'x' on rank 1 must have the same number"),
    "replica number": ({"x": rows(0, 8, replica=2, replicas=2)}, "'x' on rank 1 is replica 2 of 2"),
    "own boxes": ({"x": [rows(0, 4), rows(4, 8, dtype="f8")]}, "'x' on rank 1 disagree"),
    "objects": ({"x": np.array([None])}, "'x' must be a NumPy array"),
    "not plain": ({"a": {"x": object()}}, "'a.x' cannot be saved"),
    "one name twice": ({"a.x": 1, "a": {"x": 2}}, "both named 'a.x'"),
}


@pytest.mark.parametrize("name", NONSENSE)
def test_a_state_that_is_wrong_by_itself_raises_and_the_other_ranks_hear_why(job: Job, name: str) -> None:
    state, message = NONSENSE[name]
    waiting = job.ranks[0].save(2, {"x": rows(0, 4)})
    with pytest.raises(InvalidInputError, match=message):
        job.ranks[1].save(2, state)
    assert waiting.wait(PATIENCE).status == "failed"
    assert message in waiting.wait().reason


def test_too_little_memory_for_staging(job: Job) -> None:
    vast = {"x": np.broadcast_to(np.float32(0), (1 << 24, 1 << 24))}
    for ckpt in job.ranks:
        with pytest.raises(StagingError, match=f"Rank {ckpt.rank} needs .* memory"):
            ckpt.prepare(vast)
        with pytest.raises(StagingError, match=f"Rank {ckpt.rank} needs .* memory"):
            ckpt.save(2, vast)


def test_a_shard_cut_among_differing_copies_fails_the_save(job: Job) -> None:
    shape = (1024, 1024)
    outcome = job.save(2, lambda rank: {"x": Shard(tensor_of(rank, shape), shape, (0, 0), rank, 2)})
    assert outcome.status == "failed"
    assert "'x' differs between ranks 0, 1" in outcome.reason


@pytest.mark.parametrize(
    "differing",
    [
        lambda rank: rank,
        lambda rank: "x" * 999 * rank,
        np.int8,
    ],
)
def test_plain_values_that_differ_fail_the_save_unless_may_differ_names_them(
    healthy: Cluster, differing: Callable[[int], Any]
) -> None:
    with healthy.launch(secrets.token_hex(8), 2) as job:
        outcome = job.save(1, lambda rank: {"seed": differing(rank), "same": 5})
    assert outcome.status == "failed"
    assert "'seed' differs between ranks 0, 1" in outcome.reason and "may_differ" in outcome.reason
    with healthy.launch(secrets.token_hex(8), 2, may_differ=["seed"]) as job:
        outcome = job.save(1, lambda rank: {"seed": differing(rank), "same": 5})
        states = [{"seed": None}, {"seed": None}]
        job.each(lambda ckpt: ckpt.restore(states[ckpt.rank]))
    assert (outcome.status, list(outcome.warnings), states) == ("committed", [], [{"seed": differing(0)}] * 2)


def read_only_array() -> Any:
    array = np.zeros(SHAPE, np.int32)
    array.flags.writeable = False
    return array


UNRESTORABLE: dict[str, tuple[State, type[ShardlineError], str]] = {
    "unknown": ({"v": np.zeros(3)}, NotFoundError, "no tensor or value named 'v'"),
    "shape": ({"w": np.zeros((96, 999), np.int32)}, InvalidInputError, r"'w' was saved as int32 of shape \(96, 1000\)"),
    "dtype": ({"w": np.zeros(SHAPE, np.float32)}, InvalidInputError, "'w' .* cannot be restored as float32"),
    "value": ({"w": None}, InvalidInputError, "'w' .* cannot be restored as a plain value"),
    "read-only": ({"w": read_only_array()}, InvalidInputError, "'w' on rank 0 is a read-only array"),
    "bounds": ({"w": Shard(np.zeros(SHAPE, np.int32), SHAPE, (1, 0))}, InvalidInputError, "'w' .* out of bounds"),
}


@pytest.mark.parametrize("name", UNRESTORABLE)
def test_one_rank_s_bad_restore_is_its_own(job: Job, name: str) -> None:
    state, kind, message = UNRESTORABLE[name]
    with pytest.raises(kind, match=message):
        job.ranks[0].restore(state)
    shard = split(np.zeros(SHAPE, np.int32), 0, 1)
    assert job.ranks[1].restore({"w": shard}) == 1
    assert np.array_equal(shard.data, tensor_of(1))


def test_an_unknown_step(job: Job) -> None:
    for ckpt in job.ranks:
        with pytest.raises(NotFoundError, match="no committed step 5"):
            ckpt.restore({}, step=5)


def test_ranks_that_ask_for_different_steps(job: Job) -> None:
    job.ranks[0].restore({}, step=1)
    with pytest.raises(InvalidInputError, match="Rank 1 asks to restore step=2"):
        job.ranks[1].restore({}, step=2)


def errors_of_joining(cluster: Cluster, run: str, claims: list[tuple[int, int]], timeout: float) -> list[str]:
    def join(worker: int) -> str:
        with pytest.raises(LaunchError) as raised:
            cluster.join(run, *claims[worker], "broken", f"host-{worker % 2}", timeout=timeout)
        return str(raised.value)

    return on_every_rank(range(len(claims)), join)


def test_a_duplicate_rank(healthy: Cluster, job: Job) -> None:
    errors = errors_of_joining(healthy, job.ranks[0].run, [(0, 3), (1, 3), (1, 3)], PATIENCE)
    assert all("rank 1 is a duplicate" in error for error in errors)


def test_ranks_that_disagree_on_the_world_size(healthy: Cluster, job: Job) -> None:
    errors = errors_of_joining(healthy, job.ranks[0].run, [(0, 2), (1, 3)], PATIENCE)
    assert all(re.search(r"rank \d has a world size of \d, but another", error) for error in errors)


def test_a_missing_rank(healthy: Cluster, job: Job) -> None:
    errors = errors_of_joining(healthy, job.ranks[0].run, [(0, 3), (2, 3)], timeout=8)
    assert all("is missing rank 1," in error for error in errors)


def test_a_launch_s_name_cannot_be_used_again(healthy: Cluster) -> None:
    healthy.join("reused", 0, 1, "once", "host-0").close()
    with pytest.raises(LaunchError, match="new `launch`"):
        healthy.join("reused", 0, 1, "once", "host-0")


@pytest.mark.parametrize("run", ["", "..", "../up", "a/b", "/root", "a\\b", "a\0b", "x" * 300])
def test_a_run_s_name_is_no_path(healthy: Cluster, run: str) -> None:
    with pytest.raises(InvalidInputError, match="cannot name a run"):
        healthy.join(run, 0, 1, "launch", "host-0")


@pytest.mark.parametrize("option", [{"keep_last": 0}, {"rank": 1}, {"world_size": 0}, {"launch": ""}, {"timeout": -1}])
def test_bad_options_fail_at_once(option: dict[str, Any]) -> None:
    options: dict[str, Any] = {"rank": 0, "world_size": 1, "launch": "a"} | option
    with pytest.raises(InvalidInputError, match=next(iter(option))):
        Checkpointer("shardline://127.0.0.1:1", "run", **options)


def test_a_read_only_launch_cannot_save(healthy: Cluster) -> None:
    with healthy.launch("reader", 1, read_only=True) as job, pytest.raises(InvalidInputError, match="read-only"):
        job.ranks[0].save(1, {})


def test_a_wrong_token(healthy: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SHARDLINE_TOKEN", "wrong")
    try:
        with pytest.raises(AuthenticationError, match="another token"):
            healthy.join("run", 0, 1, "launch", "host-0")
    finally:
        stop_agent(healthy.store, "host-0")


def test_an_unreachable_store_is_an_error_and_not_an_empty_run(cluster: Cluster) -> None:
    with cluster.launch("run", 1, timeout=8) as job:
        cluster.local.kill("coordinator-0")
        with ThreadPoolExecutor() as threads:
            joining = threads.submit(cluster.launch, "run", 1, timeout=8)
            with pytest.raises(UnavailableError):
                job.ranks[0].restore({})
            assert isinstance(joining.exception(), UnavailableError)


@pytest.mark.parametrize("ports", ["", "-7299", "7200-x"])
def test_a_bad_range_of_peer_ports_is_named(ports: str) -> None:
    with pytest.raises(InvalidInputError, match="not a range of ports"):
        listen_for_peers("shardline://127.0.0.1:1", ports)
