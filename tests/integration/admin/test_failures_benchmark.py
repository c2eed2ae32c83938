"""The benchmark of failures runs from end to end."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from history.isolation import is_possible


@pytest.mark.skipif(not is_possible(), reason="It needs network namespaces.")
def test_a_job_loses_a_rack_and_resumes_from_a_snapshot(tmp_path):
    command = [sys.executable, "-m", "benchmarks.failures", "trial", "--count", "1", "--keep", tmp_path]
    done = subprocess.run(command, cwd=Path(__file__).parents[3], capture_output=True, text=True, timeout=300)
    assert done.returncode == 0 and "trial: worst" in done.stdout, done.stderr
    events = map(json.loads, (tmp_path / "trial-0/new.jsonl").read_text().splitlines())
    steps = [event["step"] for event in events if event["kind"] == "restored"]
    assert len(steps) == 4 and min(steps) > 0, "Only step 0 was committed before the failure."
