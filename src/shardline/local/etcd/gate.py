"""Holds a member's client port, and lets through only the requests that prove the operator's token.

etcd's own users and roles would not do: they leave anyone free to raise an alarm that stops all writes. So etcd
serves its clients on a private Unix socket, and no byte from a stranger ever reaches it.

The gate is the only code of ours that runs beside etcd, so it also passes on what the member is waiting for, and
gives its files to a member that must copy them.
"""

import asyncio
import fcntl
import hmac
import json
import os
import re
import secrets
import shutil
import signal
import socket
import ssl
import tempfile
import traceback
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager, closing, suppress
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote

from shardline import linux
from shardline.catalog.gateway import CHALLENGE_HEADER, NEEDS_LEADER_HEADER, PROOF_HEADER, Proofs, digest_of, split_url
from shardline.errors import UnavailableError
from shardline.local.etcd import survivor
from shardline.local.etcd.directory import require_usable
from shardline.rpc.auth.tls import etcd_context, etcd_tls_folder
from shardline.rpc.config import family_of, parse_address
from shardline.runtime.tasks import cancel_all

ETCD_SOCKET = "client:0"
"""The name of etcd's socket, in its working directory. etcd accepts only names of the form host:port."""

WAITING_FILE = "waiting"
"""In the same folder, the member says what it waits for. The coordinators pass that on to `shardline status`."""

UNAUTHENTICATED_MAX = 256
STRANGER_SECONDS = 30.0
HEAD_BYTES_MAX = 4096
CHUNK_BYTES = 1 << 16

ACCEPTS_AT_ONCE = 8
"""This is small, so that a flood of connections cannot push a coordinator out before it has proved its token."""

_PROBE = re.compile(rb"(GET /(?:health|version|metrics)(?:\?[\w=&]*)?|POST /v3/maintenance/status) ")
_REFUSED = b"401 Unauthorized", "This takes the operator's token, the one that the member has in SHARDLINE_TOKEN."


class _Request(NamedTuple):
    verb_and_path: bytes
    body: bytes
    needs_leader: bool


def start_gate(name: str, client_url: str, token: str, data_dir: Path) -> Path:
    """Fork a gate, and return the folder in which etcd must run. When either process ends, so does the other."""
    host, port = parse_address(split_url(client_url)[1])
    tls = etcd_context(certificates, ssl.PROTOCOL_TLS_SERVER) if (certificates := etcd_tls_folder()) else None
    try:
        listener = socket.create_server((host, port), family=family_of(host))
    except OSError as error:
        raise UnavailableError(f"Cannot listen on {client_url}: {error}. Is the member still running?") from error
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    folder = _make_folder()
    ours, theirs = socket.socketpair()
    if os.fork() == 0:
        try:
            ours.close()
            # A signal to the member's whole group or service should stop only etcd. The gate then ends and cleans up.
            os.setsid()
            signal.signal(signal.SIGTERM, signal.SIG_IGN)
            _signal_when_closed(theirs.fileno(), signal.SIGCONT)  # a paused gate would hold the port for ever
            os.chdir(folder)
            asyncio.run(_Gate(name, token, tls, data_dir).serve(listener, lifeline=theirs))
        except Exception:
            traceback.print_exc()
        finally:
            shutil.rmtree(folder, ignore_errors=True)
            os._exit(0)
    listener.close()
    theirs.close()
    _signal_when_closed(ours.detach(), signal.SIGKILL)
    return folder


def _make_folder() -> Path:
    """Return a private folder for etcd's socket, which in the data directory would trip up tools that copy it."""
    draft = None
    try:
        require_usable(draft := Path(tempfile.mkdtemp(prefix="shardline-etcd-")))
    except OSError:  # a member that exited for a full or read-only /tmp would keep the others waiting
        if draft:
            shutil.rmtree(draft, ignore_errors=True)
        draft = Path(tempfile.mkdtemp(prefix="shardline-etcd-", dir="/dev/shm"))
    # The gate holds this lock while it lives, so that neither systemd nor another gate removes the folder.
    fcntl.flock(os.open(draft, os.O_RDONLY), fcntl.LOCK_SH)
    for left in draft.parent.glob("shardline-etcd-*.gate"):  # by gates that were killed
        with suppress(OSError), ExitStack() as stack:
            stack.callback(os.close, descriptor := os.open(left, os.O_DIRECTORY))
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            shutil.rmtree(left)
    return draft.rename(draft.with_suffix(".gate"))


