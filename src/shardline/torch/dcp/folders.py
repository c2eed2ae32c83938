"""Lists what one of DCP's own folders holds, for `shardline import`.

A folder has one file of metadata, or one for each rank if it was saved with `use_collectives=False`.
"""

import contextlib
import hashlib
import json
import re
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Sequence
from dataclasses import fields
from functools import partial
from importlib import import_module
from typing import Any

import torch.distributed.checkpoint as dcp

from shardline.admin.transfer.importing import Incoming, incoming_value, of_ranks
from shardline.admin.transfer.side_files import PER_RANK_NAME
from shardline.admin.transfer.source import Source
from shardline.errors import InvalidInputError
from shardline.torch.dcp import unpickling
from shardline.torch.dcp.allowance import allowance, charge_for_walking
from shardline.torch.dcp.archives import load_value, naming_damage, open_item, read_chunk
from shardline.torch.dcp.paths import are_paths
from shardline.torch.tensors import name_of
from shardline.torch.values import to_plain
from shardline.worker.state import Box

_MEGATRON_COMMON = "common_state/shard_0_1"


def register_types_for(names: Container[str]) -> None:
    """Megatron's `args` hold enums of its own. Where it is not installed, such a value is refused by name."""
    if _MEGATRON_COMMON in names:
        with contextlib.suppress(ImportError):
            import_module("shardline.megatron")


def read_folder(source: Source) -> list[Incoming]:
    """The folder's values share one allowance, since many may name the same bytes."""
    with allowance(sum(each.stat().st_size for each in source.folder.rglob("*") if each.is_file())):
        return list(_entries(source))


def _entries(source: Source) -> Iterator[Incoming]:
    by_rank = [_read_metadata(source, name) for name in _metadata_names(source)]
    names = {name for metadata in by_rank for name in metadata.state_dict_metadata}
    # Megatron Core 0.16 keeps what is not sharded in a file of its own. It gets the name that later versions give it.
    beside = {_MEGATRON_COMMON} - names if (source.folder / "common.pt").is_file() else set()
    chosen = source.choose(names | beside)
    register_types_for(names | beside)
    if beside & chosen:
        with naming_damage(str(path := source.file("common.pt", is_side_file_too=True))):
            value = to_plain(_MEGATRON_COMMON, [load_value(path.read_bytes())])
        yield incoming_value(_MEGATRON_COMMON, value)
    per_rank = _per_rank_names(source)
    values, chunks = defaultdict[str, list[Incoming]](list), defaultdict[Box, list[Incoming]](list)
    for metadata in by_rank:
        for name, saved in metadata.state_dict_metadata.items():
            if name not in chosen:
                continue
            if not isinstance(saved, dcp.BytesStorageMetadata):
                for chunk in _chunks(source, metadata, name):
                    chunks[chunk.box].append(chunk)
            elif isinstance(value := _value(source, metadata, name), list) and value and name in per_rank:
                yield from of_ranks([incoming_value(name, each) for each in value])
            else:
                values[name].append(incoming_value(name, value))
    for name, copies in values.items():
        if len({_digest(each.read()) for each in copies}) == 1:
            yield copies[0]
        elif len(copies) == len(by_rank):  # DCP would give each rank its own.
            yield from of_ranks(copies)
        else:
            raise _differing(name)
    for box, copies in chunks.items():
        yield Incoming(box, partial(_read_equal_copies, copies)) if copies[1:] else copies[0]


def _metadata_names(source: Source) -> list[str]:
    """A rank writes its metadata last, so one that has only data has not finished."""
    data_files = [source.file(each.name) for each in source.folder.glob("*.distcp")]
    if (source.folder / ".metadata").is_file():
        return [".metadata"]
    matches = (re.match(r"__([0-9]+)", each.name) for each in (*data_files, *source.folder.glob("__*.metadata")))
    names = []
    for rank in range(1 + max((int(match[1]) for match in matches if match), default=0)):
        if not (source.folder / (name := f"__{rank}.metadata")).is_file():
            raise InvalidInputError(f"{source.folder} is incomplete: it lacks {name}.")
        names.append(name)
    return names


def _read_metadata(source: Source, file_name: str) -> Any:
    with naming_damage(str(path := source.file(file_name))), path.open("rb") as file:
        metadata = unpickling.load(file)
        charge_for_walking([metadata.state_dict_metadata, paths := metadata.planner_data])
        additions = sorted(vars(metadata).keys() - {each.name for each in fields(dcp.Metadata)})
        if are_paths(paths):
            source.nesting |= paths
        elif paths is not None:
            additions.append("planner_data")
    source.left_out += [f"{each!a} in {file_name}" for each in additions]
    return metadata


def _per_rank_names(source: Source) -> set[str]:
    if not (source.folder / PER_RANK_NAME).exists():
        return set()
    with naming_damage(str(path := source.file(PER_RANK_NAME))):
        return set(json.loads(path.read_bytes()))


def _value(source: Source, metadata: Any, name: str) -> Any:
    place = metadata.storage_data[dcp.metadata.MetadataIndex(name)]
    with open_item(source.file(place.relative_path), place, name) as item:
        return to_plain(name, load_value(item.readall()), is_for_any_reader=True)


def _chunks(source: Source, metadata: Any, name: str) -> Iterator[Incoming]:
    saved = metadata.state_dict_metadata[name]
    dtype, shape = saved.properties.dtype, tuple(saved.size)
    for chunk in saved.chunks:
        box = Box(name, name_of(dtype), shape, tuple(chunk.offsets), tuple(chunk.sizes), dtype.itemsize)
        place = metadata.storage_data[dcp.metadata.MetadataIndex(name, chunk.offsets)]
        yield Incoming(box, partial(read_chunk, source.file(place.relative_path), place, box))


def _read_equal_copies(copies: Sequence[Incoming]) -> Iterator[bytes]:
    """Without collectives every rank saves all that it holds, and nothing says whether those are replicas."""
    if len({_digest(each.read()) for each in copies}) > 1:
        raise _differing(copies[0].box.name)
    yield from copies[0].read()


def _digest(parts: Iterable[bytes]) -> bytes:
    digest = hashlib.sha256()
    for part in parts:
        digest.update(part)
    return digest.digest()


def _differing(name: str) -> InvalidInputError:
    return InvalidInputError(f"The ranks have saved copies of {name!r} that differ. Leave it out with --exclude.")
