"""Opens a folder or a bucket, and makes sure that it is a store before anything is written to it."""

from collections.abc import Mapping

import msgspec

from shardline.errors import InvalidInputError, NotFoundError, StorageError, UnavailableError, VersionError
from shardline.objects import layout
from shardline.objects.address import is_folder
from shardline.objects.folder import Folder
from shardline.objects.interface import Objects
from shardline.objects.patient import PATIENCE_SECONDS, Patient
from shardline.runtime import clock

_LAYOUT = 1
_NOBODYS = (layout.MARKER, "lost+found", ".snapshot", ".zfs", ".nfs")
"""How the names begin that a file system, or a rival who is making the store, puts into an empty folder."""


class _Marker(msgspec.Struct):
    layout: int
    id: str


def open_objects(
    address: str, patience_seconds: float = PATIENCE_SECONDS, variables: Mapping[str, str] | None = None
) -> Objects:
    """`address` is canonical, and `variables` go before this process's own. This touches nothing yet."""
    if is_folder(address):
        return Patient(Folder(address), patience_seconds)
    from shardline.objects.bucket import Bucket  # obstore takes time to load

    return Patient(Bucket(address, variables), patience_seconds)


async def find_store(objects: Objects) -> str:
    """Return the store's id, and write nothing."""
    if (found := await _read_marker(objects)) is None:
        raise NotFoundError(f"{objects.address} is not a Shardline store. No job has written to it.")
    return found


async def require_store(objects: Objects) -> str:
    """Like `find_store`, for a store that has been there. Its absence is an outage."""
    if (found := await _read_marker(objects)) is None:
        raise UnavailableError(
            f"There is no store at {objects.address}. Check that it is mounted, and was not moved or deleted."
        )
    return found


async def make_store(objects: Objects) -> str:
    """Return the store's id, having made the store if the place was empty. Any number of hosts may do so at once."""
    await objects.make()
    if (found := await _read_marker(objects)) is not None:
        return found
    if await is_vacant(objects):
        await require_conditional_creation(objects)
        await objects.create(layout.MARKER, msgspec.json.encode(_Marker(_LAYOUT, clock.new_name(16))) + b"\n")
    return await require_store(objects)


async def is_vacant(objects: Objects) -> bool:
    """Say whether the place is empty. Raise if it holds files, but is no store."""
    listing = await objects.list()
    others = [name for name in (*listing.sizes, *listing.folders) if not name.startswith(_NOBODYS)]
    if others and await _read_marker(objects) is None:
        raise InvalidInputError(
            f"{objects.address} is not a Shardline store, and holds other files ({', '.join(others[:3])}). "
            "Nothing was changed. Choose a new or an empty folder."
        )
    return not others


async def require_conditional_creation(objects: Objects, run: str = "") -> None:
    """Some S3 servers ignore the condition. A run's coordinator asks again, since a store can be moved to one.

    It does so within its `run`, which may be all that it can write.
    """
    name = f"{run}/{layout.probe(clock.new_name(8))}".removeprefix("/")
    await objects.create(name, b"first")
    is_overwritten = await objects.create(name, b"second")
    await objects.delete([name])
    if is_overwritten:
        raise StorageError(
            f"The server of {objects.address} overwrote an object that it was asked to create only if absent. Two jobs "
            "could then overwrite each other's commits, so it cannot be a store. Use one that honours If-None-Match."
        )


async def _read_marker(objects: Objects) -> str | None:
    if (data := await objects.get(layout.MARKER)) is None:
        return None
    try:
        marker = msgspec.json.decode(data, type=_Marker)
    except msgspec.DecodeError as error:
        raise StorageError(f"{objects.address}/{layout.MARKER} is damaged, or is not Shardline's: {error}.") from error
    if marker.layout != _LAYOUT:
        raise VersionError(f"{objects.address} has layout {marker.layout}, which this release does not know. Upgrade.")
    return marker.id
