"""A network namespace and a small disk for each process, all inside namespaces that vanish with the run."""

import contextlib
import secrets
import shutil
import subprocess
import threading
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path

UNSHARE = ["unshare", "--map-root-user", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
_DISK = "size=2g"


def is_possible() -> bool:
    trial = "mount -t tmpfs none /run && ip netns add trial && nsenter --net=/run/netns/trial true"
    trial += " && ip link add name hub type bridge && ip link add name left type veth peer name right"
    return (
        bool(shutil.which("unshare"))
        and not subprocess.run([*UNSHARE, "sh", "-c", trial], capture_output=True).returncode
    )


def loopback_addresses(names: Sequence[str]) -> dict[str, str]:
    """For a run with no namespaces, and so with no partitions and no full disks."""
    network = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"
    return {name: f"{network}.{n}" for n, name in enumerate(["conductor", *names], 1)}


class Isolation:
    """Make one only under `UNSHARE`."""

    def __init__(self, names: Sequence[str], disks: Path) -> None:
        self.addresses = {name: f"192.0.2.{n}" for n, name in enumerate(["conductor", *names], 1)}
        self._disks = disks
        self._cuts: Counter[tuple[str, str]] = Counter()
        self._lock = threading.Lock()
        _run("mount", "-t", "tmpfs", "none", "/run")
        _ip(
            [], "link set lo up", "link add name hub type bridge", "address add 192.0.2.1/24 dev hub", "link set hub up"
        )
        _ip([], f"link set hub address {self._mac('conductor')}")
        for name in names:
            wire = f"link add name {name} type veth peer name wire address {self._mac(name)} netns {name}"
            _ip([], f"netns add {name}", wire, f"link set {name} master hub up")
            _ip(
                self.enter(name),
                "link set lo up",
                f"address add {self.addresses[name]}/24 dev wire",
                "link set wire up",
            )
            # Fixed entries, because the kernel's room for learnt ones is shared by all namespaces.
            self._route([(name, other) for other in self.addresses if other != name])
            (disks / name).mkdir(parents=True)
            _run("mount", "-t", "tmpfs", "-o", _DISK, "none", str(disks / name))

    def enter(self, name: str) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{name}"]

    @contextlib.contextmanager
    def cut(self, links: Collection[tuple[str, str]]) -> Iterator[None]:
        """Silently lose every packet from the first of each pair to the second."""
        with self._lock:
            self._cuts.update(links)
            self._route(links)
        try:
            yield
        finally:
            with self._lock:
                self._cuts.subtract(links)
                self._route(links)

    @contextlib.contextmanager
    def full(self, name: str) -> Iterator[None]:
        disk = self._disks / name
        while True:  # refused if more has been written meanwhile
            with contextlib.suppress(subprocess.CalledProcessError):
                _run("mount", "-o", f"remount,size={max(shutil.disk_usage(disk).used, 4096)}", "none", str(disk))
                break
        try:
            yield
        finally:
            _run("mount", "-o", f"remount,{_DISK}", "none", str(disk))

    def _route(self, links: Collection[tuple[str, str]]) -> None:
        for sender in {sender for sender, _ in links}:
            entries = (
                f"neighbor replace {self.addresses[to]} lladdr {self._mac(to, self._cuts[sender, to] > 0)} dev wire"
                for each, to in links
                if each == sender
            )
            _ip(self.enter(sender), *entries)

    def _mac(self, name: str, wrong: bool = False) -> str:
        return f"02:00:00:00:{wrong:02x}:{list(self.addresses).index(name):02x}"


def _ip(prefix: Sequence[str], *commands: str) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def _run(*argv: str) -> None:
    subprocess.run(argv, check=True, capture_output=True)
