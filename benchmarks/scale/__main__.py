"""What a very large job costs the leader and the agents. Prints a table, and each phase's figures on the way.

    python -m benchmarks.scale                                   # 16,384 ranks, 660,000 names, 39 TB; wants 32 cores
    python -m benchmarks.scale --writers 1024 --names 41250      # a sixteenth of it
    python -m benchmarks.scale --bucket                          # with 50 ms of latency, and a hosted coordinator
    python -m benchmarks.scale --only rest --only snapshots
    python -m benchmarks.scale --crash                           # the first restore reads the hosts' memory
    python -m benchmarks.scale --model fsdp --names 300          # few names
    python -m benchmarks.scale --writers 100000 --readers 100000 --model fsdp --names 30 --ranks-per-host 8

The leader, its standby, etcd, the nodes and the agents are the product's, and the tensors have their real sizes. But no
byte of a tensor is touched (no_bytes.py), and most hosts share a process with hundreds of others (hosts.py). So a
phase lasts far longer than it would on real hosts, while the leader goes on answering their heartbeats. The table
therefore gives its CPU both in all, and beyond what the same job costs it in as long a time at rest. The bucket is a
stand-in (bucket.py), which the product's client calls.
"""

import contextlib
import itertools
import json
import math
import os
import shutil
import statistics
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.scale import stores
from benchmarks.scale.hosts import Crowd, Site
from benchmarks.scale.models import Kind, Model
from benchmarks.scale.watching import cpu_seconds, memory_gib, probing
from shardline.bench.figures import Figures
from shardline.bench.job import unwind_on_signals
from shardline.bench.meters import peak_memory_bytes
from shardline.protocol.coordinator_api import LaunchId

_HOSTS_PER_PROCESS_MAX = 384
_TRIES_MAX = 100
_LAST_WORDS_SECONDS = 0.5
"""What the hosts say after a phase belongs to it."""


class Phase(StrEnum):
    JOIN = "join"
    REST = "rest"
    COMMITS = "commits"
    SNAPSHOTS = "snapshots"
    FAULTS = "faults"
    RESTORES = "restores"


