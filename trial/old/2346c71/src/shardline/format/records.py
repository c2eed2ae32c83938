"""What the catalog holds: one record for the store, and one for each run. Nodes keep a `RecordCopy` of each."""

from typing import Annotated, Literal, Self

import msgspec

from shardline.errors import InvalidInputError
from shardline.format import RECORD_FORMAT
from shardline.format.segments import Segment

Status = Literal["committed", "held", "staged", "skipped", "failed"]
Natural = Annotated[int, msgspec.Meta(ge=0, le=(1 << 63) - 1)]
Step = Annotated[int, msgspec.Meta(ge=-(1 << 63), le=(1 << 63) - 1)]

STORE_KEY = "store"
RUN_KEY_PREFIX = "run."
CHANGE_MARK_KEY = RUN_KEY_PREFIX + "witnesses-6f1d0c9e"
"""The record of an empty run that is never listed. Its version rises with each change of the witnesses."""
TERM_SHIFT = 32
"""A version is a count with the leader's term in its high bits, so that no two leaders can issue the same one."""
_REASON_BYTES_MAX = 1000
"""A run's record may hold hundreds of reasons, and etcd takes at most 1.5 MiB in one write."""
_BRIEF_BYTES_MAX = 160


def check_run_name(name: str) -> str:
    """A run's name becomes a folder's name on every node."""
    is_text = isinstance(name, str) and name.isprintable()
    if not is_text or not 0 < len(name.encode()) <= 200 or name[0] == "." or "/" in name or "\\" in name:
        raise InvalidInputError(
            f"{name!r} cannot name a run. Use 1 to 200 printable characters, with no slash and no leading dot."
        )
    return name


