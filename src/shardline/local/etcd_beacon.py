"""Tells the other members what etcd cannot: how far our log goes, and whether our directory is intact.

While a member waits for its turn, a beacon stands in for etcd on the peer port. Another has a port of its own and runs
in a small process beside etcd, since an etcd that has had no quorum since it started answers no client.
"""

import fcntl
import json
import os
import signal
import socket
import ssl
import threading
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from shardline.catalog.gateway import ATTEMPT_SECONDS, split_url
from shardline.errors import UnavailableError
from shardline.local.etcd_rules import Waiting
from shardline.wire.config import family_of, parse_address

_POLL_SECONDS = 0.05


class Beacon(ThreadingHTTPServer):
    def __init__(self, url: str, describe: Callable[[], Waiting], tls: ssl.SSLContext) -> None:
        host, port = parse_address(split_url(url)[1])
        self.describe, self.tls, self.address_family = describe, tls, family_of(host)
        try:
            super().__init__((host, port), _Handler)
        except OSError as error:
            raise UnavailableError(f"Cannot listen on {url}: {error}. Is the member still running?") from error

    def get_request(self) -> tuple[socket.socket, Any]:
        sock, address = super().get_request()
        sock.settimeout(ATTEMPT_SECONDS)
        # The handshake is left to the connection's own thread.
        return self.tls.wrap_socket(sock, server_side=True, do_handshake_on_connect=False), address

    def handle_error(self, *_: Any) -> None:
        """Say nothing of a peer that hung up."""


class _Handler(BaseHTTPRequestHandler):
    server: Beacon

    def do_GET(self) -> None:
        if self.path != "/members":
            self.send_error(503)
            return
        self.send_response(200)
        self.end_headers()
        state = self.server.describe()
        self.wfile.write(json.dumps(state.position._asdict() | {"is_intact": state.is_intact}).encode())

    def log_message(self, *_: Any) -> None:
        """Say nothing of each request."""


@contextmanager
def run_beacon(beacon: Beacon) -> Iterator[None]:
    threading.Thread(target=beacon.serve_forever, args=(_POLL_SECONDS,), daemon=True).start()
    with beacon:
        try:
            yield
        finally:
            beacon.shutdown()


def fork_sidecar(beacon: Beacon, chore: Callable[[], None]) -> None:
    """Run the beacon in a child, which also calls `chore` over and over. When either process ends, so does the other.

    A member that went on without its sidecar would never count as intact, and nobody would notice until an outage.
    """
    parent = os.getpid()
    ours, theirs = socket.socketpair()
    _die_when_closed(ours.fileno())
    if os.fork() == 0:
        try:
            ours.close()
            # A signal for the member's whole group or service is for etcd, which must have time to stop by itself.
            os.setsid()
            signal.signal(signal.SIGTERM, signal.SIG_IGN)
            _die_when_closed(theirs.fileno())
            with run_beacon(beacon):
                while os.getppid() == parent:
                    chore()
        except Exception:
            traceback.print_exc()
        finally:
            os._exit(0)
    beacon.server_close()
    theirs.close()
    ours.detach()


def _die_when_closed(lifeline: int) -> None:
    """Have the kernel kill us once the other end is gone, even if we are paused or have become etcd by then."""
    os.set_inheritable(lifeline, True)
    fcntl.fcntl(lifeline, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(lifeline, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(lifeline, fcntl.F_SETFL, os.O_ASYNC)
