"""What a gate has not proved decides nothing, except that another member is tried."""

import contextlib
import socket
import threading
import time
from collections.abc import Callable, Iterator

import pytest
from etcd_cluster import TOKEN, EtcdCluster, etcd_cluster, patiently, wait_for

from integration.security.test_in_the_middle import in_the_middle
from shardline.catalog import EtcdCatalog
from shardline.catalog.interface import TooLargeError
from shardline.errors import UnavailableError

CHALLENGE = "Shardline-Challenge: 00\r\n"
TOO_LARGE = "etcdserver: request is too large"


@pytest.fixture(scope="module")
def etcd(tmp_path_factory: pytest.TempPathFactory) -> Iterator[EtcdCluster]:
    with etcd_cluster(tmp_path_factory.mktemp("etcd"), 1) as cluster:
        patiently(lambda: cluster.catalog().transact({}, {"key": b"true"}))
        yield cluster


@contextlib.contextmanager
def stranger(answer: Callable[[socket.socket], object]) -> Iterator[str]:
    def attend(listener: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                with listener.accept()[0] as sock, contextlib.suppress(OSError):
                    while sock.recv(1 << 16):
                        answer(sock)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=attend, args=(listener,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{listener.getsockname()[1]}"
        finally:
            listener.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("header", [CHALLENGE, ""], ids=["with a challenge", "without"])
@pytest.mark.parametrize(
    ("status", "body"),
    [
        (200, '{"etcdserver": "3.5.0"}'),
        (200, '{"etcdserver": 7}'),
        (200, "{}"),
        (400, "[]"),
        (400, '{"code": 3}'),
        (400, f'{{"code": 3, "message": "{TOO_LARGE}"}}'),
        pytest.param(200, "[" * 100_000, id="nested"),
    ],
)
def test_whatever_a_stranger_says_another_member_is_tried(
    etcd: EtcdCluster, header: str, status: int, body: str
) -> None:
    reply = f"HTTP/1.1 {status} X\r\n{header}Content-Length: {len(body)}\r\n\r\n{body}".encode()
    with stranger(lambda sock: sock.sendall(reply)) as url:
        catalog = EtcdCatalog([url, etcd.urls["etcd-0"]], TOKEN)
        entry = patiently(lambda: catalog.get("key"), 20)
    assert entry and entry.value == b"true"


def test_a_stranger_holds_nobody_with_a_reply_that_never_ends(etcd: EtcdCluster) -> None:
    def trickle(sock: socket.socket) -> None:
        sock.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 100000\r\n\r\n")
        while True:
            sock.sendall(b" ")
            time.sleep(0.05)

    found = []
    with stranger(trickle) as url:
        catalog = EtcdCatalog([url, etcd.urls["etcd-0"]], TOKEN)
        threading.Thread(target=lambda: found.append(patiently(lambda: catalog.get("key"))), daemon=True).start()
        wait_for(lambda: found, 30)


def test_a_write_that_a_stranger_calls_too_large_stays_in_doubt(etcd: EtcdCluster) -> None:
    writes = []

    def note(data: bytes) -> bytes:
        if b"kv/txn" in data:
            writes.append(data)
        return data

    def write() -> None:
        with pytest.raises(UnavailableError):
            EtcdCatalog([f"http://{address}"], TOKEN).transact({}, {"in doubt": b"written"})

    lie = f"{TOO_LARGE}\r\n".encode()
    with in_the_middle(etcd.ports["etcd-0"], note, lambda data: lie if writes else data) as address:
        write()
    written = patiently(lambda: etcd.catalog().get("in doubt"))
    assert writes and written


@pytest.mark.parametrize("size", [1600 << 10, 3 << 20])
def test_a_member_that_proves_it_is_believed_that_a_write_is_too_large(etcd: EtcdCluster, size: int) -> None:
    with pytest.raises(TooLargeError):
        patiently(lambda: etcd.catalog().transact({}, {"large": bytes(size)}), 20)
