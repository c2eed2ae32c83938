"""A loopback proxy that holds a message back, loses a reply or crawls, so that a test decides what happens first.

Messages are known by a word in them: ours begin with the name of their class, and etcd's with their URL. To read
ours, a proxy needs the operator's token, with which it ends TLS on both sides.
"""

import contextlib
import socket
import threading
import time
from collections.abc import Callable, Iterator, Sequence

import pytest
from harness import PATIENCE, Cluster, eventually
from secured import Middle

from shardline.admin.client import Admin
from shardline.protocol.operator_api import Recover, Recovered

PUT, GET, TRANSACTION = b"PutFragment", b"GetRecords", b"kv/txn"
FIRST_COMMIT = b"committed"
"""Among the notes of a run, this word is not seen until one tells of a commit."""

_CHUNK_BYTES = 1 << 16
_LINGER_SECONDS = 1.0
"""etcd drops the request of a client that has hung up, and a request that was held must still take effect."""


class Hold:
    def __init__(self, word: bytes, let_pass: int) -> None:
        self.word = word
        self.let_pass = let_pass
        self.caught = threading.Event()
        self.released = threading.Event()


class Proxy:
    def __init__(self, port: int, token: str = "") -> None:
        self.hold: Hold | None = None
        self.loses_reply_to: bytes | None = None
        """Reset once the server has answered such a request, and the answer has been thrown away."""
        self.bytes_per_second: float | None = None
        """For each connection."""
        self.delay_seconds = 0.0
        """Before each reply."""
        self.seconds_per_write: Callable[[], float] = lambda: 0.0
        """Each of etcd's transactions takes this much longer: half on its way there, and half on its way back."""
        self._port, self._token = port, token
        self._lock = threading.Lock()
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._serve, args=[self._listener.accept()[0]], daemon=True).start()

    def _serve(self, client: socket.socket) -> None:
        with contextlib.suppress(OSError), client, socket.create_connection(("127.0.0.1", self._port)) as server:
            if self._token:
                client, server = Middle(client, server, seconds=None).join_as_operator(self._token)
            is_doomed = threading.Event()
            replies = threading.Thread(target=self._pass_replies, args=[server, client, is_doomed], daemon=True)
            replies.start()
            with contextlib.suppress(OSError):
                for chunk in self._chunks(client):
                    self._wait_if_held(chunk)
                    if self.loses_reply_to and self.loses_reply_to in chunk:
                        is_doomed.set()
                    if TRANSACTION in chunk:
                        time.sleep(self.seconds_per_write() / 2)
                    server.sendall(chunk)
                replies.join(_LINGER_SECONDS)
                server.shutdown(socket.SHUT_WR)
            replies.join()

    def _pass_replies(self, server: socket.socket, client: socket.socket, is_doomed: threading.Event) -> None:
        with contextlib.suppress(OSError):
            for chunk in self._chunks(server):
                if is_doomed.is_set():
                    self.loses_reply_to = None
                    break
                time.sleep(self.delay_seconds)
                if b'"succeeded"' in chunk:
                    time.sleep(self.seconds_per_write() / 2)
                client.sendall(chunk)
        with contextlib.suppress(OSError):
            client.shutdown(socket.SHUT_RDWR)

    def _chunks(self, source: socket.socket) -> Iterator[bytes]:
        source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while chunk := source.recv(_CHUNK_BYTES):
            if rate := self.bytes_per_second:
                time.sleep(len(chunk) / rate)
            yield chunk

    def _wait_if_held(self, chunk: bytes) -> None:
        with self._lock:
            hold = self.hold
            if hold is None or hold.word not in chunk:
                return
            hold.let_pass -= 1
            if hold.let_pass >= 0:
                return
        hold.caught.set()
        hold.released.wait()


class Caught:
    def __init__(self, holds: list[Hold]) -> None:
        self._holds = holds

    def wait(self, proxies: int = 1) -> None:
        """Return once that many proxies are holding a message."""
        eventually(lambda: sum(hold.caught.is_set() for hold in self._holds) >= proxies)

    def release(self) -> None:
        for hold in self._holds:
            hold.released.set()


@contextlib.contextmanager
def holding(proxies: Sequence[Proxy], word: bytes, let_pass: int = 0) -> Iterator[Caught]:
    """Keep requests with `word` from their servers, but for the first `let_pass` at each. Leaving delivers them."""
    holds = [Hold(word, let_pass) for _ in proxies]
    for proxy, hold in zip(proxies, holds, strict=True):
        proxy.hold = hold
    caught = Caught(holds)
    try:
        yield caught
    finally:
        caught.release()


def tap(monkeypatch: pytest.MonkeyPatch) -> list[bytes]:
    """Return a list that gains all that passes through any proxy, either way."""
    seen, chunks = list[bytes](), Proxy._chunks

    def tapped(proxy: Proxy, source: socket.socket) -> Iterator[bytes]:
        for chunk in chunks(proxy, source):
            seen.append(chunk)
            yield chunk

    monkeypatch.setattr(Proxy, "_chunks", tapped)
    return seen


def before_nodes(cluster: Cluster, can_read: bool = True) -> list[Proxy]:
    """Start the nodes again, each behind a proxy."""
    proxies = []
    for node in cluster.processes("node"):
        proxies.append(cluster.closing(Proxy(node.port, cluster.token if can_read else "")))
        node.argv += ["--advertise", proxies[-1].address]
        cluster.restart(node.name)

    def addresses() -> set[str]:
        return {node.address for node in cluster.status().nodes if node.up}

    eventually(lambda: addresses() == {proxy.address for proxy in proxies})
    return proxies


def before_etcd(cluster: Cluster) -> Proxy:
    """Start the leader again, with a proxy as its only way to etcd. It goes on leading."""
    leader, standby = cluster.leader_and_standby()
    proxy = cluster.closing(Proxy(cluster.local.process("etcd-0").port))
    cluster.local.process(leader).argv += ["--etcd", f"http://{proxy.address}"]
    cluster.local.kill(standby)
    cluster.restart(leader)
    accept_new_etcd_url(cluster)
    cluster.until_nodes_are_up()
    cluster.local.start(standby)
    eventually(lambda: "shares its catalog" in cluster.log(standby))
    return proxy


def accept_new_etcd_url(cluster: Cluster) -> None:
    """Do what `recover --move-catalog` does. The coordinators cannot tell a proxy of their etcd from a copy of it."""
    request = Recover(force=False, moves_catalog=True)
    Admin(cluster.store, cluster.token, PATIENCE).converse(lambda leader: leader.call(request, Recovered))
