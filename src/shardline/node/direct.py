"""File I/O past the page cache, where the file system allows it.

Most fragments are written and never read, and filling fresh pages takes twenty times the CPU of the write itself.
And a check for rot must see the disk.
"""

import errno
import fcntl
import os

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


def read_all(fd: int, pages: memoryview) -> int:
    """Return how many bytes the file had for these whole, aligned pages."""
    _set_direct(fd, True)
    try:
        return os.preadv(fd, [pages], 0)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        _set_direct(fd, False)
        return os.preadv(fd, [pages], 0)


def round_up(size: int) -> int:
    return -(-size // ALIGNMENT) * ALIGNMENT


def _set_direct(fd: int, is_wanted: bool) -> bool:
    try:
        fcntl.fcntl(fd, fcntl.F_SETFL, os.O_DIRECT if is_wanted else 0)
    except OSError:
        return False
    return is_wanted
