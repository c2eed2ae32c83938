"""Each benchmark runs once at a tiny size. Its figures must be there, and may have any value.

journal/checks/benchmarks-in-ci.md lists the modes that are left out.
"""

import importlib
import re
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

import pytest
from history.isolation import is_possible

ROOT = Path(__file__).parents[3]


class Tiny(NamedTuple):
    options: str
    prints: str
    """A pattern that the output must have."""
    goals: str = ""
    """A name in benchmarks/goals.py. Its command is run, with the options after it."""
    judges_speed: bool = False
    """It exits with 1 after a miss, so `prints` must reach its last line."""
    has_own_network: bool = False


RANKS = "--gib 0.004 --writers 1x1 --readers 1x2 --restores 1"
JOB = "--gib 0.016 --writers 4"
RUNS = {
    "failures.notice": Tiny("--rows all --stores folder --megabytes 1", '"redone": ', has_own_network=True),
    "full_count": Tiny("--model dense --writers 8 --size 4MiB --restores 2", r"On 12: out of storage[^|]*\| \d"),
    "peers": Tiny(f"{RANKS} --saves 2 --no-seaweedfs", "Seconds lost a day", "peers"),
    "ratios": Tiny("--scale 0.001 --ranks 4 --tries 1", "tiny: A job that loads", "resume"),
    "rivals.dcp_planning": Tiny("--writers 4 --readers 6 --tensors 3", r'"coordinator_seconds": \d'),
    "scale": Tiny(
        "--writers 32 --readers 24 --names 3000 --hosts-per-rack 2 --nodes 4 --processes 1"
        " --snapshots 1 --commits 1 --rest-seconds 0.1",
        "to join 24 and plan",
        "scale",
    ),
    "scale.columns": Tiny("--size 1GB --writers 8 --readers 16 --processes 1", r'"requests": [1-9]'),
    "scale.fleet": Tiny(
        "--writers 4 --ranks-per-host 1 --hosts-per-rack 1 --snapshots 1 --nodes 4 --probe-seconds 0.1",
        r"(?s)Restored and found right \(GB\) \| \d.*\| GetBlocks \| [1-9]",
    ),
    "scale.headroom": Tiny("--writers 16", r'"host_planning_cpu_seconds": \d'),
    "scale.intake": Tiny("--size 1GB --writers 8 --readers 16 --processes 1", '"broadcast": false', "intake"),
    "scale.many_names_call": Tiny(
        "--layers 1 --steps 2", r"torchtitan snapshot .*\ndetached .*\nnumpy .* mean of \d", judges_speed=True
    ),
    "scale.owners": Tiny("", r"\A3072 .*\n6144 .*\n12288 .*\n\Z", "owners"),
    "scale.real_size": Tiny(
        "--writers 32 --disks 1 --servers 10 --runs 1 --kept 2 --processes 1 --no-whole",
        r"(?s)kept, over that \| \d.*load average at the end",
        judges_speed=True,
    ),
    "scale.repair": Tiny("--kept-per-run 1 --seconds 5", r'"fragments_per_second": [1-9]'),
    "scale.planning": Tiny("--writers 32 --names 3000", r"\A32 ranks, .* CPU s\n\Z"),
    "scale.trees": Tiny("--writers 32 --names 3000", r"\A.* names.*\n(.*for the walk\n){2}\Z"),
    "speed.broadcast": Tiny("--hosts 2 --mib 4 --runs 1", r"faster link \(s\): mean \d", has_own_network=True),
    "speed.capped": Tiny(
        f"{JOB} --mbit 800 --readers 3 --workers-per-host 2", r'"restore_of_limit": \d', has_own_network=True
    ),
    "speed.data_path": Tiny("--gib 0.016 --repeats 2", '"way": "nodes"', "data_path", has_own_network=True),
    "speed.link": Tiny("--hosts 4 --gib 0.01 --streams 2", '"each": "GB"'),
    "speed.degraded": Tiny(f"{JOB} --mbit 800 --readers 2 --fault slow", r'"restore_ratio": \d', has_own_network=True),
    "speed.dense_restore": Tiny(
        "--hosts 2 --mib 4 --runs 1", "of the hosts' links", "dense_restore", judges_speed=True, has_own_network=True
    ),
    "speed.device_calls": Tiny("--tensors 40 --runs 2 --launches 100", "added to a step"),
    "speed.device_restore": Tiny("--device cpu --gb 0.002 --repeats 1", "DCP .* GB/s", "device_restore"),
    "speed.diff": Tiny("--size 1MB --tensors 4", "diff of equal steps"),
    "speed.figures": Tiny("--size 1MB --repeats 1", "diverged"),
    "speed.first_commit": Tiny("--repeats 1", "after the coordinator's agent is killed", "first_commit"),
    "speed.hardware": Tiny(f"commit {JOB}", '"node_cpu_seconds_per_gb"', "hardware"),
    "speed.host_disk": Tiny("--mib 8 --tries 1", "read: "),
    "speed.mirror": Tiny("--size 8MiB --mirrors 3", r"\d missed", "mirror", judges_speed=True),
    "speed.transfer": Tiny("--megabytes 1", "import", "transfer"),
    "tenant": Tiny(
        "--rows kills --free 200 --ways snapshot --store folder --megabytes 2",
        r"(?s)killed for memory \| 0 of 1, 0 unfinished.*Seconds lost a day: \d",
        has_own_network=True,
    ),
}
RUN_ELSEWHERE = {"failures", "failures.soak", "lost_time", "rivals.trainer_torchtitan", "speed.interfaces"}
NO_BENCHMARKS = {"__main__", "failures.drill", "lost_time.job", "lost_time.rank", "plot"}


@pytest.mark.parametrize("program", RUNS)
def test_a_tiny_run_prints_its_figures(program, monkeypatch):
    if (tiny := RUNS[program]).has_own_network and not is_possible():
        pytest.skip("It needs network namespaces.")
    monkeypatch.syspath_prepend(ROOT)
    goals = importlib.import_module("benchmarks.goals")
    benchmark = goals.BENCHMARKS[tiny.goals] if tiny.goals else goals.Benchmark(program)
    _, *words = f"{benchmark.command} {tiny.options}".split()
    done = subprocess.run([sys.executable, *words], cwd=ROOT, capture_output=True, text=True)
    assert done.returncode in (0, int(tiny.judges_speed)), done.stdout + done.stderr
    assert re.search(tiny.prints, done.stdout), done.stdout + done.stderr
    assert [goal.title for goal in benchmark.goals if not goal.figure(done.stdout)] == [], done.stdout


def test_no_benchmark_is_left_out():
    paths = [path for path in ROOT.glob("benchmarks/**/*.py") if '__name__ == "__main__"' in path.read_text()]
    modules = [".".join(path.relative_to(ROOT / "benchmarks").with_suffix("").parts) for path in paths]
    assert {each.removesuffix(".__main__") for each in modules} == {*RUNS, *RUN_ELSEWHERE, *NO_BENCHMARKS}
