"""`shardline import` and `shardline export`, against the real safetensors library and stock DCP."""

import json
import math
import os
import pickle
import secrets
import subprocess
import sys
from argparse import Namespace
from collections import defaultdict, deque
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from commands import argv, shardline, shardline_json
from harness import PATIENCE, Cluster
from hypothesis import given
from hypothesis import strategies as st
from safetensors.torch import load_file, save_file
from torch.distributed.tensor import Shard
from torch_ranks import is_identical, mesh_of, on_ranks, random_tensor, spread

from shardline import Checkpointer as CoreCheckpointer
from shardline import Outcome
from shardline.admin.transfer.exporting import cut_into_slabs
from shardline.cli.export import export
from shardline.limits import MIB
from shardline.plan.boxes import Tensor
from shardline.torch import Checkpointer, PerRank

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")

TENSORS = {
    "model.embed": random_tensor(1, (9001, 1001)),
    "model.norm": random_tensor(2, (7, 3), torch.bfloat16),
    "model.scale": random_tensor(3, (1, 5), torch.float8_e4m3fn),
    "optimizer.step": random_tensor(4, (), torch.int64),
    "optimizer.none": random_tensor(5, (0, 4), torch.bool),
}
VALUES = {"betas": (0.9, 0.95)}


def blank() -> dict[str, Any]:
    return {name: torch.zeros_like(tensor) for name, tensor in TENSORS.items()}


def assert_has(state: dict[str, Any], expected: dict[str, torch.Tensor] = TENSORS) -> None:
    assert [name for name, tensor in expected.items() if not is_identical(state[name], tensor)] == []


def sharded() -> dict[str, Any]:
    mesh = mesh_of(-1)
    return {
        name: spread(each, mesh, [Shard(1)]) if "model" in name else each for name, each in TENSORS.items()
    } | VALUES


def save(store: str, run: str) -> None:
    with Checkpointer(store, run) as ckpt:
        assert ckpt.save(7, sharded() | {"seed": PerRank(dist.get_rank())}).wait(PATIENCE) == Outcome("committed")


def save_folder(_: str, folder: Path) -> None:
    dcp.save(sharded() | {"transposed": TENSORS["model.norm"].T}, checkpoint_id=folder)


def restored(cluster: Cluster, run: str, state: dict[str, Any], step: int) -> dict[str, Any]:
    with Checkpointer(cluster.store, run, host=cluster.host("host-0"), read_only=True) as ckpt:
        assert ckpt.restore(state) == step
    return state


def load_by_index(folder: Path) -> dict[str, torch.Tensor]:
    files = json.loads((folder / "model.safetensors.index.json").read_text())["weight_map"]
    return {name: load_file(folder / file)[name] for name, file in files.items()}


@given(st.lists(st.integers(0, 6), max_size=4), st.integers(2, 200))
def test_slabs_are_small_and_lie_end_to_end(shape: list[int], most: int) -> None:
    whole = np.arange(math.prod(shape)).reshape(shape)
    slabs = list(cut_into_slabs(Tensor("w", "int16", tuple(shape)), 2, most))
    parts = [whole[tuple(slice(at, at + size) for at, size in zip(s.offset, s.shape, strict=True))] for s in slabs]
    assert np.concatenate([part.ravel() for part in parts]).tolist() == list(range(whole.size))
    assert max(slab.size for slab in slabs) <= most


def test_exports_load_with_safetensors_and_with_dcp(healthy: Cluster, tmp_path: Path) -> None:
    on_ranks(healthy, 3, save, run := secrets.token_hex(8))
    result = shardline_json(healthy, "export", run, tmp_path / "all", "--file-size", "1MB")
    assert (result["step"], result["left_out"]) == (7, ["betas", "seed"])
    assert len(list((tmp_path / "all").glob("*.safetensors"))) == 2
    assert_has(load_by_index(tmp_path / "all"))

    shardline(healthy, "export", run, tmp_path / "some", "--match", "model.[ns]*", "--strip-prefix", "model.")
    assert sorted(load_by_index(tmp_path / "some")) == ["norm", "scale"]

    shardline(healthy, "export", run, tmp_path / "dcp", "--format", "dcp")
    dcp.load(state := blank() | {"betas": None, "seed": None}, checkpoint_id=tmp_path / "dcp")
    assert_has(state)
    assert (state["betas"], state["seed"]) == ((0.9, 0.95), [0, 1, 2])
    assert "not empty" in shardline(healthy, "export", run, tmp_path / "dcp", exits=2)


