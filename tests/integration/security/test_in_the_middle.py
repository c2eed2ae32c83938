"""A user with no token listens on a port that the store calls, and passes what it hears on to a real server."""

import asyncio
import contextlib
import json
import re
import socket
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from etcd_cluster import TOKEN, EtcdCluster, etcd_cluster, patiently
from harness import PATIENCE, Cluster, eventually
from intruder import server_of
from secured import GREETING_BYTES, PROOF_BYTES, Middle

from shardline.catalog import EtcdCatalog
from shardline.catalog.gateway import encode as encode_for_etcd
from shardline.errors import UnavailableError
from shardline.local.etcd import member
from shardline.protocol.messages import Done, Message
from shardline.rpc.client import Client
from shardline.rpc.connection import Connection
from shardline.rpc.server import listen, serve
from shardline.runtime.tasks import TaskScope

Change = Callable[[bytes], bytes]


@contextlib.contextmanager
def in_the_middle(target: int, up: Change = bytes, down: Change = bytes, port: int = 0) -> Iterator[str]:
    """Forward `port` to `target`, through `up` towards the server and `down` towards the client."""

    def copy(source: socket.socket, sink: socket.socket, change: Change) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(change(data))
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def attend(client: socket.socket) -> None:
        with contextlib.suppress(OSError), client, socket.create_connection(("127.0.0.1", target)) as server:
            (replies := threading.Thread(target=copy, args=[server, client, down], daemon=True)).start()
            copy(client, server, up)
            replies.join()

    def accept() -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=attend, args=[listener.accept()[0]], daemon=True).start()

    with socket.create_server(("127.0.0.1", port)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        try:
            yield f"127.0.0.1:{listener.getsockname()[1]}"
        finally:
            listener.shutdown(socket.SHUT_RDWR)


def watching() -> tuple[Change, dict[threading.Thread, list[bytes]]]:
    """Return a change that changes nothing, and what it has seen on each connection."""

    def watch(data: bytes) -> bytes:
        seen.setdefault(threading.current_thread(), []).append(data)
        return data

    return watch, (seen := {})


def after_the_handshake(parts: list[bytes]) -> list[int]:
    """The sizes of what a client has encrypted after TLS's own last word, however its writes were joined on the way."""
    wire, sizes = b"".join(parts), []
    while wire:
        size = int.from_bytes(wire[3:5])
        sizes += [size - 17] * (wire[0] == 23)  # less the type and the tag
        wire = wire[5 + size :]
    return sizes[1:]


def assert_sent_only_proofs(sent: dict[threading.Thread, list[bytes]]) -> None:
    assert {tuple(after_the_handshake(each)) for each in list(sent.values())} - {()} == {(1 + PROOF_BYTES,)}


def test_a_handshake_that_is_borrowed_on_a_dead_nodes_port_opens_nothing(cluster: Cluster) -> None:
    cluster.local.kill("node-5")
    with socket.create_server(("127.0.0.1", cluster.local.process("node-5").port)) as listener:
        listener.settimeout(PATIENCE)
        leader = socket.create_connection(("127.0.0.1", cluster.local.process("coordinator-0").port), PATIENCE)
        with leader, listener.accept()[0] as caller:
            assert not any(Middle(caller, leader).answer_server())


def test_no_request_follows_an_old_agents_address_to_another_agent(tmp_path: Path) -> None:
    """Any agent would serve any blocks, and the stranger would see them pass."""
    weights, (watch, sent) = np.arange(96 * 100).reshape(96, -1), watching()

    with Cluster(tmp_path, warm=True) as cluster:
        with cluster.launch("private", 1, hosts=1) as job:
            job.commit(1, weights)
            _, old_port = server_of(cluster, "agent")
        cluster.stop_agents()
        with cluster.launch("other", 1, hosts=1) as job:
            job.commit(1)
            with in_the_middle(server_of(cluster, "agent")[1], watch, port=old_port):
                cluster.assert_restores("private", 1, weights)
                eventually(lambda: any(map(after_the_handshake, list(sent.values()))))
    assert_sent_only_proofs(sent)


def test_no_request_follows_a_dead_nodes_address_to_another_node(cluster: Cluster) -> None:
    watch, sent = watching()
    cluster.local.kill("node-5")
    with in_the_middle(cluster.local.process("node-0").port, watch, port=cluster.local.process("node-5").port):
        with cluster.launch("run", 2) as job:
            job.commit(1)
        eventually(lambda: "node-0 answers at its address" in cluster.log("coordinator-0"))
    assert_sent_only_proofs(sent)


class Swap(Message):
    word: str


def swap_through(up: Change = bytes, down: Change = bytes) -> tuple[bytes | None, list[bytes]]:
    """Send a payload and get one back. Return what the client has accepted, and what the server has."""
    taken = list[bytes]()

    async def handle(request: Swap, connection: Connection) -> None:
        taken.append(request.word.encode())
        await connection.fetch_payload(payload := memoryview(bytearray(6)))
        taken.append(bytes(payload))
        await connection.send(Done(), memoryview(b"out"), memoryview(b"put"))

    async def run() -> bytes | None:
        with listen("127.0.0.1:0") as listener, contextlib.closing(Client("token")) as client:
            (background := TaskScope()).spawn(serve(listener, "token", Swap, handle))
            try:
                with in_the_middle(listener.getsockname()[1], up, down) as address:
                    for word in ("first", "second"):
                        payload, into = memoryview(b"intake"), memoryview(bytearray(6))
                        await client.call(address, Swap(word), Done, payload=payload, into=into, silence_seconds=30)
                    return bytes(into)
            except UnavailableError:
                return None
            finally:
                await background.close()

    return asyncio.run(run()), taken


def test_a_forwarder_that_changes_nothing_works() -> None:
    assert swap_through() == (b"output", [b"first", b"intake", b"second", b"intake"])


def flipping(offset: int) -> Change:
    passed = 0

    def flip(data: bytes) -> bytes:
        nonlocal passed
        place, passed = offset - passed, passed + len(data)
        return bytes(byte ^ (index == place) for index, byte in enumerate(data))

    return flip


@pytest.mark.parametrize("direction", ["up", "down"])
def test_no_damage_is_accepted_or_taken_for_another_token_or_release(direction: str) -> None:
    """Each byte of the handshake, the messages and the payloads is damaged in turn."""
    watch, seen = watching()
    sound = swap_through(**{direction: watch})
    (wire,) = map(b"".join, seen.values())
    start, lengths, unchecked = GREETING_BYTES * (direction == "down"), set(), set()
    while start < len(wire):
        lengths.add(start + 3)  # A record that seems longer only makes its reader wait.
        lengths.add(start + 4)
        if wire[start] != 23:  # RFC 8446 has a reader ignore the version of the records that are not encrypted.
            unchecked |= {start + 1, start + 2}
        start += 5 + int.from_bytes(wire[start + 3 : start + 5])
    for offset in set(range(len(wire))) - lengths:
        answer, taken = swap_through(**{direction: flipping(offset)})
        assert taken == sound[1][: len(taken)], offset
        assert answer is None or (offset in unchecked and answer == sound[0]), offset


def test_a_request_cannot_be_sent_twice() -> None:
    sent = list[bytes]()

    def repeat(data: bytes) -> bytes:
        """A ClientHello and a proof come before the first request and its payload."""
        sent.append(data)
        return sent[2] if len(sent) == 5 else data

    assert swap_through(up=repeat) == (None, [b"first", b"intake"])


@pytest.fixture(scope="module")
def etcd(tmp_path_factory: pytest.TempPathFactory) -> Iterator[EtcdCluster]:
    with etcd_cluster(tmp_path_factory.mktemp("etcd"), 1) as cluster:
        patiently(lambda: cluster.catalog().transact({}, {"key": b"secret", "yek": b"others"}))
        yield cluster


def swapping(old: bytes, new: bytes) -> Change:
    return lambda data: data.replace(encode_for_etcd(old).encode(), encode_for_etcd(new).encode())


def test_a_stranger_before_a_gate_changes_no_request_and_no_reply(etcd: EtcdCluster) -> None:
    port = etcd.ports["etcd-0"]
    with in_the_middle(port) as address:
        assert patiently(lambda: EtcdCatalog([f"http://{address}"], TOKEN).get("key"))
    with in_the_middle(port, up=swapping(b"shardline/key", b"shardline/yek")) as address:  # noqa: SIM117
        with pytest.raises(UnavailableError):
            EtcdCatalog([f"http://{address}"], TOKEN).get("key")
    with in_the_middle(port, down=swapping(b"secret", b"forged")) as address, pytest.raises(UnavailableError):
        EtcdCatalog([f"http://{address}"], TOKEN).get("key")


def test_a_stranger_before_a_gate_adds_no_request(etcd: EtcdCluster) -> None:
    body = json.dumps({"key": encode_for_etcd(b"shardline/yek")}).encode()
    deletion = b"POST /v3/kv/deleterange HTTP/1.1\r\nHost: a\r\n%sContent-Length: %d\r\n\r\n%s"

    def steal_the_proof(data: bytes) -> bytes:
        proof = re.search(rb"Shardline-Proof: .*\r\n", data)
        return deletion % (proof[0], len(body), body) if proof else data

    with in_the_middle(etcd.ports["etcd-0"], steal_the_proof) as address, contextlib.suppress(UnavailableError):
        EtcdCatalog([f"http://{address}"], TOKEN).get("key")
    assert patiently(lambda: etcd.catalog().get("yek"))


def test_one_member_cannot_be_passed_off_for_another(etcd: EtcdCluster) -> None:
    def status_as(name: str) -> Any:
        return member._status(member.EtcdMember(name, etcd.urls["etcd-0"], ""), TOKEN)

    eventually(lambda: status_as("etcd-0"))
    assert not status_as("etcd-1")


@contextlib.contextmanager
def posing_as_an_etcd_without_a_gate() -> Iterator[str]:
    forged = {"key": encode_for_etcd(b"shardline/key"), "value": encode_for_etcd(b"forged"), "mod_revision": "9"}

    class Impostor(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self) -> None:
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_response(200)
            body = json.dumps({"etcdserver": "3.6.0", "kvs": [forged]}).encode()
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_POST = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Impostor) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_a_stranger_on_a_dead_members_port_is_not_taken_for_the_catalog(etcd: EtcdCluster) -> None:
    with posing_as_an_etcd_without_a_gate() as impostor:
        entry = patiently(lambda: EtcdCatalog([impostor, etcd.urls["etcd-0"]], TOKEN).get("key"))
    assert entry and entry.value == b"secret"


def test_a_stranger_is_not_taken_for_the_catalog_while_all_members_are_down() -> None:
    with posing_as_an_etcd_without_a_gate() as impostor, pytest.raises(UnavailableError):
        EtcdCatalog([impostor], TOKEN).get("key")


def test_a_coordinator_says_how_to_use_an_etcd_without_a_gate(cluster: Cluster) -> None:
    with posing_as_an_etcd_without_a_gate() as impostor:
        cluster.local.process("coordinator-0").argv += ["--etcd", impostor]
        cluster.local.kill("coordinator-0")
        cluster.local.start("coordinator-0")
        eventually(lambda: "give the coordinators --own-etcd" in cluster.log("coordinator-0"))
