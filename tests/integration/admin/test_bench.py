"""The benchmark is only worth something if its workload is the real shape and its checker can fail."""

import json
import os
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardline.bench import content
from shardline.bench.crew import WorkerPool
from shardline.bench.figures import BenchError
from shardline.bench.machines import Machines
from shardline.bench.rank import BenchLaunch, Rank
from shardline.bench.workload import Model, WeightPiece, Workload, WorkloadLayout
from shardline.local import LocalStore
from shardline.local.ports import Ports
from shardline.rpc.auth.tokens import job_token

GIB = 2**30
BENCH = (sys.executable, "-m", "shardline", "bench", "--size", "8MiB", "--workers-per-host", "2")
BOX = WeightPiece("tensor", item_bytes=2, global_shape=(900, 400), offset=(100, 50), shape=(700, 300))


@settings(max_examples=25)
@given(
    st.builds(Workload, st.sampled_from(Model), size=st.integers(1, 2**20), writers=st.integers(1, 20)),
    st.builds(WorkloadLayout, st.integers(1, 20), weights_only=st.booleans(), transposed=st.booleans()),
)
def test_any_layout_tiles_every_tensor_exactly(workload: Workload, layout: WorkloadLayout) -> None:
    tensors: dict[str, list[WeightPiece]] = defaultdict(list)
    for rank in range(layout.workers):
        for piece in workload.pieces(layout, rank):
            tensors[piece.name].append(piece)
    unique_bytes = 0
    for pieces in tensors.values():
        assert len({(p.global_shape, p.item_bytes, p.replicas) for p in pieces}) == 1
        holders = np.zeros((pieces[0].replicas, *pieces[0].global_shape), int)
        for p in pieces:
            box = holders[p.replica][tuple(slice(o, o + n) for o, n in zip(p.offset, p.shape, strict=True))]
            assert box.shape == p.shape
            box += 1
        assert (holders == 1).all()
        unique_bytes += holders[0].size * pieces[0].item_bytes
    assert unique_bytes == workload.unique_bytes(weights_only=layout.weights_only)


