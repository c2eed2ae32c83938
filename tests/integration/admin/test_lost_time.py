"""The benchmark of the seconds lost a day runs from end to end, and its arithmetic is right."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from history.isolation import is_possible

COMMAND, ROOT = (sys.executable, "-m", "benchmarks.lost_time"), Path(__file__).parents[3]


def run(*arguments):
    return subprocess.run([*COMMAND, *map(str, arguments)], cwd=ROOT, capture_output=True, text=True, timeout=540)


def printed(*arguments):
    done = run(*arguments)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout.splitlines()[-1])


def test_calls_are_timed_in_a_training_loop(tmp_path):
    options = "--ways", "snapshot", "--worker-gb", 0.003, "--ranks", 1, "--count", 2, "--dir", tmp_path
    _, _, in_call, worst, *_ = printed("calls", *options)["calls"]["snapshot"]
    assert 0 < in_call <= worst


def test_the_comparison_of_replicas_is_timed(tmp_path):
    found = printed("replicas", "--replica-gb", 0.01, "--ranks", 1, "--count", 2, "--dir", tmp_path)["replicas"]
    assert len(found) == 4 and min(found[:3]) > 0


@pytest.mark.skipif(not is_possible(), reason="It needs network namespaces.")
def test_a_job_loses_a_host_and_resumes_from_a_snapshot(tmp_path):
    options = "--targets", "trial", "--restores", "held", "--count", 1, "--dir", tmp_path
    ((redone, _),) = printed("failures", *options)["failures"]["trial held host"]
    assert redone is not None


def test_a_day_adds_up(tmp_path):
    costs = {"snapshot": [90, 0, 3, 4, 1, 1, *[0] * 4], "dcp_blocking": [500, 0, 400, 400, 0, 200, *[0] * 4]}
    losses = {
        "first held workers": [[10, 0.8]],
        "first held host": [[20, 3.8]],
        "first held many": [[None, 8.8]],
    }
    (path := tmp_path / "lines").write_text(
        json.dumps({"calls": costs, "failures": losses, "replicas": [100, 10, 1, 3]})
    )
    done = run("report", path)
    # 4,320 calls of 5 ms. 1.58 * 10 + 0.4 * 20 + 0.02 * 637 are redone, and 1.58 * 2 + 0.4 * 5 + 0.02 * 10 are waits.
    assert '"held")` | 22 | 37 | 5 | 64 |' in done.stdout and "every 200 s | 216 | 274 | 0 | 490 |" in done.stdout
    # A device reads and writes 2.44 GB and reads 26 GB at 4,000 GB/s, which adds 7.72 ms. The host marks 26 GB in 26.
    assert "| On an accelerator | 46 | 37 | 5 | 88 |" in done.stdout and "host's memory | 134 |" in done.stdout
    assert done.returncode == 0


def test_the_headline_counts_the_leader_the_agents_rate_and_the_tenant(tmp_path):
    failures = {f"second held {kind}": [[10, 4]] for kind in ("workers", "host", "rack", "regrowth")}
    lines = [
        {"calls": {"snapshot": [90, 0, 3, 4, 1, 1, *[0] * 4]}, "failures": failures, "replicas": [100, 10, 1, 5.28]},
        {"writers": 16384, "join_seconds": 2, "restore_plan_seconds": 5},
        {"way": "peer", "GB/s": 7, "agent": 1, "peer": 1},
        {"row": "notice", "faster": 6, "restores": "held", "redone_steps": 1, "restore_seconds": 10},
    ]
    (path := tmp_path / "lines").write_text("\n".join(map(json.dumps, lines)))
    done = run("report", path)
    # A call takes 10 ms. Eight cores move 4 GB/s, so 12 restores take 7 + 4 + 13 s, and 8 mirrors are 1.9 s older.
    # The weekly restart from storage redoes 398 s, and waits for 7 + 98.
    assert "| 16,384 writers | 43 | 192 | 303 | 538 | 450 MISSED |" in done.stdout
    # Two restores from the disks take 60 s each, and 9 in 14 days from the bucket take 374.
    assert "| A tenant | 315 | 991 | 360 | 1,666 | 1,200 MISSED |" in done.stdout
    assert "disks (s) | 60 | measured |" in done.stdout and "bucket (s) | 374 | assumed |" in done.stdout
    assert done.returncode == 1


@pytest.mark.skipif(not is_possible(), reason="It needs network namespaces.")
def test_one_command_runs_every_part():
    done = run("all", "--trial")
    assert "| A tenant | " in done.stdout, done.stdout + done.stderr
    for key in "calls", "replicas", "peer", "restore_plan_seconds", "trial held host", "plain_copy_seconds":
        assert f'"{key}"' in done.stdout
