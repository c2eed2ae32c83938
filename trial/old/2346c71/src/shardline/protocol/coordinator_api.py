"""What the coordinator can be asked.

For each launch, an agent sends the whole state of its host in `HostStatus`, and long-polls the leader's decisions with
`Watch`. Both carry state and not events, so after a lost message or a change of leader the agent just repeats it.
"""

import enum
from typing import Annotated, Literal

import msgspec

from shardline.format.manifest import ManifestHeader
from shardline.format.records import (
    Attempt,
    Checkpoint,
    GivenPin,
    Natural,
    OtherRestores,
    Pin,
    ResumePoint,
    SaveId,
    SaveOutcome,
    Step,
)
from shardline.format.segments import Segment
from shardline.format.timeline import NAME_LENGTH_MAX, HostTrace, Kind
from shardline.limits import HEARTBEAT_VALID_SECONDS_MAX, LAUNCH_CHARACTERS_MAX, RELAY_SECONDS_MAX, WORLD_SIZE_MAX
from shardline.protocol.messages import Failure, Message
from shardline.protocol.node_api import Origin

Rank = Annotated[int, msgspec.Meta(ge=0, lt=WORLD_SIZE_MAX)]
WorldSize = Annotated[int, msgspec.Meta(ge=1, le=WORLD_SIZE_MAX)]
Seconds = Annotated[float, msgspec.Meta(ge=-1e10, le=1e10)]
"""The bounds also reject NaN, on which no timer would ever fire."""
PeerAddress = Annotated[str, msgspec.Meta(max_length=300)]


class LaunchId(msgspec.Struct, frozen=True, array_like=True):
    run: str
    token: Annotated[str, msgspec.Meta(min_length=1, max_length=LAUNCH_CHARACTERS_MAX)]


class LaunchMember(msgspec.Struct, omit_defaults=True):
    nonce: int
    """Tells this worker from another that claims its rank."""
    rank: Rank
    world_size: WorldSize
    read_only: bool
    keep_last: Annotated[int, msgspec.Meta(ge=1)] | None = None
    """Like the other options of retention, it is None if the launch follows the run."""
    epoch: int = 0
    """Zero until the worker is admitted."""
    restores_done: int = 0
    rolled_back: Natural = 0
    """How many restores the rank had made when one last returned. That discards the snapshots from before it."""
    left: bool = False
    keep_every: Natural | None = None
    keep_hourly: Natural | None = None
    keep_daily: Natural | None = None
    overwrite: bool = False
    is_import: bool = False
    """An import has its own check in `require_continuation`. It retires nothing and leaves retention alone."""
    commit_every: Seconds = 1200
    save_deadline: Seconds = 600
    mirror: bool = True
    is_closing: bool = False
    """The worker waits for the newest snapshot to be committed, and will then leave."""
    restores_begun: int = 0
    """Counted by the agent. A restore that raised before it asked the agent shows only in `restores_done`."""
    last_pin: GivenPin | None = None
    is_returning: bool = False
    """Its restore has filled the state, and waits for `Launch.returning`. This is set by the agent."""
    has_closed: bool = False
    """Unlike `left`, this is final."""
    has_hung_up: bool = False
    """It has left only since its connection failed, so it will call again unless it dies first."""
    awaits_rescue: bool = True
    """False for `verify`, which only looks at what is committed, and so need not wait for another launch's work."""


class UploadGrant(msgspec.Struct, frozen=True):
    """Every rank has staged this attempt and the layouts fit together: hosts may upload."""

    attempt: Attempt
    serial: int
    plan_digest: bytes


class UploadResult(msgspec.Struct):
    """A host's uploads are durable."""

    upload: UploadGrant
    segments: list[Segment]
    samples: bytes
    warm_address: PeerAddress
    """The address at which the host serves these segments from its warm cache. Empty if it does not."""
    deviations: dict[int, dict[Rank, bytes]] = {}
    """`samples` has each bundle as its first rank holds it. These are the copies that differ, by bundle and rank."""