class SaveId(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a save's bytes are stored under."""

    run: str
    serial: int

    def __post_init__(self) -> None:
        check_run_name(self.run)
        if self.serial < 0:
            raise InvalidInputError("A save's serial cannot be negative.")


class Attempt(msgspec.Struct, frozen=True, array_like=True):
    """Names a save as the n-th try at a step. Each rank can work that out without asking anyone."""

    step: Step
    number: Natural
    restores: Natural = 0
    """How many restores the rank had made. This keeps a step's state before a rollback apart from that after it."""
    is_snapshot: bool = False


class ResumePoint(msgspec.Struct, frozen=True, array_like=True):
    """A checkpoint that a job has restored or committed, and that a first save may therefore continue."""

    step: Step = 0
    serial: Natural = 0
    """It is 0 for a restore that found nothing."""
    job: Natural = 0
    """Identifies that job by the epoch of its first launch, so a lower number is an older job."""
    is_stale: bool = False
    """Whether the run has moved too far beyond the checkpoint."""


class RestoreMark(msgspec.Struct, frozen=True, array_like=True):
    """How far a process has got with the restores of one launch. It is never stored."""

    epoch: Natural
    restores: Natural = 0
    is_open: bool = True


class OtherRestores(msgspec.Struct, frozen=True, array_like=True):
    """What a rank's process had restored through other Checkpointers when it saved. It is never stored."""

    together: tuple[RestoreMark, ...] = ()
    """The launches of as many ranks. One counts no restores unless it has made some since the saving launch joined."""
    apart: float = 0
    """How many restores it had made through launches of another size, or on another thread than the one that saves.

    Ranks that share a process share these.
    """
    has_restored_since: bool = False
    """Whether it has made another of those since, before the rank heard the save's outcome."""
    sound_saves: tuple[tuple[Attempt, float], ...] = ()
    """The last saves that it knew to be of one try, oldest first, each with its `apart`. They are for a new leader."""
    turns: int = 0
    """`Attempts.turns` at the call. It shows a rollback that no Checkpointer has made, such as one from memory."""
    has_turned_since: bool = False
    """Whether the rank has gone back to an earlier step, before it heard the save's outcome."""

    @property
    def counts_apart(self) -> bool:
        return bool(self.apart) or self.has_restored_since

    def in_brief(self) -> Self | None:
        """Leave out what the leader can do without, which in most jobs is everything."""
        brief = self if self.counts_apart else msgspec.structs.replace(self, sound_saves=())
        return None if brief == OtherRestores() else brief


class SaveOutcome(msgspec.Struct, frozen=True, omit_defaults=True):
    attempt: Attempt
    status: Status
    reason: str = ""
    warnings: tuple[str, ...] = ()
    overdue: bool = False
    """Some ranks never came, and must learn that this attempt's number is used up."""
    is_invalid: bool = False
    """The program is at fault and not the store, so the next save may well fail in the same way."""
    has_unequal_restores: bool = False
    """The ranks had made different numbers of restores, so none of their saves can meet. The next `save` raises."""
    is_refused: bool = False
    """The save would not have continued the run, so the job must stop."""
    point: ResumePoint | None = None
    """For a commit, the checkpoint that it made."""
    lacks_stopped_ranks: bool = False
    """Some ranks had closed or died before this step."""
    may_be_sound: bool = False
    """The save could mix two tries, but evaluators make the same calls by chance. So a few of these stop no job."""

    def abridged(self) -> Self:
        return msgspec.structs.replace(self, reason=_cut(self.reason), warnings=tuple(map(_cut, self.warnings)))

    def in_brief(self) -> Self:
        return msgspec.structs.replace(self, reason=_cut(self.reason, _BRIEF_BYTES_MAX), warnings=())


def describer_of(epoch: int) -> str:
    """How the names begin of the read-only launches through which this one describes checkpoints."""
    return f"describe-{epoch}-"


def _cut(text: str, size: int = _REASON_BYTES_MAX) -> str:
    data = text.encode()
    return text if len(data) <= size else data[: size - 3].decode(errors="ignore") + "..."


class Checkpoint(msgspec.Struct, frozen=True, omit_defaults=True):
    serial: int
    step: int
    epoch: int
    world_size: int
    size: int
    manifest: tuple[Segment, ...]
    committed_at: float = 0
    """In seconds since 1970. Clocks can be wrong, so it only gives ages, for `status` and for thinning by age."""
    head_size: int = 0
    """How many of the manifest's first bytes list the segments. It is 0 in records that are older than this field."""
    is_rescue: bool = False
    """Whether it was a snapshot that the leader committed after a failure."""
    clock_jump: int = 0
    """How many seconds of the calendar no leader's monotonic clock had seen pass, in the run's life so far."""


class Pin(msgspec.Struct, frozen=True):
    """The answer that all ranks of a launch get to their n-th restore."""

    number: int
    asked_step: int | None
    checkpoint: Checkpoint | None
    is_rewind: bool = False
    refusal: str = ""
    """Why the rewind that was asked for did not happen."""
    point: ResumePoint = ResumePoint()
    is_refused_by_store: bool = False
    """Whether the store could not make the rewind just then, so that the program is not at fault."""
    warning: str = ""
    """Which snapshot the restore goes on without, and why. Every rank logs it."""
    repeats: int = 0
    """How many of the restores just before this one have the same answer, and no pin of their own any more."""

    def answers(self, number: int) -> bool:
        return self.number - self.repeats <= number <= self.number

    @property
    def is_fruitless(self) -> bool:
        """Whether the restore is refused, or names a step that is not there. It then changes no rank's state."""
        return bool(self.refusal) or (self.checkpoint is None and self.asked_step is not None)


class GivenPin(msgspec.Struct, frozen=True, array_like=True):
    """What a rank remembers of a `Pin`. This is not stored: it lets a leader put back one that the catalog has lost."""

    number: Natural
    asked_step: Step | None
    is_rewind: bool
    point: ResumePoint
    is_refused: bool

    @classmethod
    def of(cls, pin: Pin) -> Self:
        return cls(pin.number, pin.asked_step, pin.is_rewind, pin.point, bool(pin.refusal))


class OpenSave(msgspec.Struct, frozen=True):
    attempt: Attempt
    serial: int
    deadline_seconds: float
    sequence: int = 0
    """Its place among the launch's saves and snapshots, as rank 0 counts them."""
    is_rescue: bool = False
    """Whether the snapshot is being committed after a failure. A new leader might not see that failure itself."""


class Unsaved(msgspec.Struct, frozen=True):
    """A launch's newest snapshot, which is not committed."""

    step: int | None
    """None if the launch's hosts have never told the leader what they hold."""
    sequence: int
    reason: str = ""
    """Why it never will be. Without a reason its hosts are only silent, and a restart gives them time to call."""


class Muster(msgspec.Struct, frozen=True, array_like=True):
    """A moment at which a leader had heard all ranks of a launch, and so knew every answer that they had been given."""

    term: int = 0
    serial: int = 0
    """The highest that was committed then."""


class Launch(msgspec.Struct, omit_defaults=True):
    token: str
    epoch: int
    world_size: int
    read_only: bool
    roster: int | None = None
    """Once all ranks have joined, a digest of which workers they are."""
    open: OpenSave | None = None
    last_commit: SaveOutcome | None = None
    failures: list[SaveOutcome] = []
    restores: int = 0
    fruitless: int = 0
    """How many of its latest restores chose no checkpoint, or returned on no rank. Those discard no snapshot."""
    returning: int = 0
    """Which restore was last allowed to return, counted from 1. One that would discard a snapshot waits for this.

    It falls again if that restore turns out to have raised on every rank.
    """
    overtaken: int = 0
    """No restore with a lower number may return, since a snapshot from before it has been committed after all."""
    unasked: list[int] = []
    """Restores below `restores` that some ranks gave up before the store heard of them. Others may still ask."""
    pins: list[Pin] = []
    job: int = 0
    """The epoch of the job's first launch, which may be an earlier one in the same processes. It is 0 until set."""
    rewound: int = 0
    """How many restores it had made after its last rewind. Saves from before that can no longer commit."""
    is_accepted: bool = False
    """Whether a save of it has been accepted. Later ones need not show that they continue the run."""
    committed_sequence: int = 0
    """The `sequence` of its last commit. No earlier save or snapshot can commit any more."""
    last_snapshot_commit: SaveOutcome | None = None
    """This is separate from `last_commit`, which a host that was cut off during a `save` may still have to read."""
    has_ended: bool = False
    """Its workers are gone or its hosts have long been silent, so no leader needs to watch it."""
    takes_snapshots: bool = False
    """Whether its hosts may hold a snapshot. It is set before any rank hears the outcome of the first."""
    unsaved: Unsaved | None = None
    """What it had left uncommitted when it ended."""
    marks: bytes = b""
    """A few bytes of each rank's nonce, kept while a rank may not have heard that it is admitted."""
    muster: Muster = Muster()
    """The last one at which the launch became whole or restored."""
    closed: bytes = b""
    """A bit for each rank that has closed while others went on, lowest first. A muster need not wait for those."""


class Retention(msgspec.Struct, frozen=True):
    """The options of `Checkpointer` that belong to the run. All but the first are off at 0."""

    keep_last: int = 3
    keep_every: int = 0
    keep_hourly: int = 0
    keep_daily: int = 0


class RetentionChange(msgspec.Struct, frozen=True):
    """The options that a launch names. For the others it follows the run."""

    keep_last: int | None = None
    keep_every: int | None = None
    keep_hourly: int | None = None
    keep_daily: int | None = None


class Turn(msgspec.Struct, frozen=True, array_like=True):
    """A checkpoint became the run's latest."""

    serial: int
    rewound_by: int = 0
    """The job whose rewind did that, or 0 for a commit. An operator's rewind is a job of its own."""


class Run(msgspec.Struct):
    name: str
    next_epoch: int = 1
    writer_epoch: int = 0
    """The epoch of the last launch that began a save or rewound the run. Older writers are fenced."""
    next_serial: int = 1
    launches: list[Launch] = []
    checkpoints: list[Checkpoint] = []
    """In order of commit, except that a rewind moves its step to the end. The last is the latest."""
    kept_steps: list[int] = []
    """Exempt from retention."""
    writer_job: int = 0
    """The `job` of the launch at `writer_epoch`."""
    rewinds: dict[int, int] = {}
    """For the last steps that the run was rewound to, its `next_serial` at that time."""
    retention: Retention = Retention()
    periodic_steps: list[int] = []
    """Those of `kept_steps` that only `keep_every` has kept. An operator has kept the others."""
    abandoned: list[int] = []
    """The serials of the checkpoints that a rewind went past."""
    turns: list[Turn] = []
    """The last few changes of the latest checkpoint. They show whether a restore is stale, even of a retired step."""
    kept_abandoned: list[int] = []
    """Those of `abandoned` that an operator has kept since that rewind. A save of that step must not replace them."""
    change_ids: list[int] = []
    """Those of the operators' last few changes. A command that has missed its answer must not make one again."""


class Quorum(msgspec.Struct, frozen=True):
    """The nodes whose record copies show whether the catalog is behind (coordinator/records/quorum.py)."""

    witnesses: dict[str, str] = {}
    """Failure domains by node name."""
    needed: int = 2
    """A commit must be copied to witnesses in this many domains."""
    silent_max: int = 1
    """A new leader may begin without hearing from this many domains."""


class Maintenance(msgspec.Struct, frozen=True):
    """An operator has announced that this failure domain will be away (coordinator/upkeep/maintenance.py)."""

    domain: str
    seconds_left: float


class Store(msgspec.Struct):
    nodes: dict[str, str] = {}
    """Addresses by name."""
    draining: list[str] = []
    """Nodes that take no new fragments."""
    drained: list[str] = []
    """Names that have left for good."""
    domains: dict[str, str] = {}
    """Failure domains by node name. A node that is not listed counts as a domain of its own."""
    quorum: Quorum = Quorum()
    former_quorum: Quorum | None = None
    """The previous quorum. Commits need it too, until enough of its nodes hold the record that replaced it."""
    maintenance: Maintenance | None = None
    drained_while_down: list[str] = []
    """Those of `drained` that keep their files."""

    def __post_init__(self) -> None:
        if not self.quorum.witnesses:  # the record is from before quorums, when any two domains would do
            witnesses = {name: self.domain_of(name) for name in self.nodes}
            needed = min(2, len(set(witnesses.values())))
            self.quorum = Quorum(witnesses, needed, max(needed - 1, 0))

    @property
    def quorums(self) -> list[Quorum]:
        return [self.quorum, self.former_quorum] if self.former_quorum else [self.quorum]

    def is_witness(self, name: str) -> bool:
        return any(name in quorum.witnesses for quorum in self.quorums)

    def domain_of(self, name: str) -> str:
        return self.domains.get(name, name)


class Term(msgspec.Struct, frozen=True, array_like=True, order=True):
    """One leader's time in office. A clone of the store gives out the same numbers, but other ids."""

    number: int
    id: int
    """Random. It is 0 in records from before terms had ids."""


class RecordCopy(msgspec.Struct, frozen=True):
    """A record as it is stored, in the catalog and on the nodes."""

    store_id: str
    key: str
    version: int
    body: bytes
    next_serial: int = 0
    live_serials: tuple[int, ...] = ()
    """A run's saves below `next_serial` that are not listed here are dead for good."""
    committed_serials: tuple[int, ...] = ()
    """The live saves that are committed, so that no job may write to them any more."""
    format: int = RECORD_FORMAT
    term_id: int = 0
    commit_term: Term = Term(0, 0)
    """In a run's record, the term that last changed its latest checkpoint."""
    is_term_known: bool = False
    """Whether most witnesses already knew this record's term when it was written."""
    lineage: tuple[Term, ...] = ()
    """In the store's record, the terms that have led to this one, which is the last."""
    is_settled: bool = False
    """In a run's record, whether a quorum was known to hold its last commit.

    Until then, nodes keep what that retired.
    """
    catalog: tuple[str, ...] = ()
    """In the store's record, where the catalog was that it was written to (coordinator/election/identity.py)."""
    settled_body: bytes = b""
    """While a save's commit is not settled, the run without that commit. Restores use it if the commit is stuck."""

    def __post_init__(self) -> None:
        if self.key != STORE_KEY:
            check_run_name(self.key.removeprefix(RUN_KEY_PREFIX) if self.key.startswith(RUN_KEY_PREFIX) else "")

    settling_term: int = 0
    """The number of the last term that has settled a commit of an earlier one, and so was the first to show it."""

    @property
    def term(self) -> Term:
        return Term(self.version >> TERM_SHIFT, self.term_id)

    def declares_dead(self, serial: int) -> bool:
        return serial < self.next_serial and serial not in self.live_serials
