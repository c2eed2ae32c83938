"""A training job's life: one launch that saves, then launches of other sizes that restore."""

import os
import signal
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Self

from shardline.bench import meters
from shardline.bench.crew import Crew, Step
from shardline.bench.figures import Figures
from shardline.bench.machines import Machines
from shardline.bench.rank import Launch, Rank
from shardline.bench.workload import Layout, Workload
from shardline.local import LocalStore
from shardline.wire.local import agent_pid, stop_agent


@dataclass(frozen=True)
class Settings:
    """What all machines must agree on. The help of `shardline bench` explains each."""

    workload: Workload
    readers: tuple[Layout, ...]
    saves: int = 3
    workers_per_host: int = 8
    threads: bool = False
    warm: float = 0
    run: str | None = None
    keep_last: int = 3
    seed: int = 0
    timeout: float = 600


class Job:
    """This machine's part of the job. Leaving the `with` block stops all agents that it caused."""

    def __init__(
        self,
        settings: Settings,
        store: LocalStore | str,
        machines: Machines,
        progress: Callable[[str], object],
        *,
        count_traffic: bool = True,
    ) -> None:
        self._settings, self._machines, self._progress = settings, machines, progress
        self._local = None if isinstance(store, str) else store
        self._store = store if isinstance(store, str) else store.store
        self._count_traffic = count_traffic and machines.index == 0
        self._launches = 0
        self._hosts: dict[int, str] = {}  # those on this machine whose agents may be running

    def save(self) -> list[Figures]:
        """Launch the writers, and return the figures of each save. The first's include the start-up."""
        settings, saves = self._settings, []
        writers = settings.workload.writers
        self._progress(f"Starting {writers} writers")
        with self._launch(Layout(writers)) as crew:
            crew.take(Rank.prepare_plain_copy)
            for step in range(1, settings.saves + 1):
                figures = {"workers": writers, "unique_bytes": settings.workload.unique_bytes()}
                saved = {**figures, **crew.take(Rank.train, step)}
                if step == 1:
                    saved |= crew.take(Rank.join) | crew.take(Rank.prepare)
                saved |= crew.take(Rank.plain_copy)
                self._progress(f"Saving step {step} from {writers} workers")
                saves.append(saved | self._measure(crew, Rank.save, step))
        return saves

    def restore(self, layout: Layout) -> Figures:
        """Launch readers, restore the last save and check every byte."""
        settings, step = self._settings, self._settings.saves
        self._progress(f"Starting {layout.workers} readers")
        self._lose_hosts(surviving=settings.warm)
        unique_bytes = settings.workload.unique_bytes(weights_only=layout.weights_only)
        figures: Figures = {"workers": layout.workers, "unique_bytes": unique_bytes}
        with self._launch(layout) as crew:
            crew.take(Rank.forget, step)
            figures |= crew.take(Rank.join)
            if self._local:
                meters.drop_page_cache(self._local)
            self._progress(f"Restoring step {step} on {layout.workers} workers")
            figures |= self._measure(crew, Rank.restore, step)
            self._progress("Checking every byte")
            return figures | crew.take(Rank.check, step)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._lose_hosts(surviving=0)

    @contextmanager
    def _launch(self, layout: Layout) -> Iterator[Crew]:
        settings, machines = self._settings, self._machines
        self._launches += 1
        name = f"{machines.name}-{self._launches}"
        run = settings.run or f"bench-{machines.name}"
        launch = Launch(
            self._store,
            run,
            name,
            settings.workload,
            layout,
            settings.seed,
            settings.keep_last,
            settings.timeout,
        )
        crew = Crew(launch, machines)
        try:
            for index, first in enumerate(range(0, layout.workers, settings.workers_per_host)):
                if index % machines.count == machines.index:
                    host = self._hosts.setdefault(index, f"bench-{name}-host{index}")
                    ranks = range(first, min(first + settings.workers_per_host, layout.workers))
                    for group in [ranks] if settings.threads else [[rank] for rank in ranks]:
                        crew.add(group, host)
            yield crew
            crew.take(Rank.close)
        finally:
            crew.kill()

    def _measure(self, crew: Crew, step: Step, number: int) -> Figures:
        """Take a timed step, and add what it cost the agents and the store."""
        agents = [pid for host in self._hosts.values() if (pid := agent_pid(self._store, host))]
        figures: Figures = {}
        with ExitStack() as stack:
            if self._local and step is Rank.save:
                stack.enter_context(meters.new_files(figures, self._local))
            if self._count_traffic:
                stack.enter_context(meters.traffic(figures, self._store))
            if self._local:
                for role, label in (("coordinator", "coordinator"), ("node", "nodes")):
                    pids = [process.pid for process in self._local.processes if process.role == role]
                    stack.enter_context(meters.cpu(figures, label, pids))
            with meters.cpu(figures, "agents", agents):
                figures |= crew.take(step, number)
        figures["agent_peak_bytes"] = max(map(meters.peak_memory_bytes, agents), default=0)
        return self._machines.combine(figures)

    def _lose_hosts(self, *, surviving: float) -> None:
        """Stop agents, but for an evenly spread fraction of the writers'. A lost host returns renamed."""
        writer_hosts = -(-self._settings.workload.writers // self._settings.workers_per_host)
        kept = {i for i in range(writer_hosts) if int((i + 1) * surviving) > int(i * surviving)}
        lost = [host for index, host in self._hosts.items() if index not in kept]
        with ThreadPoolExecutor(32) as threads:
            stops = [threads.submit(stop_agent, self._store, host) for host in lost]
        for stop in stops:
            stop.result()
        self._hosts = {index: host for index, host in self._hosts.items() if index in kept}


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
