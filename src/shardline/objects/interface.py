"""What Shardline needs of a folder or a bucket. tests/contract/test_objects.py checks each implementation.

A name is relative to the store, with slashes between its parts. Any call may raise:

- `UnavailableError` if another try may help. A write or a deletion may then have happened, or may still happen later.
- `AuthenticationError` if the key is wrong or a permission is missing.
- `StorageError` if somebody must act first: the bucket or folder is missing, full or read-only.
"""

from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import NamedTuple, Protocol

from shardline.limits import MIB
from shardline.objects.mounts import Mount

PIECE_BYTES_MAX = 33 * MIB
Fill = Callable[[int, memoryview], Awaitable[None]]
"""Writes the piece with this number into a buffer of its size. Each try at an object asks for them in order."""


class Listing(NamedTuple):
    """What lies directly in a folder, by the last part of its name, and sorted."""

    sizes: dict[str, int]
    folders: list[str]
    """One that has been emptied may still be among them."""


class Objects(Protocol):
    @property
    def address(self) -> str: ...

    async def make(self) -> None:
        """Make the store's own folder if it is missing. No other call does, and a bucket is never made."""

    async def mount(self) -> Mount:
        """How this process reaches the store. If that has a `cache`, `create` excludes only the rivals who share it."""

    async def create(self, name: str, data: bytes) -> bool:
        """Make a small object durable unless it exists, and say whether the object holds `data`.

        So it can be repeated after a lost answer, and rivals must offer different data. It appears whole or not at all.
        """

    async def put(self, name: str, sizes: Sequence[int], fill: Fill) -> None:
        """Make a large object durable, under a name that nobody else writes. It appears whole or not at all.

        `sizes` are those of its pieces. All but the last are equal, and from 5 MiB to `PIECE_BYTES_MAX`.
        """

    async def get(self, name: str) -> bytes | None:
        """Return None if it does not exist."""

    async def read(self, name: str, ranges: Sequence[tuple[int, int]], buffer: memoryview) -> list[memoryview] | None:
        """Return the bytes at these rising pairs of offset and size, or None if the object lacks any of them.

        They may lie in `buffer`, which starts on a page and has room for all pages from the first range to the last.
        """

    async def list(self, folder: str = "") -> Listing:
        """It has all that existed throughout the call. A folder within the store that does not exist is empty."""

    async def delete(self, names: Collection[str]) -> None:
        """Remove those that exist, and what cut-off writes of them have left."""

    async def delete_listed(self, folder: str, names: Collection[str]) -> None:
        """Remove these names of a listing of `folder`. If it has no other object, remove it as `delete_folder` does.

        Nobody may repeat this without listing and judging anew: storage can return from an outage in an older state.
        """

    async def delete_folder(self, folder: str) -> None:
        """Remove all that is in it, at any depth, with what cut-off writes have left."""

    async def abort_uploads(self, folder: str, is_dead: Callable[[str], bool]) -> None:
        """Remove what cut-off puts of dead names have left below `folder`, out of sight of `list` and the deletions."""
