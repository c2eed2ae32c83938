"""Both ends prove that they hold the store's token, which itself is never sent."""

import hmac
import os
import struct

from shardline.errors import AuthenticationError, VersionError
from shardline.wire import PROTOCOL_VERSION
from shardline.wire.connection import Connection

_MAGIC = b"shardline"
_GREETING = struct.Struct(f"<{len(_MAGIC)}sH16s")  # magic, version, nonce
_PROOF_BYTES = 32


async def greet_server(connection: Connection, token: str, address: str) -> None:
    theirs, ours = bytes(await connection.read(_GREETING.size)), _greeting()
    magic, version, _ = _GREETING.unpack(theirs)
    if magic != _MAGIC:
        raise ConnectionError("that is not a Shardline server")
    if version != PROTOCOL_VERSION:
        raise VersionError(f"{address} speaks protocol {version}, and this release speaks {PROTOCOL_VERSION}.")
    await connection.write(memoryview(ours + _proof(token, b"client", theirs, ours)))
    if not hmac.compare_digest(await connection.read(_PROOF_BYTES), _proof(token, b"server", theirs, ours)):
        raise AuthenticationError(f"{address} has another token than the one in SHARDLINE_TOKEN.")


async def greet_client(connection: Connection, token: str) -> None:
    ours = _greeting()
    await connection.write(memoryview(ours))
    answer = bytes(await connection.read(_GREETING.size + _PROOF_BYTES))
    theirs, proof = answer[: _GREETING.size], answer[_GREETING.size :]
    is_known = hmac.compare_digest(proof, _proof(token, b"client", ours, theirs))
    # A stranger gets nothing that depends on the token, so it has nothing to guess against.
    await connection.write(memoryview(_proof(token, b"server", ours, theirs) if is_known else bytes(_PROOF_BYTES)))
    if not is_known:
        raise ConnectionRefusedError("wrong token")


def _greeting() -> bytes:
    return _GREETING.pack(_MAGIC, PROTOCOL_VERSION, os.urandom(16))


def _proof(token: str, role: bytes, server_greeting: bytes, client_greeting: bytes) -> bytes:
    return hmac.digest(token.encode(), role + server_greeting + client_greeting, "sha256")
