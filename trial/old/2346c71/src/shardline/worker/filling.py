"""The memory that this process's restores are filling, so that a signal handler's save cannot take it half filled.

A Checkpointer refuses any save during its own restore. Another one's restore may be a rollback or only an evaluator's,
and the memory tells which.
"""

import os
import sys
import threading
from collections.abc import Iterable
from types import CodeType, FrameType
from typing import NamedTuple

from shardline.errors import InvalidInputError
from shardline.worker.aliases import Filled, Span, spans_of
from shardline.worker.devices import DeviceArray, Typed
from shardline.worker.sources import Sources
from shardline.worker.state import Array

Arrays = Iterable[Array | Typed | DeviceArray]

being_filled: dict[object, list[Array | Typed | DeviceArray]] = {}
"""By the restore."""


class _Call(NamedTuple):
    """Names a frame without holding it, since it holds the state."""

    thread: int
    frame: int
    code: CodeType

    def is_running(self) -> bool:
        frame = sys._current_frames().get(self.thread)
        while frame and not (id(frame) == self.frame and frame.f_code is self.code):
            frame = frame.f_back
        return frame is not None


_until_returned: dict[_Call, list[Span]] = {}


def keep_from_saves(frame: FrameType, arrays: Arrays) -> None:
    """Count the arrays as being filled until this frame of this thread returns.

    It is for another library's call that has more to put in place after its last call to us.
    """
    _forget_returned()
    _until_returned[_Call(threading.get_ident(), id(frame), frame.f_code)] = spans_of(arrays)


def _forget_returned() -> None:
    for call in _until_returned.copy():
        if not call.is_running():
            _until_returned.pop(call, None)


def refuse_half_filled(sources: Sources) -> None:
    _forget_returned()
    if not (being_filled or _until_returned):
        return
    filled = Filled(
        [array for arrays in being_filled.copy().values() for array in arrays],
        [span for spans in _until_returned.copy().values() for span in spans],
    )
    for position, box in enumerate(sources.boxes):
        if not (box.itemsize and all(box.shape)):
            continue
        on_device = sources.on_devices.get(position)
        location = on_device.location() if on_device else (None, sources.pointers[position], sources.strides[position])
        if filled.overlaps(Span.at(*location, box.shape, box.itemsize)):
            raise InvalidInputError(f"A restore is still filling {box.name!r}, so a save would mix two steps.")


os.register_at_fork(after_in_child=being_filled.clear)
