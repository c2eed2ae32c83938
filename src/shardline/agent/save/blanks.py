"""Gives a worker empty files in the memory folder, in which it makes its arenas.

So a part outlives the agent without a further copy of its bytes, and the worker need not be able to see the folder.
"""

import contextlib
import logging
from pathlib import Path

from shardline.agent.save.folder import HostFolder
from shardline.agent.worker_channel import WorkerChannel
from shardline.limits import ARENAS
from shardline.protocol.agent_api import BlankFile, SignOfLife
from shardline.protocol.coordinator_api import LaunchMember

log = logging.getLogger(__name__)

_BLANKS = ARENAS + 1
"""A worker's call never waits for a file, so it has enough for all its arenas, and for one that it outgrows at once."""


class Blanks:
    def __init__(self, folder: HostFolder | None, member: LaunchMember, channel: WorkerChannel) -> None:
        self._folder = None if member.read_only else folder
        self._owner = member.nonce
        self._channel = channel
        self._unused: list[Path] = []
        self._has_warned = False

    def top_up(self) -> None:
        if self._folder is None:
            return
        try:
            self._unused = list(filter(_is_blank, self._unused))
            if not self._unused:  # the worker is new, or somebody has emptied the folder
                self._channel.send(SignOfLife(), self._folder.sign_of_life(self._owner))
            while len(self._unused) < _BLANKS:
                path, file = self._folder.new_file(f"{self._owner}.")
                self._channel.send(BlankFile(), file)
                self._unused.append(path)
        except OSError as error:
            if not self._has_warned:
                log.warning("A worker's snapshots may not outlive this agent: %s", error)
            self._has_warned = True


def _is_blank(path: Path) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return not path.stat().st_size
    return False
