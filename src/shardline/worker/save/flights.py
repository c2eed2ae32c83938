"""Tracks a rank's flights, which are its saves and snapshots that occupy an arena, and picks the next one's arena."""

from dataclasses import dataclass
from enum import Enum, auto
from typing import Protocol

from shardline.format.records import Attempt
from shardline.limits import ARENAS
from shardline.protocol.agent_api import Allowance, Staged
from shardline.protocol.coordinator_api import SnapshotStatus, Successor, Withdrawal
from shardline.rpc.host_channel import Arena
from shardline.states import transition
from shardline.worker.save.outcome import Save

_VACATED_MAX = 2 * ARENAS
"""An agent keeps fewer. One that has replaced another never ends those of its predecessor, since it is not told."""


class StateOnWorker(Enum):
    COPYING = auto()
    STAGED = auto()
    """The agent has the arena, and the outcome is not known yet."""
    KEPT = auto()
    """A snapshot has its outcome, and the agent still needs its arena."""
    VACATED = auto()
    """A later call has taken the arena. The snapshot may yet be committed from the host's disk."""
    ENDED = auto()


_NEXT = {
    StateOnWorker.COPYING: {StateOnWorker.STAGED, StateOnWorker.ENDED},
    StateOnWorker.STAGED: {StateOnWorker.KEPT, StateOnWorker.ENDED},
    StateOnWorker.KEPT: {StateOnWorker.VACATED, StateOnWorker.ENDED},
    StateOnWorker.VACATED: {StateOnWorker.ENDED},
    StateOnWorker.ENDED: set(),
}


