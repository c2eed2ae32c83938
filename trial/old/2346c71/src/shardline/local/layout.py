"""Which processes make up a store on one machine, and their command lines."""

import sys
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Literal, Self

from shardline.local.ports import HOST
from shardline.local.processes import Process

SHARDLINE = (sys.executable, "-Pm", "shardline")
"""Without -P, Python would import whatever another user has left in the current folder."""


@dataclass(frozen=True)
class StoreLayout:
    dir: Path
    nodes: int
    etcd: int
    ports: Mapping[str, int] = field(default_factory=dict)
    """By the name of what listens there."""
    etcd_scheme: str = "http"

    def with_ports(self, choose: Callable[[], int]) -> Self:
        """Give a port to each listener that has none."""
        peers = [f"{name}-peer" for name in self._members]
        metrics = [f"{name}-metrics" for name in (*self._coordinators, *self._nodes)]
        listeners = [*self._coordinators, *self._nodes, *self._members, *peers, *metrics]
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
        return [self._server("coordinator", name, *options) for name in self._coordinators]

    def node_processes(self, extra: Sequence[str], domains: int | None = None) -> list[Process]:
        """The nodes are dealt in turn, so that those of an existing store keep their domains when more are added."""
        processes = []
        for number, name in enumerate(self._nodes):
            domain = f"domain-{number % domains}" if domains else name
            process = self._server("node", name, "--name", name, "--domain", domain, "--store", self.store, *extra)
            processes.append(replace(process, domain=domain))
        return processes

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

    def _server(self, role: Literal["node", "coordinator"], name: str, *options: str) -> Process:
        metrics = f"{name}-metrics"
        argv = self._argv(role, name, "--listen", self._address(name), "--metrics", self._address(metrics), *options)
        return Process(role, name, argv, *self._place(name), metrics_port=self.ports[metrics])

    def _place(self, name: str) -> tuple[int, Path]:
        return self.ports[name], self.dir / name

    def _address(self, listener: str) -> str:
        return f"{HOST}:{self.ports[listener]}"

    def _url(self, listener: str) -> str:
        return f"{self.etcd_scheme}://{self._address(listener)}"
