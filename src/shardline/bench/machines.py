"""Keeps the commands on several machines in step. Lines of JSON pass through machine 0."""

import secrets
import select
import socket
import time
from typing import Any, Self

import msgspec

from shardline.bench.figures import BenchError, Figures, combine

LINE_BYTES_MAX = 1 << 24


class Machines:
    """This machine's place among `count`. With one machine, nothing touches the network."""

    def __init__(self, count: int = 1, index: int = 0) -> None:
        self.count, self.index = count, index
        self.name = secrets.token_hex(4)  # new for each benchmark; machine 0's, once they have met
        self._peers: dict[int, socket.socket] = {}

    def meet(self, address: tuple[str, int], settings: object, timeout: float) -> None:
        """Wait for all machines, and refuse any that was started with other settings."""
        deadline, ours = time.monotonic() + timeout, msgspec.json.encode(settings).decode()
        try:
            if self.index == 0:
                self._welcome(address[1], ours, deadline)
            else:
                self._peers[0] = _connect(address, deadline)
                self._send(0, (self.index, self.count, ours))
        except (OSError, ValueError, msgspec.DecodeError) as error:
            raise BenchError(f"the machines did not meet at {address[0]}:{address[1]}: {error}") from error
        for peer in self._peers.values():
            peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            peer.settimeout(2 * timeout + 30)  # let the slow machine's own timeout report the error first
        self.name = self._announce(self.name, str)

    def combine(self, figures: Figures) -> Figures:
        """Wait until every machine has called, and return the figures of all."""
        if self.index == 0:
            figures = combine([figures, *(self._receive(peer, dict[str, Any]) for peer in self._peers)])
        else:
            self._send(0, figures)
        total: Figures = self._announce(figures, dict[str, Any])
        return total

    def gather(self, message: object, *, for_all: bool = False) -> list[Any]:
        """Wait until every machine has called, and return their messages in order: on machine 0, or `for_all`."""
        messages = [msgspec.json.decode(msgspec.json.encode(message))]
        if self.index == 0:
            messages += (self._receive(index, Any) for index in range(1, self.count))
        else:
            self._send(0, message)
        announced: list[Any] = self._announce(messages if for_all else [], list[Any])
        return announced if self.index else messages

    @property
    def address(self) -> str:
        """Where the others reach this machine."""
        return next((peer.getsockname()[0] for peer in self._peers.values()), "127.0.0.1")

    def check(self) -> None:
        """Raise if another machine has gone: our ranks would wait for its ranks until the timeout."""
        for index, peer in self._peers.items():
            hangup = select.poll()
            hangup.register(peer, select.POLLRDHUP)
            if hangup.poll(0):
                raise _lost(index)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for peer in self._peers.values():
            peer.close()

    def _welcome(self, port: int, ours: str, deadline: float) -> None:
        with socket.create_server(("", port), backlog=self.count) as listener:
            while missing := set(range(1, self.count)) - set(self._peers):
                listener.settimeout(max(deadline - time.monotonic(), 0.01))
                try:
                    peer, _ = listener.accept()
                except TimeoutError:
                    raise BenchError(f"machines {sorted(missing)} never came") from None
                peer.settimeout(listener.gettimeout())
                index, count, theirs = _read(peer, tuple[int, int, str])
                self._peers[index] = peer
                if index not in missing:
                    raise BenchError(f"two commands were started with --machine {index}")
                if (count, theirs) != (self.count, ours):
                    raise BenchError(f"machine {index} of {count} runs {theirs}, but machine 0 runs {ours}")

    def _announce(self, message: object, kind: Any) -> Any:
        """Return machine 0's message on every machine."""
        if self.index != 0:
            return self._receive(0, kind)
        for index in self._peers:
            self._send(index, message)
        return message

    def _send(self, index: int, message: object) -> None:
        try:
            self._peers[index].sendall(msgspec.json.encode(message) + b"\n")
        except OSError as error:
            raise _lost(index) from error

    def _receive(self, index: int, kind: Any) -> Any:
        try:
            return _read(self._peers[index], kind)
        except (OSError, msgspec.DecodeError) as error:
            raise _lost(index) from error


def _read(peer: socket.socket, kind: Any) -> Any:
    # The two ends take turns, so the buffer never holds part of a later line.
    with peer.makefile("rb") as lines:
        return msgspec.json.decode(lines.readline(LINE_BYTES_MAX), type=kind)


def _connect(address: tuple[str, int], deadline: float) -> socket.socket:
    while True:
        try:
            return socket.create_connection(address, timeout=5)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def _lost(index: int) -> BenchError:
    return BenchError(f"machine {index} has left the benchmark or does not answer: see its output")
