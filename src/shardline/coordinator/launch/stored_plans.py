"""Keeps a run's last large plan in its store, so that neither a new leader nor a restart has to make it again.

A run has one, under a serial of its own, and the next one takes its place. It can always be made again, so nothing
repairs or copies it, and nothing waits for its write.
"""

import asyncio
import logging
from typing import NamedTuple

import msgspec

from shardline.coordinator.context import LeaderContext
from shardline.coordinator.launch.save import CachedPlan
from shardline.coordinator.records import rules
from shardline.errors import DataLossError, ShardlineError, UnavailableError
from shardline.format.parsing import parse, require
from shardline.format.records import SaveId, StoredPlan
from shardline.limits import RETRY_SECONDS, TRANSFER_SECONDS
from shardline.protocol import PROTOCOL_VERSION
from shardline.protocol.coordinator_api import LaunchId
from shardline.runtime.tasks import maybe_in_thread
from shardline.tiers.manifests import read_manifest, write_sections

log = logging.getLogger(__name__)


class Made(NamedTuple):
    plan: CachedPlan
    layouts: dict[bytes, bytes]
    """With these, a new leader need not ask the hosts for theirs."""
    seconds: float
    """How long it took to make."""
    protocol: int = PROTOCOL_VERSION
    """Another release may plan the same layouts otherwise."""


_MADE = msgspec.msgpack.Decoder(Made)


class StoredPlans:
    def __init__(self, launch: LaunchId, context: LeaderContext) -> None:
        self._launch, self._context = launch, context
        self._reading: tuple[StoredPlan, asyncio.Task[Made | None]] | None = None
        self._unreadable: StoredPlan | None = None
        self._wanted: Made | None = None
        self._writing: asyncio.Task[None] | None = None

    def begin_reading(self) -> asyncio.Task[Made | None] | None:
        if stored := self._stored:
            if not (self._reading and self._reading[0] == stored):
                self._reading = stored, self._context.background.spawn(self._read(stored))
            return self._reading[1]
        return None

    async def find(self, digest: bytes) -> Made | None:
        """Wait at most as long as the plan took to make. So a store that is out can only double that time."""
        if (stored := self._stored) and stored.digest == digest and (reading := self.begin_reading()):
            await asyncio.wait([reading], timeout=stored.seconds)
            if reading.done():
                self._reading = None
                return reading.result()
        return None

    def keep(self, made: Made) -> None:
        """Have it stored in the background, unless it is."""
        self._wanted = made
        if not self._writing or self._writing.done():
            self._writing = self._context.background.spawn(self._write_wanted())

    @property
    def _stored(self) -> StoredPlan | None:
        stored = self._context.records.run(self._launch.run).plan
        return stored if stored and stored.segments and stored != self._unreadable else None

    async def _read(self, stored: StoredPlan) -> Made | None:
        try:
            async with asyncio.timeout(TRANSFER_SECONDS):
                while (data := await self._try_to_read(stored)) is None:
                    await asyncio.sleep(RETRY_SECONDS)
            made: Made = await maybe_in_thread(len(data), parse, _MADE, data)
            require((made.protocol, made.plan.digest) == (PROTOCOL_VERSION, stored.digest), "it is another plan")
        except (ShardlineError, TimeoutError) as error:
            log.warning(
                "The stored plan of run %r is of no use, and is made anew if needed: %r", self._launch.run, error
            )
            self._unreadable = stored
            return None
        return made

    async def _try_to_read(self, stored: StoredPlan) -> bytearray | None:
        keeper, save = self._context.keeper, SaveId(self._launch.run, stored.serial)
        try:
            # Only this makes the nodes list a save that is no checkpoint. We can do with less than a commit needs.
            await keeper.confirm(save, stored.segments, is_rushed=lambda: True)
        except (DataLossError, UnavailableError) as error:
            log.debug("The stored plan of run %r is not all there: %s", save.run, error)
        try:
            placements = await keeper.locate(save, stored.segments)
            return await read_manifest(keeper.reader, save, placements, sum(each.size for each in stored.segments))
        except UnavailableError:
            return None

    async def _write_wanted(self) -> None:
        while made := self._wanted:
            self._wanted = None
            if (stored := self._stored) and stored.digest == made.plan.digest:
                continue
            try:
                await self._write(made)
            except ShardlineError as error:
                log.warning("The plan of run %r is not stored, until the next commit: %s", self._launch.run, error)

    async def _write(self, made: Made) -> None:
        records, run, token = self._context.records, self._launch.run, self._launch.token
        if records.fence.hindrance() or not rules.may_store_a_plan(records.run(run), token):
            return
        if begun := await records.update(run, lambda record: rules.begin_plan(record, token, made.plan.digest)):
            data = await maybe_in_thread(sum(map(len, made.layouts.values())), msgspec.msgpack.encode, made)
            segments = await write_sections(self._context.keeper.writer(SaveId(run, begun.serial)), data)
            whole = msgspec.structs.replace(begun, segments=segments, seconds=made.seconds)
            await records.update(run, lambda record: rules.finish_plan(record, whole))
