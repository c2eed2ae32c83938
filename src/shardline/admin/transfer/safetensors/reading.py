"""Finds the tensors in a source, or the pieces of them that DCP's ranks have written."""

import math
import operator
import re
import struct
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import lru_cache, partial
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from shardline.admin.transfer.importing import Incoming, incoming_bytes, read_range
from shardline.admin.transfer.safetensors.layout import (
    HEADER_SIZE,
    HEADERS,
    INDEX_NAME,
    PAIRS,
    TYPES,
    Entry,
    File,
    KeptHeaders,
)
from shardline.admin.transfer.source import Source
from shardline.errors import InvalidInputError
from shardline.limits import MIB
from shardline.worker.state import Box

_HEADER_BYTES_MAX = 100 * MIB
_NUMBERED = re.compile(r"(?P<stem>.*)[-_](?P<number>\d+)-of-(?P<count>\d+)(?P<ending>\D.*)")
_OF_A_RANK = re.compile(r"\Ashard-\d+-(?=model-)")
"""Begins the name of a file in which DCP has put one rank's pieces of the tensors."""
_PIECES_KEY, _DCP_VERSION_KEY = "DCP_SHARDING_INFO", "DCP_VERSION"
_OUR_TYPES = {theirs: (ours, itemsize) for ours, (theirs, itemsize) in TYPES.items()}


class _Index(msgspec.Struct):
    weight_map: dict[str, str]
    metadata: dict[str, Any] | None = None


class _Place(msgspec.Struct):
    saved_offsets: tuple[int, ...]


class _Header(NamedTuple):
    path: Path
    data_start: int
    entries: dict[str, Entry]
    metadata: dict[str, Any]
    places: dict[str, _Place]
    """Where DCP says that each entry lies in its tensor."""


def read_source(source: Source) -> list[Incoming]:
    """Take a file, an index, or a folder with an index or with nothing but the files that belong together."""
    file_names, listed = _find_files(source, kept := KeptHeaders())
    holders, of_ranks = defaultdict[str, list[_Header]](list), list[str]()
    for file_name in file_names:
        header = _read_header(source.file(file_name))
        for name in header.entries:
            holders[name].append(header)
        if _OF_A_RANK.match(file_name) or (header.places and not listed):
            of_ranks.append(file_name)
        is_usable = re.fullmatch(r"[^/]+\.safetensors", file_name) and not _OF_A_RANK.match(file_name)
        tensors = [source.prefix + name for name in header.entries if len(holders[name]) == 1]
        kept.files.append(File(file_name if is_usable else "", header.metadata, tensors))
    chosen = source.choose(holders.keys() | listed)
    if lacking := sorted(name for name in listed - holders.keys() if name in chosen):
        problem = f"its index lists {lacking[0]!r}, which none of its files has"
        raise InvalidInputError(f"{source.path} is incomplete: {problem}.")
    packed = msgspec.json.encode(kept)
    source.hidden.append(incoming_bytes(HEADERS, len(packed), lambda: [packed]))
    pieces = [piece for name, headers in holders.items() if name in chosen for piece in _pieces(name, headers)]
    if of_ranks and pieces:
        largest = max((each.box for each in pieces), key=lambda box: math.prod(box.global_shape))
        source.unchecked = (
            f"DCP's files do not say how many ranks wrote them. This read {len(of_ranks)}, of which the last is "
            f"{of_ranks[-1]}. If one is missing, tensors are too short or absent. So compare their shapes with the "
            f"model's: {largest.name!r} came out as {list(largest.global_shape)}."
        )
    return pieces


def read_piece(path: Path, start: int, box: Box) -> Iterable[bytes]:
    """Read a box from safetensors that begin within a file, as they do in a DCP folder that uses this format."""
    found, read = _incoming(box.name, _remembered_header(path, start))
    if (found.dtype, found.offset, found.shape) != (box.dtype, box.offset, box.shape):
        raise InvalidInputError(f"{box.name!r} in {path.name} is damaged: it is not what the metadata says.")
    return read()


def _find_files(source: Source, kept: KeptHeaders) -> tuple[list[str], set[str]]:
    """Return the names of the files, and of the tensors that their index lists."""
    if not (path := source.path).is_dir():
        if _OF_A_RANK.match(path.name):
            raise InvalidInputError(f"{path} has only one rank's pieces of the tensors. Name its folder.")
        return _read_index(source, path.name, kept) if path.suffix == ".json" else ([path.name], set())
    if not (indexes := sorted(each.name for each in path.glob("*.safetensors.index.json"))):
        return _whole_set(path), set()
    names, listed = _read_index(source, indexes[0], kept)
    unsharded = INDEX_NAME.removesuffix(".index.json")
    if others := indexes[1:] + [unsharded] * ((path / unsharded).exists() and unsharded not in names):
        raise InvalidInputError(f"{path} has both {indexes[0]} and {others[0]}. Name the one to import.")
    return names, listed


