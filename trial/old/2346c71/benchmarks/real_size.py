"""The control plane at the real counts: 2,048 writers, 5 TB a save, and 500 checkpoints kept.

    python benchmarks/real_size.py --disks 1 --disks 8 --runs 20 --runs 1

It prints a table, and exits with 1 if a limit is missed. There is a column for each number of disks in each of the 64
servers, and each number of runs that share the checkpoints.
The leader, the nodes and the
agents' code are the product's. `scaled.py` and `crowded_store.py` say what is scaled down and what is made up. As in
`headroom.py`, a process plays many hosts, there are no workers, and a restore ends when every host has its plan and
knows where its data is. A node's restart is measured apart, on a real file system, by `node_restart.py`,
and so are the planning when rows become columns, by `columns.py`, and the speed of repair, by `repair.py`.
"""

import scaled  # isort: skip

import itertools
import json
import os
import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from multiprocessing.connection import Connection
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated

import headroom
import typer
from crowded_store import PATIENCE, CrowdedStore, Original, crowded_store, kept_run
from headroom import order

from shardline.admin.client import Admin
from shardline.bench import meters
from shardline.bench.figures import Figures
from shardline.bench.job import unwind_on_signals
from shardline.format.manifest import Manifest, unpack_manifest
from shardline.format.records import Checkpoint, SaveId
from shardline.limits import MIB, SECTION_BYTES
from shardline.protocol import coordinator_api as api
from shardline.protocol.operator_api import LocateAll, Status
from shardline.rpc.client import LeaderClient
from shardline.storage.reader import SegmentReader

REAL_BYTES, WRITERS, READERS, MODEL_WAYS = 5 * 10**12, 2048, 3072, 192
REPEATS = 3
HERE = Path(__file__).parent

ROWS = {
    "files": ("Files a save", "30,000"),
    "requests": ("Write requests a save", "60,000"),
    "leader_restart": ("Restart of the leader, until 384 hosts have joined and can read (s)", "10"),
    "leader_serving": ("... until it serves (s)", ""),
    "leader_joined": ("... until the hosts have joined (s)", ""),
    "leader_counted": ("... until `ls` has counted every checkpoint (s)", ""),
    "node_serving": ("Restart of a node until it serves, with a cold cache (s)", "10"),
    "node_listed": ("... until it has listed every checkpoint (s)", ""),
    "leader_memory": ("Leader's peak memory (MiB)", "2,048"),
    "idle_empty": ("Idle leader's share of a core, with an empty store", ""),
    "idle_full": ("... with 500 kept", ""),
    "ls_idle": ("`ls`, slowest (s)", "1"),
    "ls_restore": ("... during a restore (s)", "1"),
    "ls_restart": ("... during the restore after the leader's restart (s)", "1"),
    "ls_repair": ("... from the loss of a server, and during its repair (s)", "1"),
    "status_idle": ("`status`, slowest (s)", "1"),
    "status_restore": ("... during a restore (s)", "1"),
    "status_restart": ("... during the restore after the leader's restart (s)", "1"),
    "status_repair": ("... from the loss of a server, and during its repair (s)", "1"),
    "save_empty": ("A save, with an empty store (s)", ""),
    "save_ratio": ("... with 500 kept, over that", "1.2"),
    "save_cpu_ratio": ("... the same, in the leader's CPU time", "1.2"),
    "restore_empty": ("A restore's planning, with an empty store (s)", ""),
    "restore_ratio": ("... with 500 kept, over that", "1.2"),
    "restore_cpu_ratio": ("... the same, in the leader's CPU time", "1.2"),
    "dense_restore": ("A dense restore's planning, in which 16 hosts want each block (s)", ""),
    "dense_restore_cpu": ("... in the leader's CPU time (s)", ""),
    "ls_dense": ("... the slowest `ls` meanwhile (s)", "1"),
    "status_dense": ("... the slowest `status` meanwhile (s)", "1"),
    "locate_repair": ("384 hosts each learn where all data is, during a repair (s)", ""),
    "locate_repair_cpu": ("... in the leader's CPU time (s)", "3"),
    "columns_requests": ("Rows become columns: one host's requests", "5,000"),
    "columns_seconds": ("... its planning, in CPU time (s)", "2"),
    "columns_memory": ("... its memory (MiB)", "512"),
    "repair_rate": ("Repair of a dead node, with modelled links: fragments a second", ""),
    "repair_links": ("... as a share of the links", ""),
    "repair_reads": ("... the busiest node's reads over the mean", "1.5"),
    "false_downs": ("Live nodes marked down, with 500 kept", "0"),
    "load": ("The machine's load average at the end", ""),
}
"""A label and a limit for each figure."""


