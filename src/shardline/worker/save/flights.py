"""Tracks a rank's flights, which are its saves and snapshots that occupy an arena, and picks the next one's arena."""

from dataclasses import dataclass
from enum import Enum, auto
from typing import Protocol

from shardline.format.records import Attempt
from shardline.limits import ARENAS
from shardline.protocol.agent_api import Staged
from shardline.protocol.coordinator_api import SnapshotStatus, Successor, Withdrawal
from shardline.rpc.host_channel import Arena
from shardline.states import transition
from shardline.worker.save.outcome import Save


class StateOnWorker(Enum):
    COPYING = auto()
    STAGED = auto()
    """The agent has the arena, and the outcome is not known yet."""
    KEPT = auto()
    """A snapshot has its outcome, and the agent still needs its arena."""
    ENDED = auto()


_NEXT = {
    StateOnWorker.COPYING: {StateOnWorker.STAGED, StateOnWorker.ENDED},
    StateOnWorker.STAGED: {StateOnWorker.KEPT, StateOnWorker.ENDED},
    StateOnWorker.KEPT: {StateOnWorker.ENDED},
    StateOnWorker.ENDED: set(),
}


class Arenas(Protocol):
    def is_ready(self, slot: int) -> bool: ...

    def reserve(self, slot: int) -> None: ...

    def free(self, slot: int) -> None: ...


@dataclass(eq=False)
class Flight:
    save: Save
    attempt: Attempt
    is_late: bool
    """Whether this rank missed the attempt before."""
    sequence: int
    """How many saves and snapshots this rank has begun, this one included."""
    state: StateOnWorker = StateOnWorker.COPYING
    slot: int = 0
    staged: tuple[Staged, Arena] | None = None
    is_sent: bool = False
    status: SnapshotStatus | None = None
    stall_seconds: float = 0
    lacks_stopped_ranks: bool = False
    has_all_ranks: bool = False
    """Whether this rank knows that all have staged it."""
    previous: Attempt | None = None
    withdrawal: Withdrawal | None = None

    @property
    def can_be_joined(self) -> bool:
        """Whether a call that another rank has yet to make could become part of it."""
        return not self.has_all_ranks and (self.withdrawal != "restore" if self.is_copying else bool(self.staged))

    @property
    def is_copying(self) -> bool:
        return self.state is StateOnWorker.COPYING

    def is_after(self, other: "Flight | None") -> bool:
        return other is None or self.sequence > other.sequence


class Flights:
    """Other threads read this without the lock, so the list is replaced and never changed."""

    def __init__(self, arenas: Arenas) -> None:
        self._arenas = arenas
        self._keeps_room_for_saves = False
        """Set once a save has found no arena. Where mirrors are slower than steps, every save would find none."""
        self._flights: list[Flight] = []
        self._committed: dict[int, int] = {}
        """The steps of the commits that are still in their slots, by slot and oldest first."""
        self._successor: Successor | None = None
        self._takes_no_more = False

    def all(self) -> list[Flight]:
        return self._flights

    def count_ready_arenas(self) -> int:
        return sum(map(self._arenas.is_ready, range(ARENAS)))

    def undecided(self) -> list[Flight]:
        return [each for each in self._flights if each.state in (StateOnWorker.COPYING, StateOnWorker.STAGED)]

    def find(self, attempt: Attempt) -> Flight | None:
        return next((each for each in self._flights if each.attempt == attempt), None)

    def is_free(self, slot: int) -> bool:
        return all(each.slot != slot for each in self._flights)

    def free_slots(self) -> list[int]:
        """A rank writes to no others. It cannot know why the leader keeps a snapshot that a newer one has replaced."""
        return list(filter(self.is_free, range(ARENAS)))

    def add(self, flight: Flight) -> str:
        """Give the flight an arena's slot and return "", or return why it must be skipped."""
        saving = next((each for each in self._flights if not each.attempt.is_snapshot), None)
        if saving and not flight.attempt.is_snapshot:
            return f"the save of step {saving.attempt.step} was still in flight."
        if not (slots := self.free_slots()):
            self._keeps_room_for_saves |= not flight.attempt.is_snapshot
            steps = ", ".join(str(each.attempt.step) for each in self._flights)
            return f"all {ARENAS} arenas were still in use, for steps {steps}."
        if flight.attempt.is_snapshot and self._keeps_room_for_saves and len(slots) == 1:
            for pending in self.undecided()[:1] if not saving else ():
                return f"step {pending.attempt.step} had no outcome yet, and the last arena is kept for a save."
        flight.slot = min(slots, key=self._reluctance)
        self._committed.pop(flight.slot, None)
        self._flights = [*self._flights, flight]
        return ""

    def move(self, flight: Flight, state: StateOnWorker) -> None:
        flight.state = transition(_NEXT, flight.state, state)
        if state is StateOnWorker.ENDED:
            self._flights, flight.staged = [each for each in self._flights if each is not flight], None
            if self._takes_no_more:
                self._arenas.free(flight.slot)
        elif self._successor:
            self._reserve(2)

    def note_commit(self, flight: Flight) -> None:
        self._committed[flight.slot] = flight.attempt.step

    def expect_successor(self, successor: Successor | None) -> None:
        """With a second arena, the next save need not overwrite the commit that a newer job is about to restore."""
        self._successor = successor
        if successor:
            self._reserve(2)

    def take_no_more(self) -> None:
        """Free each arena once its flight has ended."""
        self._takes_no_more = True
        self.free_idle_arenas()

    def free_idle_arenas(self) -> None:
        for slot in self.free_slots():
            self._arenas.free(slot)

    def reserve_all(self) -> None:
        self._reserve(ARENAS)

    def _reserve(self, count: int) -> None:
        """The first slot is left to `prepare`, which does not hold the lock."""
        for slot in filter(self.is_free, () if self._takes_no_more else range(1, count)):
            self._arenas.reserve(slot)

    def _reluctance(self, slot: int) -> tuple[bool, ...]:
        """Prefer an arena that is ready, then one that no newer launch reads, then one without the last commit."""
        is_read = self._successor is not None and self._committed.get(slot) in self._successor.steps
        return not self._arenas.is_ready(slot), is_read, [slot] == list(self._committed)[-1:]
