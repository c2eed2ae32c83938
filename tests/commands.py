"""Runs `shardline` as an operator would."""

import json
import os
import subprocess
import sys
from typing import Any

from harness import PATIENCE, Cluster


def argv(cluster: Cluster, *words: object) -> list[str]:
    cluster.host(os.uname().nodename)
    return [sys.executable, "-m", "shardline", *map(str, words), "--store", cluster.store]


def shardline(cluster: Cluster, *words: object, exits: int = 0, **env: str) -> str:
    """Return what it printed: its result if it succeeds, and otherwise its complaint too."""
    done = subprocess.run(argv(cluster, *words), capture_output=True, text=True, timeout=PATIENCE, env=os.environ | env)
    assert done.returncode == exits, done.stdout + done.stderr
    assert "Traceback" not in done.stderr, done.stderr
    return done.stdout + done.stderr * bool(exits)


def shardline_json(cluster: Cluster, *words: object) -> Any:
    return json.loads(shardline(cluster, *words, "--json"))
