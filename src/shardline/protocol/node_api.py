"""What a storage node can be asked."""

import hashlib
from collections.abc import Iterable
from typing import Annotated, Literal

import msgspec

from shardline.format.records import Natural, SaveId, check_run_name
from shardline.format.segments import Segment
from shardline.format.store import RecordCopy, Serials, Stamp, Term
from shardline.limits import EXTENT_BLOCKS, MESSAGE_BYTES_MAX
from shardline.protocol.messages import Message

Extent = Annotated[tuple[int, ...], msgspec.Meta(min_length=1, max_length=EXTENT_BLOCKS)]
RECORD_BATCH_BYTES = MESSAGE_BYTES_MAX // 4
_KEY_ROUNDS = 512


class Fragment(msgspec.Struct, frozen=True, array_like=True):
    save: SaveId
    segment: Segment
    index: Natural


class PutFragment(Message):
    """The payload is the fragment, streamed a section at a time. `Done` means that it is intact and on disk.

    If the client ends the stream early, the node keeps it as the fragment of a shorter segment that ends there.
    """

    fragment: Fragment
    write_key: Natural = 0
    """A job must show the key that the segment's id was made from, which only the segment's writer knows."""
    is_urgent: bool = False
    """Its host also uploads a lost host's part, so the commit would wait for it alone. It waits only for a buffer."""


def segment_id_for(save: SaveId, write_key: int) -> int:
    """Any job can learn the ids of a committed save, and a node may not know of the commit. So an id opens nothing.

    An id has only 63 bits, so the hash is a slow one.
    """
    salt = f"shardline segment {save.serial} {save.run}".encode()
    return int.from_bytes(hashlib.pbkdf2_hmac("sha256", write_key.to_bytes(8), salt, _KEY_ROUNDS, 8)) >> 1


class GetRecords(Message):
    """Answered by `Done`, with the records of these blocks as its payload."""

    fragment: Fragment
    blocks: Extent


class Inspect(Message):
    """The node checks this fragment, and if need be lists it as damaged. Answered by `Inspected`."""

    fragment: Fragment
    section: Natural | None = None
    """None for all of them."""
    is_for_a_drop: bool = False
    """The caller will delete its own copy if this one is intact. The node refuses while it is about to do the same."""


class Inspected(Message):
    is_intact: bool
    is_gone: bool = False
    """The node has no such file, as after a move. That is no damage."""


class Rebuild(Message):
    """Make this fragment from the others, which are at these pairs of index and address, the best first."""

    fragment: Fragment
    holders: list[tuple[int, str]]
    term: Term
    is_urgent: bool = False
    """The segment could not survive the loss of another domain, so this rebuild yields less to a busy store."""


class Lead(msgspec.Struct, frozen=True, array_like=True):
    """Which leader asks a node to change its records, and which `Origin.life` of that node it means."""

    term: Term
    store_id: str
    life: int


class ListRecords(Message):
    """Answered by `RecordList`, without a look at the disk."""


class TakeTerm(Message):
    """Durably refuse all earlier leaders, and any other with this term's number. Answered by `RecordList`."""

    lead: Lead
    former_ids: list[str] = []
    """A node that has one of these takes the store's new id, whatever its term was."""


class SetRecordAside(Message):
    """The catalog does not know this copy of a run's record. Keep it apart, and never delete its checkpoints."""

    lead: Lead
    key: str
    stamp: Stamp
    is_replaced: bool
    """Whether the leader will send a copy of its own."""


class PutRecordCopies(Message):
    """Store these durably and in order. The store's record comes last, since it says that the node has caught up."""

    lead: Lead
    record_copies: list[RecordCopy]


class DeleteDead(Message):
    """A majority of the voters has stored these serials. Delete the saves that they declare dead."""

    term: Term
    runs: dict[str, Serials]

    def __post_init__(self) -> None:
        for run in self.runs:
            check_run_name(run)


class DropOrphans(Message):
    """Delete these segments of a committed save, which its manifest does not name.

    The node refuses unless it has caught up in this term, and its copy of the run's record lists the save as committed.
    """

    save: SaveId
    term: Term
    segment_ids: list[int]


class DropDuplicates(Message):
    """Delete this fragment if the node at `other_copy` has an intact copy, and is not about to delete that.

    The node checks `term` as it does for `DropOrphans`.
    """

    fragment: Fragment
    term: Term
    other_copy: str
    ticket: int
    """The node's `drop_ticket` when the leader planned this. The leader has confirmed its term since."""
    relies_on: tuple[str, ...] = ()
    """The names of the segment's other holders. The node refuses if its store record says that one is leaving."""


class CancelDrops(Message):
    """Change the `drop_ticket`, which takes no disk. After `Done`, no request with an earlier one deletes anything."""


class GetRecordCopies(Message):
    batch: Natural = 0


