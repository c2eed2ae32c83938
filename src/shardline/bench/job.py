"""A training job's life: one launch that saves, then launches of other sizes that restore."""

import os
import signal
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Self

from shardline.bench import meters
from shardline.bench.crew import Step, WorkerPool
from shardline.bench.figures import Figures
from shardline.bench.machines import Machines
from shardline.bench.rank import BenchLaunch, Rank
from shardline.bench.workload import Workload, WorkloadLayout
from shardline.local import LocalStore
from shardline.objects.address import has_servers
from shardline.rpc.host_channel import agent_pid, stop_agent


class Trainer(StrEnum):
    """What the workers do around a save."""

    IDLE = "idle"
    OVERLAPPING = "overlapping"
    BUSY = "busy"


_SAVES = {Trainer.IDLE: Rank.save, Trainer.OVERLAPPING: Rank.save_overlapped, Trainer.BUSY: Rank.save_while_busy}


@dataclass(frozen=True)
class BenchSettings:
    """What all machines must agree on. The help of `shardline bench` explains each."""

    workload: Workload
    readers: tuple[WorkloadLayout, ...]
    saves: int = 3
    workers_per_host: int = 8
    threads: bool = False
    warm: float = 0
    run: str | None = None
    keep_last: int = 3
    seed: int = 0
    timeout: float = 600
    trainer: Trainer = Trainer.IDLE
    device: str | None = None
    workers_per_rack: int | None = None


