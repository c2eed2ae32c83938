"""Plain values with bytes that a device has yet to send, such as a tensor in a tuple.

The call packs them as they are, which gives their sizes. The copy thread packs them again once the bytes have arrived.
"""

from collections.abc import Callable

import numpy as np

from shardline.format.values import Unreadable, frozen, pack_value
from shardline.rpc.host_channel import Arena
from shardline.state.comparing import digest_of_packed
from shardline.worker.save.device_plan import Rows
from shardline.worker.save.on_disk import DiskArena


class Arriving:
    def __init__(self, wait: Callable[[float], bool]) -> None:
        """`wait` returns whether all bytes have arrived by the deadline."""
        self._wait = wait
        self._values: dict[int, tuple[Unreadable, bool]] = {}

    def note(self, box: int, value: object, is_digest: bool = False) -> None:
        """`box` is a position in `Sources`. The program may change the rest of the value after this."""
        self._values[box] = frozen(value), is_digest

    def stage(self, rows: Rows, arena: Arena, deadline: float) -> bool:
        if not self._wait(deadline):
            return False
        for row in np.flatnonzero(np.isin(rows.boxes, list(self._values))).tolist():
            value, is_digest = self._values[int(rows.boxes[row])]
            data = digest_of_packed(pack_value(value))[:4] if is_digest else pack_value(value)
            if not isinstance(arena, DiskArena):
                arena.view[rows.offsets[row] :][: len(data)] = data
            elif not arena.replace(int(rows.offsets[row]), data, deadline):
                return False
        return True
