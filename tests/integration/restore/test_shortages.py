"""A restore on a host that is short of descriptors or memory fills every byte or raises, and does so in time."""

import asyncio
import errno
import os
import socket
import time
from collections.abc import Callable
from typing import Any
from unittest import mock

import msgspec
import numpy as np
import pytest
from harness import PATIENCE, Cluster, tensor_of

from shardline import Shard, ShardlineError, UnavailableError, linux
from shardline.agent.worker_channel import WorkerChannel
from shardline.protocol import agent_api as api
from shardline.rpc.host_channel import Channel, SharedMemory
from shardline.worker.link.agent_client import AgentClient

WHOLE = tensor_of(1, (2048, 2048))
Take = Callable[[AgentClient, Any, SharedMemory | None], None]


def no_descriptor(*_: object) -> int:
    raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))


def test_no_message_follows_one_that_the_agent_could_not_send(monkeypatch: pytest.MonkeyPatch) -> None:
    async def converse(ours: socket.socket, worker: Channel[api.Answer]) -> None:
        channel = WorkerChannel(ours)
        channel.send(first := api.Answer(1, api.Waiting()))
        monkeypatch.setattr(linux, "memfd_create", no_descriptor)
        channel.send(api.Answer(1, api.RestorePlan(1, [(1, bytes(100_000))])))
        channel.send(api.Answer(1, api.BlocksReady([])))
        assert worker.receive() == (first, None)
        with pytest.raises(ConnectionResetError):
            worker.receive()
        worker.send(api.Alive())
        worker.socket.close()
        assert [message async for message, _ in channel.messages()] == [api.Alive()]

    ours, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    with ours, theirs:
        asyncio.run(converse(ours, Channel(theirs, msgspec.msgpack.Decoder(api.Answer))))


def test_memory_is_not_taken_for_the_long_message_whose_descriptor_was_dropped(monkeypatch: pytest.MonkeyPatch) -> None:
    ours, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    with ours, theirs:
        sender, receiver = (Channel(each, msgspec.msgpack.Decoder(api.Answer)) for each in (ours, theirs))
        sender.send(api.Answer(1, api.RestorePlan(1, [(1, bytes(100_000))])), SharedMemory.create("test", 1))
        monkeypatch.setattr(receiver, "_receive_packet", lambda: theirs.recvmsg(100, socket.CMSG_LEN(4)))
        with pytest.raises(OSError, match="Too many open files"):
            receiver.receive()


def restore_in_rounds(cluster: Cluster, run: str, take: Take, timeout: float = PATIENCE) -> None:
    """Restore columns as rows, which takes several plans. `take` gets the messages from the agent first."""
    columns = [Shard(WHOLE[:, at : at + 4], WHOLE.shape, (0, at)) for at in range(0, len(WHOLE), 4)]
    with cluster.launch(run, 1) as job:
        job.ranks[0].commit(1, {"w": columns})
    target = np.zeros_like(WHOLE)
    rows = [Shard(target[at : at + 4], WHOLE.shape, (at, 0)) for at in range(0, len(WHOLE), 4)]
    with cluster.launch(run, 1, read_only=True) as job, pytest.MonkeyPatch.context() as patch:
        patch.setattr(job.ranks[0]._chooser, "_timeout", timeout)
        patch.setattr(AgentClient, "_take", take)
        job.ranks[0].restore({"w": rows})
    assert np.array_equal(target, WHOLE)


def is_a(kind: type, message: object) -> bool:
    return isinstance(message, api.Answer) and isinstance(message.content, kind)


@pytest.mark.parametrize("fault", ["message", "window"])
def test_a_restore_raises_if_a_plan_or_its_window_is_lost(healthy: Cluster, fault: str) -> None:
    take, plans = AgentClient._take, []

    def lose(link: AgentClient, message: Any, memory: SharedMemory | None) -> None:
        if is_a(api.RestorePlan, message):
            plans.append(message)
            if fault == "message" and len(plans) == 2:
                return
        take(link, message, None if fault == "window" else memory)

    with pytest.raises(ShardlineError, match="has not reached" if fault == "message" else "too many open files"):
        restore_in_rounds(healthy, f"lost-{fault}", lose)


def test_a_restore_goes_on_over_many_lost_connections_while_bytes_arrive(healthy: Cluster) -> None:
    take, plans = AgentClient._take, []

    def hang_up_at_each_second_plan(link: AgentClient, message: Any, memory: SharedMemory | None) -> None:
        if is_a(api.RestorePlan, message):
            plans.append(message)
            if len(plans) in (2, 4, 6, 8):
                no_descriptor()
        take(link, message, memory)

    restore_in_rounds(healthy, "many-connections", hang_up_at_each_second_plan)
    assert len(plans) > 4


def test_a_restore_times_out_if_it_loses_its_agent_after_every_plan(healthy: Cluster) -> None:
    take, plans = AgentClient._take, list[float]()

    def hang_up_after_a_plan(link: AgentClient, message: Any, memory: SharedMemory | None) -> None:
        take(link, message, memory)
        if is_a(api.RestorePlan, message):
            plans.append(time.monotonic())
            if len(plans) < 6 or plans[-3] - plans[1] < 15:
                no_descriptor()

    with pytest.raises(UnavailableError, match=r"no bytes.*Too many open files"):
        restore_in_rounds(healthy, "no-headway", hang_up_after_a_plan, timeout=10)


def test_a_window_that_cannot_be_mapped_raises_a_documented_error(healthy: Cluster) -> None:
    with healthy.launch("window-not-mapped", 1) as job:
        job.ranks[0].commit(1, {"w": WHOLE})
        with (
            mock.patch.object(SharedMemory, "mapped", side_effect=OSError(errno.EMFILE, "Too many open files")),
            pytest.raises(UnavailableError, match="Too many open files"),
        ):
            job.ranks[0].restore({"w": np.zeros_like(WHOLE)})
