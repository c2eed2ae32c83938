"""Stands in for etcd on its peer port, and tells the other members how far our log goes and whether it is damaged."""

import json
import socket
import ssl
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from shardline.catalog.gateway import ATTEMPT_SECONDS, split_url
from shardline.errors import UnavailableError
from shardline.local.etcd.rules import WaitingMember

_POLL_SECONDS = 0.05


class PositionServer(ThreadingHTTPServer):
    state: WaitingMember
    tls: ssl.SSLContext

    def get_request(self) -> tuple[socket.socket, Any]:
        sock, address = super().get_request()
        sock.settimeout(ATTEMPT_SECONDS)
        # The handshake is left to the connection's own thread.
        return self.tls.wrap_socket(sock, server_side=True, do_handshake_on_connect=False), address

    def handle_error(self, *_: Any) -> None:
        """Say nothing of a peer that hung up."""


class _Handler(BaseHTTPRequestHandler):
    server: PositionServer

    def do_GET(self) -> None:
        if self.path != "/members":
            self.send_error(503)
            return
        self.send_response(200)
        self.end_headers()
        state = self.server.state
        troubles = {"is_damaged": state.is_damaged, "is_full": state.is_full}
        self.wfile.write(json.dumps(state.position._asdict() | troubles).encode())

    def log_message(self, *_: Any) -> None:
        """Say nothing of each request."""


@contextmanager
def run_beacon(name: str, peer_url: str, state: WaitingMember, tls: ssl.SSLContext) -> Iterator[PositionServer]:
    host, _, port = split_url(peer_url)[1].rpartition(":")
    try:
        beacon = PositionServer((host, int(port)), _Handler)
    except OSError as error:
        raise UnavailableError(f"Cannot listen on {peer_url}: {error}. Is {name} still running?") from error
    beacon.state = state
    beacon.tls = tls
    threading.Thread(target=beacon.serve_forever, args=(_POLL_SECONDS,), daemon=True).start()
    with beacon:
        try:
            yield beacon
        finally:
            beacon.shutdown()
