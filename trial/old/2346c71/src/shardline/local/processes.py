"""Servers as child processes, each with a log."""

import os
import subprocess
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from signal import SIGCONT, SIGTERM
from typing import Literal

from shardline.errors import UnavailableError

START_SECONDS = 120.0
STOP_SECONDS = 1.0  # then SIGKILL, which every server is built to survive
POLL_SECONDS = 0.05
LOG_TAIL_LINES = 15


@dataclass
class Process:
    """One server, as cluster.json describes it."""

    role: Literal["node", "coordinator", "etcd"]
    name: str
    argv: list[str]
    port: int
    dir: Path
    pid: int = 0
    """The process id from its latest start."""
    metrics_port: int | None = None
    """None for etcd, which serves its own metrics to its clients."""
    domain: str | None = None
    """A node's failure domain."""


class Children:
    """The processes that we started, by name. Only these are ever signalled."""

    def __init__(self, logs: Path, env: Mapping[str, str]) -> None:
        self._logs = logs
        self._env = env
        self._children: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, process: Process) -> None:
        previous = self._children.get(process.name)
        if previous and previous.poll() is None:
            raise RuntimeError(f"{process.name} is still running.")
        self._logs.mkdir(parents=True, exist_ok=True)
        with self._log(process.name).open("ab") as log:
            child = subprocess.Popen(
                process.argv,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={**os.environ, **self._env},
            )
        self._children[process.name] = child
        process.pid = child.pid

    def signal(self, name: str, sig: int) -> None:
        self._children[name].send_signal(sig)

    def kill(self, name: str) -> None:
        self._children[name].kill()
        self._children[name].wait()

    def reap(self) -> dict[str, int]:
        """Return the exit status of each child that has ended."""
        return {name: code for name, child in self._children.items() if (code := child.poll()) is not None}

    def wait_until(self, ready: Callable[[], bool], what: str) -> None:
        """Wait for `ready()`, and explain what happened if a child ends first."""
        deadline = time.monotonic() + START_SECONDS
        while True:
            done = ready()
            for name, status in self.reap().items():
                raise UnavailableError(f"{name} ended with status {status} while starting. {self._tail(name)}")
            if done:
                return
            if time.monotonic() > deadline:
                raise UnavailableError(f"Waited {START_SECONDS:.0f} s for {what}. See the logs in {self._logs}.")
            time.sleep(POLL_SECONDS)

    def stop(self) -> None:
        for child in self._children.values():
            child.send_signal(SIGTERM)
            child.send_signal(SIGCONT)  # a paused process would not see the other signal
        deadline = time.monotonic() + STOP_SECONDS
        for name, child in self._children.items():
            with suppress(subprocess.TimeoutExpired):
                child.wait(max(0.0, deadline - time.monotonic()))
            self.kill(name)

    def _log(self, name: str) -> Path:
        return self._logs / f"{name}.log"

    def _tail(self, name: str) -> str:
        lines = self._log(name).read_text(errors="replace").splitlines()[-LOG_TAIL_LINES:]
        return "\n    ".join([f"{self._log(name)} ends with:", *lines])
