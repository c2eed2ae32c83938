"""The hash of native/hashing.py as a Triton kernel. Torch's builds for CUDA bring Triton."""

import triton
import triton.language as tl


@triton.jit  # type: ignore[untyped-decorator]
def hash_ranges(table, word_keys, block_keys, sums, BLOCK_WORDS: tl.constexpr, BLOCKS: tl.constexpr):  # type: ignore[no-untyped-def]
    """A row of the table is a box's address, the positions of a first byte and of the end, and the sum to add to.

    The address must be a multiple of 4, and the range must lie within `BLOCKS` blocks.
    """
    row = table + 4 * tl.program_id(0).to(tl.int64)
    address, start, stop = tl.load(row), tl.load(row + 1), tl.load(row + 2)
    first_word, stop_word = (start + 3) // 4, stop // 4
    first_block = start // (4 * BLOCK_WORDS)
    origin = first_block * BLOCK_WORDS
    words = address.to(tl.pointer_type(tl.uint32)) + origin
    lo, hi = (first_word - origin).to(tl.int32), (stop_word - origin).to(tl.int32)

    # The hash is linear, so the words' keys can wait until the blocks have been added up.
    lanes, totals = tl.arange(0, BLOCK_WORDS), tl.zeros([BLOCK_WORDS], tl.int64)
    for block in tl.static_range(BLOCKS):
        at = block * BLOCK_WORDS + lanes
        totals += tl.load(words + at, (at >= lo) & (at < hi), 0).to(tl.int64) * tl.load(
            block_keys + first_block + block
        )
    total = tl.sum(totals * tl.load(word_keys + lanes))

    # The bytes before the first whole word, and those after the last.
    edge = tl.arange(0, 8)
    position = tl.where(edge < 4, start + edge, tl.maximum(stop_word, first_word) * 4 + edge - 4)
    is_in = (position < stop) & ((edge >= 4) | (position < first_word * 4))
    found = tl.load(address.to(tl.pointer_type(tl.uint8)) + position, is_in, 0).to(tl.int64) << position % 4 * 8
    keys = tl.load(word_keys + position // 4 % BLOCK_WORDS) * tl.load(
        block_keys + position // (4 * BLOCK_WORDS), is_in, 0
    )
    tl.atomic_add(sums + tl.load(row + 3), total + tl.sum(found * keys), sem="relaxed")
