"""The leader's record of one save or snapshot, and the states that it goes through.

    COLLECTING -> STAGED -> UPLOADING -> COMMITTING -> RECORDING -> COMMITTED

A save goes straight through. A snapshot stops at `STAGED`, and most are dropped there when a newer one replaces them.
Its outcome, "held" or "staged", is separate from its state, so that a slow mirror never holds up a commit.
"""

import asyncio
import math
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import NamedTuple

from shardline.coordinator.launch import patience
from shardline.coordinator.launch.barrier import SaveBarrier
from shardline.coordinator.launch.membership import Membership
from shardline.format.manifest import Index
from shardline.format.records import Attempt, SaveOutcome
from shardline.limits import LOST_HOST_SECONDS
from shardline.plan.copies import CopyCheck
from shardline.plan.ranks import name_ranks
from shardline.plan.save import UploadAssignment
from shardline.protocol.coordinator_api import SlowHost, SnapshotOutcome, UploadGrant
from shardline.states import transition

_IN_TOUCH_SECONDS = 2.0


class StateOnLeader(Enum):
    COLLECTING = auto()
    """Some ranks have staged it."""
    STAGED = auto()
    """Every rank has staged it, and the layouts fit together. A new leader resumes inherited saves here."""
    UPLOADING = auto()
    """The save is open in the catalog, and the hosts write their segments."""
    COMMITTING = auto()
    """The leader compares copies, writes the manifest and asks the nodes what they hold."""
    RECORDING = auto()
    """The commit is on its way to the catalog and to a quorum of nodes. Only that write can decide the save now."""
    COMMITTED = auto()
    ENDED = auto()
    """It was aborted, or it is a snapshot that nobody needs any more. The hosts give its arenas back."""


_NEXT = {
    StateOnLeader.COLLECTING: {StateOnLeader.STAGED, StateOnLeader.ENDED},
    StateOnLeader.STAGED: {StateOnLeader.UPLOADING, StateOnLeader.ENDED},
    # A save goes back to be planned again. A snapshot also goes back when its commit fails or is superseded.
    StateOnLeader.UPLOADING: {StateOnLeader.COMMITTING, StateOnLeader.STAGED, StateOnLeader.ENDED},
    StateOnLeader.COMMITTING: {StateOnLeader.RECORDING, StateOnLeader.STAGED, StateOnLeader.ENDED},
    StateOnLeader.RECORDING: {StateOnLeader.COMMITTED, StateOnLeader.STAGED, StateOnLeader.ENDED},
    StateOnLeader.COMMITTED: {StateOnLeader.ENDED},
    StateOnLeader.ENDED: set(),
}


class CachedPlan(NamedTuple):
    """All that can be worked out from layouts alone. It serves every save until one of them changes."""

    digest: bytes
    assignments: dict[bytes, UploadAssignment]
    copy_check: CopyCheck
    page_index: Index


