"""What the leader knows of one storage node, and what it concludes about the node's health.

There are three observers, because each sees what the others cannot: the node times its disk, the leader times its
polls, and the hosts time their transfers. Only `conclude_health` turns what they saw into what a node is used for.
"""

import asyncio
import enum
import math
from collections import Counter, deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import lru_cache
from typing import NamedTuple

from shardline.format.records import STORE_KEY, TERM_SHIFT, RecordCopy, SaveId, Term
from shardline.format.segments import RECORDS_BYTES_MAX
from shardline.limits import CONTROL_SECONDS, LATE_NODE_SECONDS, NODE_POLL_SECONDS, RESERVED_BYTES, SEGMENT_SECTIONS_MAX
from shardline.protocol.coordinator_api import Use
from shardline.protocol.node_api import Cursor, DiskFault, NodeReport, Tenure
from shardline.rpc.config import named
from shardline.runtime import clock

_ANSWERS_REMEMBERED = 4
_HESITANT_POLLS = 3
_ROOM_STEPS = 8
"""A disk's room is rounded up to so many steps, since each change of its weight is sent to every host."""


class HealthState(enum.IntEnum):
    """From the best to the worst."""

    HEALTHY = enum.auto()
    SUSPECT = enum.auto()
    SLOW_DISK = enum.auto()
    READ_ONLY = enum.auto()
    LATE = enum.auto()
    HUNG = enum.auto()
    DOWN = enum.auto()


_USES = {
    # Whether saves write to the node, whether repair writes to it, and whether restores read from it.
    HealthState.HEALTHY: (Use.YES, Use.YES, Use.YES),
    HealthState.SUSPECT: (Use.LAST, Use.LAST, Use.LAST),
    HealthState.SLOW_DISK: (Use.LAST_RESORT, Use.LAST, Use.LAST),
    # A disk that refuses writes says so at once, and may have room for a smaller save.
    HealthState.READ_ONLY: (Use.LAST_RESORT, Use.NO, Use.YES),
    # A late node may count as down at any moment, and a commit fails if a stripe needs a node that is down by then.
    HealthState.LATE: (Use.NO, Use.LAST, Use.LAST),
    HealthState.HUNG: (Use.NO, Use.NO, Use.YES),
    HealthState.DOWN: (Use.NO, Use.NO, Use.NO),
}
_STATE_OF_DISK = {
    "slow": HealthState.SLOW_DISK,
    "full": HealthState.READ_ONLY,
    "failing": HealthState.READ_ONLY,
    "hung": HealthState.HUNG,
    "unreadable": HealthState.DOWN,
}


class Evidence(NamedTuple):
    name: str
    disk_fault: DiskFault | None = None
    """What the node says of its disk."""
    why_down: str = ""
    """Why the leader's last poll failed, if it did."""
    has_missed_polls: bool = False
    answers_late: bool = False
    most_keep_answering: bool = False
    most_answer_promptly: bool = False
    """If most nodes miss polls or answer late, the cause is the leader or its network, and no node is to blame."""
    blame: str = ""
    """What the hosts held against the node in a recent save."""
    saves_to_sit_out: int = 0
    takes_smaller_fragments: bool = False
    """Its disk is too full for a large fragment, but has about as much room as another that saves still use."""


class NodeHealth(NamedTuple):
    state: HealthState
    sentence: str
    """Why the node is in that state, for `status`. It is empty for a healthy node."""
    saves: Use
    repair: Use
    reads: Use
    disk_trouble: str
    blame: str
    """`disk_trouble` and `blame` are set whenever they apply, even if the node is in a worse state anyway."""
    has_gone_quiet: bool
    """Whether it has missed polls, be that its own fault or not. The leader writes manifests to others if it can."""
    is_worth_waiting_for: bool
    """Whether the leader can expect it to store a record at once."""
    can_free_space: bool
    """Whether it may be asked to delete orphans and duplicates. A full disk may, since that is how it gets room."""


