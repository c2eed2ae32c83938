"""File I/O past the page cache, where the file system allows it.

A checkpoint is written once and read at most about once, so caching it only costs: filling fresh pages takes
twenty times the CPU of the write itself.
"""

import errno
import fcntl
import mmap
import os
from collections.abc import Sequence
from pathlib import Path

from shardline.limits import KIB
from shardline.native.library import pointer_to

ALIGNMENT = 4096
"""That of a local disk."""
PAGE_BYTES = mmap.PAGESIZE
"""That of a shared file system. Lustre wants the host's own page, which has 64 KiB on many Arm hosts."""
_GAP_BYTES_MAX = 64 * KIB
"""Reading through a smaller gap costs the disk less than another request does."""


def write_all(fd: int, data: memoryview, offset: int, page: int = ALIGNMENT) -> None:
    """Whole pages bypass the cache, provided that `data` lies within its pages as it will within those of the file."""
    head = -offset % page
    is_aligned = (pointer_to(data) + head) % page == 0
    pages = range(head, len(data) - (len(data) - head) % page if is_aligned else 0, page)
    done = 0
    while done < len(data):
        is_direct = set_direct(fd, done in pages)
        stop = pages.stop if is_direct else pages.start if pages and done < pages.start else len(data)
        try:
            done += os.pwrite(fd, data[done:stop], offset + done)
        except OSError as error:
            if not is_direct or error.errno != errno.EINVAL:
                raise
            pages = range(0)  # this disk wants another alignment


def read_ranges(
    path: Path, ranges: Sequence[tuple[int, int]], buffer: memoryview, page: int = ALIGNMENT
) -> list[memoryview]:
    """Return the parts of `buffer` that hold these pairs of offset and size, as far as the file has them.

    The buffer must be aligned, and as large as the file's pages.
    """
    fd = open_for_reading(path)
    try:
        return read_ranges_of(fd, ranges, buffer, page)
    finally:
        os.close(fd)


def open_for_reading(path: Path) -> int:
    set_direct(fd := os.open(path, os.O_RDONLY), True)
    return fd


def read_ranges_of(fd: int, ranges: Sequence[tuple[int, int]], buffer: memoryview, page: int) -> list[memoryview]:
    parts, place = [], 0
    for group in neighbours(ranges, _GAP_BYTES_MAX):
        start, stop = group[0][0] // page * page, round_up(sum(group[-1]), page)
        pages = buffer[place : place + stop - start]
        pages = pages[: _read_pages(fd, pages, start)]
        parts += [pages[offset - start :][:size] for offset, size in group]
        place += stop - start
    return parts


def neighbours(ranges: Sequence[tuple[int, int]], gap_max: int) -> list[list[tuple[int, int]]]:
    groups: list[list[tuple[int, int]]] = []
    for offset, size in ranges:
        if not groups or offset - sum(groups[-1][-1]) > gap_max:
            groups.append([])
        groups[-1].append((offset, size))
    return groups


def _read_pages(fd: int, pages: memoryview, offset: int) -> int:
    try:
        return os.preadv(fd, [pages], offset)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        set_direct(fd, False)
        return os.preadv(fd, [pages], offset)


def round_up(size: int, page: int = ALIGNMENT) -> int:
    return -(-size // page) * page


def set_direct(fd: int, is_wanted: bool) -> bool:
    try:
        fcntl.fcntl(fd, fcntl.F_SETFL, os.O_DIRECT if is_wanted else 0)
    except OSError:
        return False
    return is_wanted
