"""The hash by which copies are compared."""

import math

import numpy as np
import pytest

from shardline.native.copy import Copies
from shardline.native.hashing import HASH_BLOCK_BYTES, WORD_KEYS, block_keys, hash_of


def by_definition(data, position):
    keys = block_keys((position + len(data)) // HASH_BLOCK_BYTES + 1).tolist()
    terms = (
        byte * 256 ** (at % 4) * int(WORD_KEYS[at // 4 % 1024]) * keys[at // 4096]
        for at, byte in enumerate(data.tolist(), position)
    )
    return sum(terms) % 2**64


@pytest.mark.parametrize("position", [0, 1, 3, 4, 4094, 123_457])
@pytest.mark.parametrize("size", [0, 1, 2, 7, 4096, 9001, 41_003])
def test_the_kernel_follows_the_definition(size, position):
    data = np.random.default_rng(size).integers(0, 256, size + 1, np.uint8)[1:]
    assert hash_of(data, position) == by_definition(data, position)


def test_the_keys_of_the_words_are_distinct():
    assert len(set(WORD_KEYS.tolist())) == len(WORD_KEYS)


@pytest.mark.parametrize("dtype", ["u1", "u2", "u4", "u8"])
def test_parts_add_up_to_the_box_whatever_the_strides(dtype):
    box = np.random.default_rng(0).integers(0, 250, (37, 501)).astype(dtype)
    for source in box, np.asfortranarray(box), box[::-1].copy()[::-1]:
        parts = [(source[:, lo:hi], lo * box.itemsize) for lo, hi in [(0, 3), (3, 250), (250, 501)]]
        table = [[part.ctypes.data, at, box.itemsize, *part.shape, *part.strides, *box.strides] for part, at in parts]
        assert int(Copies(np.array(table)).hashes(math.inf).sum()) == hash_of(box)


def flip_a_bit(words, first, second):
    words[first] ^= words.dtype.type(1) << words.dtype.type(second % (8 * words.itemsize))


def flip_two_signs(words, first, second):
    words[[first, second]] ^= words.dtype.type(1 << 8 * words.itemsize - 1)


def swap_two_words(words, first, second):
    words[[first, second]] = words[[second, first]]


def flip_signs_a_block_apart(words, first, second):
    flip_two_signs(words, first, (first + HASH_BLOCK_BYTES // words.itemsize) % len(words))


def swap_two_blocks(words, first, second):
    blocks = words.reshape(-1, HASH_BLOCK_BYTES // words.itemsize)
    swap_two_words(blocks, first % len(blocks), (first + 1 + second % (len(blocks) - 1)) % len(blocks))


@pytest.mark.parametrize("dtype", ["u2", "u4", "u8"])
@pytest.mark.parametrize(
    "change", [flip_a_bit, flip_two_signs, flip_signs_a_block_apart, swap_two_words, swap_two_blocks]
)
def test_changes_that_a_plain_sum_misses_are_seen(change, dtype):
    random = np.random.default_rng(1)
    words = random.permutation(1 << 16).astype("u2").view(dtype)
    for _ in range(500):
        change(changed := words.copy(), *random.choice(len(words), 2, replace=False).tolist())
        assert hash_of(changed) != hash_of(words)
