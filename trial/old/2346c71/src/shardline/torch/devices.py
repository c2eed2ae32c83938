"""What a save asks of an accelerator besides copies: a stream of its own, and page-locked memory.

None of this has run on a real accelerator. The tests use a stand-in that follows CUDA's documented rules.
"""

import contextlib
import logging
import os
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import cache

import torch

from shardline.adapter import pointer_to

log = logging.getLogger("shardline")

_POLL_SECONDS = 0.0005
_HOST_REGISTER_PORTABLE = 1
"""With this flag, the memory counts as locked for all of the process's devices."""


class QueuedWork:
    """Marks all that the calling thread has queued on these devices so far. Making the mark does not wait."""

    def __init__(self, devices: Iterable[torch.device]) -> None:
        self._events = {
            device: torch.accelerator.current_stream(device).record_event() for device in devices if _has_queue(device)
        }

    def wait(self, deadline: float) -> bool:
        """Return whether the work has ended by the deadline. It polls, since a hung kernel would block for ever."""
        for device, event in self._events.items():
            torch.accelerator.set_device_index(device.index)
            while not event.query():
                if time.monotonic() > deadline:
                    return False
                time.sleep(_POLL_SECONDS)
        return True


@contextlib.contextmanager
def on_side_stream(device: torch.device) -> Iterator[bool]:
    """Queue work where the trainer's kernels do not wait for it, and wait for it on leaving.

    Yield False for a device that has no streams, where all work must block.
    """
    if not _has_queue(device):
        yield False
        return
    # A new thread begins on device 0. If it went back there, as `with stream` makes it, every rank of the host would
    # open a context on that device.
    torch.accelerator.set_device_index(device.index)
    before, stream = torch.accelerator.current_stream(device), _side_stream(device)
    torch.accelerator.set_stream(stream)
    try:
        yield True
    finally:
        torch.accelerator.set_stream(before)
        stream.synchronize()


def lock_pages(device: torch.device, memory: memoryview) -> Callable[[], None] | None:
    """Return what unlocks the memory, and keeps it mapped until then. Copies also work without a lock, only slower."""
    if device.type != "cuda":
        return None
    runtime, pid = torch.cuda.cudart(), os.getpid()

    def lock() -> int:
        torch.cuda.set_device(device)
        return int(runtime.cudaHostRegister(pointer_to(memory), len(memory), _HOST_REGISTER_PORTABLE))

    def unlock() -> None:
        if os.getpid() == pid:  # A forked child must not call into CUDA.
            with torch.cuda.device(device):
                runtime.cudaHostUnregister(pointer_to(memory))

    # CUDA keeps an error pending on the thread that met it, and the next kernel there raises it. So the call gets a
    # thread that then ends. RuntimeError means that the interpreter is exiting, and starts no more threads.
    with contextlib.suppress(RuntimeError), ThreadPoolExecutor(1) as thread:
        if thread.submit(lock).result() == 0:
            return unlock
    log.warning("The staging memory cannot be page-locked, so copies from %s are slower.", device)
    return None


def _has_queue(device: torch.device) -> bool:
    return device.type != "cpu" and torch.accelerator.is_available()


@cache
def _side_stream(device: torch.device) -> torch.Stream:
    """Torch hands out streams from a pool of 32, so a new one for each save would at times be one of the trainer's."""
    return torch.Stream(device)
