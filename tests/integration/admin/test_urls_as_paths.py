"""No verb takes a URL for a local folder."""

import subprocess
import sys
from pathlib import Path

import pytest
from harness import PATIENCE, Cluster


@pytest.mark.parametrize(
    "words",
    [
        "export to-a-url URL",
        "import URL run",
        "report to-a-url --out URL",
        "bench --dir URL",
        "up --dir URL",
        "node --domain here --dir URL --listen 127.0.0.1:0",
        "coordinator --dir URL --listen 127.0.0.1:0",
    ],
)
def test_a_url_is_refused(healthy: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, words: str) -> None:
    if not healthy.steps("to-a-url"):
        with healthy.launch("to-a-url", 1) as job:
            job.commit(1)
    monkeypatch.setenv("SHARDLINE_STORE", healthy.store)
    command = [sys.executable, "-m", "shardline", *words.replace("URL", "s3://bucket/x").split()]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=PATIENCE)
    assert done.returncode == 2 and "s3://bucket/x is a URL" in done.stderr
    assert not list(tmp_path.iterdir())
