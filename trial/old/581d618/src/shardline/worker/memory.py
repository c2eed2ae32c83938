"""Gets shared memory without risking the out-of-memory killer."""

import contextlib
from pathlib import Path

from shardline.errors import StagingError
from shardline.limits import KIB, MIB
from shardline.wire.local import SharedMemory


def allocate_arena(size: int, rank: int) -> SharedMemory:
    """The kernel would grant any size, and kill a process once the pages were touched. So look first."""
    needs = f"Rank {rank} needs {size / MIB:,.0f} MiB of shared memory for staging"
    available = min(_free_in_machine(), _free_in_cgroup())
    if size > available:
        raise StagingError(f"{needs}, and only {available / MIB:,.0f} MiB of memory are available.")
    try:
        return SharedMemory.create("arena", size)
    except OSError as error:
        raise StagingError(f"{needs}, and cannot get that memory: {error.strerror}.") from error


def _free_in_machine() -> float:
    return _field(Path("/proc/meminfo"), "MemAvailable:") * KIB


def _free_in_cgroup() -> float:
    free = float("inf")
    with contextlib.suppress(OSError, IndexError):
        group = Path(Path("/proc/self/cgroup").read_text().split("0::/")[1].strip())
        for folder in ("/sys/fs/cgroup" / each for each in (group, *group.parents)):
            with contextlib.suppress(OSError, ValueError):  # no limit here
                limit, used = (int((folder / name).read_text()) for name in ("memory.max", "memory.current"))
                cache = sum(_field(folder / "memory.stat", name) for name in ("inactive_file", "active_file"))
                free = min(free, limit - used + cache)
    return free


def _field(path: Path, name: str) -> int:
    words = path.read_text().split()
    return int(words[words.index(name) + 1])
