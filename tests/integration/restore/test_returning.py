"""A restore keeps the held snapshot, whatever happens as it returns."""

import errno
import secrets
import socket
from typing import Any
from unittest import mock

import numpy as np
import pytest
from harness import Cluster, tensor_of

from shardline.protocol import agent_api as api


@pytest.mark.parametrize("loses_its_agent", [False, True])
def test_a_rollback_that_a_signal_ends_at_its_last_moment_keeps_the_snapshot(
    healthy: Cluster, loses_its_agent: bool
) -> None:
    with healthy.launch(run := secrets.token_hex(8), 1) as job:
        job.commit(1)
        ckpt = job.ranks[0]
        assert ckpt.snapshot(2, {"w": tensor_of(2)}).wait().status == "held"
        channel, end_restore = ckpt._link._channel, ckpt._protocol.end_restore
        send = channel.send

        def fail_at_the_news(message: Any, *arguments: Any, **options: Any) -> None:
            if loses_its_agent and isinstance(message, api.RestoreDone):
                channel.socket.shutdown(socket.SHUT_RDWR)  # so that it cannot say that it hangs up either
                raise OSError(errno.ENOBUFS, "No buffer space available")
            send(message, *arguments, **options)

        def exit_afterwards(*arguments: Any) -> None:
            end_restore(*arguments)
            raise SystemExit

        with (
            mock.patch.object(channel, "send", fail_at_the_news),
            mock.patch.object(ckpt._protocol, "end_restore", exit_afterwards),
            pytest.raises(SystemExit),
        ):
            ckpt.restore({"w": np.zeros_like(tensor_of(1))})
    healthy.assert_restores(run, 2)
