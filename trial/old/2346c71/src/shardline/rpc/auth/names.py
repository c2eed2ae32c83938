"""Every job has the job token, so that proves no server's role or name. A server signs them with a key that jobs lack.

Nodes and coordinators share the store's key, whose public half is in the job token. An agent's name is the hash of a
key that only its process has.
"""

import hashlib
import secrets

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from shardline.rpc.transport import TRANSPORT
from shardline.runtime import clock

_KEY_BYTES = 32
_PURPOSE = b"shardline server"


class ServerKey:
    def __init__(self, secret: bytes) -> None:
        self._key = Ed25519PrivateKey.from_private_bytes(secret)
        self.public = self._key.public_key().public_bytes_raw()

    def prove(self, said: bytes) -> bytes:
        """`said` has the nonces of one handshake, so the proof is of no use in another."""
        return self.public + self._key.sign(_PURPOSE + said)


class AgentKey(ServerKey):
    def __init__(self) -> None:
        # The simulator must draw the same names when it replays a seed.
        super().__init__(clock.new_id().to_bytes(_KEY_BYTES) if TRANSPORT.get() else secrets.token_bytes(_KEY_BYTES))
        self.name = agent_name(self.public)


def signer_of(proof: bytes, said: bytes) -> bytes | None:
    """Return the public key that has signed `said`, or None if the proof is wrong."""
    public, signature = proof[:_KEY_BYTES], proof[_KEY_BYTES:]
    try:
        Ed25519PublicKey.from_public_bytes(public).verify(signature, _PURPOSE + said)
    except (InvalidSignature, ValueError):
        return None
    return public


def agent_name(public: bytes) -> str:
    return f"agent-{hashlib.sha256(public).hexdigest()[:24]}"
