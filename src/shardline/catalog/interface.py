"""What a coordinator needs of a catalog: a small, linearizable key-value store with compare-and-swap."""

from collections.abc import Callable, Mapping
from typing import NamedTuple, Protocol

from shardline.errors import InvalidInputError

ABSENT = 0
"""The revision of a key that does not exist."""


class TooLargeError(InvalidInputError):
    """The catalog has refused a transaction for its size, and has not applied it."""


class Entry(NamedTuple):
    value: bytes
    revision: int
    """That of the transaction which last wrote the key."""


SoundnessCheck = Callable[[str, bytes], bool]
"""Says whether a key and its value are as they were written."""


class Catalog(Protocol):
    """Calls block for a few seconds at most, from any thread, and raise `UnavailableError` on trouble."""

    def get(self, key: str) -> Entry | None: ...

    def scan(self, prefix: str, is_sound: SoundnessCheck | None = None) -> dict[str, Entry]:
        """Return every key that starts with `prefix`, as of one instant. With many keys, this may take long.

        A catalog with several members gives the answer of one whose entries are all sound, if there is one.
        """

    def transact(self, expect: Mapping[str, int | Entry], write: Mapping[str, bytes | None]) -> int | None:
        """Durably apply `write` (None deletes) if each key of `expect` is at that revision.

        An `Entry` expects the value too. A catalog that was rolled back gives the same revisions out again.

        Returns the transaction's revision, or None if an expectation failed. After `UnavailableError`
        the transaction may have happened, or may still happen: the caller must find out.
        """

    def close(self) -> None: ...
