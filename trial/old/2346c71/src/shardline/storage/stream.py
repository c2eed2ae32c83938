"""One fragment on its way to one node: a single request, whose payload is sent a section at a time."""

import asyncio
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

from shardline.limits import TRANSFER_SECONDS
from shardline.protocol.messages import Done, Message
from shardline.protocol.node_api import Fragment, PutFragment
from shardline.rpc.client import Client
from shardline.runtime.tasks import cancel_all

SEAL = memoryview(b"")
"""Sent in place of a section, this ends the fragment early."""


class FragmentStream:
    def __init__(
        self, client: Client, node: str, fragment: Fragment, on_heard: Callable[[Message], None], write_key: int = 0
    ) -> None:
        self.node, self.index = node, fragment.index
        self._sections: asyncio.Queue[memoryview] = asyncio.Queue()
        self._acknowledged: asyncio.Future[None] | None = None
        self._call: asyncio.Task[Done] | None = None
        self._begin = partial(client.call, node, PutFragment(fragment, write_key), Done, on_heard=on_heard)

    async def send(self, records: memoryview) -> None:
        """Return when the node has written these. If they are the last, or `SEAL`, the fragment is then durable.

        If this is cancelled, `records` are in use until the stream is closed.
        """
        self._acknowledged = asyncio.get_running_loop().create_future()
        if self._call is None:
            call = self._begin(payload=records, next_payload=self._next_section, silence_seconds=TRANSFER_SECONDS)
            self._call = asyncio.create_task(call)
        else:
            self._sections.put_nowait(records)
        endings: list[asyncio.Future[Any]] = [self._call, self._acknowledged]
        await asyncio.wait(endings, return_when=asyncio.FIRST_COMPLETED)
        if self._call.done():
            self._call.result()

    async def _next_section(self) -> memoryview:
        assert self._acknowledged is not None
        self._acknowledged.set_result(None)
        return await self._sections.get()


async def close_all(streams: Iterable[FragmentStream], *senders: asyncio.Task[Any]) -> None:
    """End these streams, and the tasks that send on them. A node deletes a fragment whose stream is cut off."""
    await cancel_all([*senders, *(stream._call for stream in streams if stream._call)])