Fingerprints = tuple[bytes, dict[int, dict[Rank, bytes]]]
"""The `samples` and `deviations` of a part."""
SnapshotOutcome = Literal["held", "staged"]


class SnapshotStatus(msgspec.Struct, frozen=True, array_like=True):
    """Every rank has staged this snapshot. Hosts and workers remember that, and repeat it to the next leader."""

    attempt: Attempt
    sequence: Natural
    outcome: SnapshotOutcome | None = None
    """None while it is being mirrored."""


class PartFailure(msgspec.Struct, frozen=True):
    """A host cannot do its part, but only the leader can know whether that fails the save."""

    outcome: SaveOutcome
    serial: int | None = None
    """The upload that has failed, or None if the host's copy is of no more use at all."""


class HostSave(msgspec.Struct, omit_defaults=True):
    attempt: Attempt
    ranks: Annotated[list[Rank], msgspec.Meta(min_length=1)]
    """Those that have staged it."""
    seconds_left: Seconds
    latecomers: int
    """How many of them missed the previous attempt. The other ranks may never join them in this one."""
    resumed: Annotated[list[tuple[ResumePoint, ...]], msgspec.Meta(min_length=1)]
    """What each of them has resumed from, without repeats."""
    layout_digest: bytes | None = None
    """Given once every worker on the host has staged."""
    report: UploadResult | None = None
    host_trace: HostTrace | None = None
    renews: bool = False
    """Whether `seconds_left` may extend the deadline. Otherwise it can only shorten it."""
    sequence: Natural = 0
    """How many saves and snapshots the first of the ranks had begun, this one included."""
    failure: PartFailure | None = None
    status: SnapshotStatus | None = None
    is_mirror: bool = False
    """Whether the ranks belong to another host, and this host only holds a mirror of their part."""
    has_mirror_failed: bool = False
    is_urgent: bool = False
    """The agent has been told to stop, and waits for this save or snapshot to be committed."""
    stall_seconds: float = 0
    """The longest that the call has held up any of the ranks."""
    other_restores: dict[Rank, OtherRestores] = {}
    """Those of each rank that has any."""
    fingerprints: Fingerprints | None = None
    """A snapshot's. They come with its `layout_digest`, until the host hears that the snapshot is whole."""
    asks_to_park: bool = False
    """The snapshot lacks other hosts, and this one may soon need its memory, or has freed it after uploading it."""


class SlowHost(msgspec.Struct):
    """A host that a save in flight is waiting for."""

    host: str
    ranks: str
    doing: str
    seconds: float


class HostStatus(Message):
    launch: LaunchId
    epoch: int
    members: list[LaunchMember]
    saves: list[HostSave] = []
    refusals: list[SaveOutcome] = []
    restores: dict[Natural, Step | None] = {}
    """The step asked for, by the restore's number."""
    layouts: dict[bytes, bytes] = {}
    asks_who_is_absent: bool = False
    host: Annotated[str, msgspec.Meta(max_length=NAME_LENGTH_MAX)] = ""
    """The agent's name, for people to read."""
    rewinds: set[Natural] = set()
    """Those of `restores` that also make their step the latest."""
    agent: int = 0
    """A random number, which tells this agent from one that it has replaced."""
    address: PeerAddress = ""
    """Where the agent takes mirrors. Empty if it takes no connections from its peers."""
    old_refusals: Natural = 0
    """How many of the first `refusals` an earlier leader has heard, and so has already logged and counted."""
    seconds_since_commit: Seconds = 0
    """Before the first commit, since the launch began here. A new leader times the next commit from this."""
    released: list[Attempt] = []
    """Snapshots that the leader still lists, but that a deposed leader has let this host drop. None can be uploaded."""
    forgotten_until: tuple[int, Step] = (-1, 0)
    """A count of restores and a step. Up to there the host may have refused attempts that it no longer remembers."""
    number: Natural = 0
    """It rises with each status of the agent. One whose call has timed out may still arrive, after later ones."""

    def __post_init__(self) -> None:
        outcomes = [*self.refusals, *(save.failure.outcome for save in self.saves if save.failure)]
        if any(each.status not in ("skipped", "failed") or each.warnings for each in outcomes):
            raise ValueError("Only the coordinator speaks of a commit")


