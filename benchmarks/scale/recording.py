"""Records what one machine does in each phase: its counters ten times a second, and its agents' requests.

All times are on the machine's own clock, from the moment at which it was told to begin the phase.
"""

import gzip
import os
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from math import log
from pathlib import Path
from typing import NamedTuple, Self

import msgspec
import numpy as np
import psutil

from benchmarks.scale.rates import Rates
from benchmarks.scale.servers import Servers
from shardline.bench.crew import Reply, WorkerPool
from shardline.bench.figures import Figures
from shardline.bench.machines import Machines

TICK_SECONDS = 0.1
BIN_RATIO = 1.05
"""Requests are counted in bins of duration, each this much longer than the last."""
BULK = {"PutMirror": "partner", "PutFragment": "node", "GetBlocks": "peer", "GetRecords": "node"}
"""The requests that carry the state's bytes, and who answers them."""
_ROLES = ("workers", "agents", "servers")


class Tick(msgspec.Struct, array_like=True):
    """What a machine used from the tick before until `end`. The CPU's are shares, and the link's are bytes a second."""

    end: float
    cpu: float
    stolen: float
    """By the hypervisor."""
    busiest_thread: float
    """Of the processes' main threads, against one core."""
    link_in: float
    link_out: float
    disk: float
    """The share of the time in which it had a request."""
    waits: dict[str, float]
    """The shares of its hosts, by what they were waiting for."""


class Requests(msgspec.Struct):
    """One host's, of one kind, that began in one phase."""

    first: float
    last: float
    size: int
    failed: int
    bins: dict[int, int]


class Phase(msgspec.Struct):
    name: str
    seconds: float
    finished: dict[str, float]
    """By host."""
    ranks: list[tuple[str, Figures]]
    """The host and the figures of each worker process."""
    held_bytes: float
    share_bytes: float
    requests: dict[str, dict[str, Requests]]
    """By kind and host."""
    cpu_seconds: dict[str, float]
    ticks: list[Tick]


class Record(msgspec.Struct):
    machine: int
    roles: list[str]
    cores: int
    rates: Rates
    phases: list[Phase]


class _Request(NamedTuple):
    kind: str
    began: float
    answered: float
    ended: float
    size: float
    failed: float


class _Sample(NamedTuple):
    at: float
    counters: np.ndarray
    """Seconds that the cores were busy and stolen, bytes in and out, and seconds that the disk was busy."""
    busiest_thread_seconds: float
    cpu_seconds: Counter[str]
    """By role. These two are since the sample before."""


