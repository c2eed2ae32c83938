"""File I/O past the page cache, where the file system allows it.

A fragment is written once and read at most about once, so caching it only costs: filling fresh pages takes
twenty times the CPU of the write itself.
"""

import errno
import fcntl
import os
from pathlib import Path

from shardline.native.library import pointer_to

ALIGNMENT = 4096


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


def read_range(path: Path, offset: int, size: int, buffer: memoryview) -> memoryview:
    """Return the part of `buffer` that holds the range, or as much of it as the file has.

    The buffer must be aligned, and have room for two more pages.
    """
    skipped = offset % ALIGNMENT
    pages = [buffer[: -(-(skipped + size) // ALIGNMENT) * ALIGNMENT]]
    fd = os.open(path, os.O_RDONLY)
    try:
        try:
            _set_direct(fd, True)
            count = os.preadv(fd, pages, offset - skipped)
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
            _set_direct(fd, False)
            count = os.preadv(fd, pages, offset - skipped)
    finally:
        os.close(fd)
    return buffer[skipped : min(count, skipped + size)]


def _set_direct(fd: int, is_wanted: bool) -> bool:
    try:
        fcntl.fcntl(fd, fcntl.F_SETFL, os.O_DIRECT if is_wanted else 0)
    except OSError:
        return False
    return is_wanted