class Measurement:
    def __init__(self, store: stores.Servers | stores.Bucket, crowd: Crowd, rest_seconds: float) -> None:
        self.phases: defaultdict[str, list[Figures]] = defaultdict(list)
        self.leaders_killed = 0
        self._store, self._crowd, self._rest_seconds = store, crowd, rest_seconds
        self._step = 0
        self._rate_at_rest = self._host_rate_at_rest = 0.0
        self._launches = itertools.count()

    def save(self, name: str, expected: str, later: int) -> None:
        """Those that count for the leader's CPU are not probed, since that costs it about as much as a snapshot."""
        self._save(f"first {name}", expected)
        for _ in range(later):
            self._save(f"later {name}", expected, is_probed=False)
        if later:
            self._save(f"probed {name}", expected)

    def idle(self) -> None:
        with self._phase("no job", is_probed=False):
            time.sleep(self._rest_seconds)

    def lose_an_agent(self) -> None:
        self._crowd.order("doom_agent", int(self.phases["later snapshot"][-1]["busiest_host"]))
        self._until_held("agent dies", time.monotonic())

    def lose_the_leader(self) -> None:
        """It dies about half way through a snapshot."""
        delay = self.phases["later snapshot"][-1]["wait"] / 2
        (killing := threading.Timer(delay, self._kill_leader)).start()
        died_at, self._step = time.monotonic() + delay, self._step + 1
        self._crowd.order("save", self._step, True)
        killing.join()
        self._until_held("leader dies", died_at)
        self._store.recover(restarts=True)

    def restart(self, readers: int, crashes: bool) -> None:
        if crashes:
            self._kill_leader()
            self._crowd.order("lose_rack", 1)
        self._crowd.order("leave", crashes)
        self._store.recover(restarts=False)
        self.join(f"join of {readers:,}", readers, rests=not crashes)
        with self._phase(f"restore on {readers:,}"):
            assert set(self._crowd.order("restore", "held" if crashes else "early")) == {self._step}

    def join(self, name: str, ranks: int, rests: bool = True) -> None:
        self._crowd.prepare(LaunchId(stores.RUN, f"launch-{next(self._launches)}"), ranks)
        self._rate_at_rest = self._host_rate_at_rest = 0.0
        with self._phase(name):
            self._crowd.order("join")
        if rests and self._rest_seconds:
            self.rest(f"rest after the {name}")

    def rest(self, name: str) -> None:
        """Nobody else calls the leader meanwhile. Ten new connections a second would cost it more than the job does."""
        self._rate_at_rest = self._host_rate_at_rest = 0.0
        with self._phase(name, is_probed=False) as rest:
            time.sleep(self._rest_seconds)
        self._rate_at_rest, self._host_rate_at_rest = (rest[each] / rest["seconds"] for each in ("cpu", "host"))

    def _save(self, name: str, expected: str, is_probed: bool = True) -> None:
        self._step += 1
        with self._phase(name, is_probed) as figures:
            outcomes, copied, ended, busy = zip(*self._crowd.order("save", self._step, expected == "held"), strict=True)
            figures["wait"] = max(ended) - max(copied)
            figures["crowding"] = max(cpu for at, cpu in zip(copied, busy, strict=True) if at == max(copied))
            figures["not_held"] = int("staged" in outcomes)
        assert {*outcomes} <= {expected, "staged"}, {*outcomes}

    def _kill_leader(self) -> None:
        self.leaders_killed += 1
        self._store.kill_leader(self._crowd)

    def _until_held(self, name: str, since: float) -> None:
        for _ in range(_TRIES_MAX):
            self._step += 1
            if {outcome for outcome, *_ in self._crowd.order("save", self._step, True)} == {"held"}:
                return self._note(name, {"seconds": time.monotonic() - since})
        raise AssertionError(f"No snapshot is held after the {name}.")

    @contextlib.contextmanager
    def _phase(self, name: str, is_probed: bool = True) -> Iterator[Figures]:
        async def memory() -> float:
            return max(map(memory_gib, self._store.pids or pids))

        figures, pids = Figures(), [*self._store.pids, *self._crowd.lone_pids]
        began, before = time.monotonic(), list(map(cpu_seconds, pids))
        with probing({"memory": memory} | (self._store.asks() if is_probed else {}), figures):
            yield figures
            time.sleep(_LAST_WORDS_SECONDS)
        used = {pid: cpu_seconds(pid) - earlier for pid, earlier in zip(pids, before, strict=True)}
        seconds, cpu = time.monotonic() - began, used.pop(self._store.leader(self._crowd))
        agents = [used.get(pid, 0) for pid in self._crowd.lone_pids]
        figures.update(seconds=seconds, cpu=cpu, cores=cpu / seconds)
        figures.update(net_cpu=cpu - seconds * self._rate_at_rest, agent=max(agents))
        figures.update(host=(host := statistics.median(agents)), net_host=host - seconds * self._host_rate_at_rest)
        self._note(name, figures | {"busiest_host": agents.index(max(agents))})

    def _note(self, name: str, figures: Figures) -> None:
        self.phases[name].append(figures)
        rounded = {name: round(value, 3) for name, value in figures.items()}
        print(time.strftime("%T"), name, json.dumps(rounded), file=sys.stderr, flush=True)


def rows_of(phases: dict[str, list[Figures]], readers: list[int]) -> Iterator[tuple[str, list[float], float | None]]:
    """Each has a label, what was measured, and its limit."""

    def of(figure: str, *names: str) -> list[float]:
        return [each[figure] for name in names or phases for each in phases.get(name, []) if figure in each]

    yield "Leader's CPU at rest (cores)", of("cores", "rest after the join", "rest after the snapshots"), 0.02
    yield "... with no job at all", of("cores", "no job"), None
    yield "The first join (s)", of("seconds", "join"), 30
    yield "... the leader's CPU", of("cpu", "join"), None
    for name, limit in ("later snapshot", 0.15), ("later commit", 0.5), ("first commit", 6):
        yield f"Leader's CPU for a {name} (s)", of("cpu", name), limit
        yield "... beyond its CPU at rest", of("net_cpu", name), limit
        yield "... while it is probed", of("cpu", name.replace("later", "probed")) * ("later" in name), None
        yield "... the busiest agent's", of("agent", name), None
    yield "From the last copy until held (s)", of("wait", "later snapshot", "probed snapshot"), 0.4
    yield "... of which the last host's shared process computed", of("crowding", "later snapshot"), None
    yield "Snapshots that were not held", [sum(of("not_held"))], 0
    for count in readers:
        both = f"join of {count:,}", f"restore on {count:,}"
        yield f"Leader's CPU to join {count:,} and plan their restore (s)", [sum(of("cpu", *both))], 6
        yield "... beyond its CPU at rest", [sum(of("net_cpu", *both))], 6
        yield "... the busiest agent's", of("agent", both[1]), None
        yield "One host's CPU to read the manifest and plan (s)", of("host", both[1]), 1
        yield "... beyond its CPU at rest", of("net_host", both[1]), 1
    yield "Slowest heartbeat in a phase (s)", of("heartbeat"), 0.3
    yield "Slowest answer to another job (s)", of("other_job"), 0.3
    yield "Leader's cores in its busiest phase", [max(of("cores"))], None
    yield "Leader's peak memory (GiB)", [max(of("memory"))], 4
    for who in "agent", "leader":
        yield f"The {who} dies, until a snapshot is held (s)", of("seconds", f"{who} dies"), 15


