"""Separate machines on one: each has a network namespace, and a link to a router that `tc` can cap both ways.

Packets are routed and not bridged, so a sender learns of a full queue only as it would on a real network, by losing
packets. Everything that is started here ends with the script, since it all runs in a namespace for processes too.
"""

import json
import os
import secrets
import subprocess
import sys
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from statistics import mean
from typing import Any

from shardline.admin.client import Admin

_INSIDE = "SHARDLINE_OWN_NETWORK"
_ROUTER = "192.0.2.1"
_STORE = f"shardline://{_ROUTER}:7000"
_UNSHARE = ["unshare", "--map-root-user", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]


def enter_own_namespaces() -> None:
    """Run this script again in namespaces of its own. It is then the router, and the coordinator's machine."""
    if _INSIDE not in os.environ:
        os.execvpe("unshare", [*_UNSHARE, sys.executable, *sys.argv], os.environ | {_INSIDE: "1"})
    _run("mount -t tmpfs none /run", "ip link set lo up", f"ip address add {_ROUTER}/32 dev lo")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    os.environ["SHARDLINE_TOKEN"] = secrets.token_hex(16)


class Network:
    def __init__(self, mbit_by_machine: Mapping[str, float | None], mtu: int, queue: str) -> None:
        """A machine whose rate is None has no cap. `queue` is a capped link's, in the words of `tc`."""
        self.addresses = {name: f"192.0.2.{number}" for number, name in enumerate(mbit_by_machine, 2)}
        self._processes: list[subprocess.Popen[bytes]] = []
        for name, mbit in mbit_by_machine.items():
            _run(
                f"ip netns add {name}",
                f"ip link add name {name} mtu {mtu} up type veth peer name wire mtu {mtu} netns {name}",
                f"ip route add {self.addresses[name]} dev {name}",
                f"ip -n {name} link set lo up",
                f"ip -n {name} link set wire up",
                f"ip -n {name} address add {self.addresses[name]} peer {_ROUTER} dev wire",
                f"ip -n {name} route add default via {_ROUTER}",
            )
            if mbit:
                # The burst is 5 ms of the link, or else a busy machine's late timers would lower the rate.
                cap = f"root handle 1: tbf rate {mbit}mbit burst {max(70_000, int(mbit * 625))} limit 1"
                for add in (f"tc qdisc add dev {name}", f"tc -n {name} qdisc add dev wire"):
                    _run(f"{add} {cap}", f"{add} parent 1:1 {queue}")

    def start_store(self, folder: Path, nodes: Sequence[str]) -> None:
        """Each process logs to a file in `folder` that has its name."""
        os.environ["SHARDLINE_LOG_DIR"] = str(folder)
        arguments = f"coordinator --dir {folder}/catalog --listen {_ROUTER}:7000 --nodes {len(nodes)}"
        self._start("", arguments, folder / "coordinator")
        for name in nodes:
            arguments = f"node --dir {folder}/{name} --listen {self.addresses[name]}:7100 --store {_STORE}"
            self._start(name, f"{arguments} --name {name} --domain {name}", folder / name)
        while sum(node.up for node in Admin(_STORE, timeout=60).status().nodes) < len(nodes):
            time.sleep(0.2)

    def bench(self, folder: Path, machines: Sequence[str], options: str) -> dict[str, Any]:
        """Run `shardline bench` on these machines together, and return its figures."""
        options += f" --store {_STORE} --json --threads --machines {len(machines)}"
        options += f" --rendezvous {self.addresses[machines[0]]}:7400"
        benches = [
            self._start(name, f"bench {options} --machine {n}", folder / name) for n, name in enumerate(machines)
        ]
        if any(each.wait() for each in benches):
            sys.exit((folder / f"{machines[0]}.log").read_text())
        figures: dict[str, Any] = json.loads((folder / f"{machines[0]}.out").read_text())
        return figures

    def traffic(self) -> dict[str, tuple[int, int]]:
        """The bytes that each machine has taken in and sent out so far, with headers and without dropped packets."""
        rows = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
        return {row[0]: (int(row[9]), int(row[1])) for row in rows}

    def stop_all(self) -> None:
        """The coordinator goes first, so that it does not see the nodes die."""
        while self._processes:
            (process := self._processes.pop(0)).kill()
            process.wait()

    def _start(self, machine: str, arguments: str, output: Path) -> subprocess.Popen[bytes]:
        enter = ["nsenter", f"--net=/run/netns/{machine}"] if machine else []
        with output.with_suffix(".out").open("w") as out, output.with_suffix(".log").open("w") as log:
            argv = [*enter, sys.executable, "-m", "shardline", *arguments.split()]
            self._processes.append(subprocess.Popen(argv, stdout=out, stderr=log))
        return self._processes[-1]


def judge(name: str, values: Sequence[float], *, at_most: float | None = None, at_least: float | None = None) -> bool:
    """Print the mean and the worst of the runs, and return whether the worst is within its limit, if it has one."""
    worst = max(values) if at_least is None else min(values)
    is_met = (at_most is None or worst <= at_most) and (at_least is None or worst >= at_least)
    limit = "" if at_most is at_least is None else f", limit {at_least if at_most is None else at_most}"
    each = ", ".join(f"{value:.3g}" for value in values)
    print(f"{name}: mean {mean(values):.3f}, worst {worst:.3f}{limit}{'' if is_met else ', MISSED'} (runs: {each})")
    return is_met


def _run(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)
