"""A real limit on memory, in a child of this process's own cgroup."""

import contextlib
import os
import secrets
import signal
from pathlib import Path

import pytest
from harness import eventually


class MemoryGroup:
    def __init__(self, path, limit_file, events_file):
        self.path, self._limit, self._events = path, path / limit_file, path / events_file

    def limit(self, size):
        self._limit.write_text(str(size))

    def wrap(self, *command):
        """Return a command that runs this one in the group, with all that it starts."""
        return ["sh", "-c", 'echo 0 > "$0/cgroup.procs" && exec "$@"', str(self.path), *map(str, command)]

    @property
    def kills(self):
        words = self._events.read_text().split()
        return int(words[words.index("oom_kill") + 1])

    @property
    def used(self):
        """The bytes that the kernel cannot drop, apart from its own."""
        stat = dict(line.split() for line in (self.path / "memory.stat").read_text().splitlines())
        return int(stat.get("rss") or stat["anon"]) + int(stat["shmem"])

    def end_processes(self):
        def is_empty():
            pids = (self.path / "cgroup.procs").read_text().split()
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(pid), signal.SIGKILL)
            return not pids

        eventually(is_empty)


@contextlib.contextmanager
def memory_group(limit):
    """Skip the test where this process may not make such a group."""
    paths = {names: path for _, names, path in (line.split(":", 2) for line in _own_groups())}
    name = f"shardline-test-{secrets.token_hex(4)}"
    if "memory" in paths:
        path = Path(f"/sys/fs/cgroup/memory{paths['memory']}", name)
        group = MemoryGroup(path, "memory.limit_in_bytes", "memory.oom_control")
    else:
        group = MemoryGroup(Path(f"/sys/fs/cgroup{paths['']}", name), "memory.max", "memory.events")
    try:
        try:
            group.path.mkdir()
            group.limit(limit)
        except OSError as error:
            pytest.skip(f"This process cannot make a cgroup with a limit on memory: {error}")
        yield group
    finally:
        if group.path.exists():
            group.end_processes()
            group.path.rmdir()


def _own_groups():
    return Path("/proc/self/cgroup").read_text().splitlines()
