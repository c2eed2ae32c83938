"""Both ends prove that they hold the same token, which itself is never sent.

The server's greeting says whether it uses TLS, so that the client can explain a mismatch. If it does, the handshake
starts again inside TLS. The client's greeting says which of the two tokens it holds.

A stranger who listens on a port that the store calls can pass both proofs on to a real server. That gains it nothing.
It lacks the keys that both ends derive from the token and the greetings, so it can add or change no frame. The server's
first frame says who it is, so the client sends no request to another server than the one that it meant.

Another job has the token, and so those keys too. The server therefore signs its first frame, which also begins a key
exchange (X25519). All later frames have keys that depend on that exchange, so a job can neither pass for a server, nor
pass a real server's signature on and then change frames.
"""

import hmac
import os
import struct
import zlib

import msgspec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from shardline.errors import AuthenticationError, VersionError
from shardline.limits import KIB
from shardline.native.openssl import CertificateRefusedError
from shardline.protocol import PROTOCOL_VERSION
from shardline.protocol.messages import Done, Identity
from shardline.rpc.auth.names import ServerKey, agent_name, signer_of
from shardline.rpc.auth.tls import TLS_VARIABLE, Tls
from shardline.rpc.auth.tokens import is_job_token, is_store_key, job_token, store_key
from shardline.rpc.config import split_named
from shardline.rpc.connection import Connection

_MAGIC = b"shardline"
_GREETING = struct.Struct(f"<{len(_MAGIC)}sH?11s")  # magic, version, what the sender says of itself, nonce
_CHECKED_BYTES = _GREETING.size + 4
"""A CRC-32 follows each greeting. Without it, a damaged bit would look like another token or release, and end a job."""
_PROOF_BYTES = _SHARE_BYTES = 32
_DAMAGED = "the handshake was damaged on its way"
_IDENTITY_DECODER, _DONE_DECODER = msgspec.msgpack.Decoder(Identity), msgspec.msgpack.Decoder(Done)


async def greet_server(connection: Connection, token: str, tls: Tls | None, address: str, role: str = "") -> None:
    """The server must have this role, and the name that is in the address, if any."""
    wanted, address = Identity(role, split_named(address)[0]), split_named(address)[1]
    heard, certificate = bytes(await connection.read(_CHECKED_BYTES)), b""
    magic, version, uses_tls, nonce = _GREETING.unpack_from(heard)
    if magic != _MAGIC:
        raise ConnectionError("that is not a Shardline server")
    is_ours = heard.endswith(_checksum(_GREETING.pack(magic, PROTOCOL_VERSION, uses_tls, nonce)))
    if is_ours != (version == PROTOCOL_VERSION):
        raise ConnectionError(_DAMAGED)
    if not is_ours:
        raise VersionError(f"{address} speaks protocol {version}, and this release speaks {PROTOCOL_VERSION}.")
    job_token(token)  # This explains a token of an earlier release, which the server could only call wrong.
    if uses_tls and not tls:
        raise AuthenticationError(f"{address} uses TLS. Set {TLS_VARIABLE} to a folder of certificates.")
    if tls and not uses_tls:
        raise AuthenticationError(f"{address} does not use TLS, but {TLS_VARIABLE} is set here.")
    if tls:
        try:
            certificate = await connection.start_tls(tls.context, is_server=False)
            heard = bytes(await connection.read(_CHECKED_BYTES))
        except CertificateRefusedError as error:
            raise AuthenticationError(f"TLS with {address} failed over a certificate: {error}") from error
    answer, said = _answer(token, heard, certificate)
    await connection.write(memoryview(answer))
    if not hmac.compare_digest(proof := await connection.read(_PROOF_BYTES), _derive(token, b"server", said)):
        if any(proof):  # a server that refuses sends zeros
            raise ConnectionError(_DAMAGED)
        raise AuthenticationError(f"{address} has another token than the one in SHARDLINE_TOKEN.")
    connection.use_keys(_derive(token, b"to server", said), _derive(token, b"to client", said))
    require_identity(found := await connection.receive(_IDENTITY_DECODER, 4 * KIB), wanted)
    _require_signer(signer_of(found.proof, said := _with_identity(said, found)), wanted, token)
    secret = X25519PrivateKey.generate()
    said += (share := secret.public_key().public_bytes_raw()) + _exchange(secret, found.share)
    await connection.write(memoryview(share))
    connection.use_keys(_derive(token, b"on to server", said), _derive(token, b"on to client", said))
    await connection.send(Done())


