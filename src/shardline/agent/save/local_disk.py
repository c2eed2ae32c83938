"""Finds what dead jobs have left in the local folder, and leaves word there of the jobs that run.

    <nonce>            Locked for as long as the worker with that nonce lives.
    launch-<random>    A *register* of one launch's workers on one host. Locked by their agent.
    part-<random>/     A sealed part. Locked by the agent that holds it.

A new pod may have another name, address and memory than the one before it, so only the disk can say whose heir it is.
With the register it answers for those ranks even if none of their parts has got there, and no restart waits for them.
The disk may hang, so the event loop never touches it. See journal/the-local-disk.md.
"""

import asyncio
import contextlib
import logging
import os
from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple, TypeVar

from shardline.agent.save import files
from shardline.agent.save.folder import HostFolder, LockedFile
from shardline.agent.save.keeping import FoundPart, FoundRegister, find_parts
from shardline.agent.worker_channel import WorkerChannel
from shardline.errors import ShardlineError
from shardline.protocol.agent_api import SignOfLife
from shardline.protocol.coordinator_api import LaunchMember
from shardline.rpc.host_channel import SharedMemory
from shardline.runtime import clock
from shardline.runtime.files import sync_directory
from shardline.runtime.threads import ThreadPool

T = TypeVar("T")

log = logging.getLogger(__name__)

_PREFIX = "launch-"
_SEARCH_SECONDS, _RETRY_SECONDS = 1.0, 5.0

_thread = ThreadPool(1)


class Leftovers(NamedTuple):
    registers: list[FoundRegister]
    parts: list[FoundPart]


class LocalDisk:
    def __init__(self, folder: HostFolder | None) -> None:
        self._folder = folder
        self.is_searched = folder is None
        """Whether the last search has ended well."""

    async def keep_searching(self, own: Callable[[], Collection[int]], take: Callable[[Leftovers], None]) -> None:
        """`own` gives the nonces of the workers that have come to this agent."""
        trouble = ""
        while folder := self._folder:
            try:
                if found := await _off_the_loop(_search, folder, own()):
                    take(found)
                    self.is_searched, found = True, None
            except OSError as error:
                if trouble != (trouble := str(error)):
                    log.warning("The agent cannot look through its local folder: %s", error)
                self.is_searched = False
            await asyncio.sleep(_SEARCH_SECONDS if self.is_searched or trouble else _SEARCH_SECONDS / 20)
        await asyncio.Event().wait()


class Registration:
    """Keeps one launch's register, and its workers' signs of life."""

    def __init__(self, folder: HostFolder) -> None:
        self._folder = folder
        self._home: LockedFile | None = None
        self._signed: set[int] = set()
        self._entered: set[int] = set()
        self._retry_at = clock.now()

    def lacks(self, nonces: Collection[int]) -> bool:
        return not self._entered.issuperset(nonces) and clock.now() >= self._retry_at

    async def enter(self, register: files.Register, channels: Mapping[int, WorkerChannel]) -> None:
        """The signs come first, or an agent that finds the register would take its workers for dead."""

        def write() -> None:
            path, lock = self._folder.new_file(_PREFIX)
            with open(lock.fd, "wb", closefd=False) as file:
                file.write(packed)
            os.fsync(lock.fd)
            for each in path.parents[:2]:
                sync_directory(each)
            if self._home:
                self._home.remove()
            self._home = LockedFile(path, lock)

        packed = files.pack(register)
        try:
            for nonce in sorted(channels.keys() - self._signed):
                sign = await _off_the_loop(self._folder.sign_of_life, nonce)
                channels[nonce].send(SignOfLife(is_local=True), SharedMemory(sign.detach()))
                self._signed.add(nonce)
            await _off_the_loop(write)
            self._entered = set(channels)
        except OSError as error:
            log.info("Launch %r is not registered in %s: %s", register.launch.token, self._folder.path, error)
            self._retry_at = clock.now() + _RETRY_SECONDS

    def withdraw(self, closed: Collection[int]) -> None:
        """Nobody will ask for the launch's ranks any more. The agent may be killed before its next search."""

        def remove() -> None:
            with contextlib.suppress(OSError):
                if self._home:
                    self._home.remove()
                self._home = None
                for nonce in closed:
                    (self._folder.path / str(nonce)).unlink(missing_ok=True)

        if self._signed:
            self._signed, self._entered = set(), set()
            asyncio.get_running_loop().run_in_executor(_thread, remove)


def _search(folder: HostFolder, own: Collection[int]) -> Leftovers | None:
    """Return None while another agent searches. A host's register and its parts must go to the same agent."""

    def is_orphaned(members: list[LaunchMember]) -> bool:
        """Workers that have outlived their agent have later parts in memory, and bring those to its successor."""
        return all(each.nonce in own or not folder.is_alive(each.nonce) for each in members)

    if folder.is_empty():
        return Leftovers([], [])
    if not (turn := folder.take_turn()):
        return None
    registers = []
    for home in list(folder.claim_abandoned_files(lambda name: name.startswith(_PREFIX) or name.isdecimal())):
        with contextlib.suppress(ShardlineError, OSError):
            if home.path.name.startswith(_PREFIX):
                registers.append(FoundRegister(home, files.unpack(home.path.read_bytes(), files.Register)))
                continue
        home.remove()
    parts = (each for each in find_parts(folder) if is_orphaned(each.description.standing.members))
    found = Leftovers(
        [each for each in registers if is_orphaned(each.register.members)],
        [each._replace(opened=files.open_part(each.home, each.description)) for each in parts],
    )
    del turn
    return found


async def _off_the_loop(job: Callable[..., T], *arguments: object) -> T:
    return await asyncio.get_running_loop().run_in_executor(_thread, job, *arguments)
