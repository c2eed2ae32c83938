"""Where the bytes of a state are at the moment of a save."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from shardline.worker.devices import DeviceArray
from shardline.worker.state import Array, Box, FlatState


@dataclass
class Sources:
    """Parallel lists with an entry for each box. An object for each box would trigger garbage collections."""

    boxes: list[Box] = field(default_factory=list)
    pointers: list[int] = field(default_factory=list)
    """The address of each box's first item, or 0 for a box on a device."""
    strides: list[tuple[int, ...]] = field(default_factory=list)
    """In bytes. A box on a device has none."""
    on_devices: dict[int, DeviceArray] = field(default_factory=dict)
    """By their positions in `boxes`."""
    keep_alive: list[object] = field(default_factory=list)
    """What owns the memory. The copy holds this until it ends, since it knows only addresses."""

    def add(self, box: Box, array: Array | DeviceArray) -> None:
        if isinstance(array, np.ndarray):
            self.add_on_host(box, array.ctypes.data, array.strides, array)
        else:
            self.add_on_device(box, array, None)

    def add_on_host(self, box: Box, pointer: int, strides: tuple[int, ...], owner: object) -> None:
        self.boxes.append(box)
        self.pointers.append(pointer)
        self.strides.append(strides)
        self.keep_alive.append(owner)

    def add_on_device(self, box: Box, array: DeviceArray, owner: object) -> None:
        self.on_devices[len(self.boxes)] = array
        self.add_on_host(box, 0, (), owner)

    def add_arrays_of(self, flat: FlatState) -> None:
        for box, array in zip(flat.boxes, flat.arrays, strict=True):
            self.add(box, array)

    def copy(self) -> "Sources":
        return Sources(*(column.copy() for column in vars(self).values()))


class LocatedState(dict[str, Any]):
    """A state from an adapter that has found its arrays itself. The dict has only the plain values."""

    def __init__(self, values: Mapping[str, Any], sources: Sources) -> None:
        super().__init__(values)
        self.sources = sources
        self.require_unchanged: Callable[[], None] | None = None
        """Set by an adapter that can tell whether the arrays have changed. The local copy calls it when it is done."""
