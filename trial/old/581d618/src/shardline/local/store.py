"""A whole store on this machine, each server a process of its own."""

import fcntl
import json
import os
import secrets
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path
from typing import Any, Self

from shardline.catalog.sqlite import sync_directory
from shardline.errors import CatalogLostError, InvalidInputError, UnavailableError
from shardline.local.etcd_member import find_etcd, is_serving
from shardline.local.layout import Layout
from shardline.local.ports import Ports
from shardline.local.processes import Children, Process
from shardline.wire import operator

STATUS_SECONDS = 1.0


class LocalStore:
    """Serves the data in `dir` from entering until leaving. A process that dies stays dead until `start`.

    with LocalStore(path, nodes=6) as local:
        os.environ.update(local.env)
        with Checkpointer(local.store, "run", rank=0, world_size=1, launch="first") as ckpt:
            local.kill("node-3")
            ...
    """

    store: str
    """The address to give to clients."""
    env: dict[str, str]
    """What clients and restarted servers need in their environment."""
    processes: list[Process]
    needs_recovery = False
    """Whether the store came up with a catalog that knows less than its nodes."""

    def __init__(
        self,
        dir: Path,
        *,
        nodes: int = 6,
        etcd: int = 0,
        coordinator_args: Sequence[str] = (),
        node_args: Sequence[str] = (),
    ) -> None:
        if nodes < 1 or etcd < 0:
            raise InvalidInputError(f"A store cannot have {nodes} nodes and {etcd} etcd members.")
        self.dir = dir.absolute()
        self.cluster_file = self.dir / "cluster.json"
        self._nodes = nodes
        self._etcd = etcd
        self._coordinator_args = coordinator_args
        self._node_args = node_args

    def __enter__(self) -> Self:
        etcd_binary = find_etcd() if self._etcd else None
        with ExitStack() as undo:
            self._lock_directory(undo)
            self.cluster_file.unlink(missing_ok=True)
            layout, self._token = self._settle_identity(undo)
            self.store = layout.store
            self.env = {"SHARDLINE_TOKEN": self._token}
            self.processes = [
                *layout.node_processes(self._node_args),
                *layout.coordinator_processes(self._coordinator_args),
                *(layout.etcd_processes(etcd_binary) if etcd_binary else ()),
            ]
            self._children = Children(self.dir / "logs", self.env)
            undo.callback(self._children.stop)
            undo.callback(self.cluster_file.unlink, missing_ok=True)
            for process in reversed(self.processes):
                self._children.start(process)
            self._children.wait_until(lambda: all(map(is_serving, layout.etcd_endpoints)), "the etcd members")
            self._children.wait_until(self._is_ready, "a coordinator that sees every node")
            self._describe()
            self._undo = undo.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._undo.close()

    def process(self, name: str) -> Process:
        return {process.name: process for process in self.processes}[name]

    def signal(self, name: str, sig: int) -> None:
        self._children.signal(name, sig)

    def kill(self, name: str) -> None:
        """Send SIGKILL, and wait until the process is gone."""
        self._children.kill(name)

    def start(self, name: str) -> None:
        """Run a dead process's `argv` again, without waiting for it to serve."""
        self._children.start(self.process(name))
        self._describe()

    def reap(self) -> dict[str, int]:
        """Return the exit status of each process that is dead."""
        return self._children.reap()

    def _lock_directory(self, undo: ExitStack) -> None:
        self.dir.mkdir(parents=True, exist_ok=True)
        lock = undo.enter_context((self.dir / "lock").open("a"))
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InvalidInputError(f"{self.dir} is in use by a running store. Stop that one first.") from None

    def _settle_identity(self, undo: ExitStack) -> tuple[Layout, str]:
        """Take the ports and token that this directory had before, or choose them and write them down."""
        path = self.dir / "identity.json"
        known: dict[str, Any] = {"token": secrets.token_hex(32), "nodes": 0, "etcd": self._etcd, "ports": {}}
        if path.exists():
            known = json.loads(path.read_text())
        if self._etcd != known["etcd"] or self._nodes < known["nodes"]:
            raise InvalidInputError(f"{self.dir} needs --nodes {known['nodes']} (or more) and --etcd {known['etcd']}.")
        ports = Ports()
        undo.callback(ports.release)
        for name, port in known["ports"].items():
            if not ports.claim(port):
                raise UnavailableError(f"Port {port} is in use. Is {name} of {self.dir} still running?")
        layout = Layout(self.dir, self._nodes, self._etcd, known["ports"]).with_ports(ports.claim_any)
        _write_secret(path, known | {"nodes": self._nodes, "ports": layout.ports})
        return layout, known["token"]

    def _is_ready(self) -> bool:
        try:
            status = operator.status(self.store, self._token, STATUS_SECONDS)
        except UnavailableError:
            return False
        except CatalogLostError:
            self.needs_recovery = True
            return True
        return sum(node.up for node in status.nodes) >= self._nodes

    def _describe(self) -> None:
        processes = [asdict(process) for process in self.processes]
        _write_secret(self.cluster_file, {"store": self.store, "env": self.env, "processes": processes})


def _write_secret(path: Path, content: dict[str, Any]) -> None:
    """Replace `path` atomically and durably with JSON that only its owner can read."""
    draft = path.with_name(f".{path.name}.{secrets.token_hex(4)}")
    with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
        print(json.dumps(content, indent=2, default=str), file=file, flush=True)
        os.fsync(file.fileno())
    draft.replace(path)
    sync_directory(path.parent)
