"""Decides which of a launch's parts this host writes to its disk, and which then leave its memory.

A part is written when the leader has chosen its snapshot for that, when the job is about to be killed, or when the next
snapshot would find no room. A copy on the disk stays for as long as the leader keeps the snapshot.
"""

import asyncio
import logging
import weakref
from collections.abc import Callable
from typing import NamedTuple

import msgspec
import numpy as np

from shardline.agent.save.disk import Disk, DiskCopy
from shardline.agent.save.folder import HostFolder
from shardline.agent.save.keeping import Keeper
from shardline.agent.save.mirror import Mirrors
from shardline.agent.save.sealed import CopyLostError, InMemory, Lost, OnDisk, SealedPart
from shardline.agent.save.state import HostSaveState, StateOnHost, require_as_staged
from shardline.format.records import Attempt, SaveOutcome
from shardline.limits import ARENAS, RETRY_SECONDS
from shardline.plan.footing import Footing
from shardline.protocol.agent_api import Yielded
from shardline.protocol.coordinator_api import DiskUse, LaunchView, PartFailure, SnapshotStatus
from shardline.runtime.quiet import Quiet
from shardline.runtime.tasks import TaskScope, cancel_all

log = logging.getLogger(__name__)


class Situation(NamedTuple):
    footing: Footing
    is_mirrored: bool
    is_leaving: bool
    """Whether the job is ending, so that its agent may be killed at any moment."""
    view: LaunchView | None