class Recorder:
    """Leaving the `with` block writes record.json.gz into the folder, also after a failure."""

    def __init__(self, folder: Path, machines: Machines, servers: Servers, rates: Rates) -> None:
        self._folder, self._machines, self._servers, self._rates = folder, machines, servers, rates
        self._roles = sorted({each.role for each in servers.own} | ({"leader"} if servers.leads_here else set()))
        self._sizes: dict[WorkerPool, Counter[str]] = {}
        self._workers: list[int] = []
        self._phases: list[tuple[str, float, float, list[Reply], Counter[str]]] = []
        self._samples: list[_Sample] = []
        self._used: dict[int, tuple[float, float]] = {}
        self._stop, self._thread = threading.Event(), threading.Thread(target=self._keep_sampling)
        interfaces = psutil.net_if_addrs().items()
        self._link = next(name for name, own in interfaces if machines.address in (each.address for each in own))
        self._disk = Path(f"/sys/dev/block/{os.major(device := folder.stat().st_dev)}:{os.minor(device)}/stat")
        self._requests = folder / "requests"
        self._requests.mkdir()
        search_path = filter(None, [str(Path(__file__).with_name("timed")), os.environ.get("PYTHONPATH")])
        os.environ.update(FLEET_REQUESTS=str(self._requests), PYTHONPATH=os.pathsep.join(search_path))

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()
        (self._folder / "record.json.gz").write_bytes(gzip.compress(msgspec.json.encode(self.record())))

    def add_launch(self, pool: WorkerPool) -> None:
        """Its last step must have given the ranks' sizes."""
        self._sizes[pool] = sum((Counter(each.figures) for each in pool.replies), Counter())
        self._workers = self._workers + pool.pids

    @contextmanager
    def phase(self, name: str, pool: WorkerPool) -> Iterator[None]:
        try:
            yield
        finally:
            self._phases.append((name, pool.began, time.monotonic(), pool.replies, self._sizes[pool]))

    def stop(self) -> None:
        self._stop.set()
        self._thread.join()

    def record(self) -> Record:
        requests = defaultdict[str, list[_Request]](list)
        for path in self._requests.iterdir():
            lines = (line.split() for line in path.read_text().split("\n")[:-1])
            requests[path.suffix[1:]] += (_Request(words[0], *map(float, words[1:6])) for words in lines)
        phases = [self._summarize(*each, requests) for each in self._phases]
        roles = self._roles + ["hosts"] * bool(self._workers)
        return Record(self._machines.index, roles, len(os.sched_getaffinity(0)), self._rates, phases)

    def _summarize(
        self,
        name: str,
        began: float,
        ended: float,
        replies: list[Reply],
        sizes: Counter[str],
        all_requests: dict[str, list[_Request]],
    ) -> Phase:
        finished = {each.host: each.at for each in replies}
        during = {host: [r for r in own if r.ended > began and r.began < ended] for host, own in all_requests.items()}
        requests = defaultdict[str, dict[str, Requests]](dict)
        for host, own in during.items():
            for kind in {each.kind for each in own if each.began >= began}:
                requests[kind][host] = _count([r for r in own if r.kind == kind and r.began >= began], began)
        ticks, cpu_seconds, cores = [], Counter[str](), len(os.sched_getaffinity(0))
        for before, sample in zip(self._samples, self._samples[1:], strict=False):
            if sample.at > began and before.at < ended:
                seconds, middle = sample.at - before.at, min(max(began, (before.at + sample.at) / 2), ended)
                busy, stolen, link_in, link_out, disk = (sample.counters - before.counters) / seconds
                waits = Counter[str]()
                for host, at in finished.items():
                    reasons = ["the other hosts"] if at < middle else _waits(during.get(host, []), middle)
                    for reason in reasons:
                        waits[reason] += 1 / len(reasons) / len(finished)
                used = sample.at - began, busy / cores, stolen / cores, sample.busiest_thread_seconds / seconds
                figures = (*(round(float(x), 3) for x in used), round(link_in), round(link_out), round(float(disk), 3))
                ticks.append(Tick(*figures, {reason: round(share, 3) for reason, share in waits.items()}))
                cpu_seconds.update(sample.cpu_seconds)
        return Phase(
            name,
            ended - began,
            {host: at - began for host, at in finished.items()},
            [(each.host, each.figures) for each in replies],
            sizes["held_bytes"],
            sizes["share_bytes"],
            dict(requests),
            dict(cpu_seconds),
            ticks,
        )

    def _keep_sampling(self) -> None:
        self._sample()
        while not self._stop.wait(TICK_SECONDS):
            self._sample()
        self._sample()

    def _sample(self) -> None:
        at, link = time.monotonic(), psutil.net_io_counters(pernic=True)[self._link]
        every, ours = psutil.cpu_times(percpu=True), os.sched_getaffinity(0)
        cores = [every[core] for core in ours]
        busy = sum(each.user + each.nice + each.system + each.irq + each.softirq for each in cores)
        disk = int(self._disk.read_text().split()[9]) / 1000 if self._disk.exists() else 0
        counters = np.array([busy, sum(each.steal for each in cores), link.bytes_recv, link.bytes_sent, disk])
        agents = [int(path.stem) for path in self._requests.iterdir()]
        busiest, cpu_seconds = 0.0, Counter[str]()
        for role, pids in zip(_ROLES, (self._workers, agents, [each.pid for each in self._servers.own]), strict=True):
            for pid in pids:
                with suppress(OSError):  # it has ended
                    thread = int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9
                    whole = time.clock_gettime(~pid << 3 | 2)  # the process's CPU clock
                    thread_before, whole_before = self._used.get(pid, (thread, whole))
                    self._used[pid], busiest = (thread, whole), max(busiest, thread - thread_before)
                    cpu_seconds[role] += whole - whole_before
        self._samples.append(_Sample(at, counters, busiest, cpu_seconds))


def _count(requests: list[_Request], since: float) -> Requests:
    bins = Counter(round(log(max(each.ended - each.began, 1e-4), BIN_RATIO)) for each in requests)
    first, last = min(each.began for each in requests), max(each.ended for each in requests)
    size, failed = sum(each.size for each in requests if not each.failed), sum(each.failed for each in requests)
    return Requests(round(first - since, 3), round(last - since, 3), int(size), int(failed), dict(bins))


def _waits(requests: list[_Request], at: float) -> list[str]:
    """What each open request for bytes is waiting for. Without any, the newest open request names the wait."""
    pending = [each for each in requests if each.began <= at < each.ended]
    if bulk := [each for each in pending if each.kind in BULK]:
        return [f"a {BULK[r.kind]}'s answer" if at < r.answered else f"bytes to or from a {BULK[r.kind]}" for r in bulk]
    return [f"the answer to {max(pending, key=lambda each: each.began).kind}" if pending else "no request"]
