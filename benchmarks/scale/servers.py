"""A store with a standby and etcd, whose servers are dealt out to the first few machines of a benchmark."""

import itertools
import signal
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field, replace
from pathlib import Path

from benchmarks.scale.watching import cpu_seconds
from shardline.admin.client import Admin
from shardline.bench.machines import Machines
from shardline.errors import UnavailableError
from shardline.local.etcd.member import find_etcd
from shardline.local.layout import StoreLayout
from shardline.local.ports import HOST, Ports
from shardline.local.processes import Children, Process
from shardline.rpc.config import parse_address

_ETCD_MEMBERS = 3


@dataclass(frozen=True)
class _SpreadLayout(StoreLayout):
    hosts: Mapping[str, str] = field(default_factory=dict)
    """By the server's name."""

    def processes(self) -> list[Process]:
        return [*self.coordinator_processes(()), *self.etcd_processes(find_etcd()), *self.node_processes(())]

    def _address(self, listener: str) -> str:
        server = listener.removesuffix("-peer").removesuffix("-metrics")
        return f"{self.hosts.get(server, HOST)}:{self.ports[listener]}"


class Servers:
    """Every machine makes the same calls, and each acts on the processes that it has started."""

    def __init__(self, store: str, own: list[Process], children: Children, machines: Machines, count: int) -> None:
        self.store, self._children, self._machines = store, children, machines
        self.other_machines = range(count, machines.count) or range(1)
        """Those that have no servers, unless one machine is all there is."""
        self.own = own
        self._coordinators = [each for each in own if each.role == "coordinator"]
        self._find_leader()

    @property
    def leads_here(self) -> bool:
        return self._leader is not None

    def leader_cpu_seconds(self) -> float:
        return cpu_seconds(self._leader.pid) if self._leader else 0

    def silence_leader(self) -> None:
        if self._leader:
            self._children.signal(self._leader.name, signal.SIGSTOP)

    def restart_old_leader(self) -> None:
        if self._leader:
            self._children.kill(self._leader.name)
            self._children.start(self._leader)
        self._find_leader()

    def _find_leader(self) -> None:
        port = 0 if self._machines.index else parse_address(Admin(self.store).status().leader)[1]
        announced = self._machines.combine({"port": port})["port"]
        self._leader = next((each for each in self._coordinators if each.port == announced), None)


@contextmanager
def serving(folder: Path, nodes: int, machines: Machines, addresses: list[str], first_port: int) -> Iterator[Servers]:
    """`addresses` are those of the machines that run servers. With none, this one does, on any free ports."""
    with closing(Ports()) as ports:
        choose = itertools.count(first_port).__next__ if addresses else ports.claim_any
        layout, addresses = _SpreadLayout(folder, nodes, _ETCD_MEMBERS).with_ports(choose), addresses or [HOST]
        places = {each.name: number % len(addresses) for number, each in enumerate(layout.processes())}
        layout = replace(layout, hosts={name: addresses[place] for name, place in places.items()})
        own = [each for each in layout.processes() if places[each.name] == machines.index]
        children = Children(folder / "logs", {})
        try:
            for process in own:
                children.start(process)
            if machines.index == 0:
                children.wait_until(lambda: _nodes_up(layout.store) == nodes, "a leader that sees every node")
            yield Servers(layout.store, own, children, machines, len(addresses))
        finally:
            children.stop()


def _nodes_up(store: str) -> int:
    with suppress(UnavailableError):
        return sum(node.up for node in Admin(store, timeout=1).status().nodes)
    return 0