@pytest.mark.parametrize("model", Model)
@pytest.mark.parametrize(("size", "writers"), [(GIB // 4, 7), (2 * GIB, 2048), (5 * 10**12, 2048)])
def test_size_and_ratios(model: Model, size: int, writers: int) -> None:
    workload = Workload(model, size, writers)
    assert workload.unique_bytes() == pytest.approx(size, rel=0.01)
    assert workload.unique_bytes(weights_only=True) == pytest.approx(0.16 * size, rel=0.01)
    assert len(list(workload.pieces(WorkloadLayout(writers), writers - 1))) >= 300


@pytest.mark.parametrize("model", [Model.DENSE, Model.FSDP])
def test_full_count_has_over_600_000_chunks(model: Model) -> None:
    workload = Workload(model, 2 * GIB, 2048)
    for rank in range(0, 2048, 67):
        chunks = sum(p.nbytes > 0 and p.replica == 0 for p in workload.pieces(WorkloadLayout(2048), rank))
        assert chunks * 2048 > 600_000


def test_full_count_has_over_100_000_tensors_of_experts() -> None:
    workload = Workload(Model.MOE, 2 * GIB, 2048)
    weights = {p.name for rank in range(32) for p in workload.pieces(WorkloadLayout(2048, weights_only=True), rank)}
    assert len(weights) * 4 > 100_000


def test_full_count_restore_is_a_broadcast_onto_another_split() -> None:
    workload = Workload(Model.DENSE, 2 * GIB, 2048)
    assert workload.grid(2048).copies == 64
    assert workload.grid(1536).tensor != workload.grid(2048).tensor != workload.grid(3072).tensor
    one_copy = sum(p.nbytes for rank in range(32) for p in workload.pieces(WorkloadLayout(3072, True), rank))
    delivered = workload.unique_bytes() + one_copy * (workload.grid(3072).copies - 1)
    assert delivered / workload.unique_bytes() == pytest.approx(16, abs=0.5)


def test_a_transposed_split_turns_rows_into_columns() -> None:
    workload = Workload(Model.FSDP, GIB, 4)
    rows, columns = (next(workload.pieces(WorkloadLayout(4, transposed=flag), 1)) for flag in (False, True))
    assert rows.shape[1] == rows.global_shape[1] > columns.shape[1]
    assert columns.shape[0] == columns.global_shape[0] > rows.shape[0]


def filled(piece: WeightPiece, seed: int = 0, save: int = 1) -> content.Array:
    array = content.allocate(piece)
    content.fill(array, piece, seed, save)
    return array


@pytest.mark.parametrize("item_bytes", [2, 4])
def test_a_box_made_alone_is_a_slice_of_the_random_whole(item_bytes: int) -> None:
    box = replace(BOX, item_bytes=item_bytes)
    whole = filled(replace(box, offset=(0, 0), shape=box.global_shape))
    assert (filled(box) == whole[100:800, 50:350]).all()
    counts = np.bincount(whole.view(np.uint8).ravel(), minlength=256)
    assert counts.max() < 1.2 * counts.min()


@given(st.integers(0, BOX.nbytes - 1), st.integers(0, 7))
def test_the_checker_finds_one_wrong_bit(byte: int, bit: int) -> None:
    array = filled(BOX)
    assert content.first_wrong(array, BOX, 0, 1) is None
    array.view(np.uint8).ravel()[byte] ^= 1 << bit
    row, column = divmod(byte // 2, 300)
    assert content.first_wrong(array, BOX, 0, 1) == (100 + row, 50 + column)


def test_the_checker_notices_bytes_of_another_save_tensor_or_place() -> None:
    impostors = [
        filled(BOX, save=2),
        filled(BOX, seed=1),
        filled(replace(BOX, name="other")),
        filled(replace(BOX, offset=(101, 50))),
        filled(replace(BOX, offset=(100, 51))),
    ]
    for array in impostors:
        assert content.first_wrong(array, BOX, 0, 1) is not None
        assert (array == filled(BOX)).mean() < 0.001


def test_a_restore_starts_with_every_byte_wrong() -> None:
    array = content.allocate(BOX)
    content.spoil(array, BOX, 0, 1)
    assert (array.view(np.uint8) != filled(BOX).view(np.uint8)).all()


def test_bytes_that_were_not_restored_fail_the_run() -> None:
    launch = BenchLaunch(
        "unused", "run", "launch", Workload(Model.DENSE, 2**20, 2), WorkloadLayout(2), 0, 1, timeout=300
    )
    pool = WorkerPool(launch, Machines())
    try:
        pool.add([0, 1], "host")
        pool.take(Rank.train, 1)
        pool.take(Rank.check, 1)
        pool.take(Rank.forget, 1)
        with pytest.raises(BenchError, match=r"rank 0: .*wrong bytes restored in weights.embedding at \(0, 0\)"):
            pool.take(Rank.check, 1)
    finally:
        pool.kill()


def agents_and_servers_of(marker: Path) -> list[str]:
    """Return the command lines of what was started with `marker` in its environment and still runs."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            command = (process / "cmdline").read_text(errors="replace")
            if bytes(marker) in (process / "environ").read_bytes() and "multiprocessing" not in command:
                found.append(command)
    return found


def test_bench_on_its_own_store_leaves_nothing_behind(tmp_path: Path) -> None:
    options = ["--writers", "4", "--readers", "3:transposed,1:weights", "--saves", "2", "--dir", str(tmp_path)]
    env = {**os.environ, "TEST_MARKER": str(tmp_path)}
    report = json.loads(subprocess.check_output([*BENCH, *options, "--json"], env=env))
    assert len(report["saves"]) == 2
    for save in report["saves"]:
        assert save["unique_bytes"] < save["stored_bytes"]
        assert 0 < save["stall_seconds"] <= save["commit_seconds"]
    everything, weights = report["restores"]
    assert everything["delivered_bytes"] > everything["unique_bytes"]
    assert everything["node_bytes_out"] >= everything["unique_bytes"]
    assert weights["delivered_bytes"] == weights["unique_bytes"] < everything["unique_bytes"] / 5
    assert not list(tmp_path.iterdir())
    assert not agents_and_servers_of(tmp_path)


def test_the_state_may_be_in_tensors_on_a_device(tmp_path: Path) -> None:
    options = "--writers", "2", "--readers", "1:transposed", "--saves", "1", "--threads", "--dir", str(tmp_path)
    report = json.loads(subprocess.check_output([*BENCH, *options, "--device", "cpu", "--json"]))
    assert report["restores"][0]["delivered_bytes"] == report["saves"][0]["unique_bytes"]


def test_a_device_that_does_not_exist_is_named() -> None:
    workload, layout = Workload(Model.DENSE, 1 << 20, 1), WorkloadLayout(1)
    with pytest.raises(BenchError, match="--device gpu cannot be used"):
        Rank(BenchLaunch("", "", "", workload, layout, 0, 1, 1, "gpu"), 0, "host").train(1)


def test_two_machines_add_up_to_one_job(tmp_path: Path) -> None:
    with LocalStore(tmp_path) as store, closing(Ports()) as ports:
        rendezvous = f"127.0.0.1:{ports.claim_any()}"
        command = [*BENCH, "--model", "fsdp", "--writers", "4", "--readers", "3", "--saves", "1", "--threads"]
        command += ["--store", store.store, "--machines", "2", "--rendezvous", rendezvous, "--json"]
        env = {**os.environ, **store.env, "SHARDLINE_LOG_DIR": str(tmp_path)}
        with subprocess.Popen([*command, "--machine", "1"], env=env) as other:
            report = json.loads(subprocess.check_output([*command, "--machine", "0"], env=env))
    assert other.returncode == 0
    (save,), (restore,) = report["saves"], report["restores"]
    assert save["held_bytes"] == restore["delivered_bytes"] == save["unique_bytes"]


def test_machines_gather_their_messages_in_order() -> None:
    def take_part(index: int) -> list[list[str]]:
        with Machines(3, index) as machines:
            machines.meet(("127.0.0.1", port), "settings", 30)
            return [machines.gather(f"{round}{index}", for_all=round == "b") for round in "abc"]

    with closing(Ports()) as ports, ThreadPoolExecutor(3) as threads:
        port = ports.claim_any()
        first, *others = threads.map(take_part, range(3))
    assert first == [["a0", "a1", "a2"], ["b0", "b1", "b2"], ["c0", "c1", "c2"]]
    assert others == [[[], ["b0", "b1", "b2"], []]] * 2


def test_a_job_token_is_refused_before_any_worker_starts() -> None:
    env = os.environ | {"SHARDLINE_TOKEN": job_token("secret")}
    command = [*BENCH, "--store", "shardline://127.0.0.1:1", "--writers", "1", "--timeout", "1"]
    done = subprocess.run(command, env=env, capture_output=True, text=True)
    assert done.returncode == 4 and "operator's token" in done.stderr and "Starting" not in done.stderr
