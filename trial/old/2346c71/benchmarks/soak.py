"""Saves in a row, a third of them disturbed. Fails unless memory, descriptors, disks and the catalog level off.

    python benchmarks/soak.py [--etcd 3] [--saves 1000] [--warm]

A second job on the same hosts takes snapshots between the saves. It is one launch from start to end, since the end of
a launch frees whatever has piled up in it. The first job has a snapshot rescued now and then.

A restart would hide a leak, so what is measured is never killed: the workers, the coordinators, and the first
agent, node and etcd member. These are only paused, and their fellows take the kills.
"""

import argparse
import contextlib
import itertools
import logging
import os
import random
import re
import secrets
import shutil
import signal
import statistics
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar

import numpy as np

from shardline import Checkpointer, Shard
from shardline.admin.client import Admin
from shardline.catalog import Catalog, EtcdCatalog, SqliteCatalog
from shardline.catalog.gateway import Gateway, encode
from shardline.local import LocalStore
from shardline.rpc.host_channel import agent_pid, stop_agent

T = TypeVar("T")

RUN, RANKS, HOSTS = "soak", 4, ("host-0", "host-1")
ROWS, COLUMNS = 512, 1024  # for each rank
DEADLINE_SECONDS, PAUSE_SECONDS, PATIENCE = 10.0, 0.3, 120.0
SAVES_PER_SAMPLE = 4
SNAPSHOTS_IN_A_ROW, SAVES_PER_RESCUE, COMMIT_EVERY_SECONDS = 12, 30, 5.0
LOG_FILE_BYTES = 64_000_000
GROWTH_ALLOWED = 0.05
NOISE = {"memory, MB": 1.0, "descriptors": 4.0, "disk, MB": 0.5, "records, kB": 0.5}
"""Allowed on top of that. Over 500 saves it still shows a leak of one descriptor in a hundred saves."""
NOISE |= {"with holes, MB": 20.0, "in use, MB": NOISE["disk, MB"]}
"""The holes in an etcd member's heap drift by that much. They have a bound of their own, so that they hide no leak."""


def on_every_rank(action: Callable[[int], T]) -> list[T]:
    with ThreadPoolExecutor(RANKS) as threads:
        return list(threads.map(action, range(RANKS)))


def state_of(step: int, rank: int) -> dict[str, Shard]:
    rows = np.full((ROWS, COLUMNS), step * RANKS + rank, np.int32)
    return {"w": Shard(rows, (RANKS * ROWS, COLUMNS), (rank * ROWS, 0))}


