"""One pass of the scrub over a full disk: how much it covers, how long that takes, and how much memory it needs.

The node's real `Disk` and `Scrub` walk real folders of sparse files. Two things stand in: the clock jumps over each
pause, and a section is counted in place of being read. A node reads every section into a buffer of a fixed pool.
It exits with an error if the pass misses a byte or a limit.
"""

import asyncio
import random
import resource
import sys
from collections.abc import Iterable
from pathlib import Path
from tempfile import TemporaryDirectory
from types import SimpleNamespace
from unittest import mock

import typer

from shardline.format.segments import Segment
from shardline.limits import MIB, SECTION_BYTES
from shardline.node import scrub
from shardline.node.disk import Disk
from shardline.node.filesystem import Usage
from shardline.protocol.node_api import Fragment, Traffic

SEGMENT_BYTES = 59 * SECTION_BYTES
GROWTH_BYTES_MAX = 8 * MIB
DAYS_MAX = 3.1


def fill(root: Path, size: float, files_per_save: int) -> tuple[int, int]:
    """Return how many files and bytes it has made."""
    fragment_size = Segment(0, SEGMENT_BYTES, 8, 2).fragment_size
    files = int(size // fragment_size) + 1
    for number in range(files):
        save = number // files_per_save
        (folder := root / f"saves/run-{save % 10}/{save // 10 + 1}").mkdir(parents=True, exist_ok=True)
        with open(f"{folder}/{random.getrandbits(63):016x}-{SEGMENT_BYTES}-8+2.0", "wb", buffering=0) as file:
            file.truncate(fragment_size)
    return files, files * fragment_size


def peak_bytes() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024


def main(terabytes: float = 30, files_per_save: int = 400) -> None:
    """Scrub a disk of this size once, on a clock that skips the pauses."""
    seconds, covered = 0.0, 0

    async def sleep(pause: float) -> None:
        nonlocal seconds
        seconds += pause

    async def count(fragment: Fragment, sections: Iterable[int]) -> bool:
        nonlocal covered
        covered += sum(fragment.segment.records_size(fragment.segment.section(each)) for each in sections)
        return True

    with TemporaryDirectory() as folder:
        disk = Disk(Path(folder))
        files, size = fill(Path(folder), terabytes * 1e12, files_per_save)
        with (
            mock.patch.object(disk, "usage", lambda: Usage(size, size, 0)),
            mock.patch.object(scrub, "asyncio", SimpleNamespace(sleep=sleep)),
            mock.patch.object(scrub, "clock", SimpleNamespace(now=lambda: seconds)),
        ):
            before = peak_bytes()
            asyncio.run(scrub.Scrub(disk, Traffic(), count)._finish_pass())
    growth, days = peak_bytes() - before, seconds / (24 * 3600)
    print(f"{covered / 1e12:.2f} of {size / 1e12:.2f} TB, in {files:,} files and {days:.2f} days.")
    print(f"The peak of memory rose by {growth / MIB:.1f} MiB, from {before / MIB:.0f} MiB.")
    if covered != size or growth > GROWTH_BYTES_MAX or days > DAYS_MAX:
        sys.exit("The pass has missed a limit.")


if __name__ == "__main__":
    typer.run(main)
