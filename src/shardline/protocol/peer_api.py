"""What one agent can ask of another. A request says all that is needed, so any agent can replace an owner."""

from bisect import bisect_right
from collections.abc import Iterator, Sequence
from typing import Annotated

import msgspec

from shardline.format.parsing import require
from shardline.format.records import Natural, SaveId
from shardline.format.segments import Address, RandomId, Segment
from shardline.limits import BLOCK_BYTES, SECTION_BYTES
from shardline.objects.interface import PIECE_BYTES_MAX
from shardline.plan.restore.fetches import BlockRun, by_section
from shardline.protocol.census import Holding
from shardline.protocol.coordinator_api import Fingerprints, HostSave, LaunchId, RestoreId, Seconds, SnapshotStatus
from shardline.protocol.messages import Message
from shardline.protocol.restore_api import Placement

RunList = Annotated[tuple[BlockRun, ...], msgspec.Meta(min_length=1, max_length=1 << 16)]


class Partition(msgspec.Struct, frozen=True, array_like=True):
    """Blocks that their owner reads from storage once, and caches until all their readers have been served."""

    runs: RunList
    readers: int
    due: int = 0
    """Readers ask for an owner's partitions in rising order of this value."""
    patience: Seconds = 0.0
    """How long an owner whose cache is full waits for the partition's next reader."""
    due_until: Natural = 0
    restore: RestoreId | None = None
    """Once the `Watermark` of this restore has reached `due_until`, the partition has no more readers."""
    is_column: bool = False
    """Its owner is a relay (plan/restore/relays.py), and must know its own plan before it loads anything."""


class Segments(msgspec.Struct, array_like=True):
    """Some segments of a save, in order of address."""

    placements: list[Placement]
    first_sections: list[int]

    def around(self, runs: Sequence[BlockRun]) -> "Segments":
        spans = (range(self._row_of(start), self._row_of(stop - 1) + 1) for start, stop in runs)
        rows = dict.fromkeys(row for span in spans for row in span)
        return Segments([self.placements[row] for row in rows], [self.first_sections[row] for row in rows])

    def cut(self, runs: Sequence[BlockRun], out: memoryview) -> Iterator[tuple[Segment, tuple[int, ...], memoryview]]:
        """`out` has the runs end to end. Yield each section's part of it, without what a short last block leaves."""
        for some in by_section(runs):
            placement, blocks = self.find(some)
            yield placement.segment, blocks, out[: placement.segment.plain_size(blocks)]
            out = out[len(blocks) * BLOCK_BYTES :]

    def placement_at(self, address: int) -> Placement:
        return self.placements[self._row_of(address)]

    def find(self, runs: Sequence[BlockRun]) -> tuple[Placement, tuple[int, ...]]:
        """Return the segment that has these runs of one section, and the numbers of their blocks in it."""
        row = self._row_of(runs[0][0])
        base, blocks = self.first_sections[row] * SECTION_BYTES, list[int]()
        for start, stop in runs:
            blocks += range((start - base) // BLOCK_BYTES, (stop - base) // BLOCK_BYTES)
        require(blocks[-1] in self.placements[row].segment.blocks, "the segment has no such block")
        return self.placements[row], tuple(blocks)

    def _row_of(self, address: int) -> int:
        row = bisect_right(self.first_sections, address // SECTION_BYTES) - 1
        require(0 <= row < len(self.placements), "no segment has that address")
        return row


class GetBlocks(Message):
    """Answered by `Queued` while the owner waits for storage, and then by `Served` with the bytes as its payload."""

    save: SaveId
    segments: Segments
    """At least the segments that contain the wanted blocks. An owner takes their holders only from the leader."""
    partition: Partition
    wanted: RunList
    """The runs of the partition to send."""
    portion: float
    """What fraction this request is of all that its reader asks of the partition. A reader's portions add up to 1."""
    strips: bytes | None = None
    """If given, only their bytes in the wanted runs are sent, end to end."""
    if_in_memory: bool = False
    """The host is asked as a holder of the sealed part. If it is none, it says so, and fetches nothing."""


class Served(Message):
    checksums: bytes
    """For whole blocks, the checksums that their writer made. For strips, one that the owner has made."""


class Seal(msgspec.Struct):
    """All that a commit needs of a host's part, besides its bytes and their checksums. The owner makes it once."""

    id: RandomId
    size: Address
    plan_digest: bytes
    """The plan that has chosen the part's bytes from those that the host has staged."""
    layout: bytes
    fingerprints: Fingerprints
    summary: HostSave
    """What the owner has told the leader of the part."""
    runs: bytes = b""
    """Where each tensor's items are in the part (tiers/measuring.py), so that any holder can take their figures."""
    may_be_nan: tuple[str, ...] = ()


class BeginMirror(Message):
    """Answered by `Done` once the partner has room for the part."""

    launch: LaunchId
    status: SnapshotStatus
    seal: Seal
    is_for_a_disk: bool = False
    """It comes in pieces that are small enough to pass through a buffer, so the partner may put it on its disk."""


class PutMirror(Message):
    """One piece of a sealed part is the payload. Answered by `Done` once the partner has checked it."""

    launch: LaunchId
    seal: RandomId
    address: Address
    checksums: bytes


class IsWarm(Message):
    """Does this host still have in memory what it uploaded of a save? Answered by `Warm`.

    The coordinator asks this. So does an agent that only wants to know whether a silent peer is back.
    """

    save: SaveId


class Warm(Message):
    is_warm: bool


class Asker(msgspec.Struct, frozen=True):
    """A run's leader in a folder or a bucket."""

    store: str
    term: int
    leader: int


class AskHolding(Message):
    """A census of a host that does not call the leader. Answered by `Told`.

    This and `Invite` are all that the `roster_token` of one of the run's launches may ask.
    """

    launch: LaunchId
    asker: Asker | None = None


class Told(Message):
    holding: Holding = Holding()
    host: str = ""
    folder: int | None = None
    """The agent's `LaunchMember.memory_folder`, if nothing of that launch is in this agent or in its folders."""
    may_be_shut_out: bool = False
    """Whether the storage fails this agent or the leader that it follows."""


class Invite(Message):
    """A leader's way in for a holder whose key the storage refuses, which can find no leader. Answered by `Done`."""

    launch: LaunchId
    store: str
    seat: str
    token: str


class PutSegment(Message):
    """Store this for a holder whose key is refused (agent/relay.py). Answered by `Done` once it is durable."""

    launch: LaunchId
    name: str
    sizes: Annotated[list[Annotated[int, msgspec.Meta(gt=0, le=PIECE_BYTES_MAX)]], msgspec.Meta(min_length=1)]
    address: str
    """The holder's."""


class GetPiece(Message):
    """Answered by `Done`, with that piece of a `PutSegment` as its payload."""

    launch: LaunchId
    name: str
    number: Natural
