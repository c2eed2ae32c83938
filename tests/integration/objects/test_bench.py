"""`shardline bench` on a folder and on a bucket."""

import json
import subprocess
import sys

import pytest
from hosted import Hosted


def test_hosts_write_and_read_each_replicated_byte_once(place, tmp_path):
    options = "--size 16MiB --writers 8 --readers 12 --workers-per-host 4 --saves 2 --threads --json"
    with Hosted(place, tmp_path / "logs"):
        command = [sys.executable, "-m", "shardline", "bench", "--store", place + "/", *options.split()]
        report = json.loads(subprocess.check_output(command))
    (_, save), (restore,) = report["saves"], report["restores"]
    assert save["stored_files"] == 3
    assert save["stored_bytes"] == pytest.approx(save["unique_bytes"], rel=0.02)
    assert restore["storage_bytes_out"] == pytest.approx(restore["unique_bytes"], rel=0.1)
    assert restore["delivered_bytes"] > 1.3 * restore["unique_bytes"]
