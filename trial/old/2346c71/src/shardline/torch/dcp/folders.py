"""DCP's own folders, for `shardline import` and `shardline export`."""

import contextlib
import io
import json
import os
import sys
import zipfile
from collections.abc import Container, Iterator, Sequence
from functools import cache, partial
from importlib import import_module
from pathlib import Path
from typing import Any

import torch
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint.planner import TensorWriteData, WriteItemType

from shardline.admin.transfer.exporting import Exporter, Slab
from shardline.admin.transfer.importing import READ_BYTES, Choose, Incoming, file_in, incoming_per_rank, incoming_value
from shardline.errors import InvalidInputError, NotFoundError, ShardlineError
from shardline.plan.boxes import PER_RANK, Tensor
from shardline.torch.dcp import unpickling
from shardline.torch.dcp.allowance import OverdrawnError, allowance, charge, charge_for_copying, charge_for_walking
from shardline.torch.tensors import bytes_of, dtype_named, name_of
from shardline.torch.values import from_plain, to_plain
from shardline.worker.state import Box

_MEGATRON_COMMON = "common_state/shard_0_1"
_PER_RANK_NAMES = "shardline-per-rank.json"
"""An export lists here the lists that stand for PerRank values, so that an import can turn them back."""
_LEAVE_OUT = "Leave it out with --match."


def _register_types_for(names: Container[str]) -> None:
    """Megatron's `args` hold enums of its own. Where it is not installed, such a value is refused by name."""
    if _MEGATRON_COMMON in names:
        with contextlib.suppress(ImportError):
            import_module("shardline.megatron")


def read_folder(folder: Path, choose: Choose = set) -> list[Incoming]:
    """List the contents of a DCP folder. Its values share one allowance, since many may name the same bytes."""
    with allowance(sum(each.stat().st_size for each in folder.rglob("*") if each.is_file())):
        return _read_folder(folder, choose)


def _read_folder(folder: Path, choose: Choose) -> list[Incoming]:
    path_of = cache(partial(file_in, folder))
    with _naming_damage(str(folder / ".metadata")), path_of(".metadata").open("rb") as file:
        metadata = unpickling.load(file)
        charge_for_walking(metadata.state_dict_metadata)
    with _naming_damage(str(folder / _PER_RANK_NAMES)):
        per_rank = set(json.loads(listing.read_bytes()) if (listing := path_of(_PER_RANK_NAMES)).exists() else ())
    # Megatron Core 0.16 keeps what is not sharded in a file of its own. It gets the name that later versions give it.
    beside = [_MEGATRON_COMMON] if (folder / "common.pt").is_file() else []
    found, chosen = [], choose([*metadata.state_dict_metadata, *beside])
    _register_types_for({*metadata.state_dict_metadata, *beside})
    if beside and _MEGATRON_COMMON in chosen:
        with _naming_damage(str(folder / "common.pt")):
            value = to_plain(_MEGATRON_COMMON, [_load_value(path_of("common.pt").read_bytes())])
        found.append(incoming_value(_MEGATRON_COMMON, value))
    for name, saved in metadata.state_dict_metadata.items():
        if name not in chosen:
            continue
        if isinstance(saved, dcp.BytesStorageMetadata):
            place = metadata.storage_data[dcp.metadata.MetadataIndex(name)]
            with _open(path_of(place.relative_path), place, name) as part:
                value = to_plain(name, _load_value(part.readall()), is_for_any_reader=True)
            is_per_rank = name in per_rank and isinstance(value, list) and value
            found += incoming_per_rank(name, value) if is_per_rank else [incoming_value(name, value)]
            continue
        dtype, shape = saved.properties.dtype, tuple(saved.size)
        for chunk in saved.chunks:
            box = Box(name, name_of(dtype), shape, tuple(chunk.offsets), tuple(chunk.sizes), dtype.itemsize)
            place = metadata.storage_data[dcp.metadata.MetadataIndex(name, chunk.offsets)]
            found.append(Incoming(box, partial(_read_chunk, path_of(place.relative_path), place, box)))
    return found


class _Window(io.RawIOBase):
    """A part of a file. DCP has such a class, but that seeks the wrong way from the end, where a zip's index is."""

    def __init__(self, descriptor: int, start: int, length: int) -> None:
        self._descriptor, self._start, self._length, self._position = descriptor, start, length, 0

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        self._position = offset + {os.SEEK_SET: 0, os.SEEK_CUR: self._position, os.SEEK_END: self._length}[whence]
        return self._position

    def readinto(self, buffer: Any, /) -> int:
        """PyTorch takes a short read for damage, and Linux reads less than 2 GiB in one call."""
        room, start = memoryview(buffer)[: max(0, self._length - self._position)], self._position
        while room and (count := os.preadv(self._descriptor, [room], self._start + self._position)):
            room, self._position = room[count:], self._position + count
        return self._position - start


