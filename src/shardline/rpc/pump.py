"""Moves a payload between a socket and memory, and tags and checks each slice while that is in the processor's cache.

A pump decides nothing, and holds a thread only for one short turn at a time. Between two turns the event loop waits for
the socket, times the transfer out or cancels it. So no stalled or idle connection costs a thread, and a cancelled call,
which waits for the turn to end, has let go of its buffers when it returns.

Each pass over a slice is one call that holds no GIL. journal/the-pump.md says why they are not all one call.
"""

import time
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from itertools import islice

from shardline.limits import MIB
from shardline.rpc.auth.tags import RunningTag
from shardline.rpc.streams import PATIENCE_MS, Stream
from shardline.rpc.window import ReceiveWindow

SLICE_BYTES = 2 * MIB
"""A smaller slice stays in a faster cache, but each has to queue for the GIL."""
_PARTS_AT_ONCE = 1024  # the most that one `sendmsg` takes

OnArrival = Callable[[int], None]
"""Is told, on any thread, how many bytes of a payload are in place. They may yet turn out to be forged."""


class Pump(ABC):
    def __init__(self, stream: Stream, size: int) -> None:
        self._stream = stream
        self.left = size

    def turn(self, patient: bool) -> None:
        """Move some bytes. Raise BlockingIOError once the socket keeps the pump waiting."""
        give_up = time.monotonic() + PATIENCE_MS / 1000
        while count := self._move(patient):
            self.left -= count
            if not (patient and self.left and time.monotonic() < give_up):
                return
        raise ConnectionResetError("the connection was closed")

    @abstractmethod
    def _move(self, patient: bool) -> int: ...


class Outflow(Pump):
    def __init__(self, stream: Stream, size: int, slices: Iterator[Sequence[memoryview]]) -> None:
        super().__init__(stream, size)
        self._slices = slices
        self._parts = deque[memoryview]()

    def _move(self, patient: bool) -> int:
        if not (parts := self._parts):
            parts += next(self._slices)
        count = rest = self._stream.send(list(islice(parts, _PARTS_AT_ONCE)), patient)
        while parts and rest >= len(parts[0]):
            rest -= len(parts.popleft())
        if rest:
            parts[0] = parts[0][rest:]
        return count


class Inflow(Pump):
    def __init__(self, stream: Stream, into: memoryview, tag: RunningTag | None, on_arrival: OnArrival | None) -> None:
        super().__init__(stream, len(into))
        self._into, self._tag, self._on_arrival = into, tag, on_arrival
        self._window = ReceiveWindow(stream.socket)

    def take(self, ahead: bytearray) -> None:
        """Take what the event loop has read from the socket."""
        if count := min(len(ahead), self.left):
            self._into[-self.left :][:count] = ahead[:count]
            del ahead[:count]
            self._digest(count)
            self.left -= count

    def _move(self, patient: bool) -> int:
        count = self._stream.receive_into(self._into[-self.left :][:SLICE_BYTES], patient)
        self._window.note(count)
        self._digest(count)
        return count

    def _digest(self, count: int) -> None:
        if self._tag:
            self._tag.add(self._into[-self.left :][:count])
        if self._on_arrival:
            self._on_arrival(len(self._into) - self.left + count)


def tagged_slices(head: memoryview, payload: Sequence[memoryview], tag: RunningTag) -> Iterator[list[memoryview]]:
    """Yield the head, the payload and its tag. Each slice is read for the tag just before it is sent."""
    parts, room = [head], SLICE_BYTES
    for rest in payload:
        while rest:
            if not room:
                yield parts
                parts, room = [], SLICE_BYTES
            part, rest = rest[:room], rest[room:]
            tag.add(part)
            parts.append(part)
            room -= len(part)
    yield [*parts, memoryview(tag.finish())]
