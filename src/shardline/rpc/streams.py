"""A socket's bytes, plain or encrypted. A call that can move none raises BlockingIOError.

Only a `patient` call, which is made on a thread, may wait for the socket, and then only for a moment.
"""

import socket
import ssl
import struct
from collections.abc import Sequence

_THREAD_PATIENCE = struct.pack("ll", 0, 20_000)  # seconds and microseconds
_DONT_WAIT, _WAIT_ALL = int(socket.MSG_DONTWAIT), int(socket.MSG_WAITALL)


class PlainStream:
    is_worth_threads = True
    pending = 0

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
    is_worth_threads = False
    """A call may move as little as one record of 16 KiB, and a thread would queue for the GIL after each."""

    def __init__(self, sock: socket.socket, context: ssl.SSLContext) -> None:
        sock.setblocking(False)
        is_server = context.protocol == ssl.PROTOCOL_TLS_SERVER
        self.socket = context.wrap_socket(sock, server_side=is_server, do_handshake_on_connect=False)

    @property
    def pending(self) -> int:
        """Bytes that are decrypted already. The kernel knows nothing of them, so polling the socket misses them."""
        return self.socket.pending()

    def send(self, parts: Sequence[memoryview], patient: bool) -> int:
        """After a BlockingIOError, OpenSSL has kept its place, and must be given the same bytes again."""
        try:
            return self.socket.send(parts[0])
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
            raise BlockingIOError from None

    def receive(self, most: int) -> bytes:
        record = memoryview(bytearray(most))
        return bytes(record[: self.receive_into(record, patient=False)])

    def receive_into(self, into: memoryview, patient: bool) -> int:
        try:
            return self.socket.recv_into(into, len(into))
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
            raise BlockingIOError from None