@contextlib.contextmanager
def _naming_damage(what: str, is_entry: bool = False) -> Iterator[None]:
    try:
        yield
    except ShardlineError:
        raise
    except OverdrawnError as error:
        advice = " A value does that if it has one large array many times, since each is stored."
        advice += " Leave it out with --exclude."
        raise InvalidInputError(f"{what} is not imported, since {error}.{advice * is_entry}") from error
    except Exception as error:  # a pickle can raise anything
        raise InvalidInputError(f"{what} is damaged, or cannot be read here: {error!r}") from error


@contextlib.contextmanager
def _open(path: Path, place: Any, name: str) -> Iterator[Any]:
    if place.transform_descriptors:
        raise InvalidInputError(f"{path} was written with {place.transform_descriptors}, which cannot be imported.")
    with path.open("rb") as file, _naming_damage(f"{name!r} in {place.relative_path}", is_entry=True):
        yield _Window(file.fileno(), place.offset, place.length)


def _load_value(data: bytes) -> Any:
    archive = _archive_in(io.BytesIO(data))
    charge(sum(member.file_size for member in archive.infolist()))
    _check_members(archive)
    charge_for_copying(value := unpickling.load_archive(data))
    return value


def _read_chunk(path: Path, place: Any, box: Box) -> Iterator[bytes]:
    """A chunk is a zip archive. Reading its member as one checks the CRC, and needs no room for all of it."""
    with _open(path, place, box.name) as file:
        outline, archive = unpickling.load_tensor(file, "meta"), _archive_in(file)
        if (name_of(outline.dtype), outline.shape) != (box.dtype, box.shape):
            raise ValueError("it is not what the metadata says")
        members = {name.partition("/")[2]: name for name in archive.namelist()}
        is_dense = outline.is_contiguous() and outline.untyped_storage().nbytes() == outline.nbytes
        is_swapped = "byteorder" in members and archive.read(members["byteorder"]).decode() != sys.byteorder
        if is_dense and not (is_swapped or outline.is_conj() or outline.is_neg()):
            with archive.open(members["data/0"]) as member:
                yield from iter(partial(member.read, READ_BYTES), b"")
            return
        _check_members(archive)
        yield bytes_of(unpickling.load_tensor(file, "cpu").resolve_conj().resolve_neg()).numpy().tobytes()


def _archive_in(file: Any) -> zipfile.ZipFile:
    """After `set_crc32_options(False)`, PyTorch writes 0 for the CRC of every member, so there is none to check."""
    archive = zipfile.ZipFile(file)
    if not any(member.CRC for member in archive.infolist()):
        for member in archive.infolist():
            del member.CRC
    return archive


def _check_members(archive: zipfile.ZipFile) -> None:
    """`torch.load` checks no CRC."""
    if damaged := archive.testzip():
        raise ValueError(f"{damaged} does not match its CRC")


def write_folder(exporter: Exporter, tensors: Sequence[Tensor], folder: Path) -> list[str]:
    """Write a file for each batch, as if each were a rank's. Return the names that were left out."""
    arrays = [tensor for tensor in tensors if tensor.is_array]
    batches = exporter.plan({tensor: _writable_dtype(tensor).itemsize for tensor in arrays})
    _register_types_for({each.name for each in exporter.tensors})
    values = {name: _pickled(name, from_plain(name, value)) for name, value in _values(exporter, tensors).items()}
    value_items = [dcp.WriteItem(dcp.metadata.MetadataIndex(name), WriteItemType.BYTE_IO) for name in values]
    plans = [dcp.SavePlan(value_items), *(dcp.SavePlan([_item_of(slab) for slab in batch]) for batch in batches)]
    plans, metadata = dcp.default_planner.create_default_global_save_plan(plans)
    metadata.planner_data = {name: (name,) for name in metadata.state_dict_metadata}

    writer = dcp.FileSystemWriter(folder)
    writer.set_up_storage_writer(is_coordinator=True)
    value_plan, *plans = writer.prepare_global_plan(plans)
    results = [_write(writer, value_plan, list(values.values()))]
    for plan, batch in zip(plans, batches, strict=True):
        contents = [_tensor_of(slab, data) for slab, data in zip(batch, exporter.read(batch), strict=True)]
        results.append(_write(writer, plan, contents))
        del contents
    if per_rank := [each.name for each in tensors if each.dtype == PER_RANK and each.name in values]:
        with (folder / _PER_RANK_NAMES).open("w") as file:
            print(json.dumps(per_rank), file=file, flush=True)
            os.fsync(file.fileno())
    writer.finish(metadata, results)
    return [tensor.name for tensor in tensors if tensor.name not in metadata.state_dict_metadata]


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
    return dcp.WriteItem(index, WriteItemType.SHARD, None, TensorWriteData(chunk, properties, torch.Size(tensor.shape)))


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
