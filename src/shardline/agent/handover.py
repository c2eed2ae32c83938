"""Gives a host back to its service agent, after workers have started an agent of their own in its absence.

The workers' agent passes each worker's open socket to the service. The worker does not connect again, and what it has
sent meanwhile waits in that socket. So no save is lost, even if the worker dies at that moment.
"""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator

import msgspec

from shardline.agent.launch import HostLaunch
from shardline.errors import AuthenticationError
from shardline.limits import CONTROL_SECONDS
from shardline.protocol import agent_api as api
from shardline.rpc import host_proof
from shardline.rpc.host_channel import Channel, SharedMemory, unix_socket

_DECODER = msgspec.msgpack.Decoder(api.Greeting)


@contextlib.asynccontextmanager
async def connections(address: str, token: str, count: int) -> AsyncIterator[list[Channel[api.Greeting]]]:
    """Yield that many connections to the service, or none.

    A service that is paused, that dies as it starts or that lacks the token must not be given workers.
    """
    with contextlib.ExitStack() as sockets:
        channels = []
        try:
            async with asyncio.timeout(CONTROL_SECONDS):
                for _ in range(count):
                    await host_proof.greet_agent(sock := sockets.enter_context(unix_socket()), address, token)
                    channels.append(Channel(sock, _DECODER))  # which checks that the service is our own user's
        except (OSError, AuthenticationError):
            channels = []
        yield channels


def hand_over(launch: HostLaunch, channels: list[Channel[api.Greeting]]) -> None:
    """Move all the workers at once. If the service has just died, they see their sockets close, and connect again."""
    refusals, past = launch.saves.endings.refusals, launch.saves.endings.past
    archive = launch.archiver.settings if launch.archiver else None
    for worker, channel in zip(launch.present(), channels, strict=False):
        with contextlib.suppress(OSError):
            hello = api.Hello(launch.id, worker.member, worker.clock_offset, archive, past, settings=worker.settings)
            adopt = api.Adopt(hello, refusals)
            channel.send(adopt, SharedMemory(os.dup(worker.channel.fd)))
            refusals = []
        worker.channel.close()
    launch.workers.clear()  # or the coordinator would be told that they have left
