"""Removes what agents of other host names or stores have left on this host's disk. See journal/strays.md.

A new pod has another name than the one before it, so no agent may ever open that one's spill folder again.
"""

import asyncio
import contextlib
import logging
import os
import re
import shutil
from collections.abc import Callable, Collection, Mapping
from pathlib import Path
from typing import NamedTuple

from shardline.agent.save import files, wear
from shardline.agent.save.folder import HostFolder
from shardline.errors import ShardlineError
from shardline.runtime import clock
from shardline.runtime.tasks import Notifier
from shardline.runtime.threads import ThreadPool

log = logging.getLogger(__name__)

_FOLDERS = "shardline-*-" + "[0-9a-f]" * 16
_AN_AGENTS = re.compile(r"(part|launch)-[0-9a-f]{16}|[0-9]+")
_PAUSE_SECONDS, _SWEEP_SECONDS = 1.0, 3600.0
STRANGERS_SECONDS = 7 * 86_400.0
"""How long anything may stay of which this agent cannot know whether it is needed."""

_thread = ThreadPool(1)
"""The disk may hang."""


class Commit(NamedTuple):
    epoch: int
    step: int


class Strays:
    def __init__(self, folders: Collection[HostFolder], is_of_this_store: Callable[[str], bool]) -> None:
        """It looks beside `folders`, which are the agent's own. `is_of_this_store` judges a folder by its name."""
        self._own, self._is_of_this_store = {each.path for each in folders}, is_of_this_store
        self._commits: dict[str, Commit] = {}
        """By run, those since the last sweep. None is kept for longer, since a run may be removed and begun again."""
        self._news = Notifier()

    def note_commit(self, run: str, epoch: int, step: int) -> None:
        self._commits[run] = Commit(epoch, step)
        self._news.fire()

    async def keep_sweeping(self) -> None:
        while True:
            commits, self._commits = self._commits, {}
            await asyncio.get_running_loop().run_in_executor(_thread, self.sweep, commits)
            await asyncio.sleep(_PAUSE_SECONDS if commits else 0)
            await self._news.until(lambda: self._commits, _SWEEP_SECONDS)

    def sweep(self, commits: Mapping[str, Commit]) -> None:
        for root in {each.parent for each in self._own}:
            for path in sorted(set(_matches(root, _FOLDERS)) - self._own):
                with contextlib.suppress(OSError):
                    if commits and self._is_of_this_store(path.name):
                        _remove_replaced(HostFolder(path), commits)
                    _remove_if_forgotten(path)
            for path in _matches(root, _FOLDERS + wear.SUFFIX):
                wear.remove_if_paid(path)


def _remove_replaced(folder: HostFolder, commits: Mapping[str, Commit]) -> None:
    """No other part is locked even for a moment, or its own agent, if that is starting, would answer without it."""

    def is_useless(path: Path) -> bool:
        with contextlib.suppress(OSError, ShardlineError):  # An agent of another release may be able to read it.
            if (standing := files.standing_in(path)) is None:
                return (path / files.BYTES).exists()  # An empty one may be about to be locked by its maker.
            epoch, commit = max((each.epoch for each in standing.members), default=0), commits.get(standing.launch.run)
            return commit is not None and 0 < epoch < commit.epoch and standing.status.attempt.step <= commit.step
        return False

    for home in folder.claim_abandoned_parts(is_useless):
        if is_useless(home.path):  # Its agent may have described it just before it died.
            log.info("Removing %s, which no restart needs", home.path)
            home.remove()


def _remove_if_forgotten(path: Path) -> None:
    """The user may keep other things beside an agent's folders, under any name."""
    is_old = path.lstat().st_mtime < clock.calendar_time() - STRANGERS_SECONDS
    if is_old and all(map(_AN_AGENTS.fullmatch, os.listdir(path))) and HostFolder(path).is_abandoned():
        log.warning("Removing %s, which no job has used for a week", path)
        shutil.rmtree(path)


def _matches(root: Path, pattern: str) -> list[Path]:
    with contextlib.suppress(OSError):
        return list(root.glob(pattern))
    return []
