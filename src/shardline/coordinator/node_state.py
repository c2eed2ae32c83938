"""What the leader knows of one storage node."""

import asyncio
import math
from collections import Counter, deque
from collections.abc import Iterable
from dataclasses import dataclass, field

from shardline import runtime
from shardline.format.records import STORE_KEY, TERM_SHIFT, Note, SaveId, Term
from shardline.wire.node_api import Cursor, DiskFault, Inventory

SURVEY_SECONDS = 0.5
_PROMPT_SECONDS = 1.0
_ANSWERS_REMEMBERED = 4
_HESITANT_SURVEYS = 3


@dataclass(eq=False)
class NodeState:
    name: str
    address: str
    up: bool = False
    why_down: str = ""
    is_draining: bool = False
    is_leaving: bool = False
    """Its drain is over but for the notes: it is to be a witness no longer."""
    last_seen: float = field(default_factory=runtime.now)
    answer_seconds: deque[float] = field(default_factory=lambda: deque(maxlen=_ANSWERS_REMEMBERED))
    """How long its last answers to surveys took."""
    inventory: Inventory | None = None
    holdings: dict[SaveId, bytes] = field(default_factory=dict)
    """As `storage.holding` packs them. A save that is not here is not on the node, if the node `has_listed` it."""
    survey_seconds: float = SURVEY_SECONDS
    cursor: Cursor | None = None
    listed_so_far: set[SaveId] | None = None
    """None once the node has told of all its saves. After a restart of either side, that takes several surveys."""
    note_versions: dict[str, int] = field(default_factory=dict)
    takes_notes: bool = True
    refused_versions: dict[str, int] = field(default_factory=dict)
    """Of the notes that its disk would not take at the last try."""
    surveying: asyncio.Lock = field(default_factory=asyncio.Lock)
    has_news: asyncio.Event = field(default_factory=asyncio.Event)
    tasks: list[asyncio.Task[None]] = field(default_factory=list)
    domain: str = ""
    """What the node last said, or else what the catalog has. A node of which neither is known stands alone."""
    disk_fault: DiskFault | None = None
    troubled_at: float = -math.inf
    """When it was last found down, with a sick disk, or restarted."""

    def __post_init__(self) -> None:
        self.domain = self.domain or self.name

    @property
    def process_id(self) -> int | None:
        return self.inventory.process_id if self.inventory else None

    @property
    def is_hesitant(self) -> bool:
        """Not down yet, but not worth waiting for either."""
        return runtime.now() - self.last_seen > _HESITANT_SURVEYS * self.survey_seconds

    @property
    def is_lagging(self) -> bool:
        """It keeps answering so late that it may count as down at any moment."""
        return sum(seconds > _PROMPT_SECONDS for seconds in self.answer_seconds) >= 2

    @property
    def is_writable(self) -> bool:
        return self.up and (self.disk_fault is None or self.disk_fault.kind == "slow")

    @property
    def has_hung(self) -> bool:
        return self.disk_fault is not None and self.disk_fault.kind == "hung"

    @property
    def can_witness(self) -> bool:
        return self.up and self.takes_notes and not self.has_hung

    @property
    def has_failed(self) -> bool:
        """As a witness: it has not taken a note, or has been down for longer than a quick restart takes."""
        return not self.can_witness if self.up else self.is_hesitant

    @property
    def keeps_its_name(self) -> bool:
        """Against a process at another address. Otherwise two live nodes of one name would take turns for ever."""
        if self.up and self.inventory:
            return self.inventory.address == self.address  # or else this same node has a new --advertise
        return not self.why_down  # it has yet to be asked

    def is_up_as(self, address: str, process_id: int) -> bool:
        return (
            self.up
            and self.address == address
            and self.inventory is not None
            and self.inventory.process_id == process_id
        )

    def has_listed(self, save: SaveId) -> bool:
        return self.listed_so_far is None or save in self.listed_so_far

    def knows(self, term: Term) -> bool:
        return self.note_versions.get(STORE_KEY, 0) >> TERM_SHIFT >= term.number

    def holds(self, note: Note) -> bool:
        return self.note_versions.get(note.key, 0) >= note.version

    def has_refused(self, note: Note) -> bool:
        return self.refused_versions.get(note.key, 0) >= note.version


def domain_sizes(nodes: Iterable[NodeState]) -> tuple[int, ...]:
    """How many of the nodes each failure domain has."""
    return tuple(Counter(node.domain for node in nodes).values())


def count_domains(nodes: Iterable[NodeState]) -> int:
    return len({node.domain for node in nodes})
