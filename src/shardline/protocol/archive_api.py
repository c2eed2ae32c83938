"""How the hosts of a launch share the copy of a checkpoint to their archive. The leader only passes the work on."""

import msgspec

from shardline.format.records import Natural, SaveId
from shardline.protocol.coordinator_api import LaunchId, NodeSet, Seconds
from shardline.protocol.copy_api import Copied, Piece
from shardline.protocol.messages import Message


class Round(msgspec.Struct, frozen=True):
    """One try at a copy under one leader."""

    id: int
    archive: str
    source: SaveId
    target: SaveId


class BeginRound(Message):
    """From the archivist, once the copy is open in the archive. Answered by `Done`, unless the launch is fenced."""

    launch: LaunchId
    agent: int
    round: Round
    lacking: dict[Natural, Piece]
    nodes: NodeSet


class FollowRound(Message):
    """From the archivist. Answered by `RoundNews`, once there is any or after `hold_seconds`."""

    launch: LaunchId
    round: int
    nodes: NodeSet
    heard: Natural
    """How many copied pieces it has been told of."""
    hold_seconds: Seconds


class RoundNews(Message):
    copied: Copied | None
    """None if the leader does not know the round."""


class TakeShare(Message):
    """Answered by `Share`. A lane that asks gives its last piece back, unless that is in `copied`."""

    launch: LaunchId
    agent: int
    lane: int
    round: int
    copied: Copied
    wants_more: bool


class Share(Message):
    round: Round | None = None
    """None if no piece is left to take."""
    number: int = 0
    piece: Piece = (0, 0)
    nodes: NodeSet | None = None


class NoteOffer(Message):
    """From the archivist, before it pins a step. The fields are those of `Terms`. Answered by `Done`."""

    launch: LaunchId
    agent: int
    id: Natural
    seen: Natural


class ReportArchive(Message):
    """From the archivist. Answered by `Done`."""

    launch: LaunchId
    agent: int
    identity: int
    """That of the checkpoint whose try has ended, or 0 if the try goes on."""
    trouble: str
    is_refusal: bool = False
    doubt: str = ""
    """Why the archive has last begun to keep more than retention would, unless the job heard that as it started."""


LACKS_EARLIER = "An earlier step is not archived."
"""An archive's trouble begins with this if the latest commit is not affected."""


class ReportEarlier(Message):
    """From the archivist, after each try at a kept or spared step. Answered by `Done`."""

    launch: LaunchId
    agent: int
    finished: int
    """The `ArchiveView.earlier` for which no step is left to try, or 0."""
    trouble: str
    is_final: bool = False
    """Whether another try would not help."""


class AskEarlier(Message):
    """From a host whose worker closes. Answered by `EarlierNews`."""

    launch: LaunchId
    is_retry: bool = False


class EarlierNews(Message):
    is_owed: bool
    """Whether the archivist still has kept or spared steps to try."""
    trouble: str
    is_final: bool


Request = BeginRound | FollowRound | TakeShare | NoteOffer | ReportArchive | ReportEarlier | AskEarlier
