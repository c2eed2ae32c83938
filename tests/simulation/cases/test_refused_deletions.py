"""A leader tells a node only once that a save is dead, and the node's disk may refuse to delete it just then."""

import asyncio
import errno
import os

import pytest

from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Remove
from simulation.cluster import Shape
from simulation.disk import Mount
from simulation.stories import tell


@pytest.mark.parametrize("restarts", ["never", "while it is sick", "once it is well"])
@pytest.mark.parametrize("ailment", ["read-only", "cannot list"])
def test_a_dead_save_goes_once_the_disk_is_well(monkeypatch, ailment, restarts):
    def entries(mount, folder):
        if mount._drive in sick and folder.parent.name == "saves":
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return original(mount, folder)

    async def script(story):
        await story.begin()
        await story.commit()
        drive, before = story.cluster.drives["node0"], story.serials_on("node0")
        assert len(before) == 2
        if ailment == "read-only":
            drive.is_read_only = True
        else:
            sick.append(drive)
        await story.call(Remove("main", [1], False), Done)
        await asyncio.sleep(1)
        story.restart(*["node0"] * (restarts == "while it is sick"))
        await asyncio.sleep(5)
        drive.is_read_only = False
        sick.clear()
        assert story.serials_on("node0") == before
        story.restart(*["node0"] * (restarts == "once it is well"))
        await asyncio.sleep(10)
        assert story.serials_on("node0") == {max(before)}

    sick, original = [], Mount.entries
    monkeypatch.setattr(Mount, "entries", entries)
    tell(script, Shape(domains=6))
