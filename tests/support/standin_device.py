"""A stand-in for CUDA on the CPU: its streams, events, current device, memory and page-locking.

It follows CUDA's documented rules, so it shows what Shardline asks of a device, but not how a real one answers.
Nothing in it takes time. Where a real call would wait for kernels that are still running, it raises `WouldBlock`.
"""

import contextlib
import threading
import weakref
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest import mock

import torch
from torch.utils._pytree import tree_map_only

from shardline.torch import devices, hashing, tensors

GPU = torch.device("cuda", 3)
aten = torch.ops.aten
_empty, _kernel = torch.empty, hashing._kernel


class WouldBlock(AssertionError):
    pass


class _PerThread(threading.local):
    """As in CUDA, a thread begins on device 0, whichever device the thread that started it had."""

    device = 0
    stream: "Stream | None" = None


class Stream:
    """Its copies arrive only when somebody waits for them."""

    def __init__(self, device: torch.device) -> None:
        self.device, self.is_idle = device, threading.Event()
        self.queued: list[tuple[torch.Tensor, torch.Tensor]] = []
        self._working = threading.Lock()
        self.is_idle.set()

    @contextlib.contextmanager
    def running_kernels(self) -> Iterator[None]:
        self.is_idle = threading.Event()
        try:
            yield
        finally:
            self.is_idle.set()

    def record_event(self) -> Any:
        is_idle = self.is_idle
        return SimpleNamespace(query=lambda: is_idle.is_set() and (self.catch_up() or True))

    def synchronize(self) -> None:
        if not self.is_idle.is_set():
            raise WouldBlock("This call would wait for the kernels that are queued.")
        self.catch_up()

    def catch_up(self) -> None:
        with self._working:
            while self.queued:
                target, source = self.queued.pop(0)
                target.copy_(source)


class Cuda:
    """One process's runtime, which records what was asked of it."""

    active: "Cuda"

    def __init__(self) -> None:
        self.trainer_stream, self._stream_of_device_0 = Stream(GPU), Stream(torch.device("cuda", 0))
        self.contexts = set[int]()
        self.streams_taken = self.bytes_copied = self.pageable_bytes = self.most_bytes_queued = 0
        self.locked: dict[int, int] = {}
        """The size of each locked range, by its address."""
        self.locking_threads: list[threading.Thread] = []
        self.refuses_locks = self.was_unmapped_while_locked = False
        self._here = _PerThread()
        self.total, self.reserved, self.peak, self.fraction = 100 << 20, 10 << 20, 10 << 20, 1.0
        self.is_fragmented = False
        self.clones: list[weakref.ref[torch.UntypedStorage]] = []
        self.kernels: list[tuple[str, Stream]] = []
        """Each copy of many tensors and each hash, with the stream on which it was launched."""
        self._pinned: weakref.WeakValueDictionary[int, torch.UntypedStorage] = weakref.WeakValueDictionary()

    @contextlib.contextmanager
    def installed(self) -> Iterator[None]:
        torch.optim.SGD([torch.zeros(1)])  # The first optimizer imports modules that need the real `torch.Stream`.
        Cuda.active = self
        self.set_device(GPU)
        accelerator: Any = {"current_stream": self.current_stream, "set_stream": self.set_stream}
        with (
            mock.patch.multiple(torch.accelerator, is_available=lambda: True, **accelerator),
            mock.patch.object(torch.accelerator, "set_device_index", self.set_device),
            mock.patch.multiple(torch.cuda, cudart=lambda: self, set_device=self.set_device, device=self._on_device),
            mock.patch.multiple(torch.cuda, is_initialized=lambda: True, current_device=lambda: self._here.device),
            mock.patch.multiple(
                torch.cuda,
                mem_get_info=lambda _: (self.total - self.reserved, self.total),
                memory_stats_as_nested_dict=lambda _: {
                    "reserved_bytes": {"all": {"current": self.reserved, "peak": self.peak}}
                },
                get_per_process_memory_fraction=lambda _: self.fraction,
            ),
            mock.patch.object(torch, "Stream", self._take_stream),
            mock.patch.object(torch, "empty", self._empty),
            mock.patch.object(torch.Tensor, "pin_memory", lambda tensor: self._pin(tensor)),
            mock.patch.object(hashing, "_kernel", lambda: self),
        ):
            try:
                yield
            finally:
                devices._side_stream.cache_clear()
                tensors._hasher_on.cache_clear()

    def __getitem__(self, grid: tuple[int, ...]) -> Any:
        """Launch the hash, in Triton's interpreter."""

        def launch(*arguments: Any) -> None:
            self.kernels.append(("hash", self.current_stream()))
            self.current_stream().catch_up()
            _kernel()[grid](*tree_map_only(OnGpu, lambda tensor: tensor.hidden, arguments))

        return launch

    def _empty(self, *shape: Any, device: Any = None, **options: Any) -> torch.Tensor:
        if device != GPU:
            return _empty(*shape, device=device, **options)
        tensor = _empty(*shape, **options)
        if tensor.ndim == 2 and tensor.dtype == torch.uint8:
            if self.is_fragmented:
                raise torch.OutOfMemoryError
            self.clones.append(weakref.ref(tensor.untyped_storage()))
            self.reserved += tensor.nbytes
            self.peak = max(self.peak, self.reserved)
        return OnGpu(tensor)

    def _pin(self, tensor: torch.Tensor) -> torch.Tensor:
        pinned = tensor.clone()
        self._pinned[pinned.data_ptr()] = pinned.untyped_storage()
        return pinned

    def set_device(self, device: torch.device | int) -> None:
        self._here.device = device if isinstance(device, int) else device.index
        self.contexts.add(self._here.device)

    def set_stream(self, stream: Stream) -> None:
        self.set_device(stream.device)
        self._here.stream = stream

    def current_stream(self, device: torch.device | None = None) -> Stream:
        is_own = (device.index if device else self._here.device) == GPU.index
        return self._here.stream or (self.trainer_stream if is_own else self._stream_of_device_0)

    def transfer(self, target: torch.Tensor, source: torch.Tensor, host: torch.Tensor, non_blocking: bool) -> None:
        """`host` is one of the other two. Torch moves it through pageable memory unless it is contiguous."""
        starts = [host.data_ptr() - at for at in self.locked]
        touched = [
            (at, size) for at, size in zip(starts, self.locked.values(), strict=True) if -host.nbytes < at < size
        ]
        assert all(0 <= at <= size - host.nbytes for at, size in touched), "CUDA refuses memory that is partly locked."
        is_locked = (bool(touched) or host.data_ptr() in self._pinned) and host.is_contiguous()
        (stream := self.current_stream()).queued.append((target, source if source is host else source.clone()))
        self.bytes_copied += target.nbytes
        self.pageable_bytes += 0 if is_locked else target.nbytes
        self.most_bytes_queued = max(self.most_bytes_queued, sum(each.nbytes for each, _ in stream.queued))
        if not (is_locked and non_blocking):
            stream.synchronize()

    def cudaHostRegister(self, pointer: int, size: int, flags: int) -> int:
        self.contexts.add(self._here.device)
        self.locking_threads.append(threading.current_thread())
        if self.refuses_locks or pointer in self.locked:
            return 2
        self.locked[pointer] = size
        return 0

    def cudaHostUnregister(self, pointer: int) -> int:
        self.contexts.add(self._here.device)
        mappings = Path("/proc/self/maps").read_text().splitlines()
        ours = [[int(each, 16) for each in line.split()[0].split("-")] for line in mappings if "shardline-" in line]
        self.was_unmapped_while_locked |= not any(start <= pointer < stop for start, stop in ours)
        del self.locked[pointer]
        return 0

    def _take_stream(self, device: torch.device) -> Stream:
        self.streams_taken += 1
        return Stream(device)

    @contextlib.contextmanager
    def _on_device(self, device: torch.device) -> Iterator[None]:
        before = self._here.device
        self.set_device(device)
        yield
        self._here.device = before  # `torch.cuda.device` opens no context on the way back.


