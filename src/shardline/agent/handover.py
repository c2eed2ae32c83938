"""Gives a host back to its service agent, after workers have started an agent of their own in its absence.

The workers' agent passes each worker's open socket to the service. The worker does not connect again, and what it has
sent meanwhile waits in that socket. So no save is lost, even if the worker dies at that moment.
"""

import asyncio
import contextlib
import os
import socket

import msgspec

from shardline.agent.launch import HostLaunch
from shardline.limits import CONTROL_SECONDS
from shardline.protocol import agent_api as api
from shardline.rpc.host_channel import Channel, SharedMemory, unix_socket

_DECODER = msgspec.msgpack.Decoder(api.AgentTraffic)


async def is_answering(address: str) -> bool:
    """A service that is paused, or that dies as it starts, must not be given workers."""
    with contextlib.suppress(OSError), unix_socket() as sock:
        _connect(sock, address).send(api.GetTraffic())
        async with asyncio.timeout(CONTROL_SECONDS):
            return bool(await asyncio.get_running_loop().sock_recv(sock, 1))
    return False


def hand_over(launch: HostLaunch, address: str) -> None:
    """Move all the workers at once. If the service has just died, they see their sockets close, and connect again."""
    refusals = launch.saves.refusals
    for worker in launch.present():
        with contextlib.suppress(OSError), unix_socket() as sock:
            adopt = api.Adopt(api.Hello(launch.id, worker.member), refusals)
            _connect(sock, address).send(adopt, SharedMemory(os.dup(worker.channel.fd)))
            refusals = []
        worker.channel.close()
    launch.workers.clear()  # or the coordinator would be told that they have left


def _connect(sock: socket.socket, address: str) -> Channel[api.AgentTraffic]:
    sock.setblocking(False)
    sock.connect(address)
    return Channel(sock, _DECODER)  # which checks that the service is our own user's