@dataclass(eq=False)
class LeaderSave:
    barrier: SaveBarrier
    state: StateOnLeader = StateOnLeader.COLLECTING
    sequence: int = 0
    """Its place among the launch's saves and snapshots, as rank 0 counts them. It is known from `STAGED` on."""
    plan: CachedPlan | None = None
    upload: UploadGrant | None = None
    upload_deadline: float = math.inf
    """A snapshot's deadline runs from the start of its upload, since it may have waited in memory for long."""
    upload_began: float = 0
    upload_moved_at: float = 0
    bytes_uploaded: dict[int, int] = field(default_factory=dict)
    """By agent, for this upload."""
    committing: asyncio.Task[SaveOutcome | None] | None = None
    """It returns the outcome if the commit has failed."""
    refusal: SaveOutcome | None = None
    """A host or a worker has given it up for good."""
    outcome: SnapshotOutcome | None = None
    has_mirror_failed: bool = False
    stopping_agents: set[int] = field(default_factory=set)
    """The agents that hold a part of it, and have been told to stop."""
    parking_agents: set[int] = field(default_factory=set)
    """The agents that cannot keep this snapshot in memory for hosts that are cut off, and want it on the nodes."""
    may_be_parked: bool = True
    """False once that has failed, until no host asks. If it took the disks' last room, each try would do so again."""
    holds_up_since: float = math.inf
    """Since when a stopping agent has been waiting for this save, while in contact with the leader."""
    is_given_up: bool = False
    """It is of no use any more, most often because a restart has gone ahead without it."""

    @property
    def attempt(self) -> Attempt:
        return self.barrier.attempt

    @property
    def is_snapshot(self) -> bool:
        return self.attempt.is_snapshot

    @property
    def is_whole(self) -> bool:
        return self.state is not StateOnLeader.COLLECTING or self.barrier.is_complete

    @property
    def is_sound(self) -> bool:
        """False once it is known that it will never be committed."""
        return not (self.is_given_up or self.refusal or self.barrier.why_part_failed(None))

    @property
    def deadline(self) -> float:
        is_waiting_for_ranks = self.state is StateOnLeader.COLLECTING
        return self.upload_deadline if self.is_snapshot and not is_waiting_for_ranks else self.barrier.deadline

    @property
    def mark(self) -> int:
        """How far the present try to commit it has got."""
        if self.state is StateOnLeader.UPLOADING and self.plan:
            size = sum(each.size for each in self.plan.assignments.values())
            return patience.upload_mark(sum(self.bytes_uploaded.values()), size)
        return {StateOnLeader.COMMITTING: patience.UPLOADED, StateOnLeader.RECORDING: patience.RECORDED}.get(
            self.state, 0
        )

    def stands_still(self, now: float) -> bool:
        return self.state is StateOnLeader.UPLOADING and now - self.upload_moved_at > LOST_HOST_SECONDS

    def move(self, state: StateOnLeader) -> None:
        self.state = transition(_NEXT, self.state, state)
        if state in (StateOnLeader.STAGED, StateOnLeader.ENDED):
            self.upload, self.bytes_uploaded = None, {}
            if self.committing:
                self.committing.cancel()
                self.committing = None

    def lost_ranks(self, now: float, seconds: float = LOST_HOST_SECONDS) -> set[int]:
        """The ranks that are not uploaded yet and whose hosts are silent. A host whose upload failed can try again."""
        silent = self.barrier.silent_ranks(now, seconds)
        return silent and silent & self.barrier.silent_ranks(now, seconds, self.upload)

    def ranks_holding_up_a_stop(self, membership: Membership, now: float) -> set[int]:
        """The ranks for whose silent hosts a dead job's save waits, while it holds up another agent that must stop.

        The time counts only while the leader hears the stopping agent. Otherwise the leader itself may be cut off.
        """
        is_awaited = any(membership.silence(each, now) < _IN_TOUCH_SECONDS for each in self.stopping_agents)
        self.holds_up_since = min(self.holds_up_since, now) if is_awaited and membership.departed else math.inf
        return self.lost_ranks(now) if self.has_held_up_a_stop(now) else set()

    def has_held_up_a_stop(self, now: float) -> bool:
        return now - self.holds_up_since > LOST_HOST_SECONDS

    @property
    def needs_stopping_agents(self) -> bool:
        """Whether it is held, and the agents that must stop would take every copy of some part with them."""
        holders = ({each.agent for each in self.barrier.able_holders(part)} for part in self.barrier.parts.values())
        return self.outcome == "held" and any(each <= self.stopping_agents for each in holders)

    def why_not_to_wait(self, membership: Membership, now: float) -> SaveOutcome | None:
        """Fail what holds up a stop. A whole snapshot stays, since it may yet commit without the agents that stop."""
        is_whole_snapshot = self.is_snapshot and self.state is not StateOnLeader.COLLECTING
        if (silent := self.ranks_holding_up_a_stop(membership, now)) and not is_whole_snapshot:
            reason = (
                f"An agent must stop, and step {self.attempt.step} lacks {name_ranks(silent)}, whose host is silent."
            )
            return SaveOutcome(self.attempt, "failed", reason)
        return None

    def slowest_hosts(self, now: float) -> list[SlowHost]:
        return self.barrier.slowest_hosts(self.upload, now - (self.upload_began if self.upload else self.barrier.began))
