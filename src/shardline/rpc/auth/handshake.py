"""Both ends prove that they hold the same token, which itself is never sent.

The server greets in clear text, so that a client of any release can explain a mismatch. TLS follows, in which nobody
need have a certificate that the other trusts. The client then says which kind of token it holds, and proves it. The
server proves it too, and says who it is, so the client sends no request to another server than the one that it meant.

Each proof covers the greetings and a secret of this one session (RFC 9266). So a stranger who listens on a port that
the store calls gains nothing. If it passes the bytes on, it cannot read or change them. If it ends TLS itself, its two
sessions differ, and a proof from one is wrong in the other.

Another job has the token, and could make the server's proof. So the server also signs, with a key that jobs lack.

If either end has a run token, both use the secret that all such tokens share, and the client's last frame proves which
runs it may ask about.
"""

import hmac
import struct
import zlib
from collections.abc import Collection

import msgspec

from shardline.errors import AuthenticationError, VersionError
from shardline.limits import KIB
from shardline.native.openssl import CertificateRefusedError
from shardline.protocol import PROTOCOL_VERSION
from shardline.protocol.messages import Credential, Identity
from shardline.rpc.auth.names import ServerKey, agent_name, signer_of
from shardline.rpc.auth.run_tokens import check_credential, credential, is_run_token, scope_of, shared_secret
from shardline.rpc.auth.tls import TLS_VARIABLE, Tls
from shardline.rpc.auth.tokens import is_guest_token, is_job_token, is_store_key, job_token, store_key
from shardline.rpc.config import Tokens, split_named
from shardline.rpc.connection import Connection
from shardline.rpc.crowds import PATIENCE, Line

_MAGIC = b"shardline"
_GREETING = struct.Struct(f"<{len(_MAGIC)}sHB11x")  # magic, version, what the server says of itself
_CHECKED_BYTES = _GREETING.size + 4
"""A CRC-32 follows the greeting. Without it, a damaged bit would look like another token or release, and end a job."""
_FLAG, _FOR_RUNS, _CLEAR_PAYLOADS = 1, 2, 4
"""The bits of what an end says. The first is that a server demands certificates, or that a client is a job."""
_PROOF_BYTES = 32
_IDENTITY_DECODER, _CREDENTIAL_DECODER = msgspec.msgpack.Decoder(Identity), msgspec.msgpack.Decoder(Credential)


async def greet_server(connection: Connection, token: str, tls: Tls, address: str, role: str = "") -> None:
    """The server must have this role, and the name that is in the address, if any."""
    wanted, address = Identity(role, split_named(address)[0]), split_named(address)[1]
    theirs = _check_greeting(heard := bytes(await connection.read(_CHECKED_BYTES)), address)
    job_token(token)  # This explains a token of an earlier release, which the server could only call wrong.
    if theirs & _FLAG and not tls.folder:
        raise AuthenticationError(f"{address} demands a certificate. Set {TLS_VARIABLE} to a folder of certificates.")
    if tls.folder and not theirs & _FLAG:
        raise AuthenticationError(f"{address} has no certificate, but {TLS_VARIABLE} is set here.")
    is_for_runs = is_run_token(token) or bool(theirs & _FOR_RUNS and not is_guest_token(token))
    ours = bytes([(_FOR_RUNS if is_for_runs else is_job_token(token)) | _CLEAR_PAYLOADS * tls.allows_clear_payloads])
    secret = shared_secret(token) if is_for_runs else token
    if role != "agent" and (seconds := PATIENCE.get()):
        await connection.offer_to_wait(seconds)
    try:
        said = heard + ours + await connection.start_tls(tls.context(is_server=False), is_server=False)
        await connection.write(ours + _prove(secret, b"client", said))
        proof = await connection.read(_PROOF_BYTES)
    except CertificateRefusedError as error:
        if not tls.folder:
            raise
        raise AuthenticationError(f"TLS with {address} failed over a certificate: {error}") from error
    if not hmac.compare_digest(proof, _prove(secret, b"server", said)):
        if any(proof):  # a server that refuses sends zeros
            raise ConnectionError("what answers at its address cannot prove the token")
        raise AuthenticationError(f"{address} has another token than the one in SHARDLINE_TOKEN.")
    require_identity(found := await connection.receive(_IDENTITY_DECODER, 4 * KIB), wanted)
    _require_signer(signer_of(found.proof, said := _with_identity(said, found)), wanted, token)
    if is_for_runs:
        await connection.send(credential(token, said))
    connection.has_clear_payloads = bool(ours[0] & theirs & _CLEAR_PAYLOADS)


