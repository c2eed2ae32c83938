"""What a reader asks the coordinator: the manifest, where its segments are, and which hosts own the shared blocks."""

from typing import Annotated

import msgspec

from shardline.format.manifest import Root
from shardline.format.records import (
    Natural,
    SaveId,
)
from shardline.format.segments import Segment
from shardline.plan.restore.overlaps import COMMON_PARTS_MAX
from shardline.protocol.coordinator_api import PeerAddress, Rank, RestoreId, Seconds
from shardline.protocol.messages import Message


class GetManifestHeader(Message):
    """Answered by `ManifestHeaderReply`."""

    save: SaveId


class ManifestHeaderReply(Message):
    header: Root


class GetPages(Message):
    save: SaveId
    numbers: list[Natural]


class Pages(Message):
    pages: list[bytes]


class Locate(Message):
    """Answered by the `Placements` of the segments that contain these sections, in order of address."""

    save: SaveId
    sections: list[tuple[Natural, Natural]]
    """Ranges, each from its first section to before its second number, and in order."""
    is_of_a_group: bool = False


class Placement(msgspec.Struct, array_like=True):
    segment: Segment
    holders: list[tuple[int, str]]
    """Pairs of fragment index and node address, the most promising first."""
    warm_address: str = ""
    """An agent that had the segment in memory a moment ago."""
    is_complete: bool = True
    """False while a node is silent, since that node may hold fragments which are not listed here."""
    other_address: str = ""
    """For a snapshot in memory, the second holder of the part."""
    commit: Natural = 0
    """For a snapshot in memory, the serial under which the segment is stored by now."""

    @property
    def in_memory_at(self) -> list[str]:
        return [each for each in (self.warm_address, self.other_address) if each]

    def stored_as(self, save: SaveId) -> SaveId | None:
        if not save.is_held:
            return save
        return SaveId(save.run, self.commit) if self.commit else None


class Placements(Message):
    placements: list[Placement]
    first_sections: list[int] = []
    """In answer to `Locate`, where each segment begins among the save's sections."""
    unasked: list[str] = []
    """For a group, the warm addresses at which its combiner must find out for itself whether anybody answers."""


class Demand(Message):
    """What a host is about to read. Answered by `Owners`, and sent again until that is ready."""

    restore: RestoreId
    ranks: list[Rank]
    nonce: int
    address: PeerAddress
    """Where the host serves its peers. Empty if it takes no part."""
    runs: bytes | None
    """The packed `DemandedRuns`. None while the host is still planning, which makes the others wait a little longer."""
    hold_seconds: Seconds
    common: Annotated[list[bytes], msgspec.Meta(max_length=COMMON_PARTS_MAX)] = []
    """Further runs, in parts that other hosts are likely to send too."""


class GetOwners(Message):
    """Answered by the whole `Owners`, or by one that is not ready if this leader has no such batch."""

    restore: RestoreId
    batch: int


class Owners(Message):
    """All partitions, with their owners. A host picks its own, and reads all else from storage."""

    is_ready: bool
    partitions: bytes = b""
    addresses: list[str] = []
    """Of the hosts that share. An owner is a position in this list."""
    batch: int = 0
    """Unless it is 0, the two fields before it are left out, and `GetOwners` has them."""
    is_resumed: bool = False
    """These ranks were given the same partitions before, and the owners may already have counted them as readers."""


class Progress(Message):
    """Answered by `Watermark`."""

    restore: RestoreId
    positions: dict[Rank, Natural]
    """Each of these ranks has fetched all its partitions that are due until its position."""


class AwaitWatermark(Message):
    """From an owner that lacks room. Answered by `Watermark`, once that has reached `position` or the time is up."""

    restore: RestoreId
    position: Natural
    hold_seconds: Seconds


class Watermark(Message):
    position: int
    """The position of the slowest rank that is not silent. Nobody will ask again for a partition due by then."""
