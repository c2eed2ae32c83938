"""Tags show that a frame comes from the other end of the handshake, unchanged, once, and in its turn.

They are AES-GMAC, which is AES-GCM with nothing to encrypt. Each direction of each connection has a key of its own, and
the nonce is a count of the tags that were made with that key.
"""

import ctypes
import hmac
from collections.abc import Sequence
from itertools import count

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from shardline.trial import t
from shardline.native.library import kernels
from shardline.runtime.tasks import maybe_in_thread

TAG_BYTES = 16
_NONCE_BYTES = 12
_POLYNOMIAL = 1 << 128 | 1 << 127 | 1 << 126 | 1 << 121 | 1


class RunningTag:
    """A payload's tag. A pump makes it on the way if there is a `gmac`. Otherwise it takes a pass of its own."""

    def __init__(self, key: bytes, nonce: bytes) -> None:
        self._cipher, self._nonce = algorithms.AES(key), nonce
        self.gmac = self._begin() if t("gmac", 1) and kernels.has_wide_multiply() else None

    async def finish(self, *payload: memoryview) -> bytes:
        if not self.gmac:
            return await maybe_in_thread(sum(map(len, payload)), self._tag_whole, payload)
        kernels.gmac_finish(self.gmac, tag := ctypes.create_string_buffer(TAG_BYTES))
        return tag.raw

    def _begin(self) -> ctypes.Array[ctypes.c_char]:
        """The hash's key and the tag's mask are GCM's. The key is multiplied by x, as native/gmac.c needs it."""
        blocks = Cipher(self._cipher, modes.ECB()).encryptor().update(bytes(TAG_BYTES) + self._nonce + b"\0\0\0\1")
        key, mask = int.from_bytes(blocks[:TAG_BYTES]), blocks[TAG_BYTES:]
        key = key << 1 ^ (key >> 127) * _POLYNOMIAL
        return ctypes.create_string_buffer(key.to_bytes(TAG_BYTES, "little") + mask, kernels.gmac_size())

    def _tag_whole(self, payload: Sequence[memoryview]) -> bytes:
        context = Cipher(self._cipher, modes.GCM(self._nonce)).encryptor()
        for part in payload:
            context.authenticate_additional_data(part)
        context.finalize()
        return context.tag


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
