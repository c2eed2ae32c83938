"""Makes throttling and errors of the service cost only time."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import TypeVar

from shardline.errors import StorageError, UnavailableError
from shardline.objects.interface import Fill, Listing, Objects
from shardline.objects.mounts import Mount
from shardline.runtime import clock

T = TypeVar("T")

log = logging.getLogger(__name__)

PATIENCE_SECONDS = 30.0
_ABSENT_SECONDS = 60.0
"""Only this host may lack the folder. It must soon say so, since a restart's wait for such a host begins only then."""
_PAUSE_SECONDS_MIN, _PAUSE_SECONDS_MAX = 0.05, 5.0
_QUIET_SECONDS = 60.0


class Patient:
    """Repeats a call until `seconds` after its first failure. The pauses grow, and differ so that hosts spread out."""

    def __init__(self, objects: Objects, seconds: float = PATIENCE_SECONDS, awaits_folder: bool = False) -> None:
        """With `awaits_folder`, a folder that is away counts as a passing failure too, for a minute."""
        self.address = objects.address
        self._objects = objects
        self._seconds, self._awaits_folder = seconds, awaits_folder
        self._quiet_until = self._awaits_room_until = -math.inf

    def awaiting_room(self, seconds: float) -> "Patient":
        """Return one for which full storage also counts as a passing failure, for so long from now."""
        patient = Patient(self._objects, self._seconds, self._awaits_folder)
        patient._awaits_room_until = clock.now() + seconds
        return patient

    async def make(self) -> None:
        await self.repeat(self._objects.make)

    async def mount(self) -> Mount:
        return await self.repeat(self._objects.mount)

    async def create(self, name: str, data: bytes) -> bool:
        return await self.repeat(lambda: self._objects.create(name, data))

    async def put(self, name: str, sizes: Sequence[int], fill: Fill) -> None:
        await self.repeat(lambda: self._objects.put(name, sizes, fill))

    async def get(self, name: str) -> bytes | None:
        return await self.repeat(lambda: self._objects.get(name))

    async def read(self, name: str, ranges: Sequence[tuple[int, int]], buffer: memoryview) -> list[memoryview] | None:
        return await self.repeat(lambda: self._objects.read(name, ranges, buffer))

    async def list(self, folder: str = "") -> Listing:
        return await self.repeat(lambda: self._objects.list(folder))

    async def delete(self, names: Collection[str]) -> None:
        await self.repeat(lambda: self._objects.delete(names))

    async def delete_listed(self, folder: str, names: Collection[str]) -> None:
        await self._objects.delete_listed(folder, names)

    async def delete_folder(self, folder: str) -> None:
        await self.repeat(lambda: self._objects.delete_folder(folder))

    async def abort_uploads(self, folder: str, is_dead: Callable[[str], bool]) -> None:
        await self.repeat(lambda: self._objects.abort_uploads(folder, is_dead))

    async def repeat(self, call: Callable[[], Awaitable[T]]) -> T:
        pause, give_up = _PAUSE_SECONDS_MIN, None
        while True:
            try:
                return await call()
            except (UnavailableError, StorageError) as error:
                give_up = clock.now() + self._seconds if give_up is None else give_up
                if isinstance(error, StorageError) and not self._may_pass(error, clock.now() - give_up + self._seconds):
                    raise
                if clock.now() >= give_up:
                    raise
                if pause == _PAUSE_SECONDS_MAX and clock.now() >= self._quiet_until:
                    self._quiet_until = clock.now() + _QUIET_SECONDS
                    log.warning("%s Trying again.", error)
            await asyncio.sleep(pause * clock.random().uniform(0.5, 1))
            pause = min(2 * pause, _PAUSE_SECONDS_MAX)

    def _may_pass(self, error: StorageError, seconds_failed: float) -> bool:
        if error.is_absent:
            return self._awaits_folder and seconds_failed < _ABSENT_SECONDS
        return error.is_full and clock.now() < self._awaits_room_until
