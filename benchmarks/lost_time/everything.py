"""Runs each benchmark that gives the three targets' days an input."""

import os
import subprocess
import sys
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

_ROOT = Path(__file__).parents[2]
_AGENT = "speed.data_path --dir /dev/shm --congestion cubic --way peer"
_TENANT = "tenant --megabytes 900"

STAGES = (
    ["lost_time calls --ways snapshot,dcp_blocking --count 5"],
    ["lost_time replicas --replica-gb 2 --count 16"],
    [f"{_AGENT} --gib 6 --repeats 4"],
    [
        "lost_time failures --restores held --count 3 --seed {seed}",
        f"{_TENANT} --rows notice --restores held --faster 6",
        f"{_TENANT} --rows little --faster 6",
        f"{_TENANT} --rows plain memory --free 1.2 --store folder --step-seconds 2 --disk-seconds 0",
    ],
    ["scale.headroom --writers 2048 --writers 16384"],
)
"""What times a processor has the machine to itself. The jobs that mostly wait for capped links run side by side.
The last one fills every core, and is the first to break down if the machine is short of them."""

TRIAL = (
    ["lost_time calls --ways snapshot --worker-gb 0.003 --ranks 1 --count 2"],
    ["lost_time replicas --replica-gb 0.01 --ranks 1 --count 2"],
    [f"{_AGENT} --gib 0.016 --repeats 2"],
    ["scale.headroom --writers 16"],
    ["lost_time failures --restores held --count 1 --seed {seed} --targets trial"],
    ["tenant --megabytes 2 --rows plain --store folder --disk-seconds 0"],
)


def measure(stages: Sequence[list[str]], seed: int) -> Iterator[str]:
    """Yield the lines of JSON that they print. If one breaks down, raise once the others of its stage have ended."""
    for commands in stages:
        with ThreadPoolExecutor(len(commands)) as threads:
            runs = list(threads.map(partial(_run, seed=seed), commands))
        yield from (line for run in runs for line in run.stdout.splitlines() if line.startswith("{"))
        for run in runs:
            run.check_returncode()


def _run(command: str, seed: int) -> subprocess.CompletedProcess[str]:
    words = f"-m benchmarks.{command.format(seed=seed)}".split()
    sys.stderr.write(f"$ python {' '.join(words)}\n")
    environment = os.environ | {"PATH": os.pathsep.join([str(Path(sys.executable).parent), *os.get_exec_path()])}
    return subprocess.run([sys.executable, *words], cwd=_ROOT, env=environment, stdout=subprocess.PIPE, text=True)
