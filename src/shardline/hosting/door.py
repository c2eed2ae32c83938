"""Gives a run's token to whoever can write the run, and to nobody else.

The caller draws half of a key exchange, and creates an object that is named after it and after the coordinator's key.
The coordinator finds that object, and encrypts the token for that half. So whoever reads the object's name, or relays
or repeats the request, gets an answer that only the writer can open.

A door is served with a token that anybody can work out from the seat. Its handshake therefore proves nothing of the
caller, but does prove that the server has the key which the storage names.

A caller whose token also has the seat's secret proves in the handshake that it can read the run. It may lease
checkpoints and see the run's status, and nothing else.
"""

import asyncio
import contextlib
import hashlib
import hmac
import socket
from collections.abc import Awaitable, Callable
from typing import NoReturn, TypeVar

import msgspec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from shardline.errors import AuthenticationError, ShardlineError, UnavailableError
from shardline.hosting.seats import Seat
from shardline.objects import layout
from shardline.objects.interface import Objects
from shardline.protocol.door_api import Hail, Hailed, Knock, Lease, Leased, Look, Opened, Succeeded
from shardline.protocol.messages import Done, Message
from shardline.protocol.operator_api import GetStatus, Status
from shardline.rpc.auth.names import new_secret
from shardline.rpc.auth.tokens import guest_token, reading_token, store_key
from shardline.rpc.client import Client
from shardline.rpc.connection import Connection
from shardline.rpc.server import sending_keepalives, serve
from shardline.runtime import clock
from shardline.runtime.tasks import TaskScope

R = TypeVar("R", bound=Message)

_Request = Hail | Knock | Succeeded | Lease | Look

_LOOKS_AT_ONCE = 64
"""Each knock costs a request to the storage, and a stranger may knock too."""
_KEEPALIVE_SECONDS = 0.5
_PROOF = b"This host can write the run.\n"
_NONCE = bytes(12)
"""Each key encrypts one message."""


def new_token() -> str:
    return new_secret().hex()


def key_of(token: str) -> str:
    return store_key(token).public.hex()


def secret_of(token: str) -> str:
    return hmac.digest(token.encode(), b"proof of reading", "sha256").hex()


async def keep_door(
    listener: socket.socket,
    objects: Objects,
    run: str,
    seat: Seat,
    token: str,
    health: Callable[[], Hailed],
    grant: Callable[[Lease], Awaitable[Leased]],
) -> NoReturn:
    looking, successor = asyncio.Semaphore(_LOOKS_AT_ONCE), ""
    of_guests, of_readers = guest_token(seat.key), reading_token(seat.secret, seat.key)

    async def answer(request: _Request, connection: Connection) -> Message:
        nonlocal successor
        if isinstance(request, Hail):
            if request.seat != seat.id:
                raise UnavailableError(f"{seat.door}: another coordinator answers there")
            return msgspec.structs.replace(health(), successor=successor)
        if isinstance(request, Succeeded):
            if not hmac.compare_digest(request.signature, _sign(token, seat, request.successor)):
                raise AuthenticationError(f"{seat.door} finds no proof that this host has the run's token")
            successor = request.successor
            return Done()
        if isinstance(request, Lease | Look):
            if connection.token != of_readers:
                raise AuthenticationError(f"{seat.door} finds no proof that this host can read the run")
            if isinstance(request, Look) and request.store != objects.address:
                raise UnavailableError(f"{seat.door}: the coordinator serves a store at another address")
            async with sending_keepalives(connection, _KEEPALIVE_SECONDS):
                return await (grant(request) if isinstance(request, Lease) else _fetch_status(seat, token))
        async with sending_keepalives(connection, _KEEPALIVE_SECONDS), looking:
            try:
                proof = await objects.get(_proof_name(run, seat, request.share))
            except ShardlineError:  # its text is not for strangers
                raise UnavailableError(f"{seat.door}: the coordinator cannot read the storage") from None
        if proof is None:
            raise AuthenticationError(f"{seat.door} finds no proof that this host can write the run")
        secret = X25519PrivateKey.from_private_bytes(new_secret())
        return Opened(_share_of(secret), _cipher(secret, request.share).encrypt(_NONCE, token.encode(), None))

    await serve(
        listener, lambda: (of_guests, of_readers), _Request, answer, _Request, role="door", key=store_key(token)
    )


