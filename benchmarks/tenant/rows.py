"""The rows of the tenant's table. Each runs its jobs, and yields its figures."""

import random
import shutil
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from statistics import median
from typing import Any

from benchmarks.lost_time.model import TENANT
from benchmarks.tenant.hosts import HOSTS, RANKS, Job, Site, job
from benchmarks.tenant.writes import writes
from shardline.limits import NOTICE_SECONDS

Figures = dict[str, Any]
WAYS = "snapshot", "overlap", "save", "commit", "restore", "growth", "one-limit", "dcp"
FREE = 0.2, 0.4, 1.05, 1.2, 2.3, 4.4, 8
RESTORES = "default", "held"
"""Only "held" returns before the snapshot is committed."""
_NOTICE_SHARE = 30 / TENANT.step
"""The notice lasts that much of a step."""
_SETTLED_STEP = 3
"""From here on every arena has been used or made ready."""


def plain(site: Site) -> Iterator[Figures]:
    """A plain copy of the share, and plain writes and reads of it in the bucket."""
    with job(site, None, way="plain") as running:
        assert running.finish()
        keys = "plain_copy", "plain_write", "plain_read"
        yield {f"{key}_seconds": median(found) for key in keys if (found := running.slowest(key))}


def memory(site: Site, frees: Sequence[float] = FREE) -> Iterator[Figures]:
    """What held snapshots take and stall: with plenty, with no disk, with a disk, and with the disk alone."""
    for free, disk in (8, ""), (4.4, ""), (2.3, "SHARDLINE_SPILL_DIR"), (1.2, "SHARDLINE_SPILL_DIR"), (1.2, ""):
        if free not in frees:
            continue
        with job(site, free, disk=disk, steps=8) as running:
            running.until(lambda: running.slowest("stall")[7:])
            yield {"free": free, "has_disk": bool(disk)} | _of_snapshots(running)
        site = _with_new_run(site)


def arenas(site: Site) -> Iterator[Figures]:
    """Three arenas against two and one, through two commits: what is skipped meanwhile."""
    for free, disk in (8, ""), (4.4, ""), (4.4, "SHARDLINE_SPILL_DIR"), (1.2, "SHARDLINE_SPILL_DIR"):
        with job(site, free, disk=disk, steps=26, commit_every=10 * site.step_seconds) as running:
            running.until(lambda: running.slowest("stall")[25:])
            yield {"free": free, "has_disk": bool(disk)} | _of_snapshots(running)
        site = _with_new_run(site)


def dcp(site: Site) -> Iterator[Figures]:
    """DCP's `async_save` into a folder, whenever its last save has ended."""
    for free in 8, 1.2, 0.4:
        with job(site, free, way="dcp") as running:
            running.finish()
            stalls = dict(enumerate(running.slowest("stall"), 1))
            later = [stalls[step] for step in sorted({each["saves"] for each in running.said("saves")} & {*stalls})]
            yield {"free": free, "stall_seconds": median(later[1:] or later) if later else None} | _of_memory(running)


def crash(site: Site) -> Iterator[Figures]:
    """With 1.2 shares free a worker dies, and torchrun starts all again: between copies, and in the middle of one."""
    for way, seconds in ("snapshot", random.random() * site.step_seconds), ("overlap", 0):
        with job(site, 1.2, restarts=1, way=way, dies_at=4, dies_after_seconds=seconds) as running:
            running.until(lambda: running.slowest("resumed")[1:])
            (death,), resumed = running.said("dies"), running.said("resumed")
            figures = restart([death["dies"]], [each for each in resumed if each["at"] > death["at"]])
            yield {"is_in_a_copy": way == "overlap"} | figures | _of_memory(running)
        site = _with_new_run(site)


def notice(site: Site, restores: Sequence[str] = RESTORES) -> Iterator[Figures]:
    """With 1.2 shares free, SIGTERM leaves time only for the local disk. New pods come to the same disks."""
    for each in restores:
        step = "held" if each == "held" else None
        yield {"restores": each} | _ended(site, "SHARDLINE_LOCAL_DIR", site.step_seconds * _NOTICE_SHARE, step)
        site = _with_new_run(site)


def killed(site: Site) -> Iterator[Figures]:
    """All is killed with no notice, with 1.2 shares free and with 8. New pods come to the same disks."""
    for free in 1.2, 8:
        yield {"free": free} | _ended(site, "SHARDLINE_LOCAL_DIR", None, "held", free)
        site = _with_new_run(site)


