"""Finds what dead agents have left on a disk, and knows what it has passed over.

It reads whose a file is before it locks that, since even a lock of a moment would hide the file from the agent that
needs it. The disk may hang, so the event loop never touches it. See journal/only-on-proof.md.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Collection
from pathlib import Path
from typing import NamedTuple

from shardline.agent.save import files
from shardline.agent.save.files import Owner
from shardline.agent.save.folder import PART, REGISTER, HostFolder
from shardline.agent.save.keeping import FoundPart, FoundRegister, find_parts, note_unreadable
from shardline.errors import DataLossError, ShardlineError, VersionError
from shardline.protocol.coordinator_api import LaunchId, LaunchMember
from shardline.runtime.tasks import Notifier, wait_for_event
from shardline.runtime.threads import ThreadPool

log = logging.getLogger(__name__)

_SEARCH_SECONDS = 1.0

_threads = ThreadPool(2)
"""One for the local folder and one for the spill folder."""


class _Result(NamedTuple):
    found: list[FoundPart | FoundRegister]
    passed_over: set[Owner | None]
    """None stands for a file whose owner cannot be read."""


class Search:
    def __init__(self, folder: HostFolder, is_local: bool) -> None:
        """Only the local folder has registers and signs of life, and other hosts may share it."""
        self._folder, self._is_local = folder, is_local
        self._passed_over: set[Owner | None] = {None}
        self._owners: dict[Path, Owner | None] = {}
        """Each file is read once. Those of other releases have no owner here."""
        self._begun = self._ended = 0
        self._is_overdue = False
        self._is_due, self._progress = asyncio.Event(), Notifier()

    def may_hide(self, launch: LaunchId) -> bool:
        """Whether the folder may have something of that launch which this agent has not taken."""
        return self._is_overdue or any(each is None or each.launch == launch for each in self._passed_over)

    def hurry(self) -> None:
        self._is_due.set()

    async def catch_up(self) -> None:
        """Wait for a search that begins after this call, unless the disk keeps that waiting."""
        wanted = self._begun + 1
        self.hurry()
        if not self._is_overdue:
            self._is_overdue = not await self._progress.until(lambda: self._ended >= wanted, _SEARCH_SECONDS)

    async def run(
        self,
        own: Callable[[], Collection[str]],
        is_meant: Callable[[Owner], bool],
        take: Callable[[FoundPart | FoundRegister], None],
    ) -> None:
        """`own` gives the names of this agent's parts, and the nonces of the workers that have come to it."""

        def meant() -> set[Owner]:
            return {each for each in self._passed_over if each and is_meant(each)}

        async def search() -> bool:
            """Return whether there is more to claim, now that the owners are known."""
            loop, owners = asyncio.get_running_loop(), meant()
            if not (result := await loop.run_in_executor(_threads, self._search, own(), owners)):
                await asyncio.sleep(_SEARCH_SECONDS / 20)
                return True
            self._passed_over = result.passed_over
            for each in result.found:
                take(each)
            return not meant() <= owners

        trouble = ""
        while True:
            self._is_due.clear()
            self._begun += 1
            try:
                while await search():
                    pass
            except OSError as error:
                if trouble != (trouble := str(error)):
                    log.warning("The agent cannot look through %s: %s", self._folder.path, error)
                self._passed_over.add(None)
            self._ended, self._is_overdue = self._begun, False
            self._progress.fire()
            await wait_for_event(self._is_due, _SEARCH_SECONDS)

    def _search(self, own: Collection[str], meant: Collection[Owner]) -> _Result | None:
        """Return None while another agent searches. A host's register and its parts must go to the same agent."""

        def is_orphaned(members: list[LaunchMember]) -> bool:
            """Workers that have outlived their agent have later parts in memory, and bring those to its successor."""
            return all(str(each.nonce) in own or not folder.is_alive(each.nonce) for each in members)

        def is_wanted(path: Path) -> bool:
            """One that is unfinished or damaged is claimed too, and is removed if it is still so under the lock."""
            if path.name in own or not path.name.startswith((PART, REGISTER)):
                return False
            try:
                owners[path] = owner = self._owners[path] if path in self._owners else _owner_of(path)
            except (DataLossError, FileNotFoundError):
                return True
            except (OSError, ShardlineError) as error:
                note_unreadable(path, error)
                unreadable.add(None)
                return False
            return owner in meant

        folder, found = self._folder, list[FoundPart | FoundRegister]()
        owners, unreadable = dict[Path, Owner | None](), set[Owner | None]()
        if not folder.paths():
            return _Result([], set())
        if not (turn := folder.take_turn()):
            return None
        homes = list(folder.claim_abandoned_files(lambda path: path.name.isdecimal() or is_wanted(path)))
        while homes and homes[0].path.name.isdecimal():  # They sort first. Their locks would pass for signs of life.
            homes.pop(0).remove()
        for part in find_parts(folder, is_wanted):
            owners[part.home.path] = part.owner
            try:
                if part.owner in meant and not self._is_local:
                    found.append(part)
                elif part.owner in meant and is_orphaned(part.description.standing.members):
                    found.append(part._replace(opened=files.open_part(part.home, part.description)))
            except OSError as error:
                note_unreadable(part.home.path, error)
                unreadable.add(part.owner)
        for home in homes:
            try:
                register = files.unpack(files.read_own(home.path), files.Register)
                owners[home.path] = owner = register.owner
                # With a register, the agent would answer that those ranks have nothing more.
                if owner in meant and unreadable.isdisjoint((owner, None)) and is_orphaned(register.members):
                    found.insert(0, FoundRegister(home, register))
            except DataLossError:
                home.remove()
            except (OSError, ShardlineError) as error:
                note_unreadable(home.path, error)
        self._owners, taken = owners, {each.home.path for each in found}
        del turn
        return _Result(found, unreadable | {owner for path, owner in owners.items() if owner and path not in taken})


def _owner_of(path: Path) -> Owner | None:
    """What another release has left is of no launch whose snapshot this one could commit."""
    with contextlib.suppress(VersionError):
        if path.name.startswith(REGISTER):
            return files.unpack(files.read_own(path), files.Register).owner
        if standing := files.standing_in(path):
            return standing.owner
        raise FileNotFoundError(path)
    return None