def visitor(seat: Seat) -> Client:
    """With this, a hail and the knock after it cost the coordinator one handshake. The caller closes it."""
    return Client(guest_token(seat.key))


async def hail(seat: Seat, seconds: float, client: Client | None = None) -> Hailed:
    """Raise `UnavailableError` unless the coordinator is there."""
    return await _ask(seat, Hail(seat.id), Hailed, seconds, client)


async def name_successor(seat: Seat, token: str, successor: Seat, seconds: float) -> None:
    await _ask(seat, Succeeded(text := successor.pack(), _sign(token, seat, text)), Done, seconds)


async def lease(seat: Seat, request: Lease, seconds: float) -> Leased:
    with contextlib.closing(Client(reading_token(seat.secret, seat.key))) as client:
        return await _ask(seat, request, Leased, seconds, client)


async def look(seat: Seat, store: str, seconds: float) -> Status:
    with contextlib.closing(Client(reading_token(seat.secret, seat.key))) as client:
        return await _ask(seat, Look(store), Status, seconds, client)


async def knock(
    objects: Objects,
    run: str,
    seat: Seat,
    seconds: float,
    background: TaskScope | None = None,
    client: Client | None = None,
) -> str:
    """Return the run's token. Any error but an `UnavailableError` is the storage's.

    A caller that lives on has the proof deleted in its `background`, since GCS makes that wait for a second.
    """

    async def delete() -> None:
        with contextlib.suppress(ShardlineError):
            await objects.delete([name])

    secret = X25519PrivateKey.from_private_bytes(new_secret())
    name = _proof_name(run, seat, _share_of(secret))
    await objects.create(name, _PROOF)
    try:
        opened = await _ask(seat, Knock(_share_of(secret)), Opened, seconds, client)
    finally:
        if background:
            background.spawn(delete())
        else:
            await delete()
    return _cipher(secret, opened.share).decrypt(_NONCE, opened.token, None).decode()


async def require_write_access(objects: Objects, run: str) -> None:
    await objects.create(name := f"{layout.proofs(run)}/{clock.new_name(8)}", _PROOF)
    await objects.delete([name])


async def _ask(seat: Seat, request: Message, reply_type: type[R], seconds: float, client: Client | None = None) -> R:
    with contextlib.nullcontext(client) if client else contextlib.closing(visitor(seat)) as client:
        try:
            return await client.call(seat.door, request, reply_type, silence_seconds=seconds)
        except ShardlineError as error:  # another process may have the port by now, with another key or release
            raise UnavailableError(str(error)) from error


async def _fetch_status(seat: Seat, token: str) -> Status:
    with contextlib.closing(Client(token)) as client:
        return await client.call(seat.address, GetStatus(), Status)


def _proof_name(run: str, seat: Seat, share: bytes) -> str:
    return f"{layout.proofs(run)}/{hashlib.sha256(bytes.fromhex(seat.key) + share).hexdigest()}"


def _sign(token: str, seat: Seat, successor: str) -> bytes:
    return hmac.digest(token.encode(), f"successor of {seat.id}: {successor}".encode(), "sha256")


def _share_of(secret: X25519PrivateKey) -> bytes:
    return secret.public_key().public_bytes_raw()


def _cipher(secret: X25519PrivateKey, share: bytes) -> AESGCM:
    try:
        return AESGCM(hashlib.sha256(b"run token" + secret.exchange(X25519PublicKey.from_public_bytes(share))).digest())
    except ValueError:
        raise AuthenticationError("That is no half of a key exchange.") from None
