"""What launches and verbs need of the runs' records, whichever kind of store keeps them."""

from collections.abc import Callable, Mapping
from typing import Protocol, TypeVar

import msgspec

from shardline.format.records import Run

T = TypeVar("T")

CALLER_SECONDS = 2.0
"""How long a change waits for its turn if its caller will ask again."""


class Standing(Protocol):
    async def confirm(self) -> None:
        """Raise `UnavailableError` unless the records show every change that anybody had heard of at the call."""

    def hindrance(self) -> str:
        """Say why changes wait, if they do."""


class RunRecords(Protocol):
    @property
    def runs(self) -> Mapping[str, Run]: ...

    @property
    def fence(self) -> Standing: ...

    def run(self, name: str) -> Run: ...

    async def of(self, name: str) -> "RunRecords":
        """Return records that have that run of the same store, and that are at least as new as these."""

    async def update(self, name: str, change: Callable[[Run], T], caller_repeats: bool = False) -> T:
        """Apply one of the `rules` to a run, durably. It may be applied to several versions, and only the last counts.

        If the `caller_repeats` its request, raise `UnavailableError` unless the change can begin soon. Otherwise the
        requests would pile up, and one might be carried out long after its caller has given up.
        """

    async def update_for_reader(self, name: str, change: Callable[[Run], T], caller_repeats: bool = False) -> T:
        """Like `update`. The rule looks at nothing but its run, so it may share a write with others of this kind."""


def copy_of(record: T) -> T:
    return msgspec.msgpack.decode(msgspec.msgpack.encode(record), type=type(record))
