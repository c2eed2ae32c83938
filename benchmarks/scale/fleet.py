"""Thousands of ranks with real bytes save, fail and resume on another split. It prints where the time went.

    python -m benchmarks.scale.fleet --ranks-per-host 8 --hosts-per-rack 8    # 4,096 ranks in 64 racks, on 32 cores
    python -m benchmarks.scale.fleet --writers 16384 --host-size 9MiB --machines 133 --machine N --servers a,b,c,d,e
    python -m benchmarks.scale.fleet --dense --writers 2048 --readers 3072 --ranks-per-host 8 --lose host --no-threads

Each host is an agent and its ranks. Several machines all run the same command, with the same SHARDLINE_TOKEN.
The first ones are the servers, and the racks are dealt out to the others.
A machine's `kernel.pid_max`, which is often 32,768, must cover 4 threads for each rank and about 16 for each host.

The job takes snapshots back to back. In one of them the leader is lost, and the job goes on. In a later one a rack and
the new leader are lost together, and all workers die. The next launch, whose processes are ready, restores "held",
checks every byte, and has a snapshot held and committed. What is lost is paused, so nobody hears a connection close.
With `--lose host`, only one host is lost. A last launch, with new agents, restores an earlier commit from the nodes.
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
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated, NamedTuple

import msgspec
import typer

from benchmarks.scale import breakdown
from benchmarks.scale.models import NarrowExperts
from benchmarks.scale.rates import measure_rates
from benchmarks.scale.recording import Record, Recorder
from benchmarks.scale.servers import Servers, serving
from shardline.bench import meters
from shardline.bench.crew import Step, WorkerPool
from shardline.bench.figures import BenchError, Figures
from shardline.bench.job import unwind_on_signals
from shardline.bench.machines import Machines
from shardline.bench.rank import BenchLaunch, Rank
from shardline.bench.workload import Model, Workload, WorkloadLayout
from shardline.cli.options import parse_size
from shardline.limits import ARENAS
from shardline.rpc.host_channel import agent_pid, stop_agent

_NAMES_PER_WRITER = 660_000 / 16_384
_TRIES_MAX = 20
_KEPT = 8
"""The last launch restores a commit that several others have followed."""


class Loss(StrEnum):
    RACK_AND_LEADER = "rack-and-leader"
    HOST = "host"


@dataclass(frozen=True)
class Job:
    """What all machines must agree on."""

    state: Workload
    readers: int
    ranks_per_host: int
    hosts_per_rack: int
    threads: bool
    snapshots: int
    loss: Loss
    cold: bool


class Host(NamedTuple):
    rack: int
    slot: int
    prefix: str = "host"

    @property
    def name(self) -> str:
        return f"{self.prefix}{self.rack}-{self.slot}"


def snapshot(rank: Rank, step: int, patience: float) -> Figures:
    """The outcome is a figure too, so the ranks' combined figures have every outcome that any has heard."""
    began = time.perf_counter()
    save = rank._checkpointer.snapshot(step, rank._state)
    figures = {"stall": time.perf_counter() - began}
    with suppress(TimeoutError):
        figures[save.wait(max(0, patience - figures["stall"])).status] = 1
    return figures | {"unknown": int(len(figures) == 1)}


def resume(rank: Rank) -> Figures:
    figures, began = rank.join(), time.perf_counter()
    step = rank._checkpointer.restore(rank._state, "held")
    return figures | {"restore_seconds": time.perf_counter() - began, f"step {step}": 1, "step": step or 0}


def restore(rank: Rank, step: int) -> Figures:
    figures, began = rank.join(), time.perf_counter()
    if (restored := rank._checkpointer.restore(rank._state, step)) != step:
        raise BenchError(f"step {step} was asked for, and the restore gave {restored}")
    return figures | {"restore_seconds": time.perf_counter() - began}


