"""Thousands of ranks with real bytes take snapshots, lose a rack and the leader, and resume on another split.

    python -m benchmarks.scale.fleet --ranks-per-host 8 --hosts-per-rack 8    # 4,096 ranks in 64 racks, on 32 cores
    python -m benchmarks.scale.fleet --writers 16384 --host-size 9MiB --machines 133 --machine N --servers a,b,c,d,e

Each host is an agent, and a process whose threads are its ranks. Several machines all run the same command, with the
same SHARDLINE_TOKEN. The first ones are the servers, and the racks are dealt out to the others.

The job takes snapshots back to back. In one of them the leader is lost, and the job goes on. In a later one a rack and
the new leader are lost together, and all workers die. The next launch, whose processes are ready, restores "held",
checks every byte, and has a snapshot held and committed. What is lost is paused, so nobody hears a connection close.
It exits with 1 if a byte is wrong, or if a step is lost that any rank had heard to be held.
"""

import json
import os
import random
import secrets
import signal
import socket
import statistics
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from contextlib import ExitStack, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated

import typer

from benchmarks.scale.models import NarrowExperts
from benchmarks.scale.servers import Servers, serving
from shardline.bench.crew import Step, WorkerPool
from shardline.bench.figures import BenchError, Figures
from shardline.bench.job import unwind_on_signals
from shardline.bench.machines import Machines
from shardline.bench.rank import BenchLaunch, Rank
from shardline.bench.workload import Model, WorkloadLayout
from shardline.cli.options import parse_size
from shardline.rpc.host_channel import agent_pid, stop_agent

_NAMES_PER_WRITER = 660_000 / 16_384
_TRIES_MAX = 20


def snapshot(rank: Rank, step: int, patience: float) -> Figures:
    """The outcome is a figure too, so the ranks' combined figures have every outcome that any has heard."""
    began = time.perf_counter()
    save = rank._checkpointer.snapshot(step, rank._state)
    figures = {"stall": time.perf_counter() - began}
    with suppress(TimeoutError):
        figures[save.wait(max(0, patience - figures["stall"])).status] = 1
    return figures | {"unknown": len(figures) == 1}


def resume(rank: Rank) -> Figures:
    figures, began = rank.join(), time.perf_counter()
    step = rank._checkpointer.restore(rank._state, "held")
    return figures | {"restore_seconds": time.perf_counter() - began, f"step {step}": 1, "step": step or 0}


