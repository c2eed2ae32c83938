from typing import Any

import numpy as np

from shardline.format.tables import dump_columns
from shardline.format.values import pack_value
from shardline.limits import EXTENT_BYTES
from shardline.plan.restore.pieces import Pieces
from shardline.protocol.agent_api import BlocksReady, Placed, RestorePlan
from shardline.rpc.host_channel import SharedMemory
from shardline.worker.restore import RestoreTarget


def test_a_plain_value_that_is_too_large_for_one_item_of_numpy_is_restored() -> None:
    """A value of 1.875 GiB is padded to 2 GiB. This one is nearly all padding, which spares the test more copies."""
    size, packed, window = 1 << 31, pack_value(("a", "b")), SharedMemory.create("test", EXTENT_BYTES)
    window.view[: len(packed)] = packed
    state: dict[str, Any] = {"documents": ()}
    target = RestoreTarget(state, 0, 1, 1)
    pieces = Pieces(*(np.array([each]) for each in (0, [0], [1], 0, [size], size)))
    target.begin(RestorePlan(1, dump_columns(pieces)), window)
    target.copy(BlocksReady([Placed(start, start + EXTENT_BYTES, 0) for start in range(0, size, EXTENT_BYTES)]))
    target.finish()
    assert state["documents"] == ("a", "b")
