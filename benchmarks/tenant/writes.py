"""What the hosts' disks buy and what they wear: with a mirror on them or none, and written always or only on notice."""

import contextlib
import os
import shutil
import signal
import time
from collections.abc import Iterator
from itertools import product
from statistics import median
from typing import Any
from unittest.mock import patch

import psutil

from benchmarks.tenant.hosts import HOSTS, Job, Site, job

_STEPS = 5
_SAME, _ONE_NEW = HOSTS[:2], (HOSTS[0], HOSTS[2])
_CASES = (
    ("inf", True, _SAME),
    ("inf", True, _ONE_NEW),
    ("inf", False, _SAME),
    ("inf", False, _ONE_NEW),
    ("0", True, _SAME),
)


def writes(site: Site) -> Iterator[dict[str, Any]]:
    """With a local folder, all is killed with no notice and starts again: on the same hosts, or with one new."""
    for free, (budget, mirror, hosts) in product((1.2, 8), _CASES):
        site = site._replace(store=str(site.folder / f"store-{free}-{budget}-{mirror}-{hosts[1]}"))
        options: dict[str, Any] = {"disk": "SHARDLINE_LOCAL_DIR", "mirror": mirror}
        with patch.dict(os.environ, SHARDLINE_DISK_WRITES=budget):
            with job(site, free, steps=99, **options) as running:
                running.until(lambda: running.slowest("stall")[_STEPS - 1 :])
                time.sleep(0.9 * site.step_seconds)
                figures, last = _of_writing(running), max(each["step"] for each in running.said("step"))
                for pod in running.pods:
                    pod.send(signal.SIGKILL, lambda processes: processes[:1])
            with job(site, free, hosts, steps=0, **options) as running:
                running.until(lambda: running.slowest("resumed"))
                resumed = running.said("resumed")
        assert resumed and all(each["is_right"] for each in resumed), resumed
        case = {"free": free, "budget": budget, "mirror": mirror, "loses_a_host": hosts != _SAME}
        yield case | figures | {"redone_steps": last - resumed[0]["resumed"]}
        for disk in (*site.folder.glob("disk-*"), site.store):
            shutil.rmtree(disk, ignore_errors=True)


def _of_writing(running: Job) -> dict[str, Any]:
    written = 0
    for process in psutil.Process(running.pods[0].process.pid).children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            written += process.io_counters().write_bytes
    return {
        "stall_seconds": median(running.slowest("stall")[2:]),
        "outcomes": " ".join(each["outcome"] for each in running.said("outcome") if each["rank"] == 0),
        "shares_written_a_step": written / running.site.share / _STEPS,
        "peak_shares": running.peak_shares,
    }
