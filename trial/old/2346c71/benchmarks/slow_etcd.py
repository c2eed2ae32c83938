"""Seconds that the store's operations take while every fdatasync of all three etcd members is delayed. Needs strace.

python benchmarks/slow_etcd.py SECONDS
"""

import argparse
import contextlib
import subprocess
import time
from collections.abc import Iterator

import numpy as np
from failover import PATIENCE, leader, store_on_etcd

from shardline.local import LocalStore


@contextlib.contextmanager
def slow_disks(local: LocalStore, seconds: float) -> Iterator[None]:
    members = [f"--attach={each.pid}" for each in local.processes if each.role == "etcd"]
    delay = f"--inject=fdatasync:delay_enter={round(seconds * 1e6)}"
    # Only the write-ahead logs are delayed: a write waits for those alone.
    logs = [f"--trace-path={path}" for path in local.dir.glob("*/member/wal/*.wal")]
    with subprocess.Popen(["strace", "-fqq", "-o/dev/null", "--trace=fdatasync", delay, *logs, *members]) as tracer:
        try:
            time.sleep(1)
            yield
        finally:
            tracer.terminate()


@contextlib.contextmanager
def timed(what: str) -> Iterator[None]:
    started = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - started:.1f} s", flush=True)


def main(seconds: float) -> None:
    state = {"w": np.arange(1 << 20)}
    with store_on_etcd(timeout=PATIENCE) as (local, ckpt):

        def save(step: int) -> None:
            if (outcome := ckpt.save(step, state).wait(PATIENCE)).status != "committed":
                raise SystemExit(outcome.reason)

        save(1)
        with slow_disks(local, seconds):
            for step in (2, 3):
                with timed(f"save {step}"):
                    save(step)
            local.kill(leader(local))
            with timed("from the leader's death until its successor serves"):
                ckpt.steps()
            with timed("save 4"):
                save(4)
            with timed("restore"):
                ckpt.restore(state)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("seconds", type=float, help="the delay of each fdatasync")
    main(parser.parse_args().seconds)
