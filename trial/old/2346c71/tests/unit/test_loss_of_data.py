"""A read reports lost data only on a node's word about the fragment itself."""

import asyncio
import errno
from types import SimpleNamespace
from typing import Any

import pytest

from shardline import errors
from shardline.format.records import SaveId
from shardline.format.segments import Segment
from shardline.node.disk import Disk
from shardline.protocol.coordinator_api import Placement
from shardline.protocol.node_api import Fragment
from shardline.storage.reader import SegmentReader

SAVE, SEGMENT = SaveId("run", 1), Segment(1, 100, 2, 1)


def error_of_a_read(from_nodes: Exception) -> BaseException:
    async def call(*_: object, **__: object) -> None:
        raise from_nodes

    client: Any = SimpleNamespace(call=call)
    placement = Placement(SEGMENT, [(index, str(index)) for index in range(SEGMENT.width)])
    with pytest.raises(errors.ShardlineError) as raised:
        asyncio.run(SegmentReader(client).read(SAVE, placement, SEGMENT.blocks, memoryview(bytearray(SEGMENT.size))))
    return raised.value


@pytest.mark.parametrize("kind", [errors.InternalError, errors.AuthenticationError, errors.VersionError])
def test_a_node_s_own_trouble_is_no_loss(kind: type[Exception]) -> None:
    assert isinstance(error_of_a_read(kind("trouble")), errors.UnavailableError)


@pytest.mark.parametrize(
    ("number", "is_loss"), [(errno.EMFILE, False), (errno.ENOMEM, False), (errno.EIO, True), (errno.ENOENT, True)]
)
def test_a_failed_read_of_a_file_is_a_loss_unless_the_node_was_short_of_something(number: int, is_loss: bool) -> None:
    def read_ranges(*_: object) -> None:
        raise OSError(number, "it failed")

    disk: Any = SimpleNamespace(_files=SimpleNamespace(read_ranges=read_ranges), _path=str, _mark_damaged=str)
    with pytest.raises(errors.ShardlineError) as raised:
        Disk.read_records(disk, Fragment(SAVE, SEGMENT, 0), SEGMENT.blocks, memoryview(b""))
    assert isinstance(error_of_a_read(raised.value), errors.DataLossError if is_loss else errors.UnavailableError)
