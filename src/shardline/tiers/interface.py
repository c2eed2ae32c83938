"""What Shardline needs of a place for bytes. tests/contract/test_tiers.py checks each implementation.

A host puts and gets segments through a `Tier`. The leader has a `Keeper`, which locates, confirms and deletes them.
How a tier keeps its segments safe in between, as by parity and repair, is its own matter.
"""

from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence
from contextlib import AbstractContextManager
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from shardline.format.records import SaveId
from shardline.format.segments import Blocks, Scattered, Segment
from shardline.format.store import RecordCopy
from shardline.format.timeline import Timeline
from shardline.plan.boxes import Ints
from shardline.protocol.coordinator_api import NodeSet
from shardline.protocol.restore_api import Placement
from shardline.tiers.stats import NodeStats

EXTENTS_AT_ONCE = 8
"""How many reads a `Reader` has buffers for."""

Source = Callable[[int, int], Awaitable[Scattered]]
"""Is given an offset and a size of at most a section. It may be asked for the same bytes again."""


class Written(NamedTuple):
    segment: Segment
    spans: Ints
    checksums: NDArray[np.uint64]


class Writer(Protocol):
    async def write_all(self, segments: Iterable[Ints], first_number: int, at_once: int) -> list[Written]:
        """Make these bytes durable, in order. One segment may be stored as several, cut between its sections."""


class Reader(Protocol):
    @property
    def last_heard(self) -> float:
        """When the storage last gave a sign of life. After a long silence, peers stop waiting for this host."""

    async def read(self, save: SaveId, placement: Placement, blocks: Blocks, out: memoryview) -> NDArray[np.uint64]:
        """Fill `out` with these blocks, checked, and return their checksums.

        Raise `UnavailableError` if another try may help, and `DataLossError` if none can.
        """

    def counting(self, save: SaveId, stats: NodeStats) -> AbstractContextManager[None]:
        """Count this save's reads in `stats` for the length of a restore."""

    def is_restoring(self, save: SaveId) -> bool:
        """Whether they are being counted."""


class Tier(Protocol):
    @property
    def reader(self) -> Reader: ...

    def writer(
        self,
        save: SaveId,
        targets: Callable[[], NodeSet],
        stats: NodeStats | None = None,
        read: Source | None = None,
        seal: int | None = None,
        is_urgent: bool = False,
    ) -> Writer:
        """`targets` repeats the leader's `Keeper.targets`.

        With `read`, spans hold offsets in place of pointers. With `seal`, those are the addresses of that sealed part.
        With `is_urgent`, this host has more to write than the others, and so should not wait in line behind them.
        """


class Keeper(Protocol):
    @property
    def reader(self) -> Reader: ...

    def writer(self, save: SaveId) -> Writer:
        """For a manifest."""

    def targets(self) -> NodeSet:
        """What the hosts' writers need to know. It is empty for a tier without nodes."""

    async def locate(
        self, save: SaveId, segments: Sequence[Segment], numbers: Sequence[int] | None = None
    ) -> list[Placement]:
        """Say where these segments are. With `numbers`, pass all of the save's data segments, and get just those."""

    async def confirm(self, save: SaveId, segments: Sequence[Segment], is_rushed: Callable[[], bool] = bool) -> None:
        """Raise `DataLossError` unless these are still safe enough to commit. While it `is_rushed`, await no node."""

    async def drop_orphans(self, save: SaveId, segments: Sequence[Segment]) -> None:
        """Sooner or later delete all else of this committed save, as far as the storage allows."""

    async def delete_dead(self, runs: Collection[RecordCopy]) -> None:
        """Take in these durable records, and sooner or later delete the saves that they declare dead."""

    def is_dead(self, save: SaveId) -> bool: ...

    def is_readable(self, save: SaveId) -> bool:
        """Whether a restore of this checkpoint would get an answer now, be it that the checkpoint is lost."""

    def takes_bytes(self, save: SaveId, size: int) -> bool:
        """Whether the leader sees that the storage would take a host's upload of this size now. Keep asking."""

    def why_saves_are_refused(self) -> str: ...

    def note_stalled(self, stalled: set[SaveId], before: set[SaveId]) -> None:
        """These open saves have long been waiting for silent hosts, and those that did so `before` no longer do."""

    def learn_from(self, timeline: Timeline, began: float) -> None:
        """See how a save's upload went, and add to its timeline what the tier knows."""
