"""What a `Shard` can hold besides a NumPy array. With these, an adapter brings in another library's tensors."""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Hashable, Iterable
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
"""Page-locks memory, which speeds up copies to and from a device. It returns a function that unlocks it, or None."""
Hasher = Callable[[list["DeviceArray"], NDArray[np.int64]], "DeviceArray"]
"""Queues the hashing of ranges of bytes behind the trainer's work, and returns where each array's sum will be.

A range is an array's number, and the positions of a first byte and of the end. native/hashing.py defines the hash.
"""


class Cloned(NamedTuple):
    """A part of an array, and where a clone has its bytes in C order. The shape ends with the item's size."""

    part: Index
    shape: tuple[int, ...]
    start: int


class DeviceArray(ABC):
    """An array that only its own library can copy."""

    dtype: str
    shape: tuple[int, ...]
    itemsize: int
    device: Any = None
    """Arrays for which this is equal share a `Clone`."""

    @staticmethod
    @abstractmethod
    def plan_reads(arrays: Iterable["DeviceArray"]) -> Read:
        """Called on the trainer's thread, and must not wait. The reads see all that the trainer has queued so far."""

    @staticmethod
    @abstractmethod
    def target_for(host: NDArray[np.uint8]) -> Any:
        """Return the library's own view of this memory. The caller keeps the views of an arena between saves."""

    @staticmethod
    def set_aside(arrays: Collection["DeviceArray"]) -> Iterable["DeviceArray"] | None:
        """For an overlapped save, return arrays with these values that no later work of the trainer can change.

        Called on the trainer's thread, just before `plan_reads`. With None, the save tries `new_clone`.
        """
        return None

    def new_clone(self) -> "Clone | None":
        """Return an empty one for this array's device. Without one, an overlapped save copies before it returns."""
        return None

    def hasher(self) -> Hasher | None:
        """Without one, the whole of a replica crosses to the host to be hashed. A device's arrays share one."""
        return None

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

    @staticmethod
    def write_all(writes: Iterable[tuple["DeviceArray", Index, NDArray[np.uint8]]]) -> None:
        """A library may queue these and wait once. The memory on the host is used again as soon as this ends."""
        for array, part, host in writes:
            array.write(part, host)


class Clone(DeviceArray):
    """A flat array of bytes, which a rank keeps on a device for its overlapped saves."""

    @abstractmethod
    def fill(self, arrays: list[DeviceArray], parts: list[Cloned], size: int) -> bool:
        """Queue a copy of each array's part behind the trainer's work, or return False if `size` bytes do not fit.

        It must not wait. `parts` is the same list for as long as it is equal.
        """
