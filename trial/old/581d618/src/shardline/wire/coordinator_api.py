"""What the coordinator can be asked.

For each launch, an agent `Tell`s all that is true on its host, and `Watch`es all that has been decided.
Neither is a stream of events, so a lost message or a new leader needs no care: the agent tells it again.
"""

import msgspec

from shardline.format.manifest import Root
from shardline.format.records import Attempt, Pin, SaveId, Verdict
from shardline.format.segments import Segment
from shardline.wire.messages import Failure, Message


class LaunchId(msgspec.Struct, frozen=True, array_like=True):
    run: str
    token: str


class Member(msgspec.Struct, omit_defaults=True):
    nonce: int
    """Tells this worker from another that claims its rank."""
    rank: int
    world_size: int
    read_only: bool
    keep_last: int
    epoch: int = 0
    """Zero until the worker is admitted."""
    restores_done: int = 0
    left: bool = False


class Upload(msgspec.Struct, frozen=True):
    """Every rank has staged this attempt and the layouts fit together: hosts may upload."""

    attempt: Attempt
    serial: int
    plan_digest: bytes


class Report(msgspec.Struct):
    """A host's uploads are durable."""

    upload: Upload
    segments: list[Segment]
    samples: bytes


class HostSave(msgspec.Struct, omit_defaults=True):
    attempt: Attempt
    ranks: list[int]
    """Those that have staged it."""
    seconds_left: float
    late: bool
    """All of `ranks` missed the attempt before, so they may be alone in this one."""
    layout_digest: bytes | None = None
    """Given once every worker on the host has staged."""
    report: Report | None = None


class Tell(Message):
    launch: LaunchId
    epoch: int
    members: list[Member]
    saves: list[HostSave] = []
    refusals: list[Verdict] = []
    restores: dict[int, int | None] = {}
    """The step asked for, by the restore's number."""
    layouts: dict[bytes, bytes] = {}
    asks_who_is_absent: bool = False


class Told(Message):
    session: int
    epoch: int
    admitted: list[int] = []
    refused: dict[int, Failure] = {}
    """Both by nonce."""
    absent: str = ""
    """The ranks that have yet to join."""
    unknown_layouts: list[bytes] = []


class Watch(Message):
    """Answered once the view differs from this one, or after `hold_seconds`."""

    launch: LaunchId
    session: int
    version: int
    hold_seconds: float
    workers_are_alive: bool


class NodeSet(msgspec.Struct, frozen=True):
    up: tuple[str, ...]
    total: int


class View(msgspec.Struct):
    session: int
    """Changes when the coordinator has forgotten what it was told."""
    version: int
    joining_is_over: bool
    fenced: str
    """Why this launch can commit nothing more, if so."""
    upload: Upload | None
    nodes: NodeSet
    verdicts: list[Verdict]
    restores: int
    pins: list[Pin]


class Watched(Message):
    view: View | None
    """None if nothing has changed."""


class GetShare(Message):
    launch: LaunchId
    plan_digest: bytes
    layout_digest: bytes


class HostShare(Message):
    uploads: bytes
    """A bit for each box of the host's layout."""
    first_segment: int


class GetPages(Message):
    """Of a manifest. Asking for none gives its root."""

    save: SaveId
    numbers: list[int]


class Pages(Message):
    pages: list[bytes]
    root: Root | None = None


class Locate(Message):
    save: SaveId
    segment_numbers: list[int]


class Placement(msgspec.Struct, array_like=True):
    segment: Segment
    holders: list[tuple[int, str]]
    """Pairs of fragment index and node address, the most promising first."""


class Placements(Message):
    placements: list[Placement]


class ListSteps(Message):
    run: str


class Steps(Message):
    steps: list[int]


class Announce(Message):
    """From a storage node."""

    name: str
    address: str


class IsLeading(Message):
    """From a standby. Answered by `Done` if so."""


class ListCheckpoints(Message):
    pass


class CheckpointInfo(msgspec.Struct):
    run: str
    step: int
    bytes: int
    world_size: int
    tolerates: int


class Checkpoints(Message):
    checkpoints: list[CheckpointInfo]


class GetStatus(Message):
    pass


class NodeInfo(msgspec.Struct):
    name: str
    address: str
    up: bool
    free_bytes: int
    data_requests: int
    bytes_in: int
    bytes_out: int


class Status(Message):
    leader: str
    nodes: list[NodeInfo]
    catalog_writes: int


class Recover(Message):
    """Rebuild the catalog from the nodes' notes. Answered by `Recovered`."""

    force: bool


class Recovered(Message):
    runs: list[str]
