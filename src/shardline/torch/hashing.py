"""Hashes replicas on their device with one kernel, so that only a rank's own part of them crosses to the host."""

import logging
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from shardline.adapter import HASH_BLOCK_BYTES, WORD_KEYS, block_keys, expand, hash_of
from shardline.torch.devices import launching_on, on_side_stream, uploaded

log = logging.getLogger("shardline")

_BLOCKS = 32
"""How many blocks one instance of the kernel reads."""
_TURN_BYTES = _BLOCKS * HASH_BLOCK_BYTES
_TRIAL_RANGES = (
    (0, 2 * _TURN_BYTES + 3),
    (1, 3),
    (3, 5),
    (4, 8),
    (4097, _TURN_BYTES + 2),
    (_TURN_BYTES - 1, 3 * _TURN_BYTES),
)


class _Tables(NamedTuple):
    addresses: list[int]
    ranges: NDArray[np.int64]
    stream: object
    on_device: list[torch.Tensor]


class RangeHasher:
    """One device's. It keeps its tables there while the tensors stay where they are."""

    def __init__(self, device: torch.device) -> None:
        self._device, self._kernel = device, _kernel()
        self._tables: _Tables | None = None

    def queue(self, addresses: list[int], ranges: NDArray[np.int64]) -> torch.Tensor:
        """Return a sum for each address, which is that of a box in C order. `Hasher` describes the ranges."""
        with launching_on(self._device) as stream:
            kept = self._tables
            if not (
                kept and (kept.addresses, kept.stream) == (addresses, stream) and np.array_equal(kept.ranges, ranges)
            ):
                tables = [uploaded(each, self._device) for each in _tables_for(addresses, ranges)]
                self._tables = kept = _Tables(addresses, ranges, stream, tables)
            sums = torch.empty(len(addresses), dtype=torch.int64, device=self._device).zero_()
            self._kernel[(len(kept.on_device[0]),)](*kept.on_device, sums, HASH_BLOCK_BYTES // 4, _BLOCKS)
        return sums


def _kernel() -> Any:
    from shardline.torch.hash_kernel import hash_ranges

    return hash_ranges


def _tables_for(addresses: list[int], ranges: NDArray[np.int64]) -> list[NDArray[np.int64]]:
    boxes, starts, stops = ranges.T
    which, turns = expand(first := starts // _TURN_BYTES, (stops - 1) // _TURN_BYTES + 1 - first)
    edges = np.maximum(starts[which], turns * _TURN_BYTES), np.minimum(stops[which], (turns + 1) * _TURN_BYTES)
    table = np.column_stack([np.array(addresses, np.int64)[boxes[which]], *edges, boxes[which]])
    return [table, WORD_KEYS.astype(np.int64), block_keys(stops.max() // HASH_BLOCK_BYTES + _BLOCKS).view(np.int64)]


def checked_hasher(device: torch.device) -> RangeHasher | None:
    """Return None unless the kernel runs here, and agrees with the host. It uses the side stream."""
    data = np.random.default_rng(0).integers(0, 256, 3 * _TURN_BYTES, np.uint8)
    ranges = np.array([(number, *each) for number, each in enumerate(_TRIAL_RANGES)])
    found = torch.zeros(len(ranges), dtype=torch.int64, device="cpu")
    try:
        hasher = RangeHasher(device)
        with launching_on(device), on_side_stream(device):
            box = uploaded(data, device)
            found.copy_(hasher.queue([box.data_ptr()] * len(ranges), ranges))
        if found.numpy().view(np.uint64).tolist() == [hash_of(data[lo:hi], lo) for lo, hi in _TRIAL_RANGES]:
            return hasher
        reason = "its hash is not the host's"
    except Exception as error:  # Triton may be missing, or the C compiler that it needs.
        reason = repr(error)
    log.warning(
        "Replicas cannot be hashed on %s, so all their bytes cross to the host at each save: %s", device, reason
    )
    return None
