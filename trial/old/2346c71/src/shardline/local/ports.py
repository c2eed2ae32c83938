"""Loopback ports that stay a store's own, even while the server on one of them is dead.

They lie below the ephemeral range, so no outgoing connection takes one. Between stores, a port belongs to
whoever holds the abstract Unix socket named after it, which the kernel frees when its holder exits.
"""

import errno
import socket
import time
from collections.abc import Iterable
from itertools import chain
from pathlib import Path

from shardline.errors import UnavailableError
from shardline.rpc.config import family_of

HOST = "127.0.0.1"
LOWEST_PORT = 10_000
PORTS_A_SECOND = 100
_CANDIDATES_MIN = 1000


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
        # Begin where the clock says, so as not to take the ports of a store that has just stopped and may restart.
        ports = ports_below(int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0]))
        start = int(time.monotonic() * PORTS_A_SECOND) % len(ports)
        for port in chain(ports[start:], ports[:start]):
            if self.claim(port):
                return port
        raise UnavailableError(f"No port from {ports[0]} to {ports[-1]} is free.")

    def close(self) -> None:
        while self._claims:
            self._claims.pop().close()


def await_free(addresses: Iterable[tuple[str, int]], seconds: float) -> None:
    """Give whatever listens on them some time to end."""
    deadline = time.monotonic() + seconds
    for host, port in addresses:
        while _is_in_use(host, port) and time.monotonic() < deadline:
            time.sleep(0.01)


def _is_in_use(host: str, port: int) -> bool:
    try:
        socket.create_server((host, port), family=family_of(host)).close()
    except OSError as error:
        return error.errno == errno.EADDRINUSE
    return False


def ports_below(first_ephemeral: int) -> range:
    if first_ephemeral >= LOWEST_PORT + _CANDIDATES_MIN:
        return range(LOWEST_PORT, first_ephemeral)
    # Some machines make nearly every port ephemeral. There is no safe choice then, but there must be one.
    return range(LOWEST_PORT, 2 * LOWEST_PORT)
