"""Workers read from a folder by themselves what only they want, and the agent takes over if that goes wrong."""

from pathlib import Path

import numpy as np
import pytest

from shardline.errors import DataLossError
from shardline.native import direct_io
from shardline.rpc.host_channel import agent_traffic
from shardline.worker.restore.blocks import RestoreTarget

WHOLE = np.arange(6 << 20, dtype=np.uint32).reshape(-1, 1024)


@pytest.fixture
def ways(folder, monkeypatch):
    def copy_and_note(target, fill, file):
        found.add("lent" if fill.loan else "window")
        copy(target, fill, file)

    found, copy = set(), RestoreTarget.copy
    monkeypatch.setattr(RestoreTarget, "copy", copy_and_note)
    with folder.launch("run", 2) as job:
        job.commit(1, WHOLE)
    return found


def restore_whole(folder, ranks):
    copies = [np.zeros_like(WHOLE) for _ in range(ranks)]
    with folder.launch("run", ranks, 1, "reader") as job:
        job.each(lambda ckpt: ckpt.restore({"w": copies[ckpt.rank]}))
    assert all(np.array_equal(copy, WHOLE) for copy in copies)


@pytest.mark.parametrize(("ranks", "expected"), [(1, "lent"), (2, "window")])
def test_only_blocks_that_several_workers_want_pass_through_the_agent(folder, ways, ranks, expected):
    restore_whole(folder, ranks)
    assert ways == {expected}
    assert WHOLE.nbytes <= agent_traffic(folder.store, "reader-0").bytes_in < 1.1 * WHOLE.nbytes


def test_a_worker_whose_reads_fail_gets_the_same_from_the_agent(folder, ways, monkeypatch):
    def fail(*_):
        raise OSError("Input/output error")

    monkeypatch.setattr(direct_io, "read_ranges_of", fail)
    restore_whole(folder, 1)
    assert ways == {"lent", "window"}


@pytest.mark.parametrize(("harm", "says"), [("flip", "damaged near byte"), ("cut", "cut short"), ("remove", "missing")])
def test_a_harmed_segment_is_named(folder, ways, harm, says):
    segment = max(Path(folder.store).glob("run/saves/*/*"), key=lambda path: path.stat().st_size)
    data = bytearray(segment.read_bytes())
    data[len(data) // 2] ^= 1
    segment.unlink() if harm == "remove" else segment.write_bytes(data[: len(data) // 2] if harm == "cut" else data)
    with pytest.raises(DataLossError, match=says):
        restore_whole(folder, 1)
