"""What the coordinator can be asked with the operator's token only. Each request is safe to repeat."""

import math
from typing import Literal

import msgspec

from shardline.format.records import FailedCommit, Held, Maintenance, SaveId, Seen
from shardline.protocol.coordinator_api import SlowHost
from shardline.protocol.messages import Message
from shardline.protocol.node_api import DiskFault

ProblemCode = Literal[
    "catalog_lost",
    "catalog_unavailable",
    "catalog_refuses_writes",
    "term_failed",
    "waiting_for_nodes",
    "too_few_domains",
    "disks_full",
    "too_few_witnesses",
    "unreadable",
    "standby_only",
    "wrong_token",
    "wrong_version",
    "storage_failing",
    "catalog_slow",
    "leader_silent",
    "starting",
    "coordinator_silent",
    "coordinator_refused",
    "no_spare_voter",
    "sick_disk",
    "slow_node",
    "unissued_folders",
    "records_set_aside",
    "large_record",
    "drain_waits",
    "slow_host",
    "uneven_racks",
    "archive_failing",
    "unfinished_copy",
    "commits_failing",
    "commits_overdue",
    "not_sound",
]
"""Causes come before their effects. Scripts rely on these names, and docs/operations.md explains each."""
RunState = Literal["running", "rescuing", "stopped", "lost", "silent", "unknown"]
"""docs/monitoring.md explains each."""


class Problem(msgspec.Struct, frozen=True):
    """Something that keeps the store from serving, or soon may."""

    code: ProblemCode
    cause: str
    remedy: str

    def __str__(self) -> str:
        return f"{self.cause} {self.remedy}"


class Diagnose(Message):
    """Every coordinator answers this at once with a `Diagnosis`, from what it knows already."""


class Diagnosis(Message):
    role: Literal["leader", "standby", "refused"]
    leader: str
    """The leader that the catalog last named. Empty if this coordinator has never read that entry."""
    problems: list[Problem]
    catalog: tuple[str, ...] = ()
    """The URLs that this coordinator has for its etcd, or the place of its embedded catalog."""


class GetStatus(Message):
    """Only a leader that serves answers this."""


class NodeInfo(msgspec.Struct):
    name: str
    address: str
    up: bool
    draining: bool
    free_bytes: int
    total_bytes: int
    data_requests: int
    bytes_in: int
    bytes_out: int
    domain: str
    disk_fault: DiskFault | None = None
    is_witness: bool = False
    """Whether it is its failure domain's voter."""
    health: str = "healthy"
    """Or suspect, slow_disk, read_only, late, hung or down."""
    health_reason: str = ""
    unissued_bytes: int = 0
    """What lies in the folders of saves that the catalog never issued. Nothing deletes those."""


class SaveInfo(msgspec.Struct):
    run: str
    step: int
    seconds: float
    slowest_hosts: list[SlowHost]


class RunInfo(msgspec.Struct):
    """A figure is None unless the leader has seen it in its own term. The committed step and its age are exceptions."""

    run: str
    held_step: int | None
    """The step of the newest snapshot that the hosts hold. They release it once it is committed."""
    held_age_seconds: float | None
    committed_step: int | None
    committed_age_seconds: float | None
    stall_seconds: float | None
    """Of the last save or snapshot, on its slowest rank."""
    commit_seconds: float | None
    restore_seconds: float | None
    given_up: str = ""
    """The last warning that a restore has gone on without a snapshot, with its step and the reason."""
    state: RunState = "stopped"
    steps_at_risk: int | None = 0
    """From the latest commit to the newest step that the job is known to have staged. None if its job is silent."""
    last_failure: FailedCommit | None = None
    risks: list[Problem] = []
    """Why `status --check` fails."""
    archived_step: int | None = None
    archive_lag_seconds: float | None = None


class PinInfo(msgspec.Struct):
    run: str
    step: int
    launch: str
    world_size: int


class RepairInfo(msgspec.Struct):
    lacking: int
    """Fragments that are not intact on a node that is up and not draining, or that crowd a failure domain."""
    homeless: int
    """Those of them that have no node to go to. A node that needs its room for the next saves does not count."""
    rebuilt: int
    tolerates: int | None
    """How many failure domains the least safe checkpoint can lose."""
    unchecked: int = 0
    """Checkpoints that the figures above leave out, since this leader has yet to look at them."""