class HostStatusReply(Message):
    session: int
    epoch: int
    admitted: list[int] = []
    refused: dict[int, Failure] = {}
    """The workers in `admitted` and `refused` are named by their nonces."""
    absent: str = ""
    """The ranks that have yet to join."""
    unknown_layouts: list[bytes] = []
    run_has_checkpoints: bool = False
    must_repeat: bool = False
    """The record does not yet say that this host's ranks have closed, so the next leader would have to hear of it."""


class Watch(Message):
    """Answered once the view differs from this one, or after `hold_seconds`."""

    launch: LaunchId
    session: int
    version: int
    hold_seconds: Seconds
    workers_are_alive: bool
    agent: int = 0
    worker_silence: dict[Rank, Seconds] = {}
    """For each rank that is connected, for how long the agent had not heard from it when the last answer came."""
    last_answered_at: float = 0
    """It repeats `answered_at` of the last answer, so the leader knows how old this request can be."""
    uploaded: tuple[Natural, Natural] = (0, 0)
    """The serial of the upload that the host last heard of, and how many bytes of it the nodes have taken."""
    is_cut_off_from_nodes: bool = False
    """The host finds this out only while a rescue depends on it."""
    untold_seconds: Seconds = 0
    """The age of the host's oldest news that no `HostStatus` has delivered yet."""


class Use(enum.IntEnum):
    """How readily a node is given some kind of work. The larger value is the stricter."""

    YES = 0
    LAST = 1
    """Only if the work cannot do without it, as when a stripe would be narrower."""
    LAST_RESORT = 2
    """Likewise, and only if the nodes that are `LAST` are not enough."""
    NO = 3


class NodeRow(msgspec.Struct, frozen=True, array_like=True):
    """What a host must know of one node to write to it."""

    domain: str
    weight: int = 1
    """The size of its disk, in percent of the largest. It is less if the disk lacks room for the next four saves."""
    use: Use = Use.YES
    disk_trouble: str = ""
    """A sentence if its disk is sick. The queue in front of such a disk may never move, so nobody waits for it."""


class NodeSet(msgspec.Struct, frozen=True, omit_defaults=True):
    rows: dict[str, NodeRow]
    """By address. A node that saves must not use is listed only if its disk is sick, so that an error can say so."""
    total: int
    """How many failure domains the code is chosen for. More may be up, or fewer."""
    nearly_full: tuple[str, ...] = ()
    """The nodes whose weight is less for lack of room."""

    def domains_by_node(self, at_worst: Use = Use.LAST_RESORT) -> dict[str, str]:
        return {node: row.domain for node, row in self.rows.items() if row.use <= at_worst}

    def weights(self) -> dict[str, int]:
        return {node: row.weight for node, row in self.rows.items()}

    def offers(self, node: str) -> bool:
        return node in self.rows and self.rows[node].use != Use.NO

    def is_sick(self, node: str) -> bool:
        return node in self.rows and bool(self.rows[node].disk_trouble)


class CommitFailure(msgspec.Struct, frozen=True):
    """The last time that a snapshot's commit failed in the background."""

    id: int
    """Random, since one snapshot can fail twice."""
    outcome: SaveOutcome
    needs_operator: bool = False
    """Further tries will fail too until an operator acts, so `close` does not wait for them."""


class Successor(msgspec.Struct, frozen=True):
    """A newer job has joined the run, and will want to restore from this launch's memory."""

    steps: tuple[int, ...]
    """Those that it is reading now."""