def main(
    writers: int = 16_384,
    readers: Annotated[
        list[int] | None, typer.Option(help="By default 3/4 and 3/2 of the writers. 0 for none.")
    ] = None,
    model: Kind = Kind.MOE,
    names: int = 660_000,
    ranks_per_host: int = 4,
    hosts_per_rack: int = 16,
    nodes: int = 10,
    bucket: Annotated[bool, typer.Option(help="No servers: one agent hosts the coordinator.")] = False,
    latency: Annotated[float, typer.Option(help="The bucket's, in seconds.")] = 0.05,
    only: Annotated[list[Phase] | None, typer.Option(help="Run these phases, and what they need.")] = None,
    snapshots: Annotated[int, typer.Option(min=1)] = 3,
    commits: Annotated[int, typer.Option(help="After the first.")] = 2,
    faults: Annotated[bool, typer.Option(help="Lose the busiest agent, and then the leader.")] = True,
    crash: Annotated[bool, typer.Option(help="The writers die with a rack and the leader.")] = False,
    rest_seconds: Annotated[float, typer.Option(help="For how long to measure a launch at rest.")] = 16,
    processes: Annotated[int, typer.Option(help="For the hosts.")] = max(1, len(os.sched_getaffinity(0)) - 2),
    logs: Annotated[Path | None, typer.Option(help="Keep the logs in this folder.")] = None,
) -> None:
    unwind_on_signals()
    phases = set(only or Phase) - (set() if faults else {Phase.FAULTS})
    readers = [each for each in readers or [writers * 3 // 4, writers * 3 // 2] if each and Phase.RESTORES in phases]
    hosts = math.ceil(max([writers, *readers]) / ranks_per_host)
    with contextlib.ExitStack() as stack:
        store: stores.Servers | stores.Bucket
        store = stack.enter_context(stores.bucket(latency)) if bucket else stack.enter_context(stores.servers(nodes))
        if logs:
            stack.callback(shutil.copytree, store.logs, logs, dirs_exist_ok=True)
        state = Model(model, names, writers)
        site = Site(store.address, store.port, store.nodes, store.logs, state, ranks_per_host, hosts_per_rack)
        crowd = Crowd(site, hosts, max(processes, math.ceil(hosts / _HOSTS_PER_PROCESS_MAX)))
        stack.callback(crowd.close)
        measurement = Measurement(store, crowd, rest_seconds * (Phase.REST in phases))
        if Phase.REST in phases and not bucket:
            crowd.prepare(LaunchId(stores.RUN, "none"), 0)  # until then their start takes the cores
            measurement.idle()
        measurement.join("join", writers)
        if Phase.COMMITS in phases or (readers and not crash):
            measurement.save("commit", "committed", commits * (Phase.COMMITS in phases))
        if phases & {Phase.SNAPSHOTS, Phase.FAULTS} or (readers and crash):
            measurement.save("snapshot", "held", snapshots)
            if Phase.REST in phases:
                measurement.rest("rest after the snapshots")
        if Phase.FAULTS in phases:
            measurement.lose_an_agent()
            measurement.lose_the_leader()
        for number, count in enumerate(readers):
            measurement.restart(count, crash and not number)
        deposed = store.count_terms() - 1 - measurement.leaders_killed
        rows = [*rows_of(measurement.phases, readers), ("Leaders deposed", [deposed], 0)]
        rows.append(("Memory of all hosts (GiB)", [sum(map(peak_memory_bytes, crowd.pids)) / 2**30], None))
    print(
        f"{writers:,} writers, {model}, {'a bucket' if bucket else 'servers'}, on {len(os.sched_getaffinity(0))} cores"
    )
    print("| | Median | Worst | Limit |\n|---|--:|--:|--:|")
    for label, values, limit in (row for row in rows if row[1]):
        verdict = "" if limit is None else f"{limit}{' MISSED' * (max(values) > limit)}"
        print(f"| {label} | {statistics.median(values):.3f} | {max(values):.3f} | {verdict} |")


if __name__ == "__main__":
    typer.run(main)
