"""Runs every long fault check that fits on one machine, side by side, and ends with a table of them.

This is `make faults`. It is sized for 32 cores. Each check runs once, and its output goes to a log of its own.
"""

import argparse
import os
import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

_ROOT = Path(__file__).resolve().parents[2]
_SUMMARY_CHARACTERS_MAX = 100
_DIFFERENTIAL = ".venv-trainers/bin/pytest", "--numprocesses", "6", "tests/trainers", "-k", "differential"
_RARE_BUGS = "-m", "simulation", "planted", "stale-surveys-trusted", "stranger-elected", "--no-cases", "--seeds=10000"
_PROPERTIES = "-m", "pytest", "-m", "hypothesis", "--hypothesis-profile=random", "tests"


class Check(NamedTuple):
    name: str
    argv: list[str]


Lane = Sequence[Sequence[Check]]
"""Groups of checks that take turns. The checks of a group run side by side."""


class Result(NamedTuple):
    name: str
    exit_code: int
    seconds: float
    summary: str
    """The last line of its output."""


def lanes(out: Path, faults: int, saves: int, first: int = 0) -> list[Lane]:
    """The lanes run side by side.

    Real processes have deadlines to meet, and the simulator has none, so it gets only the cores that they leave.
    A run of the history checker has six stores and keeps all cores busy, so it has its turn alone.
    """

    def history(name: str, *options: str) -> Check:
        argv = [sys.executable, "-m", "history", "run", "--out", str(out / name), "--faults", str(faults), *options]
        return Check(name, argv)

    def soak(name: str, *options: str) -> Check:
        return Check(name, [sys.executable, "-m", "benchmarks.failures.soak", "--saves", str(saves), *options])

    with_domains = ",".join(["domains-sqlite", "domains-etcd"] * 3)
    idly = "chrt", "--idle", "0"
    simulate = [*idly, "make", "--silent", "--no-print-directory", "simulate", f"FIRST={first}"]
    return [
        [
            [Check("simulator", simulate)],
            [Check("planted-bugs", [*idly, sys.executable, *_RARE_BUGS, f"--first={first}"])],
        ],
        [
            [history("history-seed-1", "--seed", str(first + 1))],
            [history("history-seed-3", "--seed", str(first + 3), "--outages", "3")],
            [history("history-domains", "--seed", str(first + 1), "--catalogs", with_domains, "--low-limits")],
            [history("history-serverless", "--seed", str(first + 1), "--catalogs", ",".join(["folder", "bucket"] * 3))],
            [
                Check("trainers", ["env", f"SHARDLINE_DIFFERENTIAL_SEEDS={first}:96", *_DIFFERENTIAL]),
                Check("properties", [sys.executable, *_PROPERTIES, f"--hypothesis-seed={first}"]),
                soak("soak-sqlite"),
                soak("soak-warm", "--warm"),
                soak("soak-etcd", "--etcd", "3"),
            ],
        ],
    ]


def run_all(checks: Sequence[Lane], out: Path) -> int:
    """Return the exit code. A check that fails stops no other."""
    out.mkdir(parents=True)
    print(f"The logs are in {out}.", flush=True)
    with ThreadPoolExecutor(len(checks)) as threads:
        by_lane = threads.map(lambda lane: [result for group in lane for result in _run_group(group, out)], checks)
        results = [result for lane in by_lane for result in lane]
    width = max(len(name) for name in ["Check", *(result.name for result in results)]) + 2
    print(f"\n{'Check':{width}}{'Result':8}{'Minutes':>7}  Last line")
    for name, exit_code, seconds, summary in results:
        print(f"{name:{width}}{'FAILED' if exit_code else 'passed':8}{seconds / 60:7.1f}  {summary}")
    return int(any(result.exit_code for result in results))


def _run_group(group: Sequence[Check], out: Path) -> list[Result]:
    with ThreadPoolExecutor(len(group)) as threads:
        return list(threads.map(lambda check: _run(check, out / f"{check.name}.log"), group))


def _run(check: Check, log: Path) -> Result:
    search_path = os.pathsep.join(
        filter(None, [str(_ROOT / "tests"), str(Path(__file__).parent), os.environ.get("PYTHONPATH")])
    )
    environment = os.environ | {"PYTHONPATH": search_path, "PYTHONUNBUFFERED": "1"}
    began = time.monotonic()
    with log.open("wb") as file:
        exit_code = subprocess.call(
            check.argv, cwd=_ROOT, env=environment, stdin=subprocess.DEVNULL, stdout=file, stderr=file
        )
    if exit_code in (-signal.SIGINT, 128 + signal.SIGINT):
        raise KeyboardInterrupt  # so that the lane does not go on to its next check
    print(f"{check.name} {'has FAILED' if exit_code else 'has passed'}.", flush=True)
    lines = [line.strip() for line in log.read_text(errors="replace").splitlines()]
    summary = next((line for line in reversed(lines) if line and not line.startswith("make")), "")
    return Result(check.name, exit_code, time.monotonic() - began, summary[:_SUMMARY_CHARACTERS_MAX])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", type=int, default=1000, help="in each run of the history checker")
    parser.add_argument("--saves", type=int, default=1000, help="in each soak")
    parser.add_argument("--first", type=int, default=0, help="is added to every seed")
    parser.add_argument("--out", type=Path, default=_ROOT / "build" / "faults" / time.strftime("%Y%m%d-%H%M%S"))
    options = parser.parse_args()
    out = options.out.resolve()
    return run_all(lanes(out, options.faults, options.saves, options.first), out)


if __name__ == "__main__":
    sys.exit(main())
