"""The hosts' memory and spill folders. They are real folders with real locks, since arenas are real memory too."""

import contextlib
import fcntl
import os
import secrets
import shutil
import tempfile
import weakref
import zlib
from pathlib import Path

from shardline.agent.save.folder import HostFolder
from shardline.agent.save.room import Folders
from shardline.rpc.host_channel import SharedMemory
from simulation.loop import Process


class HostFolders:
    def __init__(self, keeps_files: bool) -> None:
        self.root = Path(tempfile.gettempdir(), f"shardline-simulation-{secrets.token_hex(8)}")
        self.full_disks: set[str] = set()
        """The hosts whose spill folders have no room."""
        self._keeps_files = keeps_files
        weakref.finalize(self, shutil.rmtree, self.root, ignore_errors=True)

    def of(self, agent: Process) -> Folders:
        memory = _Folder(self.path("memory", agent.machine), agent, set()) if self._keeps_files else None
        return Folders(memory, _Folder(self.path("spill", agent.machine), agent, self.full_disks))

    def path(self, kind: str, host: str) -> Path:
        return self.root / kind / host

    def files(self, pattern: str = "**/*") -> list[Path]:
        return sorted(each for each in self.root.glob(pattern) if each.is_file())

    def lose_power(self, host: str) -> None:
        shutil.rmtree(self.path("memory", host), ignore_errors=True)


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


def _path_of(fd: int) -> str:
    """An inode would not do, since the file system reuses those, in an order that other processes change."""
    return os.readlink(f"/proc/self/fd/{fd}").removesuffix(" (deleted)")
