"""The memory that this process's restores are filling, so that a signal handler's save cannot take it half filled.

A Checkpointer refuses any save during its own restore. Another one's restore may be a rollback or only an evaluator's,
and the memory tells which.
"""

import os
from collections.abc import Iterable

from shardline.errors import InvalidInputError
from shardline.worker.aliases import Filled, Span
from shardline.worker.devices import DeviceArray, Typed
from shardline.worker.sources import Sources
from shardline.worker.state import Array

Arrays = Iterable[Array | Typed | DeviceArray]

being_filled: dict[object, list[Array | Typed | DeviceArray]] = {}
"""By the restore."""


def refuse_half_filled(sources: Sources) -> None:
    if not being_filled:
        return
    filled = Filled([array for arrays in being_filled.copy().values() for array in arrays])
    for position, box in enumerate(sources.boxes):
        if not (box.itemsize and all(box.shape)):
            continue
        on_device = sources.on_devices.get(position)
        location = on_device.location() if on_device else (None, sources.pointers[position], sources.strides[position])
        if filled.overlaps(Span.at(*location, box.shape, box.itemsize)):
            raise InvalidInputError(f"A restore is still filling {box.name!r}, so a save would mix two steps.")


os.register_at_fork(after_in_child=being_filled.clear)
