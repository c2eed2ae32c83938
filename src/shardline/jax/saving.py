"""Turns JAX arrays into Shards, and reads their bytes for the local copy."""

import time
from collections.abc import Callable, Hashable, Iterable
from functools import cache, partial
from typing import Any

import jax
import numpy as np
from numpy.typing import NDArray

from shardline import DeviceArray, InvalidInputError, Shard
from shardline.jax.arrays import local_boxes, local_data, sharding_of, stored_type

_POLL_SECONDS = 0.0005


def shards_of(name: str, leaf: Any, overlap: bool) -> list[Shard]:
    """This reads no data, so it costs little in a save that is skipped, and `prepare` can take a ShapeDtypeStruct."""
    shape, dtype = stored_type(leaf)
    return [
        Shard(OnDevice(name, leaf, device, box.shape, dtype, overlap), shape, box.offset, replica, replicas)
        for box, (device, replica, replicas) in local_boxes(sharding_of(name, leaf), shape).items()
    ]


class OnDevice(DeviceArray):
    """The part of an array that one device holds."""

    def __init__(
        self, name: str, leaf: Any, device: jax.Device, shape: tuple[int, ...], dtype: np.dtype[Any], overlap: bool
    ) -> None:
        self.dtype, self.shape, self.itemsize = _name_of(dtype), shape, dtype.itemsize
        self.name, self.leaf, self.device, self.overlap = name, leaf, device, overlap

    @staticmethod
    def plan_reads(arrays: Iterable[Any]) -> Callable[[Iterable[Any], float], bool]:
        """With `overlap`, the trainer may donate its arrays to the next step before the copy thread has read them.

        So this queues a transfer into host memory that belongs to the save alone, and the copy thread reads only that.
        JAX finishes a queued transfer before it lets a later step overwrite the source, and the call does not wait.
        """
        data: dict[OnDevice, jax.Array] = {}
        by_name: dict[str, dict[jax.Device, jax.Array]] = {}
        for array in arrays:
            if array.name not in by_name:
                by_name[array.name] = local_data(_readable(array.name, array.leaf))
            data[array] = by_name[array.name][array.device]
        if any(array.overlap for array in data):
            hosts = [jax.sharding.SingleDeviceSharding(array.device, memory_kind="pinned_host") for array in data]
            data = dict(zip(data, jax.device_put(list(data.values()), hosts, may_alias=False), strict=True))
        return partial(_read, data)

    @staticmethod
    def set_aside(arrays: Iterable[DeviceArray]) -> Iterable[DeviceArray]:
        """A JAX array never changes, and `plan_reads` sees to those that are donated."""
        return arrays

    @staticmethod
    def target_for(host: NDArray[np.uint8]) -> NDArray[np.uint8]:
        return host

    def identity(self) -> Hashable:
        return id(self.leaf), self.device

    def write(self, part: Any, host: NDArray[np.uint8]) -> None:
        raise TypeError("A JAX array cannot be filled in place.")


@cache  # NumPy works a name out anew each time, in Python.
def _name_of(dtype: np.dtype[Any]) -> str:
    return dtype.name


def _readable(name: str, leaf: Any) -> jax.Array:
    if not isinstance(leaf, jax.Array):
        raise InvalidInputError(f"{name!r} is a ShapeDtypeStruct, and has no data to save.")
    if leaf.is_deleted():
        raise InvalidInputError(f"{name!r} has been donated or deleted. Save the state that the last step returned.")
    return leaf


def _read(data: dict[OnDevice, jax.Array], transfers: Iterable[Any], deadline: float) -> bool:
    """Fill each transfer's target. Of a box that several processes hold, each is asked only for its own part."""
    for array, part, target, _ in transfers:
        source = data[array]
        # Reading would block for ever behind a step that hangs, and `stall_limit` would not hold.
        # `is_ready` crashes the process if the array is deleted, whereas reading it only raises.
        while not (source.is_deleted() or source.is_ready()) and time.monotonic() <= deadline:
            time.sleep(_POLL_SECONDS)
        if time.monotonic() > deadline:
            return False
        shape = array.shape  # An unreduced array's has one more axis than its data.
        if part and not is_in_host_memory(source):
            source, part = source.reshape(shape)[part], ()
            shape = source.shape
        items = np.asarray(source).reshape(shape)
        target.view(items.dtype)[..., 0] = items[part]
    return True


def is_in_host_memory(data: jax.Array) -> bool:
    """NumPy can then view the array, which is cheaper than having its device cut a part out."""
    return bool(data.device.platform == "cpu" or data.sharding.memory_kind != "device")
