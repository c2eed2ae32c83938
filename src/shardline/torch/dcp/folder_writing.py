"""Writes a checkpoint as one of DCP's own folders, for `shardline export`."""

import contextlib
import io
import json
from collections.abc import Sequence
from functools import cache
from pathlib import Path
from typing import Any

import torch
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint.planner import TensorWriteData, WriteItemType

from shardline.admin.transfer.exporting import Exporter, Slab
from shardline.admin.transfer.side_files import PER_RANK_NAME, durable_file
from shardline.errors import InvalidInputError, NotFoundError
from shardline.plan.boxes import PER_RANK, Tensor
from shardline.torch.dcp import unpickling
from shardline.torch.dcp.folders import register_types_for
from shardline.torch.dcp.paths import paths_in
from shardline.torch.insides import free_saved_tensors
from shardline.torch.tensors import dtype_named
from shardline.torch.values import from_plain

_LEAVE_OUT = "Leave it out with --match."


def write_folder(exporter: Exporter, tensors: Sequence[Tensor], folder: Path) -> list[str]:
    """Write a file for each batch, as if each were a rank's. Return what was left out."""
    arrays = [tensor for tensor in tensors if tensor.is_array]
    batches = exporter.plan({tensor: _writable_dtype(tensor).itemsize for tensor in arrays})
    register_types_for({each.name for each in exporter.tensors})
    values = {name: _pickled(name, from_plain(name, value)) for name, value in _values(exporter, tensors).items()}
    value_items = [dcp.WriteItem(dcp.metadata.MetadataIndex(name), WriteItemType.BYTE_IO) for name in values]
    plans = [dcp.SavePlan(value_items), *(dcp.SavePlan([_item_of(slab) for slab in batch]) for batch in batches)]
    plans, metadata = dcp.default_planner.create_default_global_save_plan(plans)
    metadata.planner_data = paths_in(exporter.tree(), metadata.state_dict_metadata)

    writer = dcp.FileSystemWriter(folder)
    writer.set_up_storage_writer(is_coordinator=True)
    value_plan, *plans = writer.prepare_global_plan(plans)
    results = [_write(writer, value_plan, list(values.values()))]
    for plan, batch in zip(plans, batches, strict=True):
        contents = [_tensor_of(slab, data) for slab, data in zip(batch, exporter.read(batch), strict=True)]
        results.append(_write(writer, plan, contents))
        del contents
        free_saved_tensors()
    if per_rank := [each.name for each in tensors if each.dtype == PER_RANK and each.name in values]:
        with durable_file(folder / PER_RANK_NAME) as file:  # An import turns these lists back.
            file.write(f"{json.dumps(per_rank)}\n".encode())
    writer.finish(metadata, results)
    copies = [f"the other ranks' copies of {name!r}" for name in exporter.differed(values)]
    return [tensor.name for tensor in tensors if tensor.name not in metadata.state_dict_metadata] + copies


def _values(exporter: Exporter, tensors: Sequence[Tensor]) -> dict[str, Any]:
    """DCP knows no PerRank, so one becomes the list of all ranks' values."""
    values = exporter.read_values([each.name for each in tensors if not each.is_array and each.dtype != PER_RANK])
    for name in (each.name for each in tensors if each.dtype == PER_RANK):
        try:
            values[name] = exporter.read_per_rank(name)
        except NotFoundError:  # not every rank had one
            continue
    return values


def _item_of(slab: Slab) -> dcp.WriteItem:
    tensor = slab.tensor
    chunk = dcp.ChunkStorageMetadata(torch.Size(slab.offset), torch.Size(slab.shape))
    properties = dcp.metadata.TensorProperties(dtype_named(tensor.dtype, tensor.name))
    index = dcp.metadata.MetadataIndex(tensor.name, slab.offset)
    data = TensorWriteData(chunk, properties, torch.Size(tensor.shape))
    return dcp.WriteItem(index, WriteItemType.SHARD, tensor_data=data)


def _tensor_of(slab: Slab, data: Any) -> torch.Tensor:
    dtype = dtype_named(slab.tensor.dtype, slab.tensor.name)
    return torch.from_numpy(data).view(dtype).view(slab.shape) if slab.size else torch.empty(slab.shape, dtype=dtype)


def _writable_dtype(tensor: Tensor) -> torch.dtype:
    """PyTorch has names for dtypes, such as int4, that it cannot write to a file."""
    dtype = dtype_named(tensor.dtype, tensor.name)
    if not _can_write(dtype):
        raise InvalidInputError(f"DCP cannot hold {tensor.name!r}, which is {tensor.describe()}. {_LEAVE_OUT}")
    return dtype


@cache
def _can_write(dtype: torch.dtype) -> bool:
    with contextlib.suppress(Exception):
        torch._utils._element_size(dtype)  # DCP asks for this, which the types of raw bits lack.
        torch.save(torch.zeros(dtype.itemsize, dtype=torch.uint8).view(dtype), file := io.BytesIO())
        unpickling.load_tensor(file, "meta")  # A quantized dtype is written, but has no scale to be read with.
        return True
    return False


def _pickled(name: str, value: object) -> io.BytesIO:
    try:
        torch.save(value, buffer := io.BytesIO())
    except (KeyError, RuntimeError, TypeError) as error:
        raise InvalidInputError(f"DCP cannot hold {name!r}, since PyTorch raises {error!r}. {_LEAVE_OUT}") from error
    return buffer


def _write(writer: dcp.FileSystemWriter, plan: dcp.SavePlan, contents: Sequence[torch.Tensor | io.BytesIO]) -> Any:
    by_index = {item.index: content for item, content in zip(plan.items, contents, strict=True)}

    class Planner(dcp.DefaultSavePlanner):
        def resolve_data(self, write_item: dcp.WriteItem) -> torch.Tensor | io.BytesIO:
            return by_index.pop(write_item.index)

    return writer.write_data(plan, Planner()).wait()
