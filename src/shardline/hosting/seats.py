"""Where a coordinator is, as the storage says. Only those who can write the run can name one."""

import hashlib
from typing import NamedTuple

import msgspec

from shardline.objects import layout
from shardline.objects.interface import Objects


class Seat(msgspec.Struct, frozen=True):
    id: str
    address: str
    door: str
    key: str
    """The public half of the key with which the coordinator signs. It is derived from the run's token."""
    host: str
    launch: str
    """The one for which its agent has started it."""
    secret: str = ""
    """Whoever knows it has read the run. The seats of earlier releases have none."""

    def pack(self) -> str:
        return msgspec.json.encode(self).decode()


def unpack_seat(text: str | bytes) -> Seat | None:
    """A seat that cannot be read is as good as empty."""
    try:
        return msgspec.json.decode(text, type=Seat)
    except msgspec.DecodeError:
        return None


class Post(NamedTuple):
    term: int
    """It is 0 if nobody has held the post."""
    seat: Seat | None


class ReadersPost:
    """Where the hosts of one read-only launch meet if they cannot reach the run's leader.

    Its terms are numbered objects that are created only if absent, as the run's records are.
    """

    def __init__(self, objects: Objects, run: str, launch: str) -> None:
        self._objects = objects
        self._folder = f"{layout.readers(run)}/{hashlib.sha256(launch.encode()).hexdigest()[:32]}"

    async def look(self) -> Post:
        names = (await self._objects.list(self._folder)).sizes
        term = max((int(name) for name in names if name.isdecimal()), default=0)
        return Post(term, unpack_seat(await self._objects.get(f"{self._folder}/{term}") or b"") if term else None)

    async def take(self, seen_term: int, seat: Seat) -> bool:
        return await self._objects.create(f"{self._folder}/{seen_term + 1}", seat.pack().encode())

    async def remove(self) -> None:
        await self._objects.delete_folder(self._folder)