def evicted(site: Site) -> Iterator[Figures]:
    """SIGTERM leaves time for a commit, if that takes under 25 s. The restart is on other hosts."""
    yield _ended(site, "SHARDLINE_SPILL_DIR", NOTICE_SECONDS + 5)


def _ended(site: Site, disk: str, grace: float | None, restores: str | None = None, free: float = 1.2) -> Figures:
    """End a job at a random moment of its fifth step, and start it again on hosts with other names and addresses."""
    with job(site, free, disk=disk, steps=1000, commits_at=1) as running:
        assert running.until(lambda: running.slowest("stall")[3:])
        time.sleep(random.random() * site.step_seconds)
        give_up = time.monotonic() + (grace or 0)
        for pod in running.pods if grace else ():
            pod.send(signal.SIGTERM, lambda processes: processes[:1])
        running.until(lambda: time.monotonic() > give_up)
    steps = [each["step"] for each in running.said("step")]
    for old, new in zip(HOSTS[1::-1], HOSTS[2:], strict=True) if disk == "SHARDLINE_LOCAL_DIR" else ():
        shutil.rmtree(site.folder / f"disk-{new}", ignore_errors=True)
        (site.folder / f"disk-{old}").rename(site.folder / f"disk-{new}")
    with job(site, free, HOSTS[2:], disk=disk, steps=0, restores=restores) as running:
        assert running.until(lambda: running.slowest("resumed"))
        return restart(steps, running.said("resumed")) | {"kills": running.kills}


def little(site: Site) -> Iterator[Figures]:
    """With 0.4 shares free: a commit, and a restore on other hosts into arrays that have no pages yet."""
    with job(site, 0.4, way="commit", steps=1) as running:
        figures = {"commit_seconds": running.slowest("stall")[0] if running.finish() else None}
        kills = running.kills
    with job(site, 0.4, HOSTS[2:], way="commit", steps=0, is_untouched=True) as running:
        running.finish()
        yield figures | restart([1], running.said("resumed")) | {"kills": kills + running.kills}


def kills(site: Site, frees: Sequence[float] = FREE, ways: Sequence[str] = WAYS) -> Iterator[Figures]:
    """Short jobs into a folder. In "growth" the trainer takes half of the free memory later, a share in two seconds."""
    site = site._replace(step_seconds=0.3, disk_seconds=0)
    for free in frees:
        for way in ways:
            site = _with_new_run(site._replace(store=str(site.folder / "store")))
            settings: dict[str, Any] = {"way": way if way in ("overlap", "save", "commit", "dcp") else "snapshot"}
            if way == "growth":
                settings |= {"growth_bytes": int(free / 2 * site.share / RANKS), "growth_seconds": free}
            if way == "restore":
                with job(site, None, way="commit", steps=1) as running:
                    assert running.finish()
                settings["is_untouched"] = True
            with job(site, free, shares_a_limit=way == "one-limit", **settings) as running:
                is_finished = running.finish() and all(each["is_right"] for each in running.said("resumed"))
                yield {"free": free, "way": way, "is_finished": is_finished} | _of_snapshots(running)
            for large in Path(site.store), *site.folder.glob("disk-*"):
                shutil.rmtree(large, ignore_errors=True)


def restart(steps: list[int], resumed: list[dict[str, Any]]) -> Figures:
    (step,) = {each["resumed"] for each in resumed}
    assert all(each["is_right"] for each in resumed), resumed
    return {"redone_steps": max(steps) - step, "restore_seconds": max(each["seconds"] for each in resumed)}


def _of_snapshots(running: Job) -> Figures:
    outcomes = {each["of"]: each["outcome"] for each in running.said("outcome") if each["rank"] == 0}
    staged = {step for step, outcome in outcomes.items() if outcome != "skipped"}
    stalls = enumerate(running.slowest("stall"), 1)
    later = [seconds for step, seconds in stalls if step >= _SETTLED_STEP and step in staged]
    figures = {"stall_seconds": median(later), "worst_stall_seconds": max(later)} if later else {}
    return figures | Counter(outcomes.values()) | _of_memory(running)


def _of_memory(running: Job) -> Figures:
    return {"peak_shares": running.peak_shares, "kills": running.kills}


def _with_new_run(site: Site) -> Site:
    return site._replace(store=f"{site.store.partition('--')[0]}--{random.getrandbits(32)}")


ROWS: dict[str, Callable[[Site], Iterator[Figures]]] = {
    each.__name__: each for each in (plain, memory, arenas, dcp, crash, notice, killed, evicted, little, kills, writes)
}
