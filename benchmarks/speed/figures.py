"""What the tensors' figures add to a commit, from the end of the local copy to the outcome.

    python -m benchmarks.speed.figures [--store FOLDER] [--size 1GB] [--repeats 15]

One rank commits the same bytes in turn as floats and as integers, of which no figures are taken. The mix is Adam's:
a bfloat16 weight and three float32 for each parameter. Prints a line of JSON for each state.
"""

import argparse
import json
import os
import secrets
import statistics
import tempfile
import time
from typing import Any

import ml_dtypes
import numpy as np

from shardline import Checkpointer
from shardline.cli.options import parse_size
from shardline.rpc.config import check_store
from shardline.rpc.host_channel import stop_agent

HOST = "figures"
STATES = {
    "mix": ["bfloat16", "float32", "float32", "float32"],
    "bfloat16": ["bfloat16"],
    "float8": ["float8_e4m3fn"],
    "diverged": ["bfloat16", "float32", "float32", "float32"],
}


def state_of(name: str, size: int) -> dict[str, Any]:
    dtypes = [np.dtype(getattr(ml_dtypes, each, each)) for each in STATES[name]]
    count = size // 100 // sum(each.itemsize for each in dtypes)
    values = np.full(count, np.nan) if name == "diverged" else np.random.default_rng(0).standard_normal(count)
    kinds = [values.astype(each) for each in dtypes]
    return {f"layer{layer}.{kind}": array for layer in range(100) for kind, array in enumerate(kinds)}


def measure(store: str, name: str, size: int, repeats: int) -> dict[str, object]:
    floats = state_of(name, size)
    states = {"with": floats, "without": {key: each.view(f"u{each.itemsize}") for key, each in floats.items()}}
    seconds: dict[str, list[float]] = {"with": [], "without": []}
    with Checkpointer(store, secrets.token_hex(4), rank=0, world_size=1, launch="only", host=HOST, keep_last=1) as ckpt:
        for step in range(2 * repeats + 2):
            which = ("with", "without", "without", "with")[step % 4]
            save, began = ckpt.save(step, states[which]), time.monotonic()
            assert save.wait().status == "committed"
            seconds[which].append(round(time.monotonic() - began, 4))
            time.sleep(0.3)  # for the last step to be deleted
    medians = {which: statistics.median(each[1:]) for which, each in seconds.items()}
    ranges = {f"range {which}": [min(each[1:]), max(each[1:])] for which, each in seconds.items()}
    return {"state": name, **medians, "share": round(1 - medians["without"] / medians["with"], 3), **ranges}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--store", help="By default, a temporary folder.")
    parser.add_argument("--size", type=parse_size, default="1GB")
    parser.add_argument("--repeats", type=int, default=15)
    parser.add_argument("--states", nargs="+", choices=STATES, default=STATES)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        os.environ.update(SHARDLINE_ADDRESS="lo", SHARDLINE_LOG_DIR=folder)
        store = check_store(options.store or f"{folder}/store")
        try:
            for name in options.states:
                print(json.dumps(measure(store, name, options.size, options.repeats)), flush=True)
        finally:
            stop_agent(store, HOST)


if __name__ == "__main__":
    main()
