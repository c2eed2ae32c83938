"""What TLS costs: a commit and a cold restore with and without it, alternately.

python benchmarks/tls.py --gib 2 --rounds 3
"""

import contextlib
import json
import os
import re
import statistics
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import typer

from shardline.bench.job import BenchJob, BenchSettings, own_store, unwind_on_signals
from shardline.bench.machines import Machines
from shardline.bench.workload import Model, Workload, WorkloadLayout


def make_certificates(folder: Path) -> Path:
    """With the commands in the documentation."""
    page = (Path(__file__).parents[1] / "docs/security.md").read_text()
    script = "".join(re.findall(r"```sh\n(.*?)```", page, re.DOTALL))
    env = os.environ | {"NAME": "localhost", "IP": "127.0.0.1"}
    subprocess.run(["sh", "-ec", script], cwd=folder, env=env, check=True, capture_output=True)
    return folder / "localhost"


@contextlib.contextmanager
def encrypting(is_on: bool) -> Iterator[None]:
    """Turn TLS on or off for the processes that start within this block."""
    with tempfile.TemporaryDirectory() as folder:
        certificates = str(make_certificates(Path(folder))) if is_on else ""
        with mock.patch.dict(os.environ, SHARDLINE_TLS=certificates):
            yield


def measure(settings: BenchSettings) -> dict[str, float]:
    with own_store() as store, BenchJob(settings, store, Machines(), lambda _: None, count_traffic=False) as job:
        save, restore = job.save()[-1], job.restore(WorkloadLayout(24))
    figures = {}
    for name, step in (("commit", save), ("restore", restore)):
        figures[f"{name}_seconds"] = step[f"{name}_seconds"]
        figures[f"{name}_cpu_seconds"] = step["nodes_cpu_seconds"] + step["agents_cpu_seconds"]
    return figures


def main(gib: float = 2, rounds: int = 3) -> None:
    """16 workers save and 24 restore. Prints a line of JSON for each run, and then the medians and their ratios."""
    unwind_on_signals()
    settings = BenchSettings(Workload(Model.DENSE, int(gib * 2**30), writers=16), readers=(), saves=2, keep_last=1)
    runs: dict[str, list[dict[str, float]]] = {"plain": [], "tls": []}
    for mode in list(runs) * rounds:
        with encrypting(mode == "tls"):
            runs[mode].append(measure(settings))
        _print(mode, runs[mode][-1])
    plain, tls = ({name: statistics.median(run[name] for run in each) for name in each[0]} for each in runs.values())
    _print("plain, median", plain)
    _print("tls, median", tls)
    _print("tls over plain", {name: tls[name] / plain[name] for name in plain})


def _print(label: str, figures: dict[str, float]) -> None:
    print(json.dumps({"of": label} | {name: round(value, 2) for name, value in figures.items()}), flush=True)


if __name__ == "__main__":
    typer.run(main)
