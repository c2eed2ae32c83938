"""Tags show that a frame comes from the other end of the handshake, unchanged, once, and in its turn.

They are AES-GMAC, which is AES-GCM with nothing to encrypt. Each direction of each connection has a key of its own, and
the nonce is a count of the tags that were made with that key.
"""

import hmac
from collections.abc import Sequence
from itertools import count

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

TAG_BYTES = 16
_NONCE_BYTES = 12


class Tagger:
    def __init__(self, key: bytes) -> None:
        self._key = key
        self._gcm = AESGCM(key)
        self._numbers = count()
        self._pad_numbers = count(1 << 8 * _NONCE_BYTES - 1)  # far from the nonces of the tags

    def tag(self, *parts: bytes | bytearray | memoryview) -> bytes:
        """Return the next tag, which covers these parts end to end."""
        nonce = next(self._numbers).to_bytes(_NONCE_BYTES, "little")
        return self._gcm.encrypt(nonce, b"", parts[0]) if len(parts) == 1 else self._tag_many(nonce, parts)

    def pad(self) -> int:
        """Return the next 63 bits of a key stream that only the two ends know."""
        nonce = next(self._pad_numbers).to_bytes(_NONCE_BYTES, "little")
        return int.from_bytes(self._gcm.encrypt(nonce, bytes(8), None)[:8]) >> 1

    def check(self, tag: bytes | bytearray, data: bytes | bytearray | memoryview) -> None:
        if not hmac.compare_digest(tag, self.tag(data)):
            raise ConnectionError("a message was damaged or forged on its way")

    def _tag_many(self, nonce: bytes, parts: Sequence[bytes | bytearray | memoryview]) -> bytes:
        context = Cipher(algorithms.AES(self._key), modes.GCM(nonce)).encryptor()
        for part in parts:
            context.authenticate_additional_data(part)
        context.finalize()
        return context.tag
