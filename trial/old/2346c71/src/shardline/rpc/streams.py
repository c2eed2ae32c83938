"""A socket's bytes, plain or encrypted. A call that can move none raises BlockingIOError.

Only a `patient` call, which is made on a thread, may wait for the socket, and then only for a moment.
"""

import socket
import struct
import time
from collections.abc import Sequence

from shardline.native.openssl import Context, Session

_PATIENCE_MS = 20
_THREAD_PATIENCE = struct.pack("ll", 0, 1000 * _PATIENCE_MS)  # seconds and microseconds
_DONT_WAIT, _WAIT_ALL = int(socket.MSG_DONTWAIT), int(socket.MSG_WAITALL)


class PlainStream:
    pending = False

    def __init__(self, sock: socket.socket) -> None:
        # One system call can then move a whole payload, and its thread needs the GIL only once.
        sock.setblocking(True)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, _THREAD_PATIENCE)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, _THREAD_PATIENCE)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = sock

    def send(self, parts: Sequence[memoryview], patient: bool) -> int:
        return self.socket.sendmsg(parts, (), _WAIT_ALL if patient else _DONT_WAIT)

    def receive(self, most: int) -> bytes:
        return self.socket.recv(most, _DONT_WAIT)

    def receive_into(self, into: memoryview, patient: bool) -> int:
        return self.socket.recv_into(into, 0, _WAIT_ALL if patient else _DONT_WAIT)


class TlsStream:
    def __init__(self, sock: socket.socket, context: Context, is_server: bool) -> None:
        sock.setblocking(False)
        self.socket = sock
        self._session = Session(context, sock.fileno(), is_server)

    @property
    def pending(self) -> bool:
        return self._session.has_pending

    @property
    def session(self) -> Session:
        if self.socket.fileno() < 0:  # The descriptor's number may belong to another socket by now.
            raise ConnectionResetError("the connection was closed")
        return self._session

    def send(self, parts: Sequence[memoryview], patient: bool) -> int:
        sent, give_up = 0, time.monotonic() + _PATIENCE_MS / 1000 * patient
        for part in parts:
            try:
                count = self.session.write(part, max(0, int(1000 * (give_up - time.monotonic()))))
            except OSError:
                if sent:  # The next call meets the same error.
                    break
                raise
            sent += count
            if count < len(part):
                break
        return sent

    def receive(self, most: int) -> bytes:
        record = memoryview(bytearray(most))
        return bytes(record[: self.receive_into(record, patient=False)])

    def receive_into(self, into: memoryview, patient: bool) -> int:
        return self.session.read(into, _PATIENCE_MS * patient)
