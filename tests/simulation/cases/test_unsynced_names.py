"""A node that started on a read-only disk may have a fragment whose name a power cut would still take."""

import asyncio

import pytest

from shardline.coordinator.upkeep import garbage
from simulation.cases.test_drain import duplicate_node0
from simulation.cases.test_upkeep import fragments_on, holders_of
from simulation.cluster import Cluster, Shape
from simulation.disk import Mount
from simulation.history import History
from simulation.scenario import play

SHAPE = Shape(domains=3)


async def leave_unsynced_duplicates(cluster: Cluster, history: History) -> list[str]:
    """The spare node is left as if it had been killed between renaming its files and syncing their folders."""
    paths, drive = await duplicate_node0(cluster, history, "server0"), cluster.drives["spare"]
    cluster.kill("spare")
    for folder, _, name in (path.rpartition("/") for path in paths):
        del Mount(drive)._folder(folder).synced[name]
    drive.is_read_only = True
    cluster.start("spare")
    await asyncio.sleep(2)
    assert not fragments_on(cluster, "spare")
    drive.is_read_only = False
    return paths


def test_it_syncs_them_once_the_disk_takes_writes_again() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        paths = await leave_unsynced_duplicates(cluster, history)
        await asyncio.sleep(20)
        assert fragments_on(cluster, "spare") == paths

    play(script, SHAPE)


def test_no_durable_copy_is_deleted_in_favour_of_such_a_one(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        paths = await leave_unsynced_duplicates(cluster, history)
        cluster.drives["node0"].capacity = 1 << 30  # the fuller disk gives its duplicates up
        cluster.start("node0")
        await asyncio.sleep(80)
        assert [holders_of(cluster, path) for path in paths] == [["node0"]] * len(paths)

    monkeypatch.setattr(garbage, "CALM_SECONDS", 30)
    monkeypatch.setattr("shardline.node.disk.Disk.sweep", lambda _: None)  # it may come too late
    play(script, SHAPE)
