"""File I/O past the page cache, where the file system allows it.

A fragment is written once and read at most about once, so caching it only costs: filling fresh pages takes
twenty times the CPU of the write itself.
"""

import errno
import fcntl
import os
from collections.abc import Sequence
from pathlib import Path

from shardline.native.library import pointer_to

ALIGNMENT = 4096
SLACK_BYTES = 4 * ALIGNMENT


def write_all(fd: int, data: memoryview) -> None:
    aligned = len(data) // ALIGNMENT * ALIGNMENT if pointer_to(data) % ALIGNMENT == 0 else 0
    done = 0
    while done < len(data):
        is_direct = _set_direct(fd, done < aligned and done % ALIGNMENT == 0)
        try:
            done += os.write(fd, data[done : aligned if is_direct else len(data)])
        except OSError as error:
            if not is_direct or error.errno != errno.EINVAL:
                raise
            aligned = 0  # this disk wants another alignment


def read_ranges(path: Path, ranges: Sequence[tuple[int, int]], buffer: memoryview) -> memoryview:
    """Return the part of `buffer` that holds these pairs of offset and size end to end, as far as the file has them.

    The buffer must be aligned, and have `SLACK_BYTES` to spare.
    """
    fd = os.open(path, os.O_RDONLY)
    try:
        _set_direct(fd, True)
        start = end = ranges[0][0] % ALIGNMENT
        for offset, size in ranges:
            # Whole pages go to an aligned place. Only the first range can then stay where it is.
            skipped, place = offset % ALIGNMENT, _round_up(end) if end > start else 0
            count = _read_pages(fd, buffer[place : place + _round_up(skipped + size)], offset - skipped) - skipped
            if count < size:
                break
            if place:
                buffer[end : end + size] = buffer[place + skipped : place + skipped + size]
            end += size
        return buffer[start:end]
    finally:
        os.close(fd)


def _read_pages(fd: int, pages: memoryview, offset: int) -> int:
    try:
        return os.preadv(fd, [pages], offset)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        _set_direct(fd, False)
        return os.preadv(fd, [pages], offset)


def _round_up(size: int) -> int:
    return -(-size // ALIGNMENT) * ALIGNMENT


def _set_direct(fd: int, is_wanted: bool) -> bool:
    try:
        fcntl.fcntl(fd, fcntl.F_SETFL, os.O_DIRECT if is_wanted else 0)
    except OSError:
        return False
    return is_wanted
