"""The files of a folder that hold none of its tensors: a model's config and tokenizer, and an export's own label.

A checkpoint keeps each side file as a tensor of bytes, under a name that restores do not see.
"""

import contextlib
import os
import re
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from shardline.admin.transfer.exporting import Exporter
from shardline.errors import NotFoundError
from shardline.format.values import pack_value
from shardline.plan.boxes import PER_RANK
from shardline.runtime.files import make_durable_directory, sync_directory
from shardline.state.tree import SOURCE, is_tree

SIDE_FILES = f"{SOURCE}files/"
LABEL_NAME, CLAIM_NAME, PER_RANK_NAME = "shardline.json", ".export-in-progress", "shardline-per-rank.json"
_OF_A_FORMAT = re.compile(r".*\.(safetensors|safetensors\.index\.json|distcp|metadata|metadata\.tmp)")


class Label(msgspec.Struct):
    """What an export tells a later import, where the format itself has no place for it."""

    step: int
    sizes: dict[str, int]
    """Of the exported files. The label does not speak for other files that are put in their folder later."""
    trees: dict[str, bytes] = {}
    trees_by_rank: dict[str, list[bytes]] = {}
    """These two have the packed entries that give the state's form, if the whole state was exported."""


def can_be_side_file(name: str) -> bool:
    """It must stay within an export's folder, and no reader may take it for a part of the weights."""
    first, *_ = parts = name.split("/")
    is_taken = first in (LABEL_NAME, CLAIM_NAME, PER_RANK_NAME) or _OF_A_FORMAT.fullmatch(first)
    return name.isprintable() and not is_taken and not {"", ".", ".."}.intersection(parts)


def write_side_files(exporter: Exporter, folder: Path) -> list[str]:
    """Return the names that were left out. Only a job that has saved such names by itself can have any."""
    left_out = []
    for tensor in (each for each in exporter.hidden if each.name.startswith(SIDE_FILES)):
        if not (can_be_side_file(name := tensor.name.removeprefix(SIDE_FILES)) and tensor.dtype == "uint8"):
            left_out.append(tensor.name)
            continue
        write_side_file(folder / name, exporter.stream(exporter.plan({tensor: 1})))
    return left_out


def write_side_file(path: Path, data: Iterable[bytes | memoryview]) -> None:
    make_durable_directory(path.parent)
    with durable_file(path) as file:
        file.writelines(data)
    sync_directory(path.parent)


def write_label(exporter: Exporter, folder: Path, is_whole: bool) -> None:
    label = Label(exporter.step, {each.name: each.stat().st_size for each in folder.iterdir()})
    label.sizes.pop(CLAIM_NAME, None)
    if is_whole:
        trees = [each for each in exporter.hidden if is_tree(each.name)]
        shared = exporter.read_values([each.name for each in trees if each.dtype != PER_RANK])
        label.trees = {name: pack_value(value) for name, value in shared.items()}
        for name in (each.name for each in trees if each.dtype == PER_RANK):
            with contextlib.suppress(NotFoundError):  # Some rank's state was flat, so all go by the shared trees.
                label.trees_by_rank[name] = list(map(pack_value, exporter.read_per_rank(name)))
    with durable_file(folder / LABEL_NAME) as file:
        file.write(msgspec.json.encode(label) + b"\n")


@contextlib.contextmanager
def durable_file(path: Path) -> Iterator[BinaryIO]:
    with path.open("xb") as file:
        yield file
        file.flush()
        os.fsync(file.fileno())