def test_an_export_is_on_disk_when_it_returns(healthy: Cluster, tmp_path: Path) -> None:
    with healthy.launch(run := secrets.token_hex(8), 1) as job:
        job.commit(1)
    synced, folder = set[Path](), tmp_path / "out"
    healthy.host(os.uname().nodename)
    with mock.patch.object(os, "fsync", lambda fd: synced.add(Path(f"/proc/self/fd/{fd}").readlink())):
        export(run, folder, healthy.store)
    assert synced == {tmp_path, folder, *folder.iterdir()}


def test_a_dcp_folder_is_imported_only_if_trusted_and_intact(healthy: Cluster, tmp_path: Path) -> None:
    on_ranks(healthy, 3, save_folder, tmp_path)
    run = secrets.token_hex(8)
    assert "--trust-pickle" in shardline(healthy, "import", tmp_path, run, exits=2)
    shardline(healthy, "import", tmp_path, run, "--step", 9, "--trust-pickle")
    state = restored(healthy, run, blank() | {"betas": None, "transposed": torch.zeros(3, 7, dtype=torch.bfloat16)}, 9)
    assert_has(state, TENSORS | {"transposed": TENSORS["model.norm"].T})
    assert state["betas"] == VALUES["betas"]

    data = bytearray((file := tmp_path / "__1_0.distcp").read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes(data)
    assert "'model.embed' in __1_0.distcp is damaged" in shardline(
        healthy, "import", tmp_path, run, "--step", 10, "--trust-pickle", exits=2
    )
    assert healthy.steps(run) == [9]


class Trap:
    def __init__(self, path: Path) -> None:
        self.path = path

    def __reduce__(self) -> Any:
        return os.mkdir, (str(self.path),)


def test_an_import_takes_a_namespace_leaves_names_out_and_runs_no_pickled_call(
    healthy: Cluster, tmp_path: Path
) -> None:
    args = Namespace(lr=1.0, dtype=torch.bfloat16, sizes={(torch.half, torch.int8): {3}}, device=torch.device("cpu"))
    others = np.arange(3), np.float32(2), deque([b"a", 1j]), defaultdict(int, a=1), torch.ones(2).to(torch.float8_e5m2)
    values = {"common": ({"args": args},), "others": others}
    folder, run, trap = tmp_path / "in", secrets.token_hex(8), Trap(tmp_path / "ran")
    dcp.save(values | {"w": torch.ones(2), "junk": {"a": (trap,), "b": torch.ones(1)}}, checkpoint_id=folder)
    metadata = pickle.loads((folder / ".metadata").read_bytes())
    metadata.planner_data = trap
    (folder / ".metadata").write_bytes(pickle.dumps(metadata))

    command = "import", folder, run, "--trust-pickle"
    said = shardline(healthy, *command, exits=2)
    assert "'junk.a'" in said and "posix.mkdir" in said and "--exclude" in said
    assert "'junk' matches none" in shardline(healthy, *command, "--exclude", "junk", exits=2)
    assert shardline_json(healthy, *command, "--exclude", "junk.*", "--exclude", "w")["tensors"] == 2
    assert repr(restored(healthy, run, dict.fromkeys(values), 0)) == repr(values)
    assert not trap.path.exists()

    save_file({"a": torch.ones(3), "b": torch.ones(3)}, file := tmp_path / "model.safetensors")
    assert shardline_json(healthy, "import", file, secrets.token_hex(8), "--exclude", "a")["tensors"] == 1


def test_the_core_checkpointer_gets_pytorch_s_plain_values_back_from_an_import(
    healthy: Cluster, tmp_path: Path
) -> None:
    values = {"dtype": torch.bfloat16, "others": (torch.device("cpu"), {torch.half: torch.Size([2, 3])})}
    run, copy = secrets.token_hex(8), secrets.token_hex(8)
    options: dict[str, Any] = {"rank": 0, "world_size": 1, "launch": "one", "host": healthy.host("host-0")}
    with CoreCheckpointer(healthy.store, run, **options) as ckpt:
        ckpt.commit(1, values)
    shardline(healthy, "export", run, tmp_path / "out", "--format", "dcp")
    shardline(healthy, "import", tmp_path / "out", copy, "--trust-pickle")
    with CoreCheckpointer(healthy.store, copy, **options) as ckpt:
        ckpt.restore(state := dict.fromkeys(values))
    assert repr(state) == repr(restored(healthy, copy, dict.fromkeys(values), 0)) == repr(values)


def test_an_import_below_the_run_s_highest_step_needs_consent(healthy: Cluster, tmp_path: Path) -> None:
    save_file({"w": torch.ones(3)}, file := tmp_path / "model.safetensors")
    shardline(healthy, "import", file, run := secrets.token_hex(8), "--step", 9)
    assert "--overwrite" in shardline(healthy, "import", file, run, exits=6)
    assert healthy.steps(run) == [9]
    shardline(healthy, "import", file, run, "--overwrite")
    assert healthy.steps(run) == [9, 0]


@pytest.mark.parametrize("file", [".metadata", "__0_0.distcp"])
@pytest.mark.parametrize("content", [torch.ones(999), "a value" * 999], ids=["tensor", "value"])
def test_a_dcp_folder_that_is_cut_short_is_named(healthy: Cluster, tmp_path: Path, file: str, content: object) -> None:
    dcp.save({"x": content}, checkpoint_id=tmp_path)
    (tmp_path / file).write_bytes(b"")
    said = shardline(healthy, "import", tmp_path, secrets.token_hex(8), "--trust-pickle", exits=2)
    assert f"{file} is damaged" in said


def test_safetensors_are_imported_and_retire_nothing(healthy: Cluster, tmp_path: Path) -> None:
    run, names = secrets.token_hex(8), list(TENSORS)
    for number, part in enumerate([names[:2], names[2:]]):
        save_file({name: TENSORS[name] for name in part}, tmp_path / f"{number}.safetensors")
    for step in range(1, 5):
        shardline(healthy, "import", tmp_path, run, "--step", step, "--prefix", "app.")
    assert_has(restored(healthy, run, {"app": blank()}, 4)["app"])

    assert "would replace" in shardline(healthy, "import", tmp_path, run, "--step", 2, exits=6)
    (file := tmp_path / "0.safetensors").write_bytes(file.read_bytes()[:-1])
    assert "cut short" in shardline(healthy, "import", file, run, exits=2)
    file.write_bytes(b"junk" * 9)
    assert "not a safetensors file" in shardline(healthy, "import", file, run, exits=2)
    assert healthy.steps(run) == [1, 2, 3, 4]


PEAK = (
    "import resource as r, subprocess as s, sys; s.check_call(sys.argv[1:]); print(r.getrusage(r.RUSAGE_CHILDREN)[2])"
)


def peak_bytes_of(cluster: Cluster, *words: object) -> int:
    """By way of a small process, since a child's peak begins at its parent's size."""
    done = subprocess.run([sys.executable, "-c", PEAK, *argv(cluster, *words)], capture_output=True, text=True)
    assert done.returncode == 0 and " of 1.3 GB" in done.stderr, done.stderr
    return 1024 * int(done.stdout.split()[-1])


def test_a_tensor_streams_through_both_formats_in_less_memory_than_it_takes(cluster: Cluster, tmp_path: Path) -> None:
    whole = {"w": torch.arange(320 * MIB, dtype=torch.int32)}
    dcp.save(whole, checkpoint_id=tmp_path / "in")
    peaks = [
        peak_bytes_of(cluster, "import", tmp_path / "in", "first", "--trust-pickle"),
        peak_bytes_of(cluster, "export", "first", tmp_path / "between"),
        peak_bytes_of(cluster, "import", tmp_path / "between", "second"),
        peak_bytes_of(cluster, "export", "second", tmp_path / "out", "--format", "dcp"),
    ]
    dcp.load(state := {"w": torch.empty_like(whole["w"])}, checkpoint_id=tmp_path / "out")
    for path in [*tmp_path.glob("*/*.distcp"), *tmp_path.glob("*/*.safetensors")]:
        path.unlink()
    assert torch.equal(state["w"], whole["w"])
    assert max(peaks) < 0.75 * whole["w"].nbytes, peaks
