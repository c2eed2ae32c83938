"""GCS refuses for a second to delete a name that was just written, and a host that joins does not wait for that."""

import asyncio
from types import SimpleNamespace

import pytest

from shardline.errors import UnavailableError
from shardline.hosting import door
from shardline.runtime.tasks import TaskScope


def test_a_knock_is_over_before_its_proof_is_deleted(monkeypatch):
    async def refuse(*_):
        raise UnavailableError("no answer")

    async def create(name, _):
        stored.add(name)

    async def delete(names):
        await asyncio.sleep(0)
        stored.difference_update(names)

    async def main():
        objects, seat = SimpleNamespace(create=create, delete=delete), SimpleNamespace(key="00")
        with pytest.raises(UnavailableError):
            await door.knock(objects, "run", seat, 1, background=TaskScope())
        assert len(stored) == 1
        await asyncio.sleep(0.01)
        assert not stored

    stored = set()
    monkeypatch.setattr(door, "_ask", refuse)
    asyncio.run(main())
