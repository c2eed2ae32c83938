"""Asks Linux which pages have been written, whatever code has written them.

Since 6.7 the kernel can protect pages so that the first write to each only clears a mark. That raises no signal, wakes
no thread and fails no system call. Where the kernel lacks this or the container forbids it, nothing is watched.
"""

import ctypes
import os
import platform
import weakref
from collections.abc import Sequence

_USERFAULTFD = {"x86_64": 323, "aarch64": 282}.get(platform.machine())
_USER_MODE_ONLY, _VERSION, _UNPOPULATED_TOO, _ASYNCHRONOUS = 1, 0xAA, 1 << 13, 1 << 15
_API, _REGISTER, _UNREGISTER, _SCAN = 0xC018AA3F, 0xC020AA00, 0x8010AA01, 0xC0606610
_FOR_PROTECTING, _PROTECT_OR_FAIL, _WRITTEN, _WATCHED, _SCAN_BYTES = 2, 3, 2, 1, 96
_OF_A_FILE, _PRESENT_OR_SWAPPED = 4, 8 | 16

_libc = ctypes.PyDLL(None)
"""Its calls keep the GIL. Beside a busy thread, each of thousands would otherwise wait 5 ms to get it back."""


class WrittenPages:
    """Watches ranges of whole pages, until it is closed or dropped. It passes over any that another is watching."""

    def __init__(self, ranges: Sequence[tuple[int, int, int]]) -> None:
        """Each range has a number of the caller's choice, an address and a size."""
        self._watched: list[tuple[int, int, int]] = []
        faults = _open() if ranges else -1
        self._pages = pages = _libc.open(b"/proc/self/pagemap", os.O_RDONLY | os.O_CLOEXEC) if faults >= 0 else -1
        self.close = weakref.finalize(self, _release, faults, pages, self._watched, os.getpid())
        self.close.atexit = False
        for number, start, size in ranges if pages >= 0 else ():
            if _control(faults, _REGISTER, start, size, _FOR_PROTECTING, 0) == 0:
                if _scan(pages, start, size, _PROTECT_OR_FAIL, 0, _WRITTEN) == 0:
                    self._watched.append((number, start, size))
                else:  # All its pages would look written.
                    _control(faults, _UNREGISTER, start, size)

    def first_written(self) -> int | None:
        """Return the number of a range in which a page has been written."""
        found = (ctypes.c_uint64 * 3)()
        for number, start, size in self._watched:
            if _scan(self._pages, start, size, 0, ctypes.addressof(found), _WATCHED | _WRITTEN) > 0:
                return number
        return None


def _open() -> int:
    """Return -1 if this process cannot watch pages."""
    descriptor: int = _libc.syscall(_USERFAULTFD, os.O_CLOEXEC | _USER_MODE_ONLY) if _USERFAULTFD else -1
    if descriptor >= 0 and _control(descriptor, _API, _VERSION, _ASYNCHRONOUS | _UNPOPULATED_TOO, 0) != 0:
        _libc.close(descriptor)
        return -1
    return descriptor


def _release(faults: int, pages: int, watched: list[tuple[int, int, int]], pid: int) -> None:
    """A forked child shares the descriptors. So to close them is not enough, and the child must leave them alone."""
    if faults >= 0 and os.getpid() == pid:
        while watched:
            _control(faults, _UNREGISTER, *watched.pop()[1:])
        _libc.close(faults)
        _libc.close(pages)


def _scan(pages: int, start: int, size: int, flags: int, found: int, kind: int) -> int:
    """If `found` is an address, stop at the first page of that kind that is the process's own, and return 1.

    A file's page can lose its mark when the kernel takes it back. A private one is the process's once written.
    """
    query = (found, 1, 1, _OF_A_FILE, kind | _OF_A_FILE, _PRESENT_OR_SWAPPED) if found else (0, 0, 0, 0, kind, 0)
    return _control(pages, _SCAN, _SCAN_BYTES, flags, start, start + size, 0, *query, kind)


def _control(descriptor: int, request: int, *fields: int) -> int:
    return int(_libc.ioctl(descriptor, ctypes.c_ulong(request), (ctypes.c_uint64 * len(fields))(*fields)))