class OnGpu(torch.Tensor):
    """Writing to `hidden` is what the replay of a CUDA graph does: it runs no hook and raises no version."""

    hidden: torch.Tensor
    device = GPU
    __torch_function__ = torch._C._disabled_torch_function_impl  # type: ignore[assignment]

    def __new__(cls, hidden: torch.Tensor) -> "OnGpu":
        tensor = torch.Tensor._make_wrapper_subclass(cls, hidden.shape, hidden.stride(), dtype=hidden.dtype)
        tensor.hidden = hidden
        return tensor

    def data_ptr(self) -> int:
        return self.hidden.data_ptr()

    def record_stream(self, stream: Any) -> None:
        pass

    @classmethod
    def __torch_dispatch__(cls, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:  # type: ignore[override]
        is_copy = function in (aten._foreach_copy_.default, aten.copy_.default)
        is_to_host = is_copy and not isinstance(args[0][0] if isinstance(args[0], list) else args[0], OnGpu)
        is_from_host = function is aten.copy_.default and not isinstance(args[1], OnGpu)
        first = args[0]
        args, kwargs = tree_map_only(OnGpu, lambda tensor: tensor.hidden, (args, kwargs or {}))
        if is_to_host:
            is_list = isinstance(args[0], list)
            for target, source in zip(*args[:2], strict=True) if is_list else [args[:2]]:
                Cuda.active.transfer(target, source, target, args[2:] == (True,))
            return None if is_list else first
        if function is aten.copy_.default:
            if is_from_host:
                Cuda.active.transfer(args[0], args[1], args[1], args[2:] == (True,))
            elif (stream := Cuda.active.current_stream()).queued:
                stream.queued.append(args[:2])
            else:
                args[0].copy_(args[1])
            return first
        if function in (aten.index.Tensor, aten.equal.default):  # Each waits for a transfer.
            Cuda.active.current_stream().synchronize()
        if function is aten.clone.default and Cuda.active.is_fragmented:
            raise torch.OutOfMemoryError
        if function is aten._foreach_copy_.default:
            Cuda.active.kernels.append(("copy", Cuda.active.current_stream()))
        return tree_map_only(torch.Tensor, OnGpu, function(*args, **kwargs))
