"""Leaves word in the local folder of the jobs that run.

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
from typing import TypeVar

from shardline.agent.save import files
from shardline.agent.save.folder import REGISTER, HostFolder, LockedFile
from shardline.agent.worker_channel import WorkerChannel
from shardline.protocol.agent_api import SignOfLife
from shardline.rpc.host_channel import SharedMemory
from shardline.runtime import clock
from shardline.runtime.files import sync_directory
from shardline.runtime.threads import ThreadPool

T = TypeVar("T")

log = logging.getLogger(__name__)

_RETRY_SECONDS = 5.0

_thread = ThreadPool(1)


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
            path, lock = self._folder.new_file(REGISTER)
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


async def _off_the_loop(job: Callable[..., T], *arguments: object) -> T:
    return await asyncio.get_running_loop().run_in_executor(_thread, job, *arguments)
