"""A plain value may be larger than an item of NumPy's. What cannot be packed is refused by its name.

The large buffers here are never touched, so they take no memory.
"""

import pytest

from shardline import InvalidInputError, Keyed, PerRank
from shardline.worker.copy_thread import CopyThread
from shardline.worker.save import staging


@pytest.fixture
def stager():
    yield staging.Stager(0, 1, thread := CopyThread())
    thread.close()


def test_a_value_of_2_gib_gets_its_box(stager, monkeypatch):
    monkeypatch.setattr(staging, "pack_plain", lambda *_: bytes(2 << 30))
    _, _, copy_plan = stager._copy_plan_for({"buffer": b""})
    assert copy_plan.held.itemsize.tolist() == [2 << 30]


@pytest.mark.parametrize("wrap", [lambda each: each, PerRank, lambda each: Keyed(0, each)])
def test_bytes_of_4_gib_are_refused_by_name(stager, wrap):
    with pytest.raises(InvalidInputError, match=r"'buffer(\.0)?' cannot be saved, since .* less than 4 GiB"):
        stager.plan({"buffer": wrap(bytes(4 << 30))}, 1)
