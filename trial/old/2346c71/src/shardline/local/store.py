"""A whole store on this machine, each server a process of its own."""

import errno
import fcntl
import json
import logging
import os
import re
import secrets
import stat
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path
from typing import Any, Self

import msgspec

from shardline.admin.client import Admin
from shardline.errors import CatalogLostError, InvalidInputError, UnavailableError
from shardline.local.etcd.member import find_etcd, is_serving, member_scheme
from shardline.local.layout import StoreLayout
from shardline.local.ports import HOST, Ports, await_free
from shardline.local.processes import Children, Process
from shardline.rpc.auth.tls import tls_environment
from shardline.rpc.auth.tokens import job_token
from shardline.runtime.files import close_to_others, sync_directory

log = logging.getLogger(__name__)

STATUS_SECONDS = 1.0
GATE_END_SECONDS = 2.0
_OUR_NAMES = re.compile(r"lock|logs|(identity|cluster)\.json|(node|coordinator|etcd)-\d+")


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
        domains: int | None = None,
        etcd: int = 0,
        coordinator_args: Sequence[str] = (),
        node_args: Sequence[str] = (),
    ) -> None:
        if nodes < 1 or etcd < 0:
            raise InvalidInputError(f"A store cannot have {nodes} nodes and {etcd} etcd members.")
        if domains is not None and not 1 <= domains <= nodes:
            raise InvalidInputError(f"{nodes} nodes cannot fill {domains} domains. Raise --nodes, or lower --domains.")
        self.dir = dir.absolute()
        self.cluster_file = self.dir / "cluster.json"
        self._nodes = nodes
        self._domains = domains
        self._etcd = etcd
        self._coordinator_args = coordinator_args
        self._node_args = node_args

    def __enter__(self) -> Self:
        etcd_binary = find_etcd() if self._etcd else None
        with ExitStack() as undo:
            self._lock_directory(undo)
            layout, self._token = self._settle_identity(undo)
            self.cluster_file.unlink(missing_ok=True)  # only now is it sure that no server of that file still runs
            self.store = layout.store
            self.env = {"SHARDLINE_TOKEN": self._token} | tls_environment()
            self.processes = [
                *layout.node_processes(self._node_args, self._domains),
                *layout.coordinator_processes(self._coordinator_args),
                *(layout.etcd_processes(etcd_binary) if etcd_binary else ()),
            ]
            self._children = Children(self.dir / "logs", self.env)
            # A member's gate ends a moment after the member.
            gates = [(HOST, process.port) for process in self.processes if process.role == "etcd"]
            undo.callback(await_free, gates, GATE_END_SECONDS)
            undo.callback(self._children.stop)
            undo.callback(self.cluster_file.unlink, missing_ok=True)
            for process in reversed(self.processes):
                self._children.start(process)
            self._children.wait_until(
                lambda: all(is_serving(url, self._token) for url in layout.etcd_endpoints), "the etcd members"
            )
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
        self.dir.mkdir(mode=0o700, parents=True, exist_ok=True)
        _require_trusted(self.dir)
        (path := self.dir / "lock").touch(0o600)
        close_to_others(path)
        lock = undo.enter_context(path.open("a"))
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InvalidInputError(f"{self.dir} is in use by a running store. Stop that one first.") from None

    def _settle_identity(self, undo: ExitStack) -> tuple[StoreLayout, str]:
        """Take the ports and token that this directory had before, or choose them and write them down."""
        path = self.dir / "identity.json"
        known: dict[str, Any] = {"token": secrets.token_hex(32), "nodes": 0, "etcd": self._etcd, "ports": {}}
        if path.exists():
            known = _read_identity(path)
        if self._etcd != known["etcd"] or self._nodes < known["nodes"]:
            raise InvalidInputError(f"{self.dir} needs --nodes {known['nodes']} (or more) and --etcd {known['etcd']}.")
        scheme = member_scheme()
        if self._etcd and known["ports"] and scheme != (before := known.get("etcd_scheme", "http")):
            raise InvalidInputError(f"The etcd in {self.dir} has {before} addresses. TLS must stay on or off for it.")
        ports = Ports()
        undo.callback(ports.close)
        for name, port in known["ports"].items():
            if not ports.claim(port):
                raise UnavailableError(f"Port {port} is in use. Is {name} of {self.dir} still running?")
        layout = StoreLayout(self.dir, self._nodes, self._etcd, known["ports"], scheme).with_ports(ports.claim_any)
        settled = known | {"nodes": self._nodes, "ports": layout.ports, "etcd_scheme": scheme}
        if settled != known:  # a store must start on a full disk too
            _write_secret(path, settled)
        return layout, known["token"]

    def _is_ready(self) -> bool:
        try:
            status = Admin(self.store, self._token, STATUS_SECONDS).status()
        except UnavailableError:
            return False
        except CatalogLostError:
            self.needs_recovery = True
            return True
        settled = {node.name for node in status.nodes if node.up} | set(status.drained)
        return all(process.name in settled for process in self.processes if process.role == "node")

    def _describe(self) -> None:
        processes = [
            {key: value for key, value in asdict(each).items() if value is not None} for each in self.processes
        ]
        secret = {"env": self.env, "job_token": job_token(self._token)}
        try:
            _write_secret(self.cluster_file, {"store": self.store, **secret, "processes": processes})
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            log.warning(
                "There is no room for %s. The store serves, and identity.json has its token.", self.cluster_file
            )


def _require_trusted(folder: Path) -> None:
    """Whoever can put files into the store's folder can choose its token, or its catalog."""
    _require_ours(folder, folder.lstat())
    _require_ours(folder, status := folder.stat())
    if status.st_mode & stat.S_IWOTH:
        raise InvalidInputError(
            f"Every user can write to {folder}. Give --dir a folder of your own, or `chmod o-w` it."
        )
    for path in folder.iterdir():
        if _OUR_NAMES.fullmatch(path.name):
            _require_ours(path, path.lstat())


def _require_ours(path: Path, status: os.stat_result) -> None:
    if status.st_uid not in (0, os.geteuid()):
        raise InvalidInputError(f"{path} belongs to another user ({status.st_uid}). Give --dir a folder of your own.")


def _read_identity(path: Path) -> dict[str, Any]:
    with path.open("rb") as file:
        _require_ours(path, os.fstat(file.fileno()))
        try:
            known: dict[str, Any] = msgspec.json.decode(file.read(), type=dict[str, Any])
            for key, kind in {"token": str, "nodes": int, "etcd": int, "ports": dict[str, int]}.items():
                msgspec.convert(known.get(key), kind)
        except msgspec.DecodeError as error:
            raise InvalidInputError(
                f"{path} is damaged: {error}. Put a copy back. Without etcd, you can also move it away and give the "
                "same --nodes, and the store gets a new token and new ports."
            ) from None
    return known


def _write_secret(path: Path, content: dict[str, Any]) -> None:
    """Replace `path` atomically and durably with JSON that only its owner can read."""
    draft = path.with_name(f".{path.name}.{secrets.token_hex(4)}")
    descriptor = os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    try:
        with open(descriptor, "w") as file:
            print(json.dumps(content, indent=2, default=str), file=file, flush=True)
            os.fsync(file.fileno())
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)
    sync_directory(path.parent)
