"""Runs a program's next steps while an overlapped save has yet to copy anything."""

import ctypes
import os
import platform
import threading
import time
from collections.abc import Callable
from typing import Any
from unittest import mock

import pytest
from harness import PATIENCE

from shardline import Checkpointer, Outcome
from shardline.worker.save.written import PageWatch

_begin = PageWatch.begin


def can_watch_pages() -> bool:
    """This asks the kernel itself, so that a fault in `written` fails the tests and does not skip them."""
    libc, call = ctypes.CDLL(None), {"x86_64": 323, "aarch64": 282}.get(platform.machine())
    if not call or (descriptor := libc.syscall(call, 1)) < 0:  # userfaultfd(UFFD_USER_MODE_ONLY)
        return False
    libc.ioctl(descriptor, ctypes.c_ulong(0xC018AA3F), api := (ctypes.c_uint64 * 3)(0xAA))  # UFFDIO_API
    os.close(descriptor)
    return bool(api[1] & 1 << 15)  # UFFD_FEATURE_WP_ASYNC


needs_watched_pages = pytest.mark.skipif(not can_watch_pages(), reason="It needs Linux 6.7 and userfaultfd.")


class SettledWatch(PageWatch):
    """An array is rightly copied at once if the last watch has yet to close, or the kernel is moving one of its pages.

    This waits such a moment out. See journal/replaced-tests/a-watch-that-has-yet-to-close.md.
    """

    def begin(self, pointers, sizes):
        for _ in range(10):
            starts, stops = _begin(self, pointers, sizes)
            if stops[sizes > 0].all():
                return starts, stops
            self.close()
            time.sleep(0.05)
        return _begin(self, pointers, sizes)


def save_around(ckpt: Checkpointer, state: Any, change: Callable[[], object], step: int = 1) -> Outcome:
    """Run `change` after `save` has returned. The copy begins only when that is over, or waits for the copy."""
    go, wait_staged = threading.Event(), ckpt.wait_staged

    def hold() -> None:
        go.wait(PATIENCE)

    def let_go_and_wait() -> None:
        go.set()
        wait_staged()

    ckpt._copy_thread.run(hold)
    try:
        with mock.patch.object(PageWatch, "begin", SettledWatch.begin):
            save = ckpt.save(step, state, overlap=True)
        with mock.patch.object(ckpt, "wait_staged", let_go_and_wait):
            change()
    finally:
        go.set()
    return save.wait(PATIENCE)


def assert_failed_for(outcome: Outcome, name: str) -> None:
    assert outcome.status == "failed"
    assert name in outcome.reason and "was changed while an overlapped save" in outcome.reason
