"""One host's part of a save or a snapshot, from the first worker that stages it until its arenas are given back."""

import asyncio
from enum import Enum, auto
from typing import NamedTuple

from shardline.agent.save.host_layout import HostLayout
from shardline.agent.tracing import SpanRecorder
from shardline.agent.worker_channel import WorkerChannel
from shardline.format.records import Attempt
from shardline.format.timeline import HostTrace
from shardline.protocol.agent_api import Staged, Whole
from shardline.protocol.coordinator_api import (
    Fingerprints,
    HostSave,
    PartFailure,
    SnapshotStatus,
    UploadGrant,
    UploadResult,
)
from shardline.rpc.host_channel import Arena
from shardline.runtime import clock
from shardline.states import transition


class StateOnHost(Enum):
    STAGING = auto()
    """Some of the host's workers have staged it. For a mirror, some of the bytes have arrived."""
    PACKED = auto()
    """All have staged it, and its layout is made. A snapshot waits here, and most are never uploaded."""
    UPLOADING = auto()
    REPORTED = auto()
    """The upload is durable, so the save may commit at any moment."""
    DONE = auto()


_NEXT = {
    StateOnHost.STAGING: {StateOnHost.STAGING, StateOnHost.PACKED, StateOnHost.DONE},
    # An agent that has replaced a dead one may find one more worker at any time, and must then pack again.
    StateOnHost.PACKED: {StateOnHost.STAGING, StateOnHost.UPLOADING, StateOnHost.DONE},
    StateOnHost.UPLOADING: {StateOnHost.STAGING, StateOnHost.PACKED, StateOnHost.REPORTED, StateOnHost.DONE},
    StateOnHost.REPORTED: {StateOnHost.STAGING, StateOnHost.PACKED, StateOnHost.DONE},
    StateOnHost.DONE: set(),
}


class Staging(NamedTuple):
    channel: WorkerChannel | None
    """A mirror has no worker on this host."""
    staged: Staged
    arena: Arena | None
    """None if this agent could not map it."""


class Piece(NamedTuple):
    """The unit in which a part is checksummed and mirrored."""

    rank: int
    offset: int
    size: int


