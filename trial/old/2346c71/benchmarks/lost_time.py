"""The seconds that each accelerator loses in a day, with PyTorch DCP and with each way of using Shardline.

    python benchmarks/lost_time.py                                    # 15 minutes, 32 cores, 100 GB, 40 GB of disk
    python benchmarks/lost_time.py --failures 1 --worker-gb 0.1 --out /tmp/lost_time.json    # a small trial
    python benchmarks/lost_time.py --show benchmarks/results/lost_time.json

It first measures what a call costs the trainer, at the real 2.44 GB a worker. Then jobs of real processes train, are
killed at random moments, and resume on another layout with every byte checked. Their time, sizes and links are scaled
together, so that a step, a mirror, a commit, a restart and the interval between commits keep their real ratios. They
mostly sleep, so they run side by side, each in a network namespace of its own. Needs torch, `unshare` and `tc`.

The store's own timers do not scale. At a speed-up of 5, the 2 s until a partner uploads count as 10 s, and the 10 s
until a host is given up count as 50 s. Both still fit into the restart, and at a higher speed-up they do not.
"""

import json
import math
import random
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path
from statistics import mean, median
from tempfile import TemporaryDirectory
from typing import Annotated

import lost_time_stalls
import typer
from lost_time_job import Loss
from lost_time_model import COMMIT, RESTART, WEIGHTS, WORKER_GB, Failure, Losses, System, Traffic, draw_failures
from lost_time_report import Results, report

from shardline.bench.job import unwind_on_signals

HERE = Path(__file__).parent
_JOB_SECONDS = 2200
"""About how much of the real job's time each scaled job plays through."""
_STAGGER_SECONDS = 0.7
"""Between the starts of jobs, so that those which are starting do not slow the others."""


def deal(failures: list[Failure], seed: int) -> list[list[Failure]]:
    """Share the failures among jobs that take about equally long."""

    def seconds(job: list[Failure]) -> float:
        return sum(failure.after + RESTART + COMMIT for failure in job)

    jobs: list[list[Failure]] = [[] for _ in range(min(len(failures), math.ceil(seconds(failures) / _JOB_SECONDS)))]
    for failure in sorted(failures, key=lambda failure: -failure.after):
        min(jobs, key=seconds).append(failure)
    for number, job in enumerate(jobs):
        random.Random(seed + number).shuffle(job)
    return jobs


def run_jobs(systems: dict[str, System], results: Results, folder: Path) -> None:
    traffic: defaultdict[str, list[Traffic]] = defaultdict(list)
    losses: defaultdict[str, list[Loss]] = defaultdict(list)
    with ExitStack() as stack:
        running = []
        for name, system in sorted(systems.items(), key=lambda named: -named[1].interval):
            for number, failures in enumerate(
                deal(draw_failures(system, results.failures, results.seed), results.seed)
            ):
                (home := folder / f"{name}-{number}").mkdir()
                orders: dict[str, object] = {"system": asdict(system), "failures": failures, "folder": str(home)}
                orders |= {"speedup": results.speedup, "seed": results.seed + number}
                log = stack.enter_context((home / "log").open("w"))
                command = [sys.executable, str(HERE / "lost_time_job.py"), json.dumps(orders)]
                job = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log))
                stack.callback(job.terminate)
                running.append((name, job, home / "log"))
                time.sleep(_STAGGER_SECONDS)
        print(f"{len(running)} jobs are training and failing", file=sys.stderr)
        for name, job, log_path in running:
            output, _ = job.communicate()
            if job.returncode:
                print(f"A job of {name!r} has broken down:\n{log_path.read_text()[-3000:]}", file=sys.stderr)
                results.broken_jobs += 1
                continue
            its_traffic, its_losses = json.loads(output)
            traffic[name].append(its_traffic)
            losses[name] += map(Loss._make, its_losses)
    for name in systems:
        results.traffic[name] = Traffic._make(map(median, zip(*traffic[name], strict=True)))
        results.losses[name] = {kind: summary([each for each in losses[name] if each.kind == kind]) for kind in WEIGHTS}


def summary(losses: list[Loss]) -> Losses:
    _, redone, waits, transfers, rescues = zip(*losses, strict=True)
    return Losses(len(losses), mean(redone), max(redone), mean(waits), max(waits), mean(transfers), max(rescues))


def main(
    failures: Annotated[int, typer.Option(min=1, help="Of each kind, for each system.")] = 10,
    speedup: Annotated[float, typer.Option(help="How much faster than the real job the scaled ones run.")] = 5,
    worker_gb: Annotated[float, typer.Option(help="Each worker's state while the stalls are measured.")] = WORKER_GB,
    seed: int = 0,
    parent: Annotated[Path | None, typer.Option("--dir", help="A folder on the disk to use.")] = None,
    out: Annotated[Path, typer.Option(help="Where the measurements go.")] = HERE / "results/lost_time.json",
    show: Annotated[Path | None, typer.Option(help="Report on these measurements, and make none.")] = None,
) -> None:
    """Exits with 1 if a limit is missed."""
    unwind_on_signals()
    if not show:
        results = Results(failures, speedup, worker_gb, seed)
        for way in lost_time_stalls.CALLS:
            with TemporaryDirectory(prefix="lost-time-", dir=parent) as folder:
                results.stalls[way] = lost_time_stalls.measure(way, worker_gb, Path(folder))
            print(f"{way}: {results.stalls[way]}", file=sys.stderr)
        with TemporaryDirectory(prefix="lost-time-", dir=parent) as folder:
            run_jobs(results.systems(), results, Path(folder))
        results.write(out)
    text, is_met = report(Results.read(show or out))
    print(text)
    raise typer.Exit(0 if is_met else 1)


if __name__ == "__main__":
    typer.run(main)
