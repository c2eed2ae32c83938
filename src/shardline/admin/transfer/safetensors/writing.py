"""Writes a checkpoint's tensors. One that was imported gets the files and the metadata that its source had."""

import json
import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from shardline.admin.transfer.exporting import Exporter
from shardline.admin.transfer.safetensors.layout import (
    FLOATS,
    HEADER_SIZE,
    HEADERS,
    PAIRS,
    TYPES,
    Entry,
    File,
    KeptHeaders,
)
from shardline.admin.transfer.side_files import durable_file
from shardline.admin.transfer.streaming import Change, Item, Stream, write_streams
from shardline.errors import InvalidInputError
from shardline.plan.batches import batched_by_size
from shardline.plan.boxes import Tensor


def write_files(
    exporter: Exporter,
    names: Mapping[Tensor, str],
    folder: Path,
    file_bytes_max: int,
    dtype: str | None = None,
    head_rows: Mapping[Tensor, int] | None = None,
    as_imported: bool = True,
) -> list[str]:
    """Write the tensors under these names, and the index last. Return the plain values, which have no place here.

    `dtype` is for the tensors of floats, and `head_rows` is as in `Change`.
    """
    arrays = {tensor.name: tensor for tensor in names if tensor.is_array}
    for tensor in arrays.values():
        if tensor.dtype not in TYPES or (tensor.dtype == PAIRS and not tensor.shape):
            raise InvalidInputError(f"Safetensors cannot hold {tensor.name!r}, which is {tensor.describe()}.")
        if names[tensor] == "__metadata__":
            raise InvalidInputError(f"Safetensors cannot hold {tensor.name!r}, since its header uses that name.")
    items = {each: _item_of(each, dtype, (head_rows or {}).get(each, 0)) for each in arrays.values()}
    sizes = {tensor.name: math.prod(tensor.shape) * item.itemsize for tensor, item in items.items()}
    kept = _kept_headers(exporter) if as_imported else KeptHeaders()
    streams = []
    for each in _files_for(sizes, kept.files, file_bytes_max):
        # Within a file, larger items come first, which keeps every tensor aligned.
        tensors = sorted(map(arrays.__getitem__, each.tensors), key=lambda tensor: -items[tensor].itemsize)
        held = {tensor: items[tensor] for tensor in tensors}
        streams.append(Stream(folder / each.name, _header_of(held, names, each.metadata or {"format": "pt"}), held))
    write_streams(exporter, streams)
    weight_map = {names[tensor]: each.path.name for each in streams for tensor in each.items}
    metadata = kept.index_metadata | {"total_size": sum(sizes.values())}
    with durable_file(folder / kept.index_name) as file:
        file.write(json.dumps({"metadata": metadata, "weight_map": weight_map}, indent=2).encode() + b"\n")
    return [tensor.name for tensor in names if not tensor.is_array]


def kept_metadata(exporter: Exporter) -> list[str]:
    """Name what the checkpoint keeps of its source's headers. No other format has a place for that."""
    kept = _kept_headers(exporter)
    keys = set(kept.index_metadata).union(*(each.metadata for each in kept.files)) - {"format", "total_size"}
    return [f"the safetensors metadata {key!r}" for key in sorted(keys)]


def imported_shapes(exporter: Exporter) -> dict[str, tuple[int, ...]]:
    """Return the tensors of an imported step by the names that its source had, or none if those are not known."""
    if (prefix := _kept_headers(exporter).prefix) is None:
        return {}
    return {each.name.removeprefix(prefix): each.shape for each in exporter.tensors}


def are_equal(exporter: Exporter, first: Tensor, second: Tensor) -> bool:
    are_alike = (first.dtype, first.shape) == (second.dtype, second.shape) and first.dtype in TYPES
    return are_alike and exporter.are_equal(first, second, TYPES[first.dtype][1])


def main_dtype(tensors: Iterable[Tensor]) -> str | None:
    """Return the one of `FLOATS` that most of their values have."""
    counts = Counter[str]()
    for tensor in tensors:
        counts[tensor.dtype] += math.prod(tensor.shape)
    return next((dtype for dtype, _ in counts.most_common() if dtype in FLOATS), None)


def _kept_headers(exporter: Exporter) -> KeptHeaders:
    if not (found := {each: 1 for each in exporter.hidden if each.name == HEADERS}):
        return KeptHeaders()
    try:
        return msgspec.json.decode(b"".join(exporter.stream(exporter.plan(found))), type=KeptHeaders)
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{HEADERS!r} is not as an import makes it: {error}.") from None


def _files_for(sizes: Mapping[str, int], origins: Sequence[File], file_bytes_max: int) -> list[File]:
    """A header's metadata may speak of its own file's tensors, so no two files of the source are joined."""
    left, files = set(sizes), list[File]()
    for origin in [*origins, File("", {}, list(sizes))]:
        left.difference_update(names := [name for name in dict.fromkeys(origin.tensors) if name in left])
        for part in batched_by_size(names, sizes.__getitem__, file_bytes_max):
            files.append(File(origin.name, origin.metadata, part))
    if len({each.name for each in files} - {""}) < len(files):
        for number, each in enumerate(files, 1):
            each.name = f"model-{number:05}-of-{len(files):05}.safetensors"
    return files


def _header_of(items: Mapping[Tensor, Item], names: Mapping[Tensor, str], metadata: Mapping[str, Any]) -> bytes:
    entries: dict[str, object] = {"__metadata__": metadata}
    position = 0
    for tensor, item in items.items():
        shape = (*tensor.shape[:-1], 2 * tensor.shape[-1]) if tensor.dtype == PAIRS else tensor.shape
        stop = position + math.prod(tensor.shape) * item.itemsize
        entries[names[tensor]] = Entry(TYPES[item.change.dtype or tensor.dtype][0], shape, (position, stop))
        position = stop
    header = msgspec.json.encode(entries)
    header += b" " * (-len(header) % 8)
    return HEADER_SIZE.pack(len(header)) + header


def _item_of(tensor: Tensor, dtype: str | None, head_rows: int) -> Item:
    new = dtype if dtype and dtype != tensor.dtype and tensor.dtype in FLOATS else ""
    return Item(TYPES[tensor.dtype][1], TYPES[new or tensor.dtype][1], Change(new, head_rows))