class Fleet(ExitStack):
    """This machine's hosts. Leaving the `with` block ends their workers and agents."""

    def __init__(
        self, machines: Machines, servers: Servers, state: NarrowExperts, shape: tuple[int, int], timeout: float
    ) -> None:
        super().__init__()
        self.phases: defaultdict[str, list[Figures]] = defaultdict(list)
        self._machines, self._servers, self._state, self._timeout = machines, servers, state, timeout
        self._ranks_per_host, self._hosts_per_rack = shape
        self._hosts = range(state.writers // self._ranks_per_host)
        self._step = 1
        self._agents = self.enter_context(ExitStack())  # They end last, or the workers would start others.

    def run(self, readers: int, snapshots: int, chance: random.Random) -> None:
        lost_rack = chance.choice(self._hosts) // self._hosts_per_rack
        lost = [host for host in self._hosts if host // self._hosts_per_rack == lost_rack]
        old = self._launch("old", list(self._hosts))
        new = self._launch("new", self._hosts_without(lost, readers // self._ranks_per_host))
        new.take(Rank.forget, 0)
        old.take(Rank.train, self._step)
        self._time("start", old, Rank.join)
        self._time("first commit", old, Rank.save, self._step)
        self._until_held("first snapshot", old)
        usual = statistics.median(self._until_held("snapshot", old) for _ in range(snapshots))

        (timer := threading.Timer(chance.random() * usual, self._servers.silence_leader)).start()
        silenced = time.monotonic() + timer.interval
        self._snapshot("as the leader is lost", old, self._timeout)
        timer.join()
        self._until_held("without the leader", old)
        self._note("leader lost", {"seconds": time.monotonic() - silenced})
        self._servers.restart_old_leader()
        for _ in range(snapshots):
            self._until_held("snapshot", old)

        self._fail_and_resume(old, new, lost, chance.random() * usual)
        self._until_held("snapshot after resuming", new)
        self._time("close", new, Rank.close)

    def _fail_and_resume(self, old: WorkerPool, new: WorkerPool, lost: list[int], delay: float) -> None:
        agents = [agent_pid(self._servers.store, f"host{host}") for host in lost if self._is_here(host)]
        is_held = "held" in self._snapshot("as the rack is lost", old, delay)
        failed = time.monotonic()
        self._servers.silence_leader()
        for pid in agents:
            assert pid, "an agent has died by itself"
            os.kill(pid, signal.SIGSTOP)
        old.kill()
        resumed = self._time("restart", new, resume)
        step, trained = int(resumed["step"]), self._step
        self._note("rack lost", {"seconds": time.monotonic() - failed, "steps": trained - step})
        steps = sorted(name for name in resumed if name.startswith("step "))
        if len(steps) > 1 or not trained - (not is_held) <= step <= trained:
            raise BenchError(f"step {trained - (not is_held)} was held, and the ranks restored {' and '.join(steps)}")
        self._time("check", new, Rank.check, step)
        self._step = step

    def _hosts_without(self, lost: list[int], count: int) -> list[int]:
        """A smaller launch leaves out some hosts of every rack, and a larger one adds racks."""
        first_spare = -(-len(self._hosts) // self._hosts_per_rack) * self._hosts_per_rack
        hosts = [host for host in self._hosts if host not in lost]
        hosts += range(first_spare, first_spare + count - len(hosts))
        return [hosts[number * len(hosts) // count] for number in range(count)]

    def _launch(self, name: str, hosts: list[int]) -> WorkerPool:
        store, per_host = self._servers.store, self._ranks_per_host
        layout = WorkloadLayout(len(hosts) * per_host)
        pool = WorkerPool(BenchLaunch(store, "fleet", name, self._state, layout, 0, 3, self._timeout), self._machines)
        self.callback(pool.kill)
        for number, host in enumerate(hosts):
            if self._is_here(host):
                self._agents.callback(stop_agent, store, f"host{host}")
                os.environ["SHARDLINE_RACK"] = f"rack{host // self._hosts_per_rack}"
                pool.add(range(number * per_host, (number + 1) * per_host), f"host{host}")
        return pool

    def _is_here(self, host: int) -> bool:
        others = self._servers.other_machines
        return others[host // self._hosts_per_rack % len(others)] == self._machines.index

    def _until_held(self, name: str, pool: WorkerPool) -> float:
        for _ in range(_TRIES_MAX):
            if _is_held(figures := self._snapshot(name, pool, self._timeout)):
                return figures["seconds"]
            if figures["unknown"]:
                break
        raise BenchError(f"no snapshot is held, up to step {self._step}")

    def _snapshot(self, name: str, pool: WorkerPool, patience: float) -> Figures:
        self._step += 1
        pool.take(Rank.train, self._step)
        return self._time(name, pool, snapshot, self._step, patience)

    def _time(self, name: str, pool: WorkerPool, step: Step, *arguments: float) -> Figures:
        began, before = time.monotonic(), self._servers.leader_cpu_seconds()
        figures = pool.take(step, *arguments)
        figures.update(seconds=time.monotonic() - began, leader_cpu=self._servers.leader_cpu_seconds() - before)
        return self._note(name, figures | self._machines.combine({"leader_cpu": figures["leader_cpu"]}))

    def _note(self, name: str, figures: Figures) -> Figures:
        self.phases[name].append(figures)
        if self._machines.index == 0:
            rounded = json.dumps({key: round(value, 2) for key, value in figures.items() if value})
            print(time.strftime("%T"), f"step {self._step}, {name}:", rounded, file=sys.stderr, flush=True)
        return figures


def _is_held(figures: Figures) -> bool:
    return not any(figures.get(outcome) for outcome in ("unknown", "staged", "skipped", "failed"))


def rows_of(phases: dict[str, list[Figures]]) -> Iterable[tuple[str, list[float]]]:
    for label, name, figure in [
        ("Starting the agents and joining (s)", "start", "seconds"),
        ("The first commit (s)", "first commit", "seconds"),
        ("A snapshot's stall (s)", "snapshot", "stall"),
        ("From its call until it is held (s)", "snapshot", "seconds"),
        ("... the leader's CPU meanwhile (s)", "snapshot", "leader_cpu"),
        ("From the loss of the leader until a later snapshot is held (s)", "leader lost", "seconds"),
        ("From the loss of a rack and the leader until all ranks have resumed (s)", "rack lost", "seconds"),
        ("... the join (s)", "restart", "join_seconds"),
        ("... the restore (s)", "restart", "restore_seconds"),
        ("... steps lost", "rack lost", "steps"),
        ("The next snapshot (s)", "snapshot after resuming", "seconds"),
    ]:
        yield label, [each[figure] for each in phases[name]]
    yield "Snapshots that were not held while nothing failed", [sum(not _is_held(each) for each in phases["snapshot"])]
    yield "Restored and found right (GB)", [phases["check"][0]["delivered_bytes"] / 1e9]


def main(
    writers: int = 4096,
    readers: Annotated[int | None, typer.Option(help="By default 3/4 of the writers.")] = None,
    ranks_per_host: Annotated[int, typer.Option(min=1)] = 4,
    hosts_per_rack: Annotated[int, typer.Option(min=1)] = 16,
    host_size: Annotated[str, typer.Option(help="A host's share of the unique bytes. It holds more.")] = "1.3MB",
    names: Annotated[int | None, typer.Option(help="By default 660,000 for 16,384 writers, in proportion.")] = None,
    snapshots: Annotated[int, typer.Option(min=1, help="Before each failure.")] = 5,
    nodes: int = 10,
    seed: Annotated[int, typer.Option(help="Chooses the rack and the moments.")] = 0,
    timeout: Annotated[float, typer.Option(help="Seconds that any one step may take.")] = 300,
    folder: Annotated[Path | None, typer.Option(help="A new folder in which to leave the store and the logs.")] = None,
    machines: Annotated[int, typer.Option(min=1, help="Machines that run this same command.")] = 1,
    machine: Annotated[int, typer.Option(min=0, help="Which of them this is. Machine 0 prints the figures.")] = 0,
    servers: Annotated[str, typer.Option(help="The names of the first machines, which run the store.")] = "",
    port: Annotated[int, typer.Option(help="Where the machines meet. The servers take the next ones.")] = 7400,
) -> None:
    readers, names = readers or writers * 3 // 4, names or round(writers * _NAMES_PER_WRITER)
    addresses = [socket.gethostbyname(each) for each in servers.split(",") if each]
    if writers % ranks_per_host or readers % ranks_per_host or writers <= ranks_per_host * hosts_per_rack:
        raise typer.BadParameter("Writers and readers must fill whole hosts, and the writers more than one rack.")
    if machine >= machines or not (machines > 1) <= len(addresses) < machines:
        raise typer.BadParameter("--machine counts from 0, and --servers names some of several machines, but not all.")
    state = NarrowExperts(Model.MOE, parse_size(host_size) * writers // ranks_per_host, writers, names=names)
    shape = ranks_per_host, hosts_per_rack
    unwind_on_signals()
    with Machines(machines, machine) as group, TemporaryDirectory(prefix="shardline-") as temporary:
        folder = folder.expanduser().resolve() if folder else Path(temporary)
        os.environ.update(SHARDLINE_LOG_DIR=str(folder / "logs"), OPENBLAS_NUM_THREADS="1")
        if addresses:
            group.meet((addresses[0], port), (state, shape, readers, snapshots, nodes, seed, addresses), timeout)
        else:
            os.environ["SHARDLINE_TOKEN"] = secrets.token_hex(32)
        with (
            serving(folder, nodes, group, addresses, port + 1) as store,
            Fleet(group, store, state, shape, timeout) as fleet,
        ):
            fleet.run(readers, snapshots, random.Random(seed))
    if machine == 0:
        print(f"{writers:,} ranks onto {readers:,}, {names:,} names. Each time is the slowest rank's.")
        print("| | Median | Worst |\n|---|--:|--:|")
        for label, values in rows_of(fleet.phases):
            print(f"| {label} | {statistics.median(values):.2f} | {max(values):.2f} |")


if __name__ == "__main__":
    typer.run(main)
