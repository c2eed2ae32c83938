"""Seconds from the start of a new leader to a finished restore, with dead nodes or full disks; and a small commit.

python benchmarks/dead_nodes.py
"""

import argparse
import contextlib
import os
import resource
import statistics
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np

from shardline import Checkpointer, UnavailableError
from shardline.local import LocalStore
from shardline.rpc.host_channel import stop_agent

NODES, REPEATS, COMMITS, PATIENCE = 12, 3, 200, 30.0
LEADER = "coordinator-0"
STATE = {"w": np.arange(48_000)}


@contextlib.contextmanager
def store() -> Iterator[LocalStore]:
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="shardline-dead-nodes-")))
        local = stack.enter_context(LocalStore(folder, nodes=NODES))
        os.environ.update(local.env, SHARDLINE_LOG_DIR=str(folder / "logs"), SHARDLINE_WARM="False")
        stack.callback(stop_agent, local.store, "host")
        yield local


def launch(local: LocalStore) -> Checkpointer:
    name = uuid.uuid4().hex
    return Checkpointer(local.store, "run", rank=0, world_size=1, launch=name, host="host", timeout=PATIENCE)


def commit(local: LocalStore, steps: range) -> list[float]:
    times = []
    with launch(local) as job:
        for step in steps:
            started = time.monotonic()
            if (outcome := job.save(step, STATE).wait(PATIENCE)).status != "committed":
                raise SystemExit(outcome.reason)
            times.append(time.monotonic() - started)
    return times


def restore(local: LocalStore) -> None:
    with launch(local) as job:
        job.restore({"w": np.zeros_like(STATE["w"])})


def two_die_earlier(local: LocalStore) -> None:
    for name in ("node-2", "node-8"):
        local.kill(name)
    time.sleep(5)


def two_die_with_the_leader(local: LocalStore) -> None:
    for name in (LEADER, "node-2", "node-8"):
        local.kill(name)


def nine_die_one_by_one(local: LocalStore) -> None:
    for number in range(9):
        local.kill(f"node-{number}")
        time.sleep(3)
        commit(local, range(2 + number, 3 + number))


def no_disk_takes_writes(local: LocalStore) -> None:
    for number in range(NODES):
        resource.prlimit(local.process(f"node-{number}").pid, resource.RLIMIT_FSIZE, (0, 0))
    restore(local)


def outage_after(fault: Callable[[LocalStore], None]) -> float:
    with store() as local:
        commit(local, range(1, 2))
        time.sleep(2)  # for repair to complete the stripes
        fault(local)
        local.kill(LEADER)
        started = time.monotonic()
        local.start(LEADER)
        try:
            restore(local)
        except UnavailableError:
            return float("inf")
        return time.monotonic() - started


def main() -> None:
    with store() as local:
        print(f"a commit of 384 kB: {1000 * statistics.median(commit(local, range(COMMITS))):.1f} ms", flush=True)
    for fault in (two_die_earlier, two_die_with_the_leader, nine_die_one_by_one, no_disk_takes_writes):
        times = [outage_after(fault) for _ in range(REPEATS)]
        print(f"{fault.__name__}: {statistics.median(times):.1f} s ({min(times):.1f} to {max(times):.1f})", flush=True)


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter).parse_args()
    main()