class Host(headroom.Host):
    columns = REAL_BYTES // scaled.SCALE // (3 * WRITERS * headroom.TENSORS)

    def __init__(self, store: str, launch: api.LaunchId, number: int, world_size: int, writers: int) -> None:
        super().__init__(store, launch, number, world_size, writers)
        self.context.leader = LeaderClient(self.context.client, store, PATIENCE)  # a real restore also asks again

    async def become_dense(self) -> None:
        """Want what a data-parallel replica does, which is one of `MODEL_WAYS` parts of the model."""
        self.layouts = [headroom.layout_of(rank % MODEL_WAYS, MODEL_WAYS, WRITERS, self.columns) for rank in self.ranks]

    async def locate_all(self) -> None:
        """This is the most that a host can ask, as it does when rows become columns."""
        sections = WRITERS // headroom.WORKERS_PER_HOST * -(-self.share_bytes // SECTION_BYTES)
        request = api.Locate(self.saved, [(0, sections)])
        placements = (await self.context.leader.call(request, api.Placements)).placements
        assert all(len(each.holders) >= each.segment.k for each in placements)

    @property
    def share_bytes(self) -> int:
        return 3 * self.columns * headroom.TENSORS * headroom.WORKERS_PER_HOST


class Measurement:
    def __init__(self, store: CrowdedStore, processes: int, runs: int) -> None:
        self.figures: Figures = {}
        self._store, self._processes, self._runs = store, processes, runs
        self._launches = 0

    def run(self, kept_per_run: int) -> None:
        store, figures = self._store, self.figures
        self._save_and_restore("empty", "first")
        self._fill("first", kept_per_run)
        downs = self._count_downs()
        self._save_and_restore("full", kept_run(0))
        for name in ("save", "save_cpu", "restore", "restore_cpu"):
            figures[f"{name}_ratio"] = figures[f"{name}_full"] / figures[f"{name}_empty"]
        with self._asking("idle"):
            time.sleep(3)
        with self._launch(kept_run(1 % self._runs), READERS) as readers:
            with self._asking("restore"):
                order(readers, "join")
                order(readers, "plan_restore")
            order(readers, "become_dense")
            with self._asking("dense"):
                figures["dense_restore"], figures["dense_restore_cpu"] = self._timed(
                    lambda: order(readers, "plan_restore")
                )
            order(readers, "leave")
        memory = meters.peak_memory_bytes(store.leader_pid)
        with self._launch(kept_run(2 % self._runs), READERS) as readers:
            self._restart_leader(readers)
            figures["false_downs"] = self._count_downs() - downs
            self._lose_server(readers)
        figures["leader_memory"] = max(memory, meters.peak_memory_bytes(store.leader_pid)) / MIB
        figures["load"] = os.getloadavg()[0]

    def _save_and_restore(self, name: str, run: str) -> None:
        """Each figure is the median of several. A launch's first save, which makes the plan, is left out."""
        store, figures, steps = self._store, self.figures, iter(range(1000, 2000))
        figures[f"idle_{name}"] = self._timed(lambda: time.sleep(5))[1] / 5
        with self._launch(run, WRITERS) as writers:
            order(writers, "join")
            with meters.traffic(traffic := Figures(), store.store):
                order(writers, "save", next(steps))
            saves = [self._timed(lambda: order(writers, "save", next(steps))) for _ in range(REPEATS)]
            order(writers, "leave")
        figures["requests"] = traffic["node_requests"]
        figures["files"] = sum(map(len, store.files_of(SaveId(run, self._latest(run)[0].serial))))
        with self._launch(run, READERS) as readers:
            order(readers, "join")
            restores = [self._timed(lambda: order(readers, "plan_restore")) for _ in range(REPEATS)]
            order(readers, "leave")
        for what, times in (("save", saves), ("restore", restores)):
            figures[f"{what}_{name}"], figures[f"{what}_cpu_{name}"] = map(statistics.median, zip(*times, strict=True))
        self._say(f"{name} store")

    def _fill(self, run: str, kept_per_run: int) -> None:
        checkpoint, manifest = self._latest(run)
        files = self._store.files_of(SaveId(run, checkpoint.serial))
        self._store.keep_copies(Original(checkpoint, manifest, files, self._runs, kept_per_run))
        self._store.until(lambda status: _is_at_rest(status) and self._count_safe() >= self._runs * kept_per_run)
        self._say("filled")

    def _restart_leader(self, readers: list[Connection]) -> None:
        store, figures, kept = self._store, self.figures, self._count_safe()
        store.kill("leader")
        started = time.monotonic()
        store.start_leader()
        store.status()
        figures["leader_serving"] = time.monotonic() - started
        with self._asking("restart"):
            order(readers, "join")
            figures["leader_joined"] = time.monotonic() - started
            order(readers, "plan_restore")
            figures["leader_restart"] = time.monotonic() - started
            store.until(lambda _: self._count_safe() == kept)
        figures["leader_counted"] = time.monotonic() - started
        store.until(_is_at_rest)
        self._say("restarted")

    def _lose_server(self, readers: list[Connection]) -> None:
        store = self._store
        rebuilt = store.status().repair.rebuilt
        store.kill("first server")
        with self._asking("repair"):
            store.until(lambda status: status.repair.rebuilt > rebuilt + 100)
        times = [self._timed(lambda: order(readers, "locate_all")) for _ in range(REPEATS)]
        self.figures["locate_repair"], self.figures["locate_repair_cpu"] = map(max, zip(*times, strict=True))
        assert store.status().repair.lacking, "the repair was over too soon"
        self._say("lost a server")

    @contextmanager
    def _launch(self, run: str, world_size: int) -> Iterator[list[Connection]]:
        self._launches += 1
        launch = api.LaunchId(run, f"launch-{self._launches}")
        with headroom.launched(self._store.store, launch, world_size, WRITERS, self._processes, Host) as pipes:
            yield pipes

    @contextmanager
    def _asking(self, when: str) -> Iterator[None]:
        """Call `ls` and `status` in turn meanwhile, each on a new connection, and note the slowest answers."""
        stop = threading.Event()

        def keep_asking() -> None:
            while True:
                for name, call in ((f"ls_{when}", self._count_safe), (f"status_{when}", self._store.status)):
                    started = time.monotonic()
                    call()
                    self.figures[name] = max(self.figures.get(name, 0), time.monotonic() - started)
                if stop.wait(1):
                    return

        (thread := threading.Thread(target=keep_asking)).start()
        try:
            yield
        finally:
            stop.set()
            thread.join()

    def _timed(self, work: Callable[[], object]) -> tuple[float, float]:
        """Return the seconds that it took, and those of the leader's CPU."""
        started = time.monotonic()
        with meters.cpu(cpu := Figures(), "leader", [self._store.leader_pid]):
            work()
        return time.monotonic() - started, cpu["leader_cpu_seconds"]

    def _count_safe(self) -> int:
        listed = Admin(self._store.store, timeout=PATIENCE).checkpoints()
        return sum(each.tolerates == 2 for each in listed)

    def _count_downs(self) -> int:
        return (self._store.folder / "leader.log").read_text().count(" is down")

    def _latest(self, run: str) -> tuple[Checkpoint, Manifest]:
        async def read(leader: LeaderClient) -> tuple[Checkpoint, Manifest]:
            checkpoint = (await leader.call(api.Find(run, None), api.Found)).checkpoint
            save, reader, data = SaveId(run, checkpoint.serial), SegmentReader(leader.client), bytearray()
            for each in (await leader.call(LocateAll(save), api.Placements)).placements[: len(checkpoint.manifest)]:
                await reader.read(save, each, each.segment.blocks, part := memoryview(bytearray(each.segment.size)))
                data += part
            return checkpoint, unpack_manifest(data)

        return Admin(self._store.store, timeout=PATIENCE).converse(read)

    def _say(self, done: str) -> None:
        rounded = {name: round(value, 2) for name, value in self.figures.items()}
        print(time.strftime("%T"), done, json.dumps(rounded), file=sys.stderr, flush=True)


