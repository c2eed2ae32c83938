"""Writes a checkpoint's tensors. One that was imported gets the files and the metadata that its source had."""

import json
import math
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from shardline.admin.transfer.exporting import Exporter
from shardline.admin.transfer.safetensors.layout import (
    HEADER_SIZE,
    HEADERS,
    PAIRS,
    TYPES,
    Entry,
    File,
    KeptHeaders,
)
from shardline.admin.transfer.side_files import durable_file
from shardline.errors import InvalidInputError
from shardline.plan.batches import batched_by_size
from shardline.plan.boxes import Tensor


def write_files(exporter: Exporter, names: Mapping[Tensor, str], folder: Path, file_bytes_max: int) -> list[str]:
    """Write the tensors under these names, and the index last. Return the plain values, which have no place here."""
    arrays = {tensor.name: tensor for tensor in names if tensor.is_array}
    for tensor in arrays.values():
        if tensor.dtype not in TYPES or (tensor.dtype == PAIRS and not tensor.shape):
            raise InvalidInputError(f"Safetensors cannot hold {tensor.name!r}, which is {tensor.describe()}.")
        if names[tensor] == "__metadata__":
            raise InvalidInputError(f"Safetensors cannot hold {tensor.name!r}, since its header uses that name.")
    kept = _kept_headers(exporter)
    files = _files_for(arrays, kept.files, file_bytes_max)
    # Within a file, larger items come first, which keeps every tensor aligned.
    groups = [sorted(map(arrays.__getitem__, each.tensors), key=lambda tensor: -_itemsize(tensor)) for each in files]
    plans = [exporter.plan({tensor: _itemsize(tensor) for tensor in group}) for group in groups]
    weight_map: dict[str, str] = {}
    for each, group, batches in zip(files, groups, plans, strict=True):
        with durable_file(folder / each.name) as file:
            file.write(_header_of(group, names, each.metadata or {"format": "pt"}))
            file.writelines(exporter.stream(batches))
        weight_map |= {names[tensor]: each.name for tensor in group}
    metadata = kept.index_metadata | {"total_size": sum(map(_size_of, arrays.values()))}
    with durable_file(folder / kept.index_name) as file:
        file.write(json.dumps({"metadata": metadata, "weight_map": weight_map}, indent=2).encode() + b"\n")
    return [tensor.name for tensor in names if not tensor.is_array]


def kept_metadata(exporter: Exporter) -> list[str]:
    """Name what the checkpoint keeps of its source's headers. No other format has a place for that."""
    kept = _kept_headers(exporter)
    keys = set(kept.index_metadata).union(*(each.metadata for each in kept.files)) - {"format", "total_size"}
    return [f"the safetensors metadata {key!r}" for key in sorted(keys)]


def _kept_headers(exporter: Exporter) -> KeptHeaders:
    if not (found := {each: 1 for each in exporter.hidden if each.name == HEADERS}):
        return KeptHeaders()
    try:
        return msgspec.json.decode(b"".join(exporter.stream(exporter.plan(found))), type=KeptHeaders)
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{HEADERS!r} is not as an import makes it: {error}.") from None


def _files_for(arrays: Mapping[str, Tensor], origins: Sequence[File], file_bytes_max: int) -> list[File]:
    """A header's metadata may speak of its own file's tensors, so no two files of the source are joined."""
    left, files = dict(arrays), list[File]()
    for origin in [*origins, File("", {}, list(arrays))]:
        tensors = [left.pop(name) for name in origin.tensors if name in left]
        for part in batched_by_size(tensors, _size_of, file_bytes_max):
            files.append(File(origin.name, origin.metadata, [tensor.name for tensor in part]))
    if len({each.name for each in files} - {""}) < len(files):
        for number, each in enumerate(files, 1):
            each.name = f"model-{number:05}-of-{len(files):05}.safetensors"
    return files


def _header_of(tensors: Sequence[Tensor], names: Mapping[Tensor, str], metadata: Mapping[str, Any]) -> bytes:
    entries: dict[str, object] = {"__metadata__": metadata}
    position = 0
    for tensor in tensors:
        shape = (*tensor.shape[:-1], 2 * tensor.shape[-1]) if tensor.dtype == PAIRS else tensor.shape
        entries[names[tensor]] = Entry(TYPES[tensor.dtype][0], shape, (position, position + _size_of(tensor)))
        position += _size_of(tensor)
    header = msgspec.json.encode(entries)
    header += b" " * (-len(header) % 8)
    return HEADER_SIZE.pack(len(header)) + header


def _itemsize(tensor: Tensor) -> int:
    return TYPES[tensor.dtype][1]


def _size_of(tensor: Tensor) -> int:
    return math.prod(tensor.shape) * _itemsize(tensor)
