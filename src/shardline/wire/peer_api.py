"""What one agent can ask of another. A request says all that is needed, so any agent can stand in for any home."""

from shardline.format.records import SaveId
from shardline.wire.coordinator_api import Placement
from shardline.wire.messages import Message
from shardline.wire.node_api import Extent


class GetBlocks(Message):
    """Answered by `Queued` while the home waits for storage, and then by `Served` with the bytes as its payload."""

    save: SaveId
    placement: Placement
    extent: Extent
    """The blocks of the segment that the home reads in one go, for all who ask."""
    readers: int
    """How many will ask for the extent, at most. It is dropped when all have."""
    share_bytes: int
    """What a home must expect to hold in this restore."""
    wanted: Extent
    strips: bytes | None = None
    """Boxes, at offsets in the segment. If given, only their bytes in the wanted blocks are sent, end to end."""


class Served(Message):
    checksums: bytes
    """The writer's for each block, or the home's for the strips."""


class IsKept(Message):
    """From the coordinator: does this host still have in memory what it uploaded of a save? Answered by `Kept`."""

    save: SaveId


class Kept(Message):
    is_kept: bool
