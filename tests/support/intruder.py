"""What the tests of security share: a store's ports, and a request of every type."""

import asyncio
import contextlib
import os
import socket
from collections.abc import Iterator
from pathlib import Path
from typing import Any, get_args

import msgspec
from harness import PATIENCE, Cluster
from msgspec import inspect
from secured import Secured

from shardline.agent import server as agent
from shardline.coordinator import server as coordinator
from shardline.node import server as node
from shardline.protocol.messages import Message
from shardline.rpc.auth.handshake import greet_server
from shardline.rpc.auth.tls import tls_from_environment
from shardline.rpc.client import Client
from shardline.rpc.connection import Connection

REQUESTS = {
    "node": get_args(node.Request),
    "coordinator": get_args(coordinator.Request),
    "agent": get_args(agent.Request),
}


def listeners(pid: int) -> list[tuple[str, int]]:
    """The TCP addresses that a process listens on. IPv6 hosts stay in hexadecimal."""
    held = set()
    for fd in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            held.add(os.readlink(fd))
    rows = [line.split() for table in Path("/proc/net").glob("tcp*") for line in table.read_text().splitlines()]
    found = {tuple(row[1].split(":")) for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in held}
    return [(socket.inet_ntoa(bytes.fromhex(ip)[::-1]) if len(ip) == 8 else ip, int(port, 16)) for ip, port in found]


def server_of(cluster: Cluster, role: str, host: str = "host-0") -> tuple[int, int]:
    """The process and the port. An agent must have been started on `host`."""
    if role != "agent":
        return cluster.processes(role)[0].pid, cluster.processes(role)[0].port
    pid = cluster.agent(host)
    for _, port in listeners(pid):
        with socket.create_connection(("127.0.0.1", port), PATIENCE) as sock:
            sock.sendall(b"\r\n\r\n")  # a port for metrics would otherwise wait for us
            if sock.recv(9) == b"shardline":
                return pid, port
    raise AssertionError("The agent has no port for its peers.")


def call(port: int, token: str, request: Message, reply_type: Any = Message, **options: Any) -> Any:
    async def run() -> Any:
        with contextlib.closing(Client(token)) as client:
            return await client.call(f"127.0.0.1:{port}", request, reply_type, silence_seconds=PATIENCE, **options)

    return asyncio.run(run())


@contextlib.contextmanager
def authenticated(port: int, token: str) -> Iterator[Secured]:
    async def greet(sock: socket.socket) -> Secured:
        await greet_server(connection := Connection(sock, PATIENCE), token, tls_from_environment(), "the server")
        connection._stop_listening()
        return Secured(connection._stream)

    with socket.create_connection(("127.0.0.1", port)) as sock:
        yield asyncio.run(greet(sock))


def everything_from(sock: socket.socket | Secured) -> bytes:
    """Say that we have no more to say, and listen until the server hangs up."""
    heard = b""
    with contextlib.suppress(OSError):
        sock.shutdown(socket.SHUT_WR)
    with contextlib.suppress(ConnectionError):
        while data := sock.recv(1 << 16):
            heard += data
    return heard


def example_of(kind: Any) -> Any:
    """A well-formed message, whatever types are added in time."""
    return msgspec.convert(_example(inspect.type_info(kind)), kind)


def _example(info: inspect.Type) -> Any:
    match info:
        case inspect.StructType():
            fields = {field.name: _example(field.type) for field in info.fields if field.required}
            fields |= {"nodes": ""} if "node_stats" in fields else {}
            tag = {info.tag_field: info.tag} if info.tag_field else {}
            return list(fields.values()) if info.array_like else tag | fields
        case inspect.CollectionType():
            return [_example(info.item_type)] * (info.min_length or 0)
        case inspect.DictType() if info.min_length:
            return {_example(info.key_type): _example(info.value_type)}
        case inspect.TupleType():
            return list(map(_example, info.item_types))
        case inspect.UnionType():
            return _example(info.types[0])
        case inspect.LiteralType():
            return info.values[0]
    plain = {"Int": 1, "Float": 0.0, "Str": "example", "Bytes": b"", "Bool": False, "Dict": {}}
    return plain[type(info).__name__.removesuffix("Type")]