class LaunchView(msgspec.Struct):
    session: int
    """A random id of the leader's `LaunchState`. When it changes, the host must send its status again."""
    version: int
    joining_is_over: bool
    fenced: str
    """Why this launch can commit nothing more, if so."""
    upload: UploadGrant | None
    nodes: NodeSet
    outcomes: list[SaveOutcome]
    restores: int
    unasked: list[int]
    pins: list[Pin]
    awaits_upload: bool
    """The launch's next restore is waiting for another launch's save or snapshot."""
    snapshots: list[SnapshotStatus] = []
    """The snapshots that hosts must keep. When one is no longer needed, its outcome moves to `outcomes`."""
    mirroring: Attempt | None = None
    fallbacks: list[bytes] = []
    """The parts of `upload`, by layout digest, that a partner must upload because their own host is not doing so."""
    snapshot_commit: SaveOutcome | None = None
    """The launch's last commit, if that was of a snapshot."""
    commit_failure: CommitFailure | None = None
    successor: Successor | None = None
    is_forgotten: bool = False
    """The catalog has no record of the launch, so it can pin nothing for a restore."""
    barred_sequence: int = 0
    """An agent that must stop does not wait for this snapshot or for older ones.

    It would replace a kept step, or it waits for silent hosts.
    """
    is_upload_parked: bool = False
    """The upload stays open though some hosts fail at it, so those must try again by themselves."""
    summons: int = 0
    """A change ends the hosts' held calls, so that their next ones tell somebody who waits that they have no news."""
    returning: int = 0
    overtaken: int = 0
    """These two are as in the launch's record."""
    hindrance: str = ""
    """What the restore in `awaits_upload` waits for, unless that is making progress."""


class Watched(Message):
    view: LaunchView | None
    """None if nothing has changed."""
    partner: str = ""
    """The address to which this host must send its part of the snapshot named in `view.mirroring`."""
    answered_at: float = 0
    """By the leader's clock."""
    time_counts: bool = False
    """Whether the store is serving, while nobody waits for the launch's snapshots and their commit gets no further."""
    is_stranded: bool = False
    """A snapshot needs other hosts, which do not reach the store."""


class GetUploadAssignment(Message):
    launch: LaunchId
    plan_digest: bytes
    layout_digest: bytes


class UploadAssignmentReply(Message):
    uploads: bytes
    """A bit for each row of the host's layout, which is set if the host must upload that box."""
    hashes: bytes
    """The same, for the boxes that the agent must hash because they have copies."""
    first_segment: int


class GetManifestHeader(Message):
    """Answered by `ManifestHeaderReply`."""

    save: SaveId


class ManifestHeaderReply(Message):
    header: ManifestHeader


class GetPages(Message):
    save: SaveId
    numbers: list[Natural]


class GetListings(Message):
    """Answered by the `Pages` that list the chunks of these buckets."""

    save: SaveId
    keys: bytes
    """Rising, as little-endian int64."""


class Pages(Message):
    pages: list[bytes]


class Locate(Message):
    """Answered by the `Placements` of the segments that contain these sections, in order of address."""

    save: SaveId
    sections: list[tuple[Natural, Natural]]
    """Ranges, each from its first section to before its second number, and in order."""


class Placement(msgspec.Struct, array_like=True):
    segment: Segment
    holders: list[tuple[int, str]]
    """Pairs of fragment index and node address, the most promising first."""
    warm_address: str = ""
    """An agent that had the segment in memory a moment ago."""
    is_complete: bool = True
    """False while a node is silent, since that node may hold fragments which are not listed here."""


class Placements(Message):
    placements: list[Placement]
    first_sections: list[int] = []
    """In answer to `Locate`, where each segment begins among the save's sections."""


class RestoreId(msgspec.Struct, frozen=True, array_like=True):
    launch: LaunchId
    number: Natural
    world_size: WorldSize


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


class Owners(Message):
    """The partitions that a host reads from or owns, with their owners. The host reads all else from storage."""

    is_ready: bool
    partitions: bytes = b""
    candidates: bytes = b""
    """For each row of the partitions, its owner and then its fallbacks, as positions in `addresses`."""
    addresses: list[str] = []
    is_resumed: bool = False
    """These ranks were given the same partitions before, and the owners may already have counted them as readers."""


class Progress(Message):
    """These ranks have fetched all their partitions that are due until `position`. Answered by `Watermark`.

    The leader holds its answer until every rank has got that far. An owner that is only asking names no ranks.
    """

    restore: RestoreId
    ranks: list[Rank]
    position: Natural
    hold_seconds: Seconds = 0.0


