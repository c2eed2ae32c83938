"""How an agent and a process that calls it on its host show each other that they hold the job token.

The same user number is not enough, since all pods of a machine may share one. The caller binds its socket to a random
name, which nobody else can take while that socket is open. Each end's first packet is an HMAC of that name. The agent
gives its proof to anybody, as it is good only for the name that they hold. The caller gives its own only to an agent
that it trusts, so there is none to replay.
"""

import asyncio
import contextlib
import hmac
import os
import secrets
import socket
import struct

import msgspec

from shardline.protocol.agent_api import Proof
from shardline.rpc.auth.tokens import job_token
from shardline.runtime.tasks import until_readable

_PACKET_BYTES = 256


def connect(sock: socket.socket, address: str) -> None:
    sock.bind(f"\0shardline-caller-{secrets.token_hex(16)}")
    sock.connect(address)


def credentials(sock: socket.socket) -> tuple[int, ...]:
    """The peer's process, user and group."""
    return struct.unpack("3i", sock.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))


def could_read_our_token(sock: socket.socket) -> bool:
    """Whether the listener is a process of our user in our own PID namespace, which may read our environment.

    A worker need not wait for its proof. So what it sends can queue in the socket of an agent that is still starting.
    """
    pid, user, _ = credentials(sock)
    with contextlib.suppress(OSError):
        return user == os.geteuid() and os.readlink(f"/proc/{pid}/ns/pid") == os.readlink("/proc/self/ns/pid")
    return False


def check_agent(sock: socket.socket, token: str) -> None:
    """The socket must block, or be readable."""
    if not (packet := sock.recv(_PACKET_BYTES)):
        raise ConnectionResetError("the agent has gone")
    if not hmac.compare_digest(packet, _proof("agent", sock.getsockname(), token)):
        raise PermissionError("The process at the agent's address has another token")


def prove_to_agent(sock: socket.socket, token: str) -> None:
    sock.send(_proof("caller", sock.getsockname(), token), socket.MSG_NOSIGNAL)


async def greet_agent(sock: socket.socket, address: str, token: str) -> None:
    sock.setblocking(False)
    connect(sock, address)
    await until_readable(sock.fileno())
    check_agent(sock, token)
    prove_to_agent(sock, token)


async def is_caller_known(sock: socket.socket, token: str) -> bool:
    """The agent's side. A worker that has died since it called still counts, as its save may wait in the socket."""
    name, loop = sock.getpeername(), asyncio.get_running_loop()
    with contextlib.suppress(ConnectionError):
        sock.send(_proof("agent", name, token), socket.MSG_NOSIGNAL)
    try:
        packet = await loop.sock_recv(sock, _PACKET_BYTES)
    except ConnectionResetError:  # a peer that died with packets unread is reported first, ahead of what it had sent
        packet = await loop.sock_recv(sock, _PACKET_BYTES)
    return hmac.compare_digest(packet, _proof("caller", name, token))


def _proof(role: str, name: str | bytes, token: str) -> bytes:
    subject = b"host channel\0%b\0%b" % (role.encode(), os.fsencode(name))
    return msgspec.msgpack.encode(Proof(hmac.digest(job_token(token).encode(), subject, "sha256")))
