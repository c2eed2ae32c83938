"""Keeps an arena's pages locked for a device while the arena lives.

CUDA may unlock memory only once its queued kernels have ended, which behind a hung collective is never. An arena is
dropped within a save that has outgrown it, and while a failed rank leaves. So a thread of its own does the unlocking.
"""

import atexit
import os
import time
import weakref
from collections.abc import Callable

from shardline.rpc.host_channel import Arena
from shardline.runtime.threads import start_daemon
from shardline.worker.copy_thread import Latch
from shardline.worker.devices import PageLocker

_EXIT_SECONDS = 5.0

_page_locked: weakref.WeakSet[Arena] = weakref.WeakSet()
_unlocking, _exiting = set[Latch](), Latch()
_without_thread: list[Callable[[], None]] = []
"""These arenas stay locked and mapped, until the next one gets a thread."""


def lock_pages_once(arena: Arena, locker: PageLocker) -> None:
    """The finalizer keeps the arena mapped until it is unlocked, since a lock would outlive the mapping."""
    if arena not in _page_locked and not arena.is_on_disk:
        _page_locked.add(arena)
        if unlock := locker(arena.view):
            weakref.finalize(arena, _unlock_aside, unlock, os.getpid()).atexit = False


@atexit.register
def _stop_unlocking() -> None:
    """Python ends a thread that comes back from CUDA while it exits, and within C++ that aborts the process."""
    _exiting.set()
    wait_for_unlocking()


def wait_for_unlocking() -> None:
    deadline = time.monotonic() + _EXIT_SECONDS
    for each in _unlocking.copy():
        each.wait(deadline - time.monotonic())


def _unlock_aside(unlock: Callable[[], None], pid: int) -> None:
    if os.getpid() != pid:  # A forked child must not call into CUDA.
        return
    if _exiting.is_set:
        _without_thread.append(unlock)
        return
    jobs, _without_thread[:] = [*_without_thread, unlock], []
    _unlocking.add(is_done := Latch())

    def work() -> None:
        try:
            while jobs:
                jobs.pop()()
        finally:
            is_done.set()
            _unlocking.discard(is_done)

    try:
        start_daemon(work, "shardline-unlock")
    except RuntimeError:
        _without_thread.extend(jobs)
        _unlocking.discard(is_done)


os.register_at_fork(after_in_child=_unlocking.clear)