def _signal_when_closed(lifeline: int, number: signal.Signals) -> None:
    """Have the kernel signal us once the other end is gone, even if we have become etcd by then."""
    os.set_inheritable(lifeline, True)
    fcntl.fcntl(lifeline, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(lifeline, fcntl.F_SETSIG, number)
    fcntl.fcntl(lifeline, fcntl.F_SETFL, os.O_ASYNC)


class _Gate:
    def __init__(self, name: str, token: str, tls: ssl.SSLContext | None, data_dir: Path) -> None:
        self._data_dir = data_dir
        self._name = quote(name)
        self._token = token
        self._tls = tls
        self._unauthenticated: dict[asyncio.Timeout, str] = {}
        """The client's host for each unauthenticated connection, oldest first."""
        self._etcd = _Etcd()

    async def serve(self, listener: socket.socket, lifeline: socket.socket) -> None:
        lifeline.setblocking(False)
        with closing(await asyncio.start_server(self._attend, sock=listener, backlog=ACCEPTS_AT_ONCE)):
            listener.listen(socket.SOMAXCONN)  # asyncio uses `backlog` both for this and for accepts at once
            await asyncio.get_running_loop().sock_recv(lifeline, 1)

    async def _attend(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            async with self._as_stranger(writer.get_extra_info("peername")[0]) as patience:
                admitted = await self._admit(reader, writer, patience)
            if admitted:
                await self._serve_operator(*admitted, reader, writer)
            writer.close()
        except (OSError, EOFError, ValueError, asyncio.LimitOverrunError, asyncio.CancelledError):
            writer.transport.abort()

    @asynccontextmanager
    async def _as_stranger(self, host: str) -> AsyncIterator[asyncio.Timeout]:
        """Time out an unauthenticated connection. If there are too many, drop the oldest of the host with the most."""
        async with asyncio.timeout(STRANGER_SECONDS) as patience:
            if len(self._unauthenticated) == UNAUTHENTICATED_MAX:
                [(busiest, _)] = Counter(self._unauthenticated.values()).most_common(1)
                oldest = next(each for each, its_host in self._unauthenticated.items() if its_host == busiest)
                del self._unauthenticated[oldest]
                if not oldest.expired():
                    oldest.reschedule(0)
            self._unauthenticated[patience] = host
            try:
                yield patience
            finally:
                self._unauthenticated.pop(patience, None)

    async def _admit(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, patience: asyncio.Timeout
    ) -> tuple[Proofs, _Request] | None:
        """Answer probes until a request comes with its proof."""
        if self._tls:
            await writer.start_tls(self._tls)
        challenge = secrets.token_hex(16)  # so that an overheard proof is of no use on another connection
        writer.transport.set_write_buffer_limits(1)  # a client that reads no replies must time out, not fill memory
        while patience in self._unauthenticated:
            patience.reschedule(asyncio.get_running_loop().time() + STRANGER_SECONDS)
            request_line, headers = _parse(await reader.readuntil(b"\r\n\r\n"))
            if header := headers.get(PROOF_HEADER.lower().encode()):
                proofs = Proofs(self._token, challenge, header.partition(b" ")[0].decode())
                if request := await _read_proved(proofs, request_line, headers, reader):
                    return proofs, request
            await reader.readexactly(min(int(headers.get(b"content-length", 0)), CHUNK_BYTES))
            if request_line == f"GET {survivor.GREETING} HTTP/1.1".encode():
                await _reply(writer, b"200 OK", f"{CHALLENGE_HEADER}: {challenge}", b"{}")
                continue
            probe = _PROBE.match(request_line)
            status, body = await self._etcd.ask(probe[1]) if probe else _error(*_REFUSED)
            await _reply(writer, status, f"{CHALLENGE_HEADER}: {challenge}", body)
            if not probe or request_line.endswith(b"1.0") or headers.get(b"connection") == b"close":
                break
        return None

    async def _serve_operator(
        self, proofs: Proofs, request: _Request | None, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """Pass requests on for as long as each has its proof. A stranger may have carried the first one here."""
        while request:
            answering = asyncio.create_task(self._answer(request))
            next_head = asyncio.create_task(reader.readuntil(b"\r\n\r\n"))
            try:
                await asyncio.wait([answering, next_head], return_when=asyncio.FIRST_COMPLETED)
                if not answering.done():  # the client has hung up, and etcd should drop its request
                    return
                status, body = answering.result()
                proof = proofs.of_reply(self._name, int(status[:3]), body)
                await _reply(writer, status, f"{PROOF_HEADER}: {proof} {self._name}", body)
                async with asyncio.timeout(STRANGER_SECONDS):
                    request = await _read_proved(proofs, *_parse(await next_head), reader)
            finally:
                await cancel_all([answering, next_head])

    async def _answer(self, request: _Request) -> tuple[bytes, bytes]:
        if request.verb_and_path != f"POST /v3/{survivor.METHOD}".encode():
            return await self._etcd.ask(*request)
        try:
            return b"200 OK", json.dumps(survivor.answer(self._data_dir, json.loads(request.body))).encode()
        except (OSError, KeyError) as error:
            return _error(b"503 Service Unavailable", f"Cannot read the member's files: {error!r}")


async def _read_proved(
    proofs: Proofs, request_line: bytes, headers: dict[bytes, bytes], reader: asyncio.StreamReader
) -> _Request | None:
    """Return the request if its proof is right. Of its head, etcd gets only what the proof covers."""
    verb_and_path, size = request_line.rpartition(b" ")[0], int(headers.get(b"content-length", 0))
    needs_leader = NEEDS_LEADER_HEADER.lower().encode() in headers
    digest, _, proof = headers.get(PROOF_HEADER.lower().encode(), b"").partition(b" ")[2].partition(b" ")
    if not hmac.compare_digest(
        proof, proofs.of_request(verb_and_path.decode(), needs_leader, size, digest.decode()).encode()
    ):
        return None
    if digest_of(body := await reader.readexactly(size)) != digest.decode():
        raise ValueError("a request was changed on its way")
    return _Request(verb_and_path, body, needs_leader)


async def _reply(writer: asyncio.StreamWriter, status: bytes, header: str, body: bytes) -> None:
    writer.write(b"HTTP/1.1 " + status + f"\r\nContent-Length: {len(body)}\r\n{header}\r\n\r\n".encode() + body)
    await writer.drain()


class _Etcd:
    def __init__(self) -> None:
        self._socket = os.open(".", linux.O_PATH)
        """etcd's socket as we last found it. This reaches it even after somebody has emptied /tmp."""

    async def ask(self, verb_and_path: bytes, body: bytes = b"{}", needs_leader: bool = False) -> tuple[bytes, bytes]:
        """Return the status with etcd's own headers, and the body."""
        try:
            reader, writer = await self._connect()
        except OSError:
            return _error(b"503 Service Unavailable", _why_not_running())
        with closing(writer):
            headers = f"Content-Length: {len(body)}\r\n" + f"{NEEDS_LEADER_HEADER}: true\r\n" * needs_leader
            writer.write(verb_and_path + f" HTTP/1.0\r\nHost: localhost\r\n{headers}\r\n".encode() + body)
            head, body = (await reader.read()).split(b"\r\n\r\n", 1)
        return re.sub(rb"^\S+ |\r\nContent-Length: \d+", b"", head), body

    async def _connect(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        with suppress(FileNotFoundError):
            os.dup2(found := os.open(ETCD_SOCKET, linux.O_PATH), self._socket)
            os.close(found)
        return await asyncio.open_unix_connection(f"/proc/self/fd/{self._socket}")


def _parse(head: bytes) -> tuple[bytes, dict[bytes, bytes]]:
    """Return the request line, and the headers in lower case. Python's own parser takes seconds over some."""
    if len(head) > HEAD_BYTES_MAX:
        raise ValueError("too long")
    request_line, *lines = head.split(b"\r\n")
    return request_line, {name: value.strip() for name, _, value in (line.lower().partition(b":") for line in lines)}


def _why_not_running() -> str:
    with suppress(OSError):
        return f"etcd is not running yet. {Path(WAITING_FILE).read_text()}"
    return "etcd is not running yet. The member's log says what it waits for."


def _error(status: bytes, message: str) -> tuple[bytes, bytes]:
    return status, json.dumps({"message": message}).encode()
