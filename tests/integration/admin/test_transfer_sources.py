"""What `import` takes from a folder and what it refuses, and how `export` keeps its folder to itself."""

import json
import os
import pickle
import secrets
import struct
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import pytest
import torch
import torch.distributed.checkpoint as dcp
from harness import Cluster
from safetensors.torch import save_file
from torch_ranks import needs_torch

from shardline import InvalidInputError
from shardline.admin.transfer.exporting import Exporter
from shardline.admin.transfer.source import Source
from shardline.cli import export, import_

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


def read(source: Path, *exclude: str) -> dict[str, bytes]:
    return {each.box.name: b"".join(each.read()) for each in import_._read(Source(source, exclude), True)}


def write_index(path: Path, **files: str) -> None:
    path.write_text(json.dumps({"weight_map": files}))


def test_a_folder_that_lacks_a_numbered_file_or_a_listed_tensor_is_refused(tmp_path: Path) -> None:
    for name, number in ("a", 1), ("c", 3), ("b", 2):
        if name != "a":
            with pytest.raises(InvalidInputError, match="incomplete"):
                read(tmp_path)
        save_file({name: torch.ones(1)}, tmp_path / f"model-0000{number}-of-00003.safetensors")
    assert sorted(read(tmp_path)) == ["a", "b", "c"]
    first = "model-00001-of-00003.safetensors"
    write_index(tmp_path / "model.safetensors.index.json", a=first, d=first)
    with pytest.raises(InvalidInputError, match="lists 'd'"):
        read(tmp_path)
    assert list(read(tmp_path, "d")) == ["a"]


def test_a_source_with_nothing_in_it_is_refused(tmp_path: Path) -> None:
    save_file({}, tmp_path / "model.safetensors")
    with pytest.raises(InvalidInputError, match="no tensor"):
        import_.import_(tmp_path, "run", "shardline://127.0.0.1:1", timeout=1)


@pytest.mark.parametrize("other", ["model.safetensors.index.json", "model.safetensors"])
def test_a_folder_with_two_models_is_refused_until_one_is_named(tmp_path: Path, other: str) -> None:
    save_file({"w": torch.ones(1, dtype=torch.uint8)}, tmp_path / "model.safetensors")
    save_file({"w": torch.zeros(1, dtype=torch.uint8)}, tmp_path / "ema.safetensors")
    write_index(tmp_path / "ema.safetensors.index.json", w="ema.safetensors")
    if other.endswith(".json"):
        write_index(tmp_path / other, w="model.safetensors")
    with pytest.raises(InvalidInputError, match="Name the one"):
        read(tmp_path)
    assert read(tmp_path / other) == {"w": b"\1"}


def test_a_tensor_of_an_unknown_type_can_be_excluded(tmp_path: Path) -> None:
    entry = {"dtype": "U8", "shape": [1], "data_offsets": [0, 1]}
    header = json.dumps({"w": entry, "packed": {"dtype": "F6_E2M3", "shape": [1], "data_offsets": [1, 2]}}).encode()
    (tmp_path / "model.safetensors").write_bytes(struct.pack("<Q", len(header)) + header + b"ab")
    assert read(tmp_path, "packed") == {"w": b"a"}


@pytest.mark.parametrize("way", ["relative", "absolute", "link"])
@pytest.mark.parametrize("is_dcp", [False, True])
def test_a_source_cannot_name_a_file_outside_its_folder(tmp_path: Path, way: str, is_dcp: bool) -> None:
    dcp.save({"w": torch.ones(1)}, checkpoint_id=(private := tmp_path / "private"))
    save_file({"w": torch.ones(1)}, private / "w.safetensors")
    (source := tmp_path / "source").mkdir()
    (source / "link").symlink_to(private)
    prefix = {"relative": "../private/", "absolute": f"{private}/", "link": "link/"}[way]
    if is_dcp:
        metadata = pickle.loads((private / ".metadata").read_bytes())
        for place in metadata.storage_data.values():
            place.relative_path = prefix + place.relative_path
        (source / ".metadata").write_bytes(pickle.dumps(metadata))
    else:
        write_index(source / "model.safetensors.index.json", w=f"{prefix}w.safetensors")
    with pytest.raises(InvalidInputError, match="leads out of"):
        read(source)


def test_the_links_in_a_hugging_face_cache_are_followed(tmp_path: Path) -> None:
    (tmp_path / "blobs").mkdir()
    (source := tmp_path / "snapshots" / "revision").mkdir(parents=True)
    save_file({"w": torch.ones(1)}, tmp_path / "blobs" / "hash")
    (source / "model.safetensors").symlink_to("../../blobs/hash")
    assert list(read(source)) == ["w"]


