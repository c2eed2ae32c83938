"""Times `shardline diff` against reading both steps, in a folder whose files are in the page cache.

    python -m benchmarks.speed.diff [--size 4GB] [--tensors 400]

Every item differs between the steps, which is the most work. The mix is Adam's: a bfloat16 weight and three float32 for
each parameter. Each command is a new process, and the agent runs already. Prints a line of JSON, in seconds.
"""

import argparse
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import ml_dtypes
import numpy as np

from shardline import Checkpointer
from shardline.cli.options import parse_size
from shardline.rpc.config import check_store
from shardline.rpc.host_channel import stop_agent

RESTORE_BOTH = """
import sys, numpy as np, shardline
with shardline.Checkpointer(sys.argv[1], "run", rank=0, world_size=1, launch="read", read_only=True) as ckpt:
    state = {name: np.empty(*each) for name, each in ckpt.describe().tensors.items()}
    ckpt.restore(state, 2), ckpt.restore(state, 1)
"""


def save_two_steps(store: str, size: int, tensors: int) -> None:
    dtypes, rng = [ml_dtypes.bfloat16, np.float32, np.float32, np.float32], np.random.default_rng(0)
    with Checkpointer(store, "run", rank=0, world_size=1, launch="write") as ckpt:
        for step in (1, 2):
            values = rng.standard_normal(size * 4 // 14 // tensors, np.float32)
            kinds = [values.astype(each) for each in dtypes]
            state = {f"layer{number // 4}.{number % 4}": kinds[number % 4] for number in range(tensors)}
            assert ckpt.save(step, state).wait().status == "committed"


def seconds_of(*words: object, exits: int = 0) -> float:
    began = time.monotonic()
    done = subprocess.run(list(map(str, words)), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    assert done.returncode == exits and "Traceback" not in done.stderr, done.stderr
    return round(time.monotonic() - began, 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--size", type=parse_size, default="4GB")
    parser.add_argument("--tensors", type=int, default=400)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        os.environ.update(SHARDLINE_ADDRESS="lo", SHARDLINE_LOG_DIR=folder, SHARDLINE_WARM="False")
        store, verb = check_store(f"{folder}/store"), (sys.executable, "-m", "shardline")
        try:
            save_two_steps(store, options.size, options.tensors)
            seconds_of("cat", *(files := list(Path(store).glob("run/saves/*/*"))))
            seconds = {
                "cat": seconds_of("cat", *files),
                "restore both": seconds_of(sys.executable, "-c", RESTORE_BOTH, store),
                "diff": seconds_of(*verb, "diff", "run", 1, 2, "--store", store, exits=1),
                "diff of equal steps": seconds_of(*verb, "diff", "run", 1, 1, "--store", store),
                "show": seconds_of(*verb, "show", "run", "--store", store),
                "report": seconds_of(*verb, "report", "run", "--out", f"{folder}/page.html", "--store", store),
            }
        finally:
            stop_agent(store, socket.gethostname())
    print(json.dumps({"bytes a step": options.size, "tensors": options.tensors, **seconds}))


if __name__ == "__main__":
    main()