class BenchJob:
    """This machine's part of the job. Leaving the `with` block stops all agents that it caused."""

    def __init__(
        self,
        settings: BenchSettings,
        store: LocalStore | str,
        machines: Machines,
        progress: Callable[[str], object],
        *,
        count_traffic: bool = True,
    ) -> None:
        self._settings, self._machines, self._progress = settings, machines, progress
        self._local = None if isinstance(store, str) else store
        self._store = store if isinstance(store, str) else store.store
        self._has_nodes = has_servers(self._store)
        self._run = settings.run or f"bench-{machines.name}"
        self._count_traffic = count_traffic and machines.index == 0
        self._launches = 0
        self._hosts: dict[int, str] = {}  # those on this machine whose agents may be running

    def save(self) -> list[Figures]:
        """Launch the writers, and return the figures of each save. The first's include the start-up."""
        settings, saves = self._settings, []
        writers = settings.workload.writers
        self._progress(f"Starting {writers} writers")
        with self._launch(WorkloadLayout(writers)) as pool:
            pool.take(Rank.prepare_plain_copy)
            for step in range(1, settings.saves + 1):
                figures = {"workers": writers, "unique_bytes": settings.workload.unique_bytes()}
                saved = {**figures, **pool.take(Rank.train, step)}
                if step == 1:
                    saved |= pool.take(Rank.join) | pool.take(Rank.prepare)
                saved |= _time_plain_copy(pool)
                self._progress(f"Saving step {step} from {writers} workers")
                saves.append(saved | self._measure(pool, _SAVES[settings.trainer], step))
        return saves

    def snapshot_and_crash(self) -> tuple[Figures, Figures]:
        """Save step 1, take a snapshot of each later one, and then kill all writers and the agents of the last rack.

        Return the figures of the save, and those of the last snapshot.
        """
        settings, writers = self._settings, self._settings.workload.writers
        self._progress(f"Starting {writers} writers")
        with self._launch(WorkloadLayout(writers), closes=False) as pool:
            saved: Figures = {"workers": writers, "unique_bytes": settings.workload.unique_bytes()}
            saved |= pool.take(Rank.train, 1) | pool.take(Rank.join) | pool.take(Rank.prepare)
            saved |= self._measure(pool, Rank.save, 1)
            for step in range(2, settings.saves + 1):
                self._progress(f"Taking a snapshot of step {step}")
                pool.take(Rank.train, step)
                held = pool.take(Rank.snapshot, step)
            # Pause the agents before the workers die, or they would upload. If they were killed now, the workers would
            # start others.
            lost = list(self._hosts)[(writers - (settings.workers_per_rack or writers)) // settings.workers_per_host :]
            for index in lost:
                if agent := agent_pid(self._store, self._hosts[index]):
                    os.kill(agent, signal.SIGSTOP)
        for index in lost:
            stop_agent(self._store, self._hosts.pop(index))
        return saved, held

    def restore(self, layout: WorkloadLayout) -> Figures:
        """Launch readers, restore the last save and check every byte."""
        settings, step = self._settings, self._settings.saves
        self._progress(f"Starting {layout.workers} readers")
        self.lose_hosts(surviving=settings.warm)
        unique_bytes = settings.workload.unique_bytes(weights_only=layout.weights_only)
        figures: Figures = {"workers": layout.workers, "unique_bytes": unique_bytes}
        with self._launch(layout) as pool:
            pool.take(Rank.forget, step)
            figures |= pool.take(Rank.join)
            if self._local:
                meters.drop_page_cache(self._local.processes)
            self._progress(f"Restoring step {step} on {layout.workers} workers")
            figures |= self._measure(pool, Rank.restore, step)
            self._progress("Checking every byte")
            return figures | pool.take(Rank.check, step)

    def resume(self) -> Figures:
        """Launch the writers again, restore the last save and check it, and return the figures of their next."""
        settings, step = self._settings, self._settings.saves
        self.lose_hosts(surviving=settings.warm)
        with self._launch(WorkloadLayout(settings.workload.writers)) as pool:
            pool.take(Rank.prepare_plain_copy)
            pool.take(Rank.forget, step)
            pool.take(Rank.join)
            pool.take(Rank.restore, step)
            pool.take(Rank.check, step)
            pool.take(Rank.train, step + 1)
            return _time_plain_copy(pool) | self._measure(pool, _SAVES[settings.trainer], step + 1)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.lose_hosts(surviving=0)

    @contextmanager
    def _launch(self, layout: WorkloadLayout, closes: bool = True) -> Iterator[WorkerPool]:
        settings, machines = self._settings, self._machines
        self._launches += 1
        name = f"{machines.name}-{self._launches}"
        launch = BenchLaunch(
            self._store,
            self._run,
            name,
            settings.workload,
            layout,
            settings.seed,
            settings.keep_last,
            settings.timeout,
            settings.device,
            settings.workers_per_rack,
        )
        pool = WorkerPool(launch, machines)
        try:
            for index, first in enumerate(range(0, layout.workers, settings.workers_per_host)):
                if index % machines.count == machines.index:
                    host = self._hosts.setdefault(index, f"bench-{name}-host{index}")
                    ranks = range(first, min(first + settings.workers_per_host, layout.workers))
                    for group in [ranks] if settings.threads else [[rank] for rank in ranks]:
                        pool.add(group, host)
            yield pool
            if closes:
                pool.take(Rank.close)
        finally:
            pool.kill()

    def _measure(self, pool: WorkerPool, step: Step, number: int) -> Figures:
        """Take a timed step, and add what it cost the agents and the store."""
        agents = [pid for host in self._hosts.values() if (pid := agent_pid(self._store, host))]
        figures: Figures = {}
        with ExitStack() as stack:
            if step is not Rank.restore and (self._local or (self._count_traffic and not self._has_nodes)):
                stack.enter_context(meters.new_files(figures, self._local or self._store, self._run))
            if step is Rank.restore:
                stack.enter_context(meters.peer_bytes(figures, self._store, list(self._hosts.values())))
            if self._count_traffic and self._has_nodes:
                stack.enter_context(meters.traffic(figures, self._store))
            if self._local:
                for role, label in (("coordinator", "coordinator"), ("node", "nodes")):
                    pids = [process.pid for process in self._local.processes if process.role == role]
                    stack.enter_context(meters.cpu(figures, label, pids))
            with meters.cpu(figures, "agents", agents):
                figures |= pool.take(step, number)
        figures["agent_peak_bytes"] = max(map(meters.peak_memory_bytes, agents), default=0)
        if self._local:
            coordinators = (process.pid for process in self._local.processes if process.role == "coordinator")
            figures["coordinator_peak_bytes"] = max(map(meters.peak_memory_bytes, coordinators))
        total = self._machines.combine(figures)
        if step is Rank.restore and not self._has_nodes:  # What hosts pass on is counted as sent and as received.
            total["storage_bytes_out"] = total["agents_bytes"] - 2 * total["peer_bytes"]
        for role, all_bytes in (("agent", "agents_bytes"), ("server", "peer_bytes")):
            if total.get(all_bytes):
                total[f"busiest_{role}_ratio"] = total[f"busiest_{role}_bytes"] * total["agents"] / total[all_bytes]
        return total

    def lose_hosts(self, *, surviving: float) -> None:
        """Stop all agents except an evenly spread fraction of the writers'. A lost host returns under a new name."""
        writer_hosts = -(-self._settings.workload.writers // self._settings.workers_per_host)
        kept = {i for i in range(writer_hosts) if int((i + 1) * surviving) > int(i * surviving)}
        lost = [host for index, host in self._hosts.items() if index not in kept]
        with ThreadPoolExecutor(32) as threads:
            stops = [threads.submit(stop_agent, self._store, host) for host in lost]
        for stop in stops:
            stop.result()
        self._hosts = {index: host for index, host in self._hosts.items() if index in kept}


def _time_plain_copy(pool: WorkerPool) -> Figures:
    figures = pool.take(Rank.plain_copy)
    pool.take(Rank.note_slowest_copy, figures["copy_seconds"])
    return figures


@contextmanager
def own_store(parent: Path | None = None, *, nodes: int = 6, etcd: int = 0) -> Iterator[LocalStore]:
    """Run a store in a temporary folder, and let this process and its workers in."""
    if parent:
        parent.mkdir(parents=True, exist_ok=True)
    with (
        TemporaryDirectory(prefix="shardline-", dir=parent) as folder,
        LocalStore(Path(folder), nodes=nodes, etcd=etcd) as store,
    ):
        os.environ.update(store.env)
        os.environ.setdefault("SHARDLINE_LOG_DIR", str(store.dir / "logs"))
        yield store


def unwind_on_signals() -> None:
    """Let the first Ctrl-C, SIGTERM or SIGHUP run every clean-up, and let no second one cut that short."""
    signals = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)

    def unwind(received: int, _: object) -> None:
        for number in signals:
            signal.signal(number, signal.SIG_IGN)
        raise SystemExit(128 + received)

    for number in signals:
        signal.signal(number, unwind)
