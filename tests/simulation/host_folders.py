"""The hosts' folders. They are real ones with real locks, since arenas are real memory too."""

import contextlib
import errno
import fcntl
import os
import secrets
import shutil
import tempfile
import weakref
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest.mock import patch

from shardline.agent.save.folder import HostFolder
from shardline.agent.save.room import Folders
from shardline.rpc.host_channel import SharedMemory
from shardline.runtime import clock
from simulation.loop import Process


class HostFolders:
    def __init__(self, keeps_files: bool, has_local_disks: bool = False) -> None:
        self.root = Path(tempfile.gettempdir(), f"shardline-simulation-{secrets.token_hex(8)}")
        self.full_disks: set[str] = set()
        """The hosts whose spill folders have no room."""
        self.disks: dict[str, str] = {}
        """By host, the name of its local disk, if that is another's."""
        self.ailments: dict[str, str] = {}
        """By local disk. See local_disks.py."""
        self._keeps_files, self._has_local_disks = keeps_files, has_local_disks
        self._synced: dict[str, bytes] = {}
        weakref.finalize(self, shutil.rmtree, self.root, ignore_errors=True)

    def of(self, agent: Process) -> Folders:
        memory = _Folder(self.path("memory", agent.machine), agent, set()) if self._keeps_files else None
        if self._has_local_disks:
            return Folders(memory, local := _LocalFolder(self.local(agent.machine), agent, self), local)
        return Folders(memory, _Folder(self.path("spill", agent.machine), agent, self.full_disks))

    def path(self, kind: str, host: str) -> Path:
        return self.root / kind / host

    def disk_of(self, host: str) -> str:
        return self.disks.get(host, host)

    def local(self, host: str) -> Path:
        return self.path("local", self.disk_of(host))

    def files(self, pattern: str = "**/*") -> list[Path]:
        return sorted(each for each in self.root.glob(pattern) if each.is_file())

    def lose_power(self, host: str) -> None:
        shutil.rmtree(self.path("memory", host), ignore_errors=True)
        for path in filter(Path.is_file, self.local(host).rglob("*")):
            if path.read_bytes() not in (self._synced.get(str(path)), self._synced.get(f"{path}.new")):
                path.unlink()
                path.touch()

    @contextlib.contextmanager
    def watching_syncs(self) -> Iterator[None]:
        """A power cut empties each file on a local disk that has changed since its last sync."""

        def sync(fd: int) -> None:
            if (path := Path(_path_of(fd))).is_relative_to(self.root / "local"):
                self.suffer(path.relative_to(self.root / "local").parts[:1], clock.CURRENT.get())
                if path.is_file():
                    self._synced[str(path)] = path.read_bytes()

        with patch("os.fsync", sync), patch("os.fdatasync", sync):
            yield

    def suffer(self, disks: tuple[str, ...], agent: Any) -> None:
        assert agent.loop.thread or not agent.is_alive, "the event loop waits for a local disk"
        for disk in disks:
            while self.ailments.get(disk) == "hung" and agent.loop.thread:
                agent.sleep(1)
            if self.ailments.get(disk) == "slow":
                agent.sleep(0.3)
            if self.ailments.get(disk) == "failing":
                raise OSError(errno.EIO, os.strerror(errno.EIO))


class _Folder(HostFolder):
    """Drops a killed agent's locks, as the kernel would."""

    def __init__(self, path: Path, agent: Process, full: set[str]) -> None:
        super().__init__(path)
        self._full, self._locks = full, dict[int, str]()
        """The path of each descriptor that the agent has locked and not given to a worker. It may be closed by now."""
        agent.on_death.append(self._unlock)

    @property
    def digest(self) -> int:
        """The root's name is no part of the seed."""
        return zlib.crc32(self.path.name.encode())

    def free_bytes(self) -> int:
        return 0 if self.path.name in self._full else 1 << 40

    def _lock(self, path: Path, flags: int, kind: int) -> SharedMemory | None:
        lock = super()._lock(path, flags, kind)
        if lock and (flags & os.O_DIRECTORY or (flags & os.O_CREAT and path.name.startswith("mirror"))):
            self._locks[lock.fd] = _path_of(lock.fd)
        return lock

    def _unlock(self) -> None:
        for fd, path in self._locks.items():
            with contextlib.suppress(OSError):
                if _path_of(fd) == path:
                    fcntl.flock(fd, fcntl.LOCK_UN)


class _LocalFolder(_Folder):
    def __init__(self, path: Path, agent: Process, folders: HostFolders) -> None:
        super().__init__(path, agent, folders.full_disks)
        self._agent, self._folders, self._open = agent, folders, weakref.WeakSet[SharedMemory]()
        agent.on_death.append(self._close_all)

    def _lock(self, path: Path, flags: int, kind: int) -> SharedMemory | None:
        if lock := HostFolder._lock(self, path, flags, kind):
            self._open.add(lock)
        return lock

    def _close_all(self) -> None:
        """The workers have descriptors of their own."""
        for lock in [each for each in self._open if each.fd >= 0]:
            os.close(lock.detach())

    def free_bytes(self) -> int:
        return 0 if self._folders.ailments.get(self.path.name) == "full" else super().free_bytes()

    def _is_ours(self) -> bool:
        self._folders.suffer((self.path.name,), self._agent)
        return super()._is_ours()


def _path_of(fd: int) -> str:
    """An inode would not do, since the file system reuses those, in an order that other processes change."""
    return os.readlink(f"/proc/self/fd/{fd}").removesuffix(" (deleted)")
