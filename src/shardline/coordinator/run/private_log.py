"""Stands in for a run's numbered records where they can be read, but not written."""

import msgspec

from shardline.catalog.run_log import RunLog
from shardline.coordinator.records import rules
from shardline.errors import AuthenticationError
from shardline.format.records import Launch
from shardline.format.run_log import Entry
from shardline.objects.interface import Objects


class PrivateLog(RunLog):
    """It keeps one coordinator's launches in memory, and lays them over each record.

    So their pins hold nothing, and each ends when its checkpoint is retired.
    """

    def __init__(self, objects: Objects, run: str, coordinator: int) -> None:
        super().__init__(objects, run)
        self._coordinator = coordinator
        self._launches: tuple[Launch, ...] = ()

    async def newest(self) -> Entry:
        stored = await super().newest()
        guests = {each.token: self._coordinator for each in self._launches}
        readable = rules.readable(stored.run)
        launches = [each for each in stored.run.launches if each.token not in guests]
        for launch in self._launches:
            pins = [pin for pin in launch.pins if pin.checkpoint is None or pin.checkpoint.serial in readable]
            launches.append(msgspec.structs.replace(launch, pins=pins))
        next_epoch = max([stored.run.next_epoch, *(each.epoch + 1 for each in launches)])
        run = msgspec.structs.replace(stored.run, launches=launches, next_epoch=next_epoch)
        return msgspec.structs.replace(stored, run=run, guests=stored.guests | guests, called={})

    async def append(self, after: Entry, draft: Entry) -> tuple[bool, Entry]:
        rest = msgspec.structs.replace(draft.run, launches=after.run.launches, next_epoch=after.run.next_epoch)
        if rest != after.run or draft.called:
            raise AuthenticationError(f"This would change run {self.run!r}, and {self.objects.address} is read-only.")
        newest = await self.newest()
        if (newest.origin, newest.number) != (after.origin, after.number):
            return False, newest
        self._launches = tuple(each for each in draft.run.launches if draft.guests.get(each.token) == self._coordinator)
        return True, await self.newest()

    async def compact(self) -> None:
        pass
