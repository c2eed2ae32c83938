"""Machines with real processes on them. Those are forked, so no figure includes the time of Python's imports."""

import contextlib
import importlib
import multiprocessing
import os
import signal
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from itertools import pairwise
from multiprocessing.process import BaseProcess
from pathlib import Path

from benchmarks.failures.rows import Scale
from benchmarks.support.network import Network, move_to
from shardline import Admin, cli

ETCD, COORDINATORS = "etcd", ("coordinator0", "coordinator1")
PATIENCE_SECONDS = 330
"""A restart waits five minutes for a rescue, and then falls back."""

# Short packets go first. Acknowledgements and requests are not scaled down, and would wait longer than at full size.
_QUEUES = (
    "class add DEVICE parent 2: classid 2:1 htb rate 10gbit quantum 1514",
    "qdisc add DEVICE parent 2:1 bfifo limit 300000",
    "filter add DEVICE parent 2: protocol ip u32 match u16 0 0xfe00 at 2 flowid 2:0",
)


class Cluster:
    def __init__(self, scale: Scale, spares: int, folder: Path) -> None:
        self.folder, self._scale = folder, scale
        self.hosts, self.spares = _names("host", scale.hosts), _names("spare", spares)
        self.nodes = _names("node", scale.nodes)
        self.servers = [ETCD, *COORDINATORS, *self.nodes] if self.nodes else []
        self.network = Network(dict.fromkeys([*self.servers, *self.hosts, *self.spares]), 1500, "htb default 1")
        coordinators = (f"{self.network.addresses[name]}:7000" for name in COORDINATORS)
        self.store = f"shardline://{','.join(coordinators)}" if self.nodes else str(folder / "store")
        self._services: dict[str, BaseProcess] = {}
        self._processes = defaultdict[str, list[BaseProcess]](list)
        os.environ.update(SHARDLINE_STORE=self.store, SHARDLINE_REQUIRE_SERVICE="1")
        for verb in ("agent", "coordinator", "node"):
            importlib.import_module(f"shardline.cli.{verb}")
        self._switch_on([*self.servers, *self.hosts, *self.spares])
        wait_for(self._have_agents, "The agents have not started.")
        if self.nodes:
            admin = Admin(self.store, timeout=PATIENCE_SECONDS)
            wait_for(lambda: sum(node.up for node in admin.status().nodes) == scale.nodes, "The nodes are not up.")

    def cap_links(self) -> None:
        if self._scale.mbit:
            for name in (*self.hosts, *self.spares, *self.nodes):
                self.network.cap(name, self._scale.mbit)
                self.network.tc(name, *_QUEUES)
            _fork(self._log_traffic)

    def slow_down(self, machines: Iterable[str], speed: float) -> None:
        for name in machines:
            assert self._scale.mbit
            self.network.change_cap(name, self._scale.mbit * speed)

    def lose(self, machines: list[str]) -> None:
        """As in a power cut, they all stop at once, and nobody hears their connections close."""
        self._signal(machines, signal.SIGSTOP)
        for name in machines:
            self.network.unplug(name)
        self._signal(machines, signal.SIGKILL)

    def preempt(self, hosts: list[str], grace_seconds: float) -> None:
        def act() -> None:
            self._signal(hosts, signal.SIGTERM)
            time.sleep(grace_seconds)
            self.lose(hosts)

        _fork(act)

    def bring_back(self, machines: list[str]) -> None:
        for name in machines:
            self.network.plug_in(name)
        self._switch_on(machines)

    def run(self, machine: str, log: str, work: Callable[..., None], *arguments: object) -> BaseProcess:
        def begin() -> None:
            os.setsid()
            move_to(machine)
            # An upload of this size would otherwise fit in the sockets' buffers, and could not be called off.
            Path("/proc/sys/net/ipv4/tcp_notsent_lowat").write_text("8192")
            output = os.open(self.folder / f"{log}.log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
            for stream in (sys.stdout, sys.stderr):
                os.dup2(output, stream.fileno())
            work(*arguments)

        self._processes[machine].append(process := _fork(begin))
        return process

    def _signal(self, machines: list[str], number: int) -> None:
        for process in (each for name in machines for each in self._processes[name]):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, number)

    def _switch_on(self, machines: Iterable[str]) -> None:
        for name in machines:
            self._services[name] = self.run(name, name, _serve, self._command(name))

    def _have_agents(self) -> bool:
        sockets = (Path(f"/proc/{self._services[host].pid}/net/unix") for host in (*self.hosts, *self.spares))
        return all("@shardline" in each.read_text() for each in sockets)

    def _log_traffic(self) -> None:
        """Each line has a moment, and the megabits that each link has carried in the second before it."""
        with (self.folder / "traffic.txt").open("w", buffering=1) as log:
            for before, after in pairwise(iter(lambda: time.sleep(1) or self.network.traffic(), None)):
                print(f"{time.monotonic():.1f}", end="", file=log)
                for kind, names in (("nodes", self.nodes), ("hosts", [*self.hosts, *self.spares])):
                    for way, word in enumerate(("into", "out of")):
                        mbit = (f"{(after[name][way] - before[name][way]) * 8e-6:2.0f}" for name in names)
                        print(f" | {word} {kind}", *mbit, end="", file=log)
                print(file=log)

    def _command(self, name: str) -> list[str]:
        if name not in self.servers:
            return ["agent", "--stay", "--memory-dir", "off", "--host", name]
        address, etcd = self.network.addresses[name], f"http://{self.network.addresses[ETCD]}"
        if name == ETCD:
            words = f"etcd-member --name {name} --member {name},{etcd}:2379,{etcd}:2380"
        elif name in COORDINATORS:
            words = f"coordinator --listen {address}:7000 --nodes {len(self.nodes)} --etcd {etcd}:2379"
        else:
            words = f"node --listen {address}:7100 --name {name} --domain {name}"
        return [*words.split(), "--dir", str(self.folder / "disks" / name)]


def wait_for(condition: Callable[[], object], otherwise: str) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(otherwise)
        time.sleep(0.05)


def _fork(work: Callable[[], None]) -> BaseProcess:
    (process := multiprocessing.get_context("fork").Process(target=work)).start()
    return process


def _serve(command: list[str]) -> None:
    sys.argv[1:] = command
    cli.main()


def _names(kind: str, count: int) -> list[str]:
    return [f"{kind}{number}" for number in range(count)]
