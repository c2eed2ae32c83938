"""All that this benchmark changes in the product: whatever would touch a tensor's bytes does nothing.

Arenas have their real sizes, but no page of them is used. A mirror is its first request. An upload leaves one empty
file on each node or in the bucket, which lists that part's fragments for it. A restore ends with its plan.
"""

import os
from collections.abc import Iterable
from functools import lru_cache
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np

from shardline.cli import main
from shardline.format.segments import K_MAX, M_MAX, Segment
from shardline.node.filesystem import FileSystem
from shardline.objects import layout
from shardline.plan.boxes import Ints
from shardline.plan.save import segment_starts
from shardline.tiers.interface import Written
from shardline.tiers.nodes.writer import SegmentWriter
from shardline.tiers.objects.writer import ObjectWriter

_PART = "part"
_NO_CHECKSUMS = np.zeros(0, np.uint64)


def change_agents(nodes: list[Path]) -> None:
    async def write_all(writer: SegmentWriter, segments: Iterable[Ints], first: int, _: int) -> list[Written]:
        save, seal, k = writer._save, writer._seal or 0, min(len(nodes) - M_MAX, K_MAX)
        size = sum(int(each[0, 1]) for each in segments)
        for index in range(k + M_MAX):
            os.makedirs(
                folder := nodes[(first + index) % len(nodes)] / f"saves/{save.run}/{save.serial}", exist_ok=True
            )
            (folder / f"{_PART} {seal} {size} {k} {index}").touch()
        return _written(_segments_of(seal, size, k))

    real_put_all = ObjectWriter.write_all

    async def put_all(writer: ObjectWriter, segments: Iterable[Ints], first: int, at_once: int) -> list[Written]:
        if (seal := writer._seal) is None:  # a hosted coordinator's manifest
            return await real_put_all(writer, segments, first, at_once)
        folder, size = layout.save(writer._save.run, writer._save.serial), sum(int(each[0, 1]) for each in segments)
        await writer._objects.create(f"{folder}/{_PART} {seal} {size}", b"")
        return _written(_segments_of(seal, size, 1, 0))

    async def no_checksums(*_: object) -> Any:
        return _NO_CHECKSUMS

    for name, instead in {
        "tiers.nodes.writer.SegmentWriter.write_all": write_all,
        "tiers.objects.writer.ObjectWriter.write_all": put_all,
        "agent.save.sealed.SealedPart.take_checksums": no_checksums,
        "agent.save.host_layout.HostLayout.batches": lambda *_: [],
        "agent.save.mirror._pieces": lambda _: range(0),
        "agent.save.mirror.BLOCK_BYTES": 1 << 50,
        "agent.save.memory.available_bytes": lambda: 1 << 60,
        "agent.save.warm_cache.available_bytes": lambda: 1 << 60,
        "agent.restore.host_restore.HostRestore._deliver_round": _nothing,
        "agent.restore.sources.BlockFetcher._read_ahead": _nothing,
    }.items():
        patch(f"shardline.{name}", instead).start()


def run_shardline() -> None:
    """The command, with such nodes."""
    real_entries, real_size = FileSystem.entries, FileSystem.size
    sizes: dict[str, int] = {}

    @lru_cache(1 << 16)
    def fragments_of(name: str) -> list[str]:
        if not name.startswith(f"{_PART} "):
            return [name]
        *part, index = map(int, name.split()[1:])
        found = {f"{s.id:016x}-{s.size}-{s.k}+{s.m}.{index}": s.fragment_size for s in _segments_of(*part)}
        sizes.update(found)
        return list(found)

    def entries(files: FileSystem, folder: Path) -> list[str]:
        return [each for name in real_entries(files, folder) for each in fragments_of(name)]

    def size(files: FileSystem, path: Path | str) -> int:
        return sizes.get(str(path).rpartition("/")[2]) or real_size(files, path)

    patch.multiple(FileSystem, entries=entries, size=size).start()
    patch("shardline.node.server.Node._scrub", _nothing).start()
    main()


def objects_for(name: str) -> dict[str, int]:
    """The sizes of those for which a bucket's object stands, if it is a part."""
    if not name.startswith(f"{_PART} "):
        return {}
    seal, size = map(int, name.split()[1:])
    return {f"{each.id:016x}": each.fragment_size for each in _segments_of(seal, size, 1, 0)}


def _written(segments: list[Segment]) -> list[Written]:
    return [Written(each, np.zeros((0, 2), np.int64), _NO_CHECKSUMS) for each in segments]


def _segments_of(seal: int, size: int, k: int, m: int = M_MAX) -> list[Segment]:
    starts = segment_starts(size)
    return [Segment(seal ^ start, min(starts.step, size - start), k, m, seal, start) for start in starts]


async def _nothing(*_: object) -> None:
    pass
