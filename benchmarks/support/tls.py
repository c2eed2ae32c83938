"""Turns TLS on for a benchmark."""

import contextlib
import os
import re
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from unittest import mock


def make_certificates(folder: Path) -> Path:
    """With the commands in the documentation."""
    page = (Path(__file__).parents[2] / "docs/security.md").read_text()
    script = "".join(block for block in re.findall(r"```sh\n(.*?)```", page, re.DOTALL) if "openssl req" in block)
    env = os.environ | {"NAME": "localhost", "IP": "127.0.0.1"}
    subprocess.run(["sh", "-ec", script], cwd=folder, env=env, check=True, capture_output=True)
    return folder / "localhost"


@contextlib.contextmanager
def encrypting(is_on: bool) -> Iterator[None]:
    """Turn TLS on or off for the processes that start within this block."""
    with tempfile.TemporaryDirectory() as folder:
        certificates = str(make_certificates(Path(folder))) if is_on else ""
        with mock.patch.dict(os.environ, SHARDLINE_TLS=certificates):
            yield
