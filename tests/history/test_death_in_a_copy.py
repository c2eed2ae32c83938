"""A job dies in the middle of a snapshot's copy. Random faults seldom bring that about with no excuse for a loss."""

import os
import subprocess
import sys
import time
from pathlib import Path
from types import SimpleNamespace
from typing import cast

import msgspec
import pytest
from hosted import Hosted

from history import record
from history.check import check
from history.planted import plant
from history.record import SNAP, Entry, Launch, Line
from history.snapshots import SnapshotRank

RUN, HOSTS = f"steps{SNAP}", ["host-0"]


def note(path: Path, event: Entry) -> None:
    event.at = time.monotonic()
    with path.open("ab") as file:
        file.write(msgspec.json.encode(event) + b"\n")


@pytest.mark.parametrize("bug", ["", "snapshot-overwrites-the-last"])
def test_the_checker_sees_whether_the_snapshot_before_is_lost(tmp_path: Path, bug: str) -> None:
    if bug:
        plant(bug, tmp_path / "planted")
    search_path = os.pathsep.join([str(tmp_path / "planted"), str(Path(__file__).parents[1]), *sys.path])
    job = Launch(0, RUN, HOSTS, 2, [None], [1, 2], timeout=120, program="crashes", mirror=False, aim="a death")
    reader, path = Launch(1, RUN, HOSTS, 2, [None], [], timeout=120), tmp_path / "history.jsonl"
    with Hosted(tmp_path / "store", tmp_path / "logs", PYTHONPATH=search_path) as hosted:
        for launch in job, reader:
            note(path, launch)
            subprocess.run([sys.executable, "-m", __name__, hosted.store, path, msgspec.json.encode(launch)])
            note(path, record.Gone(launch.number, 0))
    history = msgspec.json.Decoder(Entry).decode_lines(path.read_bytes())
    assert [(each.step, each.status) for each in history if isinstance(each, record.Decided)] == [(1, "staged")]
    assert [each.launch for each in history if isinstance(each, record.Left)] == [1]
    assert {each.promise for each in check(history)} == ({"rescue"} if bug else set())


if __name__ == "__main__":
    line = SimpleNamespace(send=lambda event: note(Path(sys.argv[2]), event))
    SnapshotRank(msgspec.json.decode(sys.argv[3], type=Launch), 0, cast(Line, line)).work(sys.argv[1])
