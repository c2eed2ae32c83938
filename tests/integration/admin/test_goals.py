"""`python -m benchmarks` shows only what a benchmark has printed. The figures here are made up."""

import subprocess
import sys
from pathlib import Path

TWO_RUNS = """\
$ one command  # 1111111
| Median (worst) | Plain files | dcp.save | Shardline |
| --- | --- | --- | --- |
| Commit (s) | 1.00 (9.00) | 3.00 (9.00) | 1.00 (9.00) |
$ another  # 2222222
| Median (worst) | Shardline | dcp.save | Plain files |
| Commit (s) | 2.00 (9.00) | 2.00 (9.00) | 1.60 (9.00) |
"""


def show(results, *words, exits=0):
    command = [sys.executable, "-m", "benchmarks", "--results", results, *words]
    done = subprocess.run(command, cwd=Path(__file__).parents[3], capture_output=True, text=True)
    assert done.returncode == exits, done.stderr
    return " ".join(done.stdout.split())


def test_without_results_no_goal_is_met_or_missed(tmp_path):
    shown = show(tmp_path)
    assert "not measured" in shown and not {"met", "MISSED"} & set(shown.split())


def test_the_worst_run_decides_and_each_run_is_named(tmp_path):
    (tmp_path / "peers_folder.txt").write_text(TWO_RUNS)
    shown = show(tmp_path, "peers_folder")
    assert "plain writes >= 0.9 0.9 0.8 2 MISSED" in shown and "dcp.save >= 1 2 1 2 met" in shown
    assert "one command # 1111111" in shown and "another # 2222222" in shown


def test_a_mistyped_name_runs_nothing(tmp_path):
    show(tmp_path, "--run", "owners", "typo", exits=2)
    assert not list(tmp_path.glob("*.txt"))