def _check_greeting(heard: bytes, address: str) -> int:
    """Return what the server says of itself."""
    magic, version, says = _GREETING.unpack_from(heard)
    if magic != _MAGIC:
        raise ConnectionError("that is not a Shardline server")
    as_ours = heard[: len(_MAGIC)] + PROTOCOL_VERSION.to_bytes(2, "little") + heard[len(_MAGIC) + 2 : _GREETING.size]
    if heard.endswith(_checksum(as_ours)) != (version == PROTOCOL_VERSION):
        raise ConnectionError("the handshake was damaged on its way")
    if version != PROTOCOL_VERSION:
        raise VersionError(f"{address} speaks protocol {version}, and this release speaks {PROTOCOL_VERSION}.")
    return int(says)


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
    connection: Connection, tokens: Tokens, tls: Tls, identity: Identity, key: ServerKey | None, line: Line
) -> None:
    """A server with the operator's token signs with the store's key."""
    key = key or (store_key(tokens) if isinstance(tokens, str) and not is_job_token(tokens) else None)
    ours = bool(tls.folder) | _FOR_RUNS * any(map(is_run_token, _listed(tokens)))
    ours |= _CLEAR_PAYLOADS * tls.allows_clear_payloads
    await connection.write(greeting := _greeting(ours))
    if await connection.can_wait():
        await line.until_next()
    binding = await connection.start_tls(tls.context(is_server=True), is_server=True)
    answer = bytes(await connection.read(1 + _PROOF_BYTES))
    theirs, proof, said = answer[0], answer[1:], greeting + answer[:1] + binding
    listed = [job_token(tokens)] if isinstance(tokens, str) and theirs & (_FLAG | _FOR_RUNS) else _listed(tokens)
    if theirs & _FOR_RUNS:
        known = {shared_secret(each): each for each in listed if not is_guest_token(each)}
    else:
        known = {each: each for each in listed}
    secret = next((each for each in known if hmac.compare_digest(proof, _prove(each, b"client", said))), "")
    if not secret:
        # A client with a wrong proof gets nothing derived from the token, so it cannot test guesses offline.
        await connection.write(bytes(_PROOF_BYTES))
        raise ConnectionRefusedError("wrong token")
    await connection.write(_prove(secret, b"server", said), has_more=True)
    said = _with_identity(said, identity)
    await connection.send(Identity(identity.role, identity.name, key.prove(said) if key else b""))
    if theirs & _FOR_RUNS:
        connection.scope = check_credential(await connection.receive(_CREDENTIAL_DECODER, 2 * KIB), said, known[secret])
    else:
        connection.scope, connection.is_operator = scope_of(secret), not is_job_token(secret)
    connection.token, connection.has_clear_payloads = known[secret], bool(ours & theirs & _CLEAR_PAYLOADS)


def _listed(tokens: Tokens) -> Collection[str]:
    return [tokens] if isinstance(tokens, str) else tokens()


def _with_identity(said: bytes, identity: Identity) -> bytes:
    """Return what the server signs."""
    return msgspec.msgpack.encode([said, identity.role, identity.name])


def _greeting(says: int) -> bytes:
    return (greeting := _GREETING.pack(_MAGIC, PROTOCOL_VERSION, says)) + _checksum(greeting)


def _checksum(data: bytes) -> bytes:
    return zlib.crc32(data).to_bytes(4, "little")


def _prove(token: str, end: bytes, said: bytes) -> bytes:
    return hmac.digest(token.encode(), end + said, "sha256")
