"""Safetensors files: the size of a JSON header, that header, and the tensors' bytes end to end.

The library of that name holds a whole file's tensors in memory to write it, so it is used only to test this.
"""

import contextlib
import json
import math
import os
import re
import struct
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import BinaryIO

import msgspec

from shardline.admin.transfer.exporting import Exporter
from shardline.admin.transfer.importing import READ_BYTES, Choose, Incoming, file_in
from shardline.errors import InvalidInputError
from shardline.limits import MIB
from shardline.plan.batches import batched_by_size
from shardline.plan.boxes import Tensor
from shardline.worker.state import Box

INDEX_NAME = "model.safetensors.index.json"
_HEADER_SIZE = struct.Struct("<Q")
_HEADER_BYTES_MAX = 100 * MIB
_NUMBERED = re.compile(r"(?P<stem>.*)[-_](?P<number>\d+)-of-(?P<count>\d+)(?P<ending>\D.*)")

_TYPES = {
    "bool": ("BOOL", 1),
    "bfloat16": ("BF16", 2),
    "complex64": ("C64", 8),
    "float8_e4m3fn": ("F8_E4M3", 1),
    "float8_e4m3fnuz": ("F8_E4M3FNUZ", 1),
    "float8_e5m2": ("F8_E5M2", 1),
    "float8_e5m2fnuz": ("F8_E5M2FNUZ", 1),
    "float8_e8m0fnu": ("F8_E8M0", 1),
    **{f"float{bits}": (f"F{bits}", bits // 8) for bits in (16, 32, 64)},
    **{f"int{bits}": (f"I{bits}", bits // 8) for bits in (8, 16, 32, 64)},
    **{f"uint{bits}": (f"U{bits}", bits // 8) for bits in (8, 16, 32, 64)},
}
"""Our names of types, with theirs and the item's size."""
_OUR_TYPES = {theirs: (ours, itemsize) for ours, (theirs, itemsize) in _TYPES.items()}


class _Entry(msgspec.Struct):
    dtype: str
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]


class _Index(msgspec.Struct):
    weight_map: dict[str, str]


def read_source(source: Path, choose: Choose = set) -> list[Incoming]:
    """Take a file, an index, or a folder with an index or with nothing but the files that belong together."""
    paths, listed = _find_files(source)
    found: dict[str, tuple[Path, int, _Entry]] = {}
    for path in paths:
        start, entries = _read_header(path)
        for name, entry in entries.items():
            if name in found:
                raise InvalidInputError(f"{name!r} is in {path.name} and in another file too.")
            found[name] = path, start, entry
    chosen = choose(found.keys() | listed)
    if lacking := sorted(name for name in listed - found.keys() if name in chosen):
        raise InvalidInputError(f"{source} is incomplete: its index lists {lacking[0]!r}, which none of its files has.")
    return [_incoming(name, *place) for name, place in found.items() if name in chosen]


def _find_files(source: Path) -> tuple[list[Path], set[str]]:
    """Return the files, and the names that their index lists."""
    if not source.is_dir():
        return _read_index(source) if source.suffix == ".json" else ([source], set())
    if not (indexes := sorted(source.glob("*.safetensors.index.json"))):
        return [file_in(source, name) for name in _whole_set(source)], set()
    paths, listed = _read_index(file_in(source, indexes[0].name))
    unsharded = source / INDEX_NAME.removesuffix(".index.json")
    if others := indexes[1:] + [unsharded] * (unsharded.exists() and unsharded not in paths):
        raise InvalidInputError(f"{source} has both {indexes[0].name} and {others[0].name}. Name the one to import.")
    return paths, listed


def _read_index(index: Path) -> tuple[list[Path], set[str]]:
    try:
        files = msgspec.json.decode(index.read_bytes(), type=_Index).weight_map
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{index} is not an index of safetensors: {error}.") from None
    return [file_in(index.parent, name) for name in sorted(set(files.values()))], set(files)


def _whole_set(folder: Path) -> list[str]:
    """An index is written last, so a copy that was interrupted has none. The files' names then tell what is missing."""
    if not (names := sorted(path.name for path in folder.glob("*.safetensors"))):
        raise InvalidInputError(f"{folder} has neither DCP's .metadata nor any .safetensors file.")
    sets = defaultdict[tuple[str, int, str], set[int]](set)
    for match in filter(None, map(_NUMBERED.fullmatch, names)):
        sets[match["stem"], int(match["count"]), match["ending"]].add(int(match["number"]))
    for (stem, count, _), numbers in sets.items():
        if len(numbers) < count or max(numbers) - min(numbers) >= len(numbers):
            raise InvalidInputError(f"{folder} is incomplete: it has {len(numbers)} of the {count} files of {stem!r}.")
    return names


def _incoming(name: str, path: Path, start: int, entry: _Entry) -> Incoming:
    if entry.dtype not in _OUR_TYPES:
        raise InvalidInputError(
            f"{name!r} in {path.name} is of type {entry.dtype}, which cannot be imported. Leave it out with --exclude."
        )
    (dtype, itemsize), (first, stop) = _OUR_TYPES[entry.dtype], entry.data_offsets
    if first < 0 or stop - first != math.prod(entry.shape) * itemsize or start + stop > path.stat().st_size:
        raise InvalidInputError(f"{path.name} is cut short or damaged: it lacks the bytes of {name!r}.")
    box = Box(name, dtype, entry.shape, (0,) * len(entry.shape), entry.shape, itemsize)
    return Incoming(box, partial(_read_range, path, start + first, start + stop))


def _read_header(path: Path) -> tuple[int, dict[str, _Entry]]:
    with path.open("rb") as file:
        try:
            (size,) = _HEADER_SIZE.unpack(file.read(_HEADER_SIZE.size))
            header = msgspec.json.decode(file.read(min(size, _HEADER_BYTES_MAX)), type=dict[str, object])
            header.pop("__metadata__", None)
            return _HEADER_SIZE.size + size, msgspec.convert(header, dict[str, _Entry])
        except (struct.error, ValueError, msgspec.DecodeError) as error:
            raise InvalidInputError(f"{path} is not a safetensors file: {error}.") from None


def _read_range(path: Path, start: int, stop: int) -> Iterator[bytes]:
    with path.open("rb") as file:
        file.seek(start)
        for position in range(start, stop, READ_BYTES):
            yield file.read(min(READ_BYTES, stop - position))


def write_files(exporter: Exporter, names: Mapping[Tensor, str], folder: Path, file_bytes_max: int) -> list[str]:
    """Write the tensors under these names, and the index last. Return the plain values, which have no place here."""
    arrays = [tensor for tensor in names if tensor.is_array]
    for tensor in arrays:
        if tensor.dtype not in _TYPES:
            raise InvalidInputError(f"Safetensors cannot hold {tensor.name!r}, which is {tensor.describe()}.")
    # Within a file, larger items come first, which keeps every tensor aligned.
    by_file = batched_by_size(arrays, _size_of, file_bytes_max)
    groups = [sorted(group, key=lambda tensor: -_TYPES[tensor.dtype][1]) for group in by_file]
    plans = [exporter.plan({tensor: _TYPES[tensor.dtype][1] for tensor in group}) for group in groups]
    files: dict[str, str] = {}
    for number, (group, batches) in enumerate(zip(groups, plans, strict=True), 1):
        path = folder / f"model-{number:05}-of-{len(groups):05}.safetensors"
        with _durable_file(path) as file:
            file.write(_header_of(group, names))
            for batch in batches:
                file.writelines(data.data for data in exporter.read(batch))
        files |= {names[tensor]: path.name for tensor in group}
    index = {"metadata": {"total_size": sum(map(_size_of, arrays))}, "weight_map": files}
    with _durable_file(folder / INDEX_NAME) as file:
        file.write(f"{json.dumps(index, indent=2)}\n".encode())
    return [tensor.name for tensor in names if not tensor.is_array]


@contextlib.contextmanager
def _durable_file(path: Path) -> Iterator[BinaryIO]:
    with path.open("wb") as file:
        yield file
        file.flush()
        os.fsync(file.fileno())


def _header_of(tensors: Sequence[Tensor], names: Mapping[Tensor, str]) -> bytes:
    entries: dict[str, object] = {"__metadata__": {"format": "pt"}}
    position = 0
    for tensor in tensors:
        entries[names[tensor]] = _Entry(_TYPES[tensor.dtype][0], tensor.shape, (position, position + _size_of(tensor)))
        position += _size_of(tensor)
    header = msgspec.json.encode(entries)
    header += b" " * (-len(header) % 8)
    return _HEADER_SIZE.pack(len(header)) + header


def _size_of(tensor: Tensor) -> int:
    return math.prod(tensor.shape) * _TYPES[tensor.dtype][1]
