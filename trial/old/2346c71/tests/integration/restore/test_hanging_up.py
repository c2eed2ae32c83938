"""A worker that hangs up on its agent in the middle of a restore says that it will call again."""

import errno
import secrets
import time
from unittest import mock

import numpy as np
from harness import Cluster, eventually, tensor_of

from shardline import Admin


def test_a_worker_that_cannot_send_or_connect_for_a_while_keeps_its_pin(healthy: Cluster) -> None:
    with healthy.launch(run := secrets.token_hex(8), 1, keep_last=1) as job:
        job.commit(1)
        with healthy.launch(run, 1, read_only=True) as reader, reader.ranks[0].pin() as pinned:
            link, no_descriptor = reader.ranks[0]._link, OSError(errno.EMFILE, "Too many open files")
            with mock.patch.object(link._finder, "connect", side_effect=no_descriptor):
                with mock.patch.object(link._channel, "send", side_effect=no_descriptor):
                    eventually(lambda: link._channel is None)  # its next heartbeat fails
                time.sleep(1)  # for the leader to hear of it
                job.commit(2)
                assert [each.step for each in Admin(healthy.store).checkpoints(run)] == [2]
            assert pinned is not None
            pinned.fill(state := {"w": np.zeros_like(tensor_of(1))})
            assert np.array_equal(state["w"], tensor_of(1))
