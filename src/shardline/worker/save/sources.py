"""Where the bytes of a state are at the moment of a save."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from shardline.worker.devices import DeviceArray
from shardline.worker.save.arriving import Arriving
from shardline.worker.save.padding import padded_dtypes
from shardline.worker.save.scalars import PackedScalars
from shardline.worker.state import Array, Box, pointer_of


@dataclass
class Sources:
    """Parallel lists with an entry for each box. An object for each box would trigger garbage collections."""

    boxes: list[Box] = field(default_factory=list)
    pointers: list[int] = field(default_factory=list)
    """The address of each box's first item. That of a box on a device is not used."""
    strides: list[tuple[int, ...]] = field(default_factory=list)
    """In bytes. A box on a device has none."""
    on_devices: dict[int, DeviceArray] = field(default_factory=dict)
    """By their positions in `boxes`."""
    keep_alive: list[object] = field(default_factory=list)
    """What owns the memory. The copy holds this until it ends, since it knows only addresses."""
    padded: dict[int, np.dtype[Any]] = field(default_factory=dict)
    """The dtypes of the arrays whose items have padding, by their positions in `boxes`."""
    arriving: Arriving | None = None

    def add(self, boxes: list[Box], arrays: list[Array | DeviceArray]) -> None:
        # A new tuple for each array would set off garbage collections, so equal strides share one.
        shared: dict[tuple[int, ...], tuple[int, ...]] = {}
        for position, array in enumerate(arrays, len(self.boxes)):
            if isinstance(array, np.ndarray):
                self.pointers.append(pointer_of(array))
                self.strides.append(shared.setdefault(strides := array.strides, strides))
            else:
                self.on_devices[position] = array
                self.pointers.append(0)
                self.strides.append(())
        self.padded |= padded_dtypes(boxes, arrays, len(self.boxes))
        self.boxes += boxes
        self.keep_alive += arrays

    def copy(self) -> "Sources":
        return Sources(*(column.copy() for name, column in vars(self).items() if name != "arriving"))


class LocatedState(dict[str, Any]):
    """A state from an adapter that has found its arrays itself. The dict has the plain values that it left."""

    def __init__(self, values: Mapping[str, Any], sources: Sources, scalars: PackedScalars) -> None:
        super().__init__(values)
        self.sources, self.scalars = sources, scalars
        self.may_change = frozenset[str]()
        """The names of the arrays that an overlapped save must copy before it returns."""
        self.before_snapshot: Callable[[LocatedState], None] | None = None
        """Makes the changes to this state that only a snapshot may have."""
        self.may_shrink = False
        """Whether the next snapshot is likely to stage far less, so that no arena should be kept at this size."""
        self.wait_for_values: Callable[[float], bool] | None = None
        """If a device has yet to fill memory in the plain values, returns whether it has done so by the deadline."""
