"""The processes of a store under test: where each is, its command line, and a supervisor that keeps them running."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from history.record import PIN_SECONDS

NODES = [f"node-{n}" for n in range(6)]
_SEVERAL_TOGETHER = [0, 0, 0, 0, 1, 1, 1, 2, 2, 3, 4, 5]
"""The domain of each node. A store that counted nodes would often put three fragments of a segment in one of them."""
HOSTS = [f"host-{n}" for n in range(3)]
_SHARDLINE = [sys.executable, "-m", "shardline"]
_PORTS = {"conductor": 9700, "coordinator": 9701, "node": 9702, "etcd": 9703, "peer": 9704}


def names(etcd: bool, domains: bool = False) -> list[str]:
    catalog = ["coordinator-1", "etcd-0", "etcd-1", "etcd-2"] if etcd else []
    nodes = [f"node-{n}" for n in range(len(_SEVERAL_TOGETHER))] if domains else NODES
    return ["coordinator-0", *catalog, *nodes, *HOSTS]


def role_of(name: str) -> str:
    return name.split("-")[0]


class Roles:
    def __init__(self, addresses: Mapping[str, str]) -> None:
        """`addresses` has the IP address of the conductor, and of each of `names`."""
        self.addresses = addresses
        self.hosts = HOSTS
        self.conductor = addresses["conductor"], _PORTS["conductor"]
        self.store = "shardline://" + ",".join(map(self._listen, self.named("coordinator")))
        self.etcd_urls = [f"http://{self._listen(name)}" for name in self.named("etcd")]
        self.nodes = self.named("node")
        self._domains = {name: name for name in addresses}
        if self.nodes not in ([], NODES):
            self._domains |= {name: f"domain-{n}" for name, n in zip(self.nodes, _SEVERAL_TOGETHER, strict=True)}

    def domain(self, name: str) -> tuple[str, list[str]]:
        """The name of what fails together with a process, and its members. Only nodes can be more than one."""
        members = [each for each in self.addresses if self._domains[each] == self._domains[name]]
        return self._domains[name] if len(members) > 1 else name, members

    def named(self, *roles: str) -> list[str]:
        return [name for name in self.addresses if role_of(name) in roles]

    def argv(self, name: str, folder: Path) -> list[str]:
        match role_of(name):
            case "host":
                return [sys.executable, "-m", "history.host", name, self.store, *map(str, self.conductor)]
            case "node":
                options = ["node", "--name", name, "--listen", self._listen(name), "--store", self.store]
                options += ["--domain", self._domains[name]]
            case "coordinator":
                options = ["coordinator", "--listen", self._listen(name), "--nodes", str(len(self.nodes))]
                options += ["--pin-seconds", str(PIN_SECONDS)]
                options += ["--etcd", ",".join(self.etcd_urls)] if self.etcd_urls else []
            case _:
                options = ["etcd-member", "--name", name]
                for member, url in zip(self.named("etcd"), self.etcd_urls, strict=True):
                    options += ["--member", f"{member},{url},http://{self.addresses[member]}:{_PORTS['peer']}"]
        return [*_SHARDLINE, *options, "--dir", str(folder)]

    def command(self, *words: str) -> str | None:
        """Return the output of a command for operators, if it succeeds."""
        result = self.attempt(*words)
        return None if result.returncode else result.stdout

    def attempt(self, *words: str) -> subprocess.CompletedProcess[str]:
        argv = [*_SHARDLINE, *words, "--store", self.store, "--timeout", "5"]
        return subprocess.run(argv, capture_output=True, text=True)

    def listing(self) -> list[dict[str, Any]] | None:
        output = self.command("ls", "--json")
        return json.loads(output) if output else None

    def tolerates(self) -> int:
        return min((int(each["tolerates"]) for each in self.listing() or ()), default=-1)

    def is_repaired(self) -> bool:
        return self.tolerates() >= 2

    def _listen(self, name: str) -> str:
        return f"{self.addresses[name]}:{_PORTS[role_of(name)]}"


class Supervisor:
    """Starts again whatever ends, as an init system would, unless it is being held down.

    Each command stands for a machine, and has a session of its own, since Linux shares the cores out among sessions.
    In a common one, all servers and workers together would get no more time than one agent does.
    """

    def __init__(self, commands: Mapping[str, Sequence[str]], logs: Path) -> None:
        self.exits: list[tuple[str, int]] = []
        """Who ended without being killed, and with what status."""
        self._commands, self._logs = commands, logs
        self._children: dict[str, subprocess.Popen[bytes]] = {}
        self._held: set[str] = set()
        self._lock = threading.Lock()
        logs.mkdir(parents=True, exist_ok=True)

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        stop = threading.Event()
        watcher = threading.Thread(target=self._watch, args=(stop,))
        self._start_missing()
        watcher.start()
        try:
            yield
        finally:
            stop.set()
            watcher.join()
            for name in list(self._children):
                self._kill(name)

    @contextlib.contextmanager
    def down(self, names: Sequence[str]) -> Iterator[None]:
        with self._lock:
            self._held.update(names)
            send(self.pids(names), signal.SIGSTOP)  # so that they go at the same moment
            for name in names:
                self._kill(name)
        try:
            yield
        finally:
            self._held.difference_update(names)
            self._start_missing()

    def pids(self, names: Iterable[str]) -> list[int]:
        return [child.pid for name in names if (child := self._children.get(name)) and child.returncode is None]

    def _watch(self, stop: threading.Event) -> None:
        while not stop.wait(1):
            self._start_missing()

    def _start_missing(self) -> None:
        with self._lock:
            for name in self._commands.keys() - self._held:
                if child := self._children.get(name):
                    if child.poll() is None:
                        continue
                    self.exits.append((name, child.returncode))
                with (self._logs / f"{name}.log").open("ab") as log:
                    environment = os.environ | {"SHARDLINE_LOG_DIR": str(self._logs)}
                    self._children[name] = subprocess.Popen(
                        self._commands[name],
                        stdin=subprocess.DEVNULL,
                        stdout=log,
                        stderr=log,
                        env=environment,
                        start_new_session=True,
                    )

    def _kill(self, name: str) -> None:
        for pid in self.pids([name]):
            send([pid], signal.SIGSTOP)
            while offspring := children(pid):  # a host's workers, and each agent that they start meanwhile
                send(offspring, signal.SIGKILL)
                time.sleep(0.01)
            self._children[name].kill()
        if child := self._children.pop(name, None):
            child.wait()


def children(parent: int, wanted: Callable[[bytes], bool] = lambda _: True) -> list[int]:
    """The living children of a process whose command lines are `wanted`."""
    found = []
    for pid in filter(str.isdecimal, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            state, ppid = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[:2]
            if int(ppid) == parent and state != "Z" and wanted(Path(f"/proc/{pid}/cmdline").read_bytes()):
                found.append(int(pid))
    return found


def send(pids: Iterable[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