class RecordCopies(Message):
    record_copies: list[RecordCopy]
    batches: int = 1
    digest: bytes = b""
    """Of the keys and versions in all batches. Batches belong together only if they have the same."""


def in_batches(record_copies: Iterable[RecordCopy]) -> list[list[RecordCopy]]:
    """Cut the copies, in order, into at least one list. Each fits in a message, as all together may not."""
    batches: list[list[RecordCopy]] = [[]]
    size = 0
    for record_copy in record_copies:
        size += (own := len(msgspec.msgpack.encode(record_copy)))
        if size > RECORD_BATCH_BYTES and batches[-1]:
            batches.append([])
            size = own
        batches[-1].append(record_copy)
    return batches


def batch_of(record_copies: Iterable[RecordCopy], number: int) -> RecordCopies:
    batches = in_batches(ordered := sorted(record_copies, key=lambda each: each.key))
    versions = msgspec.msgpack.encode([(each.key, each.version, each.term_id) for each in ordered])
    return RecordCopies(
        batches[number] if number < len(batches) else [], len(batches), hashlib.sha256(versions).digest()
    )


class Ping(Message):
    """Answered by `Done`, without a look at the disk."""

    padding: bytes = b""
    """It comes back as the answer's payload, which shows that large packets pass both ways."""


class Cursor(msgspec.Struct, frozen=True, array_like=True):
    """How much of a node's index a leader has heard. The leader only hands it back."""

    index_id: int
    began: int
    """The number of the last change when the first page was made. The leader never heard of earlier deletions."""
    heard: int


class PollNode(Message):
    """Answered by `NodeReport`."""

    cursor: Cursor | None = None
    """From the last page that the caller has taken in."""
    uploading: list[SaveId] = []
    """The page includes these saves as last listed. Listing a growing save at every poll would take quadratic time."""
    wanted: list[SaveId] = []
    """The page includes these saves as they are on the disk now, even if the node would not have listed them yet."""
    is_store_busy: bool = False
    """A training job saves or restores, so the node must throttle its rebuilds, including those that have begun."""


class SaveListing(msgspec.Struct, array_like=True, gc=False):
    """What a node holds of one save."""

    save: SaveId
    holding: bytes | None
    """As `protocol.listing` packs it. None if the node has no folder for the save."""


class Page(msgspec.Struct):
    """Some of the changes to a node's saves."""

    save_listings: list[SaveListing] = []
    cursor: Cursor | None = None
    is_first: bool = True
    """The caller must forget what it has heard before."""
    is_last: bool = True
    """The caller has now heard of every save."""


class Traffic(msgspec.Struct):
    data_requests: int = 0
    bytes_in: int = 0
    bytes_out: int = 0


class Origin(msgspec.Struct, frozen=True):
    """Which store a node's disk belongs to, and which of that store's leaders it follows."""

    store_id: str | None = None
    term: Term = Term()
    """The newest that the node has taken."""
    caught_up_in: Term | None = None
    """The term of its copy of the store's record. None if it is empty or has lost a file, and so has no vote."""
    catalog: tuple[str, ...] = ()
    """Where the store's catalog is, as far as the node knows."""
    life: int = 0
    """Random. It is new when the node starts, and when it finds that it has lost a file."""
    written_in: Term | None = None
    """The newest term among its copies. It shows a clone's disk even if that has lost a file."""


class RecordList(Message):
    origin: Origin
    stamps: dict[str, Stamp]


class SetAside(msgspec.Struct, frozen=True):
    file: str
    """Its name in the node's folder aside/."""
    run: str
    serials: tuple[int, ...]


class GetOrigin(Message):
    """Answered by `OriginReply`, without a look at the disk."""


class OriginReply(Message):
    origin: Origin


DiskFaultKind = Literal["slow", "full", "failing", "hung", "unreadable"]
"""With the first four, what is on the disk can still be read. A node with an unreadable disk counts as down."""


class DiskFault(msgspec.Struct, frozen=True):
    kind: DiskFaultKind
    detail: str
    """Continues a sentence that begins with "The disk"."""

    def describe(self, node: str) -> str:
        return f"The disk of {node} {self.detail}"


class NodeReport(Message):
    name: str
    origin: Origin
    page: Page
    traffic: Traffic
    free_bytes: int
    total_bytes: int
    domain: str = ""
    """The failure domain that the node was started in."""
    address: str = ""
    """The address that the node announces."""
    process_id: int = 0
    """Random, and new at each start."""
    disk_fault: DiskFault | None = None
    unissued_bytes: int = 0
    """What lies in the folders of saves that none of the node's record copies has issued."""
    coordinators: list[str] = []
    """The addresses in the node's `--store`."""
    set_aside: list[SetAside] = []
    drop_ticket: int = 0
    """What `DropDuplicates` must show. It is new at each start, and after each `CancelDrops`."""
