"""The hash by which copies are compared. It is a sum over a box's bytes, so the hashes of any parts add up to it.

With p a byte's position in the C order of its box, the hash is this sum, modulo 2**64:

    byte * 256 ** (p % 4) * WORD_KEYS[p // 4 % 1024] * block_keys[p // 4096]

So each unsigned word of 32 bits takes one widening product, on a CPU or on an accelerator. The keys are odd, and those
of the words are distinct. A change of one word always changes the hash, and so do two flipped signs or two swapped
words within a block. Any other change goes unseen with a chance of about 2**-31 at most. It is no defence against
somebody who knows the keys. journal/comparing-in-one-pass.md has the speeds, and the other hashes that were tried.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardline.native.copy import Copies

HASH_BLOCK_BYTES = 4096
_BLOCK_WORDS = HASH_BLOCK_BYTES // 4


def _split_mix(numbers: NDArray[np.uint64]) -> NDArray[np.uint64]:
    mixed = (numbers + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB):
        mixed = (mixed ^ mixed >> np.uint64(shift)) * np.uint64(factor)
    result: NDArray[np.uint64] = mixed ^ mixed >> np.uint64(31)
    return result


WORD_KEYS = (_split_mix(np.arange(_BLOCK_WORDS, dtype=np.uint64)) >> np.uint64(32) | np.uint64(1)).astype(np.uint32)


def block_keys(count: int) -> NDArray[np.uint64]:
    return _split_mix(np.arange(_BLOCK_WORDS, _BLOCK_WORDS + count, dtype=np.uint64)) | np.uint64(1)


def hash_of(array: NDArray[Any], position: int = 0) -> int:
    """Hash the bytes of an array, which begin at this position of their box."""
    array = np.ascontiguousarray(array)
    found = Copies(np.array([[array.ctypes.data, position, array.nbytes, 1, 0, 0]])).hashes(math.inf)
    assert found is not None
    return int(found[0])
