"""What a `Shard` can hold besides a NumPy array. With these, an adapter brings in another library's tensors."""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Hashable, Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

Index = tuple[slice, ...] | tuple[NDArray[np.int64], ...]


class Typed(NamedTuple):
    """An array whose items are really of a type that NumPy need not know, such as bfloat16."""

    array: NDArray[Any]
    dtype: str


class Transfer(NamedTuple):
    """A part of a device's array, and where its bytes go on the host. Items' bytes count as a last axis of both."""

    array: "DeviceArray"
    part: Index
    target: Any
    """What `DeviceArray.target_for` made of the memory on the host."""
    size: int


Read = Callable[[Iterable[Transfer], float], bool]
"""Copies to the host, on any thread, and returns whether it finished before the deadline."""
PageLocker = Callable[[memoryview], Callable[[], None] | None]
"""Page-locks memory, which speeds up copies from a device. It returns a function that unlocks it, or None."""


class DeviceArray(ABC):
    """An array that only its own library can copy."""

    dtype: str
    shape: tuple[int, ...]
    itemsize: int

    @staticmethod
    @abstractmethod
    def plan_reads(arrays: Iterable["DeviceArray"]) -> Read:
        """Called on the trainer's thread, and must not wait. The reads see all that the trainer has queued so far."""

    @staticmethod
    @abstractmethod
    def target_for(host: NDArray[np.uint8]) -> Any:
        """Return the library's own view of this memory. The caller keeps the views of an arena between saves."""

    def page_locker(self) -> PageLocker:
        """The result must not keep the array alive."""
        return lambda memory: None

    @abstractmethod
    def identity(self) -> Hashable:
        """Equal for two arrays of one shape and type that are the same memory."""

    def location(self) -> tuple[Hashable, int, tuple[int, ...]]:
        """Return the memory that has the items, the first one's offset in it, and the strides. Both count bytes.

        A library that has views overrides this, so that a restore can tell which arrays overlap.
        """
        strides = tuple(self.itemsize * math.prod(self.shape[axis + 1 :]) for axis in range(len(self.shape)))
        return (type(self), self.identity()), 0, strides

    @abstractmethod
    def write(self, part: Index, host: NDArray[np.uint8]) -> None: ...
