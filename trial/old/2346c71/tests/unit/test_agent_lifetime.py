"""An agent outlasts a passing shortage, and can always be replaced."""

import asyncio
import contextlib
import errno
import os
import secrets
import signal
import time
from collections.abc import Awaitable, Callable

import pytest

from shardline.agent.save.warm_cache import WarmCache
from shardline.agent.server import Agent
from shardline.rpc.host_channel import agent_address, unix_socket
from shardline.worker import spawn

STORE, TOKEN = "shardline://127.0.0.1:1", "job-token"


async def until(condition: Callable[[], object], running: Awaitable[None]) -> None:
    """Fail if the agent ends first."""
    task = asyncio.ensure_future(running)
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.01)
            assert not task.done(), task.exception()
    task.cancel()


def test_an_agent_without_a_free_descriptor_does_not_exit(monkeypatch: pytest.MonkeyPatch) -> None:
    tries: list[None] = []

    def fail(*_: object) -> None:
        tries.append(None)
        raise OSError(errno.EMFILE, "Too many open files")

    async def main() -> None:
        await until(lambda: tries, Agent(STORE, TOKEN, None, True, "host").run(None, 300, stays=True))

    monkeypatch.setattr(WarmCache, "forget_spent", fail)
    asyncio.run(main())


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_child_that_is_forked_while_an_agent_starts_does_not_keep_its_address(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    host, children, (reader, writer) = secrets.token_hex(8), list[int](), os.pipe()

    def fork(*_: object) -> None:
        if not (child := os.fork()):
            os.write(writer, b"!")
            time.sleep(60)
            os._exit(0)
        children.append(child)
        os.read(reader, 1)

    monkeypatch.delenv(spawn.REQUIRE_SERVICE_VARIABLE, raising=False)
    monkeypatch.setattr(spawn, "_start_agent", fork)
    try:
        with contextlib.suppress(ConnectionRefusedError), spawn.AgentFinder(STORE, host, TOKEN).connect():
            pass
        with unix_socket() as successor:
            successor.bind(agent_address(STORE, host, TOKEN))
    finally:
        os.kill(children[0], signal.SIGKILL)
        os.waitpid(children[0], 0)
        os.close(reader)
        os.close(writer)
