"""A server's lasting task meets an error that nobody expects, and the server works on."""

import asyncio
from typing import Any

import pytest

from shardline.agent.launch import HostLaunch
from shardline.protocol.node_api import Ping, PollNode, PutRecordCopies
from shardline.rpc.client import Client
from shardline.runtime import clock
from simulation.cases.test_cases import finish, start
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action


@pytest.mark.parametrize("kind", [PollNode, PutRecordCopies, Ping])
def test_the_leader_calls_each_node_again_after_a_memory_error(kind: type, monkeypatch: pytest.MonkeyPatch) -> None:
    call, failed, called_again = Client.call, set[str](), set[str]()

    async def fail_once(client: Client, address: str, request: Any, *arguments: Any, **options: Any) -> Any:
        if isinstance(request, kind) and clock.CURRENT.get() is cluster.processes["coordinator0"]:
            if address not in failed:
                failed.add(address)
                raise MemoryError
            called_again.add(address)
        return await call(client, address, request, *arguments, **options)

    async def script() -> None:
        cluster.start_servers()
        await asyncio.sleep(10)
        assert len(called_again) == 3
        assert await finish(start(cluster, History(), Action("save"))) == ["committed"] * 2

    monkeypatch.setattr(Client, "call", fail_once)
    cluster = Cluster(Loop(0), Shape(domains=3))
    cluster.loop.run(script())


def test_an_agent_watches_its_launch_again_after_a_memory_error(monkeypatch: pytest.MonkeyPatch) -> None:
    def fail_once(_: HostLaunch) -> float:
        monkeypatch.undo()
        raise MemoryError

    async def script() -> None:
        cluster.start_servers()
        assert await finish(start(cluster, History(), Action("save"))) == ["committed"] * 2

    monkeypatch.setattr(HostLaunch, "_hold_seconds", fail_once)
    cluster = Cluster(Loop(0), Shape(domains=3))
    cluster.loop.run(script())
