"""What a save asks of an accelerator besides copies: room for a clone, a stream of its own, and locked pages.

None of this has run on a real accelerator. The tests use a stand-in that follows CUDA's documented rules.
"""

import contextlib
import logging
import os
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from typing import Any

import torch
from numpy.typing import NDArray

from shardline.adapter import pointer_to

log = logging.getLogger("shardline")

_POLL_SECONDS = 0.0005
_SPARE_SHARE = 0.05
"""Of a device's memory, a clone leaves this much for a step that needs a little more than any before it."""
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


@contextlib.contextmanager
def on_trainer_stream(device: torch.device) -> Iterator[bool]:
    """As `on_side_stream`, but the work comes after the kernels that the trainer has queued."""
    try:
        yield _has_queue(device)
    finally:
        if _has_queue(device):
            torch.accelerator.current_stream(device).synchronize()


@contextlib.contextmanager
def launching_on(device: torch.device) -> Iterator[object]:
    """Make it the current device for a while, which is where Triton launches. Yield its current stream."""
    with torch.cuda.device(device) if _has_queue(device) else contextlib.nullcontext():
        yield torch.accelerator.current_stream(device) if _has_queue(device) else None


def uploaded(array: NDArray[Any], device: torch.device) -> torch.Tensor:
    """A copy from pageable memory would wait for the queued kernels."""
    host = torch.from_numpy(array)
    return torch.empty(host.shape, dtype=host.dtype, device=device).copy_(_page_locked(host, device), True)


class TransfersToHost:
    """The program's `non_blocking` copies to page-locked memory, which may still be queued when it calls a save."""

    def __init__(self, stall_limit: float) -> None:
        self._stall_limit, self._has_waited = stall_limit, False

    def wait(self) -> None:
        """After `stall_limit` the save fails by itself."""
        if not self._has_waited:
            self._has_waited = True
            device = torch.device("cuda", torch.cuda.current_device())
            QueuedWork([device]).wait(time.monotonic() + self._stall_limit)

    def wait_before_reading(self, tensor: torch.Tensor) -> None:
        may_be_due = not self._has_waited and tensor.is_cpu and torch.cuda.is_initialized()
        if may_be_due and is_page_locked(tensor.untyped_storage()):
            self.wait()


def is_page_locked(storage: torch.UntypedStorage) -> bool:
    return torch.empty(0, dtype=torch.uint8, device=storage.device).set_(storage).is_pinned()


class Downloads:
    """Copies to the host that are queued behind the trainer's kernels."""

    def __init__(self, of_program: TransfersToHost) -> None:
        self._devices, self.of_program = set[torch.device](), of_program

    def queue(self, source: torch.Tensor) -> memoryview:
        """Take a tensor of bytes, and return where they will be."""
        self._devices.add(source.device)
        host = _page_locked(torch.zeros(source.shape, dtype=torch.uint8, device="cpu"), source.device)
        return host.copy_(source, is_cuda(source.device)).view(-1).numpy().data

    def waiter(self) -> Callable[[float], bool] | None:
        return QueuedWork(self._devices).wait if self._devices else None


def _page_locked(host: torch.Tensor, device: torch.device) -> torch.Tensor:
    return host.pin_memory() if device.type == "cuda" else host


def note_use(tensor: torch.Tensor) -> None:
    """Torch would otherwise give freed memory away while another stream than its first has yet to write to it."""
    if _has_queue(tensor.device):
        tensor.record_stream(torch.accelerator.current_stream(tensor.device))


def is_cuda(device: torch.device) -> bool:
    """Clones and hashes are made only there."""
    return device.type == "cuda"


def has_room(device: torch.device, size: int) -> bool:
    """Whether so many more bytes would have fitted beside the most that the trainer has taken so far.

    What the allocator has cached counts as taken. It is what a step needs, even if the program resets the statistics.
    """
    free, total = torch.cuda.mem_get_info(device)
    reserved = torch.cuda.memory_stats_as_nested_dict(device)["reserved_bytes"]["all"]
    limit = min(reserved["current"] + free, total * torch.cuda.get_per_process_memory_fraction(device))
    return bool(reserved["peak"] + size <= limit * (1 - _SPARE_SHARE))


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
    log.warning("Shared memory cannot be page-locked, so copies to and from %s are slower.", device)
    return None


def _has_queue(device: torch.device) -> bool:
    return device.type != "cpu" and torch.accelerator.is_available()


@cache
def _side_stream(device: torch.device) -> torch.Stream:
    """Torch hands out streams from a pool of 32, so a new one for each save would at times be one of the trainer's."""
    return torch.Stream(device)