class Watermark(Message):
    position: int
    """The position of the slowest rank that is not silent. Nobody will ask again for a partition due by then."""


class ListSteps(Message):
    run: str


class Steps(Message):
    steps: list[int]


class Find(Message):
    """Like a restore, but it pins nothing. Answered by `Found`."""

    run: str
    step: int | None


class Found(Message):
    checkpoint: Checkpoint


class OperationId(msgspec.Struct, frozen=True, array_like=True):
    """A save or a restore."""

    launch: LaunchId
    kind: Kind
    step: int
    number: int
    """The number of the save's attempt, or of the restore."""
    restores: int = 0
    """For a save, `Attempt.restores`."""


class PutTrace(Message):
    """A host's part in a restore or a failed save. Answered by `Done`, and never sent again."""

    operation: OperationId
    host_trace: HostTrace


class GetTrace(Message):
    """The last restore or failed save of a run. Answered by `TraceReply`."""

    run: str
    kind: Kind


class TraceReply(Message):
    timeline: bytes


class Describe(Message):
    save: SaveId


class Described(Message):
    codes: dict[str, int]
    """How many segments there are of each, such as "4+2"."""
    timeline: bytes


class NodeHeartbeat(Message):
    """From a storage node."""

    name: str
    address: str
    origin: Origin
    coordinators: list[str]
    """The addresses in the node's `--store`."""
    domain: str
    process_id: int


class NodeHeartbeatReply(Message):
    is_drained: bool | None
    """None while the leader cannot know."""
    nodes: int = 0
    """How many nodes the leader has. In a large store, each node sends its heartbeats less often."""
    was_down: bool = False
    """The node was down when its drain ended, and so keeps its files."""


class Heartbeat(Message):
    """From a host that has workers, to every coordinator. Answered by `Heard`."""

    host: int
    """A random number, since hosts' names need not differ."""
    valid_seconds: Annotated[float, msgspec.Meta(ge=0, le=HEARTBEAT_VALID_SECONDS_MAX)]


class Heard(Message):
    is_leader: bool


CALLERS_MAX = 32


class Relay(Message):
    """From a client that cannot reach the leader, to a standby that can. Answered by `Relayed`."""

    request: bytes
    silence_seconds: Annotated[float, msgspec.Meta(ge=0, le=RELAY_SECONDS_MAX)]
    is_passed_on: bool = False
    """Only one hop is allowed, or two standbys that took each other for the leader would pass it back and forth."""
    callers: Annotated[list[int], msgspec.Meta(max_length=CALLERS_MAX)] = []
    """The `process_id` of some nodes that have called the standby. They show that it is of the leader's store."""


class Relayed(Message):
    reply: bytes


class CandidateInfo(msgspec.Struct):
    """How well a standby is connected."""

    address: str
    nodes: list[str] = []
    hosts: int = 0
    has_stepped_down_lately: bool = False


class IsLeading(Message):
    """From a standby. Answered by `Done`, unless the leader steps down in its favour."""

    standby: CandidateInfo | None = None


class FindProbe(Message):
    """From a standby that has just written this probe to its catalog. Answered by `Done` if the leader sees it too."""

    name: str


class WhichStore(Message):
    """From a client that has been given several coordinators. Standbys answer it too."""


class ThisStore(Message):
    store_id: str | None
    """None if the coordinator does not know, or serves none."""


class ListCheckpoints(Message):
    pass


class CheckpointInfo(msgspec.Struct, omit_defaults=True):
    run: str
    step: int
    bytes: int
    world_size: int
    tolerates: int | None
    """How many failure domains the checkpoint can lose. None until a new leader has worked that out."""
    kept: bool = False
    rescued: bool = False
    reasons: list[str] | None = None
    """Why retention keeps it, or None if only `keep_last` does. With an empty list, a job's next commit retires it."""
    committed_at: float = 0
    """In seconds since 1970, by the leader's clock. It is 0 for a checkpoint that is older than this field."""


class Checkpoints(Message):
    checkpoints: list[CheckpointInfo]
