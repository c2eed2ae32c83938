"""A server goes on accepting connections after a shortage."""

import asyncio
from collections.abc import Coroutine
from typing import Any
from unittest import mock

import pytest

from shardline.rpc import server


@pytest.mark.xfail(strict=True, raises=MemoryError, reason="A failed allocation ends the loop that accepts.")
def test_a_server_outlasts_a_moment_without_memory() -> None:
    def have_no_memory(work: Coroutine[Any, Any, None]) -> None:
        work.close()
        raise MemoryError

    async def connect_once() -> None:
        with server.listen("127.0.0.1:0") as listener, mock.patch(f"{server.__name__}.TaskScope") as scope:
            scope.return_value = mock.AsyncMock(spawn=have_no_memory)
            _, writer = await asyncio.open_connection(*listener.getsockname())
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(server.accept_forever(listener, mock.AsyncMock()), 2)
            writer.close()

    with mock.patch.object(server, "_accepted", set()):
        asyncio.run(connect_once())
