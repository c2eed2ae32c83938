"""Removes what agents of other host names or stores have left on this host's disk. See journal/strays.md.

A new pod has another name than the one before it, so no agent may ever open that one's spill folder again.
"""

import asyncio
import contextlib
import logging
import os
import re
from collections.abc import Callable, Collection, Mapping
from pathlib import Path
from typing import NamedTuple

from shardline.agent.save import files, wear
from shardline.agent.save.folder import PART, REGISTER, HostFolder
from shardline.errors import ShardlineError
from shardline.objects.mounts import mount_of
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier
from shardline.runtime.threads import ThreadPool

log = logging.getLogger(__name__)

_FOLDERS = "shardline-*-" + "[0-9a-f]" * 16
_AN_AGENTS = re.compile(r"(part|launch)-[0-9a-f]{16}|[0-9]+")
_PAUSE_SECONDS, _SWEEP_SECONDS = 1.0, 3600.0
STRANGERS_SECONDS = 7 * 86_400.0
"""How long anything may stay of which this agent cannot know whether it is needed."""
_TALLY, _BOOT = "unused", Path("/proc/sys/kernel/random/boot_id")

_thread = ThreadPool(1)
"""The disk may hang."""


class Commit(NamedTuple):
    epoch: int
    step: int
    store_id: str = ""


class Strays:
    def __init__(
        self, folders: Collection[HostFolder], is_of_this_store: Callable[[str], bool], memory: HostFolder | None = None
    ) -> None:
        """It looks in and beside `folders`, which are the agent's own. `is_of_this_store` judges a folder's name."""
        self._memory = memory
        self._own, self._is_of_this_store = {each.path for each in folders}, is_of_this_store
        self._commits: dict[str, Commit] = {}
        """By run, those since the last sweep. None is kept for longer, since a run may be removed and begun again."""
        self._news = Notifier()

    def note_commit(self, run: str, epoch: int, step: int, store_id: str) -> None:
        self._commits[run] = Commit(epoch, step, store_id)
        self._news.fire()

    async def keep_sweeping(self, held: Callable[[], Collection[str]]) -> None:
        """`held` names the agent's parts. Its own folders wait for the second sweep, so that a restart comes first."""
        loop, is_first = asyncio.get_running_loop(), True
        while True:
            commits, self._commits = self._commits, {}
            await loop.run_in_executor(_thread, self.sweep, commits)
            if not is_first:
                await loop.run_in_executor(_thread, self.sweep_own, held())
            is_first = False
            await asyncio.sleep(_PAUSE_SECONDS if commits else 0)
            await self._news.until(lambda: self._commits, _SWEEP_SECONDS)

    def sweep(self, commits: Mapping[str, Commit]) -> None:
        for root in {each.parent for each in self._own}:
            for path in sorted(set(_matches(root, _FOLDERS)) - self._own):
                with contextlib.suppress(OSError):
                    is_old = _calendar_age(path) > STRANGERS_SECONDS
                    if commits and self._is_of_this_store(path.name):
                        _remove_replaced(HostFolder(path), commits)
                    # The user may keep other things beside an agent's folders, under any name.
                    if all(map(_AN_AGENTS.fullmatch, os.listdir(path))):
                        _remove_forgotten(HostFolder(path))
                        if is_old:
                            HostFolder(path).remove_if_empty()
            for path in _matches(root, _FOLDERS + wear.SUFFIX):
                wear.remove_if_paid(path)

    def sweep_own(self, held: Collection[str]) -> None:
        """They may have the parts of other releases, and of other stores that have had this one's address."""
        for folder in filter(None, (self._memory, *map(HostFolder, self._own))):
            with contextlib.suppress(OSError):
                for path in (each for each in folder.paths() if each.name in held and each.name.startswith(PART)):
                    (path / _TALLY).unlink(missing_ok=True)
                _remove_forgotten(folder, held)


def _remove_replaced(folder: HostFolder, commits: Mapping[str, Commit]) -> None:
    """No other part is locked even for a moment, or its own agent, if that is starting, would answer without it."""

    def is_useless(path: Path) -> bool:
        with contextlib.suppress(OSError, ShardlineError):  # An agent of another release may be able to read it.
            if (standing := files.standing_in(path)) is None:
                # An empty one may be about to be locked by its maker, and other hosts' locks may not show here.
                return (path / files.BYTES).exists() and mount_of(str(path)).is_local
            epoch, commit = max((each.epoch for each in standing.members), default=0), commits.get(standing.launch.run)
            if commit and standing.store_id == commit.store_id:
                return 0 < epoch < commit.epoch and standing.status.attempt.step <= commit.step
        return False

    for home in folder.claim_abandoned_parts(is_useless):
        if is_useless(home.path):  # Its agent may have described it just before it died.
            log.info("Removing %s, which no restart needs", home.path)
            home.remove()


def _remove_forgotten(folder: HostFolder, held: Collection[str] = ()) -> None:
    def is_forgotten(part: Path) -> bool:
        return part.name not in held and _seconds_lain(part) >= STRANGERS_SECONDS

    def is_old(file: Path) -> bool:
        """Registers and signs of life hold no data, so for them the calendar will do."""
        return (file.name.startswith(REGISTER) or file.name.isdecimal()) and _calendar_age(file) > STRANGERS_SECONDS

    for home in folder.claim_abandoned_parts(is_forgotten):
        log.warning("Removing %s, which no job has used for a week", home.path)
        home.remove()
    for file in folder.claim_abandoned_files(is_old):
        file.remove()


def _seconds_lain(part: Path) -> float:
    """Add the host's uptime since the last sweep to the part's tally. A wrong date can only make that begin early."""
    with contextlib.suppress(OSError):
        if (tally := part / _TALLY).exists() or _calendar_age(part) > _SWEEP_SECONDS:
            boot, now, seconds = _BOOT.read_text().strip(), clock.now() - clock.monotonic_offset(), 0.0
            with contextlib.suppress(FileNotFoundError, ValueError):
                last_boot, then, before = tally.read_text().split()
                seconds = float(before) + (max(now - float(then), 0) if last_boot == boot else 0)
            tally.write_text(f"{boot} {now} {seconds}")
            return seconds
    return 0


def _calendar_age(path: Path) -> float:
    return clock.calendar_time() - path.lstat().st_mtime


def _matches(root: Path, pattern: str) -> list[Path]:
    with contextlib.suppress(OSError):
        return list(root.glob(pattern))
    return []
