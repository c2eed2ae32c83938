"""Tags show that a frame comes from the other end of the handshake, unchanged, once, and in its turn.

They are AES-GMAC, which is AES-GCM with nothing to encrypt. Each direction of each connection has a key of its own, and
the nonce is a count of the tags that were made with that key.
"""

import hmac
from itertools import count

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

TAG_BYTES = 16
_NONCE_BYTES = 12


class RunningTag:
    """The tag of bytes that come a part at a time."""

    def __init__(self, key: bytes, nonce: bytes) -> None:
        self._context = Cipher(algorithms.AES(key), modes.GCM(nonce)).encryptor()
        self.add = self._context.authenticate_additional_data

    def finish(self) -> bytes:
        self._context.finalize()
        return self._context.tag


class Tagger:
    def __init__(self, key: bytes) -> None:
        self._key = key
        self._gcm = AESGCM(key)
        self._numbers = count()
        self._pad_numbers = count(1 << 8 * _NONCE_BYTES - 1)  # far from the nonces of the tags

    def tag(self, data: bytes | bytearray) -> bytes:
        return self._gcm.encrypt(self._next_nonce(), b"", data)

    def begin(self) -> RunningTag:
        return RunningTag(self._key, self._next_nonce())

    def pad(self) -> int:
        """Return the next 63 bits of a key stream that only the two ends know."""
        nonce = next(self._pad_numbers).to_bytes(_NONCE_BYTES, "little")
        return int.from_bytes(self._gcm.encrypt(nonce, bytes(8), None)[:8]) >> 1

    def _next_nonce(self) -> bytes:
        return next(self._numbers).to_bytes(_NONCE_BYTES, "little")


def require_same(received: bytearray, due: bytes) -> None:
    if not hmac.compare_digest(received, due):
        raise ConnectionError("a message was damaged or forged on its way")
