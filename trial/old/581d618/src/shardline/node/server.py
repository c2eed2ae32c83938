"""The storage node's process."""

import asyncio
import contextlib
import os
import socket
from pathlib import Path

from shardline.errors import InvalidInputError, ShardlineError
from shardline.format.segments import FRAGMENT_BYTES_MAX
from shardline.node.disk import Disk
from shardline.storage.buffers import Buffers
from shardline.wire import node_api as api
from shardline.wire.client import Client
from shardline.wire.config import parse_store
from shardline.wire.connection import Connection
from shardline.wire.coordinator_api import Announce
from shardline.wire.messages import Done, Message
from shardline.wire.server import serve
from shardline.wire.tasks import in_thread, wait_for_event

Request = api.PutFragment | api.GetRecords | api.Inspect | api.KeepNotes | api.GetNotes | api.Survey

_PUTS_AT_ONCE = 64
_ANNOUNCE_SECONDS = 0.5
_SWEEP_SECONDS = 2.0


class Node:
    def __init__(self, name: str, folder: Path) -> None:
        self._name = name
        self._disk = Disk(folder)
        self._buffers = Buffers(_PUTS_AT_ONCE, FRAGMENT_BYTES_MAX)
        self._traffic = api.Traffic()
        self._has_trash = asyncio.Event()

    async def run(self, listener: socket.socket, address: str, store: str, token: str) -> None:
        client = Client(token)
        announcements = (self._announce(client, coordinator, address) for coordinator in parse_store(store))
        await asyncio.gather(serve(listener, token, Request, self._handle), self._sweep(), *announcements)

    async def _handle(self, request: Request, connection: Connection) -> Message | None:
        match request:
            case api.PutFragment(fragment):
                await self._put(fragment, connection)
            case api.GetRecords(fragment, first, stop):
                await self._get(fragment, range(first, stop), connection)
                return None
            case api.Inspect(fragment):
                async with self._buffers.borrow() as buffer:
                    await in_thread(self._disk.inspect, fragment, buffer)
            case api.KeepNotes(notes):
                for note in notes:
                    await in_thread(self._disk.keep, note)
                self._has_trash.set()
            case api.GetNotes():
                return api.Notes(list(self._disk.notes.values()))
            case api.Survey(known_stamps):
                return await in_thread(self._inventory, set(known_stamps))
        return Done()

    async def _put(self, fragment: api.Fragment, connection: Connection) -> None:
        size = fragment.segment.fragment_size
        if connection.unread != size or fragment.index >= fragment.segment.width:
            raise InvalidInputError("A fragment does not fit its segment.")
        self._traffic.data_requests += 1
        async with self._buffers.borrow() as buffer:
            await connection.receive_payload(buffer[:size])
            self._traffic.bytes_in += size
            await in_thread(self._disk.put, fragment, buffer[:size])

    async def _get(self, fragment: api.Fragment, blocks: range, connection: Connection) -> None:
        if not blocks or blocks.stop > len(fragment.segment.blocks):
            raise InvalidInputError("The segment has no such blocks.")
        self._traffic.data_requests += 1
        records = await in_thread(self._disk.open_records, fragment, blocks)
        try:
            await connection.send(Done(), records)
            self._traffic.bytes_out += records.size
        finally:
            os.close(records.fd)

    def _inventory(self, known_stamps: set[str]) -> api.Inventory:
        disk = self._disk
        versions = {note.key: note.version for note in list(disk.notes.values())}
        shelves = disk.shelves(known_stamps)
        return api.Inventory(self._name, disk.store_id, versions, shelves, self._traffic, disk.free_bytes())

    async def _announce(self, client: Client, coordinator: str, address: str) -> None:
        """Over and over, since a coordinator that has lost its catalog knows of no nodes."""
        while True:
            with contextlib.suppress(ShardlineError):
                await client.call(coordinator, Announce(self._name, address), Done)
            await asyncio.sleep(_ANNOUNCE_SECONDS)

    async def _sweep(self) -> None:
        while True:
            self._has_trash.clear()
            await in_thread(self._disk.sweep)
            await wait_for_event(self._has_trash, _SWEEP_SECONDS)