class Fleet(ExitStack):
    """This machine's hosts. Leaving the `with` block ends their workers and agents."""

    def __init__(self, machines: Machines, servers: Servers, recorder: Recorder, job: Job, timeout: float) -> None:
        super().__init__()
        self.phases: defaultdict[str, list[Figures]] = defaultdict(list)
        self._machines, self._servers, self._recorder = machines, servers, recorder
        self._job, self._timeout = job, timeout
        count = job.state.writers // job.ranks_per_host
        self._hosts = [Host(*divmod(number, job.hosts_per_rack)) for number in range(count)]
        self._step = 1
        self._agents = self.enter_context(ExitStack())  # They end last, or the workers would start others.

    def run(self, chance: random.Random) -> None:
        job, chosen = self._job, chance.choice(self._hosts)
        lost = [chosen] if job.loss is Loss.HOST else [host for host in self._hosts if host.rack == chosen.rack]
        readers = self._hosts_without(lost, job.readers // job.ranks_per_host)
        old, new = self._launch("old", self._hosts), self._launch("new", readers)
        new.take(Rank.forget, 0)
        old.take(Rank.train, self._step)
        self._time("start", old, Rank.join)
        self._time("prepare", old, Rank.prepare)
        self._time("first commit", old, Rank.save, self._step)
        for _ in range(ARENAS):
            self._until_held("first snapshots", old)
        usual = statistics.median(self._until_held("snapshot", old) for _ in range(job.snapshots))
        self._step = committed = self._step + 1
        old.take(Rank.train, committed)
        self._time("commit", old, Rank.save, committed)
        if job.loss is Loss.RACK_AND_LEADER:
            self._lose_leader(old, chance.random() * usual)
        else:
            self._until_held("snapshot", old)

        self._fail_and_resume(old, new, lost, chance.random() * usual)
        self._until_held("snapshot after resuming", new)
        self._time("close", new, Rank.close)
        new.kill()
        self._agents.close()
        if job.cold:
            self._restore_from_nodes([host._replace(prefix="cold") for host in readers], committed)

    def _lose_leader(self, pool: WorkerPool, delay: float) -> None:
        (timer := threading.Timer(delay, self._servers.silence_leader)).start()
        silenced = time.monotonic() + delay
        self._snapshot("as the leader is lost", pool, self._timeout)
        timer.join()
        self._until_held("without the leader", pool)
        self._note("leader lost", {"seconds": time.monotonic() - silenced})
        self._servers.restart_old_leader()
        for _ in range(self._job.snapshots):
            self._until_held("snapshot", pool)

    def _fail_and_resume(self, old: WorkerPool, new: WorkerPool, lost: list[Host], delay: float) -> None:
        agents = [agent_pid(self._servers.store, host.name) for host in lost if self._is_here(host)]
        is_held = "held" in self._snapshot("as the job fails", old, delay)
        failed = time.monotonic()
        if self._job.loss is Loss.RACK_AND_LEADER:
            self._servers.silence_leader()
        for pid in agents:
            assert pid, "an agent has died by itself"
            os.kill(pid, signal.SIGSTOP)
        old.kill()
        resumed = self._time("restart", new, resume)
        step, trained = int(resumed["step"]), self._step
        self._note("failure", {"seconds": time.monotonic() - failed, "steps": trained - step})
        steps = sorted(name for name in resumed if name.startswith("step "))
        if len(steps) > 1 or not trained - (not is_held) <= step <= trained:
            raise BenchError(f"step {trained - (not is_held)} was held, and the ranks restored {' and '.join(steps)}")
        self._time("check", new, Rank.check, step)
        self._step = step

    def _restore_from_nodes(self, hosts: list[Host], step: int) -> None:
        pool = self._launch("cold", hosts)
        pool.take(Rank.forget, step)
        meters.drop_page_cache(self._servers.own)
        self._time("cold restart", pool, restore, step)
        self._time("check", pool, Rank.check, step)

    def _hosts_without(self, lost: list[Host], count: int) -> list[Host]:
        """A smaller launch leaves out some hosts of every rack. A larger one has spares for the lost, and adds more."""
        hosts = [host for host in self._hosts if host not in lost]
        if count <= len(hosts):
            return [hosts[number * len(hosts) // count] for number in range(count)]
        racks = sorted({host.rack for host in hosts})
        homes = [host.rack for host in lost if host.rack in racks] + racks * count
        spares = [Host(rack, self._job.hosts_per_rack + number) for number, rack in enumerate(homes)]
        return sorted(hosts + spares[: count - len(hosts)])

    def _launch(self, name: str, hosts: list[Host]) -> WorkerPool:
        store, per_host = self._servers.store, self._job.ranks_per_host
        layout = WorkloadLayout(len(hosts) * per_host)
        launch = BenchLaunch(store, "fleet", name, self._job.state, layout, 0, _KEPT, self._timeout)
        pool = WorkerPool(launch, self._machines)
        self.callback(pool.kill)
        for number, host in enumerate(hosts):
            if self._is_here(host):
                self._agents.callback(stop_agent, store, host.name)
                os.environ["SHARDLINE_RACK"] = f"rack{host.rack}"
                ranks = range(number * per_host, (number + 1) * per_host)
                for group in [ranks] if self._job.threads else [[rank] for rank in ranks]:
                    pool.add(group, host.name)
        pool.take(Rank.sizes)
        self._recorder.add_launch(pool)
        return pool

    def _is_here(self, host: Host) -> bool:
        others = self._servers.other_machines
        return others[host.rack % len(others)] == self._machines.index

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
        with self._recorder.phase(name, pool):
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
        ("From the job's failure until all ranks have resumed (s)", "failure", "seconds"),
        ("... the join (s)", "restart", "join_seconds"),
        ("... the restore (s)", "restart", "restore_seconds"),
        ("... steps lost", "failure", "steps"),
        ("The next snapshot (s)", "snapshot after resuming", "seconds"),
        ("Joining and restoring from the nodes (s)", "cold restart", "seconds"),
    ]:
        if name in phases:
            yield label, [each[figure] for each in phases[name]]
    yield "Snapshots that were not held while nothing failed", [sum(not _is_held(each) for each in phases["snapshot"])]
    yield "Restored and found right (GB)", [each["delivered_bytes"] / 1e9 for each in phases["check"]]


def main(
    writers: int = 4096,
    readers: Annotated[int | None, typer.Option(help="By default 3/4 of the writers.")] = None,
    ranks_per_host: Annotated[int, typer.Option(min=1)] = 4,
    hosts_per_rack: Annotated[int, typer.Option(min=1)] = 16,
    host_size: Annotated[str, typer.Option(help="A host's share of the unique bytes. It holds more.")] = "1.3MB",
    names: Annotated[int | None, typer.Option(help="By default 660,000 for 16,384 writers, in proportion.")] = None,
    dense: Annotated[bool, typer.Option(help="The dense model of `shardline bench`, in place of the experts.")] = False,
    lose: Annotated[Loss, typer.Option(help="What is lost as the job fails.")] = Loss.RACK_AND_LEADER,
    threads: Annotated[bool, typer.Option(help="A process for each host, not each rank. It inflates stalls.")] = True,
    cold: Annotated[bool, typer.Option(help="End with the restore from the nodes.")] = True,
    probe_seconds: Annotated[float, typer.Option(min=0.1, help="How long the links are measured.")] = 6,
    snapshots: Annotated[int, typer.Option(min=1, help="Before each failure.")] = 5,
    nodes: int = 10,
    seed: Annotated[int, typer.Option(help="Chooses the rack and the moments.")] = 0,
    timeout: Annotated[float, typer.Option(help="Seconds that any one step may take.")] = 300,
    folder: Annotated[Path | None, typer.Option(help="A new folder in which to leave the store and the logs.")] = None,
    machines: Annotated[int, typer.Option(min=1, help="Machines that run this same command.")] = 1,
    machine: Annotated[int, typer.Option(min=0, help="Which of them this is. Machine 0 prints the figures.")] = 0,
    servers: Annotated[str, typer.Option(help="The names of the first machines, which run the store.")] = "",
    port: Annotated[int, typer.Option(help="Where the machines meet. The ports around it are taken too.")] = 7400,
) -> None:
    readers, names = readers or writers * 3 // 4, names or round(writers * _NAMES_PER_WRITER)
    addresses = [socket.gethostbyname(each) for each in servers.split(",") if each]
    if writers % ranks_per_host or readers % ranks_per_host or writers <= ranks_per_host * hosts_per_rack:
        raise typer.BadParameter("Writers and readers must fill whole hosts, and the writers more than one rack.")
    if machine >= machines or not (machines > 1) <= len(addresses) < machines:
        raise typer.BadParameter("--machine counts from 0, and --servers names some of several machines, but not all.")
    size = parse_size(host_size) * writers // ranks_per_host
    state = Workload(Model.DENSE, size, writers) if dense else NarrowExperts(Model.MOE, size, writers, names=names)
    job = Job(state, readers, ranks_per_host, hosts_per_rack, threads, snapshots, lose, cold)
    unwind_on_signals()
    with Machines(machines, machine) as group, TemporaryDirectory(prefix="shardline-") as temporary:
        folder = folder.expanduser().resolve() if folder else Path(temporary)
        os.environ.update(SHARDLINE_LOG_DIR=str(folder / "logs"), OPENBLAS_NUM_THREADS="1")
        if addresses:
            group.meet((addresses[0], port), (job, nodes, seed, addresses, probe_seconds), timeout)
        else:
            os.environ["SHARDLINE_TOKEN"] = secrets.token_hex(32)
        folder.mkdir(parents=True, exist_ok=True)
        rates = measure_rates(group, folder, port - 1 - machine, probe_seconds)
        with (
            serving(folder, nodes, group, addresses, port + 1) as store,
            Recorder(folder, group, store, rates) as recorder,
            Fleet(group, store, recorder, job, timeout) as fleet,
        ):
            fleet.run(random.Random(seed))
            recorder.stop()
            records = msgspec.convert(group.gather(recorder.record()), list[Record], str_keys=True)
    if machine == 0:
        model = "dense" if dense else f"{names:,} names"
        print(f"{writers:,} ranks onto {readers:,}, {model}. Each time is the slowest rank's.")
        print("| | Median | Worst |\n|---|--:|--:|")
        for label, values in rows_of(fleet.phases):
            print(f"| {label} | {statistics.median(values):.2f} | {max(values):.2f} |")
        print("", breakdown.tables(records), sep="\n")


if __name__ == "__main__":
    typer.run(main)
