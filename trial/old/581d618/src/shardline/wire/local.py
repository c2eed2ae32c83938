"""The channel between a worker and its host's agent: packets on a Unix socket, with descriptors attached."""

import contextlib
import hashlib
import mmap
import os
import select
import signal
import socket
import struct
import time
from collections import deque
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

from shardline.errors import AuthenticationError
from shardline.limits import KIB, RETRY_SECONDS
from shardline.native.library import pointer_to
from shardline.wire import PROTOCOL_VERSION
from shardline.wire.config import token_from_environment
from shardline.wire.messages import Message

M = TypeVar("M")

LISTENER_VARIABLE = "SHARDLINE_AGENT_LISTENER"
"""Names the listening descriptor that a worker hands to the agent that it starts."""

_PACKET_BYTES_MAX = 48 * KIB
_SPILLED = b"\xc1"  # the one byte that msgpack never starts with
_OUTBOX_MAX = 4096
_AGENT_START_SECONDS = 30.0


class SharedMemory:
    """Memory with no name, which lasts for as long as some process holds it."""

    def __init__(self, fd: int) -> None:
        self.fd = fd
        self.inode = os.fstat(fd).st_ino

    @classmethod
    def create(cls, purpose: str, size: int) -> "SharedMemory":
        memory = cls(os.memfd_create(f"shardline-{purpose}"))
        os.ftruncate(memory.fd, max(size, 1))
        return memory.mapped()

    def mapped(self) -> "SharedMemory":
        self.view = memoryview(mmap.mmap(self.fd, 0))
        self.pointer = pointer_to(self.view)
        return self

    def __del__(self) -> None:
        with contextlib.suppress(OSError):
            os.close(self.fd)


class Channel(Generic[M]):
    """Never blocks: what the socket has no room for waits for `flush`. Failures are OSErrors."""

    def __init__(self, sock: socket.socket, decoder: msgspec.msgpack.Decoder[M]) -> None:
        if _credentials(sock)[1] != os.geteuid():
            raise AuthenticationError("Another user is at the other end of the agent's socket.")
        sock.setblocking(False)
        self.socket = sock
        self._decoder = decoder
        self.outbox: deque[tuple[bytes, list[SharedMemory]]] = deque()

    def send(self, message: Message, memory: SharedMemory | None = None) -> None:
        packet, attached = msgspec.msgpack.encode(message), [memory] if memory else []
        if len(packet) > _PACKET_BYTES_MAX:
            attached.append(SharedMemory.create("message", len(packet)))
            attached[-1].view[:], packet = packet, _SPILLED
        if len(self.outbox) >= _OUTBOX_MAX:
            raise BlockingIOError("the other end has stopped reading")
        self.outbox.append((packet, attached))
        self.flush()

    def flush(self) -> None:
        with contextlib.suppress(BlockingIOError):
            while self.outbox:
                packet, attached = self.outbox[0]
                rights = struct.pack(f"{len(attached)}i", *(memory.fd for memory in attached))
                control = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, rights)] if attached else []
                self.socket.sendmsg([packet], control, socket.MSG_NOSIGNAL)
                self.outbox.popleft()

    def receive(self) -> tuple[M, SharedMemory | None] | None:
        """Return the next message and what came with it, not yet mapped, or None if there is none yet."""
        try:
            packet, control, _, _ = self._receive_packet()
        except BlockingIOError:
            return None
        attached = [SharedMemory(fd) for *_, rights in control for (fd,) in struct.iter_unpack("i", rights)]
        if not packet:
            raise ConnectionResetError("the other end has gone")
        message = self._decoder.decode(attached.pop().mapped().view if packet == _SPILLED else packet)
        return message, attached[0] if attached else None

    def _receive_packet(self) -> tuple[bytes, list[tuple[int, int, bytes]], int, object]:
        arguments = _PACKET_BYTES_MAX, socket.CMSG_SPACE(8), socket.MSG_CMSG_CLOEXEC
        try:
            return self.socket.recvmsg(*arguments)
        except ConnectionResetError:
            # A peer that died with packets unread is reported first, ahead of what it had sent.
            return self.socket.recvmsg(*arguments)


def agent_address(store: str, host: str, token: str) -> str:
    """An abstract name leaves no file behind, and binding it decides who starts the agent."""
    identity = repr((PROTOCOL_VERSION, os.geteuid(), store, host, token)).encode()
    return f"\0shardline-{hashlib.sha256(identity).hexdigest()[:32]}"


def unix_socket() -> socket.socket:
    return socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)


def agent_pid(store: str, host: str, token: str | None = None) -> int | None:
    """Return this host's agent, if it has one."""
    deadline = time.monotonic() + _AGENT_START_SECONDS
    while time.monotonic() < deadline:
        with unix_socket() as sock:
            sock.setblocking(False)
            if sock.connect_ex(agent_address(store, host, token or token_from_environment())):
                return None
            pid = _credentials(sock)[0]
        # Until a new agent has taken the socket over, the kernel names the worker that made it.
        with contextlib.suppress(OSError):
            if b"\0agent\0" in Path(f"/proc/{pid}/cmdline").read_bytes():
                return pid
        time.sleep(RETRY_SECONDS)
    return None


def stop_agent(store: str, host: str, token: str | None = None) -> None:
    if pid := agent_pid(store, host, token):
        with contextlib.suppress(ProcessLookupError), open(os.pidfd_open(pid)) as process:
            signal.pidfd_send_signal(process.fileno(), signal.SIGKILL)
            exited = select.poll()
            exited.register(process, select.POLLIN)
            exited.poll(10_000)


def _credentials(sock: socket.socket) -> tuple[int, ...]:
    """The peer's process, user and group."""
    return struct.unpack("3i", sock.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))