class RefusedInfo(msgspec.Struct):
    """A process that wants to be part of the store, and may not."""

    name: str
    address: str
    reason: str


class Status(Message):
    leader: str
    nodes: list[NodeInfo]
    catalog_writes: int
    saves: list[SaveInfo]
    pins: list[PinInfo]
    repair: RepairInfo
    drained: list[str]
    problems: list[Problem]
    """Why saves or restores fail although the leader serves."""
    refused: list[RefusedInfo]
    warnings: list[Problem] = []
    """What the store works around, and an operator should still mend."""
    runs: list[RunInfo] = []
    maintenance: Maintenance | None = None


class Deletion(msgspec.Struct, frozen=True, order=True):
    run: str
    step: int


class Recover(Message):
    """Rebuild the catalog from the nodes' record copies. Answered by `Recovered`."""

    force: bool
    is_dry_run: bool = False
    consent: list[Deletion] = []
    """The leader changes nothing if that would delete any checkpoint that is not listed here."""
    moves_catalog: bool = False
    """Whether to go on although the nodes name another catalog than the leader's."""


class Recovered(Message):
    runs: list[str]
    is_done: bool = True
    """If not, this is only the plan."""
    deletions: list[Deletion] = []
    left_out: list[str] = []
    """The nodes whose record copies recovery did not use."""
    was_forced: bool = False
    """The store has a new id, but an old leader may go on with the nodes that did not answer."""


class GetTicket(Message):
    """Answered by `Ticket`."""


class Ticket(Message):
    term_id: int
    number: int
    issued_at: float = 0
    """By the leader's monotonic clock."""


class Change(Message, kw_only=True):
    """It has no effect once a change with a later ticket has been tried on the same run, or on the store."""

    ticket: Ticket | None = None
    """`LeaderClient` fetches a new one for each try."""
    wait_seconds: float = math.inf
    """How long the caller waits for this try. The leader begins no change after that."""
    id: int = 0
    """A random number, the same in all tries of a change that must not be made to a run twice."""


class Remove(Change):
    """Delete checkpoints. They are named by serial, so that a retry cannot delete a step that was committed again."""

    run: str
    serials: list[int]
    is_dry_run: bool
    gives_up: Literal["lost", "run"] | None = None
    """Kept steps and the latest may go too, if each of these is "lost", or if they are the whole "run"."""


class Keep(Change):
    run: str
    step: int
    is_kept: bool
    seen: Seen | None = None
    """The checkpoint that a rank means. With an epoch, that launch has committed it, under this serial or later."""


class Rewind(Change):
    run: str
    step: int
    overwrite: bool
    is_sound: bool = False
    """Whether the operator has asked for "sound", and this is that step."""


class Flush(Message):
    """Commit the run's newest snapshot or save. Answered by `Flushed`, and sent again until that says it is done."""

    run: str
    target: tuple[str, int] | None = None
    """From the last answer: the launch and the sequence of the snapshot that was newest when the operator asked."""
    id: int = 0
    """A random number, the same in all requests of one flush."""


RESCUE_HOLD_SECONDS = 5.0
"""The leader holds an `AwaitRescue` back for this long, in which it hears from every worker that lives."""


class AwaitRescue(Message):
    """Wait as a read-only restore does for what a failed job had staged. Answered by `Flushed`, and sent until done."""

    run: str
    step: int | None
    snapshot: Held | None = None
    """The only one that the caller cares about, if any. The wait is over once a commit has taken its place."""


class CheckImport(Message):
    """Would an import of this step end a later snapshot? Answered by `Flushed`, which is done once that is ruled out.

    In a folder or a bucket the import has a coordinator of its own, and only the run's leader hears the job's hosts.
    """

    run: str
    step: int
    waited_seconds: float = 0


class Flushed(Message):
    is_done: bool
    target: tuple[str, int] | None = None
    step: int | None = None
    """The run's latest step, once `is_done` is set."""
    reason: str = ""
    """What the caller waits for, unless that is making progress. Once a rescue is done, what it has left behind."""


class Drain(Change):
    node: str
    is_draining: bool


class AnnounceMaintenance(Change):
    domain: str
    seconds: float | None
    """From now. None ends the maintenance."""


class LocateAll(Message):
    """Answered by `Placements`, those of the manifest included."""

    save: SaveId
