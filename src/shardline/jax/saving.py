"""Finds the boxes of JAX arrays, and reads their bytes for the local copy."""

import time
from collections.abc import Callable, Hashable, Iterable, Mapping
from functools import cache, partial
from typing import Any, NamedTuple

import jax
import numpy as np
from numpy.typing import NDArray

from shardline import DeviceArray, InvalidInputError
from shardline.adapter import Box, LocatedState, Scalars, Sources, copy_bytes, pack_plain
from shardline.jax.arrays import is_array, local_boxes, local_data, sharding_of, stored_type

_POLL_SECONDS = 0.0005
_LARGE_BYTES = 1 << 16


class _Part(NamedTuple):
    """A box that this process holds, and where."""

    box: Box
    device: jax.Device


class Locator:
    """One Checkpointer's. It keeps each array's boxes while its sharding, shape and dtype stay, but keeps no array."""

    def __init__(self) -> None:
        self._known: dict[str, tuple[object, list[_Part]]] = {}
        self._scalars = Scalars()

    def locate(self, leaves: Mapping[str, Any], overlap: bool) -> LocatedState:
        """This reads no data, so a save that is skipped costs little, and `prepare` can take a ShapeDtypeStruct."""
        last, known, values, boxes, arrays = self._known, {}, dict[str, Any](), list[Box](), list[Any]()
        for name, leaf in leaves.items():
            if not is_array(leaf):  # A JAX program has no `wait_staged` before it changes a NumPy array.
                values[name] = leaf.copy() if overlap and isinstance(leaf, np.ndarray) else leaf
                continue
            signature = sharding_of(name, leaf), leaf.shape, leaf.dtype
            if (kept := last.get(name)) is None or kept[0] != signature:
                kept = signature, _parts_of(name, leaf)
            known[name] = kept
            for part in kept[1]:
                boxes.append(part.box)
                arrays.append(OnDevice(leaf, part, overlap))
            if not kept[1]:
                values[name] = []  # This says that the process holds no part.
        (sources := Sources()).add(boxes, arrays)
        others = (scalars := Scalars(self._scalars)).take_empty_lists(scalars.take_from("", values))
        located = LocatedState(others, sources, scalars.pack(pack_plain, others))
        self._known, self._scalars = known, scalars
        return located


def _parts_of(name: str, leaf: Any) -> list[_Part]:
    (shape, dtype), sharding = stored_type(leaf), sharding_of(name, leaf)
    return [
        _Part(Box(name, dtype.name, shape, box.offset, box.shape, dtype.itemsize, replica, replicas), device)
        for box, (device, replica, replicas) in local_boxes(sharding, shape).items()
    ]


class OnDevice(DeviceArray):
    """The part of an array that one device holds."""

    def __init__(self, leaf: Any, part: _Part, overlap: bool) -> None:
        box, self.device = part
        self.name, self.dtype, self.shape, self.itemsize = box.name, box.dtype, box.shape, box.itemsize
        self.leaf, self.overlap = leaf, overlap

    @staticmethod
    def plan_reads(arrays: Iterable[Any]) -> Callable[[Iterable[Any], float], bool]:
        """With `overlap`, the trainer may donate its arrays to the next step before the copy thread has read them.

        So this queues a transfer into host memory that belongs to the save alone, and the copy thread reads only that.
        JAX finishes a queued transfer before it lets a later step overwrite the source, and the call does not wait.
        """
        data: dict[OnDevice, jax.Array] = {}
        name, parts = None, {}
        for array in arrays:  # An array's parts follow each other.
            if array.name != name:
                name, parts = array.name, local_data(_readable(array.name, array.leaf))
            data[array] = parts[array.device]
        if any(array.overlap for array in data):
            hosts = [_pinned_host_of(array.device) for array in data]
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


@cache
def _pinned_host_of(device: jax.Device) -> jax.sharding.Sharding:
    return jax.sharding.SingleDeviceSharding(device, memory_kind="pinned_host")


def _readable(name: str, leaf: Any) -> jax.Array:
    if not isinstance(leaf, jax.Array):
        raise InvalidInputError(f"{name!r} is a ShapeDtypeStruct, and has no data to save.")
    if leaf.is_deleted():
        raise InvalidInputError(f"{name!r} has been donated or deleted. Save the state that the last step returned.")
    return leaf


def _read(data: dict[OnDevice, jax.Array], transfers: Iterable[Any], deadline: float) -> bool:
    """Fill each transfer's target. Of a box that several processes hold, each is asked only for its own part."""
    for array, part, target, size in transfers:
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
        items = np.asarray(source).reshape(shape)[part]
        if size >= _LARGE_BYTES and items.flags.c_contiguous and items.nbytes == target.nbytes:
            copy_bytes(items.ctypes.data, target.ctypes.data, size)
        else:
            target.view(items.dtype)[..., 0] = items
    return True


def is_in_host_memory(data: jax.Array) -> bool:
    """NumPy can then view the array, which is cheaper than having its device cut a part out."""
    return bool(data.device.platform == "cpu" or data.sharding.memory_kind != "device")
