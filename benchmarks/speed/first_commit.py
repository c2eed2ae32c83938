"""How long a new user waits: from the start of a script to its first commit in an empty folder, and to its exit.

    python -m benchmarks.speed.first_commit [--store s3://bucket/prefix] [--repeats 5]

Each repeat has a new store and no agent. The script then runs again, first with its agent alive and then without.
Last, a job of three hosts loses the agent that coordinates it, and the next commit is timed.
"""

import argparse
import json
import os
import secrets
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from shardline import Checkpointer
from shardline.catalog.run_log import RunLog
from shardline.hosting.seats import unpack_seat
from shardline.objects.opening import open_objects
from shardline.rpc.host_channel import stop_agent
from shardline.runtime.tasks import run_on_new_loop

HOSTS = ["first-commit-0", "first-commit-1", "first-commit-2"]
SCRIPT = f"""
import secrets, sys, time
import numpy as np
from shardline import Checkpointer

state = {{"weights": np.zeros(1 << 20, np.float32)}}
with Checkpointer(sys.argv[1], "run", rank=0, world_size=1, launch=secrets.token_hex(8), host="{HOSTS[0]}") as ckpt:
    step = ckpt.restore(state) or 0
    assert (state["weights"] == step).all() and step == int(sys.argv[2])
    state["weights"] += 1
    ckpt.commit(step + 1, state)
    print(time.time())
"""


def run_script(store: str, step: int) -> tuple[float, float]:
    began = time.time()
    committed = float(subprocess.check_output([sys.executable, "-c", SCRIPT, store, str(step)]))
    return committed - began, time.time() - began


def commit_after_a_takeover(store: str) -> float:
    def join(rank: int) -> Checkpointer:
        return Checkpointer(store, "job", rank=rank, world_size=len(HOSTS), launch="only", host=HOSTS[rank])

    with ThreadPoolExecutor(len(HOSTS)) as threads:
        ranks = list(threads.map(join, range(len(HOSTS))))
        list(threads.map(lambda ckpt: ckpt.commit(1, {"weights": np.ones(9)}), ranks))
        seat = unpack_seat(run_on_new_loop(RunLog(open_objects(store), "job").newest()).seat)
        assert seat
        stop_agent(store, seat.host)
        began = time.monotonic()
        list(threads.map(lambda ckpt: ckpt.commit(2, {"weights": np.ones(9)}), ranks))
        seconds = time.monotonic() - began
        list(threads.map(Checkpointer.close, ranks))
    return seconds


def measure(store: str) -> dict[str, float]:
    try:
        seconds = dict(zip(["first commit", "exit"], run_script(store, 0), strict=True))
        seconds["second run's commit"] = run_script(store, 1)[0]
        stop_agent(store, HOSTS[0])
        seconds["third run's commit, with no agent"] = run_script(store, 2)[0]
        return seconds | {"commit after the coordinator's agent is killed": commit_after_a_takeover(store)}
    finally:
        for host in HOSTS:
            stop_agent(store, host)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--store", help="New stores are made below this one. By default, in a temporary folder.")
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    found = defaultdict[str, list[float]](list)
    with tempfile.TemporaryDirectory() as folder:
        os.environ.update(SHARDLINE_ADDRESS="lo", SHARDLINE_LOG_DIR=folder)
        for _ in range(options.repeats):
            for name, seconds in measure(f"{options.store or folder}/{secrets.token_hex(4)}").items():
                found[name].append(round(seconds, 3))
    for name, values in found.items():
        print(json.dumps({"case": name, "median": statistics.median(values), "seconds": values}))


if __name__ == "__main__":
    main()
