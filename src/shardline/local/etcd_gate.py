"""Holds a member's client port, and lets through only those who prove the operator's token.

etcd's own users and roles would not do: they leave anyone free to raise an alarm that stops all writes. So etcd
serves its clients on a private Unix socket, and no byte from a stranger ever reaches it.
"""

import asyncio
import fcntl
import hmac
import io
import json
import os
import re
import secrets
import signal
import socket
import ssl
import tempfile
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing, suppress
from http.client import HTTPException, parse_headers
from pathlib import Path

from shardline.catalog.gateway import CHALLENGE_HEADER, PROOF_HEADER, prove, split_url
from shardline.errors import UnavailableError
from shardline.wire.config import family_of, parse_address
from shardline.wire.tls import etcd_context, etcd_tls_folder

ETCD_SOCKET = "client:0"
"""In etcd's working directory. It takes only names of this form."""

STRANGERS_MAX = 256
STRANGER_SECONDS = 30.0
CHUNK_BYTES = 1 << 16

_PROBE = re.compile(rb"(GET /(?:health|version|metrics)(?:\?[\w=&]*)?|POST /v3/maintenance/status) ")
_REFUSED = b"401 Unauthorized", "This takes the operator's token, the one that the member has in SHARDLINE_TOKEN."
_NOT_RUNNING = b"503 Service Unavailable", "etcd is not running yet. The member's log says what it waits for."


def start_gate(client_url: str, token: str) -> Path:
    """Fork a gate, and return the folder in which etcd must run. When either process ends, so does the other."""
    host, port = parse_address(split_url(client_url)[1])
    tls = etcd_context(certificates, ssl.PROTOCOL_TLS_SERVER) if (certificates := etcd_tls_folder()) else None
    try:
        listener = socket.create_server((host, port), family=family_of(host))
    except OSError as error:
        raise UnavailableError(f"Cannot listen on {client_url}: {error}. Is the member still running?") from error
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    folder = Path(tempfile.mkdtemp(prefix="shardline-etcd-"))  # tools that copy a data directory trip over sockets
    ours, theirs = socket.socketpair()
    if os.fork() == 0:
        try:
            ours.close()
            for number in (signal.SIGINT, signal.SIGTERM):  # one sent to the whole group is for etcd to act on
                signal.signal(number, signal.SIG_IGN)
            os.chdir(folder)
            fcntl.flock(os.open(folder, os.O_RDONLY), fcntl.LOCK_SH)  # or systemd would sweep it up with old files
            asyncio.run(_Gate(token, tls).serve(listener, lifeline=theirs))
            Path(ETCD_SOCKET).unlink(missing_ok=True)
            folder.rmdir()
        finally:
            os._exit(0)
    listener.close()
    theirs.close()
    _die_when_closed(ours.detach())
    return folder


def _die_when_closed(lifeline: int) -> None:
    """Have the kernel kill us once the other end is gone, even if we have become etcd by then."""
    os.set_inheritable(lifeline, True)
    fcntl.fcntl(lifeline, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(lifeline, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(lifeline, fcntl.F_SETFL, os.O_ASYNC)


class _Gate:
    def __init__(self, token: str, tls: ssl.SSLContext | None) -> None:
        self._token = token
        self._tls = tls
        self._strangers: list[asyncio.Timeout] = []
        """Oldest first."""

    async def serve(self, listener: socket.socket, lifeline: socket.socket) -> None:
        lifeline.setblocking(False)
        with closing(await asyncio.start_server(self._attend, sock=listener, limit=CHUNK_BYTES)):
            await asyncio.get_running_loop().sock_recv(lifeline, 1)

    async def _attend(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            async with self._as_stranger() as patience:
                head = await self._admit(reader, writer, patience)
            if head:
                await _splice(head, reader, writer)
            writer.close()
        except (OSError, EOFError, ValueError, HTTPException, asyncio.LimitOverrunError, asyncio.CancelledError):
            writer.transport.abort()

    @asynccontextmanager
    async def _as_stranger(self) -> AsyncIterator[asyncio.Timeout]:
        """Time out after a while, or when too many have come after us."""
        async with asyncio.timeout(STRANGER_SECONDS) as patience:
            if len(self._strangers) == STRANGERS_MAX and not (oldest := self._strangers.pop(0)).expired():
                oldest.reschedule(0)
            self._strangers.append(patience)
            try:
                yield patience
            finally:
                with suppress(ValueError):
                    self._strangers.remove(patience)

    async def _admit(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, patience: asyncio.Timeout
    ) -> bytes | None:
        """Answer probes until a request comes with the proof, and return its head."""
        if self._tls:
            await writer.start_tls(self._tls)
        challenge = secrets.token_hex(16)  # so that an overheard proof is of no use on another connection
        proof = prove(self._token, challenge).encode()
        writer.transport.set_write_buffer_limits(1)  # a reply that nobody reads keeps its asker among the strangers
        while patience in self._strangers:
            patience.reschedule(asyncio.get_running_loop().time() + STRANGER_SECONDS)
            head = await reader.readuntil(b"\r\n\r\n")
            request_line, _, fields = head.partition(b"\r\n")
            headers = parse_headers(io.BytesIO(fields))
            if hmac.compare_digest(str(headers[PROOF_HEADER]).encode(), proof):
                return head
            await reader.readexactly(min(int(str(headers["Content-Length"] or 0)), CHUNK_BYTES))
            probe = _PROBE.match(request_line)
            status, body = await _ask_etcd(probe[1]) if probe else _error(*_REFUSED)
            ours = f"Content-Length: {len(body)}\r\n{CHALLENGE_HEADER}: {challenge}\r\n\r\n"
            writer.write(b"HTTP/1.1 " + status + b"\r\n" + ours.encode() + body)
            await writer.drain()
            if not probe or request_line.endswith(b"1.0") or str(headers["Connection"]).lower() == "close":
                break
        return None


async def _ask_etcd(probe: bytes) -> tuple[bytes, bytes]:
    """Return the status with etcd's own headers, and the body."""
    try:
        reader, writer = await asyncio.open_unix_connection(ETCD_SOCKET)
    except OSError:
        return _error(*_NOT_RUNNING)
    with closing(writer):
        writer.write(probe + b" HTTP/1.0\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n{}")
        head, body = (await reader.read()).split(b"\r\n\r\n", 1)
    return re.sub(rb"^\S+ |\r\nContent-Length: \d+", b"", head), body


def _error(status: bytes, message: str) -> tuple[bytes, bytes]:
    return status, json.dumps({"message": message}).encode()


async def _splice(head: bytes, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    from_etcd, to_etcd = await asyncio.open_unix_connection(ETCD_SOCKET)
    to_etcd.write(head)
    await asyncio.gather(_copy(reader, to_etcd), _copy(from_etcd, writer))


async def _copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with closing(writer), suppress(OSError):
        while chunk := await reader.read(CHUNK_BYTES):
            writer.write(chunk)
            await writer.drain()
