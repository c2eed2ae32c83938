"""The sizes and waits that more than one role relies on, each with its reason."""

KIB, MIB = 1 << 10, 1 << 20

# Part of the stored format: changing either needs a new format version.
BLOCK_BYTES = 64 * KIB
"""The unit of checksums, striping and reading. Small, so that reading a few tensors reads little else."""
SEGMENT_BYTES = 32 * MIB
"""The unit of placement. Large enough that an fsync is cheap per byte, small enough to code in memory."""

PIECE_BYTES_MIN = 1 * MIB
"""A replicated shard is cut no finer than this among its holders: every piece is work for every reader."""
EXTENT_BYTES = 4 * MIB
"""The most that a restore fetches in one go."""

DIMENSIONS_MAX = 32
WORLD_SIZE_MAX = 1 << 20
MESSAGE_BYTES_MAX = 256 * MIB

RETRY_SECONDS = 0.1
CONTROL_SECONDS = 3.0
"""The silence after which a small request is sent elsewhere. Such requests are all safe to repeat."""
TRANSFER_SECONDS = 30.0
"""The silence that ends a transfer. Generous, since stragglers are routed around long before."""

assert SEGMENT_BYTES % EXTENT_BYTES == 0 and EXTENT_BYTES % BLOCK_BYTES == 0
