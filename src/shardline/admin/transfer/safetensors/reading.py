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
    WHOLE_NAME,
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
_OF_A_RANK = re.compile(r"\Ashard-(?P<rank>\d+)-(?=model-)")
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


def read_source(source: Source, ranks: int | None = None) -> list[Incoming]:
    """Take a file, an index, or a folder with an index or with nothing but the files that belong together.

    `ranks` is the number of ranks that wrote the files, as the user gives it.
    """
    file_names, listed = _find_files(source, kept := KeptHeaders(prefix=source.prefix))
    holders, of_ranks = defaultdict[str, list[_Header]](list), list[str]()
    dcp_bytes = 0
    for file_name in file_names:
        header = _read_header(source.file(file_name))
        for name in header.entries:
            holders[name].append(header)
        if _OF_A_RANK.match(file_name) or (header.places and not listed):
            of_ranks.append(file_name)
        if header.places:
            dcp_bytes += header.path.stat().st_size - header.data_start
        is_usable = re.fullmatch(r"[^/]+\.safetensors", file_name) and not _OF_A_RANK.match(file_name)
        tensors = [source.prefix + name for name in header.entries if len(holders[name]) == 1]
        kept.files.append(File(file_name if is_usable else "", header.metadata, tensors))
    _require_all_ranks(source.path, of_ranks, ranks)
    chosen = source.choose(holders.keys() | listed)
    if lacking := sorted(name for name in listed - holders.keys() if name in chosen):
        problem = f"its index lists {lacking[0]!r}, which none of its files has"
        raise InvalidInputError(f"{source.path} is incomplete: {problem}.")
    # Without `save_distributed`, all ranks write their pieces to the same file, and the last one's remain.
    total_bytes = kept.index_metadata.get("total_size")
    is_of_dcp = all(header.places for headers in holders.values() for header in headers)
    if is_of_dcp and isinstance(total_bytes, int) and dcp_bytes < total_bytes:
        problem = f"its index counts {total_bytes} bytes, and its files have {dcp_bytes}"
        raise InvalidInputError(f"{source.path} is incomplete: {problem}.")
    packed = msgspec.json.encode(kept)
    source.hidden.append(incoming_bytes(HEADERS, len(packed), lambda: [packed]))
    return [piece for name, headers in holders.items() if name in chosen for piece in _pieces(name, headers)]


def listed_shapes(source: Source) -> dict[str, tuple[int, ...] | None]:
    """Return the tensors that a model's folder names. Its weights may be absent, and an index gives no shapes."""
    names: list[str] = [WHOLE_NAME]
    listed = set[str]()
    if (source.folder / INDEX_NAME).exists() and not (source.folder / WHOLE_NAME).exists():
        names, listed = _read_index(source, INDEX_NAME, KeptHeaders())
    headers = (_read_header(source.file(name)) for name in names if (source.folder / name).exists())
    entries = (pair for header in headers for pair in header.entries.items())
    return dict.fromkeys(sorted(listed)) | {name: None if each.dtype == "F4" else each.shape for name, each in entries}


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
    if not (indexes := _names_like(path, "*.safetensors.index.json")):
        return _whole_set(path), set()
    names, listed = _read_index(source, indexes[0], kept)
    if others := indexes[1:] + [WHOLE_NAME] * ((path / WHOLE_NAME).exists() and WHOLE_NAME not in names):
        raise InvalidInputError(f"{path} has both {indexes[0]} and {others[0]}. Name the one to import.")
    return names, listed


def _names_like(folder: Path, pattern: str) -> list[str]:
    """On a foreign disk or in an archive, macOS keeps a file's attributes in another with "._" before its name."""
    return sorted(each.name for each in folder.glob(pattern) if not each.name.startswith("._"))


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
    if not (names := _names_like(folder, "*.safetensors")):
        raise InvalidInputError(f"{folder} has neither DCP's .metadata nor any .safetensors file.")
    sets = defaultdict[tuple[str, int, str], set[int]](set)
    for match in filter(None, (_NUMBERED.fullmatch(_OF_A_RANK.sub("", name)) for name in names)):
        sets[match["stem"], int(match["count"]), match["ending"]].add(int(match["number"]))
    for (stem, count, _), numbers in sets.items():
        if len(numbers) < count or max(numbers) - min(numbers) >= len(numbers):
            raise InvalidInputError(f"{folder} is incomplete: it has {len(numbers)} of the {count} files of {stem!r}.")
    return names


def _require_all_ranks(path: Path, file_names: Sequence[str], ranks: int | None) -> None:
    """DCP's files give neither the whole shapes nor their own number, so fewer of them look like a smaller model."""
    if not file_names:
        if ranks:
            raise InvalidInputError(f"{path} gives the whole shapes of its tensors, so leave out --ranks.")
        return
    if not ranks:
        raise InvalidInputError(
            f"{path} has pieces of tensors from DCP's ranks, and does not say how many ranks there were. If a file "
            "is missing, the tensors would come out too short. Give the size of the job that wrote it with --ranks."
        )
    writers = defaultdict[str, set[int]](set)
    for name in file_names:
        if (rank := int(match["rank"]) if (match := _OF_A_RANK.match(name)) else 1) > ranks:
            raise InvalidInputError(f"{path} has {name}, so more than {ranks} ranks wrote it. Correct --ranks.")
        writers[_OF_A_RANK.sub("", name)].add(rank)
    for name, found in writers.items():
        if lacking := next((rank for rank in range(1, ranks + 1) if rank not in found), None):
            raise InvalidInputError(
                f"{path} seems incomplete: it lacks shard-{lacking:05}-{name}. A rank with nothing for a file does "
                "not write it, which looks the same. If you know that no file is lost, join them with DCP's "
                "`consolidate_safetensors_files`, and import the result."
            )


def _pieces(name: str, headers: Sequence[_Header]) -> list[Incoming]:
    """All ranks' files are here, so a tensor in pieces ends where its last piece does."""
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
