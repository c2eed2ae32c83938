"""The planners' own count shows what `broadcast` saves a host."""

import json
import subprocess
import sys
from pathlib import Path


def test_with_broadcast_a_host_takes_in_at_most_twice_its_share():
    command = [sys.executable, "-m", "benchmarks.scale.intake", "--size=20GB", "--writers=8", "--readers=64"]
    output = subprocess.check_output([*command, "--processes=1"], cwd=Path(__file__).parents[3], timeout=300)
    without, shared = (json.loads(line)["mean_over_share"] for line in output.splitlines())
    assert 1 <= shared <= 2 < without
