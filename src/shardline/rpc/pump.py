"""Moves a payload between a socket and memory, and checks each slice that arrives while that is in the cache.

A pump decides nothing, and holds a thread only for one short turn at a time. Between two turns the event loop waits for
the socket, times the transfer out or cancels it. So no stalled or idle connection costs a thread, and a cancelled call,
which waits for the turn to end, has let go of its buffers when it returns.

A turn is one call of native/pump.c. journal/the-pump.md has what it gains.
"""

import ctypes
from ctypes import byref, c_int64, c_void_p

import numpy as np

from shardline.format.segments import Scattered
from shardline.native.library import OnArrival, kernels
from shardline.rpc.stream import Stream
from shardline.rpc.window import ReceiveWindow

_PATIENCE_MS = 20


class _Flow(ctypes.Structure):
    _fields_ = (
        ("unmoved", c_void_p),
        ("left", c_int64),
        ("is_clear", c_int64),
        ("check", c_void_p),
        ("context", c_void_p),
    )


class Pump:
    """It holds all the memory that its flow points to, so none of that can be unmapped under a turn."""

    def __init__(self, stream: Stream, payload: Scattered, is_clear: bool) -> None:
        self._stream, self._payload = stream, payload
        self._unmoved = np.ascontiguousarray(payload.spans[payload.spans[:, 1] > 0], np.int64)  # This is a copy.
        self._flow = _Flow(self._unmoved.ctypes.data, payload.size, is_clear)

    @property
    def left(self) -> int:
        return int(self._flow.left)


class Outflow(Pump):
    def turn(self, patient: bool) -> None:
        """Raise BlockingIOError if the socket keeps the pump waiting. Only a thread may be `patient`."""
        self._stream.run(kernels.pump_out, byref(self._flow), _PATIENCE_MS * patient)


class Inflow(Pump):
    def __init__(self, stream: Stream, into: Scattered, is_clear: bool, on_arrival: OnArrival | None) -> None:
        if on_arrival and on_arrival.size != into.size:
            raise ValueError("The buffer does not fit the payload.")
        super().__init__(stream, into, is_clear)
        self._window, self._on_arrival = ReceiveWindow(stream.socket), on_arrival
        if on_arrival:
            self._flow.check = ctypes.cast(on_arrival.function, c_void_p)
            self._flow.context = ctypes.addressof(on_arrival.context)

    def take(self, ahead: bytearray) -> None:
        """Take what the event loop has read from the socket."""
        count = min(len(ahead), self.left)
        kernels.take_bytes(byref(self._flow), bytes(ahead[:count]), count)
        del ahead[:count]

    def turn(self, patient: bool) -> None:
        left = self.left
        try:
            self._stream.run(kernels.pump_in, byref(self._flow), _PATIENCE_MS * patient)
        finally:
            if self.left < left:
                self._window.note(left - self.left)