class HostSaveState:
    def __init__(self, attempt: Attempt, is_mirror: bool = False) -> None:
        self.attempt = attempt
        self.is_mirror = is_mirror
        self.state = StateOnHost.STAGING
        self.stagings: dict[int, Staging] = {}
        self.layout: HostLayout | None = None
        self.upload: UploadGrant | None = None
        """The last one that this host has begun."""
        self.bytes_before_upload = 0
        """What the nodes had taken in earlier tries."""
        self.uploading: asyncio.Task[None] | None = None
        self.report: UploadResult | None = None
        self.failure: PartFailure | None = None
        self.span_recorder = SpanRecorder()
        self.may_have_reported = False
        """Until an agent reports the upload, the save cannot commit, so this host may fail it without the leader."""
        self.status: SnapshotStatus | None = None
        self.fingerprints: Fingerprints | None = None
        self.checksums: dict[Piece, int] = {}
        """The checksums of the mirror's pieces. The host that staged the bytes makes them."""
        self.partner = ""
        self.mirroring: asyncio.Task[None] | None = None
        self.has_mirror_failed = False
        self.is_parked = False
        """Its memory has been freed. All that is left is its report of an upload, if it has one."""
        self.retry_at = 0.0

    @property
    def deadline(self) -> float:
        return min(staging.staged.deadline for staging in self.stagings.values())

    @property
    def sequence(self) -> int:
        return next(iter(self.stagings.values())).staged.sequence

    @property
    def arenas(self) -> dict[int, Arena]:
        return {rank: each.arena for rank, each in self.stagings.items() if each.arena}

    @property
    def is_overwritten(self) -> bool:
        """A `save` that finds no free arena takes that of a snapshot which a newer one has replaced."""
        return any(each.arena and each.arena.generation != each.staged.generation for each in self.stagings.values())

    @property
    def may_be_whole(self) -> bool:
        """Whether a leader may have heard of all of this part, from this agent or from one that it has replaced."""
        return self.state is not StateOnHost.STAGING or self.may_have_reported

    @property
    def is_unusable(self) -> bool:
        return self.failure is not None and self.failure.serial is None

    @property
    def lacks_fingerprints(self) -> bool:
        """Whether it is a snapshot that no leader is known to have compared, and that has yet to be hashed."""
        is_packed = self.attempt.is_snapshot and self.state is not StateOnHost.STAGING
        return is_packed and not (self.fingerprints or self.status or self.is_unusable)

    def move(self, state: StateOnHost) -> None:
        """Leaving a state ends the work that belongs to it."""
        self.state = transition(_NEXT, self.state, state)
        if state not in (StateOnHost.UPLOADING, StateOnHost.REPORTED):
            self.report = None
            if self.uploading:
                self.uploading.cancel()
        if state in (StateOnHost.STAGING, StateOnHost.DONE):
            self.layout, self.upload, self.fingerprints = None, None, None
            self.stop_mirroring()

    def park(self) -> None:
        self.stop_mirroring()
        self.stagings = {rank: each._replace(arena=None) for rank, each in self.stagings.items()}
        self.is_parked = True

    def stop_mirroring(self) -> None:
        if self.mirroring:
            self.mirroring.cancel()
        self.partner, self.mirroring = "", None

    def add(self, rank: int, staging: Staging) -> None:
        self.move(StateOnHost.STAGING)
        self.stagings = dict(sorted((self.stagings | {rank: staging}).items()))
        self.may_have_reported |= staging.staged.repeated
        if self.status and staging.channel:
            staging.channel.send(Whole(self.status))
        if staging.staged.status:
            self.learn(staging.staged.status)

    def pack(self, last: HostLayout | None) -> HostLayout:
        layouts = [staging.staged.layout for staging in self.stagings.values()]
        is_same = last is not None and (last.ranks, last.worker_layouts) == (list(self.stagings), layouts)
        self.layout = last if last is not None and is_same else HostLayout(list(self.stagings), layouts)
        return self.layout

    def learn(self, status: SnapshotStatus) -> None:
        """Tell the workers the status before the part is copied anywhere, so that they can repeat it to a new agent."""
        if self.status is None or (status.outcome and not self.status.outcome):
            self.status = status
            for staging in self.stagings.values():
                if staging.channel:
                    staging.channel.send(Whole(status))

    def host_trace(self, host: str, ranks: set[int]) -> HostTrace | None:
        """Return this host's trace of the save. `ranks` are all of its ranks, whether or not they have staged."""
        copies = [staging.staged.copied for staging in self.stagings.values() if staging.staged.copied]
        if not copies:
            return None
        self.span_recorder.note_copies(copies, are_all=ranks <= self.stagings.keys())
        return self.span_recorder.host_trace(host, ranks | self.stagings.keys())

    def describe(self, host_trace: HostTrace | None, is_urgent: bool, asks_to_park: bool) -> HostSave:
        everyone = [staging.staged for staging in self.stagings.values()]
        return HostSave(
            self.attempt,
            list(self.stagings),
            self.deadline - clock.now(),
            latecomers=sum(each.late for each in everyone),
            resumed=list(dict.fromkeys(each.resumed for each in everyone)),
            layout_digest=self.layout.digest
            if self.layout is not None and self.state is not StateOnHost.STAGING
            else None,
            report=self.report,
            host_trace=host_trace,
            sequence=self.sequence,
            failure=self.failure,
            status=self.status,
            is_mirror=self.is_mirror,
            has_mirror_failed=self.has_mirror_failed,
            is_urgent=is_urgent,
            stall_seconds=max(each.stall_seconds for each in everyone),
            other_restores={
                rank: others for rank, each in self.stagings.items() if (others := each.staged.other_restores)
            },
            fingerprints=None if self.status else self.fingerprints,
            asks_to_park=self.attempt.is_snapshot and (asks_to_park or self.is_parked),
        )