@lru_cache(4096)  # the leader asks many times a second, and the evidence seldom changes
def conclude_health(seen: Evidence) -> NodeHealth:
    """Where several states apply, the worst gives its name, and each kind of work gets the strictest of their uses."""
    fault, found = seen.disk_fault, {HealthState.HEALTHY: ""}
    disk_trouble, blame = fault.describe(seen.name) if fault else "", ""
    if seen.has_missed_polls and seen.most_keep_answering:
        found[HealthState.SUSPECT] = f"{seen.name} has missed {_HESITANT_POLLS} of the leader's polls."
    if seen.blame and seen.saves_to_sit_out:
        blame = f"{seen.blame} The next {seen.saves_to_sit_out} saves go around it where they can."
        found[HealthState.SUSPECT] = blame
    elif seen.blame:
        blame = f"{seen.blame} The next save tries it again."
    if seen.answers_late and seen.most_answer_promptly:
        found[HealthState.LATE] = f"{seen.name} keeps taking over {LATE_NODE_SECONDS:g} s to answer the leader."
    if fault:
        found[_STATE_OF_DISK[fault.kind]] = f"{disk_trouble.rstrip('.')}."
    if seen.why_down:
        found[HealthState.DOWN] = f"{seen.name} is down: {seen.why_down.rstrip('.')}."
    state = max(found)
    uses = {each: _USES[each] for each in found}
    if fault and fault.kind == "full" and seen.takes_smaller_fragments:
        # If saves went around it, they would fill the other disks, and then fail although the store has room.
        uses[HealthState.READ_ONLY] = (Use.YES, Use.NO, Use.YES)
    saves, repair, reads = map(max, zip(*uses.values(), strict=True))
    is_worth_waiting_for = not (seen.why_down or fault or seen.has_missed_polls)
    can_free_space = not seen.why_down and (fault is None or fault.kind == "full")
    return NodeHealth(
        state,
        found[state],
        saves,
        repair,
        reads,
        disk_trouble,
        blame,
        seen.has_missed_polls,
        is_worth_waiting_for,
        can_free_space,
    )


HEALTHY = conclude_health(Evidence(""))


