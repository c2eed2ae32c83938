"""A restore that discards a snapshot returns only once that news is with the agent."""

import errno
import secrets
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any
from unittest import mock

import numpy as np
import pytest
from harness import PATIENCE, Cluster, eventually, split, tensor_of

from shardline.errors import LaunchError, NotSavedError
from shardline.protocol import agent_api as api


@pytest.mark.parametrize("raises_on_rank_0", [True, False])
def test_a_worker_that_cannot_say_that_its_restore_returns_asks_again(healthy: Cluster, raises_on_rank_0: bool) -> None:
    with healthy.launch(run := secrets.token_hex(8), 2) as job, ThreadPoolExecutor(1) as thread:
        job.commit(1)
        snapshots = job.each(lambda ckpt: ckpt.snapshot(2, {"w": split(tensor_of(2), ckpt.rank, 2)}))
        assert all(each.wait().status in ("held", "staged") for each in snapshots)
        link, no_memory = job.ranks[1]._link, OSError(errno.ENOBUFS, "No buffer space available")
        channel = link._channel
        assert channel is not None
        send = channel.send

        def fail_at_the_news(message: Any, *arguments: Any, **options: Any) -> None:
            if isinstance(message, api.RestoreDone):
                channel.socket.shutdown(socket.SHUT_RDWR)  # so that it cannot say that it hangs up either
                raise no_memory
            send(message, *arguments, **options)

        def connect_later() -> Any:
            may_connect.wait(PATIENCE)
            return connect()

        may_connect, connect = threading.Event(), link._finder.connect
        if raises_on_rank_0:
            with pytest.raises(ZeroDivisionError), job.ranks[0].pin():
                raise ZeroDivisionError
        else:
            assert job.ranks[0].restore({"w": np.zeros_like(tensor_of(1))}) == 1
        with (
            mock.patch.object(link._finder, "connect", connect_later),
            mock.patch.object(channel, "send", fail_at_the_news),
        ):
            restoring = thread.submit(job.ranks[1].restore, {"w": np.zeros_like(tensor_of(1))})
            eventually(lambda: link._channel is None)
            if raises_on_rank_0:
                eventually(lambda: healthy.steps(run) == [1, 2])
            may_connect.set()
        if raises_on_rank_0:
            with pytest.raises(LaunchError, match="nothing was rolled back"):
                restoring.result()
        else:
            assert restoring.result() == 1 and healthy.steps(run) == [1]


@pytest.mark.xfail(strict=True, raises=LookupError, reason="A signal can raise after the restore's last message.")
@pytest.mark.parametrize("after", ["ask_to_return", "tell_of_restore"])
def test_a_rollback_that_a_signal_ends_at_its_last_moment_keeps_the_snapshot(healthy: Cluster, after: str) -> None:
    with suppress(NotSavedError), healthy.launch(run := secrets.token_hex(8), 1) as job:
        job.commit(1)
        ckpt = job.ranks[0]
        assert ckpt.snapshot(2, {"w": tensor_of(2)}).wait().status in ("held", "staged")
        step = getattr(ckpt._link, after)

        def exit_afterwards(*arguments: Any) -> None:
            step(*arguments)
            time.sleep(1)  # for the leader to hear of it
            raise SystemExit

        with mock.patch.object(ckpt._link, after, exit_afterwards), pytest.raises(SystemExit):
            ckpt.restore({"w": np.zeros_like(tensor_of(1))})
    if healthy.steps(run) != [1, 2]:
        raise LookupError("The restore has raised, and has discarded the snapshot.")
