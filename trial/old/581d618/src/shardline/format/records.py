"""What the catalog holds: one record for the store, and one for each run. Nodes keep copies, as notes."""

from typing import Literal

import msgspec

from shardline.errors import InvalidInputError
from shardline.format import FORMAT_VERSION
from shardline.format.segments import Segment

Status = Literal["committed", "skipped", "failed"]

STORE_KEY = "store"
RUN_KEY_PREFIX = "run."


def check_run_name(name: str) -> str:
    """A run's name becomes a folder's name on every node."""
    is_text = isinstance(name, str) and name.isprintable()
    if not is_text or not 0 < len(name.encode()) <= 200 or name[0] == "." or "/" in name or "\\" in name:
        raise InvalidInputError(
            f"{name!r} cannot name a run. Use 1 to 200 printable characters, with no slash and no leading dot."
        )
    return name


class SaveId(msgspec.Struct, frozen=True, array_like=True):
    """What a save's bytes are stored under."""

    run: str
    serial: int

    def __post_init__(self) -> None:
        check_run_name(self.run)


class Attempt(msgspec.Struct, frozen=True, array_like=True):
    """What the ranks of a launch know a save by, without asking anyone: the n-th try at a step."""

    step: int
    number: int


class Verdict(msgspec.Struct, frozen=True, omit_defaults=True):
    attempt: Attempt
    status: Status
    reason: str = ""
    warnings: tuple[str, ...] = ()
    overdue: bool = False
    """Some ranks never came, and must learn that this attempt's number is used up."""


class Checkpoint(msgspec.Struct, frozen=True):
    serial: int
    step: int
    epoch: int
    world_size: int
    size: int
    manifest: tuple[Segment, ...]


class Pin(msgspec.Struct, frozen=True):
    """The answer that all ranks of a launch get to their n-th restore."""

    number: int
    asked_step: int | None
    checkpoint: Checkpoint | None


class OpenSave(msgspec.Struct, frozen=True):
    attempt: Attempt
    serial: int
    deadline_seconds: float


class Launch(msgspec.Struct, omit_defaults=True):
    token: str
    epoch: int
    world_size: int
    read_only: bool
    roster: int | None = None
    """Once all ranks have joined, a digest of which workers they are."""
    open: OpenSave | None = None
    last_commit: Verdict | None = None
    failures: list[Verdict] = []
    restores: int = 0
    pins: list[Pin] = []


class Run(msgspec.Struct):
    name: str
    next_epoch: int = 1
    writer_epoch: int = 0
    """Writers of lower epochs are fenced."""
    next_serial: int = 1
    launches: list[Launch] = []
    checkpoints: list[Checkpoint] = []
    """In order of commit."""


class Store(msgspec.Struct):
    nodes: dict[str, str] = {}
    """Addresses by name."""


class Note(msgspec.Struct, frozen=True):
    """A record as it is stored, in the catalog and on the nodes."""

    store_id: str
    key: str
    version: int
    body: bytes
    next_serial: int = 0
    live_serials: tuple[int, ...] = ()
    """A run's saves below `next_serial` that are not listed here are dead for good."""
    format: int = FORMAT_VERSION

    def __post_init__(self) -> None:
        if self.key != STORE_KEY:
            check_run_name(self.key.removeprefix(RUN_KEY_PREFIX) if self.key.startswith(RUN_KEY_PREFIX) else "")

    def declares_dead(self, serial: int) -> bool:
        return serial < self.next_serial and serial not in self.live_serials