class Mover:
    def __init__(
        self,
        disk: Disk,
        own: dict[Attempt, HostSaveState],
        mirrors: Mirrors,
        keeper: Keeper,
        situation: Callable[[], Situation],
        report_status: Callable[[bool], None],
    ) -> None:
        self._disk, self._own, self._mirrors, self._keeper = disk, own, mirrors, keeper
        self._situation, self._report_status = situation, report_status
        self._background = TaskScope()
        self._quiet = Quiet()

    def use_of(self, part: HostSaveState) -> DiskUse:
        """What the leader is told."""
        (footing, is_mirrored, *_), use = self._situation(), DiskUse(0)
        if not part.attempt.is_snapshot:
            return use
        if part.disk_copy:
            use |= DiskUse.WRITTEN
        elif self._is_due_if_chosen(part, footing):
            use |= DiskUse.DUE | (DiskUse.FAILED if part.is_unwritable else 0)
        if part.is_mirror:
            return use
        if footing.arenas < ARENAS:
            use |= DiskUse.CROWDED
        if not footing.is_in_memory:
            use |= DiskUse.ARENAS
        if footing.arenas < 2 or (is_mirrored and not footing.mirrors):
            use |= DiskUse.NEEDED | (0 if footing.has_disk else DiskUse.SPENT | DiskUse.LACKING)
        if use & (DiskUse.NEEDED | DiskUse.DUE) and self._disk.wear.is_spent and not part.is_chosen:
            use |= DiskUse.SPENT
        return use

    def is_newest_written(self) -> bool:
        """Whether this host's newest held and newest whole snapshots are on the local disk, or cannot get there."""
        return all(each.disk_copy or each.is_unwritable for each in self._last_to_write())

    def act(self) -> None:
        """Call this before the workers hear a view's outcomes, so that a rank which waits for one then has an arena."""
        footing, _, is_leaving, view = self._situation()
        own, mirrors = _sealed(list(self._own.values())), _sealed(self._mirrors.parts)
        statuses = {part.attempt: part.status for part in (*own, *mirrors) if part.status}
        statuses |= {each.attempt: each for each in (view.snapshots if view else ()) if each.outcome}
        uploaded = view.upload.attempt if view and view.upload else None
        for part in (*self._own.values(), *mirrors):
            part.is_chosen |= bool(view and view.writing == part.attempt)
        wanted = [each for each in (*own, *mirrors) if each.is_chosen and self._is_due_if_chosen(each, footing)]
        # With no upload, the leader may keep one for a commit that is about to begin. That must not fail twice.
        is_crowded = uploaded or (footing.arenas < ARENAS and view and not view.commit_failure)
        if is_crowded and not is_leaving:
            self._give_up_unwritable([*own, *mirrors], statuses, uploaded)
            own, mirrors = _sealed(own), _sealed(mirrors)
        for parts, room in (own, footing.arenas), (mirrors, footing.mirrors):
            decided = [each for each in parts if statuses[each.attempt].outcome]
            for part in (each for each in decided if each.disk_copy and each.has_memory):
                if part.attempt != decided[-1].attempt or part.is_yielded or _fill(decided, room):
                    self._leave_memory(part)
            if _fill(decided, room):
                wanted += self._make_room(decided, statuses, uploaded, wanted, footing)
        wanted += self._clear_memory([each for each in own if statuses[each.attempt].outcome], footing)
        last = self._last_to_write() if is_leaving else []
        if unwritten := [each for each in last if not (each.disk_copy or each.is_unwritable)]:
            wanted = [each for each in own if each is unwritten[0]]  # nothing else may take the disk's time
            for other in (each for each in (*own, *mirrors) if each.writing and each not in wanted):
                other.stop_writing()
        else:
            wanted += [each for part in last for each in mirrors if each.attempt == part.attempt]
        for part in wanted:
            if self._disk.folder and not (part.disk_copy or part.writing or part.is_unwritable):
                self._begin(part, self._disk.folder)
        for part in (each for each in (*own, *mirrors) if each.disk_copy and not each.writing):
            self._describe_anew(part)

    async def spill(self, part: HostSaveState, folder: HostFolder) -> None:
        """Move a dead job's packed part to the disk. This ends early if it is sealed or dropped meanwhile.

        The budget of writes is for running jobs, and the spill folder may be on another drive than theirs.
        """
        if part.writing:
            await asyncio.wait([part.writing])
        if not part.disk_copy and part.can_be_spilled:
            part.writing = task = asyncio.create_task(self._write(part, folder, is_budgeted=False))
            try:
                await asyncio.wait([task])
                if not task.cancelled():
                    task.result()
            finally:
                await cancel_all([task])
                del task  # It holds its error, whose traceback holds this frame. That cycle would keep the arenas.
        if part.disk_copy and part.disk_copy.home and part.can_be_spilled:
            part.let_go_of_arenas(part.disk_copy.content)
            log.info("Moved a part of step %d to %s", part.attempt.step, part.disk_copy.home.path)

    async def close(self) -> None:
        await self._background.close()

    def _last_to_write(self) -> list[HostSaveState]:
        """What an ending job puts on the local disk, in order. All hosts have the held one, but maybe no later one."""
        whole = sorted((each for each in self._own.values() if each.status and not each.is_unusable), key=_sequence_of)
        held = [each for each in _sealed(whole) if each.status and each.status.outcome == "held"]
        return list(dict.fromkeys([*held[-1:], *whole[-1:]])) if self._disk.is_local else []

    def _is_due_if_chosen(self, part: HostSaveState, footing: Footing) -> bool:
        return self._disk.is_local or (not part.is_mirror and footing.arenas < 2)

    def _make_room(
        self,
        decided: list[HostSaveState],
        statuses: dict[Attempt, SnapshotStatus],
        uploaded: Attempt | None,
        wanted: list[HostSaveState],
        footing: Footing,
    ) -> list[HostSaveState]:
        """Let the workers overwrite a snapshot that is only staged, or else return the parts that must move."""
        in_memory = [each for each in decided if each.has_memory and not each.is_yielded]
        newest = in_memory[-1]
        is_needed = newest.attempt == uploaded or (newest in wanted and not newest.is_unwritable) or newest.writing
        status = statuses[newest.attempt]
        if status.outcome == "staged" and not (status.is_in_doubt or newest.is_mirror or is_needed):
            self._yield(newest)
            return []
        may_write = footing.has_disk and footing.is_in_memory and not self._disk.wear.is_spent
        return [each for each in in_memory if may_write and each.attempt == in_memory[0].attempt]

    def _clear_memory(self, decided: list[HostSaveState], footing: Footing) -> list[HostSaveState]:
        """On a host whose arenas belong on the disk, older ones in memory go once written. Return those to write."""
        if footing.is_in_memory:
            return []
        misplaced = [each for each in decided if each.takes_memory and each.has_memory and not each.is_yielded]
        for part in (each for each in misplaced if each.disk_copy):
            self._leave_memory(part)
        return misplaced if footing.has_disk and not self._disk.wear.is_spent else []

    def _yield(self, part: HostSaveState) -> None:
        part.is_yielded = True
        part.tell_workers(Yielded(part.attempt))

    def _give_up_unwritable(
        self, parts: list[HostSaveState], statuses: dict[Attempt, SnapshotStatus], uploaded: Attempt | None
    ) -> None:
        """The leader keeps a replaced snapshot for its copies on other hosts' disks.

        On a host whose disk has failed, that would take the arena which the next snapshot needs.
        """
        held = max((each.sequence for each in statuses.values() if each.outcome == "held"), default=0)
        for part in (each for each in parts if each.is_unwritable and each.has_memory and not each.disk_copy):
            if _sequence_of(part) < held and part.attempt != uploaded and part.state is StateOnHost.PACKED:
                arenas, why = part.arenas, "A later snapshot is held, and its host's disk has not taken this one."
                part.failure = PartFailure(SaveOutcome(part.attempt, "failed", why), None)
                part.let_go_of_arenas(Lost(why))
                self._mirrors.recycle(arenas) if part.is_mirror else self._yield(part)
                self._report_status(True)

    def _leave_memory(self, part: HostSaveState) -> None:
        """An upload goes on from the disk, but what it has already taken from the arenas must stay as it is."""

        def is_read() -> bool:
            return content() is not None and part.state is StateOnHost.UPLOADING

        def free() -> None:
            if part.is_mirror:
                self._mirrors.recycle(arenas)
            elif part.state is not StateOnHost.DONE:
                self._yield(part)

        async def free_later() -> None:
            while is_read():
                await asyncio.sleep(RETRY_SECONDS / 10)
            free()

        assert part.disk_copy and part.sealed
        content, arenas, is_on_disk = weakref.ref(part.sealed.content), part.arenas, not part.arenas
        part.let_go_of_arenas(
            part.sealed.content if isinstance(part.sealed.content, OnDisk) else part.disk_copy.content
        )
        if is_read() and not is_on_disk:
            self._background.spawn(free_later())
        else:
            free()

    def _begin(self, part: HostSaveState, folder: HostFolder) -> None:
        async def run() -> None:
            try:
                await self._write(part, folder)
            except (OSError, CopyLostError) as error:
                part.is_unwritable = True
                if isinstance(error, OSError):
                    self._warn(error)
            self.act()
            self._report_status(True)

        part.writing = self._background.spawn(run())

    async def _write(self, part: HostSaveState, folder: HostFolder, is_budgeted: bool = True) -> None:
        """One that is not sealed gets its description later. Until then it ends with this agent, as arenas do."""
        if sealed := part.sealed:
            source = sealed.content
        else:
            assert part.layout is not None
            source = part.in_arenas(np.array([[at, 0, size] for at, size in enumerate(part.layout.arena_sizes)]))
        copy, stagings = DiskCopy(self._disk), part.stagings
        try:
            if not isinstance(source, InMemory):
                raise CopyLostError("Its bytes are gone.")
            await copy.create(folder, source.size, is_budgeted)
            await copy.fill(source, is_sealed=sealed is not None)
            await (self._describe(part, copy) if sealed else require_as_staged(stagings))
        except BaseException:
            copy.remove()
            raise
        finally:
            if part.writing is asyncio.current_task():
                part.writing = None
        part.disk_copy = copy

    async def _describe(self, part: HostSaveState, copy: DiskCopy) -> None:
        assert part.sealed
        content = part.sealed.content if isinstance(part.sealed.content, OnDisk) else copy.content
        standing, on_disk = self._keeper.standing(part), SealedPart(part.sealed.seal, content, part.sealed.checksums)
        await copy.describe(on_disk, standing)

    def _describe_anew(self, part: HostSaveState) -> None:
        async def run() -> None:
            assert copy
            try:
                await self._describe(part, copy)
            except OSError as error:  # the old description stays, and is good enough for a restart
                copy.standing = packed
                self._warn(error)
            part.writing = None
            self.act()

        copy, packed = part.disk_copy, msgspec.msgpack.encode(self._keeper.standing(part))
        if copy and copy.standing != packed:
            part.writing = self._background.spawn(run())

    def _warn(self, error: OSError) -> None:
        if self._disk.folder and self._quiet.is_news(why := error.strerror or str(error)):
            log.warning("A snapshot was not written to %s: %s.", self._disk.folder.path.parent, why)


def _sealed(parts: list[HostSaveState]) -> list[HostSaveState]:
    return sorted((each for each in parts if each.is_sealed_snapshot), key=_sequence_of)


def _sequence_of(part: HostSaveState) -> int:
    return part.status.sequence if part.status else 0


def _fill(parts: list[HostSaveState], room: int) -> bool:
    """Whether these leave the next snapshot no memory. With all arenas, a rank rather skips one than wears the disk."""
    occupied = {each.attempt for each in parts if each.has_memory and not each.is_yielded}
    return 0 < room < ARENAS and len(occupied) >= room
