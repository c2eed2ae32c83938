"""An agent outlasts a passing shortage, and finds its peers once it can."""

import asyncio
import errno
from collections.abc import Awaitable, Callable

import pytest

from shardline.agent.save.warm_cache import WarmCache
from shardline.agent.server import Agent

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
