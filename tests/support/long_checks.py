"""Runs every long fault check that fits on one machine, side by side, and ends with a table of them.

This is `make faults`, which is sized for 32 cores, and `make faults-short`, which is sized for 20 minutes on 16.
Each check runs once, and its output goes to a log of its own.
"""

import argparse
import os
import secrets
import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

_ROOT = Path(__file__).resolve().parents[2]
_SUMMARY_CHARACTERS_MAX = 100
_DIFFERENTIAL = ".venv-trainers/bin/pytest", "--numprocesses", "6", "tests/trainers", "-k", "differential"
_RARE_BUGS = "-m", "simulation", "planted", "stale-surveys-trusted", "stranger-elected", "--no-cases", "--seeds=10000"
_PROPERTIES = "-m", "pytest", "-m", "hypothesis", "--hypothesis-profile=random", "tests"
_IDLY = "chrt", "--idle", "0"
_SHORT_SEEDS = 1000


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
    history = partial(_history, out, faults)

    def soak(name: str, *options: str) -> Check:
        return Check(name, [sys.executable, "-m", "benchmarks.failures.soak", "--saves", str(saves), *options])

    return [
        [[_simulator(first)], [Check("planted-bugs", [*_IDLY, sys.executable, *_RARE_BUGS, f"--first={first}"])]],
        [
            [history("history-seed-1", first + 1, ["sqlite", "etcd"] * 3)],
            [history("history-seed-3", first + 3, ["sqlite", "etcd"] * 3, "--outages", "3")],
            [history("history-domains", first + 1, ["domains-sqlite", "domains-etcd"] * 3, "--low-limits")],
            [history("history-serverless", first + 1, ["folder", "bucket"] * 3)],
            [history("history-local-disks", first + 1, ["sqlite", "folder", "bucket"] * 2, "--local-disks")],
            [
                *_trainers_and_properties(first, 96),
                soak("soak-sqlite"),
                soak("soak-warm", "--warm"),
                soak("soak-etcd", "--etcd", "3"),
            ],
        ],
    ]


def short_lanes(out: Path, first: int) -> list[Lane]:
    """It has one store of each kind. It lacks the soaks, which need their length, and the search for planted bugs."""
    return [
        [[_simulator(first, f"SEEDS={_SHORT_SEEDS}")]],
        [
            [
                _history(out, 75, "history-outage", first + 1, ["sqlite"], "--outages", "1", "--outage-seconds", "60"),
                _history(out, 75, "history-domains", first + 2, ["domains-etcd"], "--low-limits"),
            ],
            [
                _history(out, 50, "history-folder", first + 3, ["folder"]),
                _history(out, 50, "history-bucket", first + 4, ["bucket"]),
            ],
            _trainers_and_properties(first, 6),
        ],
    ]


def _simulator(first: int, *settings: str) -> Check:
    argv = [*_IDLY, "make", "--silent", "--no-print-directory", "simulate", f"FIRST={first}", *settings]
    return Check("simulator", argv)


def _history(out: Path, faults: int, name: str, seed: int, stores: Sequence[str], *options: str) -> Check:
    argv = [sys.executable, "-m", "history", "run", "--out", str(out / name), "--faults", str(faults)]
    return Check(name, [*argv, "--seed", str(seed), "--catalogs", ",".join(stores), *options])


def _trainers_and_properties(first: int, seeds: int) -> list[Check]:
    return [
        Check("trainers", ["env", f"SHARDLINE_DIFFERENTIAL_SEEDS={first}:{seeds}", *_DIFFERENTIAL]),
        Check("properties", [sys.executable, *_PROPERTIES, f"--hypothesis-seed={first}"]),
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
    parser.add_argument("--short", action="store_true", help="a fixed choice of shorter checks")
    parser.add_argument("--first", type=int, help="is added to every seed; by default it is drawn anew")
    parser.add_argument("--out", type=Path, default=_ROOT / "build" / "faults" / time.strftime("%Y%m%d-%H%M%S"))
    options = parser.parse_args()
    out, first = options.out.resolve(), secrets.randbelow(10**9) if options.first is None else options.first
    print(f"To run these seeds again, give FIRST={first}.")
    return run_all(short_lanes(out, first) if options.short else lanes(out, options.faults, options.saves, first), out)


if __name__ == "__main__":
    sys.exit(main())