class Arenas(Protocol):
    def is_ready(self, slot: int) -> bool: ...

    def reserve(self, slot: int) -> None: ...

    def free(self, slot: int) -> None: ...

    def allow(self, allowance: Allowance) -> None: ...

    def suits(self, slot: int, is_snapshot: bool) -> bool:
        """Whether its size is right for such a call. Under DDP a save stages several times what a snapshot does."""

    def is_misplaced(self, slot: int) -> bool:
        """Whether it is in memory and belongs on the disk, or the other way round."""

    def taken(self) -> int: ...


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
    is_yielded: bool = False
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
        self.has_staged = False
        self.others_skip_snapshots = False
        self._arenas = arenas
        self._keeps_room_for_saves = False
        """Set once a save has found no arena. Where mirrors are slower than steps, every save would find none."""
        self._flights: list[Flight] = []
        self._committed: dict[int, int] = {}
        """The steps of the commits that are still in their slots, by slot and oldest first."""
        self._successor: Successor | None = None
        self._takes_no_more = False
        self._arenas_allowed, self._takes_snapshots = ARENAS, True
        self._arenas_promised = 0

    @property
    def _arenas_max(self) -> int:
        return max(self._arenas_allowed, self._arenas_promised)

    def all(self) -> list[Flight]:
        return self._flights

    def taken(self) -> int:
        return self._arenas.taken()

    def allow(self, allowance: Allowance) -> None:
        self._arenas.allow(allowance)
        self._arenas_allowed, self._takes_snapshots = allowance.footing.arenas, allowance.takes_snapshots
        self._shed(self._arenas_max)

    def undecided(self) -> list[Flight]:
        return [each for each in self._flights if each.state in (StateOnWorker.COPYING, StateOnWorker.STAGED)]

    def find(self, attempt: Attempt) -> Flight | None:
        return next((each for each in self._flights if each.attempt == attempt), None)

    def is_free(self, slot: int) -> bool:
        return all(each.slot != slot for each in self._in_arenas())

    def free_slots(self) -> list[int]:
        """Those that may be used. A rank cannot know why the leader keeps a snapshot that was replaced."""
        slots, count = list(filter(self.is_free, range(ARENAS))), max(self._arenas_max - len(self._in_arenas()), 0)
        return slots if len(slots) <= count else sorted(slots, key=self._reluctance)[:count]

    def has_room(self) -> bool:
        return len(self._in_arenas()) - len(self._yielded()) < self._arenas_max

    def keep_room(self) -> bool:
        """Return whether there is room. The next flight then has it, even if the footing falls meanwhile."""
        if has_room := self.has_room():
            self._arenas_promised = self._arenas_max
        return has_room

    def add(self, flight: Flight) -> str:
        """Give the flight an arena's slot and return "", or return why it must be skipped."""
        why_not, self._arenas_promised = self._place(flight), 0
        return why_not

    def _place(self, flight: Flight) -> str:
        saving = next((each for each in self._flights if not each.attempt.is_snapshot), None)
        if saving and not flight.attempt.is_snapshot:
            return f"the save of step {saving.attempt.step} was still in flight."
        if flight.attempt.is_snapshot and not self._takes_snapshots:
            return "the state fits only on the host's disk, and that has had the writes of SHARDLINE_DISK_WRITES."
        if flight.attempt.is_snapshot and self.others_skip_snapshots:
            return "some host's state fits only on its disk, and that has had the writes of SHARDLINE_DISK_WRITES."
        if not self.has_room():
            self._keeps_room_for_saves |= not flight.attempt.is_snapshot
            steps = ", ".join(str(each.attempt.step) for each in self._in_arenas())
            if self._arenas_max == 1:
                return f"the one arena that fits was still in use, for step {steps}."
            return f"all {self._arenas_max} arenas were still in use, for steps {steps}."
        self._shed(self._arenas_max - 1)
        slots = self.free_slots()
        if flight.attempt.is_snapshot and self._keeps_room_for_saves and len(slots) == 1:
            for pending in self.undecided()[:1] if not saving else ():
                return f"step {pending.attempt.step} had no outcome yet, and the last arena is kept for a save."
        flight.slot = min(slots, key=lambda slot: self._reluctance(slot, flight.attempt.is_snapshot))
        self._committed.pop(flight.slot, None)
        self._flights = [*self._flights, flight]
        return ""

    def move(self, flight: Flight, state: StateOnWorker) -> None:
        flight.state = transition(_NEXT, flight.state, state)
        self.has_staged |= state is StateOnWorker.STAGED
        if state is StateOnWorker.ENDED:
            self._flights, flight.staged = [each for each in self._flights if each is not flight], None
        elif self._successor:
            self._reserve(2)
        self._shed(self._arenas_max)

    def note_yielded(self, flight: Flight) -> None:
        flight.is_yielded = True
        self._shed(self._arenas_max)

    def note_commit(self, flight: Flight) -> None:
        if flight.state is not StateOnWorker.VACATED:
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
        for slot in filter(self.is_free, range(ARENAS)):
            self._arenas.free(slot)

    def reserve_all(self) -> None:
        self._reserve(ARENAS)

    def _in_arenas(self) -> list[Flight]:
        return [each for each in self._flights if each.state is not StateOnWorker.VACATED]

    def _yielded(self) -> list[Flight]:
        """The newest is not among them while a later snapshot may yet fail. The rank could be left without any."""
        kept = [each for each in self._flights if each.state is StateOnWorker.KEPT]
        is_pending = any(each.attempt.is_snapshot for each in self.undecided())
        return [each for each in (kept[:-1] if is_pending else kept) if each.is_yielded]

    def _shed(self, most: int) -> None:
        """Take arenas from the oldest yielded snapshots until at most so many are in use, and free what must go."""
        for flight in self._yielded():
            if self._arenas.is_misplaced(flight.slot) or len(self._in_arenas()) > most:
                flight.state, flight.staged = transition(_NEXT, flight.state, StateOnWorker.VACATED), None
        forgotten = [each for each in self._flights if each.state is StateOnWorker.VACATED][:-_VACATED_MAX]
        self._flights = [each for each in self._flights if each not in forgotten]
        wanted = () if self._takes_no_more else self.free_slots()
        for slot in filter(self.is_free, range(ARENAS)):
            if slot not in wanted or self._arenas.is_misplaced(slot):
                self._arenas.free(slot)

    def _reserve(self, count: int) -> None:
        """The first slot is left to `prepare`, which does not hold the lock."""
        for slot in () if self._takes_no_more else sorted({*self.free_slots()} & {*range(1, count)}):
            self._arenas.reserve(slot)

    def _reluctance(self, slot: int, is_snapshot: bool = True) -> tuple[bool, ...]:
        """Prefer an arena that is ready, that no newer launch reads, that suits, and that lacks the last commit."""
        is_read = self._successor is not None and self._committed.get(slot) in self._successor.steps
        arenas = self._arenas
        return (
            not arenas.is_ready(slot),
            is_read,
            not arenas.suits(slot, is_snapshot),
            [slot] == list(self._committed)[-1:],
        )
