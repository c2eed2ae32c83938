"""Tags show that a frame comes from the other end of the handshake, unchanged, once, and in its turn.

They are AES-GMAC, which is AES-GCM with nothing to encrypt. Each direction of each connection has a key of its own, and
the nonce is a count of the tags that were made with that key.
"""

import hmac
from collections.abc import Sequence
from itertools import count

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from shardline.runtime.tasks import maybe_in_thread

TAG_BYTES = 16
_NONCE_BYTES = 12


class PayloadTag:
    """Its nonce is drawn when the frame begins, and the tag is made once the payload has moved."""

    def __init__(self, key: bytes, nonce: bytes, payload: Sequence[memoryview]) -> None:
        self._cipher, self._payload, self._tag = Cipher(algorithms.AES(key), modes.GCM(nonce)), payload, b""

    def make(self) -> bytes:
        context = self._cipher.encryptor()
        for part in self._payload:
            context.authenticate_additional_data(part)
        context.finalize()
        self._tag = context.tag
        return self._tag

    async def get(self) -> bytes:
        return self._tag or await maybe_in_thread(sum(map(len, self._payload)), self.make)


class Tagger:
    def __init__(self, key: bytes) -> None:
        self._key = key
        self._gcm = AESGCM(key)
        self._numbers = count()
        self._pad_numbers = count(1 << 8 * _NONCE_BYTES - 1)  # far from the nonces of the tags

    def tag(self, data: bytes | bytearray) -> bytes:
        return self._gcm.encrypt(self._next_nonce(), b"", data)

    def begin(self, *payload: memoryview) -> PayloadTag:
        return PayloadTag(self._key, self._next_nonce(), payload)

    def pad(self) -> int:
        """Return the next 63 bits of a key stream that only the two ends know."""
        nonce = next(self._pad_numbers).to_bytes(_NONCE_BYTES, "little")
        return int.from_bytes(self._gcm.encrypt(nonce, bytes(8), None)[:8]) >> 1

    def _next_nonce(self) -> bytes:
        return next(self._numbers).to_bytes(_NONCE_BYTES, "little")


def require_same(received: bytearray, due: bytes) -> None:
    if not hmac.compare_digest(received, due):
        raise ConnectionError("a message was damaged or forged on its way")