class Job:
    """One run, and the ways to disturb a save of it. Each returns the save's status."""

    def __init__(self, local: LocalStore, chance: random.Random, run: str = RUN) -> None:
        self._local = local
        self._run = run
        self._chance = chance
        self._ranks = self._launch()

    def save(self, step: int, meanwhile: Callable[[], object] = lambda: None) -> str:
        saves = [ckpt.save(step, state_of(step, ckpt.rank)) for ckpt in self._ranks]
        meanwhile()
        (status,) = {save.wait(PATIENCE).status for save in saves}
        return status

    def snapshot(self, step: int) -> str:
        saves = [ckpt.snapshot(step, state_of(step, ckpt.rank), overlap=ckpt.rank % 2 == 1) for ckpt in self._ranks]
        return "/".join(sorted({save.wait(PATIENCE).status for save in saves}))

    def rescue(self, step: int) -> None:
        """The workers leave as they would with an exception, and the restart must find their last snapshot."""
        self.snapshot(step)
        for ckpt in self._ranks:
            with contextlib.suppress(ZeroDivisionError), ckpt:
                raise ZeroDivisionError
        self.check_restore(step)
        self._ranks = self._launch()

    def check_restore(self, step: int) -> None:
        """All ranks at once: one that asks alone first waits for the others, to share its reading with them."""
        readers = self._launch(read_only=True)
        states = [state_of(-1, rank) for rank in range(RANKS)]  # not in the threads, whose heaps would keep them
        for rank, found in enumerate(on_every_rank(lambda rank: readers[rank].restore(states[rank]))):
            readers[rank].close()
            if found != step or not np.array_equal(states[rank]["w"].data, state_of(step, rank)["w"].data):
                sys.exit(f"Step {step} was committed last, but step {found} or other bytes came back.")

    def close(self) -> None:
        for ckpt in self._ranks:
            ckpt.close()

    def disturbances(self, has_etcd: bool) -> list[Callable[[int], str]]:
        """Those that wait out a timer come once for every four of the others."""
        quick = [self.kill_server, self.pause_server, self.kill_agent, self.pause_agent, self.skip, self.lose_rank]
        return [*quick * 4, self.miss_deadline, self.freeze_node, *([self.depose_leader] if has_etcd else [])]

    def kill_server(self, step: int) -> str:
        fellows = [each.name for each in self._local.processes if each.role != "coordinator" and each.name[-1] != "0"]
        name = self._chance.choice(fellows)
        status = self.save(step, lambda: self._local.kill(name))
        self._local.start(name)
        time.sleep(1)
        return status

    def pause_server(self, step: int) -> str:
        return self.save(step, lambda: pause(self._chance.choice(self._local.processes).pid))

    def freeze_node(self, step: int) -> str:
        with frozen(self._local.process("node-0").pid):
            return self.save(step)

    def depose_leader(self, step: int) -> str:
        leader = Admin(self._local.store, self._local.env["SHARDLINE_TOKEN"], PATIENCE).status().leader
        with frozen(next(each.pid for each in self._local.processes if leader.endswith(f":{each.port}"))):
            return self.save(step)

    def kill_agent(self, step: int) -> str:
        return self.save(step, lambda: stop_agent(self._local.store, HOSTS[1]))

    def pause_agent(self, step: int) -> str:
        return self.save(step, lambda: pause(first_agent(self._local)))

    def skip(self, step: int) -> str:
        with frozen(first_agent(self._local)):
            saves = [ckpt.save(step, state_of(step, ckpt.rank)) for ckpt in self._ranks]
            extras = [ckpt.save(-step, state_of(step, ckpt.rank)) for ckpt in self._ranks]
        if {extra.wait(PATIENCE).status for extra in extras} != {"skipped"}:
            sys.exit(f"Step {step} was in flight, and yet the next save was not skipped.")
        (status,) = {save.wait(PATIENCE).status for save in saves}
        return status

    def miss_deadline(self, step: int) -> str:
        saves = [ckpt.save(step, state_of(step, ckpt.rank)) for ckpt in self._ranks[1:]]
        (status,) = {save.wait(PATIENCE).status for save in saves}
        return status

    def lose_rank(self, step: int) -> str:
        self._ranks.pop().close()
        status = self.save(step)
        self.close()
        self._ranks = self._launch()
        return status

    def _launch(self, read_only: bool = False) -> list[Checkpointer]:
        token = secrets.token_hex(8)
        return on_every_rank(
            lambda rank: Checkpointer(
                self._local.store,
                self._run,
                rank=rank,
                world_size=RANKS,
                launch=token,
                host=HOSTS[rank * len(HOSTS) // RANKS],
                read_only=read_only,
                overwrite=not read_only,  # no writer restores, and other launches of this process read older steps
                commit_every=COMMIT_EVERY_SECONDS,
                save_deadline=DEADLINE_SECONDS,
                timeout=PATIENCE,
            )
        )


@contextlib.contextmanager
def frozen(pid: int) -> Iterator[None]:
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def pause(pid: int) -> None:
    with frozen(pid):
        time.sleep(PAUSE_SECONDS)


def first_agent(local: LocalStore) -> int:
    pid = agent_pid(local.store, HOSTS[0])
    assert pid is not None
    return pid


class EtcdLog:
    """etcd keeps its last 5,000 writes in memory and 128 MB of them on disk, whatever its clients do.

    A thousand saves hardly reach the first bound. So the log is filled once the warm-up is over, and any growth from
    there is news. Smaller entries than the real ones would look like a leak, and larger ones would hide one.
    """

    def __init__(self, local: LocalStore) -> None:
        member = local.process("etcd-0")
        self._folder = member.dir / "member/wal"
        self._url = f"http://127.0.0.1:{member.port}"
        self._connect = partial(Gateway, self._url, local.env["SHARDLINE_TOKEN"], PATIENCE)

    def status(self, field: str) -> int:
        with self._connect() as gateway:
            return int(gateway.call("maintenance/status", {})[field])

    def position(self) -> tuple[int, int]:
        """How many entries and bytes the member has logged. It allocates each file in full, and numbers them."""
        last = max(self._folder.glob("*.wal"))
        size = int(last.name[:16], 16) * LOG_FILE_BYTES
        with last.open("rb") as file:
            while written := file.read(1 << 16).rstrip(b"\0"):
                size += len(written)
        return self.status("raftIndex"), size

    def slack_bytes(self) -> float:
        """The pages that Go's heap holds beyond its target, which is a fixed multiple of what is live.

        They are holes between live objects, or wait to be given back. They drift by 20 MB while nothing live grows.
        """
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{self._url}/metrics") as reply:
            found = dict(re.findall(r"^go_memstats_(\w+)_bytes (\S+)$", reply.read().decode(), re.MULTILINE))
        return float(found["heap_sys"]) - float(found["heap_released"]) - float(found["next_gc"])

    def fill(self, since: tuple[int, int]) -> None:
        """The entries are as large as the mean of those since that position."""
        entries, size = (now - before for now, before in zip(self.position(), since, strict=True))
        print(f"The last {entries} writes to etcd had {size // entries} bytes on average.")
        key = encode(b"filler")

        def write(_: int) -> None:
            with self._connect() as gateway:
                gateway.call("kv/put", {"key": key, "value": encode(os.urandom(size // entries))})

        with ThreadPoolExecutor(16) as threads, self._connect() as gateway:
            for _ in range(100):
                list(threads.map(write, range(120)))
                revision = gateway.call("kv/deleterange", {"key": key})["header"]["revision"]
                gateway.call("kv/compaction", {"revision": revision, "physical": True})


def measure(local: LocalStore, catalog: Catalog, log: EtcdLog | None) -> dict[tuple[str, str], float]:
    if dead := local.reap():  # whatever was killed has been started again, and the dead are level for ever
        sys.exit(f"These ended by themselves, with these statuses: {dead}")
    servers = [each for each in local.processes if each.role == "coordinator" or each.name[-1] == "0"]
    pids = {"workers": os.getpid(), "agent": first_agent(local)} | {each.name: each.pid for each in servers}
    sample = {("catalog", "records, kB"): sum(len(entry.value) for entry in catalog.scan("").values()) / 1e3}
    for name, pid in pids.items():
        resident_pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
        sample[name, "memory, MB"] = resident_pages * os.sysconf("SC_PAGESIZE") / 1e6
        sample[name, "descriptors"] = len(os.listdir(f"/proc/{pid}/fd"))
    if log:  # The database's file never shrinks, so it can hide growth within it. The log dwarfs both.
        sample["catalog", "disk, MB"] = (local.process("etcd-0").dir / "member/snap/db").stat().st_size / 1e6
        sample["catalog", "in use, MB"] = log.status("dbSizeInUse") / 1e6
        sample["etcd-0", "with holes, MB"] = sample["etcd-0", "memory, MB"]
        sample["etcd-0", "memory, MB"] -= log.slack_bytes() / 1e6
    return sample | {(each.name, "disk, MB"): disk_bytes(each.dir) / 1e6 for each in local.processes}


def disk_bytes(root: Path) -> int:
    total = 0
    for folder, _, names in os.walk(root):
        for name in (".", *names):
            with contextlib.suppress(FileNotFoundError):
                total += Path(folder, name).stat().st_blocks * 512
    return total


def soak(local: LocalStore, catalog: Catalog, saves: int, has_etcd: bool) -> list[dict[tuple[str, str], float]]:
    chance, samples, tally = random.Random(0), [], Counter[tuple[str, str]]()
    log, position = EtcdLog(local) if has_etcd else None, (0, 0)
    with contextlib.closing(Job(local, chance)) as job, contextlib.closing(Job(local, chance, "snapshots")) as other:
        snapshots = itertools.count(1)
        kinds = job.disturbances(has_etcd)
        disturbances = itertools.cycle(chance.sample(kinds, len(kinds)))
        for step in range(1, saves + 1):
            if step % 3 == 2:
                tally.update(("snapshot", other.snapshot(next(snapshots))) for _ in range(SNAPSHOTS_IN_A_ROW))
                if step % SAVES_PER_RESCUE == 2:
                    job.rescue(step)
                    tally["rescue", "committed"] += 1
            way: Callable[[int], str] = job.save if step % 3 else next(disturbances)
            status = way(step)
            tally[way.__name__, status] += 1
            if status == "committed":
                latest = step
            elif way == job.save:
                sys.exit(f"Step {step} was left in peace, and yet it {status}.")
            if log and step == saves // 5:
                position = log.position()
            if log and step == saves // 4:
                log.fill(position)
            if step % SAVES_PER_SAMPLE == 0:
                job.check_restore(latest)
                samples.append(measure(local, catalog, log))
                print(f"step {step}", end="\r", file=sys.stderr)
    for (name, status), count in sorted(tally.items()):
        print(f"{name:16}{count:5} {status}")
    if tally["snapshot", "held"] < 0.9 * SNAPSHOTS_IN_A_ROW * (saves // 3):
        sys.exit("The snapshots were left in peace, and yet more than a tenth of them were not held.")
    return samples


def report(samples: list[dict[tuple[str, str], float]]) -> bool:
    """Print each quarter's median, and say whether the last is level with the second. The first is warm-up."""
    print(f"\n{'':32}{'quarter 1':>10}{'2':>10}{'3':>10}{'4':>10}")
    all_are_level = True
    for name, what in sorted(samples[0]):
        quarters = np.array_split([sample[name, what] for sample in samples], 4)
        medians = [statistics.median(quarter) for quarter in quarters]
        is_level = medians[3] <= medians[1] * (1 + GROWTH_ALLOWED) + NOISE[what]
        print(f"{name:16}{what:16}", *(f"{each:9.1f}" for each in medians), "" if is_level else "GROWS")
        all_are_level &= is_level
    return all_are_level


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--saves", type=int, default=1000)
    parser.add_argument("--etcd", type=int, default=0, help="how many members; without it, the catalog is SQLite")
    parser.add_argument("--warm", action="store_true", help="restore from the agents' memory, and not from the nodes")
    options = parser.parse_args()
    logging.getLogger("shardline").setLevel(logging.ERROR)
    folder = Path(tempfile.mkdtemp(prefix="shardline-soak-"))
    print(f"The logs are in {folder}, and stay there if this fails.")
    with contextlib.ExitStack() as stack:
        local = stack.enter_context(LocalStore(folder, etcd=options.etcd))
        os.environ.update(local.env, SHARDLINE_LOG_DIR=str(folder / "logs"), SHARDLINE_WARM=str(options.warm))
        for host in HOSTS:
            stack.callback(stop_agent, local.store, host)
        members = [f"http://127.0.0.1:{each.port}" for each in local.processes if each.role == "etcd"]
        embedded = local.process("coordinator-0").dir / "catalog.sqlite"
        catalog: Catalog = EtcdCatalog(members, local.env["SHARDLINE_TOKEN"]) if members else SqliteCatalog(embedded)
        stack.callback(catalog.close)
        started = time.monotonic()
        samples = soak(local, catalog, options.saves, bool(members))
        print(f"{options.saves} saves in {time.monotonic() - started:.0f} s")
    if not report(samples):
        sys.exit("Something does not level off.")
    shutil.rmtree(folder)
    print(f"Everything is level after {options.saves} saves.")


if __name__ == "__main__":
    main()
