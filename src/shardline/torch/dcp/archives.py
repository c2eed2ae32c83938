"""Reads one item of a DCP folder. It is a part of a file, and mostly the zip archive that `torch.save` makes."""

import contextlib
import io
import math
import os
import sys
import tempfile
import zipfile
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

from shardline.admin.transfer import safetensors
from shardline.admin.transfer.importing import READ_BYTES
from shardline.errors import InvalidInputError, ShardlineError
from shardline.torch.dcp import unpickling
from shardline.torch.dcp.allowance import OverdrawnError, allowance, charge, charge_for_copying
from shardline.torch.insides import decoders_of
from shardline.torch.tensors import bytes_of, name_of
from shardline.worker.state import Box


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
def naming_damage(what: str, is_entry: bool = False) -> Iterator[None]:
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
def open_item(path: Path, place: Any, name: str, expected_bytes: int = 0) -> Iterator[Any]:
    what = f"{name!r} in {place.relative_path}"
    with path.open("rb") as file, naming_damage(what, is_entry=True):
        item: Any = _Window(file.fileno(), place.offset, place.length)
        if not (decoders := decoders_of(place)):
            yield item
            return
        for decoder in decoders:
            item = decoder.transform_from(item)
        with tempfile.TemporaryFile() as unpacked:  # An archive is read from its end, and may not fit in memory.
            with allowance(place.length):
                for data in iter(partial(item.read, READ_BYTES), b""):
                    unpacked.write(data)
                    charge(min(len(data), unpacked.tell() - expected_bytes))
            unpacked.flush()
            yield _Window(unpacked.fileno(), 0, unpacked.tell())


def load_value(data: bytes) -> Any:
    archive = _archive_in(io.BytesIO(data))
    charge(sum(member.file_size for member in archive.infolist()))
    _check_members(archive)
    charge_for_copying(value := unpickling.load_archive(data))
    return value


def read_chunk(path: Path, place: Any, box: Box) -> Iterator[bytes]:
    """A chunk is a zip archive. Reading its member as one checks the CRC, and needs no room for all of it."""
    size = math.prod(box.shape) * box.itemsize
    if place.length == size and not decoders_of(place):  # It has no archive, but a place among safetensors.
        yield from safetensors.read_piece(path, place.offset, box)
        return
    with open_item(path, place, box.name, size) as file:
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
