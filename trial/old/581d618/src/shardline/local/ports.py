"""Loopback ports that stay a store's own, even while the server on one of them is dead.

They lie below the ephemeral range, so no outgoing connection takes one. Between stores, a port belongs to
whoever holds the abstract Unix socket named after it, which the kernel frees when its holder exits.
"""

import socket
import time
from itertools import chain
from pathlib import Path

from shardline.errors import UnavailableError

HOST = "127.0.0.1"
LOWEST_PORT = 10_000
PORTS_A_SECOND = 100


class Ports:
    def __init__(self) -> None:
        self._claims: list[socket.socket] = []

    def claim(self, port: int) -> bool:
        """Reserve `port`, unless another store has it or something listens on it."""
        claim = socket.socket(socket.AF_UNIX)
        try:
            claim.bind(f"\0shardline-port-{port}")
            socket.create_server((HOST, port)).close()
        except OSError:
            claim.close()
            return False
        self._claims.append(claim)
        return True

    def claim_any(self) -> int:
        # The search moves with the clock, away from the ports of a store that is between two runs.
        ports = _candidates()
        start = int(time.monotonic() * PORTS_A_SECOND) % len(ports)
        for port in chain(ports[start:], ports[:start]):
            if self.claim(port):
                return port
        raise UnavailableError(f"No port from {ports[0]} to {ports[-1]} is free.")

    def release(self) -> None:
        while self._claims:
            self._claims.pop().close()


def _candidates() -> range:
    first_ephemeral = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    # Some machines make nearly every port ephemeral. There is no safe choice then, but there must be one.
    return range(LOWEST_PORT, max(first_ephemeral, 2 * LOWEST_PORT))
