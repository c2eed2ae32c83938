"""A socket's bytes, plain or encrypted. No call waits, and one that can move none raises BlockingIOError."""

import os
import socket
from ctypes import byref, c_int

from shardline.native.openssl import Context, Mover, Session


class PlainStream:
    pending = False

    def __init__(self, sock: socket.socket) -> None:
        sock.setblocking(False)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = sock

    def send(self, data: memoryview) -> int:
        return self.socket.send(data)

    def receive(self, most: int) -> bytes:
        return self.socket.recv(most)

    def run(self, mover: Mover, is_reading: bool) -> None:
        mover(self.socket.fileno(), None, byref(error := c_int()))
        if error.value:
            raise OSError(error.value, os.strerror(error.value))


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

    def send(self, data: memoryview) -> int:
        return self.session.write(data)

    def receive(self, most: int) -> bytes:
        record = memoryview(bytearray(most))
        return bytes(record[: self.session.read(record)])

    def run(self, mover: Mover, is_reading: bool) -> None:
        self.session.run(mover, is_reading)


Stream = PlainStream | TlsStream