class Program(torch.nn.Module):
    def __init__(self, path: str) -> None:
        super().__init__()
        self.path, self.written = path, torch.zeros(1)

    @torch.jit.export
    def __getstate__(self) -> tuple[str, bool]:
        return self.path, self.training

    @torch.jit.export
    def __setstate__(self, state: tuple[str, bool]) -> None:
        self.path, self.training = state
        self.written = torch.from_file(state[0], shared=True, size=8, dtype=torch.uint8).fill_(65)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("file", ["common.pt", "__0_0.distcp"])
def test_a_torchscript_program_is_not_run(tmp_path: Path, file: str) -> None:
    dcp.save({"x": 1}, checkpoint_id=tmp_path)
    torch.jit.script(Program(str(marker := tmp_path / "marker"))).save(tmp_path / file)
    if file != "common.pt":
        metadata = pickle.loads((tmp_path / ".metadata").read_bytes())
        next(iter(metadata.storage_data.values())).length = (tmp_path / file).stat().st_size
        (tmp_path / ".metadata").write_bytes(pickle.dumps(metadata))
    with pytest.raises(InvalidInputError):
        read(tmp_path)
    assert not marker.exists()


def test_a_pickle_cannot_lay_an_array_over_bytes_of_its_choice(tmp_path: Path) -> None:
    class Overlay:
        def __reduce__(self) -> Any:
            return np.ndarray, ((1,), "int64", bytes(8))  # With the dtype "O", these bytes would be a pointer.

    dcp.save({"x": (Overlay(),)}, checkpoint_id=tmp_path)
    with pytest.raises(InvalidInputError, match=r"numpy\.ndarray is not a plain value"):
        read(tmp_path)


def test_a_lazy_conjugate_or_negative_is_imported_with_its_sign(tmp_path: Path) -> None:
    views = {"conjugate": torch.tensor([1 + 2j, 3 + 4j]).conj(), "negative": torch._neg_view(torch.ones(2))}
    dcp.save(views, checkpoint_id=tmp_path)
    assert read(tmp_path) == {name: view.numpy(force=True).tobytes() for name, view in views.items()}


def test_a_chunk_is_imported_although_the_system_reads_it_in_parts(tmp_path: Path) -> None:
    """Linux does so from 2 GiB on."""
    dcp.save({"w": (weight := torch.arange(1e4).view(50, -1).T)}, checkpoint_id=tmp_path)
    preadv = os.preadv
    with mock.patch.object(os, "preadv", lambda file, rooms, start: preadv(file, [rooms[0][:9999]], start)):
        assert read(tmp_path) == {"w": weight.numpy().tobytes()}


@needs_torch(2, 7, reason="that option")
def test_a_folder_that_was_saved_without_crcs_is_imported(tmp_path: Path) -> None:
    state = {"w": torch.arange(9.0), "transposed": torch.ones(2, 3).T, "value": 3}
    dcp.save(state, checkpoint_id=tmp_path / "with")
    with mock.patch("torch.utils.serialization.config.save.compute_crc32", False):
        dcp.save(state, checkpoint_id=tmp_path / "without")
    assert read(tmp_path / "without") == read(tmp_path / "with")


@pytest.mark.parametrize(
    "content", ["a" * 999, torch.full((50, 20), 97, dtype=torch.uint8).T], ids=["value", "strided"]
)
def test_damage_is_found_in_what_is_read_whole(tmp_path: Path, content: object) -> None:
    dcp.save({"x": content}, checkpoint_id=tmp_path)
    (file := tmp_path / "__0_0.distcp").write_bytes(file.read_bytes().replace(b"aaaa", b"aaab", 1))
    with pytest.raises(InvalidInputError, match="CRC"):
        read(tmp_path)


@pytest.mark.parametrize("format", [export.Format.SAFETENSORS, export.Format.DCP])
@pytest.mark.parametrize("moment", ["before the first writes", "while the first writes"])
def test_only_one_of_two_exports_gets_a_folder(
    healthy: Cluster, tmp_path: Path, format: export.Format, moment: str
) -> None:
    with healthy.launch(run := secrets.token_hex(8), 1) as job:
        job.commit(1)
    healthy.host(os.uname().nodename)
    method = "__init__" if moment.startswith("before") else "expect"
    usual = getattr(Exporter, method)

    def after_a_rival(*arguments: Any) -> Any:
        with mock.patch.object(Exporter, method, usual):
            export.export(run, tmp_path / "out", healthy.store, format=format)
        return usual(*arguments)

    with mock.patch.object(Exporter, method, after_a_rival), pytest.raises(InvalidInputError, match="not empty"):
        export.export(run, tmp_path / "out", healthy.store, format=format)
