"""Spares a crowd of hosts a small request to nearly every other, when they all read the same few bytes.

The hosts form teams, and the bytes are dealt out to as many columns as a team has members. Each member relays one
column to its team. It gets each section of that from the one host of its column that reads it from storage. So a host
has about as many peers as the square root of the crowd. journal/joins-and-restores-at-size.md has what that gains.
"""

import math
from typing import NamedTuple

import numpy as np

from shardline.limits import MIB
from shardline.plan.boxes import Ints, Mask

RELAYING_HOSTS_MIN = 32
READERS_PER_COLUMN_MIN = 2
"""A stretch with fewer readers would cost more requests through the teams than without them."""
LOTS_PER_COLUMN = 8
_REQUEST_BYTES = MIB
"""A request costs about as much as this many bytes."""
_COLUMN_BYTES_MAX = 128 * MIB
"""A relay keeps its whole column until the restore ends."""
_GOLDEN = (math.sqrt(5) - 1) / 2


class Teams(NamedTuple):
    """Neighbours form a team. The few hosts that are left over relay nothing."""

    hosts: int
    columns: int

    def column_of(self, seat: int) -> int | None:
        return seat % self.columns if 0 <= seat < self._count * self.columns else None

    def relays(self, seat: int, column: int) -> list[int]:
        """The seats that this host asks for the column: that of its own team, and then those of the next two."""
        team = seat % self._count if self.column_of(seat) is None else seat // self.columns
        return [(team + each) % self._count * self.columns + column for each in range(min(3, self._count))]

    def root(self, column: int, section: int) -> int:
        """The seat of the relay that reads this part of the column from storage."""
        return int((section * _GOLDEN + column / self.columns) % 1 * self._count) * self.columns + column

    @property
    def _count(self) -> int:
        return self.hosts // self.columns


def choose_relayed(size: Ints, sent: Ints, readers: Ints, hosts: int) -> tuple[Mask, int]:
    """Return which stretches to relay, and in how many columns. `sent` counts the bytes for all their readers."""
    total = int(size[readers > READERS_PER_COLUMN_MIN * math.isqrt(hosts)].sum())
    # More columns are more peers in a team. Fewer are more peers in a column, and more bytes to relay.
    columns = hosts // max(hosts // math.isqrt(hosts + total // _REQUEST_BYTES), 1)
    is_hot = readers > READERS_PER_COLUMN_MIN * columns
    if hosts < RELAYING_HOSTS_MIN or total > columns * _COLUMN_BYTES_MAX or not is_hot.any():
        return np.zeros_like(is_hot), 0
    requests = 2 * np.average(readers[is_hot], weights=size[is_hot])  # without relays, an owner has two partitions
    return (is_hot, columns) if sent[is_hot].sum() / hosts < requests * _REQUEST_BYTES else (np.zeros_like(is_hot), 0)


def deal_to_columns(size: Ints, columns: int) -> Ints:
    """A team may want only some neighbouring lots, or every fourth one. Either way it gets them from all."""
    order = np.argsort(np.arange(len(size)) * _GOLDEN % 1)
    dealt = np.empty_like(size)
    dealt[order] = (np.cumsum(size[order]) - size[order] // 2) * columns // size.sum()
    return dealt
