"""Gives a worker empty files in the memory folder, in which it makes its arenas.

So a part outlives the agent without a further copy of its bytes, and the worker need not be able to see the folder.
"""

import contextlib
import logging
from collections.abc import Sized
from pathlib import Path

from shardline.agent.save.folder import HostFolder
from shardline.agent.worker_channel import WorkerChannel
from shardline.limits import ARENAS
from shardline.protocol.agent_api import BlankFile, SignOfLife
from shardline.protocol.coordinator_api import LaunchMember

log = logging.getLogger(__name__)

_BLANKS = ARENAS + 1
"""A worker's call never waits for a file, so it has enough for all its arenas, and for one that it outgrows at once."""
_SHARES = 2 * ARENAS + 2
"""Those of a host's arenas and its mirrors, and two for other programs, such as data loaders."""


class Blanks:
    def __init__(self, folder: HostFolder | None, member: LaunchMember, channel: WorkerChannel, ranks: Sized) -> None:
        """`ranks` are those of the launch on this host."""
        self._folder = None if member.read_only else folder
        self._member, self._owner, self._ranks = member, member.nonce, ranks
        self._channel = channel
        self._unused: list[Path] = []
        self._has_warned = False
        if not (folder and folder.is_optional):  # its room is shared out once the host's other ranks have come
            self.top_up()

    def top_up(self) -> None:
        if self._folder is None or (self._folder.is_optional and not self._member.epoch):
            return
        try:
            self._unused = list(filter(_is_blank, self._unused))
            if not self._unused:  # the worker is new, or somebody has emptied the folder
                self._channel.send(SignOfLife(), self._folder.sign_of_life(self._owner))
            while len(self._unused) < _BLANKS:
                path, file = self._folder.new_file(f"{self._owner}.")
                self._channel.send(BlankFile(self._folder.bytes_max(_SHARES * len(self._ranks))), file)
                self._unused.append(path)
        except OSError as error:
            if not self._has_warned:
                log.warning("A worker's snapshots may not outlive this agent: %s", error)
            self._has_warned = True


def _is_blank(path: Path) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return not path.stat().st_size
    return False
