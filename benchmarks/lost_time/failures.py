"""Runs a scaled job for each failure. They mostly sleep, so they run side by side."""

import json
import os
import random
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

from benchmarks.lost_time.job import Orders
from benchmarks.lost_time.model import FROM_STORAGE, TARGETS, Loss

ROOT = Path(__file__).parents[2]


def draw(targets: list[str], restores: list[str], count: int, seed: int) -> Iterator[tuple[str, str, str, float]]:
    """Spread a kind's failures evenly over a step, from a random start. The rarer kinds get fewer."""
    for target in targets:
        failures, chance = TARGETS[target].failures, random.Random(seed)
        for kind in sorted(failures.keys() - {FROM_STORAGE}):
            parts = count if failures[kind] >= sum(failures.values()) / 6 else -(-count // 2)
            start = chance.random()
            yield from ((target, each, kind, (start + part) / parts) for each in restores for part in range(parts))


def measure(targets: list[str], restores: list[str], count: int, seed: int, folder: Path) -> dict[str, list[Loss]]:
    """Return the losses under keys such as "first held host". Raise if any job breaks down or gets a wrong byte."""
    losses: dict[str, list[Loss]] = {}
    with ExitStack() as stack:
        jobs = []
        for number, failure in enumerate(draw(targets, restores, count, seed)):
            log = stack.enter_context((folder / f"{number}.log").open("w+"))
            orders = json.dumps(Orders(*failure, str(folder / str(number))))
            command = [sys.executable, "-m", "benchmarks.lost_time.job", orders]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": log, "text": True}
            job = stack.enter_context(subprocess.Popen(command, env=os.environ | {"PYTHONPATH": str(ROOT)}, **pipes))
            stack.callback(job.terminate)
            jobs.append((" ".join(failure[:3]), job, log))
        for _, job, _ in jobs:
            job.stdout.readline()
        for _, job, _ in jobs:
            job.stdin.close()
        for key, job, log in jobs:
            answer = job.stdout.read()
            if job.wait():
                log.seek(0)
                raise RuntimeError(f"A job of {key!r} has broken down:\n{log.read()[-1500:]}")
            losses.setdefault(key, []).append(Loss(*json.loads(answer)))
    return losses