def _is_at_rest(status: Status) -> bool:
    return all(node.up for node in status.nodes) and not (status.repair.unchecked or status.repair.lacking)


def run_script(name: str, *arguments: object) -> Figures:
    """For what is measured in a process of its own, without scaling. The script prints a line of JSON."""
    env = os.environ | {"PYTHONPATH": os.pathsep.join([*sys.path, str(HERE.parent / "tests")])}
    figures: Figures = json.loads(subprocess.check_output([sys.executable, HERE / name, *map(str, arguments)], env=env))
    return figures


def measure(folder: Path, servers: int, disks: int, runs: int, kept: int, processes: int) -> Figures:
    kept_per_run = kept // runs
    with crowded_store(folder, servers, disks, processes) as store:
        (measurement := Measurement(store, processes, runs)).run(kept_per_run)
    figures = measurement.figures
    files_per_save = round(figures["files"] / (servers * disks))
    node = run_script(
        "node_restart.py", "--files-per-save", files_per_save, "--runs", runs, "--kept-per-run", kept_per_run
    )
    if node["is_cold"]:
        figures.update(node_serving=node["serving_seconds"], node_listed=node["all_listed_seconds"])
    return figures | measure_repair(disks, kept)


def measure_repair(disks: int, kept: int) -> Figures:
    """This always has 20 runs."""
    found = run_script("repair.py", "--disks", disks, "--kept-per-run", max(1, kept // 20))
    names = {"rate": "fragments_per_second", "links": "share_of_links", "reads": "busiest_reads_over_mean"}
    return {f"repair_{name}": found[theirs] for name, theirs in names.items()}


def measure_columns(processes: int) -> Figures:
    """This does not depend on the nodes."""
    found = run_script("columns.py", "--readers", READERS // 2, "--processes", processes)
    names = {"requests": "requests", "seconds": "host_cpu_seconds", "memory": "host_peak_mib"}
    return {f"columns_{name}": found[theirs] for name, theirs in names.items()}


def main(
    disks: Annotated[list[int], typer.Option(help="In each server. May be given several times.")],
    runs: Annotated[list[int] | None, typer.Option(help="By default 20. May be given several times.")] = None,
    servers: int = 64,
    kept: int = 500,
    processes: Annotated[int, typer.Option(help="For the nodes, and as many again for the hosts.")] = 8,
    dir: Annotated[Path, typer.Option(help="Where the store goes. It takes 3 GB.")] = Path("/dev/shm"),
) -> None:
    unwind_on_signals()
    columns, common = [], measure_columns(processes)
    shapes = list(itertools.product(disks, runs or [20]))
    for count, run_count in shapes:
        with TemporaryDirectory(prefix="shardline-", dir=dir) as folder:
            columns.append(measure(Path(folder), servers, count, run_count, kept, processes) | common)
    print("| |", " | ".join(f"{servers * count} nodes, {each} runs" for count, each in shapes), "| limit |")
    print("|---" + "|--:" * (len(shapes) + 1) + "|")
    for name, (label, limit) in ROWS.items():
        cells = (f"{each[name]:,.{0 if each[name] >= 100 else 2}f}" if name in each else "" for each in columns)
        print(f"| {label} |", " | ".join(cell.removesuffix(".00") for cell in cells), f"| {limit} |")
    limits = {name: float(limit.replace(",", "")) for name, (_, limit) in ROWS.items() if limit}
    if missed := [name for name, limit in limits.items() if any(each.get(name, 0) > limit for each in columns)]:
        sys.exit(f"Missed: {', '.join(missed)}")


if __name__ == "__main__":
    typer.run(main)
