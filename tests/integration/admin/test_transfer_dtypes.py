"""Whatever its dtype, an entry comes back from an export exactly, or the export refuses it by name."""

import os
import secrets
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
import pytest
import torch
from harness import Cluster

from shardline import Checkpointer, InvalidInputError, Shard, Typed
from shardline.admin.transfer import safetensors
from shardline.admin.transfer.exporting import exporting
from shardline.admin.transfer.source import Source
from shardline.format.values import pack_value
from shardline.torch.dcp.folder_writing import write_folder
from shardline.torch.dcp.folders import read_folder
from shardline.torch.tensors import name_of
from shardline.torch.values import to_plain

EXTENSIONS = [each for each in vars(ml_dtypes).values() if isinstance(each, type) and issubclass(each, np.generic)]
OTHERS: list[Any] = [*"?bhiqBHIQefdgFDG", ">f4", ">i8", ">c8", "S3", "U2", ">U2", "V5", "M8[s]", ">m8[3ms]"]
OTHERS += [[("a", "u1"), ("b", ">f8", (2,))], [("a", ml_dtypes.int4), ("b", "f4")], np.dtype("u1,f8", align=True)]
USUAL = {"array bfloat16", "array float32", "array int64", "torch float8_e4m3fnuz", "torch bool"}
USUAL |= {"torch float4_e2m1fn_x2"} if hasattr(torch, "float4_e2m1fn_x2") else set()


def entries() -> dict[str, Any]:
    state: dict[str, Any] = {}
    for dtype in map(np.dtype, EXTENSIONS + OTHERS):
        array = np.frombuffer(b"\1\0\0\0" * dtype.itemsize, dtype).copy()
        state[f"array {dtype}"], state[f"value {dtype}"] = array, (array, array, array[0], array[:0])
    for kind in {each for each in vars(torch).values() if isinstance(each, torch.dtype)}:
        items = np.frombuffer(b"\1\0\0\0" * kind.itemsize, f"V{kind.itemsize}").copy()
        tensor = torch.from_numpy(items.view(np.uint8)).view(kind)
        state[f"torch {name_of(kind)}"] = Shard(Typed(items, name_of(kind)), items.shape, (0,))
        if not name_of(kind).startswith("q"):  # A save refuses a quantized tensor.
            state[f"torch value {name_of(kind)}"] = to_plain("", (tensor, kind), is_for_any_reader=True)
    return state


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("is_dcp", [True, False], ids=["dcp", "safetensors"])
def test_every_dtype_comes_back_or_is_refused_by_name(healthy: Cluster, tmp_path: Path, is_dcp: bool) -> None:
    state, run, host = entries(), secrets.token_hex(8), healthy.host(os.uname().nodename)
    with Checkpointer(healthy.store, run, rank=0, world_size=1, launch="only", host=host) as ckpt:
        ckpt.commit(1, state)
    returned = set()
    with exporting(healthy.store, run, 1, 60, lambda *_: None) as exporter:
        for number, tensor in enumerate(each for each in exporter.tensors if is_dcp or each.is_array):
            (folder := tmp_path / f"{number}").mkdir()
            try:
                if is_dcp:
                    write_folder(exporter, [tensor], folder)
                else:
                    safetensors.write_files(exporter, {tensor: tensor.name}, folder, 1 << 20)
            except InvalidInputError as error:
                assert repr(tensor.name) in str(error) and not any(folder.iterdir())
                continue
            ((box, read),) = (read_folder if is_dcp else safetensors.read_source)(Source(folder))
            saved = state[tensor.name]
            saved = state[tensor.name].data[0] if isinstance(saved, Shard) else saved
            assert (box.name, box.dtype, box.shape) == (tensor.name, tensor.dtype, tensor.shape)
            assert b"".join(read()) == (saved.tobytes() if tensor.is_array else pack_value(saved)), tensor.name
            returned.add(tensor.name)
    assert returned >= USUAL | {name for name in state if is_dcp and name.startswith("value")}