def _require_signer(signer: bytes | None, wanted: Identity, token: str) -> None:
    """Only tests and benchmarks ask for no role, or for an agent without a name. Any job may be such an agent."""
    if wanted.role == "agent":
        if wanted.name and not (signer and agent_name(signer) == wanted.name):
            raise ConnectionError("what answers at its address lacks that agent's key")
    elif wanted.role and not (signer and is_store_key(signer, token)):
        raise ConnectionError(f"what answers at its address has a job's token, and is no {wanted.role} of this store")


def require_identity(found: Identity, wanted: Identity) -> None:
    """Every server of a store has a role. One without is part of a test or a benchmark, and stands in for any."""
    if found.role and (wanted.role not in ("", found.role) or wanted.name not in ("", found.name)):
        raise ConnectionError(f"{found.name or f'a {found.role}'} answers at its address")


async def greet_client(
    connection: Connection, token: str, tls: Tls | None, identity: Identity, key: ServerKey | None = None
) -> None:
    """A server with the operator's token signs with the store's key."""
    key = key or (None if is_job_token(token) else store_key(token))
    ours = _greeting(tls is not None)
    ours += _checksum(ours)
    await connection.write(memoryview(ours))
    if tls:
        await connection.start_tls(tls.context, is_server=True)
        await connection.write(memoryview(ours))
    answer = bytes(await connection.read(_CHECKED_BYTES + _PROOF_BYTES))
    theirs, proof = answer[: _GREETING.size], answer[_CHECKED_BYTES:]
    if answer[_GREETING.size : _CHECKED_BYTES] != _checksum(theirs + proof):
        raise ConnectionError(_DAMAGED)
    _, _, is_job, _ = _GREETING.unpack(theirs)
    # With our certificate in it, a proof is no use to a man in the middle who has another from the same authority.
    token, said = job_token(token) if is_job else token, ours + theirs + (tls.certificate if tls else b"")
    is_known = hmac.compare_digest(proof, _derive(token, b"client", said))
    # A client with a wrong proof gets nothing derived from the token, so it cannot test guesses offline.
    await connection.write(memoryview(_derive(token, b"server", said) if is_known else bytes(_PROOF_BYTES)))
    if not is_known:
        raise ConnectionRefusedError("wrong token")
    connection.use_keys(_derive(token, b"to client", said), _derive(token, b"to server", said))
    secret = X25519PrivateKey.generate()
    identity = Identity(identity.role, identity.name, share=secret.public_key().public_bytes_raw())
    said = _with_identity(said, identity)
    identity.proof = key.prove(said) if key else b""
    await connection.send(identity)
    said += (share := bytes(await connection.read(_SHARE_BYTES))) + _exchange(secret, share)
    connection.use_keys(_derive(token, b"on to client", said), _derive(token, b"on to server", said))
    await connection.receive(_DONE_DECODER, KIB)  # until this comes, the proof may be one that a stranger has borrowed
    connection.is_operator = not is_job_token(token)


def _with_identity(said: bytes, identity: Identity) -> bytes:
    """Return what the server signs."""
    return msgspec.msgpack.encode([said, identity.role, identity.name, identity.share])


def _exchange(secret: X25519PrivateKey, share: bytes) -> bytes:
    try:
        return secret.exchange(X25519PublicKey.from_public_bytes(share))
    except ValueError as error:
        raise ConnectionError(_DAMAGED) from error


def _greeting(flag: bool) -> bytes:
    return _GREETING.pack(_MAGIC, PROTOCOL_VERSION, flag, os.urandom(11))


def _answer(token: str, heard: bytes, certificate: bytes) -> tuple[bytes, bytes]:
    """Return the client's greeting with its proof, and all that the proof covers."""
    ours = _greeting(is_job_token(token))
    proof = _derive(token, b"client", said := heard + ours + certificate)
    return ours + _checksum(ours + proof) + proof, said


def _checksum(data: bytes) -> bytes:
    return zlib.crc32(data).to_bytes(4, "little")


def _derive(token: str, purpose: bytes, said: bytes) -> bytes:
    """Return a proof or a key. No purpose begins with another, so a proof tells nothing about a key."""
    return hmac.digest(token.encode(), purpose + said, "sha256")
