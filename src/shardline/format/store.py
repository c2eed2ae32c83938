"""The store's own record, and the copies in which the catalog and the nodes keep every record."""

import msgspec

from shardline.format import RECORD_FORMAT
from shardline.format.records import RUN_KEY_PREFIX, STORE_KEY, Maintenance, check_run_name

TERM_SHIFT = 32
"""A version is a count with the leader's term in its high bits, so that no two leaders can issue the same one."""


class Store(msgspec.Struct):
    nodes: dict[str, str] = {}
    """Addresses by name."""
    draining: list[str] = []
    """Nodes that take no new fragments."""
    drained: list[str] = []
    """Names that have left for good."""
    domains: dict[str, str] = {}
    """Failure domains by node name. A node that is not listed counts as a domain of its own."""
    voters: list[str] = []
    """The names of the nodes of which every change needs a majority. Each failure domain has one."""
    maintenance: Maintenance | None = None
    drained_while_down: list[str] = []
    """Those of `drained` that keep their files."""
    former_ids: list[str] = []
    """The store's id before each forced recovery, oldest first."""
    first_serial: int = 1
    """No run gives a save a lower serial. A forced recovery raises it above any that it may not know of."""

    def domain_of(self, name: str) -> str:
        return self.domains.get(name, name)


class Term(msgspec.Struct, frozen=True, array_like=True, order=True):
    """One leader's time in office. A clone of the store gives out the same numbers, but other ids."""

    number: int = 0
    id: int = 0
    """Random. It is 0 in format 1."""


class Stamp(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Tells one copy of a record from every other."""

    version: int
    term_id: int

    @property
    def term(self) -> Term:
        return Term(self.version >> TERM_SHIFT, self.term_id)


class Serials(msgspec.Struct, frozen=True, array_like=True):
    """What a run's record says of its saves. A save that is dead stays so in every later record."""

    next: int
    live: tuple[int, ...]
    skipped: tuple[tuple[int, int], ...]

    def has_issued(self, serial: int) -> bool:
        return serial < self.next and not any(start <= serial < stop for start, stop in self.skipped)

    def declares_dead(self, serial: int) -> bool:
        return self.has_issued(serial) and serial not in self.live


class RecordCopy(msgspec.Struct, frozen=True):
    """A record as it is stored, in the catalog and on the nodes. format/migration.py reads its body."""

    store_id: str
    key: str
    version: int
    body: bytes
    next_serial: int = 0
    live_serials: tuple[int, ...] = ()
    committed_serials: tuple[int, ...] = ()
    """The live saves that are committed, so that no job may write to them any more."""
    format: int = RECORD_FORMAT
    term_id: int = 0
    skipped_serials: tuple[tuple[int, int], ...] = ()
    """Ranges of which a forced recovery knew too little. Nothing in them is deleted."""
    follows: tuple[int, ...] = ()
    """The record's last version in each earlier term that wrote it. The first stands for all before it too."""
    is_term_known: bool = False
    """Whether a majority already held this record's term when it was written."""
    lineage: tuple[Term, ...] = ()
    """In the store's record, the terms that have led to this one, which is the last."""
    catalog: tuple[str, ...] = ()
    """In the store's record, where the catalog was that it was written to (coordinator/election/identity.py)."""

    def __post_init__(self) -> None:
        if self.key != STORE_KEY:
            check_run_name(self.run if self.key.startswith(RUN_KEY_PREFIX) else "")

    @property
    def run(self) -> str:
        return self.key.removeprefix(RUN_KEY_PREFIX)

    @property
    def stamp(self) -> Stamp:
        return Stamp(self.version, self.term_id)

    @property
    def term(self) -> Term:
        return self.stamp.term

    @property
    def serials(self) -> Serials:
        return Serials(self.next_serial, self.live_serials, self.skipped_serials)

    def declares_dead(self, serial: int) -> bool:
        return self.serials.declares_dead(serial)
