"""The tenant's job on two hosts. Each is a pod with a real limit on its memory, and a cap on its disk's rate."""

import contextlib
import json
import os
import secrets
import shutil
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from benchmarks.failures.notice import Pod
from benchmarks.support.network import Network

sys.path.append(str(Path(__file__).parents[2] / "tests/support"))
from cgroups import MemoryGroup, memory_group

HOSTS = "old-0", "old-1", "new-0", "new-1"
RANKS = 2
"""On each host."""
_NO_LIMIT = 1 << 50
_USUAL = {"way": "snapshot", "steps": 6, "is_untouched": False, "dies_at": 0, "growth_bytes": 0, "commit_every": 1200}


class Site(NamedTuple):
    """What all jobs of one row share. A host's disk is a folder that outlives its pods."""

    network: Network
    folder: Path
    store: str
    share: int
    step_seconds: float
    disk_seconds: float
    """How long a host's disk takes for a share. With 0 it has no cap."""
    patience: float


class Job:
    def __init__(self, site: Site, folder: Path, pods: list[Pod], groups: list[MemoryGroup]) -> None:
        self.site, self.folder, self.pods, self.groups = site, folder, pods, groups
        self.peak_shares = 0.0
        """The most memory that a host has had beyond what it had at the start, without what the kernel can drop."""

    @property
    def kills(self) -> int:
        return sum(each.kills for each in self.groups)

    def said(self, key: str) -> list[dict[str, Any]]:
        return [each for pod in self.pods for each in pod.said(key)]

    def slowest(self, key: str) -> list[float]:
        """The slowest rank's figure each time that all ranks have said it."""
        ranks = [[each[key] for each in self.said(key) if each["rank"] == n] for n in range(RANKS * len(self.pods))]
        return [max(each) for each in zip(*ranks, strict=False)]

    def has_ended(self) -> bool:
        return all(each.has_ended() for each in self.pods)

    def until(self, condition: Callable[[], object]) -> bool:
        """Return False if the job ends first, or the kernel kills one of its processes."""
        deadline = time.monotonic() + self.site.patience
        while not condition():
            if self.kills or self.has_ended():
                return bool(condition())
            if time.monotonic() > deadline:
                raise TimeoutError("The job has not got that far. Use --keep to see its logs.")
            time.sleep(0.02)
        return True

    def finish(self) -> bool:
        return self.until(lambda: len(self.said("finished")) == RANKS * len(self.pods))


@contextlib.contextmanager
def job(
    site: Site,
    free: float | None,
    hosts: Sequence[str] = HOSTS[:2],
    *,
    disk: str = "SHARDLINE_SPILL_DIR",
    shares_a_limit: bool = False,
    restarts: int = 0,
    **settings: object,
) -> Iterator[Job]:
    """`free` is in shares. `disk` is the variable that names the host's disk, or empty if it has none."""
    (folder := site.folder / f"job-{len(list(site.folder.glob('job-*')))}").mkdir()
    named = {"folder": str(folder), "store": site.store, "share": site.share, "step_seconds": site.step_seconds}
    script = [str(Path(__file__).with_name("job.py")), json.dumps(_USUAL | named | settings)]
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, folder / "dcp", ignore_errors=True)
        groups = [stack.enter_context(memory_group(_NO_LIMIT)) for _ in hosts[: 1 if shares_a_limit else None]]
        running = Job(site, folder, [], groups)
        for number, host in enumerate(hosts):
            site.network.plug_in(host)
            (path := site.folder / f"disk-{host}").mkdir(exist_ok=True)
            options = f"--nnodes {len(hosts)} --nproc-per-node {RANKS} --max-restarts {restarts} --rdzv-id job"
            options += f" --local-addr {site.network.addresses[host]} --rdzv-conf is_host={number == 0}"
            options += f" --rdzv-backend c10d --rdzv-endpoint {hosts[0]}:29400"
            variables = [f"SHARDLINE_LOG_DIR={folder}", f"{disk}={path}" if disk else "SHARDLINE_SPILL_DIR=/dev/shm"]
            command = ["env", *variables, sys.executable, "-m", "torch.distributed.run", *options.split(), *script]
            command = [*stack.enter_context(_capped_disk(site)), *groups[number % len(groups)].wrap(*command)]
            running.pods.append(pod := Pod(host, command, folder))
            stack.callback(_end, site.network, host, pod)
        if free is not None and running.until(lambda: len(running.said("ready")) >= RANKS * len(hosts)):
            stack.enter_context(_limited(running, free))
        (folder / "go").touch()
        yield running


def _end(network: Network, host: str, pod: Pod) -> None:
    network.unplug(host)
    pod.process.kill()
    pod.process.wait()


@contextlib.contextmanager
def _limited(running: Job, free: float) -> Iterator[None]:
    def watch() -> None:
        while not is_over.wait(0.02):
            most = max(each.used - base for each, base in zip(groups, bases, strict=True))
            running.peak_shares = max(running.peak_shares, most / shares)

    groups, is_over = running.groups, threading.Event()
    shares = running.site.share * len(running.pods) // len(groups)
    untouched = sum(each["ready"] for each in running.said("ready")) // len(groups)
    bases = [each.used + untouched for each in groups]
    for group, base in zip(groups, bases, strict=True):
        group.limit(base + int(free * shares))
    (watching := threading.Thread(target=watch)).start()
    try:
        yield
    finally:
        is_over.set()
        watching.join()


@contextlib.contextmanager
def _capped_disk(site: Site) -> Iterator[list[str]]:
    """Yield the words that run a command under the cap. It needs version 1 of cgroups, and spares their writeback."""
    if not site.disk_seconds:
        yield []
        return
    own = next(line.split(":")[2] for line in Path("/proc/self/cgroup").read_text().split() if ":blkio:" in line)
    (group := Path(f"/sys/fs/cgroup/blkio{own}", f"shardline-test-{secrets.token_hex(4)}")).mkdir()
    try:
        device, rate = site.folder.stat().st_dev, int(site.share / site.disk_seconds)
        for way in "read", "write":
            (group / f"blkio.throttle.{way}_bps_device").write_text(f"{os.major(device)}:{os.minor(device)} {rate}")
        yield ["sh", "-c", 'echo 0 > "$0/cgroup.procs" && exec "$@"', str(group)]
    finally:
        while (group / "cgroup.procs").read_text():
            time.sleep(0.02)
        group.rmdir()
