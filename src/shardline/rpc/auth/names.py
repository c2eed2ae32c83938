"""An agent's name is the hash of a key that only its process has. Every job has the token, so that proves no name."""

import hashlib
import secrets

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from shardline.rpc.transport import TRANSPORT
from shardline.runtime import clock

_KEY_BYTES = 32
_PURPOSE = b"shardline agent"


class AgentKey:
    def __init__(self) -> None:
        # The simulator must draw the same names when it replays a seed.
        secret = clock.new_id().to_bytes(_KEY_BYTES) if TRANSPORT.get() else secrets.token_bytes(_KEY_BYTES)
        self._key = Ed25519PrivateKey.from_private_bytes(secret)
        self._public = self._key.public_key().public_bytes_raw()
        self.name = _name_of(self._public)

    def prove(self, said: bytes) -> bytes:
        """`said` has the nonces of one handshake, so the proof is of no use in another."""
        return self._public + self._key.sign(_PURPOSE + said)


def is_proved(name: str, proof: bytes, said: bytes) -> bool:
    public, signature = proof[:_KEY_BYTES], proof[_KEY_BYTES:]
    try:
        Ed25519PublicKey.from_public_bytes(public).verify(signature, _PURPOSE + said)
    except (InvalidSignature, ValueError):
        return False
    return name == _name_of(public)


def _name_of(public: bytes) -> str:
    return f"agent-{hashlib.sha256(public).hexdigest()[:24]}"
