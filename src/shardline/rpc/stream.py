"""A socket's bytes, which go through TLS once that has begun. A call raises BlockingIOError, and never waits."""

import ctypes
import os
import socket
import threading
import weakref
from ctypes import byref, c_int, c_int64, c_void_p
from typing import Any

from shardline.native.library import kernels
from shardline.native.openssl import Context, Session

RECORD_BYTES = 16 << 10
_TLS_FAILED, _CLOSED = 1 << 16, (1 << 16) + 1
_Record = ctypes.c_char * RECORD_BYTES


class _Link(ctypes.Structure):
    """native/pump.c explains the fields."""

    _fields_ = (
        ("socket", c_int),
        ("has_pending", c_int),
        ("session", c_void_p),
        ("arrived", c_void_p),
        ("sealed", c_void_p),
        ("buffers", c_int64 * 4),
        ("sent", c_int64),
        ("filled", c_int64),
        ("moved", c_int64),
    )


class Stream:
    def __init__(self, sock: socket.socket) -> None:
        sock.setblocking(False)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = sock
        self._link = _Link()
        self._pointer = byref(self._link)
        weakref.finalize(self, kernels.end_link, self._pointer).atexit = False
        self._lock = threading.Lock()
        """Two threads in one link would corrupt its memory."""

    @property
    def pending(self) -> bool:
        """Whether bytes have been taken from the socket and not yet read, so that polling it would miss them."""
        return bool(self._link.has_pending)

    @property
    def has_unsent(self) -> bool:
        return bool(self._link.filled)

    @property
    def moved(self) -> int:
        """How many bytes the socket has taken or given. On a slow link that shows progress within a record."""
        return int(self._link.moved)

    def begin_tls(self, context: Context, is_server: bool) -> None:
        self._session = Session(context, is_server)
        self._link.session, self._link.arrived, self._link.sealed = self._session.addresses

    def shake_hands(self) -> bytes:
        """Return the session's binding. The handshake's last bytes leave with the next that are sent."""
        try:
            self.run(kernels.shake_hands)
        except BlockingIOError:
            # OpenSSL may by now have taken memory for the size that a stranger claims. An honest one fills one record.
            if self._session.is_within_client_hello():
                raise ConnectionResetError("a ClientHello does not end with its record") from None
            raise
        return self._session.binding()

    def send(self, data: bytes, has_more: bool = False) -> None:
        """It takes all of `data`. After a BlockingIOError, call it with nothing until that has left."""
        self.run(kernels.send_bytes, data, len(data), has_more)

    def receive(self) -> bytes:
        if (size := self._call(kernels.receive_bytes, record := _Record(), RECORD_BYTES)) < 0:
            raise self._error_for(-size)
        return bytes(memoryview(record)[:size])

    def run(self, function: Any, *arguments: object) -> None:
        """Call a function of native/pump.c that returns an error."""
        if code := self._call(function, *arguments):
            raise self._error_for(code)

    def _call(self, function: Any, *arguments: object) -> int:
        with self._lock:
            self._link.socket = self.socket.fileno()  # Once it is closed, its old number may be another socket's.
            return int(function(self._pointer, *arguments))

    def _error_for(self, code: int) -> OSError:
        if code == _TLS_FAILED:
            return self._session.failure()
        return (
            ConnectionResetError("the connection was closed") if code == _CLOSED else OSError(code, os.strerror(code))
        )
