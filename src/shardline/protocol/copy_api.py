"""What the two stores of a copy are asked. A job's token will do, and each request is safe to repeat."""

from typing import Literal

import msgspec

from shardline.format.records import Checkpoint, Natural, Retention, SaveId, Step
from shardline.format.segments import Segment
from shardline.protocol.coordinator_api import NodeSet
from shardline.protocol.messages import Message

Copied = dict[Natural, tuple[Segment, ...]]
"""By the number of a piece, the target's segments that hold its bytes."""
Piece = tuple[Natural, Natural]
"""The unit of a copy: these sections of the save, from the first to before the second. They lie in one segment."""
Purpose = Literal["copy", "archive", "overwrite"]
"""The last is an archive whose job was started with `overwrite`."""


class LocateManifest(Message):
    """Answered by the `Placements` of the manifest's own segments."""

    save: SaveId


class GetHistory(Message):
    """Answered by `History`."""

    run: str


class History(Message):
    id: Natural
    """As `Run.history`. It is 0 if the run has no checkpoint."""
    retention: Retention
    latest: Step | None


class Offer(msgspec.Struct, frozen=True):
    checkpoint: Checkpoint
    """As its source has it."""
    history: History
    purpose: Purpose


class OpenCopy(Message):
    """Answered by `CopyState`. If an earlier copy of that checkpoint is unfinished, this goes on with it."""

    run: str
    offer: Offer


class NoteCopy(Message):
    """Record these segments for a later try. Answered by `CopyState`, which then lists none."""

    save: SaveId
    copied: Copied


class CommitCopy(Message):
    """Answered by `CopyState`."""

    save: SaveId
    offer: Offer
    segments: list[Segment]
    manifest: tuple[Segment, ...]


class CopyState(Message):
    serial: int
    is_committed: bool
    is_latest: bool
    nodes: NodeSet
    copied: Copied = {}


ToTarget = OpenCopy | NoteCopy | CommitCopy
