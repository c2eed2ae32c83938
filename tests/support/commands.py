"""Runs `shardline` as an operator would."""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from typing import Any

from harness import PATIENCE, Cluster


def argv(cluster: Cluster, *words: object) -> list[str]:
    return [sys.executable, "-m", "shardline", *map(str, words), "--store", cluster.store]


@contextlib.contextmanager
def serving(cluster: Cluster, *words: object, **options: Any) -> Iterator[subprocess.Popen[bytes]]:
    """One more server, which is killed at the end. The options are Popen's."""
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as memory,  # a killed agent leaves its snapshots there
        subprocess.Popen(
            argv(cluster, *words), **{"env": {"SHARDLINE_MEMORY_DIR": memory, **os.environ}} | options
        ) as server,
    ):
        try:
            yield server
        finally:
            server.kill()


def shardline(cluster: Cluster, *words: object, exits: int = 0, **env: str) -> str:
    """Return what it printed: its result if it succeeds, and otherwise its complaint too."""
    done = subprocess.run(argv(cluster, *words), capture_output=True, text=True, timeout=PATIENCE, env=os.environ | env)
    assert done.returncode == exits, done.stdout + done.stderr
    assert "Traceback" not in done.stderr, done.stderr
    return done.stdout + done.stderr * bool(exits)


def shardline_json(cluster: Cluster, *words: object) -> Any:
    return json.loads(shardline(cluster, *words, "--json"))
