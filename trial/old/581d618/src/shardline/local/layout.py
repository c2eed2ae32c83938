"""Which processes make up a store on one machine, and their command lines."""

import sys
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Self

from shardline.local.ports import HOST
from shardline.local.processes import Process

SHARDLINE = (sys.executable, "-m", "shardline")


@dataclass(frozen=True)
class Layout:
    dir: Path
    nodes: int
    etcd: int
    ports: Mapping[str, int] = field(default_factory=dict)
    """By the name of what listens there."""

    def with_ports(self, choose: Callable[[], int]) -> Self:
        """Give a port to each listener that has none."""
        peers = [f"{name}-peer" for name in self._members]
        listeners = [*self._coordinators, *self._nodes, *self._members, *peers]
        return replace(self, ports={name: self.ports.get(name) or choose() for name in listeners})

    @property
    def store(self) -> str:
        return "shardline://" + ",".join(self._address(name) for name in self._coordinators)

    @property
    def etcd_endpoints(self) -> list[str]:
        return [self._url(name) for name in self._members]

    def etcd_processes(self, binary: Path) -> list[Process]:
        options = ["--binary", str(binary)]
        for name in self._members:
            options += ["--member", f"{name},{self._url(name)},{self._url(f'{name}-peer')}"]
        return [
            Process("etcd", name, self._argv("etcd-member", name, "--name", name, *options), *self._place(name))
            for name in self._members
        ]

    def coordinator_processes(self, extra: Sequence[str]) -> list[Process]:
        catalog = ["--etcd", ",".join(self.etcd_endpoints)] if self.etcd else []
        options = ["--nodes", str(self.nodes), *catalog, *extra]
        return [
            Process("coordinator", name, self._server_argv("coordinator", name, *options), *self._place(name))
            for name in self._coordinators
        ]

    def node_processes(self, extra: Sequence[str]) -> list[Process]:
        options = ["--store", self.store, *extra]
        return [
            Process("node", name, self._server_argv("node", name, "--name", name, *options), *self._place(name))
            for name in self._nodes
        ]

    @property
    def _coordinators(self) -> list[str]:
        return [f"coordinator-{i}" for i in range(2 if self.etcd else 1)]

    @property
    def _nodes(self) -> list[str]:
        return [f"node-{i}" for i in range(self.nodes)]

    @property
    def _members(self) -> list[str]:
        return [f"etcd-{i}" for i in range(self.etcd)]

    def _argv(self, verb: str, name: str, *options: str) -> list[str]:
        return [*SHARDLINE, verb, "--dir", str(self.dir / name), *options]

    def _server_argv(self, verb: str, name: str, *options: str) -> list[str]:
        return self._argv(verb, name, "--listen", self._address(name), *options)

    def _place(self, name: str) -> tuple[int, Path]:
        return self.ports[name], self.dir / name

    def _address(self, listener: str) -> str:
        return f"{HOST}:{self.ports[listener]}"

    def _url(self, listener: str) -> str:
        return f"http://{self._address(listener)}"
