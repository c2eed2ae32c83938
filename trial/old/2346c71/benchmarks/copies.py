"""What comparing declared replicas costs a worker, and what it finds. It needs no store.

python benchmarks/copies.py
"""

import argparse
import math
import time
from collections.abc import Callable
from typing import Any
from unittest import mock

import numpy as np
import torch

from shardline import Shard
from shardline.limits import KIB, MIB
from shardline.plan import fingerprints
from shardline.torch.tensors import OnDevice
from shardline.worker.copy_thread import CopyThread
from shardline.worker.staging import Stager

OPTIONS: dict[str, dict[str, float]] = {
    "samples alone": {"BUDGET_BYTES": 0},
    "samples and the budget": {"BUDGET_BYTES": fingerprints.BUDGET_BYTES},
    "everything": {"BUDGET_BYTES": math.inf},
}
STATES = {  # how many replicated boxes, their size, their replicas, and the bytes of the rank's own
    "an eighth of the real size": (38, 82 * MIB, 64, 245 * MIB),
    "the 4 GiB benchmark": (100, 1680 * KIB, 4, 215 * MIB),
    "many small replicas": (3000, 64 * KIB, 64, 215 * MIB),
}
ROWS, COLUMNS, STEPS = 10_240, 4096, range(0, 20_000, 100)


def on_device(array: Any) -> OnDevice:
    return OnDevice(torch.from_numpy(array))


def describe_stall(state: dict[str, Shard]) -> str:
    """Report the least CPU time of 21 saves, which other programs disturb less than they do the wall time."""
    stager, times = Stager(0, 1, CopyThread()), []
    stager.prepare(state)
    for step in range(21):
        started = time.thread_time()
        copy = stager.plan(state, step)
        if copy.from_devices:  # which also hashes what it has fetched
            copy.from_devices(math.inf)
        assert copy.parts.run(math.inf)
        copied = time.thread_time()
        copy.whole_boxes.fingerprints(copy.hash_modes, step, math.inf)
        times.append((time.thread_time() - started, time.thread_time() - copied))
    return "{:.1f} ms in all, {:.1f} ms of hashing".format(*1000 * np.min(times, axis=0))


def measure_stalls() -> None:
    for name, (count, size, replicas, own_size) in STATES.items():
        arrays, own = [np.ones((size // 4096, 2048), np.int16) for _ in range(count)], np.ones(own_size, np.uint8)
        homes: dict[str, Callable[[Any], Any]] = {"host": np.asarray, "torch's copy": on_device}
        for where, home in homes.items():
            state = {
                f"w{number}": Shard(home(array), array.shape, (0, 0), 0, replicas)
                for number, array in enumerate(arrays)
            } | {"own": Shard(home(own), own.shape, (0,))}
            for option, limits in OPTIONS.items():
                with mock.patch.multiple(fingerprints, **limits):  # type: ignore[call-overload]
                    print(f"{name}, {where}, {option}: {describe_stall(state)}")


def measure_detection() -> None:
    chance, same = np.random.default_rng(0), np.zeros((ROWS, COLUMNS), np.int16)
    patterns: dict[str, Any] = {
        "3% of the rows": chance.choice(ROWS, ROWS * 3 // 100, replace=False),
        "0.1% of the rows": chance.choice(ROWS, ROWS // 1000, replace=False),
        "16 adjacent rows": slice(5000, 5016),
        "one row": 5000,
        "one column": (slice(None), 1000),
        "1% of the items": chance.random(same.shape) < 0.01,
        "one item": (5000, 1000),
    }
    stager = Stager(0, 1, CopyThread())

    def fingerprint(array: Any, step: int) -> bytes | None:
        return stager.plan({"w": Shard(array, array.shape, (0, 0), 0, 64)}, step).make(math.inf)

    for name, where in patterns.items():
        other = same.copy()
        other[where] = 1
        found = sum(fingerprint(same, step) != fingerprint(other, step) for step in STEPS)
        print(f"{name}: found by {found} of {len(STEPS)} saves")


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter).parse_args()
    torch.set_num_threads(1)
    measure_stalls()
    measure_detection()