def _read_index(source: Source, name: str, kept: KeptHeaders) -> tuple[list[str], set[str]]:
    try:
        index = msgspec.json.decode(source.file(name).read_bytes(), type=_Index)
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{source.folder / name} is not an index of safetensors: {error}.") from None
    kept.index_name = name if re.fullmatch(r".+\.safetensors\.index\.json", name) else INDEX_NAME
    kept.index_metadata = index.metadata or {}
    return sorted(set(index.weight_map.values())), set(index.weight_map)


def _whole_set(folder: Path) -> list[str]:
    """An index is written last, so a copy that was interrupted has none. The files' names then tell what is missing."""
    if not (names := sorted(path.name for path in folder.glob("*.safetensors"))):
        raise InvalidInputError(f"{folder} has neither DCP's .metadata nor any .safetensors file.")
    sets = defaultdict[tuple[str, int, str], set[int]](set)
    for match in filter(None, (_NUMBERED.fullmatch(_OF_A_RANK.sub("", name)) for name in names)):
        sets[match["stem"], int(match["count"]), match["ending"]].add(int(match["number"]))
    for (stem, count, _), numbers in sets.items():
        if len(numbers) < count or max(numbers) - min(numbers) >= len(numbers):
            raise InvalidInputError(f"{folder} is incomplete: it has {len(numbers)} of the {count} files of {stem!r}.")
    return names


def _pieces(name: str, headers: Sequence[_Header]) -> list[Incoming]:
    """No file says how large a tensor in pieces is. It ends where its last piece does, as for DCP's own reader."""
    pieces = [_incoming(name, header) for header in headers]
    filled = [each for each in pieces if all(each.box.shape)]
    boxes = [each.box for each in filled or pieces]
    are_alike = len({(box.dtype, len(box.shape)) for box in boxes}) == 1
    if not are_alike or len({each.box.offset for each in filled}) < len(filled):
        raise InvalidInputError(f"{name!r} is in {headers[-1].path.name} and in another file too.")
    whole = tuple(map(max, zip(*(map(operator.add, box.offset, box.shape) for box in boxes), strict=True)))
    if sum(math.prod(box.shape) for box in boxes) < math.prod(whole):
        raise InvalidInputError(f"The source is incomplete: {headers[0].path.name} has only a piece of {name!r}.")
    return [each._replace(box=each.box._replace(global_shape=whole)) for each in filled or pieces[:1]]


def _incoming(name: str, header: _Header) -> Incoming:
    path, start = header.path, header.data_start
    lack = InvalidInputError(f"{path.name} is cut short or damaged: it lacks the bytes of {name!r}.")
    if (entry := header.entries.get(name)) is None:
        raise lack
    (dtype, itemsize), shape = _OUR_TYPES.get(entry.dtype, ("", 0)), entry.shape
    if not dtype or (dtype == PAIRS and (not shape or shape[-1] % 2)):
        what = f"of type {entry.dtype} and shape {list(shape)}"
        raise InvalidInputError(
            f"{name!r} in {path.name} is {what}, which cannot be imported. Leave it out with --exclude."
        )
    if dtype == PAIRS:
        shape = *shape[:-1], shape[-1] // 2
    first, stop = entry.data_offsets
    offset = header.places[name].saved_offsets if name in header.places else (0,) * len(shape)
    is_sound = min((first, *shape, *offset)) >= 0 and len(offset) == len(shape)
    if not is_sound or stop - first != math.prod(shape) * itemsize or start + stop > path.stat().st_size:
        raise lack
    box = Box(name, dtype, shape, offset, shape, itemsize)
    return Incoming(box, partial(read_range, path, start + first, start + stop))


def _read_header(path: Path, start: int = 0) -> _Header:
    with path.open("rb") as file:
        try:
            file.seek(start)
            (size,) = HEADER_SIZE.unpack(file.read(HEADER_SIZE.size))
            header = msgspec.json.decode(file.read(min(size, _HEADER_BYTES_MAX)), type=dict[str, object])
            metadata = msgspec.convert(header.pop("__metadata__", None) or {}, dict[str, Any])
            metadata.pop(_DCP_VERSION_KEY, None)
            places = msgspec.json.decode(metadata.pop(_PIECES_KEY, None) or "{}", type=dict[str, _Place])
            entries = msgspec.convert(header, dict[str, Entry])
        except (struct.error, TypeError, ValueError, msgspec.DecodeError) as error:
            raise InvalidInputError(f"{path} is not a safetensors file: {error}.") from None
    return _Header(path, start + HEADER_SIZE.size + size, entries, metadata, places)


_remembered_header = lru_cache(4096)(_read_header)
"""The pieces of a tensor lie in all ranks' files, so an import goes through those again for each tensor."""
