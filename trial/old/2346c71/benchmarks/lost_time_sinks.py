"""The far ends of DCP's capped links in lost_time.py. They take in and send out as many bytes as they are asked to."""

import contextlib
import socket
import socketserver
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

from shardline.local.ports import HOST

PORTS = range(7100, 7106)
"""Fixed ports will do, since each job has a network namespace of its own."""
_SIZES = struct.Struct("qq")


class _Sink(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        with contextlib.suppress(ConnectionError, struct.error):  # the rank has been killed
            up, down = _SIZES.unpack(self.rfile.read(_SIZES.size))
            self.rfile.read(up)
            self.wfile.write(bytes(down + 1))


def serve() -> None:
    for port in PORTS:
        server = socketserver.ThreadingTCPServer((HOST, port), _Sink)
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()


def move(up: int = 0, down: int = 0) -> None:
    """Return when that many bytes have crossed the links, each of which carries an equal share."""
    up, down = up // len(PORTS), down // len(PORTS)

    def use(port: int) -> None:
        with socket.create_connection((HOST, port)) as link, link.makefile("rb") as replies:
            link.sendall(_SIZES.pack(up, down) + bytes(up))
            if len(replies.read(down + 1)) <= down:
                raise ConnectionError(f"Port {port} hung up.")

    with ThreadPoolExecutor(len(PORTS)) as pool:
        list(pool.map(use, PORTS))
