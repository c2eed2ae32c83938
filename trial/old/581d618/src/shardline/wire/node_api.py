"""What a storage node can be asked."""

from typing import Annotated

import msgspec

from shardline.format.records import Note, SaveId
from shardline.format.segments import Segment
from shardline.wire.messages import Message

Natural = Annotated[int, msgspec.Meta(ge=0)]


class Fragment(msgspec.Struct, frozen=True, array_like=True):
    save: SaveId
    segment: Segment
    index: Natural


class PutFragment(Message):
    """The payload is the fragment. `Done` means that it is intact and on disk."""

    fragment: Fragment


class GetRecords(Message):
    """Answered by `Done`, with the records of blocks [first, stop) as its payload."""

    fragment: Fragment
    first: Natural
    stop: Natural


class Inspect(Message):
    """A reader doubts this fragment. The node checks it, and if need be lists it as damaged."""

    fragment: Fragment


class KeepNotes(Message):
    """Keep these durably, in order, and delete the saves that they declare dead."""

    notes: list[Note]


class GetNotes(Message):
    pass


class Notes(Message):
    notes: list[Note]


class Survey(Message):
    known_stamps: list[str]
    """Of the shelves whose contents the caller has already."""


class Shelf(msgspec.Struct, array_like=True):
    """What a node holds of one save, as pairs of segment id and fragment index."""

    save: SaveId
    stamp: str
    """Changes whenever the contents do."""
    intact: list[tuple[int, int]] | None
    """None if the stamp is known."""
    damaged: list[tuple[int, int]]


class Traffic(msgspec.Struct):
    data_requests: int = 0
    bytes_in: int = 0
    bytes_out: int = 0


class Inventory(Message):
    name: str
    store_id: str | None
    note_versions: dict[str, int]
    shelves: list[Shelf]
    traffic: Traffic
    free_bytes: int
