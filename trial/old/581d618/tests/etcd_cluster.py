"""Real etcd members for tests, started as `shardline up` starts them."""

import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

from shardline.catalog import EtcdCatalog
from shardline.catalog.gateway import Gateway
from shardline.errors import UnavailableError
from shardline.local.etcd_member import find_etcd, is_serving
from shardline.local.layout import Layout
from shardline.local.ports import Ports
from shardline.local.processes import Children

T = TypeVar("T")


class EtcdCluster:
    def __init__(self, layout: Layout) -> None:
        self.dir = layout.dir
        self.members = {process.name: process for process in layout.etcd_processes(find_etcd())}
        self.urls = dict(zip(self.members, layout.etcd_endpoints, strict=True))
        self.children = Children(layout.dir / "logs", {})

    def start(self, *names: str) -> None:
        for name in names:
            self.children.start(self.members[name])

    def kill(self, *names: str) -> None:
        for name in names:
            self.children.kill(name)

    def await_serving(self, *names: str) -> None:
        def serving() -> bool:
            dead = self.children.reap().keys() & set(names)
            assert not dead, [self.log(name)[-2000:] for name in dead]
            return all(is_serving(self.urls[name]) for name in names)

        wait_for(serving)

    def catalog(self, *names: str) -> EtcdCatalog:
        return EtcdCatalog([self.urls[name] for name in names or self.members])

    def status(self, name: str) -> Any:
        with Gateway(self.urls[name], timeout=30) as gateway:
            return gateway.call("maintenance/status", {})

    def log(self, name: str) -> str:
        return (self.dir / "logs" / f"{name}.log").read_text()


@contextmanager
def etcd_cluster(dir: Path, size: int) -> Iterator[EtcdCluster]:
    with ExitStack() as undo:
        ports = Ports()
        undo.callback(ports.release)
        cluster = EtcdCluster(Layout(dir, nodes=0, etcd=size).with_ports(ports.claim_any))
        undo.callback(cluster.children.stop)
        cluster.start(*cluster.members)
        cluster.await_serving(*cluster.members)
        yield cluster


def wait_for(condition: Callable[[], object], seconds: float = 120) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, "waited in vain"
        time.sleep(0.02)


def patiently(call: Callable[[], T], seconds: float = 120) -> T:
    """Repeat `call` through elections and stalls."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with suppress(UnavailableError):
            return call()
    return call()