@dataclass(eq=False)
class NodeState:
    name: str
    address: str
    up: bool = False
    why_down: str = ""
    is_draining: bool = False
    is_leaving: bool = False
    """Its fragments have been drained, and it only has yet to be replaced as a witness."""
    last_seen: float = field(default_factory=clock.now)
    answer_seconds: deque[float] = field(default_factory=lambda: deque(maxlen=_ANSWERS_REMEMBERED))
    """How long its last answers to polls took."""
    heartbeats: int = 0
    """How many it has sent while it was up."""
    node_report: NodeReport | None = None
    holdings: dict[SaveId, bytes] = field(default_factory=dict)
    """Its fragments of each save, packed by protocol/listing.py. If it `has_listed` a save not here, it has none."""
    poll_seconds: float = NODE_POLL_SECONDS
    cursor: Cursor | None = None
    listed_so_far: set[SaveId] | None = None
    """The saves that it has listed, or None once it has listed all. After a restart that takes several polls."""
    record_versions: dict[str, int] = field(default_factory=dict)
    """As it has last reported them, or has acknowledged them since."""
    versions_mark: int = 0
    reported_versions: dict[str, int] = field(default_factory=dict)
    acknowledged_keys: set[str] = field(default_factory=set)
    """Where `record_versions` may differ from `reported_versions`."""
    keys_maybe_ahead: set[str] = field(default_factory=set)
    keys_maybe_lacking: set[str] = field(default_factory=set)
    """Only in these can its copies differ from the leader's. A store may have many thousands that never change."""
    takes_record_copies: bool = True
    refused_versions: dict[str, int] = field(default_factory=dict)
    """The versions of the record copies that its disk refused at the last try."""
    surveying: asyncio.Lock = field(default_factory=asyncio.Lock)
    has_news: asyncio.Event = field(default_factory=asyncio.Event)
    tasks: list[asyncio.Task[None]] = field(default_factory=list)
    domain: str = ""
    """As the node last said, or else as the catalog has it. If neither is known, it is a domain by itself."""
    disk_fault: DiskFault | None = None
    troubled_at: float = -math.inf
    """When it was last found down, with a sick disk, or restarted."""
    safe_tenure: Tenure | None = None
    """What it had reported when this term began, or when a successor was last ruled out."""
    tenure_since: float = math.inf
    """When the first report came that had its present tenure."""
    asked_at: float = -math.inf
    """When its last report was asked for."""
    is_undisturbed: bool = True
    """Whether its last report had that tenure, and so no other leader had polled it since."""
    has_stored_term: bool = False
    """Whether its last report had this leader's term."""
    held_since: float = math.inf
    """Since when any other leader that has polled it has changed its tenure, or has found our term on its disk."""
    may_serve_last_leader: bool = False
    """This is set from the start of the term until no earlier leader can commit any more."""
    calls_only_us: bool = False
    """Whether its `--store` had no other coordinator. A leader uses no node that does not call it."""

    def __post_init__(self) -> None:
        self.domain = self.domain or self.name

    @property
    def process_id(self) -> int | None:
        return self.node_report.process_id if self.node_report else None

    @property
    def is_hesitant(self) -> bool:
        """Whether it has missed several polls. It may still count as up, but is not worth waiting for."""
        return clock.now() - self.last_seen > _HESITANT_POLLS * self.poll_seconds

    @property
    def has_fresh_report(self) -> bool:
        """After a pause of the leader, a node still counts as up, and its answer may have waited in the socket."""
        return self.up and not self.is_hesitant and self.last_seen - self.asked_at <= CONTROL_SECONDS

    @property
    def is_lagging(self) -> bool:
        """Whether two of its last answers were so late that it may count as down at any moment."""
        return len(self.answer_seconds) >= 2 and sorted(self.answer_seconds)[-2] > LATE_NODE_SECONDS

    @property
    def shows_trouble(self) -> bool:
        """Whether there is any `evidence`. Nearly always there is none, and this is much the quicker to find out."""
        return not self.up or self.disk_fault is not None or self.is_hesitant or self.is_lagging

    @property
    def evidence(self) -> Evidence:
        """What is known of this node alone. `NodeRegistry.health` adds the hosts' blame and the other nodes' state."""
        why_down = "" if self.up else self.why_down or "not asked yet"
        return Evidence(self.name, self.disk_fault, why_down, self.is_hesitant, self.is_lagging)

    @property
    def own_health(self) -> NodeHealth:
        """This is never `SUSPECT` or `LATE`, so code that chooses between nodes should use `NodeRegistry.health`."""
        return conclude_health(self.evidence) if self.shows_trouble else HEALTHY

    @property
    def is_writable(self) -> bool:
        return self.up and (self.disk_fault is None or self.own_health.repair != Use.NO)  # a shortcut

    @property
    def has_hung(self) -> bool:
        return self.disk_fault is not None and self.own_health.state == HealthState.HUNG

    @property
    def can_witness(self) -> bool:
        return self.up and self.takes_record_copies and not self.has_hung

    @property
    def has_failed(self) -> bool:
        """Whether it has failed as a witness: it takes no record copies, or is down for longer than a quick restart."""
        return not self.can_witness if self.up else self.is_hesitant

    @property
    def keeps_its_name(self) -> bool:
        """Whether another process is denied this name. Otherwise two nodes of one name would take turns for ever."""
        if self.up and self.node_report:
            return self.node_report.address == self.address  # or else this same node has a new --advertise
        return not self.why_down  # it has yet to be asked

    def room(self, headroom: float) -> float:
        """From 0 for a full disk, to 1 if twice its headroom is free. `headroom` is a fraction of the disk's size."""
        if self.node_report is None or not (wanted := 2 * headroom * self.node_report.total_bytes):
            return 1
        steps = math.ceil(_ROOM_STEPS * (self.node_report.free_bytes - RESERVED_BYTES) / wanted)
        return min(max(steps, 0) / _ROOM_STEPS, 1)

    @property
    def named_address(self) -> str:
        """Where to call the node, so that no other server can be passed off for it."""
        return named(self.name, self.address)

    def is_up_as(self, address: str, process_id: int) -> bool:
        return (
            self.up
            and self.address == address
            and self.node_report is not None
            and self.node_report.process_id == process_id
        )

    def take_versions(self, node_report: NodeReport) -> None:
        listed = node_report.record_versions
        covered = {STORE_KEY, *listed, *(() if node_report.lists_changes else self.reported_versions)}
        self.reported_versions |= {key: listed.get(key, 0) for key in covered}
        for key in (keys := sorted(covered | self.acknowledged_keys)):
            if version := self.reported_versions.get(key):
                self.record_versions[key] = version
            else:
                self.record_versions.pop(key, None)
        self.keys_maybe_ahead.update(keys)
        self.keys_maybe_lacking.update(keys)
        self.versions_mark, self.acknowledged_keys = node_report.versions_mark, set()

    def has_listed(self, save: SaveId) -> bool:
        return self.listed_so_far is None or save in self.listed_so_far

    def knows(self, term: Term) -> bool:
        return self.record_versions.get(STORE_KEY, 0) >> TERM_SHIFT >= term.number

    def holds(self, record_copy: RecordCopy) -> bool:
        return self.record_versions.get(record_copy.key, 0) >= record_copy.version

    def has_refused(self, record_copy: RecordCopy) -> bool:
        return self.refused_versions.get(record_copy.key, 0) >= record_copy.version


def takes_smaller_fragments(node: NodeState, others: Iterable[NodeState]) -> bool:
    """Whether a disk that counts as full has at least half the room of the fullest disk that does not.

    A disk that refuses writes although any fragment would fit has another limit, such as a quota.
    """
    if not (node.disk_fault and node.disk_fault.kind == "full" and node.node_report):
        return False
    room = node.node_report.free_bytes - RESERVED_BYTES
    frees = (each.node_report.free_bytes for each in others if each.node_report and not each.disk_fault)
    is_refused_for_size = 0 < room < SEGMENT_SECTIONS_MAX * RECORDS_BYTES_MAX
    return is_refused_for_size and any(2 * room >= free - RESERVED_BYTES for free in frees)


def domain_sizes(nodes: Iterable[NodeState]) -> tuple[int, ...]:
    """How many of the nodes each failure domain has."""
    return tuple(Counter(node.domain for node in nodes).values())


def count_domains(nodes: Iterable[NodeState]) -> int:
    return len({node.domain for node in nodes})
